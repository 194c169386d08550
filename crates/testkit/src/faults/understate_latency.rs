//! `understate-latency`: reports that its votes take no time, to get a role or the leadership.

use nuvale_consensus::{Envelope, Message, Output};

use super::behavior::{Behavior, Context};

#[derive(Default)]
pub(super) struct UnderstateLatency;

impl Behavior for UnderstateLatency {
    fn handle_output(&mut self, context: &mut Context, mut output: Output) {
        if let Output::Send(_, Envelope { message: Message::VoteLatency { latency_us }, .. }) =
            &mut output
        {
            *latency_us = 0;
        }
        context.emit_output(output);
    }
}
