//! How far the replica and the readable ledger have come. The consensus thread publishes the status,
//! its activity and the evidence, and the committer the size.

mod committed_size;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nuvale_consensus::{NodeState, Status, Timestamp, Vote};
use nuvale_types::{
    Committee, Epoch, EpochChain, EvidenceKind, NodeId, SignedStatement, Statement,
    VerifiedEvidence,
};
use parking_lot::Mutex;
use serde::Serialize;

pub use self::committed_size::CommittedSize;

/// The replica's status after its last step.
#[derive(Clone)]
pub struct SharedStatus {
    status: Arc<Mutex<Status>>,
    /// Every read tests it. One that is preempted while it has the lock would block the consensus thread.
    is_serving: Arc<AtomicBool>,
}

impl SharedStatus {
    pub fn new(status: Status) -> Self {
        let shared = Self { status: Arc::new(status.clone().into()), is_serving: Arc::default() };
        shared.publish_status(status);
        shared
    }

    pub fn get_status(&self) -> Status {
        self.status.lock().clone()
    }

    pub fn publish_status(&self, status: Status) {
        let mut published = self.status.lock();
        *published = status;
        self.is_serving.store(published.state != NodeState::CatchingUp, Ordering::Release);
    }

    /// R1.
    pub fn is_serving(&self) -> bool {
        self.is_serving.load(Ordering::Acquire)
    }
}

#[derive(Default)]
pub struct Activity {
    pub stepped_at: Option<Timestamp>,
    /// Of the oldest log record that was not durable at `stepped_at`. A blocked consensus thread
    /// does not learn of later completions.
    pub write_age: Duration,
    /// These three cover the time since the previous [`SharedActivity::take_activity`].
    pub has_committed: bool,
    /// The signers of verified certificates.
    pub certified_ids: BTreeSet<NodeId>,
    /// Each peer's last vote, unverified.
    pub received_votes: BTreeMap<NodeId, Vote>,
}

impl Activity {
    /// Whether `node_id` has signed a certificate, or its last vote is valid.
    pub fn has_voted(&self, node_id: NodeId, committee: &Committee) -> bool {
        let is_valid = |&Vote { block, signature, .. }: &Vote| {
            let statement = Statement::Vote(block);
            SignedStatement { node_id, statement, signature }.verify(committee).is_ok()
        };
        self.certified_ids.contains(&node_id)
            || self.received_votes.get(&node_id).is_some_and(is_valid)
    }
}

/// What the consensus thread has done lately.
#[derive(Clone, Default)]
pub struct SharedActivity(Arc<Mutex<Activity>>);

impl SharedActivity {
    pub fn record_step(&self, now: Timestamp, oldest_write_at: Option<Timestamp>) {
        let mut activity = self.0.lock();
        activity.stepped_at = Some(now);
        activity.write_age = now.saturating_sub(oldest_write_at.unwrap_or(now));
    }

    pub fn record_vote(&self, voter_id: NodeId, vote: Vote) {
        self.0.lock().received_votes.insert(voter_id, vote);
    }

    pub fn record_commit(&self, voter_ids: impl Iterator<Item = NodeId>) {
        let mut activity = self.0.lock();
        activity.has_committed = true;
        activity.certified_ids.extend(voter_ids);
    }

    pub fn get_step_time(&self) -> Option<Timestamp> {
        self.0.lock().stepped_at
    }

    pub fn take_activity(&self) -> Activity {
        let activity = &mut *self.0.lock();
        Activity {
            has_committed: take(&mut activity.has_committed),
            certified_ids: take(&mut activity.certified_ids),
            received_votes: take(&mut activity.received_votes),
            ..*activity
        }
    }
}

#[derive(Serialize)]
pub struct EvidenceSummary {
    pub node_id: NodeId,
    pub kind: EvidenceKind,
    pub epoch: Epoch,
    /// False once a configuration change has removed the key that the evidence names.
    pub is_key_in_use: bool,
}

/// A copy of the durable evidence, so that no reader waits for a write of the store.
#[derive(Clone)]
pub struct SharedEvidence(Arc<Mutex<Arc<[VerifiedEvidence]>>>);

impl SharedEvidence {
    pub fn new(evidence: &[VerifiedEvidence]) -> Self {
        Self(Arc::new(Mutex::new(evidence.into())))
    }

    pub fn list_evidence(&self) -> Arc<[VerifiedEvidence]> {
        self.0.lock().clone()
    }

    pub fn publish_evidence(&self, evidence: &[VerifiedEvidence]) {
        *self.0.lock() = evidence.into();
    }

    pub fn summarize_evidence(&self, epochs: &EpochChain) -> Vec<EvidenceSummary> {
        let find_key = |epoch, node_id| {
            let committee = epochs.get_committee(epoch).ok()?;
            committee.find_node(node_id).map(|node| &node.enclave_key)
        };
        let summarize = |evidence: &VerifiedEvidence| EvidenceSummary {
            node_id: evidence.node_id,
            kind: evidence.kind,
            epoch: evidence.epoch,
            is_key_in_use: find_key(evidence.epoch, evidence.node_id)
                == find_key(epochs.current().epoch(), evidence.node_id),
        };
        self.list_evidence().iter().map(summarize).collect()
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::fixtures::{build_committee, sign_statement};
    use nuvale_types::{BlockId, Digest, Height, View};

    use super::*;

    #[test]
    fn a_vote_with_an_invalid_signature_does_not_count() {
        let (committee, shared) = (build_committee(4, 1), SharedActivity::default());
        let block = BlockId { view: View(1), height: Height(1), digest: Digest::ZERO };
        let signature = sign_statement(&committee, NodeId(1), Statement::Vote(block)).signature;
        for sender in [1, 2].map(NodeId) {
            shared.record_vote(sender, Vote { block, signature, proposal_signature: signature });
        }
        shared.record_commit([NodeId(0)].into_iter());
        let activity = shared.take_activity();
        let results = [0, 1, 2, 3].map(|id| activity.has_voted(NodeId(id), &committee));
        assert_eq!(results, [true, true, false, false]);
    }

    #[test]
    fn a_write_ages_only_while_the_consensus_thread_runs() {
        let activity = SharedActivity::default();
        activity.record_step(Timestamp::from_secs(8), Some(Timestamp::from_secs(7)));
        assert_eq!(activity.take_activity().write_age, Duration::from_secs(1));
    }
}
