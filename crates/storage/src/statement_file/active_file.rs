//! The file of the writable database. redb reports failed reads and writes alike, and only the former
//! show damage, so this backend marks them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use redb::{BackendError, StorageBackend};

use super::isolation::check_stack_depth;

/// Takes no lock, because that of the data directory excludes other processes.
#[derive(Debug)]
pub(super) struct ActiveFile(File);

impl ActiveFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }
}

/// Fails with `InvalidData` if a second attempt confirms that the bytes are lost.
pub(super) fn read_page(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    match file.read_exact_at(buffer, offset).or_else(|_| file.read_exact_at(buffer, offset)) {
        Err(error) if nuvale_files::is_media_error(&error) => {
            Err(io::Error::new(io::ErrorKind::InvalidData, error))
        }
        result => result,
    }
}

impl StorageBackend for ActiveFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.metadata()?.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), BackendError> {
        check_stack_depth()?;
        Ok(read_page(&self.0, offset, buffer)?)
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        Ok(self.0.set_len(length)?)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), BackendError> {
        Ok(self.0.write_all_at(bytes, offset)?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.0.sync_data()?)
    }
}
