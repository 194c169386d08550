//! What `measure_costs` and `measure_profile` both measure with.

use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use rustix::fs::OFlags;
use rustix::time::{ClockId, clock_gettime};

const PAGE_BYTES: usize = 4096;
const FILE_BYTES: usize = 16 << 20;

pub fn read_thread_cpu_ns() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

pub fn compute_median(samples: impl IntoIterator<Item = f64>) -> f64 {
    let mut samples = Vec::from_iter(samples);
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}

/// A temporary file that is overwritten like a preallocated segment: directly and synchronously.
pub struct SynchronousFile {
    pub file: File,
    buffer: Vec<u8>,
    offset: usize,
}

impl SynchronousFile {
    pub fn create(data_directory: &Path) -> std::io::Result<Self> {
        let temporary_file = tempfile::NamedTempFile::new_in(data_directory)?;
        let flags = (OFlags::DIRECT | OFlags::DSYNC).bits() as i32;
        let file = File::options().write(true).custom_flags(flags).open(temporary_file.path())?;
        let mut created = Self { file, buffer: vec![1; FILE_BYTES + PAGE_BYTES], offset: 0 };
        created.write_pages(FILE_BYTES)?;
        Ok(created)
    }

    /// `byte_count` must be a multiple of `PAGE_BYTES`, and at most `FILE_BYTES`.
    pub fn write_pages(&mut self, byte_count: usize) -> std::io::Result<()> {
        let offset = if self.offset + byte_count > FILE_BYTES { 0 } else { self.offset };
        self.offset = offset + byte_count;
        let start = self.buffer.as_ptr().align_offset(PAGE_BYTES);
        self.file.write_all_at(&self.buffer[start..][..byte_count], offset as u64)
    }
}
