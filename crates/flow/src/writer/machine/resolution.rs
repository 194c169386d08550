//! Turns proofs into the outcomes of entries, in the order of their appends.

use nuvale_types::Position;

use super::{InFlight, Lookup, Machine, QueuedEntry, get_queue_cost};
use crate::writer::entry::{EntryError, ProvedEntry, SaltSource};

impl<Recipient, Proof: Clone> Machine<Recipient, Proof> {
    /// Reports every outcome that the proofs so far determine.
    pub(super) fn resolve_entries(&mut self) {
        while self.resolve_first_submission() || self.match_first_entry() {}
        if let Some(rejection) = self.rejection {
            let recipients = self.entries.drain(..).filter_map(|entry| entry.recipient);
            self.outcomes.extend(recipients.map(|recipient| (recipient, Err(rejection))));
            self.discard_submissions();
            (self.queued_bytes, self.expired_count, self.expired_bytes) = (0, 0, 0);
        } else if !self.has_fixed_sequences && self.expired_count >= self.get_signed_count() {
            // Nobody waits for what is in flight. If it still commits, it counts as another writer's.
            self.has_abandoned_submission |= !self.in_flight.is_empty();
            self.discard_submissions();
            let expired = self.entries.range(..self.expired_count);
            let chain_id = expired.filter_map(|entry| entry.chain_id).next_back();
            self.remove_entries(self.expired_count);
            self.reject_chain(chain_id, EntryError::NotSent);
        }
    }

    /// Returns whether the first submission in flight was resolved.
    fn resolve_first_submission(&mut self) -> bool {
        let Some(first) = self.in_flight.front() else { return false };
        let (submission, next_head) = (&first.submission, first.submission.get_next_head());
        let Some((first_position, proof)) = first.inclusion.clone() else {
            // A committed successor proves that the submission is committed. The positions are
            // missing, and are not needed if all its entries have expired.
            let remaining_count = (next_head.next_sequence - self.head.next_sequence) as usize;
            let is_skipped = remaining_count <= self.expired_count
                && self.in_flight.iter().any(|own| own.inclusion.is_some());
            if is_skipped {
                self.remove_entries(remaining_count);
                self.head = next_head;
                self.remove_passed_submission();
            }
            return is_skipped;
        };
        let submission = submission.clone();
        for sequence in self.head.next_sequence..next_head.next_sequence {
            let offset = sequence - submission.first_sequence();
            let QueuedEntry { payload, recipient, .. } = self.pop_entry();
            let committed = ProvedEntry {
                position: Position(first_position.0 + offset),
                sequence,
                leaf_hash: submission.leaf_hashes()[offset as usize],
                payload,
                salt: SaltSource::Submission(submission.header().salt),
                proof: proof.clone(),
            };
            self.commit_entry(recipient, committed);
        }
        true
    }

    /// Compares the first entry with the committed entry at the head. Returns whether there is one.
    fn match_first_entry(&mut self) -> bool {
        if self.entries.is_empty() || self.rejection.is_some() {
            return false;
        }
        let Some(committed) = self.unmatched.pop_front() else { return false };
        if committed.sequence != self.head.next_sequence {
            return true;
        }
        let is_own = self.in_flight.front().is_some_and(|InFlight { submission, .. }| {
            let offset = committed.sequence - submission.first_sequence();
            submission.leaf_hashes()[offset as usize] == committed.leaf_hash
        });
        if is_own {
            let recipient = self.pop_entry().recipient;
            self.commit_entry(recipient, committed);
        } else {
            self.handle_conflicting_entry(committed);
        }
        true
    }

    /// Another leaf has the head's sequence number, so no submission in flight can ever commit,
    /// however few of its numbers that leaf's writer has taken.
    fn handle_conflicting_entry(&mut self, conflicting: ProvedEntry<Proof>) {
        if self.keyed_head.is_some() {
            self.unmatched.clear();
            return self.abandon_head();
        }
        self.discard_submissions();
        if !self.has_fixed_sequences {
            self.head = self.unmatched.back().unwrap_or(&conflicting).get_next_head();
            self.unmatched.clear();
            self.lookup = Some(Lookup::NewestHead);
            return;
        }
        let QueuedEntry { payload, recipient, chain_id, .. } = self.pop_entry();
        if payload == conflicting.payload && !self.is_conditional {
            self.commit_entry(recipient, conflicting);
            self.repeated_count += u64::from(chain_id.is_some());
            self.lookup = Some(Lookup::EntriesFromHead);
        } else {
            let conflict = EntryError::SequenceConflict {
                sequence: conflicting.sequence,
                position: conflicting.position,
            };
            self.outcomes.extend(recipient.map(|recipient| (recipient, Err(conflict))));
            self.rejection = Some(EntryError::EarlierEntryRejected);
        }
    }

    /// Rejects the first entry that has a recipient. No submission in flight may hold it.
    pub(super) fn reject_unsent_entry(&mut self, rejection: EntryError) {
        let entry = self.entries.remove(self.expired_count).expect("an entry has a deadline");
        self.queued_bytes -= get_queue_cost(&entry.payload);
        let chain_id = entry.chain_id;
        self.report_failure(entry, rejection);
        if self.has_fixed_sequences && !self.is_conditional {
            // The successors fail for the same cause, since they cannot follow a gap.
            self.rejection = Some(rejection);
            self.resolve_entries();
        } else {
            self.reject_chain(chain_id, EntryError::NotSent);
        }
    }

    /// Rejects the chain's remaining entries, present and future. No submission in flight may hold them.
    pub(super) fn reject_chain(&mut self, chain_id: Option<u64>, error: EntryError) {
        if chain_id <= self.failed_chain_id {
            return;
        }
        (self.failed_chain_id, self.chain_error) = (chain_id, error);
        for entry in self.entries.split_off(self.expired_count) {
            if self.is_of_failed_chain(&entry) {
                self.queued_bytes -= get_queue_cost(&entry.payload);
                self.report_failure(entry, error);
            } else {
                self.entries.push_back(entry);
            }
        }
    }

    pub(super) fn is_of_failed_chain(&self, entry: &QueuedEntry<Recipient>) -> bool {
        entry.chain_id.is_some() && entry.chain_id == self.failed_chain_id
    }

    pub(super) fn report_failure(&mut self, entry: QueuedEntry<Recipient>, error: EntryError) {
        self.outcomes.extend(entry.recipient.map(|recipient| (recipient, Err(error))));
    }

    fn commit_entry(&mut self, recipient: Option<Recipient>, committed: ProvedEntry<Proof>) {
        self.head = committed.get_next_head();
        self.has_abandoned_submission = false;
        self.pacing.record_commit();
        self.remove_passed_submission();
        self.outcomes.extend(recipient.map(|recipient| (recipient, Ok(committed))));
    }

    fn remove_passed_submission(&mut self) {
        if self.in_flight.pop_front_if(|own| own.submission.get_next_head() == self.head).is_some()
        {
            self.sent_count = self.sent_count.saturating_sub(1);
        }
    }

    pub(super) fn discard_submissions(&mut self) {
        self.in_flight.clear();
        self.sent_count = 0;
    }

    pub(super) fn pop_entry(&mut self) -> QueuedEntry<Recipient> {
        let entry = self.entries.pop_front().expect("every signed entry is queued");
        self.queued_bytes -= get_queue_cost(&entry.payload);
        if self.expired_count > 0 {
            self.expired_count -= 1;
            self.expired_bytes -= get_queue_cost(&entry.payload);
        }
        entry
    }

    pub(super) fn remove_entries(&mut self, count: usize) {
        for _ in 0..count {
            self.pop_entry();
        }
    }
}
