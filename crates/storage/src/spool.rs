//! Two files that keep the records of the last seconds. They are overwritten in turn, so a write
//! normally allocates no space and changes no metadata.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use nuvale_types::encoding::{decode, decode_prefix, encode};

use crate::directory_guard::check_data_directory;
use crate::error::IoContext;
use crate::{StorageError, file};

/// What a node without load needs, so that its spool works on a full disk.
const MIN_FILE_BYTES: u64 = 32 << 10;
/// A file that has reached this ends its turn before the retention, which only a flood causes.
const MAX_FILE_BYTES: u64 = 8 << 20;

/// Counts the turns. Its parity selects the file.
type Generation = u64;

pub struct Spool {
    paths: [PathBuf; 2],
    /// Empty until [`Spool::open_files`] has succeeded.
    files: Vec<File>,
    retention: Duration,
    generation: Generation,
    /// Of the turn's first record.
    started_at: Option<Instant>,
    offset: u64,
}

fn decode_record(bytes: &mut &[u8]) -> Option<(Generation, Vec<u8>)> {
    let (content, checksum): (Vec<u8>, u32) = decode_prefix(bytes).ok()?;
    decode(&content).ok().filter(|_| checksum == file::compute_checksum(&content))
}

/// Ends at a torn or damaged record, and at one of an earlier turn.
fn read_records(path: &Path) -> Vec<(Generation, Vec<u8>)> {
    let bytes = fs::read(path).unwrap_or_else(|error| {
        if error.kind() != ErrorKind::NotFound {
            tracing::warn!(?path, %error, "cannot read the votes that the last process has received");
        }
        Vec::new()
    });
    let (mut remaining, mut first_generation) = (&bytes[..], None);
    std::iter::from_fn(|| decode_record(&mut remaining))
        .take_while(|(generation, _)| first_generation.get_or_insert(*generation) == generation)
        .collect()
}

fn open_file(path: &Path) -> io::Result<File> {
    check_data_directory();
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    let length = file.metadata()?.len();
    file.write_all_at(&vec![0; MIN_FILE_BYTES.saturating_sub(length) as usize], length)?;
    Ok(file)
}

impl Spool {
    /// Changes no file. Also returns the stored records, of which the first write replaces the older turn.
    pub fn read_files(data_directory: &Path, retention: Duration) -> (Self, Vec<Vec<u8>>) {
        let paths = [0, 1].map(|index| data_directory.join(format!("statements.{index}.spool")));
        let (generations, records): (Vec<_>, _) =
            paths.iter().flat_map(|path| read_records(path)).unzip();
        let generation = generations.into_iter().max().map_or(0, |newest| newest + 1);
        let files = Vec::new();
        (Self { paths, files, retention, generation, started_at: None, offset: 0 }, records)
    }

    /// Creates the files and their space, unless it has done so. The caller holds the lock of the data directory.
    pub fn open_files(&mut self) -> Result<(), StorageError> {
        if self.files.is_empty() {
            let files = self.paths.iter().map(|path| open_file(path).context("open", path));
            let files = files.collect::<Result<_, _>>()?;
            file::sync_parent(&self.paths[0])?;
            self.files = files;
        }
        Ok(())
    }

    /// Makes `record` durable for at least the retention after `now`.
    pub fn write_record(&mut self, record: &[u8], now: Instant) -> Result<(), StorageError> {
        self.open_files()?;
        let started_at = *self.started_at.get_or_insert(now);
        if now >= started_at + self.retention || self.offset >= MAX_FILE_BYTES {
            (self.generation, self.started_at, self.offset) = (self.generation + 1, Some(now), 0);
        }
        let content = encode(&(self.generation, record));
        let bytes = encode(&(&content, file::compute_checksum(&content)));
        let index = (self.generation % 2) as usize;
        let file = &self.files[index];
        let result = file.write_all_at(&bytes, self.offset).and_then(|()| file.sync_data());
        result.context("write", &self.paths[index])?;
        self.offset += bytes.len() as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RETENTION: Duration = Duration::from_secs(3);

    fn read_sorted_records(directory: &Path) -> Vec<u8> {
        let mut records = Spool::read_files(directory, RETENTION).1.concat();
        records.sort_unstable();
        records
    }

    #[test]
    fn the_files_have_one_to_two_retentions_and_a_start_keeps_the_newer_turn() {
        let (directory, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let (mut spool, records) = Spool::read_files(directory.path(), RETENTION);
        assert!(records.is_empty());
        for second in 0..20 {
            spool.write_record(&[second], start + Duration::from_secs(second.into())).unwrap();
            let oldest = (second / 3).saturating_sub(1) * 3;
            assert_eq!(read_sorted_records(directory.path()), Vec::from_iter(oldest..=second));
        }
        let (mut spool, _) = Spool::read_files(directory.path(), RETENTION);
        spool.write_record(&[99], start).unwrap();
        assert_eq!(read_sorted_records(directory.path()), [18, 19, 99]);
    }

    #[test]
    fn a_torn_record_leaves_the_earlier_ones() {
        let (directory, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let (mut spool, _) = Spool::read_files(directory.path(), RETENTION);
        (1..=2).for_each(|byte| spool.write_record(&[byte], now).unwrap());
        spool.files[0].write_all_at(&[0xff], spool.offset - 5).unwrap();
        assert_eq!(read_sorted_records(directory.path()), [1]);
    }

    #[test]
    fn a_flood_takes_bounded_space() {
        let (directory, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let (mut spool, _) = Spool::read_files(directory.path(), RETENTION);
        (0..20).for_each(|_| spool.write_record(&vec![1; 1 << 20], now).unwrap());
        for path in &spool.paths {
            assert!(fs::metadata(path).unwrap().len() < MAX_FILE_BYTES + (1 << 20));
        }
    }
}
