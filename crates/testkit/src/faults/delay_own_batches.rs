//! `delay-own-batches`: holds the batches of its own writers, for a time that grows slowly enough for a
//! latency limit that follows the receipts.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_consensus::{Input, Timestamp};

use super::behavior::{Behavior, Context};

/// The delay is this fraction of the time since the behavior's first batch.
const DELAY_GROWTH: f64 = 0.02;
const MAX_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct DelayOwnBatches {
    started_at: Option<Timestamp>,
    /// Each with the time of its release.
    held_batches: VecDeque<(Timestamp, Input)>,
}

impl Behavior for DelayOwnBatches {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        match input {
            Input::Batch { sender, .. } if sender == context.replica.node_id() => {
                let elapsed = context.now - *self.started_at.get_or_insert(context.now);
                let delay = elapsed.mul_f64(DELAY_GROWTH).min(MAX_DELAY);
                self.held_batches.push_back((context.now + delay, input));
            }
            _ => context.deliver_input(input),
        }
    }

    fn advance(&mut self, context: &mut Context) {
        while let Some((_, input)) = self.held_batches.pop_front_if(|it| it.0 <= context.now) {
            context.deliver_input(input);
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        self.held_batches.front().map(|(time, _)| *time)
    }

    fn stop(&mut self, context: &mut Context) {
        self.held_batches.drain(..).for_each(|(_, input)| context.deliver_input(input));
    }
}
