//! The entries of a keyed writer, which commit at most once because of their read versions.
//!
//! So the writer needs no proof to give up a submission. It *withdraws* the entries, and their owner looks the keys
//! up again. A withdrawn submission may still commit.

use nuvale_types::{ReadVersion, StreamHead, Submission};

use super::{Machine, QueuedEntry, get_queue_cost};
use crate::writer::entry::{EntryError, WithdrawalCause};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::writer) enum KeyedHead {
    Known,
    /// Nothing is signed before [`Machine::set_head`].
    Unknown,
    /// The same, and another writer seems to use the stream.
    Taken,
}

/// The read version of a submission with `entries`, which are of one epoch.
pub(super) fn merge_read_versions<'entry, Recipient: 'entry>(
    entries: impl Iterator<Item = &'entry QueuedEntry<Recipient>>,
) -> Option<ReadVersion> {
    entries.map_while(|entry| entry.read_version.as_deref().copied()).min_by_key(|it| it.size)
}

impl<Recipient, Proof: Clone> Machine<Recipient, Proof> {
    /// `head` may be outdated.
    pub fn set_head(&mut self, head: StreamHead) {
        assert!(self.in_flight.is_empty());
        self.unmatched.clear();
        (self.head, self.lookup, self.keyed_head) = (head, None, Some(KeyedHead::Known));
    }

    /// Withdraws the submission at `index` of `in_flight`, its successors and the unsigned entries.
    pub(super) fn withdraw_submissions(&mut self, index: usize, cause: WithdrawalCause) {
        let (submissions, start) = (self.in_flight.split_off(index), self.head.next_sequence);
        self.sent_count = self.sent_count.min(index);
        self.has_abandoned_submission |= !submissions.is_empty();
        let mut leaf_hashes = submissions.iter().flat_map(|own| {
            let proved_count = start.saturating_sub(own.submission.first_sequence());
            &own.submission.leaf_hashes()[proved_count as usize..]
        });
        for entry in self.entries.split_off(self.get_signed_count()) {
            self.queued_bytes -= get_queue_cost(&entry.payload);
            if entry.recipient.is_none() {
                self.expired_count -= 1;
                self.expired_bytes -= get_queue_cost(&entry.payload);
            }
            let leaf_hash = leaf_hashes.next().copied();
            self.report_failure(entry, EntryError::Withdrawn { cause, leaf_hash });
        }
        if index == 0 {
            self.lookup = None;
        }
        self.resolve_entries();
    }

    /// A standby has refused `submission` for a key. Returns whether it was the oldest in flight, and is withdrawn.
    pub fn handle_hedge_conflict(&mut self, submission: &Submission) -> bool {
        let is_current = self.keyed_head.is_some()
            && self
                .in_flight
                .front()
                .is_some_and(|it| it.submission.digest() == submission.digest());
        if is_current {
            self.withdraw_submissions(0, WithdrawalCause::KeyConflict);
        }
        is_current
    }

    /// The stream has an entry after the head, which may be of a submission that the writer has given up.
    pub(super) fn abandon_head(&mut self) {
        // A query of the previous stream may end after the writer has left that.
        if self.keyed_head != Some(KeyedHead::Known) {
            return;
        }
        let may_be_own = self.has_abandoned_submission;
        self.withdraw_submissions(0, WithdrawalCause::SequenceConflict);
        self.has_abandoned_submission = false;
        self.keyed_head = Some(if may_be_own { KeyedHead::Unknown } else { KeyedHead::Taken });
    }

    /// Ends a conditional writer's entries before their deadlines. Those that were sent get their leaf hashes.
    pub(super) fn abandon_entries(&mut self) {
        let Some(last_deadline) = self.get_last_deadline() else { return };
        let first_sequence = self.head.next_sequence + self.expired_count as u64;
        let leaf_hashes = Vec::from_iter(self.in_flight.iter().flat_map(|own| {
            let ended_count = first_sequence.saturating_sub(own.submission.first_sequence());
            own.submission.leaf_hashes().iter().copied().skip(ended_count as usize)
        }));
        let first_index = self.outcomes.len();
        self.handle_timeout(last_deadline);
        // Each entry gets one outcome, in the order of the sequence numbers.
        for ((_, outcome), leaf_hash) in self.outcomes[first_index..].iter_mut().zip(leaf_hashes) {
            if let Err(error @ EntryError::Unknown) = outcome {
                let (cause, leaf_hash) = (WithdrawalCause::NewEpoch, Some(leaf_hash));
                *error = EntryError::Withdrawn { cause, leaf_hash };
            }
        }
    }

    /// No node accepts the read version of an ended epoch, or from format version 3 on a key without one.
    pub fn withdraw_outdated_entries(&mut self) {
        let (Some(committee), Some(first)) = (&self.committee, self.entries.front()) else {
            return;
        };
        match &first.read_version {
            Some(version) if version.genesis_digest != committee.genesis_block().digest => {
                self.withdraw_submissions(0, WithdrawalCause::NewEpoch)
            }
            None if self.is_conditional && committee.find_keyed_streams().is_some() => {
                self.abandon_entries()
            }
            _ => {}
        }
    }
}
