//! J4: reads of what precedes the snapshot from which the node joined. Where the history does not
//! reach yet, they fail with [`StorageError::MissingHistory`], and never report anything as absent.

use std::ops::Range;
use std::sync::Arc;

use nuvale_execution::{BlockKey, CommittedState, JoinSnapshot, LostRange, get_next_key};
use nuvale_types::merkle::{Subtree, SubtreeSource, hash_children};
use nuvale_types::{
    Committee, Digest, Entry, Epoch, Header, Height, MemberId, Position, StreamKey,
};

use super::{BlockPage, Holding, HoldingRange, Leaf, Ledger, LedgerReader};
use crate::StorageError;
use crate::index::Index;

pub(crate) struct History {
    /// The previous part of the log, with any history of its own. It ends a few blocks above the snapshot once it is complete.
    pub ledger: Arc<Ledger>,
    pub snapshot: JoinSnapshot,
    /// I1: no idempotency key precedes this position, by the snapshot's stream heads.
    pub keyless_size: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryStatus {
    /// The entries that precede the snapshot from which the node last joined.
    pub snapshot_size: u64,
    /// Those that the node has yet to fetch.
    pub missing_entry_count: u64,
    /// Those that it lacks within the signed losses (J7).
    pub lost_entry_count: u64,
    /// Whether it has fetched every block outside the signed losses.
    pub is_complete: bool,
}

impl Ledger {
    /// Returns `None` unless the node has joined from a snapshot, or lacks lost blocks.
    pub fn find_history_status(&self) -> Option<HistoryStatus> {
        let holdings = self.get_holdings();
        let is_reported =
            self.history.is_some() || holdings.contains_holding(Holding::AcceptedLoss);
        is_reported.then(|| HistoryStatus {
            snapshot_size: self.history.as_ref().map_or(0, History::get_size),
            missing_entry_count: holdings.count_entries(Holding::Missing),
            lost_entry_count: holdings.count_entries(Holding::AcceptedLoss),
            is_complete: !holdings.contains_holding(Holding::Missing),
        })
    }

    /// J6: `gap` with the blocks next to it whose times rest on an unconfirmed boundary.
    pub(super) fn widen_to_undated_blocks(&self, gap: &HoldingRange) -> Range<BlockKey> {
        let Range { mut start, mut end } = gap.blocks;
        let mut histories = self.iter_stores().filter_map(|store| store.history.as_ref());
        if let Some(history) = histories.find(|history| history.get_gap().blocks == gap.blocks) {
            let index = history.ledger.index.read();
            let (tip, certified) =
                (index.get_epoch_and_height(), history.ledger.get_certified_key(&index));
            drop(index);
            if history.is_boundary_unconfirmed(tip) {
                start = get_next_key(certified);
            }
            let holdings = self.get_holdings();
            if history.is_boundary_unconfirmed(history.state().get_epoch_and_height())
                && !holdings.iter_ranges(Holding::AcceptedLoss).any(|it| it.blocks.contains(&end))
            {
                end = get_next_key(end);
            }
        }
        start..end
    }

    /// The last block of this store's `index` that a certificate commits, or else the one that it continues.
    fn get_certified_key(&self, index: &Index) -> BlockKey {
        let certified =
            index.certificate.as_ref().map(|it| (it.header.epoch, it.committed_block().height));
        let initial = self.history.as_ref().map(|history| history.state().get_epoch_and_height());
        let genesis = (index.epochs.current().epoch(), Height(0));
        certified.max(initial).map_or(genesis, |key| key.max(genesis))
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

    /// Between the previous part and the snapshot. It may be empty.
    pub(super) fn get_gap(&self) -> HoldingRange {
        let index = self.ledger.index.read();
        let [start, end] = [index.get_epoch_and_height(), self.state().get_epoch_and_height()];
        HoldingRange {
            blocks: get_next_key(start)..get_next_key(end),
            positions: index.size()..self.get_size(),
            holding: Holding::Missing,
        }
    }

    /// J6: whether `block` is an end of the gap of which only the checkpoint is proved.
    pub(super) fn is_boundary_unconfirmed(&self, block: BlockKey) -> bool {
        let (lost, index) = (self.ledger.get_lost_ranges(), self.ledger.index.read());
        let mut ranges = lost.get_ranges().iter();
        if block == self.state().get_epoch_and_height() {
            let (tip, is_proved) = (self.state().tip(), self.snapshot.has_recent_blocks());
            let confirms_resume = |it: &LostRange| {
                it.is_resume_confirmed
                    && (it.resume.epoch, it.resume.height) == block
                    && it.resume.size == tip.checkpoint.size
            };
            return !is_proved
                && index.get_epoch_and_height() < block
                && !ranges.any(confirms_resume);
        }
        block == index.get_epoch_and_height()
            && block > self.ledger.get_certified_key(&index)
            && !ranges.any(|it| it.is_before_confirmed && it.get_before_key() == block)
    }

    pub(super) fn has_gap(&self) -> bool {
        self.ledger.index.read().get_epoch_and_height() < self.state().get_epoch_and_height()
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
        // J6: the heads of a part before a gap may be those of a false report.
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

    /// The snapshot's frontier has every hash that a proof of later entries needs. A signed loss may have
    /// those that a proof of earlier entries needs.
    pub(super) fn get_subtree_hash(
        &self,
        reader: LedgerReader<'_>,
        subtree: Subtree,
    ) -> Result<Digest, StorageError> {
        if let Some(index) = Subtree::cover_range(0..self.get_size()).position(|it| it == subtree) {
            return Ok(self.state().frontier().hashes()[index]);
        }
        match self.get_reader(reader).get_subtree_hash(subtree) {
            Err(StorageError::OutOfRange { size, .. }) => {
                match self.ledger.get_lost_ranges().find_subtree_hash(subtree) {
                    Some(hash) => Ok(hash),
                    None if subtree.get_leaf_range().start < size && subtree.level > 0 => {
                        let (level, index) = (subtree.level - 1, 2 * subtree.index);
                        let get_hash =
                            |index| self.get_subtree_hash(reader, Subtree { level, index });
                        Ok(hash_children(&get_hash(index)?, &get_hash(index + 1)?))
                    }
                    None => Err(StorageError::MissingHistory),
                }
            }
            result => result,
        }
    }
}
