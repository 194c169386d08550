//! Limits how often a leader chooses its successor (V1). See `journal/nominations.md`.
//!
//! A leader *nominates* a node by a timeout for the view before that node's. If one honest node follows, the
//! faulty ones can end every view up to that one, and the other nodes need not see the nomination. So the limit
//! counts the views in which a nomination was possible, which all nodes see.

use std::time::Duration;

use nuvale_flow::Backoff;

use crate::Timestamp;

const MAX_REQUIRED_AGE: Duration = Duration::from_secs(600);
/// It soon exceeds the time in which V1 replaces a leader that censors or delays.
const REQUIRED_AGE_BACKOFF: Backoff = Backoff::new(Duration::from_millis(500), MAX_REQUIRED_AGE);
/// A leader waits this much longer than its followers, which got the view's first certificate later.
const LEADER_MARGIN: Duration = Duration::from_millis(250);

/// A view's *age* is the time since its first commit.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Nominations {
    backoff_level: u32,
    first_commit_at: Option<Timestamp>,
}

impl Nominations {
    pub fn record_commit(&mut self, now: Timestamp) {
        self.first_commit_at.get_or_insert(now);
    }

    fn get_view_age(&self, now: Timestamp) -> Duration {
        self.first_commit_at.map_or(Duration::ZERO, |first_commit_at| now - first_commit_at)
    }

    /// Whether this node may make or follow a nomination in the current view.
    pub fn is_allowed(&self, is_leader: bool, now: Timestamp) -> bool {
        let required_age = REQUIRED_AGE_BACKOFF.get_delay(self.backoff_level);
        self.get_view_age(now) >= required_age + LEADER_MARGIN * u32::from(is_leader)
    }

    pub fn leave_view(&mut self, now: Timestamp) {
        let (age, required_age) =
            (self.get_view_age(now), REQUIRED_AGE_BACKOFF.get_delay(self.backoff_level));
        let level = if age >= required_age + MAX_REQUIRED_AGE { 0 } else { self.backoff_level };
        // Other nodes may have measured a higher age.
        *self = Self {
            backoff_level: level + u32::from(age >= required_age / 2),
            first_commit_at: None,
        };
    }
}
