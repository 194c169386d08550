//! J4: reads of what precedes the snapshot from which the node joined. Where the history does not
//! reach yet, they fail with [`StorageError::MissingHistory`], and never report anything as absent.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nuvale_execution::{CommittedState, JoinSnapshot};
use nuvale_types::merkle::{Subtree, SubtreeSource};
use nuvale_types::{
    Committee, Digest, Entry, Epoch, Header, Height, MemberId, Position, StreamKey,
};

use super::{BlockPage, Leaf, Ledger, LedgerReader};
use crate::StorageError;

pub(crate) struct History {
    /// The previous part of the log, with any history of its own. It ends a few blocks above the snapshot once it is complete.
    pub ledger: Arc<Ledger>,
    pub snapshot: JoinSnapshot,
    /// See [`crate::HistoryWriter::accept_gap`].
    pub is_gap_accepted: Arc<AtomicBool>,
    /// See [`crate::HistoryWriter::set_gap_refused`].
    pub is_gap_refused: Arc<AtomicBool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryStatus {
    /// The entries that precede the snapshot from which the node last joined.
    pub snapshot_size: u64,
    /// Those that the node has yet to fetch.
    pub missing_entry_count: u64,
    /// Those that a recovery has accepted as lost, and that no peer serves (J7).
    pub lost_entry_count: u64,
    /// Whether it has executed every block that is not lost.
    pub is_complete: bool,
}

impl Ledger {
    /// Returns `None` unless the node has joined from a snapshot.
    pub fn find_history_status(&self) -> Option<HistoryStatus> {
        self.history.as_ref().map(History::get_status)
    }

    /// The snapshots that the previous part of the log does not reach, newest first.
    pub fn iter_snapshots_after_gaps(&self) -> impl Iterator<Item = &JoinSnapshot> {
        let histories = self.iter_stores().filter_map(|store| store.history.as_ref());
        histories.filter(|history| history.has_gap()).map(|history| &history.snapshot)
    }

    /// The positions that are missing or lost, newest first.
    pub fn list_history_gaps(&self) -> Vec<Range<u64>> {
        let histories = self.iter_stores().filter_map(|store| store.history.as_ref());
        histories.map(History::get_gap_positions).filter(|gap| !gap.is_empty()).collect()
    }

    pub(crate) fn get_indexed_size(&self) -> u64 {
        self.index.read().size()
    }

    /// J7: the histories whose snapshots follow lost blocks, newest first.
    pub(super) fn iter_lost_gaps(&self) -> impl Iterator<Item = &History> {
        self.iter_stores().filter_map(|store| store.history.as_ref()).filter(|it| it.is_gap_lost())
    }

    /// This store, and then each earlier one.
    pub(super) fn iter_stores(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |store| Some(&store.history.as_ref()?.ledger))
    }

    /// The state that this store's log continues.
    pub(super) fn get_initial_state(&self) -> CommittedState {
        let epochs = self.get_epochs();
        let genesis = epochs.get_committee(Epoch(0)).expect("the chain starts at genesis");
        History::get_initial_state(self.history.as_ref(), genesis)
    }

    /// The store whose log has the committed block.
    pub(super) fn find_store_of(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<&Self, StorageError> {
        let Some(History { ledger, .. }) = self.find_history_of(epoch, height) else {
            return Ok(self);
        };
        if ledger.find_history_of(epoch, height).is_some() {
            return ledger.find_store_of(epoch, height);
        }
        let rows = ledger.index.read().get_block_rows(epoch).unwrap_or_default();
        let is_stored = height.0 <= rows.end - rows.start;
        is_stored.then_some(&**ledger).ok_or(StorageError::MissingHistory)
    }

    /// The history, if the block belongs to it.
    pub(super) fn find_history_of(&self, epoch: Epoch, height: Height) -> Option<&History> {
        (self.history.as_ref())
            .filter(|history| (epoch, height) <= history.state().get_epoch_and_height())
    }
}

impl History {
    pub fn get_initial_state(history: Option<&Self>, genesis: &Committee) -> CommittedState {
        history.map_or_else(|| CommittedState::new(genesis.clone()), |it| it.state().clone())
    }

    /// The state after the whole history.
    pub(super) fn state(&self) -> &CommittedState {
        self.snapshot.state()
    }

    pub(super) fn get_size(&self) -> u64 {
        self.state().frontier().size()
    }

    fn get_status(&self) -> HistoryStatus {
        let earlier = self.ledger.find_history_status();
        let is_lost = self.is_gap_lost() && self.is_gap_refused.load(Ordering::Relaxed);
        let gap_entry_count = self.count_gap_entries();
        let lost_count = if is_lost { gap_entry_count } else { 0 };
        HistoryStatus {
            snapshot_size: self.get_size(),
            missing_entry_count: gap_entry_count - lost_count
                + earlier.map_or(0, |it| it.missing_entry_count),
            lost_entry_count: lost_count + earlier.map_or(0, |it| it.lost_entry_count),
            is_complete: (is_lost || !self.has_gap()) && earlier.is_none_or(|it| it.is_complete),
        }
    }

    pub(super) fn has_gap(&self) -> bool {
        self.ledger.index.read().get_epoch_and_height() < self.state().get_epoch_and_height()
    }

    fn is_gap_lost(&self) -> bool {
        self.is_gap_accepted.load(Ordering::Relaxed) && self.has_gap()
    }

    /// The heights of `epoch` between the previous part and the snapshot. They may exceed the epoch's end.
    pub(super) fn get_gap_heights(&self, epoch: Epoch) -> Range<u64> {
        let get_next_height =
            |(last_epoch, Height(height)): (Epoch, Height)| match last_epoch.cmp(&epoch) {
                std::cmp::Ordering::Less => 1,
                std::cmp::Ordering::Equal => height + 1,
                std::cmp::Ordering::Greater => u64::MAX,
            };
        get_next_height(self.ledger.index.read().get_epoch_and_height())
            ..get_next_height(self.state().get_epoch_and_height())
    }

    /// Between the previous part and the snapshot.
    pub(super) fn get_gap_positions(&self) -> Range<u64> {
        self.ledger.index.read().size()..self.get_size()
    }

    /// Between the previous part and the snapshot.
    fn count_gap_entries(&self) -> u64 {
        self.get_size().saturating_sub(self.ledger.index.read().size())
    }

    fn get_reader<'read>(&'read self, reader: LedgerReader<'read>) -> LedgerReader<'read> {
        LedgerReader { ledger: &self.ledger, ..reader }
    }

    pub(super) fn read_blocks(
        &self,
        epoch: Epoch,
        from_height: Height,
        max_count: u64,
        max_bytes: usize,
    ) -> Result<BlockPage, StorageError> {
        let (last_epoch, last_height) = self.state().get_epoch_and_height();
        let has_epoch_ended = epoch < last_epoch.min(self.ledger.get_epochs().current().epoch());
        let mut page = self.ledger.read_limited_blocks(epoch, from_height, max_count, max_bytes)?;
        if has_epoch_ended {
            return Ok(page);
        }
        // A certificate would tell the reader that the epoch has no later block.
        page.certificate = None;
        page.blocks.retain(|it| (epoch, it.block.header.height) <= (last_epoch, last_height));
        if page.blocks.is_empty() { Err(StorageError::MissingHistory) } else { Ok(page) }
    }

    pub(super) fn read_header(
        &self,
        epoch: Epoch,
        height: Height,
    ) -> Result<Option<Header>, StorageError> {
        let mut headers = self.snapshot.get_recent_blocks().iter().map(|block| block.header);
        match headers.find(|header| (header.epoch, header.height) == (epoch, height)) {
            None => self.ledger.read_header(epoch, height),
            header => Ok(header),
        }
    }

    pub(super) fn read_leaves(
        &self,
        reader: LedgerReader<'_>,
        positions: Range<u64>,
        max_bytes: usize,
        is_visible: &dyn Fn(MemberId, Position) -> bool,
    ) -> Result<Vec<Leaf>, StorageError> {
        let stored = positions.start..positions.end.min(self.ledger.index.read().size());
        match stored.is_empty() {
            true => Err(StorageError::MissingHistory),
            false => self.get_reader(reader).read_leaves(stored, max_bytes, is_visible),
        }
    }

    /// For a read whose first entry is known to be in the history.
    pub(super) fn read_stream(
        &self,
        reader: LedgerReader<'_>,
        stream: StreamKey,
        from_sequence: Option<u64>,
        (max_count, max_bytes): (u64, usize),
        size: u64,
    ) -> Result<Vec<(Position, Entry)>, StorageError> {
        let last_sequence = self.state().streams().get_head(stream).next_sequence - 1;
        // J6: the heads of a part before a gap may be those of a faulty peer.
        let is_complete = self.count_gap_entries() == 0
            && (!self.has_gap()
                || self.ledger.get_stream_head(stream).next_sequence == last_sequence + 1);
        let from_sequence = from_sequence.or((!is_complete).then_some(last_sequence));
        let reader = self.get_reader(reader);
        match reader.read_stream(stream, from_sequence, max_count, max_bytes, size)? {
            entries if entries.is_empty() && !is_complete => Err(StorageError::MissingHistory),
            entries => Ok(entries),
        }
    }

    /// The snapshot's frontier has every hash that a proof of later entries needs.
    pub(super) fn get_subtree_hash(
        &self,
        reader: LedgerReader<'_>,
        subtree: Subtree,
    ) -> Result<Digest, StorageError> {
        if let Some(index) = Subtree::cover_range(0..self.get_size()).position(|it| it == subtree) {
            return Ok(self.state().frontier().hashes()[index]);
        }
        match self.get_reader(reader).get_subtree_hash(subtree) {
            Err(StorageError::OutOfRange { .. }) => Err(StorageError::MissingHistory),
            result => result,
        }
    }
}
