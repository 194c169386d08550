//! Verifies the batches that peers send.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_consensus::Input;
use nuvale_types::{Batch, Committee, Epoch, NodeId, VerifiedBatch};

/// Many commit latencies' worth of one peer's batches. Consensus fetches any that are dropped.
const MAX_EARLY_BYTES: usize = 4 << 20;
const MAX_EARLY_BATCH_COUNT: usize = 256;

pub enum Arrival {
    /// `sender` is authenticated. It differs from the connection's peer if that is a relay.
    Batch { sender: NodeId, batch: Arc<Batch> },
    /// Keeps its order with the batches.
    Input(Input),
}

/// One peer's batches of the next epoch, which this node cannot verify yet.
#[derive(Clone, Default)]
struct EarlyBatches {
    /// This node's epoch when they arrived.
    arrival_epoch: Epoch,
    batches: Vec<(NodeId, Arc<Batch>)>,
    byte_count: usize,
}

#[derive(Clone, Default)]
pub struct PayloadStage {
    early_batches: BTreeMap<NodeId, EarlyBatches>,
}

impl PayloadStage {
    /// Like [`PayloadStage::verify_turn`] for one peer.
    pub fn verify_arrivals(
        &mut self,
        peer_id: NodeId,
        arrivals: Vec<Arrival>,
        committee: &Committee,
    ) -> Vec<Input> {
        self.verify_turn(vec![(peer_id, arrivals)], committee).remove(0)
    }

    /// Takes what has arrived from each peer, and returns the inputs in the same order. All signatures
    /// share the vector lanes and one inversion. An invalid batch is only dropped, because an honest
    /// relay may have forwarded it.
    pub fn verify_turn(
        &mut self,
        mut arrivals_by_peer: Vec<(NodeId, Vec<Arrival>)>,
        committee: &Committee,
    ) -> Vec<Vec<Input>> {
        let mut batches = Vec::new();
        for (peer_id, arrivals) in &mut arrivals_by_peer {
            self.select_current_batches(*peer_id, arrivals, committee.epoch(), &mut batches);
        }
        let mut verified = verify_batches(batches, committee).into_iter();
        let mut convert_arrival = |arrival| match arrival {
            Arrival::Input(input) => Some(input),
            Arrival::Batch { sender, .. } => {
                Some(Input::Batch { sender, batch: verified.next()?? })
            }
        };
        (arrivals_by_peer.into_iter())
            .map(|(_, arrivals)| arrivals.into_iter().filter_map(&mut convert_arrival).collect())
            .collect()
    }

    pub fn has_early_batches(&self, peer_id: NodeId) -> bool {
        self.early_batches.get(&peer_id).is_some_and(|early| !early.batches.is_empty())
    }

    /// For another stage, which takes the further arrivals of `peer_id`.
    pub fn take_early_batches(&mut self, peer_id: NodeId) -> impl Iterator<Item = Arrival> + use<> {
        self.early_batches.remove(&peer_id).unwrap_or_default().into_arrivals()
    }

    /// Leaves only the batches of `own_epoch` in `arrivals`, and appends them to `batches`. Early batches
    /// return to their own peer's arrivals, because another peer may be paused.
    fn select_current_batches(
        &mut self,
        peer_id: NodeId,
        arrivals: &mut Vec<Arrival>,
        own_epoch: Epoch,
        batches: &mut Vec<Arc<Batch>>,
    ) {
        let early = self.early_batches.entry(peer_id).or_default();
        if early.arrival_epoch != own_epoch {
            let held = std::mem::take(early).into_arrivals();
            early.arrival_epoch = own_epoch;
            arrivals.splice(..0, held);
        }
        arrivals.retain(|arrival| {
            let Arrival::Batch { sender, batch } = arrival else { return true };
            let epoch = batch.header().epoch;
            if epoch == own_epoch {
                batches.push(batch.clone());
            } else if epoch == own_epoch.next() {
                early.hold_batch(*sender, batch);
            }
            epoch == own_epoch
        });
    }
}

impl EarlyBatches {
    fn into_arrivals(self) -> impl Iterator<Item = Arrival> {
        self.batches.into_iter().map(|(sender, batch)| Arrival::Batch { sender, batch })
    }

    fn hold_batch(&mut self, sender: NodeId, batch: &Arc<Batch>) {
        if self.batches.len() < MAX_EARLY_BATCH_COUNT && self.byte_count < MAX_EARLY_BYTES {
            self.byte_count += batch.get_buffer_bytes();
            self.batches.push((sender, batch.clone()));
        }
    }
}

/// Verifies all batches together, or one by one if any is invalid.
fn verify_batches(batches: Vec<Arc<Batch>>, committee: &Committee) -> Vec<Option<VerifiedBatch>> {
    if batches.len() > 1
        && let Ok(verified) = VerifiedBatch::verify_all(batches.clone(), committee)
    {
        return verified.into_iter().map(Some).collect();
    }
    batches.into_iter().map(|batch| VerifiedBatch::verify(batch, committee).ok()).collect()
}

#[cfg(test)]
mod tests {
    use nuvale_execution::fixtures::ChainBuilder;
    use nuvale_types::fixtures::{
        build_committee, build_configuration, derive_member_key, sign_configuration_record,
    };
    use nuvale_types::{
        BatchHeader, ControlRecord, MemberId, Salt, StreamHead, StreamId, StreamKey, Submission,
        SubmissionHeader,
    };

    use super::*;

    #[test]
    fn an_invalid_or_early_batch_holds_up_no_other() {
        let committee = build_committee(4, 2);
        let build_arrival = |(nonce, signer_id, epoch)| {
            let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
            let header =
                SubmissionHeader { stream, previous: StreamHead::EMPTY, salt: Salt([0; 16]) };
            let key = derive_member_key(MemberId(signer_id));
            let submission =
                Submission::sign(committee.ledger_id(), header, &["entry"], &key).unwrap();
            let header = BatchHeader {
                epoch: Epoch(epoch),
                origin: NodeId(1),
                nonce,
                control_records: Vec::new(),
            };
            Arrival::Batch {
                sender: NodeId(1),
                batch: Arc::new(Batch::new(header, vec![submission])),
            }
        };
        let arrivals = [(0, 0, 0), (1, 1, 0), (2, 0, 1), (3, 0, 0)].map(build_arrival);
        let mut stage = PayloadStage::default();
        let other_arrivals = [(4, 1, 0), (5, 0, 0)].map(build_arrival);
        let turn = vec![(NodeId(3), other_arrivals.into()), (NodeId(1), arrivals.into())];
        let inputs = stage.verify_turn(turn, &committee);
        let find_nonce = |input: &Input| match input {
            Input::Batch { batch, .. } => Some(batch.header().nonce),
            _ => None,
        };
        let nonces = inputs.iter().map(|it| Vec::from_iter(it.iter().filter_map(find_nonce)));
        assert_eq!(Vec::from_iter(nonces), [vec![5], vec![0, 3]]);
        assert_eq!(stage.early_batches[&NodeId(1)].batches.len(), 1);

        // Another peer may be paused, so its queue must not get the early batch.
        let record = sign_configuration_record(&committee, build_configuration(4, 3));
        let mut chain = ChainBuilder::new(committee);
        let batch =
            chain.build_batch(Vec::new(), vec![ControlRecord::Configuration(record.into())]);
        chain.commit_batches(vec![batch]);
        let next_committee = chain.state.committee();
        assert!(stage.verify_arrivals(NodeId(2), Vec::new(), next_committee).is_empty());
        let inputs = stage.verify_arrivals(NodeId(1), Vec::new(), next_committee);
        assert_eq!(Vec::from_iter(inputs.iter().filter_map(find_nonce)), [2]);
    }
}
