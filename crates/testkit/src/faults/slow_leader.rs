//! `slow-leader`: delays batches for almost as long as the view timer allows.

use nuvale_consensus::{Input, Timestamp};

use super::behavior::{Behavior, Context};

/// The delay as a fraction of the shortest view timer.
const DELAY_FRACTION: f64 = 0.6;

/// Heartbeats and votes stay punctual, so only the ordering delay shows the fault.
#[derive(Default)]
pub(super) struct SlowLeader {
    delayed_batches: Vec<Input>,
    release_at: Option<Timestamp>,
}

impl SlowLeader {
    fn release_batches(&mut self, context: &mut Context) {
        self.release_at = None;
        self.delayed_batches.drain(..).for_each(|input| context.deliver_input(input));
    }
}

impl Behavior for SlowLeader {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        if matches!(input, Input::Batch { .. })
            && (self.release_at.is_some() || context.is_leading())
        {
            let delay = context.replica.settings().min_view_timeout.mul_f64(DELAY_FRACTION);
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
