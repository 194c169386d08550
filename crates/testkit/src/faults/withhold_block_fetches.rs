//! `withhold-block-fetches`: keeps a follower on the branch that an equivocating leader sends to it.
//! Otherwise it can fetch the other branch's block from a voter, if that proposal is the earlier one.

use nuvale_consensus::{Envelope, Message, Output};

use super::behavior::{Behavior, Context};

#[derive(Default)]
pub(super) struct WithholdBlockFetches;

impl Behavior for WithholdBlockFetches {
    fn handle_output(&mut self, context: &mut Context, output: Output) {
        match output {
            Output::Send(_, Envelope { message: Message::FetchBlocks { .. }, .. }) => {}
            _ => context.emit_output(output),
        }
    }
}
