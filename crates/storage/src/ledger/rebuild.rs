//! Rebuilds damaged index pages from the log.

use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_execution::LogRecord;

use super::Ledger;
use super::pacer::{Interruption, StopSignal};
use crate::file_id::FileId;
use crate::index::{PageRun, TableId};
use crate::replayer::Replayer;
use crate::snapshot::Snapshot;
use crate::{LogItem, LogScanner, StorageError, file};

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
        let snapshot = Snapshot::find_archived(&log.segments, &epochs, |snapshot| {
            pending.iter().all(|(id, page)| snapshot.index.get_page_count(*id) <= *page)
        })?;
        let initial_state = self.get_initial_state();
        let snapshot = snapshot.unwrap_or_else(|| Snapshot::from_initial_state(&initial_state));
        let scanner = LogScanner::new(log.segments.clone(), snapshot.replay_offset);
        let mut replayer = Replayer::new(snapshot, initial_state.tip());
        let (certificate, durable_end) = (self.get_certificate(), log.get_durable_end());
        for item in scanner.stop_at(durable_end).with_durable_end(durable_end) {
            stop.sleep(Duration::ZERO)?;
            let is_valid = match item? {
                LogItem::Record(record) => replayer.push_record(&record).is_ok(),
                LogItem::Damage(damage) => {
                    self.store_damaged_segment(damage.start.segment)?;
                    continue;
                }
                LogItem::TornTail(_) => unreachable!("the scanned bytes are durable"),
            };
            if !is_valid || !self.rewrite_replayed_pages(&mut replayer, &mut pending)? {
                return Ok(false);
            }
            if pending.is_empty() {
                return Ok(true);
            }
        }
        // The log lacks the last certificate if only a snapshot has it, or a repair has replaced it.
        if let Some(certificate) = certificate
            && replayer
                .apply_record(LogRecord::Certificate(certificate.as_shared().clone()))
                .is_ok()
        {
            self.rewrite_replayed_pages(&mut replayer, &mut pending)?;
        }
        Ok(pending.is_empty())
    }

    /// Returns false unless both indexes end each epoch at one block, which makes their rows equal.
    fn rewrite_replayed_pages(
        &self,
        replayer: &mut Replayer,
        pending: &mut BTreeSet<(TableId, u64)>,
    ) -> Result<bool, StorageError> {
        if !self.index.read().first_block_rows.starts_with(&replayer.index.first_block_rows) {
            return Ok(false);
        }
        replayer.flush_pages(|run| self.rewrite_pages(run, pending)).map(|()| true)
    }

    /// Writes the pages of `run` that are in `pending`, and removes them from it.
    pub(super) fn rewrite_pages(
        &self,
        run: &PageRun,
        pending: &mut BTreeSet<(TableId, u64)>,
    ) -> Result<(), StorageError> {
        let (files, id) = (&self.files, run.table_id);
        for (page, content) in (run.first_page..).zip(&run.pages) {
            if pending.remove(&(id, page)) {
                file::create_directory(&files.directory)?;
                files.write_pages(id, page, std::slice::from_ref(content))?;
                files.sync()?;
                if !self.tiers().is_evicted(FileId::from_page(id, page))
                    && files.read_pages(id, page..page + 1)?.contains(&None)
                {
                    return Err(self.report_damaged_page(id, page));
                }
                self.status.lock().rebuilt_page_total += 1;
                self.damaged_pages.lock().remove(&(id, page));
                self.remove_completed_repairs()?;
                tracing::info!(path = ?files.get_path(id, page), page, "rebuilt an index page");
            }
        }
        Ok(())
    }
}
