//! I1 to I4: each idempotency key commits at most once, and all hosts have the same key window. I5: each outcome is true.

use std::collections::{BTreeMap, BTreeSet};

use nuvale_execution::CommittedState;
use nuvale_flow::{KeyError, KeyedCommit, ProvedEntry, SaltSource};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Committee, Digest, NodeId, Position, StreamKey, Submission};

use super::{Checker, Violation};

/// No run outlasts the retention period.
#[derive(Default)]
pub(super) struct Keys {
    positions: BTreeMap<KeyDigest, Position>,
    /// Those with keys, by their first positions.
    submissions: BTreeMap<u64, Submission>,
    /// The keys that a request has reported as its own commit.
    claimed: BTreeSet<KeyDigest>,
    /// By the digest of the committed tip.
    window_digests: BTreeMap<Digest, Option<Digest>>,
}

impl Keys {
    /// Takes each newly appended submission. It reads the envelopes itself, and not the rules' key digests.
    pub fn check_submission(
        &mut self,
        first_position: Position,
        submission: &Submission,
        committee: &Committee,
    ) -> Result<(), Violation> {
        if submission.has_envelope_prefix() {
            self.submissions.insert(first_position.0, submission.clone());
        }
        for (payload, position) in submission.iter_payloads().zip(first_position.0..) {
            let key = committee.parse_envelope(payload).and_then(|fields| fields.idempotency_key);
            let digest = key.map(|key| KeyDigest::compute(submission.stream().member_id, key));
            if let Some(first) = digest.and_then(|it| self.positions.insert(it, Position(position)))
            {
                return Err(Violation::DuplicateKey { first: first.0, second: position });
            }
        }
        Ok(())
    }
}

impl Checker {
    pub fn find_key(&self, digest: &KeyDigest) -> Option<Position> {
        self.ledger.keys.positions.get(digest).copied()
    }

    pub fn find_keyed_entry(&self, digest: &KeyDigest) -> Option<ProvedEntry<()>> {
        let position = self.find_key(digest)?;
        let (first, submission) = self.ledger.keys.submissions.range(..=position.0).next_back()?;
        let index = (position.0 - first) as usize;
        let entry = submission.iter_entries().nth(index)?;
        Some(ProvedEntry {
            position,
            sequence: entry.sequence,
            leaf_hash: submission.leaf_hashes()[index],
            payload: entry.payload,
            salt: SaltSource::Entry(entry.salt),
            proof: (),
        })
    }

    /// Those of `stream` among the first `size` leaves.
    pub fn list_keyed_submissions(&self, stream: StreamKey, size: u64) -> Vec<Submission> {
        let submissions = self.ledger.keys.submissions.range(..size).map(|(_, it)| it);
        submissions.filter(|submission| submission.stream() == stream).cloned().collect()
    }

    /// Takes the outcome of a request without a deadline, whose writer has signed `sealed`. Returns its kind.
    ///
    /// The first outcome for a leaf of that writer must not be a repeat, even if the writer had given the leaf up.
    pub fn check_key_outcome(
        &mut self,
        digest: &KeyDigest,
        stored: &[u8],
        outcome: &Result<KeyedCommit<()>, KeyError>,
        sealed: &[Submission],
    ) -> Result<&'static str, Violation> {
        let build_violation = || Violation::WrongKeyOutcome(format!("{outcome:?}"));
        let committed = self.find_keyed_entry(digest).ok_or_else(build_violation)?;
        let (is_true, kind) = match outcome {
            Ok(KeyedCommit { entry, is_repeat }) => {
                let is_own =
                    sealed.iter().any(|it| it.leaf_hashes().contains(&committed.leaf_hash));
                let is_first = is_own && self.ledger.keys.claimed.insert(*digest);
                let is_true = (entry.position, entry.leaf_hash)
                    == (committed.position, committed.leaf_hash)
                    && committed.payload == stored
                    && *is_repeat != is_first;
                (is_true, if *is_repeat { "keys: outcome repeat" } else { "keys: outcome commit" })
            }
            Err(KeyError::KeyConflict { position }) => (
                *position == committed.position && committed.payload != stored,
                "keys: outcome conflict",
            ),
            Err(_) => return Err(build_violation()),
        };
        is_true.then_some(kind).ok_or_else(build_violation)
    }

    pub fn count_keys(&self) -> u64 {
        self.ledger.keys.positions.len() as u64
    }

    /// Takes the state of a host after a commit, whatever restarts and joins have led to it.
    pub fn check_key_window(
        &mut self,
        node_id: NodeId,
        state: &CommittedState,
    ) -> Result<(), Violation> {
        let digest = state.key_window().map(|window| window.compute_digest());
        let expected = self.ledger.keys.window_digests.entry(state.tip().digest).or_insert(digest);
        (digest.is_some() && digest == *expected)
            .then_some(())
            .ok_or(Violation::WrongKeyWindow(node_id))
    }
}
