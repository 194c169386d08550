//! `flood-messages`: sends every peer more signatures than one thread can verify.

use std::time::Duration;

use nuvale_consensus::{Message, PollReply, Recipients, Timestamp};
use nuvale_types::{Digest, SignedStatement, Statement};

use super::behavior::{Behavior, Context};

const BURST_INTERVAL: Duration = Duration::from_millis(20);
const MESSAGES_PER_BURST: usize = 400;
/// The most that a node accepts in a reply to a poll.
const STATEMENTS_PER_MESSAGE: usize = 4;

/// The statements are true votes from a certificate, so no message is invalid and none is evidence.
#[derive(Default)]
pub(super) struct FloodMessages {
    send_at: Timestamp,
}

impl Behavior for FloodMessages {
    fn advance(&mut self, context: &mut Context) {
        if context.now < self.send_at {
            return;
        }
        self.send_at = context.now + BURST_INTERVAL;
        let Some(certificate) = context.replica.committed_state().certificate() else { return };
        let statement = Statement::Vote(certificate.header.compute_id());
        let votes = certificate.votes.iter().take(STATEMENTS_PER_MESSAGE);
        let statements = votes.map(|vote| SignedStatement {
            node_id: vote.node_id,
            statement,
            signature: vote.signature,
        });
        let reply = PollReply { nonce: Digest::ZERO, highest_view: None, is_starting: false };
        let message =
            Message::PollReply { reply, certificate: None, statements: statements.collect() };
        for copy in std::iter::repeat_n(message, MESSAGES_PER_BURST) {
            context.send_message(Recipients::All, copy);
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        Some(self.send_at)
    }
}
