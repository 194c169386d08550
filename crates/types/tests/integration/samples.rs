//! One deterministic valid value of each format.

use std::sync::{Arc, LazyLock};

use nuvale_types::fixtures::*;
use nuvale_types::merkle::{Frontier, PartialTree, prove_inclusion};
use nuvale_types::*;

/// Seven nodes and three members, at the format version of `vectors.json`.
pub static COMMITTEE: LazyLock<Committee> =
    LazyLock::new(|| build_committee_with_version(7, 3, FormatVersion::V1));

pub const STREAM: StreamKey = StreamKey { member_id: MemberId(1), stream_id: StreamId(2) };

pub fn build_epochs() -> EpochChain {
    EpochChain::from_committee(COMMITTEE.clone())
}

/// A header of view 1 whose `prepared` block is its parent. `variant` distinguishes siblings.
pub fn build_header(committee: &Committee, parent: BlockRef, variant: u64) -> Header {
    Header {
        format_version: committee.format_version(),
        ledger_id: committee.ledger_id(),
        epoch: committee.epoch(),
        view: View(1),
        height: parent.height.next(),
        parent: parent.digest,
        batch_list_digest: Header::hash_batch_list(&[]),
        checkpoint: parent.checkpoint,
        prepared: parent,
        timestamp_ms: variant,
    }
}

/// `length` headers above genesis, which all have genesis as their `prepared` block.
pub fn build_chain(length: usize, variant: u64) -> Vec<Header> {
    let prepared = COMMITTEE.genesis_block();
    let build = |parent| Header { prepared, ..build_header(&COMMITTEE, parent, variant) };
    std::iter::successors(Some(build(prepared)), |parent| Some(build(parent.compute_ref())))
        .take(length)
        .collect()
}

/// Returns a one-round certificate for the tree of `leaf_hashes`, and the proof of leaf `index`.
pub fn certify_leaves(
    committee: &Committee,
    leaf_hashes: &[Digest],
    index: u64,
) -> (Arc<Certificate>, Vec<Digest>) {
    let mut tree = PartialTree::new(Frontier::default());
    tree.push_leaves(leaf_hashes);
    let checkpoint = tree.frontier().compute_checkpoint();
    let header = Header { checkpoint, ..build_header(committee, committee.genesis_block(), 0) };
    let certificate = build_certificate(committee, header, committee.quorums().fast_quorum);
    (Arc::new(certificate), prove_inclusion(&tree, index, checkpoint.size).unwrap())
}

pub fn build_submission() -> Submission {
    sign_submission(&COMMITTEE, STREAM, StreamHead::EMPTY, &["pay", "settle", "x"])
}

pub fn build_batch() -> Batch {
    let host_key = derive_host_key(NodeId(3));
    let rejoin = RejoinRecord::sign(&COMMITTEE, NodeId(3), Digest([9; 32]), &host_key);
    let control_records = vec![ControlRecord::Rejoin(rejoin)];
    let header = BatchHeader { epoch: Epoch(0), origin: NodeId(3), nonce: 5, control_records };
    let first = build_submission();
    let second = sign_submission(&COMMITTEE, STREAM, first.get_next_head(), &["next"]);
    Batch::new(header, vec![first, second])
}

pub fn build_block() -> Block {
    let batch_digests = vec![build_batch().digest()];
    let batch_list_digest = Header::hash_batch_list(&batch_digests);
    let header = Header { batch_list_digest, ..build_chain(1, 0)[0] };
    let proposal = sign_statement(&COMMITTEE, NodeId(1), Statement::Proposal(header.compute_id()));
    let view_start = Justification::ViewStarts(Vec::new()).get_statement(&header);
    let justification = Justification::ViewStarts(collect_signatures(&COMMITTEE, view_start, 5));
    let (proposal_signature, justification) = (proposal.signature, Some(justification));
    Block {
        header,
        batch_digests,
        proposal_signature,
        justification,
        skipped_submissions: Default::default(),
    }
}

pub fn build_receipt() -> Receipt {
    let submission = build_submission();
    let (certificate, inclusion_proof) = certify_leaves(&COMMITTEE, submission.leaf_hashes(), 1);
    let entry = submission.iter_entries().nth(1).unwrap();
    Receipt { position: Position(1), entry, inclusion_proof, certificate }
}

/// The evidence, if any, that two statements of node 2 form.
pub fn find_evidence(first: Statement, second: Statement, headers: &[Header]) -> Option<Evidence> {
    let [first, second] =
        [first, second].map(|statement| sign_statement(&COMMITTEE, NodeId(2), statement));
    Evidence::from_statements(Epoch(0), first, second, headers.to_vec())
}

/// Votes at heights 1 and 3 of different chains.
pub fn build_evidence() -> Evidence {
    let (left, right) = (build_chain(1, 0), build_chain(3, 1));
    let [lower, higher] = [left[0], right[2]].map(|header| Statement::Vote(header.compute_id()));
    find_evidence(lower, higher, &right[1..]).unwrap()
}

/// Ends epoch 0 with `record` as the leaf after `entry_count` others.
pub fn build_epoch_proof(record: ConfigurationRecord, entry_count: usize) -> EpochProof {
    let mut leaf_hashes = vec![Digest([1; 32]); entry_count];
    leaf_hashes.push(record.compute_leaf_hash());
    let (certificate, inclusion_proof) =
        certify_leaves(&COMMITTEE, &leaf_hashes, entry_count as u64);
    EpochProof { record: Arc::new(record), inclusion_proof, certificate }
}

/// A change to four nodes and one member.
pub fn build_record() -> ConfigurationRecord {
    let format_version = COMMITTEE.format_version();
    sign_configuration_record(
        &COMMITTEE,
        Configuration { format_version, ..build_configuration(4, 1) },
    )
}
