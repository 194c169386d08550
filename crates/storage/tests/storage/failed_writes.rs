//! Writes and syncs that fail after they have changed the page cache.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nuvale_storage::{PageIo, StorageOptions};
use parking_lot::Mutex;
use rustix::io::Errno;
use tempfile::tempdir;

use crate::harness::*;

/// The data directory stands for the page cache, and `device_directory` for what survives a power loss.
#[derive(Debug)]
struct CachedDisk {
    device_directory: PathBuf,
    fails_writes: AtomicBool,
}

impl PageIo for CachedDisk {
    fn write_all_at(&self, file: &File, path: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        file.write_all_at(pages, offset)?;
        if self.fails_writes.load(Ordering::Relaxed) {
            return Err(Errno::IO.into());
        }
        let path = self.device_directory.join(path.file_name().unwrap());
        let device = File::options().write(true).create(true).truncate(false).open(path)?;
        device.write_all_at(pages, offset)
    }
}

#[test]
fn records_of_a_failed_write_are_durable_once_a_start_has_replayed_them() {
    let history = History::with_blocks(12);
    // With the shorter segments, the failed write ends with a seal.
    for segment_bytes in [64 << 10, 16 << 10] {
        let (cache, device) = (tempdir().unwrap(), tempdir().unwrap());
        let device_directory = device.path().join("log");
        fs::create_dir(&device_directory).unwrap();
        let disk = Arc::new(CachedDisk { device_directory, fails_writes: false.into() });
        let options = StorageOptions { page_io: disk.clone(), segment_bytes, ..build_options() };
        let mut node = TestNode::open(cache.path(), options.clone());
        node.commit(&history.commits[..2]);
        disk.fails_writes.store(true, Ordering::Relaxed);
        node.append(history.commits[2..10].iter().flat_map(build_records).collect()).unwrap_err();
        drop(node);
        disk.fails_writes.store(false, Ordering::Relaxed);

        let mut node = TestNode::open(cache.path(), options);
        let missing = node.get_missing(&history);
        assert!(missing.len() < 10, "the start has not replayed the cached records");
        node.commit(missing);
        let node = TestNode::open(device.path(), build_options());
        assert!(!node.storage.has_lost_records);
        history.assert_matches(&node.storage.ledger);
    }
}

/// Fails the first sync of a directory that has segment 1.
#[derive(Debug, Default)]
struct FailingDirectorySync {
    has_failed: AtomicBool,
    durable_paths: Mutex<BTreeSet<PathBuf>>,
}

impl PageIo for FailingDirectorySync {
    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let paths: Vec<_> = fs::read_dir(directory)?.map(|entry| entry.unwrap().path()).collect();
        if paths.iter().any(|path| path.ends_with("0000000001.segment"))
            && !self.has_failed.swap(true, Ordering::Relaxed)
        {
            return Err(Errno::IO.into());
        }
        self.durable_paths.lock().extend(paths);
        Ok(())
    }
}

#[test]
fn segment_name_is_durable_before_its_records_although_the_preallocator_failed_to_sync_it() {
    let (history, directory) = (History::with_blocks(30), tempdir().unwrap());
    let disk = Arc::new(FailingDirectorySync::default());
    let options = StorageOptions { page_io: disk.clone(), ..build_options() };
    let mut node = TestNode::open(directory.path(), options);
    node.commit(&history.commits[..1]);
    wait_until("the preallocator's sync has failed", || disk.has_failed.load(Ordering::Relaxed));
    node.commit(&history.commits[1..]);
    assert_eq!(node.storage.ledger.get_log_end().segment, 1);
    assert!(disk.durable_paths.lock().contains(&get_segment_path(directory.path(), 1)));
}
