//! R1 and R2: an enclave signs only after its host's poll, and not despite what the replies show.

use std::collections::BTreeSet;

use nuvale_consensus::Message;
use nuvale_enclave::{Counter, Request};
use nuvale_types::{Committee, Epoch, Height, NodeId, Statement, View};

use super::Violation;

/// The poll replies that an honest host has received since its enclave started.
#[derive(Clone, Debug, Default)]
pub(crate) struct ObservedPoll {
    repliers: BTreeSet<NodeId>,
    has_enough_replies: bool,
    /// The highest vote of the host's own enclave in them.
    highest_vote: Option<(Epoch, View, Height)>,
}

impl ObservedPoll {
    /// Takes the messages of the current epoch that reach the host of `node_id`.
    pub fn observe_message(
        &mut self,
        node_id: NodeId,
        sender: NodeId,
        message: &Message,
        committee: &Committee,
    ) {
        let Message::PollReply { statements, .. } = message else { return };
        self.repliers.extend(committee.get_voter(sender).map(|voter| voter.id));
        self.has_enough_replies |= self.repliers.len() + 1 >= committee.quorums().quorum;
        for signed in statements.iter().filter(|signed| signed.node_id == node_id) {
            if let Statement::Vote(block) = signed.statement
                && let vote = Some((committee.epoch(), block.view, block.height))
                && vote > self.highest_vote
                && signed.verify(committee).is_ok()
            {
                self.highest_vote = vote;
            }
        }
    }

    pub fn check_request(
        &self,
        node_id: NodeId,
        request: &Request,
        stored_counter: Option<Counter>,
    ) -> Result<(), Violation> {
        let epoch = match request {
            Request::Vote { headers, .. } => headers[0].epoch,
            Request::Report { epoch, .. } | Request::StartView { epoch, .. } => *epoch,
            _ => return Ok(()),
        };
        if !self.has_enough_replies {
            return Err(Violation::SignedBeforePoll(node_id));
        }
        let Some(counter) = stored_counter.filter(|counter| !counter.has_lost_state) else {
            return Ok(());
        };
        let (view, height) =
            counter.last_vote.map(|vote| (vote.block.view, vote.block.height)).unwrap_or_default();
        let is_vote_lost = self
            .highest_vote
            .is_some_and(|vote| vote.0 == epoch && vote > (counter.epoch, view, height));
        if is_vote_lost { Err(Violation::UndetectedRollback(node_id)) } else { Ok(()) }
    }
}
