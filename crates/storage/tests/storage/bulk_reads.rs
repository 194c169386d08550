//! What a page of blocks for a peer costs the disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use nuvale_storage::{PageIo, StorageOptions, lower_thread_priority};
use nuvale_types::{Epoch, Height};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::harness::{History, TestNode, build_options, build_stream};

/// The length of each read of a segment.
#[derive(Debug, Default)]
struct SegmentReads(Mutex<Vec<usize>>);

impl PageIo for SegmentReads {
    fn read_at(
        &self,
        file: &File,
        path: &Path,
        pages: &mut [u8],
        offset: u64,
    ) -> io::Result<usize> {
        if path.extension().is_some_and(|extension| extension == "segment") {
            self.0.lock().push(pages.len());
        }
        file.read_at(pages, offset)
    }
}

/// The log has 40 blocks of 40 kB, each followed by its certificate.
fn open_node() -> (TestNode, History, Arc<SegmentReads>, TempDir) {
    let (directory, reads) = (tempfile::tempdir().unwrap(), Arc::new(SegmentReads::default()));
    let mut history = History::with_blocks(0);
    (0..40).for_each(|_| history.add_entries(build_stream(0, 0), &[[7; 4000]; 10]));
    let options =
        StorageOptions { page_io: reads.clone(), segment_bytes: 16 << 20, ..build_options() };
    let mut node = TestNode::open(directory.path(), options);
    node.commit(&history.commits);
    (node, history, reads, directory)
}

#[test]
fn the_certificates_between_the_blocks_of_a_page_need_no_further_read() {
    let (node, history, reads, _directory) = open_node();
    let ledger = &node.storage.ledger;
    let page = ledger.read_limited_blocks(Epoch(0), Height(1), 30, usize::MAX).unwrap();
    reads.0.lock().clear();
    for (index, commit) in history.commits[..30].iter().enumerate() {
        assert_eq!(*reads.0.lock(), [0; 0], "before block {index}");
        let certificates = ledger.get_reader().read_certificates_in_page(&page, index).unwrap();
        assert_eq!(certificates, [commit.certificate.as_shared().clone()]);
    }
}

#[test]
fn only_a_background_thread_splits_a_long_read() {
    let (node, _, reads, _directory) = open_node();
    let read_page = || {
        reads.0.lock().clear();
        let page = node.storage.ledger.read_blocks(Epoch(0), Height(1), usize::MAX).unwrap();
        (page, reads.0.lock().iter().copied().max().unwrap())
    };
    let (expected_page, foreground_bytes) = read_page();
    let (page, background_bytes) = thread::scope(|scope| {
        let reader = scope.spawn(|| {
            lower_thread_priority();
            read_page()
        });
        reader.join().unwrap()
    });
    assert_eq!(page, expected_page);
    assert!(foreground_bytes > 1 << 20, "{foreground_bytes}");
    assert_eq!(background_bytes, 512 << 10);
}
