//! `delay-certificates`: as leader, proposes on time, and delays the certificates that commit.
//!
//! It shows its chain to only a quorum of followers and withholds its own votes, so no block commits in
//! one round. With an echo round (S8) it shows one follower fewer, so only it can form a certificate.
//! It then holds back the votes that would complete a quorum, for a time that grows slowly
//! enough for any timer that follows the commit latency.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_consensus::{Envelope, Input, Message, Output, Recipients, Timestamp};
use nuvale_types::NodeId;

use super::behavior::{Behavior, Context, reveals_chain};

/// The delay is this fraction of the time since the behavior first led.
const DELAY_GROWTH: f64 = 0.1;
const MAX_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct DelayCertificates {
    started_at: Option<Timestamp>,
    /// Each with the time of its release.
    held_votes: VecDeque<(Timestamp, Input)>,
}

/// The first `count` voting nodes other than this one.
fn iter_followers(context: &Context, count: usize) -> impl Iterator<Item = NodeId> + use<> {
    let node_ids: Vec<_> =
        context.committee().configuration().nodes.iter().map(|node| node.id).collect();
    let own_id = context.replica.node_id();
    node_ids.into_iter().filter(move |node_id| *node_id != own_id).take(count)
}

impl Behavior for DelayCertificates {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        // With its own vote, these followers are a majority, which keeps the pipeline moving (S6).
        let mut punctual = iter_followers(context, context.committee().quorums().majority - 1);
        match input {
            Input::Message { sender, envelope: Envelope { message: Message::Votes(_), .. } }
                if context.is_leading() && !punctual.any(|node_id| node_id == sender) =>
            {
                let elapsed = context.now - *self.started_at.get_or_insert(context.now);
                self.held_votes
                    .push_back((context.now + elapsed.mul_f64(DELAY_GROWTH).min(MAX_DELAY), input));
            }
            _ => context.deliver_input(input),
        }
    }

    fn handle_output(&mut self, context: &mut Context, output: Output) {
        match output {
            Output::Send(recipients, envelope)
                if context.is_leading() && reveals_chain(&envelope.message) =>
            {
                let committee = context.committee();
                let count = committee.quorums().quorum - usize::from(committee.has_echo_round());
                let informed = iter_followers(context, count).map(Recipients::One);
                for follower in
                    informed.filter(|follower| [Recipients::All, *follower].contains(&recipients))
                {
                    if !matches!(envelope.message, Message::Votes(_)) {
                        context.emit_output(Output::Send(follower, envelope.clone()));
                    }
                }
            }
            _ => context.emit_output(output),
        }
    }

    fn advance(&mut self, context: &mut Context) {
        while let Some((_, input)) = self.held_votes.pop_front_if(|(time, _)| *time <= context.now)
        {
            context.deliver_input(input);
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        self.held_votes.front().map(|(time, _)| *time)
    }

    fn stop(&mut self, context: &mut Context) {
        self.held_votes.drain(..).for_each(|(_, input)| context.deliver_input(input));
    }
}
