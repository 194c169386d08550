//! R5: a node that is short of disk space waits for it, instead of stopping.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::error::IoContext;
use crate::file::PAGE_BYTES;
use crate::{PageIo, StorageError, StorageOptions};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The index grows with the log, so a measurement is also outdated once the log has written this much.
const MEASUREMENT_INTERVAL_BYTES: u64 = 1 << 20;
/// The log leaves this much for the tables, snapshots, evidence and the archive's manifest.
const RESERVED_BYTES: u64 = 512 << 20;
/// The index leaves the reserve divided by this, because the archiver must write its manifest to free space.
const ARCHIVER_SHARE_DIVISOR: u64 = 16;
/// Holds the free space at which the log resumes, and what the archiver cannot free: two segments, and the
/// last 192 blocks of at most 8 MiB. A smaller disk has a proportionally smaller reserve.
const MIN_ARCHIVING_DISK_BYTES: u64 = 4 << 30;

#[derive(Clone, Copy, Debug)]
pub struct DiskUsage {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

/// For a write that can be left out, or that a thread repeats later.
pub(crate) fn ignore_full_disk(result: Result<(), StorageError>) -> Result<(), StorageError> {
    match result {
        Err(error) if error.is_out_of_space() => Ok(()),
        result => result,
    }
}

/// The last measurement for the log.
struct WriteBudget {
    measured_at: Instant,
    available_bytes: u64,
    written_bytes: u64,
}

/// The free space of a data directory's file system.
pub struct DiskSpace {
    pub(crate) directory: PathBuf,
    io: Arc<dyn PageIo>,
    /// The bytes that the log's files hold beyond its end. The log can use them, and nothing else can.
    pub(crate) measure_preallocated_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    /// The index pages that are only in memory. They count as used.
    unwritten_index_bytes: AtomicU64,
    write_budget: Mutex<WriteBudget>,
    waiting_count: AtomicUsize,
    /// At the last call of [`DiskSpace::check_reserve`].
    lacks_reserve: AtomicBool,
    is_closed: AtomicBool,
}

impl DiskSpace {
    pub(crate) fn new(directory: &Path, options: &StorageOptions) -> Self {
        Self {
            directory: directory.into(),
            io: options.page_io.clone(),
            measure_preallocated_bytes: Box::new(|| 0),
            unwritten_index_bytes: AtomicU64::new(0),
            write_budget: Mutex::new(WriteBudget {
                measured_at: Instant::now(),
                available_bytes: 0,
                written_bytes: 0,
            }),
            waiting_count: AtomicUsize::new(0),
            lacks_reserve: AtomicBool::new(false),
            is_closed: AtomicBool::new(false),
        }
    }

    /// Whether a write is waiting for space, or the next one would.
    pub fn is_exhausted(&self) -> bool {
        self.waiting_count.load(Ordering::Relaxed) > 0 || self.lacks_reserve.load(Ordering::Relaxed)
    }

    /// Call it periodically, so that a full disk shows while nothing is written.
    pub fn check_reserve(&self) {
        self.lacks_reserve.store(self.measure_log_budget(1).is_none(), Ordering::Relaxed);
    }

    /// Fails on a disk that can stay full although its archive works.
    pub fn check_capacity_for_archive(&self) -> Result<(), StorageError> {
        let total_bytes = self.io.measure_usage(&self.directory).map_or(0, |it| it.total_bytes);
        if !(1..MIN_ARCHIVING_DISK_BYTES).contains(&total_bytes) {
            return Ok(());
        }
        Err(StorageError::InvalidOption(format!(
            "the file system of {} has {total_bytes} bytes, and [archive] needs at least \
             {MIN_ARCHIVING_DISK_BYTES}: enlarge it",
            self.directory.display()
        )))
    }

    /// Repeats `write`, which must be idempotent, for as long as it fails for lack of space.
    pub fn retry_write<T>(
        &self,
        mut write: impl FnMut() -> Result<T, StorageError>,
    ) -> Result<T, StorageError> {
        let mut result = write();
        let Some(error) = result.as_ref().err().filter(|error| error.is_out_of_space()) else {
            return result;
        };
        tracing::error!(%error, "the disk is full: writes wait for space, and reads continue");
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        while result.as_ref().is_err_and(StorageError::is_out_of_space)
            && !self.is_closed.load(Ordering::Relaxed)
        {
            std::thread::sleep(POLL_INTERVAL);
            result = write();
        }
        self.waiting_count.fetch_sub(1, Ordering::Relaxed);
        result.inspect(|_| tracing::info!("the disk has space again: writes continue"))
    }

    /// Blocks the log while less than the reserve is free, and then until twice the reserve is, so
    /// that a node does not alternate between voting and waiting.
    /// Returns how many bytes the log may take before the next call.
    pub(crate) fn wait_for_reserve(&self) -> Result<u64, StorageError> {
        let mut budget = self.write_budget.lock();
        if budget.measured_at.elapsed() < POLL_INTERVAL
            && budget.written_bytes < budget.available_bytes.min(MEASUREMENT_INTERVAL_BYTES)
        {
            return Ok(budget.available_bytes - budget.written_bytes);
        }
        let mut reserve_count = 1;
        self.retry_write(|| {
            let budget = self.measure_log_budget(std::mem::replace(&mut reserve_count, 2));
            budget.ok_or(ErrorKind::StorageFull).context("keep a reserve in", &self.directory)
        })?;
        let available_bytes = self.measure_log_budget(1).unwrap_or(0);
        *budget = WriteBudget { measured_at: Instant::now(), available_bytes, written_bytes: 0 };
        Ok(available_bytes)
    }

    /// How much the log can write and leave `reserve_count` times the reserve, unless that is already missing.
    fn measure_log_budget(&self, reserve_count: u64) -> Option<u64> {
        // In this order, a concurrent preallocation does not count twice.
        let preallocated_bytes = (self.measure_preallocated_bytes)();
        let unwritten_index_bytes = self.unwritten_index_bytes.load(Ordering::Relaxed);
        let Some(spare_bytes) = self.find_spare_bytes(reserve_count) else { return Some(u64::MAX) };
        preallocated_bytes.checked_add_signed(spare_bytes)?.checked_sub(unwritten_index_bytes)
    }

    /// Fails like a full disk if `page_count` index pages would take the archiver's share of the reserve.
    pub(crate) fn check_archiver_share(&self, page_count: usize) -> Result<(), StorageError> {
        let Some((free_bytes, reserved_bytes)) = self.measure_free_and_reserved_bytes() else {
            return Ok(());
        };
        if free_bytes >= (page_count * PAGE_BYTES) as u64 + reserved_bytes / ARCHIVER_SHARE_DIVISOR
        {
            return Ok(());
        }
        Err(ErrorKind::StorageFull)
            .context("keep space for the archive's manifest in", &self.directory)
    }

    pub(crate) fn set_unwritten_page_count(&self, page_count: u64) {
        self.unwritten_index_bytes.store(page_count * PAGE_BYTES as u64, Ordering::Relaxed);
    }

    /// Records a write of the log, and returns the rest of its budget.
    pub(crate) fn consume_budget(&self, written_bytes: u64) -> u64 {
        let mut budget = self.write_budget.lock();
        budget.written_bytes += written_bytes;
        budget.available_bytes.saturating_sub(budget.written_bytes)
    }

    /// How much must be deleted to have `reserve_count` times the reserve free.
    pub(crate) fn measure_shortfall_bytes(&self, reserve_count: u64) -> u64 {
        self.measure_spare_bytes(reserve_count).min(0).unsigned_abs()
    }

    /// How much is free beyond `reserve_count` times the reserve.
    pub(crate) fn measure_spare_bytes(&self, reserve_count: u64) -> i64 {
        // Without a measurement, a failed write still shows that the disk is full.
        self.find_spare_bytes(reserve_count).unwrap_or(0)
    }

    pub(crate) fn find_spare_bytes(&self, reserve_count: u64) -> Option<i64> {
        let (free_bytes, reserved_bytes) = self.measure_free_and_reserved_bytes()?;
        Some(free_bytes.checked_signed_diff(reserve_count * reserved_bytes).unwrap_or(i64::MAX))
    }

    fn measure_free_and_reserved_bytes(&self) -> Option<(u64, u64)> {
        let usage = self.io.measure_usage(&self.directory).ok().filter(|it| it.total_bytes > 0)?;
        let reserved_bytes = RESERVED_BYTES * usage.total_bytes.min(MIN_ARCHIVING_DISK_BYTES)
            / MIN_ARCHIVING_DISK_BYTES;
        Some((usage.free_bytes, reserved_bytes))
    }

    /// Makes waiting writes fail, so that their threads can be joined.
    pub(crate) fn cancel_waits(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }
}
