//! `slow-leader`: delays batches beyond the commit limit, but not until the view timer expires.

use std::time::Duration;

use nuvale_consensus::{Input, Timestamp};

use super::behavior::{Behavior, Context};

/// The delay as a fraction of the shortest view timer.
const DELAY_FRACTION: f64 = 0.6;
/// On slow machines that delay is within the commit limit. After this many delays...
const FIXED_DELAY_COUNT: u32 = 4;
/// ...it is therefore at least this multiple of the limit.
const COMMIT_LIMIT_FACTOR: u32 = 2;

/// Heartbeats and votes stay punctual, so only the ordering delay shows the fault.
#[derive(Default)]
pub(super) struct SlowLeader {
    delayed_batches: Vec<Input>,
    release_at: Option<Timestamp>,
    release_count: u32,
}

impl SlowLeader {
    fn get_delay(&self, context: &Context) -> Duration {
        let fixed = context.replica.settings().min_view_timeout.mul_f64(DELAY_FRACTION);
        match self.release_count < FIXED_DELAY_COUNT {
            true => fixed,
            false => fixed.max(COMMIT_LIMIT_FACTOR * context.replica.get_commit_limit()),
        }
    }

    fn release_batches(&mut self, context: &mut Context) {
        self.release_at = None;
        self.release_count += 1;
        self.delayed_batches.drain(..).for_each(|input| context.deliver_input(input));
    }
}

impl Behavior for SlowLeader {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if matches!(input, Input::Batch { .. })
            && (self.release_at.is_some() || context.is_leading())
        {
            let delay = self.get_delay(context);
            self.release_at.get_or_insert(context.now + delay);
            self.delayed_batches.push(input);
        } else {
            context.deliver_input(input);
        }
    }

    fn advance(&mut self, context: &mut Context) {
        if self.release_at.is_some_and(|time| time <= context.now || !context.is_leading()) {
            self.release_batches(context);
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        self.release_at
    }

    fn stop(&mut self, context: &mut Context) {
        self.release_batches(context);
    }
}
