//! Gives each key of a lookup its own outcome. A new key needs neither the log nor the archive.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{MemberId, Position};

use crate::StorageError;
use crate::ledger::run_file::subtract_ranges;
use crate::ledger::{Ledger, LedgerReader, check_positions};

/// What a node knows about the last use of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOutcome {
    Absent,
    Used(Position),
    /// The node cannot read a range that may have the last use.
    Unknown,
}

impl Ledger {
    /// See [`crate::StorageStatus::unindexed_entry_count`].
    pub(in crate::ledger) fn count_unindexed_entries(&self) -> u64 {
        let start = self.get_retention_start();
        let gaps =
            subtract_ranges(&self.keys.tables.read().gaps, std::slice::from_ref(&(0..start)));
        if gaps.is_empty() || self.list_keyed_streams().is_empty() {
            return 0;
        }
        // A signed loss is a gap for every member until its members are known.
        let losses =
            Vec::from_iter(self.keys.tables.read().lost_keys.iter().map(|it| it.positions.clone()));
        let gaps = subtract_ranges(&gaps, &losses);
        let gaps = gaps.iter().filter(|gap| !self.envelopes.has_legacy_keys(gap));
        gaps.map(|gap| gap.end - gap.start).sum()
    }
}

impl LedgerReader<'_> {
    /// The last use of each key from `positions.start` on, which may be after `positions`.
    fn find_last_uses(
        self,
        member_id: MemberId,
        digests: &[KeyDigest],
        positions: Range<u64>,
    ) -> Result<Vec<KeyOutcome>, StorageError> {
        check_positions(positions.clone(), self.ledger.index.read().size())?;
        let index = &self.ledger.keys;
        let start = self.ledger.get_retention_start().max(positions.start).min(positions.end);
        let result =
            index.search_keys(member_id, digests, &(start..positions.end), self.may_read_disk)?;
        let decide_outcome = |digest: KeyDigest, last: Result<Option<u64>, ()>| {
            let mut last = last.map_err(|()| StorageError::IncompleteKeyIndex)?;
            for gap in result.gaps.iter().rev() {
                if last.is_none_or(|position| position < gap.start) {
                    last = self.find_legacy_key(member_id, digest, gap.clone())?.or(last);
                }
            }
            let last = last.filter(|position| *position >= start);
            Ok(last.map_or(KeyOutcome::Absent, |position| KeyOutcome::Used(Position(position))))
        };
        let mut outcomes = Vec::with_capacity(digests.len());
        for (digest, last) in digests.iter().zip(&result.last_positions) {
            outcomes.push(match decide_outcome(*digest, *last) {
                Err(StorageError::Interrupted) => return Err(StorageError::Interrupted),
                outcome => outcome.unwrap_or(KeyOutcome::Unknown),
            });
        }
        Ok(outcomes)
    }

    /// I1: for each of `digests`, the last use among `positions` by `member_id` within the retention period.
    pub fn look_up_keys(
        self,
        member_id: MemberId,
        digests: &[KeyDigest],
        positions: Range<u64>,
    ) -> Result<Vec<KeyOutcome>, StorageError> {
        let end = Position(positions.end);
        let mut outcomes = self.find_last_uses(member_id, digests, positions)?;
        for outcome in &mut outcomes {
            // That use has replaced any earlier one in the index.
            if matches!(*outcome, KeyOutcome::Used(position) if position >= end) {
                *outcome = KeyOutcome::Unknown;
            }
        }
        Ok(outcomes)
    }

    /// For format version 2: like [`Self::look_up_keys`], with sequence numbers, which take a read of each
    /// use's entry. A use after `positions` has a sequence number that no head within them reaches.
    pub fn find_keys(
        self,
        member_id: MemberId,
        digests: &[KeyDigest],
        positions: Range<u64>,
    ) -> Result<Vec<Option<u64>>, StorageError> {
        let end = positions.end;
        let find_position = |outcome| match outcome {
            KeyOutcome::Absent => Ok(None),
            KeyOutcome::Used(Position(position)) => Ok(Some(position).filter(|it| *it < end)),
            KeyOutcome::Unknown => Err(StorageError::IncompleteKeyIndex),
        };
        let outcomes = self.find_last_uses(member_id, digests, positions)?;
        let uses: Vec<_> = outcomes.into_iter().map(find_position).collect::<Result<_, _>>()?;
        let mut positions = Vec::from_iter(uses.iter().flatten().copied());
        positions.sort_unstable();
        positions.dedup();
        let mut sequences = HashMap::new();
        self.visit_scattered_entries(&positions, |position, entry| {
            sequences.insert(position.0, entry.sequence);
            true
        })?;
        Ok(uses.into_iter().map(|position| Some(sequences[&position?])).collect())
    }
}
