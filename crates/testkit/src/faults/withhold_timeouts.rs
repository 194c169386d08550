//! `withhold-timeouts`: keeps the view if more than `n - quorum` nodes have it, so that a test can
//! complete a fault of the leader. The replica repeats its timeout once the behavior is removed.

use nuvale_consensus::{Envelope, Message, Output};

use super::behavior::{Behavior, Context};

#[derive(Default)]
pub(super) struct WithholdTimeouts;

impl Behavior for WithholdTimeouts {
    /// A node whose timeout has no effect would fetch certificates, and bypass the leader.
    fn handle_output(&mut self, context: &mut Context, output: Output) {
        match output {
            Output::Send(
                _,
                Envelope { message: Message::Timeouts(_) | Message::FetchCertificate, .. },
            ) => {}
            _ => context.emit_output(output),
        }
    }
}
