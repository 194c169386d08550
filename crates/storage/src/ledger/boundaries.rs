//! J6: the boundaries of the ranges that a stopped node lacks, for its report.

use std::ops::Range;

use nuvale_execution::{
    BlockKey, Boundary, BoundaryProof, CommittedState, HistoryReport, JoinSnapshot,
};
use nuvale_types::merkle::{Frontier, SubtreeSource};
use nuvale_types::{BlockRef, Epoch, Height};

use super::Ledger;
use crate::StorageError;

impl Ledger {
    /// `missing_blocks` are ascending and disjoint, and `state` is the committed one. A boundary that is
    /// unreadable too is left out, so a loss then extends to the next one.
    pub fn build_history_report(
        &self,
        missing_blocks: Vec<Range<BlockKey>>,
        state: &CommittedState,
    ) -> HistoryReport {
        let mut boundaries = Vec::new();
        for blocks in &missing_blocks {
            let before = self.find_block_before(blocks.start);
            boundaries.extend(before.map(|(epoch, block)| self.build_boundary(epoch, block)));
            boundaries.extend(self.find_resume_snapshot(blocks).map(|it| self.build_resume(&it)));
        }
        boundaries.push(match missing_blocks.is_empty() {
            true => self.build_boundary(state.committee().epoch(), state.tip()),
            false => self.build_resume(&JoinSnapshot::from_state(state.clone())),
        });
        HistoryReport { missing_blocks, boundaries, has_unread_blocks: false }
    }

    /// The parent of `first_missing`. Only a certificate can end an epoch, so the result precedes the block
    /// with the epoch's last leaf.
    fn find_block_before(&self, (epoch, height): BlockKey) -> Option<(Epoch, BlockRef)> {
        let epochs = self.get_epochs();
        let end = epochs.get_committee(epoch.next()).ok().map(|it| it.genesis_block().checkpoint);
        let read_header = |height| self.read_header(epoch, Height(height)).ok().flatten();
        let mut headers = (1..height.0).rev().map_while(read_header);
        headers.find(|it| Some(it.checkpoint) != end).map(|header| (epoch, header.compute_ref()))
    }

    /// The first snapshot that is stored or can be derived at or after the last of `missing`.
    fn find_resume_snapshot(&self, missing: &Range<BlockKey>) -> Option<JoinSnapshot> {
        let (epoch, height) = missing.end;
        let last_missing = (epoch, Height(height.0 - 1));
        let mut stored = self.iter_stores().filter_map(|it| Some(&it.history.as_ref()?.snapshot));
        if let Some(snapshot) = stored.find(|it| it.state().get_epoch_and_height() == last_missing)
        {
            return Some(snapshot.clone());
        }
        (self.derive_snapshot_before(self.find_block_after_damage(last_missing)?))
            .inspect_err(|error| tracing::warn!(%error, "cannot derive a snapshot after damage"))
            .ok()
    }

    fn build_resume(&self, snapshot: &JoinSnapshot) -> Boundary {
        let state = snapshot.state();
        let boundary = self.build_boundary(state.committee().epoch(), state.tip());
        Boundary { snapshot: Some(snapshot.clone().without_key_window().encode()), ..boundary }
    }

    /// Uses the newest certificate for which no gap has the hashes.
    fn build_boundary(&self, epoch: Epoch, block: BlockRef) -> Boundary {
        let size = block.checkpoint.size;
        let proof = self.iter_stores().find_map(|store| store.prove_prefix(size).ok().flatten());
        let mut histories = self.iter_stores().filter_map(|store| store.history.as_ref());
        let is_attested = !histories.any(|it| it.is_boundary_unconfirmed((epoch, block.height)));
        Boundary { epoch, block, is_attested, snapshot: None, proof }
    }

    fn prove_prefix(&self, size: u64) -> Result<Option<BoundaryProof>, StorageError> {
        let Some(certificate) = self.get_certificate().filter(|it| it.checkpoint().size >= size)
        else {
            return Ok(None);
        };
        let reader = self.get_reader();
        Ok(Some(BoundaryProof {
            frontier: Frontier::from_hashes(size, reader.get_range_hashes(0..size)?)
                .expect("there is one hash for each subtree"),
            subtree_hashes: reader.get_range_hashes(size..certificate.checkpoint().size)?,
            certificate: certificate.as_shared().clone(),
        }))
    }
}
