//! R3: rejoin records, each of which can end only the one view that it names.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::{Digest, NodeId, RejoinRecord, View};

use super::{Context, Event};
use crate::Timestamp;

/// One node's records may end this many views at once...
pub(super) const VIEW_END_BURST_COUNT: u32 = 8;
/// ...and the records of all `f` faulty nodes together one more per this interval.
pub(super) const VIEW_END_INTERVAL: Duration = Duration::from_secs(8);
/// In units of `min_view_timeout`: the time between two transmissions of an uncommitted record.
const REPEAT_TIMEOUT_COUNT: u32 = 2;
/// In units of `min_view_timeout`: how long a committed record has to bring about a vote.
const SUCCESSOR_TIMEOUT_COUNT: u32 = 5;

/// The nonce of a record that ends `view`: the view, then 24 bytes of `random`. View 0 ends none.
pub fn build_rejoin_nonce(view: View, mut random: Digest) -> Digest {
    *random.0.first_chunk_mut().expect("a digest has 32 bytes") = view.0.to_le_bytes();
    random
}

pub(super) fn get_named_view(record: &RejoinRecord) -> View {
    View(u64::from_le_bytes(*record.nonce.0.first_chunk().expect("a digest has 32 bytes")))
}

#[derive(Clone, Copy, Debug)]
pub(super) struct OwnRecord {
    pub nonce: Digest,
    pub is_committed: bool,
    sent_at: Timestamp,
}

impl OwnRecord {
    pub fn new(nonce: Digest, now: Timestamp) -> Self {
        Self { nonce, is_committed: false, sent_at: now }
    }

    fn has_waited(&self, context: &Context, timeout_count: u32) -> bool {
        context.now >= self.sent_at + timeout_count * context.config.settings.min_view_timeout
    }

    pub fn repeat_if_due(&mut self, context: &Context) -> Option<Event> {
        self.has_waited(context, REPEAT_TIMEOUT_COUNT).then(|| {
            self.sent_at = context.now;
            Event::SubmitRecord { nonce: self.nonce }
        })
    }

    /// A node that lags would not vote in a new view either.
    pub fn is_successor_due(&self, context: &Context) -> bool {
        self.has_waited(context, SUCCESSOR_TIMEOUT_COUNT) && !context.is_lagging
    }
}

/// A token bucket per node, which limits the leader changes that a faulty node can cause.
#[derive(Clone, Debug, Default)]
pub(super) struct ViewEndBudget {
    /// When each node's bucket is full again.
    full_at: BTreeMap<NodeId, Timestamp>,
}

impl ViewEndBudget {
    pub fn try_charge(&mut self, context: &Context, node_id: NodeId) -> bool {
        let interval = VIEW_END_INTERVAL * context.config.quorums().max_faulty.max(1) as u32;
        let full_at = self.full_at.entry(node_id).or_default();
        let charged = context.now.max(*full_at) + interval;
        let is_allowed = charged <= context.now + VIEW_END_BURST_COUNT * interval;
        if is_allowed {
            *full_at = charged;
        }
        is_allowed
    }
}
