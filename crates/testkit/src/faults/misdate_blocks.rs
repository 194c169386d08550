//! `misdate-blocks`: proposes blocks that are dated 30 days ahead, and reports them to the next leader.

use nuvale_consensus::{ClockAnnouncement, Envelope, Input, Message};

use super::behavior::{Behavior, Context};

const ERROR_MS: i64 = 30 * 24 * 3600 * 1000;

/// The replica adopts the time of its peers (B1), so it is enough to alter theirs.
#[derive(Default)]
pub(super) struct MisdateBlocks;

impl Behavior for MisdateBlocks {
    fn handle_input(&mut self, context: &mut Context, mut input: Input) {
        if let Input::Message { envelope: Envelope { message, .. }, .. } = &mut input
            && let Message::Clock(ClockAnnouncement { offset_ms, .. }) = message
        {
            *offset_ms = offset_ms.saturating_add(ERROR_MS);
        }
        context.deliver_input(input);
    }
}
