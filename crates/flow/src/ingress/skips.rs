//! Charges each member for the submissions that it makes this node verify or log in vain.

use foldhash::HashMap;
use nuvale_types::MemberId;

use crate::Timestamp;

/// Twice what a writer resends when it changes nodes.
const MAX_BALANCE_BYTES: usize = 8 << 20;
/// A balance falls by this much per second, and by every byte that the member appends.
const BYTES_PER_SECOND: f64 = 4096.0;

/// Each member's skipped and invalid bytes, and when they were last updated.
#[derive(Clone, Default)]
pub struct SkipBalances(HashMap<MemberId, (usize, Timestamp)>);

impl SkipBalances {
    pub fn find_balance(&self, member_id: MemberId, now: Timestamp) -> Option<usize> {
        let (bytes, updated_at) = self.0.get(&member_id)?;
        let elapsed = now.saturating_sub(*updated_at);
        Some(bytes.saturating_sub((elapsed.as_secs_f64() * BYTES_PER_SECOND) as usize))
    }

    pub fn is_over_limit(&self, member_id: MemberId, now: Timestamp) -> bool {
        self.find_balance(member_id, now).is_some_and(|bytes| bytes > MAX_BALANCE_BYTES)
    }

    pub fn record_skipped(&mut self, member_id: MemberId, bytes: usize, now: Timestamp) {
        self.0.insert(member_id, (self.find_balance(member_id, now).unwrap_or(0) + bytes, now));
    }

    pub fn record_appended(&mut self, member_id: MemberId, bytes: usize, now: Timestamp) {
        match self.find_balance(member_id, now) {
            Some(balance) if balance > bytes => self.0.insert(member_id, (balance - bytes, now)),
            Some(_) => self.0.remove(&member_id),
            None => None,
        };
    }
}
