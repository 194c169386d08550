//! R1: asks the peers how far the views can have advanced.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::{Digest, NodeId, View};

use super::{Context, Event};
use crate::Timestamp;

/// What a node says about itself in answer to a poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PollReply {
    pub nonce: Digest,
    /// The sender's view, or the one after its highest timeout if that is higher. `None` if the
    /// sender does not vote, or does not know its timeouts of this epoch.
    pub highest_view: Option<View>,
    /// Whether no rejoin record of the sender has committed since its start.
    pub is_starting: bool,
}

impl PollReply {
    pub(super) fn new(context: &Context, nonce: Digest, is_starting: bool) -> Self {
        let (epoch, counter) = (context.config.epoch(), context.counter);
        let is_known =
            context.config.is_voter && !counter.has_lost_state && counter.timeout.0 <= epoch;
        let highest_view =
            context.view.max(counter.find_timeout_view(epoch).unwrap_or_default().next());
        Self { nonce, highest_view: is_known.then_some(highest_view), is_starting }
    }
}

#[derive(Clone, Debug)]
pub(super) struct Poll {
    nonce: Digest,
    /// When each connected peer was last asked.
    asked_at: BTreeMap<NodeId, Timestamp>,
    /// Only a voter's reply has a `highest_view` or `is_starting` here.
    replies: BTreeMap<NodeId, PollReply>,
}

impl Poll {
    pub fn new(nonce: Digest) -> Self {
        Self { nonce, asked_at: BTreeMap::new(), replies: BTreeMap::new() }
    }

    /// R4: no quorum had timed out for this view when the poll began, so this node has signed in no
    /// higher one. Further replies can lower it, so a faulty peer cannot keep it high.
    ///
    /// A voter whose counter may be current counts itself, because `f` others may never reply.
    pub fn find_view_bound(&self, context: &Context, has_lost_state: bool) -> Option<View> {
        let own_count = usize::from(context.config.is_voter && !has_lost_state);
        let required_count = context.config.quorums().quorum - own_count;
        let mut views: Vec<_> =
            self.replies.values().filter_map(|reply| reply.highest_view).collect();
        if views.len() < required_count {
            return None;
        }
        views.sort_unstable();
        Some(views.into_iter().take(required_count).fold(View(0), Ord::max))
    }

    /// Whether too many voters are starting for the others to commit, and no further reply is expected.
    pub fn is_quorum_starting(&self, context: &Context) -> bool {
        let quorums = context.config.quorums();
        let starting_count = 1 + self.replies.values().filter(|reply| reply.is_starting).count();
        starting_count > quorums.node_count - quorums.quorum
            && context.peers.iter().all(|peer| {
                self.replies.contains_key(&peer)
                    || context.config.committee.get_voter(peer).is_err()
            })
    }

    fn has_answered(&self, context: &Context, peer: NodeId) -> bool {
        self.replies.get(&peer).is_some_and(|reply| {
            reply.highest_view.is_some() || context.config.committee.get_voter(peer).is_err()
        })
    }

    /// Also asks the peers that do not vote, which may know of a later epoch.
    pub fn send_requests(&mut self, context: &Context) -> Vec<Event> {
        self.asked_at.retain(|peer, asked_at| {
            context.peers.contains(*peer)
                && context.now < *asked_at + context.config.settings.retry_interval
        });
        let mut events = Vec::new();
        for peer in context.peers.iter() {
            if !self.has_answered(context, peer) && !self.asked_at.contains_key(&peer) {
                self.asked_at.insert(peer, context.now);
                events.push(Event::SendPoll { peer, nonce: self.nonce });
            }
        }
        events
    }

    pub fn handle_reply(&mut self, context: &Context, sender: NodeId, mut reply: PollReply) {
        if reply.nonce != self.nonce || self.has_answered(context, sender) {
            return;
        }
        if context.config.committee.get_voter(sender).is_err() {
            (reply.highest_view, reply.is_starting) = (None, false);
        }
        self.replies.insert(sender, reply);
    }
}
