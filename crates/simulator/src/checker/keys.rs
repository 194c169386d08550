//! I1 to I4: each idempotency key commits at most once, and all hosts have the same key window.

use std::collections::BTreeMap;

use nuvale_execution::CommittedState;
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Committee, Digest, NodeId, Position, Submission};

use super::{Checker, Violation};

/// No run outlasts the retention period.
#[derive(Default)]
pub(super) struct Keys {
    positions: BTreeMap<KeyDigest, Position>,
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
