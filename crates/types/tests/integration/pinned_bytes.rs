//! Stored ledgers and issued receipts depend on these bytes. A change needs a new format version
//! and an update of `docs/reference/formats.md`.

use nuvale_types::encoding::encode;
use nuvale_types::fixtures::{
    derive_host_key, derive_operator_key, sign_configuration_record, sign_keyed_submission,
    sign_statement,
};
use nuvale_types::*;

use crate::samples::*;

/// Five operators end epoch 0 at its genesis block.
fn build_recovery_proof(has_unproved_tail: bool) -> EpochProof {
    let record = ConfigurationRecord { signatures: Vec::new(), ..build_record() };
    let checkpoint = Checkpoint { size: 1, root: record.compute_leaf_hash() };
    let mut plan = RecoveryPlan::new(
        &COMMITTEE,
        COMMITTEE.genesis_block(),
        record.into(),
        Vec::new(),
        checkpoint,
    );
    if has_unproved_tail {
        plan.mark_unproved_tail();
    }
    let signatures: Vec<_> =
        (2..7).map(OperatorId).map(|id| plan.sign(id, &derive_operator_key(id))).collect();
    let proof = plan.build_proof(&COMMITTEE, &signatures).unwrap();
    proof.verify(&COMMITTEE).unwrap();
    proof
}

fn build_activation_proof(format_version: FormatVersion) -> EpochProof {
    let mut next = Configuration { format_version, ..COMMITTEE.configuration().clone() };
    if format_version.has_key_conflicts() {
        next.keyed_streams.first_stream_id = StreamId(4_000_000_000);
    }
    build_epoch_proof(sign_configuration_record(&COMMITTEE, next), 0)
}

/// A block of version 3 whose batch has two submissions with the key "b". It skips the second.
fn build_keyed_block() -> serde_json::Value {
    let committee = build_activation_proof(FormatVersion::V3).verify(&COMMITTEE).unwrap();
    let submissions = [(0, ["a", "b"]), (1, ["b", "c"])].map(|(index, keys)| {
        let stream_id = committee.configuration().keyed_streams.get_stream_id(index);
        let stream = StreamKey { member_id: MemberId(1), stream_id };
        sign_keyed_submission(&committee, stream, StreamHead::EMPTY, 1, &keys)
    });
    let key_digests = submissions[0].key_digests().iter().map(|it| const_hex::encode(it.0));
    let key_digests = Vec::from_iter(key_digests);
    let header =
        BatchHeader { epoch: Epoch(1), origin: NodeId(3), nonce: 5, control_records: Vec::new() };
    let batch = Batch::new(header, submissions.into());
    let (batch_digests, skipped_submissions) = (vec![batch.digest()], SkipList::from_iter([1]));
    let header = Header {
        batch_list_digest: Header::hash_block_content(&batch_digests, &skipped_submissions),
        ..build_header(&committee, committee.genesis_block(), 0)
    };
    let proposal = sign_statement(&committee, NodeId(1), Statement::Proposal(header.compute_id()));
    let (proposal_signature, justification) = (proposal.signature, None);
    let block =
        Block { header, batch_digests, proposal_signature, justification, skipped_submissions };
    serde_json::json!({
        "submissions_hex": Vec::from_iter(batch.submissions().iter().map(|it| const_hex::encode(it.encoded()))),
        "first_key_digests": key_digests,
        "batch_hex": const_hex::encode(batch.encoded()),
        "header": header,
        "block_hex": const_hex::encode(encode(&block)),
    })
}

/// A receipt of an epoch of `format_version`, with the proof of the epoch of version 1 that activated it.
fn build_activated_receipt(format_version: FormatVersion) -> serde_json::Value {
    let proof = build_activation_proof(format_version);
    let (committee, submission) = (proof.verify(&COMMITTEE).unwrap(), build_submission());
    let leaf_hashes = [proof.record.compute_leaf_hash(), submission.leaf_hashes()[0]];
    let (certificate, inclusion_proof) = certify_leaves(&committee, &leaf_hashes, 1);
    let entry = submission.iter_entries().next().unwrap();
    let receipt = Receipt { position: Position(1), entry, inclusion_proof, certificate };
    let mut document = serde_json::to_value(receipt).unwrap();
    document["epoch_proofs"] = serde_json::json!([proof]);
    document
}

fn build_cutoff_proof() -> CutoffProof {
    let checkpoint = build_receipt().certificate.header.checkpoint;
    let cutoff = Cutoff { time: BlockTime::from_timestamp_ms(1_799_424_000_000), checkpoint };
    let message = cutoff.encode_signed_bytes(&COMMITTEE);
    let sign =
        |node_id| NodeSignature { node_id, signature: derive_host_key(node_id).sign(&message) };
    CutoffProof {
        cutoff,
        epoch: Epoch(0),
        signatures: [1, 2, 4, 5, 6].map(NodeId).map(sign).into(),
    }
}

#[test]
fn encodings_match_the_pinned_file() {
    let id = build_chain(1, 0)[0].compute_id();
    let statements = [
        Statement::Proposal(id),
        Statement::Vote(id),
        Statement::Report { view: View(2), last_vote: None },
        Statement::Report { view: View(2), last_vote: Some(id) },
        Statement::ViewStart { view: View(2), base_height: id.height, base_digest: id.digest },
    ];
    let signed_bytes = statements.map(|statement| {
        const_hex::encode(statement.encode_signed_bytes(COMMITTEE.ledger_id(), Epoch(0)))
    });
    let timeout = Timeout::sign(&COMMITTEE, NodeId(4), View(3), &derive_host_key(NodeId(4)));
    let actual = serde_json::json!({
        "configuration": COMMITTEE.configuration(),
        "ledger_id": COMMITTEE.ledger_id(),
        "genesis_block": COMMITTEE.genesis_block(),
        "submission_hex": const_hex::encode(build_submission().encoded()),
        "batch_hex": const_hex::encode(build_batch().encoded()),
        "batch_digest": build_batch().digest(),
        "block_hex": const_hex::encode(encode(&build_block())),
        "signed_statements_hex": signed_bytes,
        "timeout_hex": const_hex::encode(encode(&timeout)),
        "receipt": build_receipt(),
        "cutoff": build_cutoff_proof(),
        "evidence": build_evidence(),
        "evidence_hex": const_hex::encode(encode(&build_evidence())),
        "epoch_proof": build_epoch_proof(build_record(), 2),
        "recovery_proof": build_recovery_proof(false),
        "unproved_recovery_proof": build_recovery_proof(true),
        "version_2_receipt": build_activated_receipt(FormatVersion::V2),
        "version_3_receipt": build_activated_receipt(FormatVersion::V3),
        "version_3_block": build_keyed_block(),
    });
    let expected: serde_json::Value =
        serde_json::from_str(include_str!("../vectors.json")).unwrap();
    assert!(actual == expected, "vectors.json differs from:\n{actual:#}\n");
}
