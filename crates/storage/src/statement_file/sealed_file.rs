//! Opens a sealed database at a cost that does not depend on its size.
//!
//! redb loads no allocator state for a reader beside a live writer. A writer that was killed left
//! its file as an idle one does, because every commit had two phases. So this backend reports a live
//! writer, and a file that was never closed needs no recovery.

use std::fs::File;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::path::Path;

use redb::{BackendError, ConcurrencyMode, Database, ReadOnlyDatabase, StorageBackend};

use super::active_file::read_page;

/// In redb's locking protocol, a writer locks this offset while the file is consistent.
const CONSISTENT_BYTE: u64 = (1 << 62) + 4;

/// Takes no lock, because that of the data directory excludes other processes.
#[derive(Debug)]
struct SealedFile(File);

pub(super) fn open_sealed_file(path: &Path) -> Result<ReadOnlyDatabase, redb::Error> {
    let mut builder = Database::builder();
    builder.set_concurrency_mode(ConcurrencyMode::SingleWriter);
    Ok(builder.open_read_only_with_backend(SealedFile(File::open(path)?))?)
}

impl StorageBackend for SealedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        Ok(read_page(&self.0, offset, buffer)?)
    }

    fn set_len(&self, _: u64) -> Result<(), BackendError> {
        Err(io::Error::from(io::ErrorKind::PermissionDenied).into())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<(), BackendError> {
        Err(io::Error::from(io::ErrorKind::PermissionDenied).into())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn try_lock_shared_range(&self, _: Bound<u64>, _: Bound<u64>) -> Result<bool, BackendError> {
        Ok(true)
    }

    fn lock_shared_range(&self, _: Bound<u64>, _: Bound<u64>) -> Result<(), BackendError> {
        Ok(())
    }

    fn unlock_range(&self, _: Bound<u64>, _: Bound<u64>) -> Result<(), BackendError> {
        Ok(())
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        Ok((start, end).contains(&CONSISTENT_BYTE))
    }
}
