//! Synchronous writes of the counter file's pages.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use nuvale_files::is_out_of_space;
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::Errno;

use crate::counter_record::{HEADER_BYTES, MIRROR_START, PAGE_BYTES, Record, SLOT_BYTES};

const FULL_DISK_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Aligned for direct I/O.
#[repr(align(4096))]
pub(crate) struct Slot(pub [u8; SLOT_BYTES]);

impl Slot {
    pub fn from_record(record: &Record) -> Self {
        let (mut slot, header) = (Self([0; SLOT_BYTES]), record.encode(&[]));
        slot.0
            .chunks_mut(PAGE_BYTES)
            .for_each(|page| page[..HEADER_BYTES].copy_from_slice(&header));
        slot
    }
}

/// Each write is durable on return.
pub(crate) struct PageWriter(pub File);

impl PageWriter {
    pub fn open(path: &Path) -> io::Result<Self> {
        let open = |flags: OFlags| {
            OpenOptions::new().write(true).custom_flags(flags.bits() as i32).open(path)
        };
        // Some file systems refuse O_DIRECT. O_DSYNC alone is as durable, and slower.
        open(OFlags::DSYNC | OFlags::DIRECT).or_else(|_| open(OFlags::DSYNC)).map(Self)
    }

    /// Later writes go through the page cache, and stay synchronous.
    pub fn disable_direct_io(&self) -> io::Result<()> {
        Ok(fcntl_setfl(&self.0, fcntl_getfl(&self.0)? - OFlags::DIRECT)?)
    }

    /// A file system that needs more alignment than a page has fails a direct write with `EINVAL`.
    pub fn write_pages(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        match self.0.write_all_at(bytes, offset) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INVAL) => {
                self.disable_direct_io()?;
                self.0.write_all_at(bytes, offset)
            }
            result => result,
        }
    }

    /// R5: repeats a write that lacks space, as an overwrite can on a copy-on-write file system.
    pub fn write_with_retries(&self, bytes: &[u8], offset: usize) -> io::Result<()> {
        loop {
            match self.write_pages(bytes, offset as u64) {
                Err(error) if is_out_of_space(&error) => thread::sleep(FULL_DISK_RETRY_INTERVAL),
                result => return result,
            }
        }
    }
}

/// Writes the mirror on a thread, so that a vote waits for it and for its slot at the same time.
pub(crate) struct MirrorWriter {
    /// Opened separately, because Linux reports a writeback error once per open file.
    pub writer: Arc<PageWriter>,
    records: mpsc::Sender<Record>,
    results: mpsc::Receiver<io::Result<()>>,
}

impl MirrorWriter {
    pub fn start(writer: PageWriter) -> io::Result<Self> {
        let writer = Arc::new(writer);
        let ((records, requests), (responses, results)) = (mpsc::channel(), mpsc::channel());
        let thread_writer = writer.clone();
        thread::Builder::new().name("counter-mirror".into()).spawn(move || {
            for record in requests {
                let slot = Slot::from_record(&record);
                let result = thread_writer.write_with_retries(&slot.0[..PAGE_BYTES], MIRROR_START);
                responses.send(result).ok();
            }
        })?;
        Ok(Self { writer, records, results })
    }

    /// Runs `write_slot` while the mirror gets `record`. Returns once both have ended.
    pub fn write_during(
        &self,
        record: Record,
        write_slot: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.records.send(record).ok();
        let slot_result = write_slot();
        slot_result.and(self.results.recv().map_err(io::Error::other).flatten())
    }
}
