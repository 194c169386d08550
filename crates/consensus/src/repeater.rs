//! Sends this node's echoes and votes, and times the repetition of its messages of one view.

use std::sync::Arc;

use nuvale_flow::peer::Roles;
use nuvale_types::{BlockId, Height, Lock, NodeId};

use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::output::Outbox;
use crate::timers::{Timer, Timers};
use crate::{Message, Timestamp, Vote, VoteRouting};

/// Limits the repetitions of one message to the longest view timeout. A view that outlasts it does not
/// need the block, which may never get a quorum (B3).
#[derive(Clone, Copy, Debug)]
struct Repetition<T> {
    item: T,
    sent_at: Timestamp,
    repeat_count: u32,
}

impl<T: Copy> Repetition<T> {
    fn new(item: T, now: Timestamp) -> Self {
        Self { item, sent_at: now, repeat_count: 0 }
    }

    fn poll_item(&mut self, config: &EpochConfig, now: Timestamp) -> Option<T> {
        let interval = config.settings.retry_interval;
        let is_due = self.repeat_count * interval < config.settings.max_view_timeout
            && now >= self.sent_at + interval;
        is_due.then(|| {
            (self.sent_at, self.repeat_count) = (now, self.repeat_count + 1);
            self.item
        })
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Repeater {
    last_echo: Option<Repetition<Vote>>,
    last_vote: Option<Repetition<Vote>>,
    /// The certified height above which a locked block waits.
    waiting_lock: Option<Repetition<Height>>,
    leader_change_sent_at: Timestamp,
}

impl Repeater {
    pub fn send_echoes(
        &mut self,
        echoes: Vec<Vote>,
        roles: &Roles,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        if let Some(&last) = echoes.last() {
            self.last_echo = Some(Repetition::new(last, environment.now()));
            route_message(
                [roles.collector_id],
                Message::Echoes(echoes),
                config,
                &mut environment.outbox,
            );
        }
    }

    pub fn send_votes(
        &mut self,
        votes: Vec<Vote>,
        roles: &Roles,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        if let Some(&last) = votes.last() {
            self.last_vote = Some(Repetition::new(last, environment.now()));
            let others = roles.ingress_ids.iter().filter(|node_id| **node_id != roles.leader_id);
            let recipients = others.copied().chain([roles.leader_id]);
            route_message(recipients, Message::Votes(votes), config, &mut environment.outbox);
        }
    }

    /// Repeats the echo and the vote for `block`, which the leader's heartbeat asks for.
    pub fn repeat_signatures(
        &mut self,
        block: BlockId,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let now = environment.now();
        let poll_vote = |last: &mut Option<Repetition<Vote>>| {
            last.as_mut().filter(|last| last.item.block == block)?.poll_item(config, now)
        };
        let echo = poll_vote(&mut self.last_echo).map(|echo| Message::Echoes(vec![echo]));
        let vote = poll_vote(&mut self.last_vote).map(|vote| Message::Votes(vec![vote]));
        for message in echo.into_iter().chain(vote) {
            route_message(
                [config.committee.get_leader(block.view)],
                message,
                config,
                &mut environment.outbox,
            );
        }
    }

    /// Broadcasts `lock`, whose block is above `certified_height`, while that height does not advance.
    pub fn repeat_lock(
        &mut self,
        lock: Option<&Arc<Lock>>,
        certified_height: Height,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        self.waiting_lock.take_if(|waiting| waiting.item != certified_height);
        let (Some(lock), now) = (lock, environment.now()) else { return };
        let waiting = self.waiting_lock.get_or_insert(Repetition::new(certified_height, now));
        if waiting.poll_item(config, now).is_some() {
            environment.outbox.broadcast(Message::Lock(lock.clone()));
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

/// `message` has echoes or votes. Only `recipients` get it, unless votes go to all nodes.
fn route_message(
    recipients: impl IntoIterator<Item = NodeId>,
    message: Message,
    config: &EpochConfig,
    outbox: &mut Outbox,
) {
    if config.settings.vote_routing == VoteRouting::All {
        return outbox.broadcast(message);
    }
    for recipient in recipients.into_iter().filter(|node_id| *node_id != config.node_id) {
        outbox.send(recipient, message.clone());
    }
}
