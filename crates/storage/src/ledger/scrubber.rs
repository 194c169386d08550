//! Finds damage that no read has touched. Each tier has a thread, so a slow archive delays no
//! check of the disk.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Ledger;
use super::archiver::verify_archived_file;
use super::pacer::{Interruption, Pacer, StopSignal};
use crate::archive::{Archive, DEFAULT_MIN_LISTING_PAUSE, STOP_POLL_INTERVAL};
use crate::file::restore_content;
use crate::file_id::{FileId, INDEX_DIRECTORY, LOG_DIRECTORY};
use crate::join::encode_snapshot_file;
use crate::worker::Worker;
use crate::{StorageError, StorageOptions};

/// By default a pass takes this long, at a rate within the two limits.
const LOCAL_PASS_DAYS: u64 = 7;
const ARCHIVE_PASS_DAYS: u64 = 90;
/// A listing of the archive is followed by a pause of this many times its duration.
const LISTING_PAUSE_FACTOR: u32 = 10;
const MIN_DEFAULT_BYTES_PER_SECOND: u64 = 8 << 20;
pub(super) const MAX_DEFAULT_BYTES_PER_SECOND: u64 = 256 << 20;

fn compute_default_rate(total_bytes: u64, pass_days: u64) -> u64 {
    (total_bytes.div_ceil(pass_days * 24 * 3600))
        .clamp(MIN_DEFAULT_BYTES_PER_SECOND, MAX_DEFAULT_BYTES_PER_SECOND)
}

fn compute_progress(pacer: &Pacer, total_bytes: u64) -> f64 {
    (pacer.total_bytes as f64 / total_bytes as f64).min(1.0)
}

/// For the local files of `local_stores`.
pub(super) fn start_scrubbers(
    local_stores: Vec<Arc<Ledger>>,
    options: &StorageOptions,
) -> Result<Vec<Worker<Infallible>>, StorageError> {
    let (rate, pause, mut workers) = (options.scrub_bytes_per_second, options.scrub_pause, vec![]);
    if rate != Some(0) && !local_stores.is_empty() {
        workers.push(Worker::spawn("scrub", crossbeam_channel::bounded(0), move |stop| {
            let stop = StopSignal(stop);
            while scrub_local_files(&local_stores, rate, &stop)
                .and_then(|()| stop.sleep(pause))
                .is_ok()
            {}
        })?);
    }
    Ok(workers)
}

/// Each thread serves all `archives`, of which there is at least one.
pub(super) fn start_archive_scrubbers(
    archives: Vec<Arc<Archive>>,
    options: &StorageOptions,
) -> Result<Vec<Worker<Infallible>>, StorageError> {
    let (rate, pause, mut workers) = (options.scrub_bytes_per_second, options.scrub_pause, vec![]);
    // An export reports no health.
    if !options.refuses_lost_records {
        let min_pause =
            (options.archive.as_ref()).map_or(DEFAULT_MIN_LISTING_PAUSE, |it| it.min_listing_pause);
        workers.push(start_archive_listing(archives.clone(), min_pause)?);
    }
    let rate = options.archive.as_ref().and_then(|archive| archive.scrub_bytes_per_second).or(rate);
    if rate != Some(0) {
        workers.push(Worker::spawn("archive-scrub", crossbeam_channel::bounded(0), move |stop| {
            let stop = StopSignal(stop);
            while scrub_archive(&archives, rate, pause, &stop).is_ok() {}
        })?);
    }
    Ok(workers)
}

/// Runs whatever the scrubber's rate is.
fn start_archive_listing(
    archives: Vec<Arc<Archive>>,
    min_pause: Duration,
) -> Result<Worker<Infallible>, StorageError> {
    Worker::spawn("archive-list", crossbeam_channel::bounded(0), move |stop| {
        let (stop, mut pause) = (StopSignal(stop), min_pause);
        while stop.sleep(pause).is_ok() {
            let start = Instant::now();
            for archive in &archives {
                let listing = archive.start_listing();
                let poll_listing = || {
                    stop.sleep(Duration::ZERO)
                        .ok()
                        .map(|()| listing.poll_result(STOP_POLL_INTERVAL))
                };
                if let Some(Err(error)) = std::iter::from_fn(poll_listing).flatten().next() {
                    tracing::warn!(%error, "cannot list the archive");
                }
            }
            pause = min_pause.max(LISTING_PAUSE_FACTOR * start.elapsed());
        }
    })
}

/// Runs one pass. Reading a damaged file queues it for the archiver to restore.
fn scrub_archive(
    archives: &[Arc<Archive>],
    bytes_per_second: Option<u64>,
    pause: Duration,
    stop: &StopSignal,
) -> Result<(), Interruption> {
    let total_bytes = archives.iter().map(|archive| archive.get_status().archived_bytes).sum();
    let rate = bytes_per_second.unwrap_or(compute_default_rate(total_bytes, ARCHIVE_PASS_DAYS));
    let mut pacer = Pacer::new(rate, Instant::now());
    let mut limit_rate = |byte_count| {
        let progress = compute_progress(&pacer, total_bytes);
        archives.iter().for_each(|archive| archive.status.lock().scrub_progress = progress);
        pacer.limit_rate(byte_count, stop)
    };
    let rotated = archives.iter().cycle().skip(rand::random_range(0..archives.len()));
    let files = rotated.take(archives.len()).flat_map(|archive| {
        archive.get_files().iter_files_from_random().map(move |file| (archive, file))
    });
    for (archive, file) in files {
        // Every object of an unmounted directory would be queued as missing.
        let has_fault =
            |status: crate::ArchiveStatus| status.is_failing || status.damaged_file_count > 0;
        while has_fault(archive.get_status()) && archive.check_owner().is_err() {
            stop.sleep(pause)?;
        }
        // During an outage the next file would fail too, so the pass waits for this one.
        while let Err(Interruption::Failed(error)) =
            verify_archived_file(archive, file, stop, &mut limit_rate)
        {
            tracing::warn!(%error, "the scrubber cannot read the archive");
            stop.sleep(pause)?;
        }
        stop.sleep(Duration::ZERO)?;
    }
    for mut status in archives.iter().map(|archive| archive.status.lock()) {
        (status.scrub_pass_total, status.scrub_progress) = (status.scrub_pass_total + 1, 1.0);
    }
    stop.sleep(pause)
}

/// Runs one pass over `stores`, from a random one. Fails only with [`Interruption::Stopped`].
fn scrub_local_files(
    stores: &[Arc<Ledger>],
    bytes_per_second: Option<u64>,
    stop: &StopSignal,
) -> Result<(), Interruption> {
    let (mut files, mut total_bytes) = (Vec::new(), 0);
    for ledger in stores.iter().cycle().skip(rand::random_range(0..stores.len())).take(stores.len())
    {
        let scrubber = Scrubber { ledger };
        scrubber.check_retained_files()?;
        total_bytes += ledger.envelopes.count_run_bytes() + ledger.keys.count_run_bytes();
        for file in scrubber.skip_failure(scrubber.list_files())?.unwrap_or_default() {
            total_bytes += ledger.tiers().find_local_bytes(file).ok().flatten().unwrap_or(0);
            files.push((ledger, file));
        }
    }
    let rate = bytes_per_second.unwrap_or(compute_default_rate(total_bytes, LOCAL_PASS_DAYS));
    let mut pacer = Pacer::new(rate, Instant::now());
    // A node reports the sum of its stores' rates, and the lowest of their progress ratios.
    stores[0].status.lock().scrub_bytes_per_second = rate;
    let mut limit_rate = |ledger: &Ledger, byte_count: usize| {
        let duration = pacer.record_read(byte_count, Instant::now());
        ledger.status.lock().scrubbed_bytes_total += byte_count as u64;
        let progress = compute_progress(&pacer, total_bytes);
        stores.iter().for_each(|store| store.status.lock().scrub_progress = progress);
        duration.map_or(Ok(()), |duration| stop.sleep(duration))
    };
    for (ledger, file) in files.into_iter().filter(|(it, file)| !it.tiers().is_evicted(*file)) {
        let result = ledger.check_file(file, &mut |bytes| limit_rate(ledger, bytes.len()));
        Scrubber { ledger }.skip_failure(result)?;
    }
    for ledger in stores {
        let result = ledger.envelopes.scrub_runs(|byte_count| limit_rate(ledger, byte_count));
        Scrubber { ledger }.skip_failure(result)?;
        let result = ledger.keys.scrub_runs(|byte_count| limit_rate(ledger, byte_count));
        Scrubber { ledger }.skip_failure(result)?;
    }
    for mut status in stores.iter().map(|store| store.status.lock()) {
        (status.scrub_pass_total, status.scrub_progress) = (status.scrub_pass_total + 1, 1.0);
    }
    Ok(())
}

/// Checks the local files of one store.
struct Scrubber<'ledger> {
    ledger: &'ledger Ledger,
}

impl Scrubber<'_> {
    /// Restores the evidence files and the copies of the join snapshot, whose content is in memory.
    fn check_retained_files(&self) -> Result<(), Interruption> {
        let check_file = |path: &Path, bytes: &[u8]| {
            let was_damaged =
                self.skip_failure(restore_content(path, bytes).map_err(Into::into))?;
            self.ledger.status.lock().found_damage_total += u64::from(was_damaged == Some(true));
            Ok(())
        };
        let evidence_files = self.ledger.evidence_files.lock().clone();
        evidence_files.iter().try_for_each(|(path, bytes)| check_file(path, bytes))?;
        let Some(history) = &self.ledger.history else { return Ok(()) };
        let bytes = encode_snapshot_file(&history.snapshot);
        self.ledger.tiers().list_snapshot_paths().try_for_each(|path| check_file(&path, &bytes))
    }

    /// The files that should be local. The tables come first, because a segment's repair uses them.
    /// The segments start at a random one, so that frequent restarts leave no part unchecked.
    fn list_files(&self) -> Result<Vec<FileId>, Interruption> {
        let mut expected = self.ledger.list_expected_files();
        let tiers = self.ledger.tiers();
        let archived = tiers.get_archived_files();
        let mut files =
            [tiers.list_local(INDEX_DIRECTORY)?, tiers.list_local(LOG_DIRECTORY)?].concat();
        files.retain(|file| expected.contains(*file) && archived.contains(*file));
        expected.remove_all(&archived);
        files.extend(expected.iter_files());
        files.sort_by_key(|file| (file.as_segment(), *file));
        let table_count = files.partition_point(|file| file.as_segment().is_none());
        let segments = &mut files[table_count..];
        segments.rotate_left(rand::random_range(0..=segments.len()));
        Ok(files)
    }

    /// One file that cannot be checked must not keep the others from being checked.
    fn skip_failure<T>(&self, result: Result<T, Interruption>) -> Result<Option<T>, Interruption> {
        match result {
            Err(Interruption::Failed(error)) => {
                tracing::error!(%error, "the scrubber skips a file until its next pass");
                self.ledger.status.lock().scrub_error_total += 1;
                Ok(None)
            }
            result => result.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::pacer::BACKGROUND_READ_BYTES;

    #[test]
    fn the_default_rate_finishes_a_large_ledger_in_a_week_although_reads_take_time() {
        let get_rate = |bytes| compute_default_rate(bytes, LOCAL_PASS_DAYS);
        assert_eq!((get_rate(1 << 30), get_rate(1 << 50)), (8 << 20, 256 << 20));

        let (total_bytes, start) = (50_000_000_000_000, Instant::now());
        let (mut pacer, mut now) = (Pacer::new(get_rate(total_bytes), start), start);
        for _ in 0..1000 {
            now += Duration::from_millis(2);
            now += pacer.record_read(BACKGROUND_READ_BYTES, now).unwrap();
        }
        let fraction = compute_progress(&pacer, total_bytes);
        let pass_days = (now - start).as_secs_f64() / fraction / 86_400.0;
        assert!((6.99..7.01).contains(&pass_days), "{pass_days}");
    }
}
