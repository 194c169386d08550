use std::sync::Arc;

use nuvale_execution::{FullBlock, LogRecord, Replay};
use nuvale_types::{BlockRef, VerifyError};

use crate::index::{Index, IndexFiles, PageRun};
use crate::log::Catalog;
use crate::snapshot::{Snapshot, SnapshotBounds, SnapshotWriter, estimate_replay_cost};
use crate::{RawRecord, RecordKind, StorageError, StoredBlock};

const MISORDERED_BLOCK: VerifyError =
    VerifyError::InvalidBlock("a committed block precedes its parent in the log");

/// Derives the committed state and the index from log records.
pub(crate) struct Replayer {
    pub replay: Replay,
    pub index: Index,
    pub catalog: Catalog,
    /// Of the commits since the snapshot.
    pub replay_cost: u64,
}

impl Replayer {
    /// `initial_tip` is the block that the log continues.
    pub fn new(snapshot: Snapshot, initial_tip: BlockRef) -> Self {
        let index = Index::new(snapshot.index, &snapshot.state, initial_tip);
        let catalog = Catalog::new(snapshot.last_votes)
            .with_committed_tip(snapshot.state.get_epoch_and_height(), index.committed_end);
        let mut replay = Replay::new(snapshot.state);
        for proof in catalog.last_votes.get_proofs() {
            // This fails only for a vote of a later epoch, whose record is then still to come.
            replay.push_record(LogRecord::LastVote(proof.clone())).ok();
        }
        Self { replay, index, catalog, replay_cost: 0 }
    }

    /// After an error the state is no longer that of any prefix of the log.
    pub fn push_record(&mut self, raw_record: &RawRecord) -> Result<(), VerifyError> {
        let Some(record) = self.decode_record(raw_record)? else { return Ok(()) };
        self.catalog.insert(&record, raw_record.extent);
        self.apply_record(record)
    }

    /// For a certificate that the log may lack, or a record that is in the catalog.
    pub fn apply_record(&mut self, record: LogRecord) -> Result<(), VerifyError> {
        if let Some(commit) = self.replay.push_record(record)? {
            if commit.blocks.iter().any(|block| self.catalog.precedes_parent(&block.full_block)) {
                return Err(MISORDERED_BLOCK);
            }
            let extents = self.catalog.apply_commit(&commit, self.replay.state());
            self.index.apply_commit(&commit, &extents, self.replay.state());
            self.replay_cost += estimate_replay_cost(&commit);
        }
        Ok(())
    }

    /// Leaves out the batches of a block at a committed height, since it is never executed.
    fn decode_record(&self, record: &RawRecord) -> Result<Option<LogRecord>, VerifyError> {
        if record.kind != RecordKind::Block {
            return record.decode();
        }
        let (stored, state) = (StoredBlock::decode(record.body.clone())?, self.replay.state());
        let (header, epoch) = (stored.block.header, state.committee().epoch());
        let block = if (header.epoch, header.height) > (epoch, state.tip().height) {
            stored.hash_batches()?
        } else {
            FullBlock { id: header.compute_id(), block: stored.block, batches: Vec::new() }
        };
        Ok(Some(LogRecord::Block(Arc::new(block))))
    }

    /// The records so far and their index pages must be durable.
    pub fn write_snapshot(
        &mut self,
        files: &IndexFiles,
        writer: &mut SnapshotWriter,
    ) -> Result<SnapshotBounds, StorageError> {
        let state = self.replay.state().clone();
        let snapshot = Snapshot::new(self.index.capture_state(), &self.catalog, state);
        writer.write_snapshot(files, &snapshot)?;
        self.replay_cost = 0;
        Ok(snapshot.get_bounds())
    }

    /// Passes the new full pages of the index to `write`, and lets them leave memory.
    pub fn flush_pages(
        &mut self,
        mut write: impl FnMut(&PageRun) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        for run in self.index.get_unwritten_pages() {
            write(&run)?;
            self.index.mark_written(&run);
        }
        Ok(())
    }
}
