//! Limits the submissions that a peer's offers make this node execute. An offer of 32 bytes can name a
//! retired batch of any length, any number of times.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::{Batch, NodeId};

use crate::Timestamp;

/// What a peer is charged per submission, which allows 100,000 per second...
const COST_PER_SUBMISSION: Duration = Duration::from_micros(10);
/// ...or 500,000 keys, which cost a probe each...
const COST_PER_KEY: Duration = Duration::from_micros(2);
/// ...and 2,000 at once, besides the batch that exceeds this.
const MAX_DEBT: Duration = Duration::from_millis(20);

/// A token bucket per peer. A peer repeats the offer of a batch that it still needs (V1).
#[derive(Clone, Debug, Default)]
pub(super) struct MeasurementBudget {
    /// When each peer's bucket is full again.
    full_at: BTreeMap<NodeId, Timestamp>,
}

impl MeasurementBudget {
    pub fn try_charge(&mut self, peer: NodeId, batch: &Batch, now: Timestamp) -> bool {
        let full_at = self.full_at.entry(peer).or_default();
        let is_allowed = *full_at < now + MAX_DEBT;
        if is_allowed {
            let key_count: usize =
                batch.submissions().iter().map(|it| it.key_digests().len()).sum();
            *full_at = now.max(*full_at)
                + COST_PER_SUBMISSION * batch.submissions().len() as u32
                + COST_PER_KEY * key_count as u32;
        }
        is_allowed
    }
}
