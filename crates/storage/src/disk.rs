//! Reads and writes of whole pages, on disks that lose sectors or refuse direct I/O.

mod read_buffer;

use std::fmt::Debug;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use nuvale_files::{FileStatus, is_media_error};
use parking_lot::{FairMutex, Mutex};
use rustix::fs::{CWD, FallocateFlags, Mode, OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

use self::read_buffer::fill_buffer;
use crate::error::IoContext;
use crate::file::{AlignedBuffer, PAGE_BYTES, align_down};
use crate::worker::is_background_thread;
use crate::{DiskUsage, StorageError, StorageOptions};

#[cfg(target_os = "linux")]
const DIRECT_FLAG: OFlags = OFlags::DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT_FLAG: OFlags = OFlags::empty();

/// Stands for each byte of an unreadable page. Zeros would look like preallocated space.
const UNREADABLE_BYTE: u8 = 0xff;
/// A write waits for all bytes that are queued in the device, whatever their I/O priority. Background threads
/// therefore split longer reads, and take turns: see `journal/bulk-transfers.md`.
const MAX_BACKGROUND_READ_BYTES: usize = 512 << 10;

/// The system calls that transfer pages of segments and tables. Tests inject faults through it.
pub trait PageIo: Debug + Send + Sync {
    fn read_at(&self, file: &File, _: &Path, pages: &mut [u8], offset: u64) -> io::Result<usize> {
        file.read_at(pages, offset)
    }

    fn write_all_at(&self, file: &File, _: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        file.write_all_at(pages, offset)
    }

    /// Makes the names of new segments durable.
    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        nuvale_files::sync_path(directory)
    }

    /// Called for files that are listed, or looked up in either tier. Tests count them.
    fn record_lookups(&self, _file_count: usize) {}

    fn measure_usage(&self, directory: &Path) -> io::Result<DiskUsage> {
        let status = rustix::fs::statvfs(directory)?;
        let [free_bytes, total_bytes] =
            [status.f_bavail, status.f_blocks].map(|count| count.saturating_mul(status.f_frsize));
        Ok(DiskUsage { free_bytes, total_bytes })
    }
}

#[derive(Debug)]
pub(crate) struct SystemPageIo;

impl PageIo for SystemPageIo {}

/// What the files of one data directory share.
#[derive(Debug)]
pub(crate) struct Disk {
    pub io: Arc<dyn PageIo>,
    /// Becomes false once the file system has refused a direct transfer.
    uses_direct_io: AtomicBool,
    unreadable_page_count: AtomicU64,
    /// Held for each part of a background thread's long read.
    background_turn: FairMutex<()>,
}

impl Disk {
    pub fn new(options: &StorageOptions) -> Arc<Self> {
        Arc::new(Self {
            io: options.page_io.clone(),
            uses_direct_io: options.direct_io.into(),
            unreadable_page_count: AtomicU64::new(0),
            background_turn: FairMutex::default(),
        })
    }

    /// Counts a page once for each read of it.
    pub fn get_unreadable_page_count(&self) -> u64 {
        self.unreadable_page_count.load(Ordering::Relaxed)
    }
}

/// What a read does with a page that the disk cannot read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MediaErrorPolicy {
    /// The page gets bytes that fail every checksum, so it is found and repaired like any other
    /// damage. The repair's write makes the disk remap it.
    FillPage,
    /// For intact bytes that are written back.
    Fail,
}

/// A file that is read and written in whole pages.
pub(crate) struct PagedFile {
    file: File,
    pub path: PathBuf,
    /// Of a segment that gets appends, at the last check for a truncation.
    pub checked_length: Mutex<u64>,
    disk: Arc<Disk>,
}

impl PagedFile {
    /// Falls back to the page cache if the file system refuses direct I/O.
    pub fn open(path: PathBuf, flags: OFlags, disk: &Arc<Disk>) -> Result<Self, StorageError> {
        let direct_io = disk.uses_direct_io.load(Ordering::Relaxed);
        let open = |flags| rustix::fs::open(&path, flags | OFlags::CLOEXEC, Mode::from(0o666));
        let descriptor = match open(if direct_io { flags | DIRECT_FLAG } else { flags }) {
            Err(Errno::INVAL) => open(flags),
            result => result,
        };
        let file = descriptor.context("open", &path)?.into();
        Ok(Self { file, path, checked_length: Mutex::new(0), disk: disk.clone() })
    }

    /// Reads `length` bytes at any offset, or fewer at the end of the file.
    pub fn read(&self, offset: u64, length: usize) -> Result<Bytes, StorageError> {
        self.read_with_policy(offset, length, MediaErrorPolicy::FillPage)
    }

    pub fn read_with_policy(
        &self,
        offset: u64,
        length: usize,
        policy: MediaErrorPolicy,
    ) -> Result<Bytes, StorageError> {
        let skipped = (offset - align_down(offset)) as usize;
        let buffer_bytes = (skipped + length).next_multiple_of(PAGE_BYTES);
        let bytes =
            fill_buffer(buffer_bytes, |pages| self.read_pages(align_down(offset), pages, policy))?;
        Ok(bytes.slice(skipped.min(bytes.len())..(skipped + length).min(bytes.len())))
    }

    fn read_pages(
        &self,
        offset: u64,
        pages: &mut [u8],
        policy: MediaErrorPolicy,
    ) -> Result<usize, StorageError> {
        let (mut filled, mut has_failed) = (0, false);
        let is_split = pages.len() > MAX_BACKGROUND_READ_BYTES && is_background_thread();
        let max_bytes = if is_split { MAX_BACKGROUND_READ_BYTES } else { pages.len() };
        while filled < pages.len() && filled % PAGE_BYTES == 0 {
            let _turn = is_split.then(|| self.disk.background_turn.lock());
            // After a failure, each page gets an attempt of its own.
            let end = pages.len().min(filled + if has_failed { PAGE_BYTES } else { max_bytes });
            let (offset, target) = (offset + filled as u64, &mut pages[filled..end]);
            match self.transfer(|io| io.read_at(&self.file, &self.path, target, offset)) {
                Ok(0) => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if is_media_error(&error) && !has_failed => has_failed = true,
                Err(error) if is_media_error(&error) && policy == MediaErrorPolicy::FillPage => {
                    tracing::error!(path = ?self.path, offset, %error, "a page is unreadable");
                    self.disk.unreadable_page_count.fetch_add(1, Ordering::Relaxed);
                    target.fill(UNREADABLE_BYTE);
                    filled = end;
                }
                result => filled += result.context("read", &self.path)?,
            }
        }
        Ok(filled)
    }

    pub fn write_pages(&self, offset: u64, pages: &[u8]) -> Result<(), StorageError> {
        self.transfer(|io| io.write_all_at(&self.file, &self.path, pages, offset))
            .inspect_err(|_| self.discard_cached_pages())
            .context("write", &self.path)
    }

    /// Linux keeps the pages of a failed write in its cache as clean, so a later read would return
    /// bytes that the disk lacks.
    fn discard_cached_pages(&self) {
        crate::file::discard_cached_pages(&self.file);
    }

    /// A file system that needs more alignment than `PAGE_BYTES` accepts `O_DIRECT` and then fails
    /// the transfers with `EINVAL`. The page cache needs no alignment, and `O_DSYNC` still applies.
    fn transfer<T>(&self, mut run: impl FnMut(&dyn PageIo) -> io::Result<T>) -> io::Result<T> {
        match run(&*self.disk.io) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                fcntl_setfl(&self.file, fcntl_getfl(&self.file)? - DIRECT_FLAG)?;
                if self.disk.uses_direct_io.swap(false, Ordering::Relaxed) {
                    tracing::warn!(path = ?self.path, "direct I/O is refused: using the page cache");
                }
                run(&*self.disk.io)
            }
            result => result,
        }
    }

    /// Writes `bytes` at any offset, and keeps the rest of the pages that they touch.
    pub fn overwrite(
        &self,
        offset: u64,
        bytes: &[u8],
        policy: MediaErrorPolicy,
    ) -> Result<(), StorageError> {
        let skipped = (offset - align_down(offset)) as usize;
        let end = skipped + bytes.len();
        let mut buffer = AlignedBuffer::from_zeros(end.next_multiple_of(PAGE_BYTES));
        self.read_pages(align_down(offset), &mut buffer, policy)?;
        buffer[skipped..end].copy_from_slice(bytes);
        self.write_pages(align_down(offset), &buffer)
    }

    /// Whether the disk, and not only the page cache, has `expected_bytes` at `offset`.
    pub fn is_durable(&self, offset: u64, expected_bytes: &[u8]) -> Result<bool, StorageError> {
        self.sync()?;
        self.discard_cached_pages();
        Ok(self.read(offset, expected_bytes.len())? == expected_bytes)
    }

    pub fn allocate(&self, offset: u64, length: u64) -> Result<(), StorageError> {
        rustix::fs::fallocate(&self.file, FallocateFlags::empty(), offset, length)
            .context("preallocate", &self.path)
    }

    /// Extends the file from `length` to `min_length`, and undoes no concurrent [`PagedFile::allocate`].
    pub fn extend(&self, length: u64, min_length: u64) -> Result<(), StorageError> {
        match rustix::fs::fallocate(
            &self.file,
            FallocateFlags::empty(),
            length,
            min_length - length,
        ) {
            // The file system then refuses every other allocation too.
            Err(Errno::OPNOTSUPP | Errno::NOSYS) => self.truncate(min_length),
            result => result.context("write", &self.path),
        }
    }

    pub fn get_length(&self) -> Result<u64, StorageError> {
        Ok(FileStatus::from_file(&self.file).context("inspect", &self.path)?.length)
    }

    /// Whether `path` still names this file.
    pub fn is_linked(&self) -> Result<bool, StorageError> {
        let opened = FileStatus::from_file(&self.file).context("inspect", &self.path)?;
        match FileStatus::from_path(CWD, &self.path).context("inspect", &self.path) {
            Err(error) if error.is_not_found() => Ok(false),
            named => Ok(named?.id == opened.id),
        }
    }

    pub fn truncate(&self, length: u64) -> Result<(), StorageError> {
        self.file.set_len(length).context("truncate", &self.path)
    }

    pub fn sync(&self) -> Result<(), StorageError> {
        self.file
            .sync_data()
            .inspect_err(|_| self.discard_cached_pages())
            .context("sync", &self.path)
    }
}
