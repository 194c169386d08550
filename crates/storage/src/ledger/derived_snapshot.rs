//! J6: derives a snapshot from the tables, so that peers can copy the history after damaged blocks.

use nuvale_execution::{CloseState, CommittedState, FullBlock, JoinSnapshot};
use nuvale_types::merkle::{Frontier, Subtree, SubtreeSource};
use nuvale_types::{BlockRef, ControlRecord, Epoch, Height, StreamHead, StreamKey, Submission};

use super::block_search::search_range;
use super::payloads::GroupCache;
use super::{Ledger, LedgerReader};
use crate::index::{BlockRow, Count, SubmissionRow, TableId};
use crate::{Extent, StorageError};

/// The ledger before one block, without the stream heads.
struct ParentState {
    epoch: Epoch,
    tip: BlockRef,
    frontier: Frontier,
    close_state: CloseState,
}

impl Ledger {
    /// A block after `damaged` before which a snapshot can be derived. It is the next one unless rows of the
    /// tables are lost too. The search then doubles its step, so it can pass over a short usable range.
    pub(super) fn find_block_after_damage(
        &self,
        damaged: (Epoch, Height),
    ) -> Option<(Epoch, Height)> {
        let store = self.find_store_of(damaged.0, damaged.1).ok()?;
        let (reader, first_row) = (store.get_reader(), store.find_row_index(damaged.0, damaged.1)?);
        let last_row = store.get_rows(TableId::Blocks).end - 1;
        let is_usable = |row| reader.read_parent_state(row).is_ok();
        let mut failed_row = first_row;
        while failed_row < last_row {
            let row = last_row.min(2 * failed_row + 1 - first_row);
            if is_usable(row) {
                let row = search_range(failed_row + 1..row, |row| Ok(is_usable(row))).ok()?;
                return Some(store.index.read().get_block_height(row));
            }
            failed_row = row;
        }
        None
    }

    /// The state before a block of [`Ledger::find_block_after_damage`]. It reads no earlier block.
    pub(super) fn derive_snapshot_before(
        &self,
        (epoch, height): (Epoch, Height),
    ) -> Result<JoinSnapshot, StorageError> {
        let (store, rows) = self.locate_block_rows(epoch, height)?;
        let reader = store.get_reader();
        let parent = reader.read_parent_state(rows.start)?;
        let heads = reader.list_stream_heads_at(parent.frontier.size())?;
        let ParentState { tip, frontier, close_state, .. } = parent;
        let state = CommittedState::from_parts(
            &store.get_epochs(),
            parent.epoch,
            tip,
            frontier,
            heads,
            close_state,
        );
        state.map(JoinSnapshot::from_state).or(Err(StorageError::DamagedBlock { epoch, height }))
    }
}

fn has_configuration_record(block: &FullBlock) -> bool {
    let mut records = block.batches.iter().flat_map(|batch| &batch.header().control_records);
    records.any(|record| matches!(record, ControlRecord::Configuration(_)))
}

impl LedgerReader<'_> {
    /// The verified record of the block in `row_index`.
    fn read_block_record(
        self,
        row_index: u64,
    ) -> Result<(Extent, bytes::Bytes, crate::StoredBlock), StorageError> {
        let row: BlockRow = self.read_row(TableId::Blocks, row_index)?;
        self.ledger.log.wait_until_durable(row.extent.get_end())?;
        let bytes = self.ledger.log.read_extent(row.extent)?;
        match self.ledger.parse_block(&row, &bytes) {
            Some(block) => Ok((row.extent, bytes, block)),
            None => Err(self.ledger.report_damaged_block(row_index, row.extent.offset)),
        }
    }

    /// For a block after the last leaf of its epoch (C3), returns the start of the next epoch.
    fn read_parent_state(self, row_index: u64) -> Result<ParentState, StorageError> {
        let (extent, _, stored) = self.read_block_record(row_index)?;
        let (header, epochs) = (stored.block.header, self.ledger.get_epochs());
        let (epoch, height) = (header.epoch, header.height);
        let block = stored.hash_batches().or(Err(StorageError::DamagedBlock { epoch, height }))?;
        let next_genesis = epochs.get_committee(epoch.next()).ok().map(|it| it.genesis_block());
        let next_genesis = next_genesis.filter(|it| it.checkpoint == header.checkpoint);
        let is_sealing = next_genesis.is_some() && has_configuration_record(&block);
        let end = header.checkpoint.size - u64::from(is_sealing);
        let submissions = block.batches.iter().flat_map(|batch| batch.submissions());
        let start = end.saturating_sub(submissions.map(Submission::entry_count).sum());
        let mut rows = self.find_submissions(start..end)?.into_iter();
        let first_row = rows.find(|row| row.extent.offset >= extent.offset);
        let size = first_row.map_or(end, |row| row.first_position.0);
        let hashes = Subtree::cover_range(0..size).map(|subtree| self.get_subtree_hash(subtree));
        let frontier = Frontier::from_hashes(size, hashes.collect::<Result<_, _>>()?)
            .expect("there is one hash for each subtree");
        let close_state = self.ledger.index.read().close_state.rewind(size);
        if let Some(tip) = next_genesis.filter(|it| it.checkpoint.size == size) {
            return Ok(ParentState { epoch: epoch.next(), tip, frontier, close_state });
        }
        let (height, checkpoint) = (Height(height.0 - 1), frontier.compute_checkpoint());
        let tip = BlockRef { height, digest: header.parent, checkpoint };
        Ok(ParentState { epoch, tip, frontier, close_state })
    }

    /// The heads after the first `size` leaves, where a block of this store starts.
    fn list_stream_heads_at(self, size: u64) -> Result<Vec<(StreamKey, StreamHead)>, StorageError> {
        let streams = self.ledger.index.read().streams.clone();
        let (initial_state, mut heads) = (self.ledger.get_initial_state(), Vec::new());
        for (stream, indexed) in streams.iter() {
            let mut head = indexed.head;
            let initial_head = initial_state.streams().get_head(stream);
            if let Some(last_row) = indexed.chain.get_last_row() {
                // The earlier rows may be lost with the blocks, and the next submission in a later loss.
                head = (self.without_archive().read_indexed_head(last_row, initial_head, size))
                    .or_else(|_| self.read_logged_head(last_row, head, size))
                    .or_else(|_| self.read_indexed_head(last_row, initial_head, size))?;
            }
            heads.extend((head != StreamHead::EMPTY).then_some((stream, head)));
        }
        Ok(heads)
    }

    /// A stream's head at `size`, from the tables.
    fn read_indexed_head(
        self,
        last_row: Count,
        initial_head: StreamHead,
        size: u64,
    ) -> Result<StreamHead, StorageError> {
        let is_beyond = |row: &SubmissionRow| row.first_position.0 >= size;
        let Some(row) = self.search_stream(last_row, initial_head.next_sequence, is_beyond)? else {
            return Ok(initial_head);
        };
        let last_leaf_hash =
            self.read_row(TableId::Tree { level: 0 }, row.get_end_position() - 1)?;
        Ok(StreamHead { next_sequence: row.get_end_sequence(), last_leaf_hash })
    }

    /// The same, from the header of the stream's next submission. It reads no row from long before `size`.
    fn read_logged_head(
        self,
        last_row: Count,
        last_head: StreamHead,
        size: u64,
    ) -> Result<StreamHead, StorageError> {
        let (_, Some(row)) = self.find_rows_around(Some(last_row), size)? else {
            return Ok(last_head);
        };
        let block_row = self.find_block_row(row.extent.offset)?;
        let (extent, bytes, _) = self.read_block_record(block_row)?;
        let bytes = extent.slice_bytes(&bytes, row.extent);
        let submission = Submission::decode(GroupCache::default().extract_submission(&row, bytes));
        Ok(submission.or(Err(StorageError::StaleIndex(row.extent.offset)))?.header().previous)
    }
}
