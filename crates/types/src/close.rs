//! T1: the record that closes the time before `until_ms` to new entries.
//!
//! It is encoded as one rejoin record per signer, with a nonce that names no view (R3). That is valid in
//! every format version, so time ranges have one definition of completeness in all epochs.

use crate::{
    Batch, BatchHeader, Committee, ControlRecord, Digest, NodeId, NodeSignature, RejoinRecord,
    SigningKey, VerifyError,
};

/// View 0, and a tag that is too long for a digest to have by chance or by search. The time follows.
const NONCE_PREFIX: &[u8; 24] = b"\0\0\0\0\0\0\0\0nuvale/close/ms\0";

/// The statements of `max_faulty + 1` voting nodes that their time has reached `until_ms`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CloseRecord {
    /// Milliseconds since 1970.
    pub until_ms: u64,
    /// By host keys, in ascending order of node ID.
    signatures: Vec<NodeSignature>,
}

fn encode_nonce(until_ms: u64) -> Digest {
    let nonce = [&NONCE_PREFIX[..], &until_ms.to_le_bytes()].concat();
    Digest(nonce.try_into().expect("the prefix and the time have 32 bytes"))
}

fn decode_nonce(nonce: Digest) -> Option<u64> {
    Some(u64::from_le_bytes(nonce.0.strip_prefix(NONCE_PREFIX)?.try_into().ok()?))
}

/// One of the signers is then not faulty.
fn get_signer_count(committee: &Committee) -> usize {
    committee.quorums().max_faulty + 1
}

impl CloseRecord {
    /// A record without signatures.
    pub fn new(until_ms: u64) -> Self {
        Self { until_ms, signatures: Vec::new() }
    }

    pub fn sign(
        &self,
        committee: &Committee,
        node_id: NodeId,
        host_key: &SigningKey,
    ) -> NodeSignature {
        let record = RejoinRecord::sign(committee, node_id, encode_nonce(self.until_ms), host_key);
        NodeSignature { node_id, signature: record.signature }
    }

    fn build_rejoin_record(&self, signed: NodeSignature) -> RejoinRecord {
        let NodeSignature { node_id, signature } = signed;
        RejoinRecord { node_id, nonce: encode_nonce(self.until_ms), signature }
    }

    /// Verifies and adds `signed`, unless the record is complete or has a signature of that node.
    pub fn add_signature(
        &mut self,
        committee: &Committee,
        signed: NodeSignature,
    ) -> Result<(), VerifyError> {
        if let Err(index) = self.signatures.binary_search_by_key(&signed.node_id, |it| it.node_id)
            && !self.is_complete(committee)
        {
            committee.get_voter(signed.node_id)?;
            self.build_rejoin_record(signed).verify(committee)?;
            self.signatures.insert(index, signed);
        }
        Ok(())
    }

    pub fn is_complete(&self, committee: &Committee) -> bool {
        self.signatures.len() == get_signer_count(committee)
    }

    /// The batch that holds the record alone.
    pub fn build_batch(&self, committee: &Committee, origin: NodeId) -> Batch {
        let records = self.signatures.iter().map(|signed| self.build_rejoin_record(*signed));
        let control_records = records.map(ControlRecord::Rejoin).collect();
        let header = BatchHeader { epoch: committee.epoch(), origin, nonce: 0, control_records };
        Batch::new(header, Vec::new())
    }
}

impl Batch {
    /// The `until_ms` of the close record that the batch's control records form. Verifies no signature.
    pub fn find_close_time_ms(&self, committee: &Committee) -> Option<u64> {
        let records = &self.header().control_records;
        let ControlRecord::Rejoin(first) = records.first()? else { return None };
        let find_signer = |record: &ControlRecord| match record {
            ControlRecord::Rejoin(record) if record.nonce == first.nonce => {
                committee.get_voter(record.node_id).ok().map(|voter| voter.id)
            }
            _ => None,
        };
        let signer_ids: Vec<_> = records.iter().map(find_signer).collect::<Option<_>>()?;
        let is_complete = signer_ids.len() == get_signer_count(committee)
            && signer_ids.is_sorted_by(|left, right| left < right);
        decode_nonce(first.nonce).filter(|_| is_complete)
    }
}
