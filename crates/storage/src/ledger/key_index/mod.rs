//! The index of idempotency keys: the last position of each key of the retention period.
//!
//! New keys are in a [`memtable`], and older ones in sorted [`run`]s, which one [`filter`] covers. So a new key
//! costs two probes of memory, however many keys and runs there are. It is derived from the log: a crash,
//! damage, a join, an upgrade and the deletion of expired keys all leave a *gap*. A key whose last use may be in a
//! gap has the outcome [`KeyOutcome::Unknown`].

mod backfill;
mod compaction;
mod filter;
mod flush;
#[cfg(any(test, feature = "fixtures"))]
pub(super) mod generated;
mod lookup;
mod lost_keys;
mod memtable;
mod retention;
mod run;
mod state;
#[cfg(test)]
mod tests;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::bounded;

use self::backfill::Backfill;
use self::compaction::Compaction;
pub use self::lookup::KeyOutcome;
pub(super) use self::state::KeyIndex;
use super::Ledger;
use super::pacer::{Interruption, StopSignal};
use crate::StorageError;
use crate::worker::{Worker, lower_thread_priority, split_long_reads};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After a failure, which may be that of an unreachable archive.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Calls `step` until `stop`, without a pause while it returns true. No failure stops the node.
fn repeat_step(
    ledger: &Ledger,
    stop: &StopSignal,
    mut step: impl FnMut() -> Result<bool, Interruption>,
) {
    let mut delay = Duration::ZERO;
    while stop.sleep(delay).is_ok() {
        delay = match ledger.keys.backlog.get_format().find_start().map(|_| step()) {
            Some(Ok(true) | Err(Interruption::Stopped)) => Duration::ZERO,
            Some(Ok(false)) | None => POLL_INTERVAL,
            Some(Err(Interruption::Failed(error))) => {
                tracing::debug!(%error, "cannot update the key index yet");
                RETRY_INTERVAL
            }
        };
    }
}

/// Each job has a thread, because the last two may wait for the archive, and a merge may take a minute.
pub(super) fn start_key_workers(
    ledger: &Arc<Ledger>,
    flush_interval: Duration,
) -> Result<Vec<Worker<Infallible>>, StorageError> {
    type Job = fn(&Ledger, &StopSignal, Duration);
    let jobs: [(&str, Job); 4] = [
        // It keeps its priority, because lookups wait while it inserts into the filter.
        ("key-flush", |ledger, stop, flush_interval| {
            repeat_step(ledger, stop, || Ok(ledger.load_or_flush_keys(flush_interval)?));
            // The log gets no further certificate.
            ledger.save_key_index(Duration::ZERO);
        }),
        ("key-compaction", |ledger, stop, _| {
            lower_thread_priority();
            let mut compaction = Compaction::default();
            repeat_step(ledger, stop, || compaction.compact_index(ledger, stop));
        }),
        // It keeps its priority too, because keyed appends wait until it has filled the gaps.
        ("key-backfill", |ledger, stop, _| {
            split_long_reads();
            let mut backfill = Backfill::default();
            repeat_step(ledger, stop, || Ok(backfill.fill_gap(ledger)?));
        }),
        ("key-retention", |ledger, stop, _| {
            repeat_step(ledger, stop, || {
                let is_loaded = ledger.keys.tables.read().seed.is_some();
                let result = if is_loaded { ledger.update_retention() } else { Ok(()) };
                ledger.update_lost_keys()?;
                match result {
                    Ok(()) | Err(StorageError::IncompleteTimeIndex) => Ok(false),
                    Err(error) => Err(error.into()),
                }
            });
        }),
    ];
    let start_job = |(name, job): (&'static str, Job)| {
        let ledger = ledger.clone();
        Worker::spawn(name, bounded(0), move |stop| job(&ledger, &StopSignal(stop), flush_interval))
    };
    jobs.into_iter().map(start_job).collect()
}
