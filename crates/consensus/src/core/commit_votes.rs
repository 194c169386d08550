//! An unsound timing prototype: a counter write stores a lock, and then releases commit votes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nuvale_enclave::Request;
use nuvale_types::{
    BlockId, Certificate, Height, Lock, LockKind, NodeId, NodeSignature, VerifiedCertificate,
};

use super::{Core, VoteCollector, get_key};
use crate::{Timestamp, Vote};

#[derive(Clone, Debug, Default)]
pub(super) struct CommitVotes {
    pub locked: BTreeSet<BlockId>,
    own_votes: BTreeMap<Height, Vote>,
    requested: Option<Height>,
    collector: VoteCollector,
}

impl Core {
    pub(super) fn add_lock_to_request(&mut self, request: Option<Request>) -> Option<Request> {
        let voted = self.find_unanswered_vote().or(self.get_last_vote());
        let state = &mut self.view.commit_votes;
        let Some(&lock) = voted.and_then(|voted| state.locked.range(..=voted).next_back()) else {
            return request;
        };
        state.locked.retain(|it| *it > lock);
        if request.is_none() && lock.height <= self.chain.get_certified_height() {
            return None;
        }
        state.requested = Some(lock.height);
        request.or(Some(Request::CheckWrite { max_age_ms: 0 }))
    }

    /// Call it after each counter write, with the votes that it has released.
    pub fn take_commit_votes(&mut self, votes: &[Vote]) -> Vec<Vote> {
        let state = &mut self.view.commit_votes;
        if nuvale_types::has_commit_votes() {
            state.own_votes.extend(votes.iter().map(|vote| (vote.block.height, *vote)));
        }
        let Some(height) = state.requested.take() else { return Vec::new() };
        let later = state.own_votes.split_off(&height.next());
        let votes: Vec<_> = std::mem::replace(&mut state.own_votes, later).into_values().collect();
        votes[votes.len().saturating_sub(64)..].to_vec()
    }

    pub fn insert_commit_vote(
        &mut self,
        node_id: NodeId,
        vote: Vote,
    ) -> Option<VerifiedCertificate> {
        let (committee, certified) = (&self.config.committee, self.chain.get_certified_height());
        let collector = &mut self.view.commit_votes.collector;
        collector.remove_below_height(certified);
        (vote.block.height > certified).then_some(())?;
        collector
            .insert_unverified(vote.block, NodeSignature { node_id, signature: vote.signature });
        let header = self.chain.find_block(get_key(vote.block))?.header;
        let votes =
            collector.collect_verified(vote.block, committee.quorums().quorum, committee)?;
        collector.verify_certificate(Certificate { header, votes }, committee).ok()
    }

    pub fn form_vote_lock(&mut self, block: BlockId, now: Timestamp) -> Option<Arc<Lock>> {
        let committee = &self.config.committee;
        (nuvale_types::get_prototype() == "vote-lock" && self.locks.find_lock(block).is_none())
            .then_some(())?;
        let signatures =
            self.votes.collect_verified(block, committee.quorums().quorum, committee)?;
        let lock =
            self.locks.insert_lock(Arc::new(Lock { block, kind: LockKind::Votes, signatures }));
        self.attach_lock(&lock, now);
        Some(lock)
    }
}
