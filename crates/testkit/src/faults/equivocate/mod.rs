//! `equivocate`: as leader, builds two branches; as follower, echoes and votes for every branch and one more.

mod double_voter;
mod fork;
mod twin;

use nuvale_consensus::{Envelope, Input, Output, Timestamp};

use self::double_voter::{DoubleVoter, Round};
use self::fork::Fork;
use super::behavior::{Behavior, Context};

#[derive(Default)]
pub(super) struct Equivocate {
    /// Set from the first entry of a view that this node leads until that view ends.
    fork: Option<Fork>,
    /// Indexed by [`Round`].
    voters: [DoubleVoter; 2],
}

impl Equivocate {
    fn find_fork(&mut self, context: &Context) -> Option<&mut Fork> {
        self.fork.take_if(|fork| fork.has_ended(context));
        self.fork.as_mut()
    }
}

fn is_follower(context: &Context) -> bool {
    context.replica.get_status().leader_id != context.replica.node_id()
}

impl Behavior for Equivocate {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        match &input {
            Input::Batch { batch, .. }
                if self.fork.is_none()
                    && !batch.submissions().is_empty()
                    && context.is_leading() =>
            {
                self.fork = Some(Fork::new(context));
            }
            Input::EnclaveRestarted(_) => self.fork = None,
            Input::Message { sender, envelope: Envelope { epoch, message } }
                if let Some((round, votes)) = Round::find_votes(message)
                    && *epoch == context.committee().epoch()
                    && is_follower(context) =>
            {
                self.voters[round as usize].answer_votes(context, *sender, round, votes);
            }
            _ => {}
        }
        match self.find_fork(context) {
            Some(fork) => fork.route_input(context, input),
            None => context.deliver_input(input),
        }
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        match (self.find_fork(context), output) {
            (Some(fork), output) => fork.route_replica_output(context, output),
            (None, Output::Send(_, Envelope { ref message, .. }))
                if let Some((round, votes)) = Round::find_votes(message)
                    && is_follower(context) =>
            {
                let leader_id = context.replica.get_status().leader_id;
                self.voters[round as usize].answer_votes(context, leader_id, round, votes);
            }
            (None, output) => context.emit_output(output),
        }
    }

    fn advance(&mut self, context: &mut Context) {
        if let Some(fork) = self.find_fork(context) {
            fork.advance(context);
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        self.fork.as_ref().map(Fork::get_deadline)
    }
}
