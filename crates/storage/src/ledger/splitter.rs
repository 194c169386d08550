//! Splits the tables of version 0.1.0 while the node runs, so that an upgrade does not wait for it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Ledger;
use super::pacer::{Interruption, Pacer, StopSignal};
use crate::StorageError;
use crate::file::PAGE_BYTES;
use crate::index::UnsplitTable;
use crate::worker::{Worker, lower_thread_priority};

/// Takes about 5 hours for the index of one month.
const SPLIT_BYTES_PER_SECOND: u64 = 32 << 20;
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(60);

fn count_unsplit_bytes(tables: &[UnsplitTable]) -> u64 {
    tables.iter().map(|table| table.get_page_count() * PAGE_BYTES as u64).sum()
}

pub(super) fn start_splitter(
    ledger: Arc<Ledger>,
) -> Option<Result<Worker<Infallible>, StorageError>> {
    (count_unsplit_bytes(&ledger.files.unsplit_tables) > 0).then(|| {
        Worker::spawn("index-split", crossbeam_channel::bounded(0), move |stop| {
            lower_thread_priority();
            split_tables(&ledger.files.unsplit_tables, &StopSignal(stop)).ok();
        })
    })
}

/// Fails only with [`Interruption::Stopped`].
fn split_tables(tables: &[UnsplitTable], stop: &StopSignal) -> Result<(), Interruption> {
    let mut pacer = Pacer::new(SPLIT_BYTES_PER_SECOND, Instant::now());
    let mut next_log_time = Instant::now();
    while let Some(table) = tables.iter().find(|table| table.get_page_count() > 0) {
        if Instant::now() >= next_log_time {
            next_log_time = Instant::now() + PROGRESS_LOG_INTERVAL;
            let remaining_bytes = count_unsplit_bytes(tables);
            tracing::info!(remaining_bytes, "splitting the index tables in the background");
        }
        match table.move_last_file(|byte_count| pacer.limit_rate(byte_count, stop)) {
            Err(Interruption::Failed(error)) => {
                tracing::warn!(%error, "cannot split an index table yet");
                stop.sleep(RETRY_INTERVAL)?;
            }
            result => result?,
        }
    }
    tracing::info!("the index tables are split");
    Ok(())
}
