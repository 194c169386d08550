//! Synchronous writes of the counter file's pages.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;
use std::{io, thread};

use nuvale_files::is_out_of_space;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

use crate::counter_record::{Layout, Record};

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Aligned for direct I/O.
#[repr(align(4096))]
pub(crate) struct Slot(pub [u8; 2 * Layout::LONG.copy_bytes]);

impl Slot {
    /// Returns two copies of `record` in the smallest layout that it fits.
    pub fn from_record(record: &Record) -> (Self, Layout) {
        let (mut slot, bytes) = (Self([0; _]), record.encode_with_lock());
        let layout = Layout::ALL.into_iter().find(|layout| bytes.len() <= layout.copy_bytes);
        let layout = layout.expect("the signer limits the lock");
        for copy in slot.0.chunks_mut(layout.copy_bytes).take(2) {
            copy[..bytes.len()].copy_from_slice(&bytes);
        }
        (slot, layout)
    }
}

pub(crate) struct PageWriter(pub File);

impl PageWriter {
    /// `flags` are added to those for direct writes.
    pub fn open(path: &Path, flags: OFlags) -> io::Result<Self> {
        let open = |flags: OFlags| {
            OpenOptions::new().write(true).custom_flags(flags.bits() as i32).open(path)
        };
        // Some file systems refuse O_DIRECT. The page cache is as durable, and slower.
        open(flags | OFlags::DIRECT).or_else(|_| open(flags)).map(Self)
    }

    /// Later writes go through the page cache, and stay as durable.
    pub fn disable_direct_io(&self) -> io::Result<()> {
        Ok(fcntl_setfl(&self.0, fcntl_getfl(&self.0)? - OFlags::DIRECT)?)
    }

    /// Durable on return if the file has `O_DSYNC`. A file system that needs more alignment than a page
    /// has fails a direct write with `EINVAL`.
    pub fn write_pages(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match self.0.write_all_at(bytes, offset) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                self.disable_direct_io()?;
                self.0.write_all_at(bytes, offset)
            }
            result => result,
        }
    }

    /// Like [`PageWriter::write_pages`], and waits for space.
    pub fn write_with_retries(&self, bytes: &[u8], offset: usize) -> io::Result<()> {
        retry_on_full_disk(|| self.write_pages(bytes, offset as u64))
    }

    /// Writes each of `copies` at its offset, and makes all durable with one flush of the disk's cache.
    pub fn write_copies_durably(&self, copies: [(&[u8], usize); 2]) -> io::Result<()> {
        retry_on_full_disk(|| {
            copies
                .iter()
                .try_for_each(|(bytes, offset)| self.write_pages(bytes, *offset as u64))?;
            self.0.sync_data()
        })
    }
}

/// R5: repeats a `write` that lacks space, as an overwrite can on a copy-on-write file system.
fn retry_on_full_disk(write: impl Fn() -> io::Result<()>) -> io::Result<()> {
    loop {
        match write() {
            Err(error) if is_out_of_space(&error) => thread::sleep(FULL_DISK_RETRY_INTERVAL),
            result => return result,
        }
    }
}
