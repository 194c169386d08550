//! Limits how often a leader chooses its successor (V1).
//!
//! A leader *nominates* a node by a timeout for the view before that node's. Faulty leaders could otherwise
//! pass the view among themselves, each before its delays are a verdict.

use std::time::Duration;

use nuvale_flow::Backoff;

use crate::Timestamp;

const MAX_INTERVAL: Duration = Duration::from_secs(600);
/// It soon exceeds the time that `f` faulty leaders in a row can take, after which an honest one leads.
const INTERVAL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), MAX_INTERVAL);
/// A leader waits this much longer than its followers, which saw the last nomination at other times.
const LEADER_MARGIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Nominations {
    count: u32,
    allowed_at: Timestamp,
}

impl Nominations {
    /// Returns whether this node may make or follow a nomination, which then counts.
    pub fn try_record(&mut self, is_leader: bool, now: Timestamp) -> bool {
        let is_allowed = now >= self.allowed_at + LEADER_MARGIN * u32::from(is_leader);
        if is_allowed {
            let level = if now >= self.allowed_at + MAX_INTERVAL { 0 } else { self.count };
            *self = Self { count: level + 1, allowed_at: now + INTERVAL_BACKOFF.get_delay(level) };
        }
        is_allowed
    }
}
