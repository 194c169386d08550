//! Proposals, echoes, votes, commits and restarts within one view.

use crate::state::{NextProposal, Voter};
use crate::{Action, Block, BlockIndex, BlockSet, Leader, Mutation, Scope, State};

impl Scope {
    /// S1: every header that the leader's enclave would sign, with every possible set of voters.
    pub(crate) fn list_proposals(&self, state: &State, actions: &mut Vec<Action>) {
        for parent in self.find_parents(state).iter() {
            for prepared in state.get_block(parent).chain.iter() {
                let block = self.build_block(state, parent, prepared);
                if !block.is_reportable && self.is_reduced {
                    continue;
                }
                for echo_mask in self.list_echo_masks(state, &block) {
                    let mut echoed = state.clone();
                    self.echo_next_block(&mut echoed, echo_mask);
                    let may_vote =
                        |voter: &Voter| self.may_vote(state, voter, &block, echo_mask != 0);
                    actions.extend(iter_masks(&echoed, may_vote).map(|voter_mask| {
                        Action::Propose { parent, prepared, echo_mask, voter_mask }
                    }));
                }
            }
        }
    }

    fn find_parents(&self, state: &State) -> BlockSet {
        let newest = state.get_newest_block();
        // Every tree can be proposed in ascending order of parent, so other orders are omitted.
        let lowest_parent = if newest.view == state.view { newest.parent } else { 0 };
        match state.next_proposal {
            NextProposal::Any => (lowest_parent..state.blocks.len() as BlockIndex).collect(),
            NextProposal::ChildOf(parent) => BlockSet::default().with(parent),
            NextProposal::Forbidden => BlockSet::default(),
        }
    }

    /// `prepared` is any ancestor, so the leader may leave it behind the highest certified block.
    fn build_block(&self, state: &State, parent_index: BlockIndex, prepared: BlockIndex) -> Block {
        let (parent, ancestor) = (state.get_block(parent_index), state.get_block(prepared));
        let is_certified = state.bases.contains(prepared)
            || (ancestor.has_quorum_certificate && ancestor.view == state.view);
        let is_parent_valid = match parent.view == state.view {
            true => parent.is_valid && self.is_prepared_monotonic(state, parent, prepared),
            false => state.bases.contains(parent_index),
        };
        let is_linked_in_view = parent
            .chain
            .iter()
            .all(|link| ancestor.chain.contains(link) || state.get_block(link).view == state.view);
        let has_other_certificate =
            self.has(Mutation::AcceptOtherViewCertificate) && ancestor.has_quorum_certificate;
        Block {
            view: state.view,
            height: parent.height + 1,
            parent: parent_index,
            prepared,
            leader: state.leader,
            chain: parent.chain.with(state.blocks.len() as BlockIndex),
            is_valid: is_certified && is_parent_valid,
            // V3 is omitted: a report counts even if its chain is invalid or unavailable.
            is_reportable: is_linked_in_view && (is_certified || has_other_certificate),
            has_quorum_certificate: false,
        }
    }

    fn is_prepared_monotonic(&self, state: &State, earlier: &Block, prepared: BlockIndex) -> bool {
        state.get_block(prepared).height >= state.get_block(earlier.prepared).height
            || self.has(Mutation::PreparedMayDecrease)
    }

    /// E1 binds every voter, and S2 and S8 those with an honest host. A voter may skip any number of
    /// blocks, and needs to have signed neither a report nor a view start.
    fn may_vote(&self, state: &State, voter: &Voter, block: &Block, has_echoes: bool) -> bool {
        let last = state.get_block(voter.last_vote);
        let is_admitted = last.view < block.view
            || (block.chain.contains(voter.last_vote)
                && self.is_prepared_monotonic(state, last, block.prepared));
        let may_skip_lock = !self.has_echo_round || self.has(Mutation::VoteWithoutLock);
        is_admitted && (block.is_valid && (has_echoes || may_skip_lock) || !voter.is_host_honest)
    }

    /// S8: no intact enclave, and each smallest set of them that completes a lock. An echo needs no valid
    /// block. A lock on a descendant needs no case, because its signers could have echoed this block first.
    fn list_echo_masks(&self, state: &State, block: &Block) -> Vec<u16> {
        let may_echo = |voter: &Voter| {
            let is_admitted = match voter.next_echo {
                NextProposal::Any => true,
                NextProposal::ChildOf(last_echo) => block.chain.contains(last_echo),
                NextProposal::Forbidden => false,
            };
            let is_unchecked = !voter.is_host_honest && self.has(Mutation::EchoWithHostKey);
            self.has_echo_round && (is_admitted || is_unchecked)
        };
        let echo_count = self.quorums.quorum
            - self.get_broken_count()
            - usize::from(self.has(Mutation::SmallerEchoQuorum));
        iter_masks(state, may_echo)
            .filter(move |mask| [0, echo_count].contains(&(mask.count_ones() as usize)))
            .collect()
    }

    pub(crate) fn echo_next_block(&self, state: &mut State, echo_mask: u16) {
        let next_echo = NextProposal::ChildOf(state.blocks.len() as BlockIndex);
        for (voter_index, voter) in state.voters.iter_mut().enumerate() {
            if echo_mask >> voter_index & 1 == 1 {
                voter.next_echo = next_echo;
            }
        }
    }

    pub(crate) fn propose_block(
        &self,
        state: &mut State,
        (parent, prepared): (BlockIndex, BlockIndex),
        has_echoes: bool,
        voter_mask: u16,
    ) {
        let index = state.blocks.len() as BlockIndex;
        let mut block = self.build_block(state, parent, prepared);
        if state.leader == Leader::Intact {
            state.next_proposal = NextProposal::ChildOf(index);
        }
        for (voter_index, voter) in state.voters.iter_mut().enumerate() {
            if voter_mask >> voter_index & 1 == 1 {
                // S3.
                voter.stored_vote =
                    if self.has(Mutation::SkipCounterSync) { voter.last_vote } else { index };
                voter.last_vote = index;
            }
        }
        // S4.
        let vote_count = voter_mask.count_ones() as usize + self.get_broken_count();
        block.has_quorum_certificate = vote_count >= self.quorums.quorum;
        // V2.
        block.is_reportable &= !self.has_echo_round
            || has_echoes
            || block.has_quorum_certificate
            || self.has(Mutation::AcceptReportWithoutLock);
        if vote_count >= self.get_fast_quorum() {
            state.committed.0 |= block.chain.0;
        } else if block.has_quorum_certificate {
            state.committed.0 |= state.get_block(prepared).chain.0;
        }
        state.blocks.push(block);
    }

    /// The enclave keeps only what is on disk.
    pub(crate) fn restart_voter(&self, state: &mut State, voter_index: usize) {
        let voter = &mut state.voters[voter_index];
        voter.last_vote = voter.stored_vote;
        // E4. An enclave that has not echoed may not have stored the view.
        if voter.next_echo != NextProposal::Any {
            voter.next_echo = match self.has(Mutation::EchoAfterRestart) {
                true => NextProposal::Any,
                false => NextProposal::Forbidden,
            };
        }
        if voter_index == 0 && state.leader == Leader::Intact {
            // E4.
            state.next_proposal = match self.has(Mutation::ProposeInUnstoredView) {
                true => NextProposal::Any,
                false => NextProposal::Forbidden,
            };
        }
    }
}

/// Every set of the voters that are eligible. Of two equal voters, the second is in it only if the first is.
fn iter_masks<F: Fn(&Voter) -> bool>(
    state: &State,
    is_eligible: F,
) -> impl Iterator<Item = u16> + use<F> {
    let (mut eligible, mut repeated) = (0, 0);
    for (index, voter) in state.voters.iter().enumerate() {
        eligible |= u16::from(is_eligible(voter)) << index;
        repeated |= u16::from(index > 1 && *voter == state.voters[index - 1]) << index;
    }
    (0..=eligible).filter(move |mask| mask & !eligible == 0 && mask & repeated & !(mask << 1) == 0)
}
