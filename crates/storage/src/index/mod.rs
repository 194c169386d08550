//! Everything that is derived from the committed blocks in order to read them back.

mod files;
mod recent_tree;
mod rows;
mod table;
mod unsplit;

use std::ops::Range;
use std::slice::Iter;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_execution::{CloseState, Commit, CommittedState, ExecutedBlock, StreamMap};
use nuvale_types::compression::SubmissionLocation;
use nuvale_types::merkle::{Frontier, hash_children};
use nuvale_types::{
    BlockRef, Digest, Epoch, EpochChain, Height, StreamHead, Submission, VerifiedCertificate,
};

pub(crate) use files::IndexFiles;
use recent_tree::RecentTree;
pub(crate) use rows::{
    BlockRow, Count, EntryEnd, IndexedStream, LEVEL_STRIDE, MIN_INDEXED_SUBMISSION_BYTES,
    POSITION_STRIDE, StreamChain, SubmissionRow, TableId,
};
pub(crate) use table::PageRun;
use table::{Table, TableState};
pub(crate) use unsplit::UnsplitTable;

use crate::log::locate_batches;
use crate::{Extent, LogOffset};

/// Full pages are written once this many have accumulated.
const FLUSH_PAGE_COUNT: u64 = 128;

/// What a snapshot holds of the index.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexState<Streams = StreamMap<IndexedStream>> {
    tables: Vec<TableState>,
    pub streams: Streams,
    first_block_rows: Vec<u64>,
    pub committed_end: LogOffset,
}

impl<Streams> IndexState<Streams> {
    pub fn with_streams<Other>(&self, streams: Other) -> IndexState<Other> {
        let (tables, first_block_rows) = (self.tables.clone(), self.first_block_rows.clone());
        IndexState { tables, streams, first_block_rows, committed_end: self.committed_end }
    }

    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.first_block_rows.len() as u64 - 1)
    }
}

impl IndexState {
    /// Of an empty log that continues `state`.
    pub fn new(state: &CommittedState) -> Self {
        Self {
            tables: TableId::iter_all().map(|_| TableState::default()).collect(),
            streams: state
                .streams()
                .iter_heads()
                .map(|(key, head)| (key, IndexedStream::from_head(head)))
                .collect(),
            first_block_rows: vec![0; state.committee().epoch().0 as usize + 1],
            committed_end: LogOffset::START,
        }
    }

    /// As if each entry of `state` were a submission, and each earlier epoch had one block.
    #[cfg(feature = "fixtures")]
    pub fn from_zero_rows(state: &CommittedState, committed_end: LogOffset) -> Self {
        let epoch = state.committee().epoch().0;
        let count_rows = |id: TableId| match id {
            TableId::Blocks => epoch + state.tip().height.0,
            TableId::Submissions => state.frontier().size(),
            _ => id.get_first_row(state.tip()),
        };
        let tables = TableId::iter_all().map(|id| TableState::from_zero_rows(id, count_rows(id)));
        let (tables, first_block_rows) = (tables.collect(), (0..=epoch).collect());
        Self { tables, first_block_rows, committed_end, ..Self::new(state) }
    }

    pub fn get_page_count(&self, id: TableId) -> u64 {
        self.tables[id.get_index()].full_page_count
    }

    /// Adds the table of entry ends to a snapshot of `size` leaves that was written without it.
    /// Returns false if it has that table.
    pub fn add_entry_ends(&mut self, size: u64) -> bool {
        let is_missing = self.tables.len() == TableId::EntryEnds.get_index();
        self.tables
            .extend(is_missing.then(|| TableState::from_zero_rows(TableId::EntryEnds, size)));
        is_missing
    }
}

/// The part of the index that is in memory. It performs no I/O.
pub(crate) struct Index {
    tables: Vec<Table>,
    pub streams: StreamMap<IndexedStream>,
    /// The row of the block at height 1 of each epoch.
    pub first_block_rows: Vec<u64>,
    /// The end of the last committed block in the log.
    pub committed_end: LogOffset,
    frontier: Frontier,
    pub recent_tree: RecentTree,
    pub certificate: Option<VerifiedCertificate>,
    pub epochs: Arc<EpochChain>,
    pub close_state: CloseState,
}

impl Index {
    pub fn new(index_state: IndexState, state: &CommittedState, initial_tip: BlockRef) -> Self {
        let IndexState { tables, streams, first_block_rows, committed_end } = index_state;
        Self {
            tables: TableId::iter_all()
                .zip(tables)
                .map(|(id, table)| Table::new(id, table, id.get_first_row(initial_tip)))
                .collect(),
            streams,
            first_block_rows,
            committed_end,
            frontier: state.frontier().clone(),
            recent_tree: RecentTree::new(state.frontier()),
            certificate: state.certificate().cloned(),
            epochs: Arc::new(state.epochs().clone()),
            close_state: state.close_state(),
        }
    }

    pub fn capture_state(&self) -> IndexState {
        IndexState {
            tables: self.tables.iter().map(|table| table.state.clone()).collect(),
            streams: self.streams.clone(),
            first_block_rows: self.first_block_rows.clone(),
            committed_end: self.committed_end,
        }
    }

    pub fn size(&self) -> u64 {
        self.frontier.size()
    }

    pub fn get_table(&self, id: TableId) -> &Table {
        &self.tables[id.get_index()]
    }

    /// The rows of the committed blocks of `epoch`, if it has started.
    pub fn get_block_rows(&self, epoch: Epoch) -> Option<Range<u64>> {
        let (start, later) =
            self.first_block_rows.get(usize::try_from(epoch.0).ok()?..)?.split_first()?;
        Some(
            *start
                ..later.first().copied().unwrap_or(self.get_table(TableId::Blocks).get_row_count()),
        )
    }

    /// Of the committed tip.
    pub fn get_epoch_and_height(&self) -> (Epoch, Height) {
        let (epoch, next) = self.get_block_height(self.get_table(TableId::Blocks).get_row_count());
        (epoch, Height(next.0 - 1))
    }

    pub fn get_block_height(&self, row: u64) -> (Epoch, Height) {
        let epoch = self.first_block_rows.partition_point(|first_row| *first_row <= row) - 1;
        (Epoch(epoch as u64), Height(row - self.first_block_rows[epoch] + 1))
    }

    /// Adds `commit`, whose blocks are at `extents` and which gave `state`.
    pub fn apply_commit(&mut self, commit: &Commit, extents: &[Extent], state: &CommittedState) {
        for (block, extent) in commit.blocks.iter().zip(extents) {
            self.push_block(block, *extent);
        }
        if let Some(seal) = commit.blocks.last().and_then(|block| block.execution.seal.as_ref()) {
            self.push_leaves(&[seal.record.compute_leaf_hash()], &mut [].iter());
            self.tables[TableId::EntryEnds.get_index()].push(&EntryEnd::UNKNOWN);
            self.first_block_rows.push(self.get_table(TableId::Blocks).get_row_count());
            self.epochs = Arc::new(state.epochs().clone());
        }
        assert_eq!(&self.frontier, state.frontier(), "the index differs from the execution");
        self.recent_tree.record_commit();
        self.certificate = Some(commit.certificate.clone());
        self.close_state = state.close_state();
    }

    /// J7: like [`Index::apply_commit`], for blocks that a signed loss commits. `certificate` stays.
    pub fn apply_uncertified(
        &mut self,
        blocks: &[Arc<ExecutedBlock>],
        extents: &[Extent],
        state: &CommittedState,
    ) {
        blocks.iter().zip(extents).for_each(|(block, extent)| self.push_block(block, *extent));
        self.close_state = state.close_state();
    }

    fn push_block(&mut self, block: &ExecutedBlock, extent: Extent) {
        let row = BlockRow::new(extent, block.full_block.id.digest);
        self.tables[TableId::Blocks.get_index()].push(&row);
        self.committed_end = self.committed_end.max(extent.get_end());
        let batch_offsets = locate_batches(&block.full_block, extent.offset);
        let locations: Vec<_> =
            block.full_block.batches.iter().map(|batch| batch.locate_submissions()).collect();
        let mut parent_hashes = block.execution.parent_hashes.iter();
        for (appended, (_, submission)) in
            block.execution.appended.iter().zip(block.iter_appended())
        {
            self.push_submission(
                submission,
                batch_offsets[appended.batch_index],
                &locations[appended.batch_index][appended.submission_index],
                &mut parent_hashes,
            );
        }
    }

    fn push_submission(
        &mut self,
        submission: &Submission,
        batch_offset: LogOffset,
        SubmissionLocation { range, packing }: &SubmissionLocation,
        parent_hashes: &mut Iter<Digest>,
    ) {
        let row = Count(self.get_table(TableId::Submissions).get_row_count());
        let create_stream = || IndexedStream::from_head(StreamHead::EMPTY);
        let (previous_row, jump_row) =
            self.streams.update_or_create(submission.stream(), create_stream, |stream| {
                stream.head = submission.get_next_head();
                stream.chain.push(row)
            });
        let first_position = Count(self.size());
        self.push_leaves(submission.leaf_hashes(), parent_hashes);
        EntryEnd::iter_rows(submission)
            .for_each(|end| self.tables[TableId::EntryEnds.get_index()].push(&end));
        self.tables[TableId::Submissions.get_index()].push(&SubmissionRow {
            extent: Extent {
                offset: batch_offset.advance(range.start),
                length: range.len() as u32,
            },
            packing: *packing,
            member_id: submission.stream().member_id,
            entry_count: submission.entry_count() as u16,
            first_position,
            first_sequence: Count(submission.first_sequence()),
            previous_row,
            jump_row,
        });
    }

    /// Adds leaves before the row of their submission is added. Computes the hashes that `parent_hashes` lacks.
    fn push_leaves(&mut self, leaf_hashes: &[Digest], parent_hashes: &mut Iter<Digest>) {
        let mut get_parent_hash = |left: &Digest, right: &Digest| {
            parent_hashes.next().copied().unwrap_or_else(|| hash_children(left, right))
        };
        for leaf_hash in leaf_hashes {
            if self.size().is_multiple_of(POSITION_STRIDE) {
                let row_count = Count(self.get_table(TableId::Submissions).get_row_count());
                self.tables[TableId::Positions.get_index()].push(&row_count);
            }
            self.frontier.push_subtree_with(
                0,
                *leaf_hash,
                &mut get_parent_hash,
                |subtree, hash| {
                    self.recent_tree.push(subtree, *hash);
                    if subtree.level.is_multiple_of(LEVEL_STRIDE) {
                        self.tables[TableId::Tree { level: subtree.level }.get_index()].push(hash);
                    }
                },
            );
        }
    }

    pub fn is_flush_due(&self) -> bool {
        self.count_unwritten_pages() >= FLUSH_PAGE_COUNT
    }

    pub fn count_unwritten_pages(&self) -> u64 {
        self.tables.iter().map(Table::get_unwritten_page_count).sum()
    }

    pub fn get_unwritten_pages(&self) -> Vec<PageRun> {
        let runs = self.tables.iter().map(Table::get_unwritten_pages);
        runs.filter(|run| !run.pages.is_empty()).collect()
    }

    /// Allows the pages of `run`, from [`Index::get_unwritten_pages`], to leave memory.
    pub fn mark_written(&mut self, run: &PageRun) {
        self.tables[run.table_id.get_index()].mark_written(run.pages.len());
    }
}

#[cfg(test)]
mod tests;
