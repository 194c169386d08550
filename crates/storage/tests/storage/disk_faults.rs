//! Disks that fail reads, and file systems that refuse direct I/O of 4 KiB pages.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nuvale_storage::{PageIo, RawRecord, RecordKind, StorageError, StorageOptions};
use nuvale_types::{Epoch, Height};
use parking_lot::Mutex;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::Errno;
use tempfile::tempdir;

use crate::crashes::catch_up;
use crate::damage::{find_records, list_damage_causes, write_long_history};
use crate::harness::*;
use crate::known_damage::repair_known_damage;

const PAGE_BYTES: u64 = 4096;

/// Fails each read that touches a bad page, until that page is written.
#[derive(Debug)]
pub struct BadPages {
    errno: Errno,
    pub pages: Mutex<BTreeSet<(PathBuf, u64)>>,
}

impl BadPages {
    pub fn new(errno: Errno, pages: impl IntoIterator<Item = (PathBuf, u64)>) -> Arc<Self> {
        Arc::new(Self { errno, pages: Mutex::new(pages.into_iter().collect()) })
    }

    pub fn build_options(self: &Arc<Self>) -> StorageOptions {
        StorageOptions { page_io: self.clone(), ..build_options() }
    }
}

fn list_pages(path: &Path, offset: u64, bytes: &[u8]) -> Vec<(PathBuf, u64)> {
    let pages = offset / PAGE_BYTES..(offset + bytes.len() as u64) / PAGE_BYTES;
    pages.map(|page| (path.to_owned(), page)).collect()
}

impl PageIo for BadPages {
    fn read_at(
        &self,
        file: &File,
        path: &Path,
        pages: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        if list_pages(path, offset, pages).iter().any(|page| self.pages.lock().contains(page)) {
            return Err(self.errno.into());
        }
        file.read_at(pages, offset)
    }

    fn write_all_at(&self, file: &File, path: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        file.write_all_at(pages, offset)?;
        list_pages(path, offset, pages).iter().for_each(|page| _ = self.pages.lock().remove(page));
        Ok(())
    }
}

pub fn locate_page(directory: &Path, record: &RawRecord) -> (PathBuf, u64) {
    let offset = record.extent.offset;
    (get_segment_path(directory, offset.segment), u64::from(offset.byte) / PAGE_BYTES)
}

/// A restored backup has no index, and may be the only copy of its blocks.
#[test]
fn a_start_that_ends_the_log_at_an_unreadable_page_keeps_that_page() {
    let (history, directory) = write_long_history();
    let (path, blocks) = (directory.path(), find_records(directory.path(), RecordKind::Block));
    fs::remove_dir_all(path.join("index")).unwrap();
    let page = locate_page(path, &blocks[blocks.len() / 2]);
    let range = (page.1 * PAGE_BYTES) as usize..((page.1 + 1) * PAGE_BYTES) as usize;
    let read_page = |path: &Path| fs::read(path).unwrap().get(range.clone()).map(<[u8]>::to_vec);
    let expected = Some(read_page(&page.0).unwrap());
    let node = TestNode::open(path, BadPages::new(Errno::IO, [page]).build_options());
    assert!(node.storage.has_lost_records);
    catch_up(path, node, &history);
    let mut entries = fs::read_dir(path.join("damaged")).unwrap();
    assert!(entries.any(|entry| read_page(&entry.unwrap().path()) == expected));
}

#[test]
fn unreadable_pages_of_the_log_and_the_index_are_repaired_and_counted() {
    let (history, directory) = write_long_history();
    let (path, blocks) = (directory.path(), find_records(directory.path(), RecordKind::Block));
    let disk = BadPages::new(
        Errno::IO,
        [
            locate_page(path, &blocks[9]),
            locate_page(path, &blocks[250]),
            (get_segment_path(path, 1), 0),
            (path.join("index/tree-00.table"), 1),
        ],
    );
    let node = TestNode::open(path, disk.build_options());
    let ledger = &node.storage.ledger;
    assert!(matches!(read_all_leaves(ledger), Err(StorageError::DamagedIndex { .. })));
    let status = ledger.get_status();
    assert!(status.damaged_block_count > 0 && status.unreadable_page_total > 0, "{status:?}");
    assert_eq!((status.damaged_page_count, status.scrub_bytes_per_second), (1, 0));
    drop(node);

    let node = TestNode::open(path, enable_scrubber(disk.build_options()));
    let ledger = &node.storage.ledger;
    wait_until("every page is rewritten", || {
        node.repair_from(&history);
        let status = ledger.get_status();
        disk.pages.lock().is_empty()
            && list_damage_causes(path).is_empty()
            && (status.damaged_block_count, status.damaged_page_count) == (0, 0)
    });
    history.assert_matches(ledger);
    let status = ledger.get_status();
    assert!(
        status.repaired_block_total >= 3 && status.found_damage_total > status.repaired_block_total
    );
    assert_eq!(status.rebuilt_page_total, 1);
}

/// An audit or a start could not rule out that it hides records.
#[test]
fn damage_in_the_preallocated_space_is_repaired() {
    let (mut history, directory) = (History::with_blocks(5), tempdir().unwrap());
    let disk = BadPages::new(Errno::IO, []);
    let mut node = TestNode::open(directory.path(), enable_scrubber(disk.build_options()));
    node.commit(&history.commits);
    let paths = [0, 1].map(|index| get_segment_path(directory.path(), index));
    wait_until("the next segment is preallocated", || {
        fs::metadata(&paths[1]).is_ok_and(|metadata| metadata.len() > 15 * PAGE_BYTES)
    });
    overwrite_bytes(&paths[1], 0, &[0; 60]);
    disk.pages.lock().extend(paths.map(|path| (path, 15)));
    wait_until("the pages and the header are written", || {
        disk.pages.lock().is_empty() && list_damage_causes(directory.path()).is_empty()
    });
    wait_until("no damage is listed", || !node.storage.ledger.get_status().has_local_damage());
    history.add_blocks(60);
    node.commit(node.get_missing(&history));
    drop(node);
    let node = TestNode::open(directory.path(), build_options());
    assert!(!node.storage.has_lost_records);
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn repair_of_one_block_on_an_unreadable_page_leads_to_that_of_its_neighbors() {
    let (history, directory) = write_long_history();
    let (path, blocks) = (directory.path(), find_records(directory.path(), RecordKind::Block));
    let disk = BadPages::new(Errno::IO, [locate_page(path, &blocks[9])]);
    let node = TestNode::open(path, disk.build_options());
    node.storage.ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
    repair_known_damage(path, &node, &history);
}

/// No write remaps these pages.
#[derive(Debug)]
struct PermanentBadPages(Arc<BadPages>);

impl PageIo for PermanentBadPages {
    fn read_at(
        &self,
        file: &File,
        path: &Path,
        pages: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        self.0.read_at(file, path, pages, offset)
    }
}

#[test]
fn block_that_stays_unreadable_after_its_write_is_not_repaired() {
    let (history, directory) = write_long_history();
    let (path, blocks) = (directory.path(), find_records(directory.path(), RecordKind::Block));
    let disk = PermanentBadPages(BadPages::new(Errno::IO, [locate_page(path, &blocks[9])]));
    let node = TestNode::open(path, StorageOptions { page_io: Arc::new(disk), ..build_options() });
    let ledger = &node.storage.ledger;
    ledger.read_blocks(Epoch(0), Height(10), 0).unwrap_err();
    ledger.repair_block(history.get_block(Epoch(0), Height(10))).unwrap_err();
    assert!(ledger.list_damaged_blocks(None, usize::MAX).contains(&(Epoch(0), Height(10))));
}

#[test]
fn any_unreadable_page_in_the_replayed_range_counts_as_lost_records_and_stops_no_start() {
    let (history, original) = (History::with_blocks(40), tempdir().unwrap());
    history.write_to(original.path(), 0);
    let get_last_page = |record: &RawRecord| {
        let end = record.extent.get_end();
        (end.segment, u64::from(end.byte - 1) / PAGE_BYTES)
    };
    let pages: BTreeSet<_> = read_records(original.path()).iter().map(get_last_page).collect();
    for (segment, page) in pages {
        let directory = copy_directory(original.path());
        let disk = BadPages::new(Errno::IO, [(get_segment_path(directory.path(), segment), page)]);
        let node = TestNode::open(directory.path(), disk.build_options());
        assert!(node.storage.has_lost_records, "page {page} of segment {segment}");
        catch_up(directory.path(), node, &history);
    }
}

#[test]
fn damage_in_the_log_beside_an_unreadable_block_table_stops_no_start() {
    let (history, directory) = write_long_history();
    let (path, blocks) = (directory.path(), find_records(directory.path(), RecordKind::Block));
    let pages = [locate_page(path, &blocks[280]), (path.join("index/blocks.table"), 1)];
    let disk = BadPages::new(Errno::IO, pages);
    let node = TestNode::open(path, enable_scrubber(disk.build_options()));
    wait_until("the block table and the log are repaired", || {
        node.repair_from(&history);
        disk.pages.lock().is_empty() && list_damage_causes(path).is_empty()
    });
    history.assert_matches(&node.storage.ledger);
}

#[test]
fn an_error_that_is_no_damage_makes_the_scrubber_skip_one_file() {
    let (_, directory) = write_long_history();
    let path = directory.path();
    damage_record(path, &find_records(path, RecordKind::Block)[9]);
    let disk = BadPages::new(Errno::ACCESS, [(path.join("index/submissions.table"), 0)]);
    let node = TestNode::open(path, enable_scrubber(disk.build_options()));
    wait_until("a pass has ended", || node.storage.ledger.get_status().scrub_pass_total > 0);
    let status = node.storage.ledger.get_status();
    assert_eq!((status.damaged_block_count, status.damaged_page_count), (1, 0));
    assert!(status.scrub_error_total > 0 && status.scrubbed_bytes_total > 300_000, "{status:?}");
}

/// Address 0 of a process is not mapped, so a read of this file fails with a real `EIO`.
#[cfg(target_os = "linux")]
#[test]
fn an_unreadable_snapshot_or_evidence_file_is_treated_as_damaged() {
    let (history, directory) = write_long_history();
    fs::remove_file(directory.path().join("index/snapshot")).unwrap();
    for name in ["index/snapshot", "evidence/epoch-0-node-0-kind-0.evidence"] {
        symlink("/proc/self/mem", directory.path().join(name)).unwrap();
    }
    history.assert_matches(&TestNode::open(directory.path(), build_options()).storage.ledger);
}

/// Refuses direct transfers that are not multiples of 16 KiB.
#[derive(Debug)]
struct LargeSectors;

fn check_alignment(file: &File, pages: &[u8], offset: u64) -> io::Result<()> {
    let is_aligned = (offset | pages.len() as u64).is_multiple_of(4 * PAGE_BYTES);
    let is_refused = !is_aligned && fcntl_getfl(file)?.contains(OFlags::DIRECT);
    if is_refused { Err(Errno::INVAL.into()) } else { Ok(()) }
}

impl PageIo for LargeSectors {
    fn read_at(&self, file: &File, _: &Path, pages: &mut [u8], offset: u64) -> io::Result<usize> {
        check_alignment(file, pages, offset).and_then(|()| file.read_at(pages, offset))
    }

    fn write_all_at(&self, file: &File, path: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        let is_segment = path.extension().is_some_and(|extension| extension == "segment");
        assert_eq!(fcntl_getfl(file)?.contains(OFlags::DSYNC), is_segment);
        check_alignment(file, pages, offset).and_then(|()| file.write_all_at(pages, offset))
    }
}

#[test]
fn a_file_system_that_needs_more_alignment_gets_synchronous_writes_through_the_page_cache() {
    let (history, directory) = (History::with_blocks(120), tempdir().unwrap());
    let page_io = Arc::new(LargeSectors);
    let options = StorageOptions { page_io, snapshot_interval_bytes: 1 << 20, ..build_options() };
    for commits in history.commits.chunks(60) {
        let mut node = TestNode::open(directory.path(), options.clone());
        assert!(!node.storage.has_lost_records);
        commits.chunks(7).for_each(|commits| node.commit(commits));
    }
    history.assert_matches(&TestNode::open(directory.path(), options).storage.ledger);
}
