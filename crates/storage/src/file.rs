//! Aligned buffers, atomic replacement and checksums.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use nuvale_files::is_media_error;

use crate::StorageError;
use crate::directory_guard::check_data_directory;
use crate::error::IoContext;
use crate::temporary_path::TemporaryPath;

/// Direct I/O needs offsets, lengths and addresses that are multiples of this.
pub(crate) const PAGE_BYTES: usize = 4096;
pub(crate) const LOCK_NAME: &str = "lock";

/// CRC-32C.
pub(crate) fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

pub(crate) fn align_down(offset: u64) -> u64 {
    offset - offset % PAGE_BYTES as u64
}

pub(crate) fn align_up(offset: u64) -> u64 {
    offset.next_multiple_of(PAGE_BYTES as u64)
}

/// A buffer of fixed capacity whose content starts at a page boundary.
pub(crate) struct AlignedBuffer {
    storage: Vec<u8>,
    start: usize,
}

impl AlignedBuffer {
    pub fn with_capacity(capacity: usize) -> Self {
        Self::with_alignment(capacity, PAGE_BYTES)
    }

    fn with_alignment(capacity: usize, alignment: usize) -> Self {
        let mut storage = Vec::<u8>::with_capacity(capacity + alignment + PAGE_BYTES);
        let start = storage.as_ptr().addr().wrapping_neg() % alignment;
        storage.resize(start, 0);
        Self { storage, start }
    }

    /// Asks for huge pages, with which a direct write is one transfer and not one per page: see
    /// `journal/event-loops.md`.
    pub fn with_huge_pages(capacity: usize) -> Self {
        const HUGE_PAGE_BYTES: usize = 2 << 20;
        let mut buffer = Self::with_alignment(capacity, HUGE_PAGE_BYTES);
        #[cfg(target_os = "linux")]
        {
            use rustix::mm::{Advice, madvise};
            // A short command has disabled them for its whole process.
            rustix::thread::disable_transparent_huge_pages(false).ok();
            // SAFETY: the range lies within the allocation, and this advice changes none of its bytes.
            #[expect(unsafe_code)]
            unsafe { madvise(buffer.as_mut_ptr().cast(), capacity, Advice::LinuxHugepage) }.ok();
        }
        buffer
    }

    pub fn from_zeros(length: usize) -> Self {
        let mut buffer = Self::with_capacity(length);
        buffer.resize(length);
        buffer
    }

    /// Truncates the content or extends it with zeros.
    pub fn resize(&mut self, length: usize) {
        let end = self.start + length;
        self.append_with(|storage| storage.resize(end, 0));
    }

    pub fn into_bytes(self) -> Bytes {
        Bytes::from(self.storage).slice(self.start..)
    }

    /// Lets `append` extend the vector, within the capacity.
    pub fn append_with(&mut self, append: impl FnOnce(&mut Vec<u8>)) {
        let capacity = self.storage.capacity();
        append(&mut self.storage);
        assert_eq!(self.storage.capacity(), capacity, "reallocation loses the alignment");
    }
}

impl std::ops::Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..]
    }
}

impl std::ops::DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..]
    }
}

/// Makes the creation, renaming or removal of `path` durable.
pub(crate) fn sync_parent(path: &Path) -> Result<(), StorageError> {
    sync_directory(path.parent().filter(|parent| *parent != "").unwrap_or(Path::new(".")))
}

pub(crate) fn sync_directory(path: &Path) -> Result<(), StorageError> {
    nuvale_files::sync_path(path).context("sync", path)
}

/// Durably removes `path`, if it exists.
pub(crate) fn remove_file(path: &Path) -> Result<(), StorageError> {
    check_data_directory();
    sync_removal(path, fs::remove_file(path))
}

/// Like [`remove_file`], for a directory and its content.
pub(crate) fn remove_directory(path: &Path) -> Result<(), StorageError> {
    check_data_directory();
    sync_removal(path, fs::remove_dir_all(path))
}

fn sync_removal(path: &Path, result: io::Result<()>) -> Result<(), StorageError> {
    match result.context("remove", path) {
        Err(error) if error.is_not_found() => Ok(()),
        result => result.and_then(|()| sync_parent(path)),
    }
}

/// Returns `None` only if the file system says that `path` does not exist.
pub(crate) fn find_metadata(path: &Path) -> Result<Option<fs::Metadata>, StorageError> {
    match fs::metadata(path).context("inspect", path) {
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn is_present(path: &Path) -> Result<bool, StorageError> {
    Ok(find_metadata(path)?.is_some())
}

pub(crate) fn is_directory(path: &Path) -> Result<bool, StorageError> {
    Ok(find_metadata(path)?.is_some_and(|metadata| metadata.is_dir()))
}

/// Durably creates a directory that only its owner may enter, unless it exists.
pub fn create_directory(path: &Path) -> Result<(), StorageError> {
    check_data_directory();
    // Segments hold every member's payloads, so no other local user may enter.
    nuvale_files::create_directories_with_mode(path, 0o700).context("create", path)
}

/// Reads a file that holds one envelope. An unreadable file is returned as empty, which is damaged.
pub(crate) fn read_envelope_file(path: &Path) -> Result<Vec<u8>, StorageError> {
    match fs::read(path) {
        Err(error) if is_media_error(&error) => {
            tracing::error!(?path, %error, "a file is unreadable");
            Ok(Vec::new())
        }
        result => result.context("read", path),
    }
}

/// Like [`read_envelope_file`], and returns `None` if the file does not exist.
pub(crate) fn find_envelope_file(path: &Path) -> Result<Option<Vec<u8>>, StorageError> {
    match read_envelope_file(path) {
        Err(error) if error.is_not_found() => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn list_directory(path: &Path) -> Result<Vec<PathBuf>, StorageError> {
    let paths = fs::read_dir(path).and_then(|list| list.map(|item| Ok(item?.path())).collect());
    paths.context("list", path)
}

/// Keeps other processes out of a data directory until it is dropped.
pub(crate) struct DirectoryLock(Vec<File>);

impl DirectoryLock {
    /// Locks the directory itself, because its lock file can be deleted. Versions up to 0.3.0 and
    /// other clients of a network file system see only the lock on that file.
    pub fn acquire(directory: &Path) -> Result<Self, StorageError> {
        let (mut lock, path) = (Self(Vec::new()), directory.join(LOCK_NAME));
        let mut lock_file = |file: File, path| match file.try_lock() {
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked(directory.into())),
            result => result.map(|()| lock.0.push(file)).context("lock", path),
        };
        lock_file(File::open(directory).context("open", directory)?, directory)?;
        lock_file(File::create(&path).context("create", &path)?, &path)?;
        Ok(lock)
    }
}

impl Drop for DirectoryLock {
    /// Closing is not enough while a child process that is being spawned shares the descriptor.
    fn drop(&mut self) {
        self.0.iter().rev().for_each(|file| drop(file.unlock()));
    }
}

/// Like [`File::create`], for reads too.
pub(crate) fn create_readable_file(path: &Path) -> Result<File, StorageError> {
    check_data_directory();
    File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(true)
        .open(path)
        .context("create", path)
}

/// After a crash, `path` has either its old content or all of `bytes`.
pub(crate) fn write_atomically(path: &Path, bytes: &[u8]) -> Result<(), StorageError> {
    let reservation = TemporaryPath::reserve(path);
    let temporary = reservation.path();
    File::create(temporary)
        .and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_data()))
        .context("write", temporary)?;
    check_data_directory();
    nuvale_files::rename_durably(temporary, path).context("rename", temporary)
}

/// Makes the next read of the clean pages of `file` reach the device. A failure only leaves them cached.
pub(crate) fn discard_cached_pages(file: &File) {
    discard_cached_range(file, 0..0);
}

/// Like [`discard_cached_pages`]. An empty range reaches to the end of the file.
pub(crate) fn discard_cached_range(file: &File, bytes: std::ops::Range<u64>) {
    #[cfg(target_os = "linux")]
    {
        let length = std::num::NonZeroU64::new(bytes.end - bytes.start);
        rustix::fs::fadvise(file, bytes.start, length, rustix::fs::Advice::DontNeed).ok();
    }
}

/// Writes `path` again unless the disk has `expected_bytes` there. Returns whether it was damaged.
pub(crate) fn restore_content(path: &Path, expected_bytes: &[u8]) -> Result<bool, StorageError> {
    File::open(path).iter().for_each(discard_cached_pages);
    if find_envelope_file(path)?.is_some_and(|bytes| bytes == expected_bytes) {
        return Ok(false);
    }
    tracing::error!(?path, "a file is damaged or missing: writing it again");
    path.parent().map_or(Ok(()), create_directory)?;
    write_atomically(path, expected_bytes).map(|()| true)
}
