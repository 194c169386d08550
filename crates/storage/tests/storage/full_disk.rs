//! A disk that runs out of space.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nuvale_storage::{DiskUsage, PageIo, StorageOptions};
use tempfile::{TempDir, tempdir};

use crate::harness::*;

/// Has no space while the file `filler` exists.
#[derive(Debug)]
pub struct SmallDisk {
    filler: PathBuf,
    /// Writes fail halfway although the file system reports free space, as under a quota.
    fails_writes: bool,
}

impl SmallDisk {
    pub fn new(filler: PathBuf, fails_writes: bool) -> Arc<Self> {
        Arc::new(Self { filler, fails_writes })
    }
}

impl PageIo for SmallDisk {
    fn write_all_at(&self, file: &File, _: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        if !self.fails_writes || !self.filler.exists() {
            return file.write_all_at(pages, offset);
        }
        file.write_all_at(&pages[..4096], offset)?;
        Err(rustix::io::Errno::DQUOT.into())
    }

    fn measure_usage(&self, _: &Path) -> io::Result<DiskUsage> {
        let free_bytes = if self.filler.exists() && !self.fails_writes { 1 << 20 } else { 1 << 29 };
        Ok(DiskUsage { free_bytes, total_bytes: 1 << 30 })
    }
}

/// Returns a node that has applied `history` and cannot write it.
fn commit_to_full_disk(history: &History, fails_writes: bool) -> (TempDir, TestNode) {
    let directory = tempdir().unwrap();
    let page_io = SmallDisk::new(directory.path().join("filler"), fails_writes);
    fs::write(&page_io.filler, "").unwrap();
    let mut node = TestNode::open(directory.path(), StorageOptions { page_io, ..build_options() });
    node.storage.log.append(history.commits.iter().flat_map(build_records).collect());
    for commit in &history.commits {
        node.storage.ledger_writer.apply_commit(commit).unwrap();
    }
    wait_until("the log waits for space", || node.storage.ledger.get_status().is_disk_full);
    (directory, node)
}

#[test]
fn writes_wait_for_space_while_reads_continue() {
    let history = History::with_blocks(100);
    for fails_writes in [false, true] {
        let (directory, node) = commit_to_full_disk(&history, fails_writes);
        assert_eq!(read_all_leaves(&node.storage.ledger).unwrap(), history.leaves);
        assert!(node.durable_counts.try_recv().is_err(), "no record may count as durable");

        fs::remove_file(directory.path().join("filler")).unwrap();
        assert!(node.durable_counts.iter().any(|count| count.unwrap() == 200));
        assert!(!node.storage.ledger.get_status().is_disk_full);
        drop(node);
        read_records(directory.path());
        history.assert_matches(&TestNode::open(directory.path(), build_options()).storage.ledger);
    }
}

#[test]
fn a_copy_is_not_verified_while_its_log_lacks_committed_entries() {
    let (_directory, node) = commit_to_full_disk(&History::with_blocks(10), false);
    let verifier = nuvale_storage::CopyVerifier::new(node.storage.ledger.clone());
    let poll_pass = || verifier.poll_pass(nuvale_types::Digest::ZERO);
    wait_until("the pass has ended", || !poll_pass().is_ok_and(|it| !it.is_finished));
    poll_pass().unwrap_err();
}

#[test]
fn a_node_stops_while_it_waits_for_space_and_has_lost_nothing() {
    for fails_writes in [false, true] {
        let (directory, node) = commit_to_full_disk(&History::with_blocks(100), fails_writes);
        drop(node);
        assert!(!TestNode::open(directory.path(), build_options()).storage.has_lost_records);
    }
}

/// Fails each write that needs a new block of the disk.
#[derive(Debug)]
struct NoFreeBlocks;

impl PageIo for NoFreeBlocks {
    fn write_all_at(&self, file: &File, _: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        if offset + pages.len() as u64 > file.metadata()?.len().next_multiple_of(4096) {
            return Err(rustix::io::Errno::NOSPC.into());
        }
        file.write_all_at(pages, offset)
    }
}

#[test]
fn a_start_without_space_for_index_pages_serves_reads() {
    let (mut history, directory) = (History::with_blocks(1), tempdir().unwrap());
    (0..40).for_each(|_| history.add_entries(build_stream(0, 0), &["entry"; 500]));
    history.write_to(directory.path(), 1);
    let options = StorageOptions { page_io: Arc::new(NoFreeBlocks), ..build_options() };
    history.assert_matches(&TestNode::open(directory.path(), options).storage.ledger);
}

#[test]
fn an_idle_node_reports_a_disk_without_the_reserve() {
    let directory = tempdir().unwrap();
    let filler = directory.path().join("filler");
    let page_io = SmallDisk::new(filler.clone(), false);
    let node = TestNode::open(directory.path(), StorageOptions { page_io, ..build_options() });
    let is_disk_full = || {
        node.storage.ledger.space().check_reserve();
        node.storage.ledger.get_status().is_disk_full
    };
    fs::write(&filler, "").unwrap();
    assert!(is_disk_full());
    fs::remove_file(&filler).unwrap();
    assert!(!is_disk_full());
}

#[test]
fn preallocated_space_counts_as_available_to_the_log() {
    /// Has just less than the reserve once the log has preallocated.
    #[derive(Debug)]
    struct PreallocatedDisk;
    impl PageIo for PreallocatedDisk {
        fn measure_usage(&self, directory: &Path) -> io::Result<DiskUsage> {
            let free_bytes = if has_preallocated(directory) { (512 << 20) - 4096 } else { 1 << 30 };
            Ok(DiskUsage { free_bytes, total_bytes: 4 << 30 })
        }
    }
    fn has_preallocated(directory: &Path) -> bool {
        fs::metadata(directory.join("log/0000000000.segment")).is_ok_and(|it| it.len() >= 512 << 10)
    }
    let (directory, history) = (tempdir().unwrap(), History::with_blocks(2));
    let page_io = Arc::new(PreallocatedDisk);
    let options = StorageOptions { page_io, segment_bytes: 8 << 20, ..build_options() };
    let mut node = TestNode::open(directory.path(), options);
    node.commit(&history.commits[..1]);
    wait_until("the log has preallocated", || has_preallocated(directory.path()));
    wait_until("the disk does not count as full", || {
        node.storage.ledger.space().check_reserve();
        !node.storage.ledger.get_status().is_disk_full
    });
    node.commit(&history.commits[1..]);
}

/// Fails overwrites too, like a full copy-on-write file system.
#[derive(Debug)]
struct FullCopyOnWriteDisk;

impl PageIo for FullCopyOnWriteDisk {
    fn write_all_at(&self, _: &File, _: &Path, _: &[u8], _: u64) -> io::Result<()> {
        Err(rustix::io::Errno::NOSPC.into())
    }
}

#[test]
fn opening_for_an_export_needs_no_space() {
    let (history, directory) = (History::with_blocks(40), tempdir().unwrap());
    history.write_to(directory.path(), 0);
    remove_clean_stop_record(directory.path());
    let page_io = Arc::new(FullCopyOnWriteDisk);
    let options = StorageOptions { page_io, refuses_lost_records: true, ..build_options() };
    history.assert_matches(&TestNode::open(directory.path(), options).storage.ledger);
    assert!(!directory.path().join("log.end").exists());
}

#[test]
fn the_first_write_creates_the_marker_that_a_start_on_a_full_disk_could_not() {
    let (history, directory) = (History::with_blocks(1), tempdir().unwrap());
    let mut node = TestNode::open(directory.path(), build_options());
    fs::remove_file(directory.path().join("log.trailer")).unwrap();
    node.commit(&history.commits);
    assert!(directory.path().join("log.trailer").exists());
}

#[test]
fn a_start_on_a_full_copy_on_write_disk_serves_reads() {
    let (history, directory) = (History::with_blocks(40), tempdir().unwrap());
    history.write_to(directory.path(), 0);
    let options = StorageOptions { page_io: Arc::new(FullCopyOnWriteDisk), ..build_options() };
    history.assert_matches(&TestNode::open(directory.path(), options).storage.ledger);
}

/// Only the files in `log/` take space.
#[derive(Debug)]
struct LogDisk;

impl PageIo for LogDisk {
    fn measure_usage(&self, directory: &Path) -> io::Result<DiskUsage> {
        let entries = fs::read_dir(directory.join("log"))?.flatten();
        let used_bytes = entries.flat_map(|entry| entry.metadata()).map(|it| it.len()).sum();
        let total_bytes = 10_000_000u64;
        Ok(DiskUsage { free_bytes: total_bytes.saturating_sub(used_bytes), total_bytes })
    }
}

/// The archiver needs the reserve for a snapshot and its manifest before it can free space.
#[test]
fn a_backlog_of_writes_leaves_the_reserve() {
    let (directory, mut history) = (tempdir().unwrap(), History::with_blocks(0));
    (0..800).for_each(|_| history.add_entries(build_stream(1, 0), &[[7; 20_000]]));
    let options =
        StorageOptions { page_io: Arc::new(LogDisk), segment_bytes: 8 << 20, ..build_options() };
    let mut node = TestNode::open(directory.path(), options);
    node.storage.log.append(history.commits.iter().flat_map(build_records).collect());
    let get_free_bytes = || LogDisk.measure_usage(directory.path()).unwrap().free_bytes;
    wait_until("the log waits for space", || {
        node.storage.ledger.get_status().is_disk_full || get_free_bytes() == 0
    });
    assert!(get_free_bytes() > 1_200_000, "{} bytes are free", get_free_bytes());
}
