//! Passes a starved keyed writer's request for a turn to the other writers of its member.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use nuvale_types::MemberId;
use parking_lot::Mutex;

/// How long a starved writer keeps its member's others from overlapping their rounds.
const TURN_REQUEST_DURATION: Duration = Duration::from_secs(2);

/// Each member's last `turn_request_id`, and its time.
#[derive(Default)]
pub struct TurnRequests(Mutex<HashMap<MemberId, (u64, Instant)>>);

impl TurnRequests {
    /// Returns the ID of the member's request, if that is recent.
    pub fn update_member(&self, member_id: MemberId, new_id: Option<u64>) -> Option<u64> {
        let mut requests = self.0.lock();
        requests.extend(new_id.map(|id| (member_id, (id, Instant::now()))));
        let (id, time) = requests.get(&member_id)?;
        (time.elapsed() < TURN_REQUEST_DURATION).then_some(*id)
    }
}
