//! Rebuilds damaged index pages from the log.

use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_types::Epoch;

use super::Ledger;
use super::pacer::{Interruption, StopSignal};
use crate::index::{PageRun, TableId};
use crate::replayer::Replayer;
use crate::snapshot::Snapshot;
use crate::{LogItem, LogScanner, StorageError};

impl Ledger {
    /// Derives the index again up to the last damaged page, from the newest archived snapshot
    /// before the first, or else from the start of the log. Returns false if the log does not get
    /// that far, for example until a damaged block is repaired.
    pub(super) fn rebuild_damaged_pages(&self, stop: &StopSignal) -> Result<bool, Interruption> {
        let mut pending = self.damaged_pages.lock().clone();
        if pending.is_empty() {
            return Ok(true);
        }
        let (log, epochs) = (&self.log, self.get_epochs());
        let genesis = epochs.get_committee(Epoch(0)).expect("the chain starts at genesis");
        let snapshot = Snapshot::find_archived(&log.segments, genesis, |snapshot| {
            pending.iter().all(|(id, page)| snapshot.index.get_page_count(*id) <= *page)
        })?;
        let initial_state = self.get_initial_state();
        let snapshot = snapshot.unwrap_or_else(|| Snapshot::from_initial_state(&initial_state));
        let scanner = LogScanner::new(log.segments.clone(), snapshot.replay_offset);
        let mut replayer = Replayer::new(snapshot, initial_state.tip());
        for item in scanner.stop_at(log.get_durable_end()) {
            stop.sleep(Duration::ZERO)?;
            let LogItem::Record(record) = item? else { continue };
            // Block rows are interchangeable only if both indexes end each epoch at one block.
            let is_consistent = replayer.push_record(&record).is_ok()
                && self.index.read().first_block_rows.starts_with(&replayer.index.first_block_rows);
            if !is_consistent {
                break;
            }
            replayer.flush_pages(|run| self.rewrite_pages(run, &mut pending))?;
            if pending.is_empty() {
                return Ok(true);
            }
        }
        tracing::error!(page_count = pending.len(), "cannot yet rebuild index pages from the log");
        Ok(false)
    }

    /// Writes the pages of `run` that are in `pending`, and removes them from it.
    fn rewrite_pages(
        &self,
        run: &PageRun,
        pending: &mut BTreeSet<(TableId, u64)>,
    ) -> Result<(), StorageError> {
        let (files, id) = (&self.files, run.table_id);
        for (page, content) in (run.first_page..).zip(&run.pages) {
            if pending.remove(&(id, page)) {
                files.write_pages(id, page, std::slice::from_ref(content))?;
                files.sync()?;
                self.status.lock().rebuilt_page_total += 1;
                self.damaged_pages.lock().remove(&(id, page));
                self.remove_completed_repairs();
                tracing::info!(path = ?files.get_path(id, page), page, "rebuilt an index page");
            }
        }
        Ok(())
    }
}
