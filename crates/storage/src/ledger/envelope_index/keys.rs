//! Finds the entries of idempotency keys, and decides which keys have expired.
//!
//! The keys that count on a day are those from a position on: that day's *window*.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::{HashMap, HashMapExt};
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::{MemberId, Position};
use parking_lot::RwLock;

use super::posting::Term;
use crate::StorageError;
use crate::ledger::{Ledger, LedgerReader, check_positions};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// A key counts for this many days after the UTC day of its entry's block time: one more than is promised.
const KEY_RETENTION_DAYS: u64 = 8;
/// Bounds the work for a member that has made its own keys collide. Entries of others do not count.
const MAX_OWN_COLLISION_COUNT: usize = 16;

/// The starts of the windows that have been searched, by the first day since 1970 whose keys count.
#[derive(Default)]
pub(in crate::ledger) struct KeyWindow(RwLock<BTreeMap<u64, u64>>);

impl KeyWindow {
    /// No later than the start of the window from `first_day` on.
    fn get_lower_bound(&self, first_day: u64) -> u64 {
        self.0.read().range(..=first_day).next_back().map_or(0, |(_, start)| *start)
    }
}

/// What a node knows about the last use of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyOutcome {
    Absent,
    Used(Position),
    /// The index lacks a range that may have the last use.
    Unknown,
}

/// An entry that has the term of a key.
struct Candidate {
    member_id: MemberId,
    digest: Option<KeyDigest>,
    sequence: u64,
}

impl Ledger {
    /// A key expires only once the last header and the client's clock both say so, because either may be wrong.
    fn get_first_key_day(&self, client_time_ms: Option<u64>) -> u64 {
        let ledger_time_ms = self.get_certificate().map_or(0, |it| it.header.timestamp_ms);
        let time_ms = ledger_time_ms.min(client_time_ms.unwrap_or(u64::MAX));
        (time_ms / DAY_MS).saturating_sub(KEY_RETENTION_DAYS)
    }

    /// Searches the windows that lookups need, which may take the archive. Around midnight, a client's clock
    /// may still have the previous day.
    pub(super) fn update_key_window(&self) -> Result<(), StorageError> {
        let first_day = self.get_first_key_day(None);
        self.get_reader().find_window_start(first_day)?;
        self.get_reader().find_window_start(first_day.saturating_sub(1)).map(drop)
    }
}

impl LedgerReader<'_> {
    fn find_window_start(self, first_day: u64) -> Result<u64, StorageError> {
        let starts = &self.ledger.key_window.0;
        if let Some(start) = starts.read().get(&first_day) {
            return Ok(*start);
        }
        let size = self.ledger.get_dated_size()?;
        let ranges = self.find_positions(first_day * DAY_MS..u64::MAX, size)?;
        let start = ranges.first().map_or(size, |range| range.start);
        starts.write().insert(first_day, start);
        Ok(start)
    }

    /// For a recent entry, it needs neither the time index nor older blocks.
    fn is_in_window(self, position: u64, first_day: u64) -> Result<bool, StorageError> {
        let header = self.iter_headers_from(position)?.next().expect("an entry has a block")?;
        Ok(header.timestamp_ms / DAY_MS >= first_day
            || position >= self.find_window_start(first_day)?)
    }

    /// By position.
    fn read_key_candidates(
        self,
        positions: impl Iterator<Item = u64>,
    ) -> Result<HashMap<u64, Candidate>, StorageError> {
        let (mut positions, mut candidates) = (Vec::from_iter(positions), HashMap::new());
        positions.sort_unstable();
        positions.dedup();
        self.visit_candidates(&positions, |position, entry, fields| {
            let (member_id, sequence) = (entry.member_id, entry.sequence);
            let key = fields.idempotency_key.filter(|_| entry.stream_id == KEYED_STREAM_ID);
            let digest = key.map(|key| KeyDigest::compute(member_id, key));
            candidates.insert(position.0, Candidate { member_id, digest, sequence });
            true
        })?;
        Ok(candidates)
    }

    /// The position and sequence number of the last entry of `positions` with a key whose term collides.
    fn search_colliding_key(
        self,
        member_id: MemberId,
        digest: KeyDigest,
        mut positions: Range<u64>,
    ) -> Result<Option<(u64, u64)>, StorageError> {
        let (index, terms) = (&self.ledger.envelopes, [Term::from_key(member_id, &digest)]);
        let mut own_collision_count = 0;
        while own_collision_count < MAX_OWN_COLLISION_COUNT {
            let found = index.find_last_positions(&terms, positions.clone(), self.may_read_disk)?;
            let Some(position) = found[0] else { return Ok(None) };
            let candidate = &self.read_key_candidates(std::iter::once(position))?[&position];
            if (candidate.member_id, candidate.digest) == (member_id, Some(digest)) {
                return Ok(Some((position, candidate.sequence)));
            }
            own_collision_count += usize::from(candidate.member_id == member_id);
            positions.end = position;
        }
        Err(StorageError::IncompleteEnvelopeIndex)
    }

    /// For each of `digests`, the sequence number of the last entry with that key among `positions`, on the
    /// keyed stream of `member_id`. Keys from before the retention period do not count.
    pub fn find_keys(
        self,
        member_id: MemberId,
        digests: &[KeyDigest],
        positions: Range<u64>,
        client_time_ms: Option<u64>,
    ) -> Result<Vec<Option<u64>>, StorageError> {
        let uses = self.find_last_uses(member_id, digests, positions, client_time_ms)?;
        Ok(uses.into_iter().map(|it| Some(it?.1)).collect())
    }

    /// For each of `digests`, the last use among `positions` by `member_id` within the retention period.
    pub fn look_up_keys(
        self,
        member_id: MemberId,
        digests: &[KeyDigest],
        positions: Range<u64>,
        client_time_ms: Option<u64>,
    ) -> Result<Vec<KeyOutcome>, StorageError> {
        let uses = self.find_last_uses(member_id, digests, positions, client_time_ms)?;
        let get_outcome = |(position, _)| KeyOutcome::Used(Position(position));
        Ok(uses.into_iter().map(|it| it.map_or(KeyOutcome::Absent, get_outcome)).collect())
    }

    fn find_last_uses(
        self,
        member_id: MemberId,
        digests: &[KeyDigest],
        positions: Range<u64>,
        client_time_ms: Option<u64>,
    ) -> Result<Vec<Option<(u64, u64)>>, StorageError> {
        check_positions(positions.clone(), self.ledger.index.read().size())?;
        let (index, first_day) =
            (&self.ledger.envelopes, self.ledger.get_first_key_day(client_time_ms));
        // While the window's start is unknown, a key that a longer range lacks is absent too.
        let window_start = match self.without_archive().find_window_start(first_day) {
            Err(StorageError::Interrupted) => return Err(StorageError::Interrupted),
            result => result.ok(),
        };
        let start =
            window_start.unwrap_or_else(|| self.ledger.key_window.get_lower_bound(first_day));
        let envelope_start = index.get_format().find_start().map_or(u64::MAX, |it| it.0);
        let start = start.max(positions.start).max(envelope_start);
        let terms = Vec::from_iter(digests.iter().map(|it| Term::from_key(member_id, it)));
        let found = index.find_last_positions(&terms, start..positions.end, self.may_read_disk)?;
        let candidates = self.read_key_candidates(found.iter().flatten().copied())?;
        let find_sequence = |(&digest, position): (&KeyDigest, Option<u64>)| {
            let Some(position) = position else { return Ok(None) };
            let candidate = &candidates[&position];
            let last_use =
                match (candidate.member_id, candidate.digest) == (member_id, Some(digest)) {
                    true => Some((position, candidate.sequence)),
                    false => self.search_colliding_key(member_id, digest, start..position)?,
                };
            let Some((position, sequence)) = last_use else { return Ok(None) };
            let counts = window_start.is_some() || self.is_in_window(position, first_day)?;
            Ok(counts.then_some((position, sequence)))
        };
        digests.iter().zip(found).map(find_sequence).collect()
    }
}
