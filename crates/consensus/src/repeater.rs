//! Sends this node's votes, and times the repetition of its messages of one view.

use nuvale_types::BlockId;

use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::output::Outbox;
use crate::timers::{Timer, Timers};
use crate::{Message, Timestamp, Vote, VoteRouting};

#[derive(Clone, Debug, Default)]
pub(crate) struct Repeater {
    last_vote: Option<(Vote, Timestamp)>,
    /// How often `last_vote` was repeated.
    repeat_count: u32,
    leader_change_sent_at: Timestamp,
}

impl Repeater {
    pub fn send_votes(
        &mut self,
        votes: Vec<Vote>,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        if let Some(&last) = votes.last() {
            (self.last_vote, self.repeat_count) = (Some((last, environment.now())), 0);
            route_votes(last.block, votes, config, &mut environment.outbox);
        }
    }

    /// Repeats the vote for `block`, which the leader's heartbeat asks for, for at least the longest view
    /// timeout. A view that outlasts it does not need the block, which may never get a quorum (B3).
    pub fn repeat_vote(
        &mut self,
        block: BlockId,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        if let Some((vote, sent_at)) = self.last_vote
            && vote.block == block
            && self.repeat_count * config.settings.retry_interval < config.settings.max_view_timeout
            && environment.now() >= sent_at + config.settings.retry_interval
        {
            self.last_vote = Some((vote, environment.now()));
            self.repeat_count += 1;
            route_votes(block, vec![vote], config, &mut environment.outbox);
        }
    }

    pub fn record_leader_change_message(&mut self, now: Timestamp) {
        self.leader_change_sent_at = now;
    }

    pub fn is_leader_change_message_due(&self, config: &EpochConfig, timers: &mut Timers) -> bool {
        let due_at = self.leader_change_sent_at + config.settings.retry_interval;
        timers.is_due(Timer::LeaderChangeRepeat, due_at)
    }
}

fn route_votes(block: BlockId, votes: Vec<Vote>, config: &EpochConfig, outbox: &mut Outbox) {
    let leader_id = config.committee.get_leader(block.view);
    match config.settings.vote_routing {
        VoteRouting::All => outbox.broadcast(Message::Votes(votes)),
        VoteRouting::Leader if leader_id == config.node_id => {}
        VoteRouting::Leader => outbox.send(leader_id, Message::Votes(votes)),
    }
}
