//! The submissions that wait for credit, in the order of self-clocked fair queueing by member.
//!
//! Members that keep submissions waiting get equal bytes. A member that sends less waits for none
//! of their backlog.

use std::collections::BTreeMap;

use foldhash::HashMap;
use nuvale_types::{MemberId, Submission};

use super::credit::get_cost;
use super::pending::Waiter;
use crate::Timestamp;

/// The bytes that a member will have been served once the submission is, and an arrival index.
pub type QueueKey = (u64, u64);

#[derive(Clone)]
pub struct Queued {
    pub submission: Submission,
    pub waiter: Waiter,
    pub arrived_at: Timestamp,
}

#[derive(Clone, Default)]
pub struct FairQueue {
    queued: BTreeMap<QueueKey, Queued>,
    /// The first part of the key that was served last, and of each member's newest key.
    served_bytes: u64,
    bytes_by_member: HashMap<MemberId, u64>,
    arrival_count: u64,
}

impl FairQueue {
    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    /// One member's submissions keep their order.
    pub fn push_submission(&mut self, queued: Queued) -> QueueKey {
        let bytes = self.bytes_by_member.entry(queued.submission.stream().member_id).or_default();
        *bytes = self.served_bytes.max(*bytes) + get_cost(&queued.submission) as u64;
        self.arrival_count += 1;
        let key = (*bytes, self.arrival_count);
        self.queued.insert(key, queued);
        key
    }

    /// Removes the next submission if `is_affordable` accepts its cost.
    pub fn pop_submission(&mut self, is_affordable: impl Fn(usize) -> bool) -> Option<Queued> {
        self.queued.first_key_value().filter(|(_, it)| is_affordable(get_cost(&it.submission)))?;
        let queued;
        ((self.served_bytes, _), queued) = self.queued.pop_first()?;
        Some(queued)
    }

    pub fn remove_submission(&mut self, key: QueueKey) {
        self.queued.remove(&key);
    }

    /// Removes the submissions that arrived before `time`.
    pub fn remove_expired(&mut self, time: Timestamp) -> Vec<Queued> {
        let expired = self.queued.extract_if(.., |_, queued| queued.arrived_at < time);
        expired.map(|(_, queued)| queued).collect()
    }
}
