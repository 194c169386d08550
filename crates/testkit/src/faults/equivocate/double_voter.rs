//! A follower that agrees with everyone, and so colludes with an equivocating leader.
//!
//! A node counts only the first vote of a peer at each height. This follower therefore waits for a
//! peer's vote, and answers with a vote for the same block, then one for a block that does not exist.
//! It does the same with echoes.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use nuvale_consensus::{Message, Recipients, Vote};
use nuvale_types::{BlockId, Digest, NodeId, Signature, Statement};

use crate::faults::behavior::Context;

const MAX_REMEMBERED_BLOCKS: usize = 256;
/// Keeps one answer below the most votes that a message may hold.
const MAX_ANSWERED_VOTES: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum Round {
    Echo,
    Vote,
}

impl Round {
    pub fn find_votes(message: &Message) -> Option<(Self, &[Vote])> {
        match message {
            Message::Echoes(echoes) => Some((Self::Echo, echoes)),
            Message::Votes(votes) => Some((Self::Vote, votes)),
            _ => None,
        }
    }

    fn build_message(self, votes: Vec<Vote>) -> Message {
        match self {
            Self::Echo => Message::Echoes(votes),
            Self::Vote => Message::Votes(votes),
        }
    }

    fn sign_block(
        self,
        context: &mut Context,
        block: BlockId,
        proposal_signature: Signature,
    ) -> Option<Vote> {
        let statement = match self {
            Self::Echo => Statement::Proposal(block),
            Self::Vote => Statement::Vote(block),
        };
        Some(Vote {
            block,
            signature: context.sign_statement(statement)?.signature,
            proposal_signature,
        })
    }
}

struct ConflictingVotes {
    votes: [Vote; 2],
    recipients: BTreeSet<NodeId>,
}

#[derive(Default)]
pub(super) struct DoubleVoter {
    blocks: BTreeMap<BlockId, ConflictingVotes>,
}

fn sign_conflicting_votes(
    context: &mut Context,
    round: Round,
    seen: &Vote,
) -> Option<ConflictingVotes> {
    let invented = BlockId { digest: Digest::hash_parts(&[&seen.block.digest.0]), ..seen.block };
    let votes = [
        round.sign_block(context, seen.block, seen.proposal_signature)?,
        round.sign_block(context, invented, Signature::ZERO)?,
    ];
    Some(ConflictingVotes { votes, recipients: BTreeSet::new() })
}

impl DoubleVoter {
    /// Sends `peer` and the leader conflicting votes for each block in `seen_votes`, once.
    pub fn answer_votes(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        round: Round,
        seen_votes: &[Vote],
    ) {
        let status = context.replica.get_status();
        self.blocks.retain(|block, _| block.view == status.view);
        // Another node with this behavior marks its invented blocks with a zero signature.
        let is_proposed = |seen: &&Vote| {
            seen.block.view == status.view && seen.proposal_signature != Signature::ZERO
        };
        let first_index = seen_votes.len().saturating_sub(MAX_ANSWERED_VOTES);
        for recipient in BTreeSet::from([peer, status.leader_id]) {
            let proposed = seen_votes[first_index..].iter().filter(is_proposed);
            let votes: Vec<_> = proposed
                .filter_map(|seen| self.take_votes(context, recipient, round, seen))
                .flatten()
                .collect();
            if !votes.is_empty() {
                context.send_message(Recipients::One(recipient), round.build_message(votes));
            }
        }
    }

    /// Returns `None` if `recipient` has the votes, or the block is too old to be remembered.
    fn take_votes(
        &mut self,
        context: &mut Context,
        recipient: NodeId,
        round: Round,
        seen: &Vote,
    ) -> Option<[Vote; 2]> {
        if let Entry::Vacant(entry) = self.blocks.entry(seen.block) {
            entry.insert(sign_conflicting_votes(context, round, seen)?);
            if self.blocks.len() > MAX_REMEMBERED_BLOCKS {
                self.blocks.pop_first();
            }
        }
        let conflict = self.blocks.get_mut(&seen.block)?;
        conflict.recipients.insert(recipient).then_some(conflict.votes)
    }
}
