//! A disk that writes the tables more slowly than commits fill them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_storage::{PageIo, StorageOptions};
use tempfile::tempdir;

use crate::harness::*;

/// Their leaf hashes alone are 153 MiB.
const ENTRY_COUNT: u64 = 5_000_000;

/// Delays the first write of a table for as long as entries are being committed.
#[derive(Debug, Default)]
struct SlowTables {
    committed_count: AtomicU64,
    written_bytes: AtomicU64,
}

impl PageIo for SlowTables {
    fn write_all_at(&self, file: &File, path: &Path, pages: &[u8], offset: u64) -> io::Result<()> {
        if path.extension().is_some_and(|extension| extension == "table") {
            let mut previous_count = None;
            while let count = self.committed_count.load(Ordering::SeqCst)
                && self.written_bytes.load(Ordering::SeqCst) == 0
                && count < ENTRY_COUNT
                && previous_count.replace(count) != Some(count)
            {
                thread::sleep(Duration::from_millis(500));
            }
            self.written_bytes.fetch_add(pages.len() as u64, Ordering::SeqCst);
        }
        file.write_all_at(pages, offset)
    }
}

#[test]
fn commits_wait_for_the_writes_of_their_index_pages() {
    let (mut builder, payloads) = (ChainBuilder::new(build_genesis()), ["x"; 4000]);
    let commits: Vec<_> = (0..ENTRY_COUNT / payloads.len() as u64)
        .map(|_| builder.commit_entries(build_stream(0, 0), &payloads))
        .collect();
    let (directory, disk) = (tempdir().unwrap(), Arc::new(SlowTables::default()));
    let options =
        StorageOptions { page_io: disk.clone(), segment_bytes: 64 << 20, ..build_options() };
    let mut node = TestNode::open(directory.path(), options);
    node.append(commits.iter().flat_map(build_records).collect()).unwrap();
    let mut max_unwritten_bytes = 0;
    for commit in &commits {
        node.storage.ledger_writer.apply_commit(commit).unwrap();
        let written_bytes = disk.written_bytes.load(Ordering::SeqCst);
        let unwritten_bytes = (32 * node.get_size()).saturating_sub(written_bytes);
        max_unwritten_bytes = max_unwritten_bytes.max(unwritten_bytes);
        disk.committed_count.store(node.get_size(), Ordering::SeqCst);
    }
    assert!(max_unwritten_bytes <= 128 << 20, "{max_unwritten_bytes}");
}
