//! Deterministic keys and signed values for the tests of every crate.

mod epoch_history;

pub use self::epoch_history::{EpochEnd, EpochHistory, build_ending_proof};
use crate::envelope::EnvelopeMarker;
use crate::{
    AuditorId, Certificate, ClientIdentity, CloseRecord, CommitRule, Committee, Configuration,
    ConfigurationChange, ConfigurationRecord, Digest, Envelope, FormatVersion, Header,
    KeyedStreams, Limits, Member, MemberId, NodeId, NodeIdentity, NodeSignature, OperatorId,
    Quorums, ReadVersion, Salt, SignedStatement, SigningKey, Statement, StreamHead, StreamKey,
    Submission, SubmissionHeader,
};

fn derive_key(role: &str, id: u32) -> SigningKey {
    SigningKey::from_seed(Digest::hash_parts(&[role.as_bytes(), &id.to_le_bytes()]).0)
}

pub fn derive_enclave_key(node_id: NodeId) -> SigningKey {
    derive_key("enclave", node_id.0.into())
}

pub fn derive_host_key(node_id: NodeId) -> SigningKey {
    derive_key("host", node_id.0.into())
}

pub fn derive_member_key(member_id: MemberId) -> SigningKey {
    derive_key("member", member_id.0)
}

pub fn derive_auditor_key(auditor_id: AuditorId) -> SigningKey {
    derive_key("auditor", auditor_id.0)
}

pub fn derive_operator_key(operator_id: OperatorId) -> SigningKey {
    derive_key("operator", operator_id.0)
}

pub fn build_node_identity(id: NodeId) -> NodeIdentity {
    NodeIdentity {
        id,
        peer_address: format!("127.0.0.1:{}", 7000 + 4 * id.0),
        client_address: format!("127.0.0.1:{}", 7001 + 4 * id.0),
        enclave_key: derive_enclave_key(id).public_key(),
        host_key: derive_host_key(id).public_key(),
    }
}

pub fn build_member(id: MemberId) -> Member {
    Member::new(id, derive_member_key(id).public_key())
}

/// A test ledger with one operator per node and one auditor.
pub fn build_configuration(node_count: u16, member_count: u32) -> Configuration {
    fn build_identities<Id: Copy>(
        count: u32,
        to_id: fn(u32) -> Id,
        derive: fn(Id) -> SigningKey,
    ) -> Vec<ClientIdentity<Id>> {
        (0..count)
            .map(to_id)
            .map(|id| ClientIdentity { id, key: derive(id).public_key() })
            .collect()
    }
    Configuration {
        format_version: FormatVersion::LATEST,
        test_ledger: true,
        commit_rule: CommitRule::Hybrid,
        max_faulty: Quorums::get_highest_max_faulty(node_count.into()) as u16,
        limits: Limits::default(),
        keyed_streams: KeyedStreams::DEFAULT,
        nodes: (0..node_count).map(NodeId).map(build_node_identity).collect(),
        standby_nodes: Vec::new(),
        operators: build_identities(node_count.into(), OperatorId, derive_operator_key),
        auditors: build_identities(1, AuditorId, derive_auditor_key),
        members: (0..member_count).map(MemberId).map(build_member).collect(),
    }
}

pub fn build_committee(node_count: u16, member_count: u32) -> Committee {
    build_committee_with_version(node_count, member_count, FormatVersion::LATEST)
}

pub fn build_committee_with_version(
    node_count: u16,
    member_count: u32,
    format_version: FormatVersion,
) -> Committee {
    let configuration = build_configuration(node_count, member_count);
    Committee::from_genesis(Configuration { format_version, ..configuration })
        .expect("the fixture is valid")
}

/// Of format version 3, with generations of `generation_length` keys.
pub fn build_keyed_committee(
    node_count: u16,
    member_count: u32,
    generation_length: u32,
) -> Committee {
    let configuration = Configuration {
        format_version: FormatVersion::V3,
        keyed_streams: KeyedStreams { generation_length, ..KeyedStreams::DEFAULT },
        ..build_configuration(node_count, member_count)
    };
    Committee::from_genesis(configuration).expect("the fixture is valid")
}

pub fn sign_submission(
    committee: &Committee,
    stream: StreamKey,
    previous: StreamHead,
    payloads: &[impl AsRef<[u8]>],
) -> Submission {
    let header = SubmissionHeader { stream, previous, salt: Salt([7; 16]) };
    Submission::sign(committee.ledger_id(), header, payloads, &derive_member_key(stream.member_id))
        .expect("the payloads are within the limits")
}

/// Signs an entry for each of `keys`, with a read version of the epoch of `committee`.
pub fn sign_keyed_submission(
    committee: &Committee,
    stream: StreamKey,
    previous: StreamHead,
    read_size: u64,
    keys: &[impl AsRef<str>],
) -> Submission {
    let header = SubmissionHeader { stream, previous, salt: Salt([7; 16]) };
    let read_version =
        ReadVersion { genesis_digest: committee.genesis_block().digest, size: read_size };
    let payloads = Vec::from_iter(keys.iter().map(|it| encode_keyed_entry(committee, it.as_ref())));
    let key = derive_member_key(stream.member_id);
    Submission::sign_keyed(committee.ledger_id(), header, read_version, &payloads, &key)
        .expect("the keys are distinct and within the limits")
}

/// The stored bytes of an entry whose idempotency key and payload are `key`.
pub fn encode_keyed_entry(committee: &Committee, key: &str) -> bytes::Bytes {
    let envelope = Envelope { idempotency_key: Some(key.into()), ..Envelope::default() };
    let marker = EnvelopeMarker::from_ledger_id(committee.ledger_id());
    envelope.encode(marker, key.as_bytes()).expect("the key is valid")
}

pub fn sign_statement(
    committee: &Committee,
    node_id: NodeId,
    statement: Statement,
) -> SignedStatement {
    let message = statement.encode_signed_bytes(committee.ledger_id(), committee.epoch());
    SignedStatement { node_id, statement, signature: derive_enclave_key(node_id).sign(&message) }
}

/// Signatures of the first `signer_count` nodes.
pub fn collect_signatures(
    committee: &Committee,
    statement: Statement,
    signer_count: usize,
) -> Vec<NodeSignature> {
    let signers = committee.configuration().nodes.iter().take(signer_count);
    signers
        .map(|node| NodeSignature {
            node_id: node.id,
            signature: sign_statement(committee, node.id, statement).signature,
        })
        .collect()
}

pub fn build_certificate(committee: &Committee, header: Header, vote_count: usize) -> Certificate {
    Certificate {
        header,
        votes: collect_signatures(committee, Statement::Vote(header.compute_id()), vote_count),
    }
}

pub fn sign_close_record(committee: &Committee, until_ms: u64) -> CloseRecord {
    let mut record = CloseRecord::new(until_ms);
    for node in &committee.configuration().nodes {
        let signed = record.sign(committee, node.id, &derive_host_key(node.id));
        record.add_signature(committee, signed).expect("the signature is valid");
    }
    record
}

/// A change to `configuration` that every operator of `committee` has signed.
pub fn sign_configuration_record(
    committee: &Committee,
    configuration: Configuration,
) -> ConfigurationRecord {
    let change = ConfigurationChange::new(committee, configuration);
    let operators = committee.configuration().operators.iter();
    let signatures = operators
        .map(|operator| change.sign(operator.id, &derive_operator_key(operator.id)))
        .collect();
    ConfigurationRecord { change, signatures }
}

/// A signature whose `R` is `[nonce]B` plus the point of small order with `torsion_index`.
pub fn sign_with_torsion(
    key: &SigningKey,
    message: &[u8],
    nonce: u64,
    torsion_index: usize,
) -> crate::Signature {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use curve25519_dalek::scalar::clamp_integer;
    use curve25519_dalek::{EdwardsPoint, Scalar};
    use sha2::{Digest, Sha512};

    let expanded_seed = *Sha512::digest(key.seed()).first_chunk().expect("SHA-512 gives 64 bytes");
    let (secret, nonce) =
        (Scalar::from_bytes_mod_order(clamp_integer(expanded_seed)), Scalar::from(nonce));
    let r = (EdwardsPoint::mul_base(&nonce) + EIGHT_TORSION[torsion_index]).compress().0;
    let challenge = Sha512::digest([&r[..], key.public_key().as_bytes(), message].concat());
    let s = nonce + Scalar::from_bytes_mod_order_wide(&challenge.into()) * secret;
    crate::Signature([r, s.to_bytes()].as_flattened().try_into().expect("two halves of 32 bytes"))
}
