//! Withholds the entries that the epoch's nodes would refuse, and charge to the member's allowance.

use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{Committee, Violation};

use super::{InFlight, Lookup, Machine};
use crate::Timestamp;
use crate::writer::entry::{EntryError, InadmissibleEntry, get_queue_cost};

impl<Recipient, Proof: Clone> Machine<Recipient, Proof> {
    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        for entry in &mut self.entries {
            entry.has_violation = committee.check_admission(&entry.payload).is_err();
        }
        self.committee = Some(committee);
    }

    pub(super) fn find_violation(&self, payload: &[u8]) -> Option<Violation> {
        self.committee.as_ref()?.check_admission(payload).err()
    }

    pub(super) fn is_inadmissible(&self, index: usize) -> bool {
        self.entries.get(index).is_some_and(|entry| entry.has_violation)
            && self.head.next_sequence + index as u64 >= self.committed_length
    }

    /// Of a submission of `in_flight`.
    pub(super) fn has_inadmissible_entry(&self, submission_index: usize) -> bool {
        let get_index = |sequence: u64| sequence.saturating_sub(self.head.next_sequence) as usize;
        self.in_flight.get(submission_index).is_some_and(|InFlight { submission, .. }| {
            let end_index = get_index(submission.get_next_head().next_sequence);
            (get_index(submission.first_sequence())..end_index)
                .any(|index| self.is_inadmissible(index))
        })
    }

    /// A submission that is not resent for one of its entries may have committed in an earlier epoch.
    pub fn query_inadmissible_submission(&mut self, now: Timestamp) {
        if self.lookup.is_some() || !self.has_inadmissible_entry(0) {
            return;
        }
        if self.is_conditional && self.get_deadline().is_some() {
            // The caller finds out what has committed, and need not let the other entries wait.
            return self.abandon_entries();
        }
        // The lookup that has just ended covered the earlier epochs, and no node of the current one admits it.
        if self.get_deadline().is_some_and(|deadline| Some(deadline) <= self.confirmed_deadline) {
            return self.end_signed_entries();
        }
        self.lookup = Some(Lookup::EntriesFromHead);
        self.pacing.record_refusal(Duration::ZERO, now);
    }

    /// As at their timeout. Their outcome is unknown, because a faulty node can still commit them.
    fn end_signed_entries(&mut self) {
        while self.expired_count < self.get_signed_count() {
            let entry = &mut self.entries[self.expired_count];
            self.expired_bytes += get_queue_cost(&entry.payload);
            self.outcomes.extend(entry.recipient.take().map(|it| (it, Err(EntryError::Unknown))));
            self.expired_count += 1;
        }
        if self.has_fixed_sequences {
            self.rejection = Some(EntryError::EarlierEntryRejected);
        }
        self.resolve_entries();
    }

    /// Whether the first entry is inadmissible, and all earlier ones have their outcomes.
    fn is_blocked_by_violation(&self) -> bool {
        self.in_flight.is_empty() && self.lookup.is_none() && self.is_inadmissible(0)
    }

    /// See [`crate::Writer::find_inadmissible_entry`].
    pub fn find_inadmissible_entry(&self) -> Option<InadmissibleEntry> {
        let is_in_flight = self.has_inadmissible_entry(0) && !self.is_conditional;
        let is_unconfirmed = || self.get_deadline() > self.confirmed_deadline;
        (self.is_blocked_by_violation() || is_in_flight && is_unconfirmed()).then_some(())?;
        let index = (0..self.entries.len()).find(|index| self.is_inadmissible(*index))?;
        let sequence = self.head.next_sequence + index as u64;
        let payload = self.entries[index].payload.clone();
        Some(InadmissibleEntry { sequence, payload, last_deadline: self.get_last_deadline()? })
    }

    /// The caller of a conditional writer decides by itself whether an entry is rejected.
    pub fn reject_inadmissible_entries(&mut self) {
        while self.is_blocked_by_violation()
            && (self.is_conditional || Some(self.entries[0].deadline) <= self.confirmed_deadline)
        {
            let entry = self.pop_entry();
            let violation = self.find_violation(&entry.payload).expect("the entry is inadmissible");
            let chain_id = entry.chain_id;
            self.report_failure(entry, EntryError::Inadmissible(violation));
            if self.has_fixed_sequences {
                self.rejection = Some(EntryError::EarlierEntryRejected);
                self.resolve_entries();
            } else {
                self.reject_chain(chain_id, EntryError::EarlierEntryRejected);
            }
        }
    }
}
