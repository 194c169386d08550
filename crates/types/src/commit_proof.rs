//! C13: proves without a clock that a quorum of an epoch has voted after a client chose a nonce.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Batch, BatchHeader, Block, Certificate, Committee, ControlRecord, Digest, Domain, Header,
    NodeId, RejoinRecord, SigningKey,
};

/// The nonces of the clients that one record serves.
pub const MAX_COMMIT_NONCES: usize = 1024;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CommitProof {
    pub nonces: Vec<Digest>,
    /// From [`CommitProof::sign_record`].
    pub record: RejoinRecord,
    /// It has the batch with `record` alone.
    pub block: Block,
    /// The descendants of `block`, up to the header of `certificate`.
    pub later_headers: Vec<Header>,
    pub certificate: Arc<Certificate>,
}

/// R3: it names no view, so its record changes nothing.
fn compute_record_nonce(nonces: &[Digest]) -> Digest {
    let mut nonce = Domain::CommitNonces.hash(&nonces);
    nonce.0[..size_of::<u64>()].fill(0);
    nonce
}

impl CommitProof {
    pub fn sign_record(
        committee: &Committee,
        node_id: NodeId,
        nonces: &[Digest],
        host_key: &SigningKey,
    ) -> RejoinRecord {
        RejoinRecord::sign(committee, node_id, compute_record_nonce(nonces), host_key)
    }

    /// Whether the header of `certificate` depends on `nonce`. The caller verifies the certificate.
    pub fn covers_nonce(&self, nonce: Digest) -> bool {
        let Self { nonces, record, block, later_headers, certificate } = self;
        let (epoch, control_records) = (block.header.epoch, vec![ControlRecord::Rejoin(*record)]);
        let header = BatchHeader { epoch, origin: record.node_id, nonce: 0, control_records };
        let headers = [&[block.header], &later_headers[..]].concat();
        nonces.contains(&nonce)
            && record.nonce == compute_record_nonce(nonces)
            && block.batch_digests.contains(&Batch::new(header, Vec::new()).digest())
            && block.compute_batch_list_digest() == block.header.batch_list_digest
            && Header::is_chain(&headers)
            && headers.last() == Some(&certificate.header)
    }
}
