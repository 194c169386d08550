//! Finds entries by their recipients and references. Hashes only select candidates, so all honest nodes give equal answers.

use std::ops::{Range, RangeInclusive};
use std::time::{Duration, Instant};

use nuvale_types::envelope::EnvelopeFields;
use nuvale_types::{Entry, MemberId, Position};

use super::posting::Term;
use crate::StorageError;
use crate::ledger::{LedgerReader, check_positions};

/// A count holds this many positions at a time.
const COUNT_STEP: usize = 1 << 16;
/// A page ends after this long, because each entry may cost reads of the disk or the archive.
const MAX_PAGE_DURATION: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EntrySelector {
    Recipient(MemberId),
    /// Only the entries that `party` has sent or received, if it is present.
    Reference {
        reference: String,
        party: Option<MemberId>,
    },
}

impl EntrySelector {
    fn get_terms(&self) -> RangeInclusive<Term> {
        let term = match self {
            Self::Recipient(member_id) => Term::from_recipient(*member_id),
            Self::Reference { reference, party: Some(party) } => {
                Term::from_reference(reference).with_party(*party)
            }
            Self::Reference { reference, party: None } => {
                return Term::from_reference(reference).get_group_range();
            }
        };
        term..=term
    }

    fn matches_entry(&self, sender: MemberId, fields: EnvelopeFields) -> bool {
        match self {
            Self::Recipient(member_id) => fields.has_recipient(*member_id),
            Self::Reference { reference, party } => {
                fields.reference == Some(reference)
                    && party.is_none_or(|party| party == sender || fields.has_recipient(party))
            }
        }
    }
}

impl LedgerReader<'_> {
    fn find_candidates(
        self,
        terms: RangeInclusive<Term>,
        positions: Range<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>, StorageError> {
        let index = &self.ledger.envelopes;
        let Some(Position(start)) = index.get_format().find_start() else { return Ok(Vec::new()) };
        let positions = positions.start.max(start)..positions.end;
        index.list_first_positions(terms, positions, max_count, self.may_read_disk)
    }

    /// Calls `accept` with each entry at `positions`, which ascend, and its envelope, until it returns false.
    pub(super) fn visit_candidates(
        self,
        positions: &[u64],
        mut accept: impl FnMut(Position, &Entry, EnvelopeFields) -> bool,
    ) -> Result<(), StorageError> {
        let format = self.ledger.envelopes.get_format();
        self.visit_scattered_entries(positions, |position, entry| {
            let parsed = format.parse_entry(position, &entry.payload);
            accept(position, &entry, parsed.expect("an indexed entry has an envelope").0)
        })
    }

    /// Returns the first matching entries of `positions`, and the position up to which they are all. That is
    /// `positions.end`, or else follows the last entry: the one that reaches `max_count`, `max_bytes` or a time limit.
    pub fn select_entries(
        self,
        selector: &EntrySelector,
        mut positions: Range<u64>,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<(Vec<(Position, Entry)>, u64), StorageError> {
        check_positions(positions.clone(), self.ledger.index.read().size())?;
        let (mut entries, mut payload_bytes, mut is_full) = (Vec::new(), 0, false);
        let deadline = Instant::now() + MAX_PAGE_DURATION;
        while !is_full {
            let candidates =
                self.find_candidates(selector.get_terms(), positions.clone(), max_count)?;
            self.visit_candidates(&candidates, |position, entry, fields| {
                positions.start = position.0 + 1;
                if selector.matches_entry(entry.member_id, fields) {
                    entries.push((position, entry.clone()));
                    payload_bytes += entry.payload.len();
                    is_full = entries.len() == max_count
                        || payload_bytes >= max_bytes
                        || Instant::now() >= deadline;
                }
                !is_full
            })?;
            if !is_full && candidates.len() < max_count {
                return Ok((entries, positions.end));
            }
        }
        Ok((entries, positions.start))
    }

    /// The first `max_count` of `positions` whose entries have the recipient `member_id`. It reads no entry.
    pub fn list_inbox_positions(
        self,
        member_id: MemberId,
        positions: Range<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>, StorageError> {
        check_positions(positions.clone(), self.ledger.index.read().size())?;
        self.find_candidates(EntrySelector::Recipient(member_id).get_terms(), positions, max_count)
    }

    /// The number of matching entries, or `max_count` if that is lower. For a recipient it reads no entry.
    pub fn count_selected_entries(
        self,
        selector: &EntrySelector,
        mut positions: Range<u64>,
        max_count: u64,
    ) -> Result<u64, StorageError> {
        check_positions(positions.clone(), self.ledger.index.read().size())?;
        let mut count = 0;
        while count < max_count {
            let step = (max_count - count).min(COUNT_STEP as u64) as usize;
            let candidates = self.find_candidates(selector.get_terms(), positions.clone(), step)?;
            match selector {
                EntrySelector::Recipient(_) => count += candidates.len() as u64,
                EntrySelector::Reference { .. } => {
                    self.visit_candidates(&candidates, |_, entry, fields| {
                        count += u64::from(selector.matches_entry(entry.member_id, fields));
                        true
                    })?
                }
            }
            let Some(last) = candidates.get(step - 1) else { break };
            positions.start = last + 1;
        }
        Ok(count)
    }
}
