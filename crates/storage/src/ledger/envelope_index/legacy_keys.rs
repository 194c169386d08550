//! Finds keys in the runs of release 0.8.0, so that keyed appends continue while an upgraded node builds its key index.

use std::ops::Range;

use nuvale_types::MemberId;
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};

use super::posting::Term;
use super::run::PageSource;
use super::state::EnvelopeIndex;
use crate::StorageError;
use crate::ledger::LedgerReader;
use crate::ledger::run_file::{list_gaps, select_runs};

/// Bounds the work for a member that has made its own keys collide. Entries of others do not count.
const MAX_OWN_COLLISION_COUNT: usize = 16;

impl EnvelopeIndex {
    /// The end of the last run of release 0.8.0.
    pub fn find_legacy_end(&self) -> Option<u64> {
        let runs = &self.tables.read().runs;
        runs.iter().rfind(|run| run.has_short_terms()).map(|run| run.file.positions.end)
    }

    /// Whether runs of release 0.8.0 cover all of `positions`.
    pub fn has_legacy_keys(&self, positions: &Range<u64>) -> bool {
        let mut runs = select_runs(&self.tables.read().runs, positions).to_vec();
        runs.retain(|run| run.has_short_terms());
        list_gaps(&runs, None, positions.end).iter().all(|gap| gap.end <= positions.start)
    }
}

impl LedgerReader<'_> {
    /// The last of `positions` at which `member_id` has used the key `digest`. A term has 46 bits and no
    /// member, so it reads each entry that has the term.
    pub(in crate::ledger) fn find_legacy_key(
        self,
        member_id: MemberId,
        digest: KeyDigest,
        mut positions: Range<u64>,
    ) -> Result<Option<u64>, StorageError> {
        let index = &self.ledger.envelopes;
        let source = PageSource { cache: &index.cache, may_read_disk: self.may_read_disk };
        let (runs, mut own_collision_count) = (index.tables.read().runs.clone(), 0);
        for run in select_runs(&runs, &positions).iter().rev() {
            if !run.has_short_terms() || run.file.positions.end < positions.end {
                break;
            }
            while !positions.is_empty()
                && let Some(position) =
                    run.find_last_position(source, Term::from_key(&digest), &positions)?
            {
                let mut is_match = false;
                self.visit_candidates(&[position], |_, entry, fields| {
                    let is_own = (entry.member_id, entry.stream_id) == (member_id, KEYED_STREAM_ID);
                    let key = fields.idempotency_key.filter(|_| is_own);
                    is_match = key.is_some_and(|key| KeyDigest::compute(member_id, key) == digest);
                    own_collision_count += usize::from(is_own);
                    true
                })?;
                if is_match {
                    return Ok(Some(position));
                }
                if own_collision_count == MAX_OWN_COLLISION_COUNT {
                    return Err(StorageError::IncompleteKeyIndex);
                }
                positions.end = position;
            }
            positions.end = run.file.positions.start;
        }
        positions.is_empty().then_some(None).ok_or(StorageError::IncompleteKeyIndex)
    }
}
