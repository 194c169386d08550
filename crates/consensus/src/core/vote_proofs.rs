//! S7: every durable prefix of the log yields the proof of each vote that the counter may hold, so a
//! node with intact disks can always report (V2).

use std::sync::Arc;

use nuvale_execution::LogRecord;
use nuvale_types::{BlockId, Height, VoteProof};

use super::Core;
use crate::output::Outbox;

impl Core {
    /// Whether the counter or the log lacks the last vote or its lock. The node then counts as a fault (R4).
    pub fn has_lost_last_vote(&self) -> bool {
        self.counter().has_lost_state
            || self.get_last_vote().is_some_and(|vote| {
                let has_lock = self.counter().lock.as_ref().is_some_and(|lock| lock.block == vote);
                self.find_vote_proof(vote).is_none()
                    || self.config.committee.has_echo_round() && !has_lock
            })
    }

    pub(super) fn find_vote_proof(&self, vote: BlockId) -> Option<Arc<VoteProof>> {
        let logged = self.log.get_logged_votes().find_proof(vote).cloned();
        logged.or_else(|| self.chain.build_vote_proof(vote).map(Arc::new))
    }

    /// Whether `vote` needs a `LastVote` record in a log that has a block of `height`.
    pub(super) fn is_vote_old(&self, vote: BlockId, height: Height) -> bool {
        height.0.saturating_sub(vote.height.0) > self.chain.windows.max_unprepared_blocks
    }

    /// Call it before a block of `height` is logged or committed.
    pub(super) fn preserve_vote_proofs(&mut self, height: Height, outbox: &mut Outbox) {
        for vote in self.list_possible_last_votes().into_iter().flatten() {
            if self.is_vote_old(vote, height)
                && self.log.get_logged_votes().find_proof(vote).is_none()
                && let Some(proof) = self.find_vote_proof(vote)
            {
                self.log_vote_proof(proof, outbox);
            }
        }
    }

    /// A restart keeps two proofs, so one that is still needed is first made the newer of them.
    pub(super) fn log_vote_proof(&mut self, proof: Arc<VoteProof>, outbox: &mut Outbox) {
        for vote in self.list_possible_last_votes().into_iter().flatten() {
            let logged = self.log.get_logged_votes();
            if let Some(needed) = logged.find_proof(vote)
                && Some(needed) != logged.get_proofs().last()
            {
                self.log.append_record(LogRecord::LastVote(needed.clone()), outbox);
            }
        }
        self.log.append_record(LogRecord::LastVote(proof), outbox);
    }

    fn list_possible_last_votes(&self) -> [Option<BlockId>; 2] {
        [self.get_last_vote(), self.find_unanswered_vote()]
    }
}
