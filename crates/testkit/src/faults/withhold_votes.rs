//! `withhold-votes`: signs its votes and sends none, so that only its peers can tell.

use nuvale_consensus::{Envelope, Message, Output};

use super::behavior::{Behavior, Context};

#[derive(Default)]
pub(super) struct WithholdVotes;

impl Behavior for WithholdVotes {
    fn handle_output(&mut self, context: &mut Context, output: Output) {
        if !matches!(
            output,
            Output::Send(_, Envelope { message: Message::Echoes(_) | Message::Votes(_), .. })
        ) {
            context.emit_output(output);
        }
    }
}
