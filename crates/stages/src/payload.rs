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
    batches: Vec<(NodeId, Arc<Batch>)>,
    byte_count: usize,
}

#[derive(Clone, Default)]
pub struct PayloadStage {
    epoch: Epoch,
    early_batches: BTreeMap<NodeId, EarlyBatches>,
}

impl PayloadStage {
    /// Takes what has arrived together from `peer_id`. An invalid batch is only dropped, because an
    /// honest relay may have forwarded it.
    pub fn verify_arrivals(
        &mut self,
        peer_id: NodeId,
        mut arrivals: Vec<Arrival>,
        committee: &Committee,
    ) -> Vec<Input> {
        if std::mem::replace(&mut self.epoch, committee.epoch()) != committee.epoch() {
            let held = std::mem::take(&mut self.early_batches)
                .into_values()
                .flat_map(|early| early.batches);
            arrivals.splice(..0, held.map(|(sender, batch)| Arrival::Batch { sender, batch }));
        }
        let mut batches = Vec::new();
        arrivals.retain(|arrival| {
            let Arrival::Batch { sender, batch } = arrival else { return true };
            let epoch = batch.header().epoch;
            if epoch == self.epoch {
                batches.push(batch.clone());
            } else if epoch == self.epoch.next() {
                self.hold_batch(peer_id, *sender, batch);
            }
            epoch == self.epoch
        });
        let mut verified = verify_batches(batches, committee).into_iter();
        let convert_arrival = |arrival| match arrival {
            Arrival::Input(input) => Some(input),
            Arrival::Batch { sender, .. } => {
                Some(Input::Batch { sender, batch: verified.next()?? })
            }
        };
        arrivals.into_iter().filter_map(convert_arrival).collect()
    }

    fn hold_batch(&mut self, peer_id: NodeId, sender: NodeId, batch: &Arc<Batch>) {
        let early = self.early_batches.entry(peer_id).or_default();
        if early.batches.len() < MAX_EARLY_BATCH_COUNT && early.byte_count < MAX_EARLY_BYTES {
            early.byte_count += batch.encoded().len();
            early.batches.push((sender, batch.clone()));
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
    use nuvale_types::fixtures::{build_committee, derive_member_key};
    use nuvale_types::{
        BatchHeader, MemberId, Salt, StreamHead, StreamId, StreamKey, Submission, SubmissionHeader,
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
        let inputs = stage.verify_arrivals(NodeId(1), arrivals.into(), &committee);
        let find_nonce = |input: &Input| match input {
            Input::Batch { batch, .. } => Some(batch.header().nonce),
            _ => None,
        };
        assert_eq!(Vec::from_iter(inputs.iter().filter_map(find_nonce)), [0, 3]);
        assert_eq!(stage.early_batches[&NodeId(1)].batches.len(), 1);
    }
}
