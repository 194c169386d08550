//! Limits the bytes that this node has admitted and that are neither committed nor discarded.
//!
//! The cluster has a constant budget, and so has each member. A node gets `1 / n` of a budget, plus the
//! fraction that it originated of the latest commits. The parts of all nodes therefore add up to twice
//! the budget, however uneven the load is. No latency enters, so a backlog cannot shrink the credit.

use std::time::Duration;

use foldhash::HashMap;
use nuvale_types::limits::MAX_SUBMISSION_BYTES;
use nuvale_types::{MemberId, Submission};

use crate::Timestamp;

/// No honest origin has more uncommitted bytes, counting up to 1 KiB of overhead for each batch.
pub const MAX_ORIGIN_CREDIT_BYTES: usize = 8 << 20;
/// What a submission counts for besides its length, because its signature costs every node time.
const SUBMISSION_COST_BYTES: usize = 1024;
/// The last admitted submission may exceed the limit by its own cost.
const MAX_LIMIT_BYTES: usize =
    MAX_ORIGIN_CREDIT_BYTES - MAX_SUBMISSION_BYTES - SUBMISSION_COST_BYTES;
/// A larger cluster has a longer latency to cover. Twice its budget must fit into a node's pool.
const BUDGET_BYTES_PER_NODE: usize = 2 << 20;
const MIN_BUDGET_BYTES: usize = 16 << 20;
const MAX_BUDGET_BYTES: usize = 64 << 20;
/// One member's budget is this part of the cluster's, which bounds the queue that it puts before others.
const MEMBER_BUDGET_DIVISOR: usize = 6;
/// The same after an outage, when the cluster's whole budget is in use, and a member's is its share of the commits.
const RECOVERY_BUDGET_DIVISOR: usize = 3;
/// The earned part is at most what the cluster commits in this time per node, which keeps the queue of
/// a slow cluster short. After an outage that rate is zero, and does not apply.
const MAX_EARNED_TIME_PER_NODE: Duration = Duration::from_millis(25);

pub fn get_cost(submission: &Submission) -> usize {
    submission.encoded().len() + SUBMISSION_COST_BYTES
}

/// This node's part of one budget.
#[derive(Clone, Copy, Default)]
struct Account {
    used_bytes: usize,
    /// The latest committed bytes, and those of them that this node originated.
    committed_bytes: usize,
    originated_bytes: usize,
}

impl Account {
    fn record_commit(&mut self, bytes: usize, is_own: bool, budget_bytes: usize) {
        self.committed_bytes += bytes;
        self.originated_bytes += if is_own { bytes } else { 0 };
        if self.committed_bytes > 2 * budget_bytes {
            self.committed_bytes /= 2;
            self.originated_bytes /= 2;
        }
    }
}

#[derive(Clone, Default)]
pub struct Credit {
    pub node_count: usize,
    /// See [`super::recovery`].
    pub is_recovering: bool,
    total: Account,
    members: HashMap<MemberId, Account>,
    /// A moving average of what the cluster commits in `MAX_EARNED_TIME_PER_NODE` per node.
    recent_bytes: usize,
    committed_at: Timestamp,
}

impl Credit {
    pub fn new(node_count: usize) -> Self {
        Self { node_count, ..Self::default() }
    }

    fn get_budget_bytes(&self) -> usize {
        (BUDGET_BYTES_PER_NODE * self.node_count).clamp(MIN_BUDGET_BYTES, MAX_BUDGET_BYTES)
    }

    fn has_credit(&self, account: &Account, budget_bytes: usize) -> bool {
        let earned_bytes = budget_bytes * account.originated_bytes / account.committed_bytes.max(1);
        let max_earned_bytes = if self.is_recovering { usize::MAX } else { self.recent_bytes };
        let limit_bytes = budget_bytes / self.node_count + earned_bytes.min(max_earned_bytes);
        account.used_bytes < limit_bytes.min(MAX_LIMIT_BYTES)
    }

    pub fn is_available(&self) -> bool {
        self.has_credit(&self.total, self.get_budget_bytes())
    }

    pub fn is_in_use(&self) -> bool {
        self.total.used_bytes > 0
    }

    pub fn is_available_to(&self, member_id: MemberId) -> bool {
        let divisor =
            if self.is_recovering { RECOVERY_BUDGET_DIVISOR } else { MEMBER_BUDGET_DIVISOR };
        let budget_bytes = self.get_budget_bytes() / divisor;
        self.members.get(&member_id).is_none_or(|account| self.has_credit(account, budget_bytes))
    }

    pub fn take_bytes(&mut self, member_id: MemberId, bytes: usize) {
        self.total.used_bytes += bytes;
        self.members.entry(member_id).or_default().used_bytes += bytes;
    }

    pub fn return_bytes(&mut self, member_id: MemberId, bytes: usize) {
        self.total.used_bytes -= bytes;
        self.members.get_mut(&member_id).expect("the member has taken bytes").used_bytes -= bytes;
    }

    /// `bytes` have committed since the previous call.
    pub fn record_commit_rate(&mut self, bytes: usize, now: Timestamp) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.committed_at, now));
        let window = MAX_EARNED_TIME_PER_NODE * self.node_count as u32;
        let kept_fraction = window.div_duration_f64(window + elapsed);
        self.recent_bytes = ((self.recent_bytes + bytes) as f64 * kept_fraction) as usize;
    }

    /// Takes each committed submission of every origin.
    pub fn record_commit(&mut self, member_id: MemberId, bytes: usize, is_own: bool) {
        let budget_bytes = self.get_budget_bytes();
        self.total.record_commit(bytes, is_own, budget_bytes);
        let account = self.members.entry(member_id).or_default();
        account.record_commit(bytes, is_own, budget_bytes / MEMBER_BUDGET_DIVISOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What one member can take at a node that has originated one in `divisor` of its commits.
    fn measure_member_credit_kib(divisor: usize) -> usize {
        let (mut credit, member_id) = (Credit::new(7), MemberId(0));
        (0..100_000).for_each(|index| credit.record_commit(member_id, 1024, index % divisor == 0));
        credit.record_commit_rate(100 << 20, Timestamp::ZERO);
        while credit.is_available_to(member_id) {
            credit.take_bytes(member_id, 1024);
        }
        assert!(credit.is_available() && credit.is_available_to(MemberId(1)));
        credit.total.used_bytes >> 10
    }

    #[test]
    fn a_member_that_uses_every_node_has_at_most_twice_its_budget() {
        let budget_kib = (MIN_BUDGET_BYTES / MEMBER_BUDGET_DIVISOR) >> 10;
        assert!(measure_member_credit_kib(1) > budget_kib);
        assert!((7 * measure_member_credit_kib(7)).abs_diff(2 * budget_kib) < 16);
    }
}
