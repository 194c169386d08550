//! Reading entries by position and by stream.

use std::ops::Range;
use std::sync::Arc;

use nuvale_types::limits::MAX_READ_LEAVES;
use nuvale_types::{
    ConfigurationRecord, Digest, Entry, EpochProof, KeyedStreams, MemberId, Position, StreamHead,
    StreamId, StreamKey,
};

use super::payloads::Selection;
use super::{Ledger, LedgerReader, check_positions};
use crate::StorageError;
use crate::index::{Count, POSITION_STRIDE, SubmissionRow, TableId};
use crate::layout::LogPart;
use crate::log::MAX_READ_GAP_BYTES;

/// A page of a stream has about this many archived submissions, each of which takes three requests.
const MAX_ARCHIVED_SUBMISSIONS: u64 = 16;
/// What a leaf counts against `max_bytes`, besides its payload.
const LEAF_BYTES: usize = size_of::<Digest>();
pub(super) const LEAF_HASHES: TableId = TableId::Tree { level: 0 };

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Leaf {
    /// An entry that the reader may not see.
    Hash(Digest),
    Entry(Entry),
    Configuration(Arc<ConfigurationRecord>),
}

impl Leaf {
    fn get_cost_bytes(&self) -> usize {
        match self {
            Self::Hash(_) => LEAF_BYTES,
            Self::Entry(entry) => get_entry_cost_bytes(entry),
            Self::Configuration(record) => borsh::object_length(record).unwrap_or(usize::MAX),
        }
    }
}

fn get_entry_cost_bytes(entry: &Entry) -> usize {
    LEAF_BYTES + entry.payload.len()
}

/// Counts what a read returns against its `max_bytes`.
struct ByteBudget {
    remaining_bytes: usize,
    is_empty: bool,
}

impl ByteBudget {
    fn new(max_bytes: usize) -> Self {
        Self { remaining_bytes: max_bytes, is_empty: true }
    }

    /// Returns false if `cost_bytes` do not fit. The first item always fits.
    fn try_spend(&mut self, cost_bytes: usize) -> bool {
        let does_fit = std::mem::take(&mut self.is_empty) || cost_bytes <= self.remaining_bytes;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(cost_bytes);
        does_fit
    }
}

impl Ledger {
    pub fn get_stream_head(&self, stream: StreamKey) -> StreamHead {
        self.index.read().streams.get(stream).map_or(StreamHead::EMPTY, |it| it.head)
    }

    /// The member's streams that have an entry, in ascending order.
    pub fn list_streams(&self, member_id: MemberId) -> Vec<StreamId> {
        let [first, last] =
            [0, u32::MAX].map(|id| StreamKey { member_id, stream_id: StreamId(id) });
        self.index
            .read()
            .streams
            .iter_range(first, last)
            .map(|(stream, _)| stream.stream_id)
            .collect()
    }

    /// The highest range at or below `highest` in which no member has a stream.
    pub fn find_free_keyed_streams(&self, highest: KeyedStreams) -> Option<KeyedStreams> {
        let streams = self.index.read().streams.clone();
        highest.find_free_range(streams.iter().map(|(stream, _)| stream.stream_id))
    }
}

impl LedgerReader<'_> {
    /// Returns a prefix of `positions`: at least one leaf, and otherwise at most `max_bytes` and
    /// [`MAX_READ_LEAVES`]. `is_visible` takes a submission's member and first position. An
    /// invisible entry costs no read of the log.
    pub fn read_leaves(
        self,
        positions: Range<u64>,
        max_bytes: usize,
        is_visible: impl Fn(MemberId, Position) -> bool,
    ) -> Result<Vec<Leaf>, StorageError> {
        check_positions(positions.clone(), self.ledger.index.read().size())?;
        if positions.is_empty() {
            return Ok(Vec::new());
        }
        if let Some(history) = &self.ledger.history
            && positions.start < history.get_size()
        {
            return history.read_leaves(self, positions, max_bytes, &is_visible);
        }
        let start = positions.start;
        let max_count = ((max_bytes / LEAF_BYTES) as u64).clamp(1, MAX_READ_LEAVES);
        let mut end = positions.end.min(start + max_count);
        let mut rows = self.find_submissions(start..end)?;
        rows.retain(|row| is_visible(row.member_id, Position(row.first_position.0)));
        if let Some(first_omitted) = rows.drain(count_rows_within(&rows, max_bytes)..).next() {
            end = first_omitted.first_position.0;
        }
        let select = |row: SubmissionRow| Selection {
            positions: row.first_position.0.max(start)..row.get_end_position().min(end),
            row,
        };
        let selections: Vec<_> = rows.into_iter().map(select).collect();

        let hashes: Vec<Digest> = self.read_rows(LEAF_HASHES, start..end)?;
        let mut leaves: Vec<_> = hashes.iter().copied().map(Leaf::Hash).collect();
        let mut budget = ByteBudget::new(max_bytes);
        let get_leaf_hash = |position| Ok(Some(hashes[(position - start) as usize]));
        self.visit_entries(&selections, MAX_READ_GAP_BYTES, get_leaf_hash, |position, entry| {
            let does_fit = budget.try_spend(get_entry_cost_bytes(&entry));
            match does_fit {
                true => leaves[(position - start) as usize] = Leaf::Entry(entry),
                false => leaves.truncate((position - start) as usize),
            }
            does_fit
        })?;
        for (position, record) in self.list_configuration_leaves(start..start + leaves.len() as u64)
        {
            leaves[(position - start) as usize] = Leaf::Configuration(record);
        }
        leaves.truncate(count_within(leaves.iter().map(Leaf::get_cost_bytes), max_bytes));
        Ok(leaves)
    }

    /// Returns consecutive entries of `stream` at positions below `size`, from `from_sequence`, or
    /// only the last such entry if that is `None`. The limits are those of [`Self::read_leaves`].
    pub fn read_stream(
        self,
        stream: StreamKey,
        from_sequence: Option<u64>,
        max_count: u64,
        max_bytes: usize,
        size: u64,
    ) -> Result<Vec<(Position, Entry)>, StorageError> {
        if max_count == 0
            || from_sequence.unwrap_or(0) >= self.ledger.get_stream_head(stream).next_sequence
        {
            return Ok(Vec::new());
        }
        let history = self.ledger.history.as_ref();
        let first_sequence =
            history.map_or(0, |history| history.state().streams().get_head(stream).next_sequence);
        let read_history = || match history.filter(|_| from_sequence.unwrap_or(0) < first_sequence)
        {
            Some(history) => {
                history.read_stream(self, stream, from_sequence, (max_count, max_bytes), size)
            }
            None => Ok(Vec::new()),
        };
        if from_sequence.is_some_and(|sequence| sequence < first_sequence) {
            return read_history();
        }
        let last_row =
            self.ledger.index.read().streams.get(stream).and_then(|it| it.chain.get_last_row());
        let Some(last_row) = last_row else { return read_history() };
        let limit = from_sequence
            .map_or(u64::MAX, |start| start.saturating_add(max_count.min(MAX_READ_LEAVES)));
        let is_beyond =
            |row: &SubmissionRow| row.first_sequence.0 >= limit || row.first_position.0 >= size;
        let Some(last) = self.search_stream(last_row, first_sequence, is_beyond)? else {
            return read_history();
        };
        let end = limit
            .min(last.get_end_sequence())
            .min(last.first_sequence.0.saturating_add(size - last.first_position.0));
        let sequences = from_sequence.unwrap_or(end - 1)..end;
        if sequences.is_empty() {
            return Ok(Vec::new());
        }

        let mut rows = vec![last];
        while let Some(row) = rows.last().filter(|row| row.first_sequence.0 > sequences.start) {
            let archived_count = MAX_ARCHIVED_SUBMISSIONS * u64::from(row.entry_count);
            if row.first_sequence.0 - sequences.start > archived_count
                && self.ledger.is_evicted(row.extent.offset)
            {
                return self.read_stream(stream, from_sequence, archived_count, max_bytes, size);
            }
            rows.push(self.read_row(TableId::Submissions, row.previous_row.0)?);
        }
        rows.reverse();
        rows.truncate(count_rows_within(&rows, max_bytes));
        let select = |row: SubmissionRow| {
            let get_position = |sequence: u64| {
                let sequence = sequence.clamp(row.first_sequence.0, row.get_end_sequence());
                row.first_position.0 + (sequence - row.first_sequence.0)
            };
            Selection { positions: get_position(sequences.start)..get_position(sequences.end), row }
        };
        self.read_selections(&rows.into_iter().map(select).collect::<Vec<_>>(), max_bytes)
    }

    fn read_selections(
        self,
        selections: &[Selection],
        max_bytes: usize,
    ) -> Result<Vec<(Position, Entry)>, StorageError> {
        let (mut entries, mut budget) = (Vec::new(), ByteBudget::new(max_bytes));
        let (mut remaining, mut hashes) = (selections.iter(), Vec::new().into_iter());
        let get_leaf_hash = |_| {
            if hashes.len() == 0 {
                let selection = remaining.next().expect("each position is in a selection");
                hashes = self.read_rows(LEAF_HASHES, selection.positions.clone())?.into_iter();
            }
            Ok(Some(hashes.next().expect("no selection is empty")))
        };
        self.visit_entries(selections, MAX_READ_GAP_BYTES, get_leaf_hash, |position, entry| {
            let does_fit = budget.try_spend(get_entry_cost_bytes(&entry));
            entries.extend(does_fit.then_some((Position(position), entry)));
            does_fit
        })?;
        Ok(entries)
    }

    /// C2: each configuration record is the last leaf before the epoch that it starts.
    fn list_configuration_leaves(
        self,
        positions: Range<u64>,
    ) -> Vec<(u64, Arc<ConfigurationRecord>)> {
        let epochs = self.ledger.get_epochs();
        let get_position = |proof: &Arc<EpochProof>| {
            let committee = epochs.get_committee(proof.record.change.epoch);
            committee.expect("each proof starts an epoch").genesis_block().checkpoint.size - 1
        };
        let [start, end] = [positions.start, positions.end]
            .map(|bound| epochs.proofs().partition_point(|proof| get_position(proof) < bound));
        epochs.proofs()[start..end].iter().map(|it| (get_position(it), it.record.clone())).collect()
    }

    /// How many of the first `size` leaves are of `stream`. It reads no row from long before `size`,
    /// which may be archived.
    pub fn count_stream_entries(self, stream: StreamKey, size: u64) -> Result<u64, StorageError> {
        check_positions(0..size, self.ledger.index.read().size())?;
        let (mut ledger, mut are_heads_confirmed) = (self.ledger, true);
        while let Some(history) = ledger.history.as_ref().filter(|it| size < it.get_size()) {
            ledger = &history.ledger;
            are_heads_confirmed = are_heads_confirmed && !history.has_gap()
                || !matches!(ledger.tiers().part, LogPart::Inserted { .. });
        }
        let index = ledger.index.read();
        let length = index.streams.get(stream).map_or(0, |it| it.head.next_sequence);
        let last_row = index.streams.get(stream).and_then(|it| it.chain.get_last_row());
        // J6: between two gaps, only a stream's own entries confirm the head that one peer has sent.
        if index.size() < size || !are_heads_confirmed && last_row.is_none() {
            return Err(StorageError::MissingHistory);
        }
        drop(index);
        Ok(match (LedgerReader { ledger, ..self }).find_rows_around(last_row, size)? {
            (Some(row), _) => {
                row.get_end_sequence().min(row.first_sequence.0 + size - row.first_position.0)
            }
            (None, next) => next.map_or(length, |row| row.first_sequence.0),
        })
    }

    /// Of the stream with `last_row`, the last submission that starts before `size` if it is near, and the
    /// first other one.
    pub(super) fn find_rows_around(
        self,
        last_row: Option<Count>,
        size: u64,
    ) -> Result<(Option<SubmissionRow>, Option<SubmissionRow>), StorageError> {
        let nearby_rows = self.find_submission_rows(&(size..size))?;
        let (mut next_row, mut later) = (last_row, None);
        while let Some(Count(row_index)) = next_row.filter(|row| row.0 >= nearby_rows.start) {
            let row: SubmissionRow = self.read_row(TableId::Submissions, row_index)?;
            if row.first_position.0 < size {
                return Ok((Some(row), later));
            }
            later = Some(row);
            let can_jump = (nearby_rows.end..row_index).contains(&row.jump_row.0);
            let earlier_row = if can_jump { row.jump_row } else { row.previous_row };
            next_row =
                Some(earlier_row).filter(|it| it.0 < row_index && row.first_position.0 > size);
        }
        Ok((None, later))
    }

    /// The submissions before these rows end before `positions`, and those after them start after.
    fn find_submission_rows(self, positions: &Range<u64>) -> Result<Range<u64>, StorageError> {
        let row_count = self.ledger.get_row_count(TableId::Submissions);
        // No submission after the one that holds a stride's first leaf starts below that leaf.
        let count_rows_before = |stride| match self.ledger.get_rows(TableId::Positions) {
            strides if stride < strides.start => Ok(0),
            strides if stride >= strides.end => Ok(row_count),
            _ => self.read_row(TableId::Positions, stride).map(|Count(count)| count),
        };
        let first_row = count_rows_before(positions.start / POSITION_STRIDE)?;
        let end_row =
            row_count.min(count_rows_before(positions.end.div_ceil(POSITION_STRIDE))? + 1);
        Ok(first_row..end_row)
    }

    /// The submissions that have an entry among `positions`, which are committed.
    pub(super) fn find_submissions(
        self,
        positions: Range<u64>,
    ) -> Result<Vec<SubmissionRow>, StorageError> {
        let id = TableId::Submissions;
        let encoded = self.read_encoded_rows(id, self.find_submission_rows(&positions)?)?;
        let precedes = |row: &&[u8]| {
            id.decode_rows(row).all(|it: SubmissionRow| it.get_end_position() <= positions.start)
        };
        let skipped_count =
            Vec::from_iter(encoded.chunks(id.get_row_bytes())).partition_point(precedes);
        let rows = id.decode_rows(&encoded[skipped_count * id.get_row_bytes()..]);
        Ok(rows.take_while(|row: &SubmissionRow| row.first_position.0 < positions.end).collect())
    }

    /// The newest submission of a stream for which `is_beyond`, a monotonic predicate, is false.
    /// This log has the stream from `first_sequence` on.
    pub(super) fn search_stream(
        self,
        last_row: Count,
        first_sequence: u64,
        is_beyond: impl Fn(&SubmissionRow) -> bool,
    ) -> Result<Option<SubmissionRow>, StorageError> {
        let read = |row: Count| self.read_row::<SubmissionRow>(TableId::Submissions, row.0);
        let read_locally = |row: Count| {
            self.without_archive().read_row::<SubmissionRow>(TableId::Submissions, row.0)
        };
        let mut row = read(last_row)?;
        while is_beyond(&row) {
            if row.first_sequence.0 == first_sequence {
                return Ok(None);
            }
            // A jump into the archive may pass the entry, which a local row would have led to.
            let target = (read_locally(row.jump_row).or_else(|_| read_locally(row.previous_row)))
                .or_else(|_| read(row.jump_row))?;
            let can_jump = target.first_sequence != row.first_sequence && is_beyond(&target);
            row = if can_jump { target } else { read(row.previous_row)? };
        }
        Ok(Some(row))
    }
}

/// The length of the longest prefix whose costs total at most `max_bytes`, and at least 1.
pub(super) fn count_within(costs: impl Iterator<Item = usize>, max_bytes: usize) -> usize {
    let mut budget = ByteBudget::new(max_bytes);
    costs.take_while(|cost| budget.try_spend(*cost)).count().max(1)
}

/// How many of `rows` to read for `max_bytes` of entries. The first and last may count in part.
fn count_rows_within(rows: &[SubmissionRow], max_bytes: usize) -> usize {
    let costs = rows.iter().skip(1).map(SubmissionRow::get_min_entry_bytes);
    rows.len().min(count_within(costs, max_bytes) + 2)
}
