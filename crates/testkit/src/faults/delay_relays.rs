//! `slow-relay` and `silent-relay`: votes on time, so that the origins of a large cluster choose it as
//! a relay, and forwards their batches late or never.

use std::time::Duration;

use super::behavior::Behavior;

const SLOW_RELAY_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct SlowRelay;

impl Behavior for SlowRelay {
    fn get_relay_delay(&self) -> Duration {
        SLOW_RELAY_DELAY
    }
}

#[derive(Default)]
pub(super) struct SilentRelay;

impl Behavior for SilentRelay {
    fn get_relay_delay(&self) -> Duration {
        Duration::MAX
    }
}
