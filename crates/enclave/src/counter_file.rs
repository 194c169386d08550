//! The counter on disk: two slots that are overwritten in turn, and then a ring of the counters that
//! came with an attachment (E8). No write touches the newest counter, so a torn one leaves it intact.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use nuvale_types::{Digest, LedgerId, PublicKey, generate_random_bytes};
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

use crate::counter_record::{
    Content, Owner, PAGE_BYTES, RING_START, Record, SLOT_COUNT, get_record_bytes,
};
use crate::record_buffer::RecordBuffer;
use crate::{Counter, MAX_ATTACHMENT_BYTES, RETAINED_ATTACHMENT_BYTES};

pub(crate) const FILE_NAME: &str = "counter";
/// The file grows by this many zeros at a time, so that few writes change file system metadata, and
/// none does once the ring has wrapped.
const GROWTH_BYTES: usize = 512 << 10;
/// Besides what it retains, the ring has room for the record being written and for an unused end.
const RING_END: usize =
    RING_START + RETAINED_ATTACHMENT_BYTES + 2 * get_record_bytes(MAX_ATTACHMENT_BYTES);
/// The enclave of a killed host can take a moment to exit and release the lock.
const LOCK_ATTEMPT_COUNT: u32 = 100;
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the newest intact counter in `directory` and the attachments, oldest first. It neither
/// locks nor changes the file.
pub fn read_counter(directory: &Path) -> io::Result<Option<(Counter, Vec<Vec<u8>>)>> {
    let bytes = fs::read(directory.join(FILE_NAME))?;
    Ok(Content::decode(&bytes).map(|content| (content.newest.counter, content.copy_attachments())))
}

/// Creates the counter of a key that has never signed (R2). Fails if `directory` has a counter.
pub fn create_counter(directory: &Path, key: PublicKey) -> io::Result<()> {
    let mut file = CounterFile::open(directory)?;
    if file.stored.is_some() {
        return Err(io::Error::new(
            io::ErrorKind::AlreadyExists,
            format!("{} already has a counter", directory.display()),
        ));
    }
    file.write_slot((Counter::default(), Owner::new(key, LedgerId::ZERO)))
}

/// Calls `replace_key`, which durably installs `key`, which has never signed, and then gives it
/// a fresh counter (R2). Fails before the call if an enclave is using `directory`.
pub fn reset_counter(
    directory: &Path,
    key: PublicKey,
    replace_key: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let mut file = CounterFile::open(directory)?;
    replace_key()?;
    // A damaged slot must not bring the previous key's counter back.
    file.write_slot((Counter::default(), Owner::new(key, LedgerId::ZERO)))?;
    file.write_slot((Counter::default(), Owner::new(key, LedgerId::ZERO)))
}

/// Aligned for direct I/O.
#[repr(align(4096))]
struct Slot([u8; PAGE_BYTES]);

pub(crate) struct CounterFile {
    writer: File,
    /// Of the counter, and of an unreadable predecessor that another process may be waiting for.
    locks: Vec<File>,
    /// The newest durable counter.
    pub stored: Option<(Counter, Owner)>,
    secret: Digest,
    write_count: u64,
    next_slot_index: usize,
    /// The slots that are damaged or of the first format, and so lack the secret.
    stale_slot_count: usize,
    ring_offset: usize,
    file_bytes: usize,
    /// A later write would store the vote of the failed one without its attachment.
    has_failed: bool,
}

impl CounterFile {
    /// Locks the file, creating it if needed.
    pub(crate) fn open(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let path = directory.join(FILE_NAME);
        let mut lock = OpenOptions::new()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open(&path)?;
        acquire_lock(&lock, &path)?;
        let mut bytes = Vec::new();
        if let Err(error) = lock.read_to_end(&mut bytes).or_else(|_| lock.read_to_end(&mut bytes)) {
            return Self::replace_unreadable(directory, lock, error);
        }
        // Reserves the ring's space, so that a full disk fails no vote. Not every file system can.
        fallocate(&lock, FallocateFlags::KEEP_SIZE, 0, (RING_END + GROWTH_BYTES) as u64).ok();
        // A killed predecessor may have left its last write in the page cache.
        lock.sync_all()?;
        for directory in path.canonicalize()?.ancestors().skip(1).take(2) {
            File::open(directory)?.sync_all()?;
        }

        let open = |flags: OFlags| {
            OpenOptions::new().write(true).custom_flags(flags.bits() as i32).open(&path)
        };
        // Some file systems refuse O_DIRECT. O_DSYNC alone is as durable, and slower.
        let writer = open(OFlags::DSYNC | OFlags::DIRECT).or_else(|_| open(OFlags::DSYNC))?;
        let content = Content::decode(&bytes);
        let content = content.as_ref();
        let secret = content.map(|it| it.newest.secret).filter(|secret| *secret != Digest::ZERO);
        Ok(Self {
            writer,
            locks: vec![lock],
            stored: content.map(|it| (it.newest.counter, it.newest.owner)),
            secret: secret.unwrap_or_else(|| Digest(generate_random_bytes())),
            write_count: content.map_or(0, |it| it.write_count),
            next_slot_index: content.map_or(0, |it| (it.newest_slot_index + 1) % SLOT_COUNT),
            stale_slot_count: content.map_or(SLOT_COUNT, |it| it.stale_slot_count),
            ring_offset: content.map_or(RING_START, |it| it.ring_offset),
            file_bytes: bytes.len(),
            has_failed: false,
        })
    }

    /// R2: the unreadable page may have the newest record, so the counter is lost as a whole.
    fn replace_unreadable(directory: &Path, lock: File, error: io::Error) -> io::Result<Self> {
        if !matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::BADMSG)) {
            return Err(error);
        }
        let path = directory.join(FILE_NAME);
        fs::rename(&path, path.with_extension("damaged"))?;
        // The new file is empty, and opening it makes the renaming durable.
        let mut file = Self::open(directory)?;
        file.locks.push(lock);
        Ok(file)
    }

    /// Later writes go through the page cache, and stay synchronous.
    pub(crate) fn disable_direct_io(&self) -> io::Result<()> {
        Ok(fcntl_setfl(&self.writer, fcntl_getfl(&self.writer)? - OFlags::DIRECT)?)
    }

    /// A file system that needs more alignment than a page has fails a direct write with `EINVAL`.
    fn write_pages(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match self.writer.write_all_at(bytes, offset) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                self.disable_direct_io()?;
                self.writer.write_all_at(bytes, offset)
            }
            result => result,
        }
    }

    fn write_record(
        &mut self,
        (counter, owner): (Counter, Owner),
        pages: &mut [u8],
        attachment_bytes: usize,
        offset: usize,
    ) -> io::Result<()> {
        if self.has_failed {
            return Err(io::Error::other("an earlier write has failed"));
        }
        self.write_count += 1;
        Record { write_count: self.write_count, counter, owner, secret: self.secret }
            .encode(pages, attachment_bytes);
        self.write_pages(pages, offset as u64).inspect_err(|_| self.has_failed = true)?;
        self.file_bytes = self.file_bytes.max(offset + pages.len());
        self.stored = Some((counter, owner));
        Ok(())
    }

    /// Returns once the counter is durable.
    pub(crate) fn write_slot(&mut self, stored: (Counter, Owner)) -> io::Result<()> {
        // An earlier release would take a remaining slot of the first format for the newest counter.
        let previous = self.stored.filter(|_| self.stale_slot_count == SLOT_COUNT);
        for content in previous.into_iter().chain([stored]) {
            let offset = self.next_slot_index * PAGE_BYTES;
            self.write_record(content, &mut Slot([0; PAGE_BYTES]).0, 0, offset)?;
            self.next_slot_index = (self.next_slot_index + 1) % SLOT_COUNT;
            self.stale_slot_count = self.stale_slot_count.saturating_sub(1);
        }
        Ok(())
    }

    /// E8: makes the counter and the attachment in `buffer` durable together, with one write.
    pub(crate) fn write_ring(
        &mut self,
        (counter, owner): (Counter, Owner),
        buffer: &mut RecordBuffer,
    ) -> io::Result<()> {
        // Each slot must lead to the ring, also for an earlier version, which then finds no counter.
        while self.stale_slot_count > 0 {
            self.write_slot(self.stored.unwrap_or((Counter::from_lost_state(), owner)))?;
        }
        let record_bytes = get_record_bytes(buffer.attachment_bytes);
        let offset =
            if self.ring_offset + record_bytes > RING_END { RING_START } else { self.ring_offset };
        self.ring_offset = offset + record_bytes;
        let (attachment_bytes, zero_count) = (
            buffer.attachment_bytes,
            if self.ring_offset > self.file_bytes { GROWTH_BYTES } else { 0 },
        );
        self.write_record((counter, owner), buffer.get_pages(zero_count), attachment_bytes, offset)
    }

    pub(crate) fn read_attachments(&self) -> io::Result<Vec<Vec<u8>>> {
        let mut bytes = vec![0; self.file_bytes];
        self.locks[0].read_exact_at(&mut bytes, 0)?;
        Ok(Content::decode(&bytes).map_or_else(Vec::new, |content| content.copy_attachments()))
    }
}

fn acquire_lock(file: &File, path: &Path) -> io::Result<()> {
    for _ in 0..LOCK_ATTEMPT_COUNT {
        match file.try_lock() {
            Ok(()) => return Ok(()),
            Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_RETRY_INTERVAL),
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    Err(io::Error::other(format!("another enclave process is using {}", path.display())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_direct_io_refuses_goes_through_the_page_cache_and_stays_synchronous() {
        let directory = tempfile::tempdir().unwrap();
        let file = CounterFile::open(directory.path()).unwrap();
        file.write_pages(b"shorter than a sector", 0).unwrap();
        assert_eq!(fs::read(directory.path().join(FILE_NAME)).unwrap(), b"shorter than a sector");
        assert!(fcntl_getfl(&file.writer).unwrap().contains(OFlags::DSYNC));
    }

    /// Address 0 of a process is not mapped, so a read of that file fails with a real `EIO`.
    #[test]
    fn an_unreadable_counter_is_set_aside_and_counts_as_lost() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        std::os::unix::fs::symlink("/proc/self/mem", &path).unwrap();
        assert!(CounterFile::open(directory.path()).unwrap().stored.is_none());
        assert!(path.with_extension("damaged").is_symlink() && !path.is_symlink());
    }
}
