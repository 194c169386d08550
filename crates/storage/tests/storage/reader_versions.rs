//! C11: a release reads a segment header that it refuses before any block that it cannot verify.

use std::fs;
use std::path::Path;

use nuvale_execution::LogRecord;
use nuvale_execution::fixtures::ChainBuilder;
use nuvale_storage::{LogOffset, StorageOptions};
use nuvale_types::FormatVersion;
use nuvale_types::fixtures::build_committee_with_version;

use crate::harness::{
    History, MEMBER_COUNT, TestNode, build_options, get_segment_path, overwrite_bytes, read_records,
};

/// Of the version in a segment header.
const VERSION_OFFSET: usize = 8;

fn open_node(directory: &Path, segment_bytes: u32) -> TestNode {
    let genesis = build_committee_with_version(4, MEMBER_COUNT, FormatVersion::V1);
    let options = StorageOptions { segment_bytes, ..build_options() };
    TestNode::open_with_genesis(directory, genesis, options)
}

/// Has three blocks of version 1, and then activates each later version.
fn build_upgraded_history() -> History {
    let genesis = build_committee_with_version(4, MEMBER_COUNT, FormatVersion::V1);
    let builder = ChainBuilder::new(genesis);
    let mut history = History { builder, commits: Vec::new(), leaves: Vec::new() };
    history.add_blocks(3);
    for version in FormatVersion::V2.0..=FormatVersion::LATEST.0 {
        history.end_epoch_with_version(FormatVersion(version));
        history.add_blocks(3);
    }
    history
}

fn read_segment_version(directory: &Path, index: u32) -> FormatVersion {
    FormatVersion(fs::read(get_segment_path(directory, index)).unwrap()[VERSION_OFFSET])
}

#[test]
fn each_block_is_in_a_segment_with_its_reader_version() {
    let history = build_upgraded_history();
    for (segment_bytes, restart_index) in
        [4096, 1 << 20].into_iter().flat_map(|bytes| (1..6).map(move |index| (bytes, index)))
    {
        let directory = tempfile::tempdir().unwrap();
        let (before, after) = history.commits.split_at(restart_index);
        open_node(directory.path(), segment_bytes).commit(before);
        let mut node = open_node(directory.path(), segment_bytes);
        node.commit(after);
        history.assert_matches(&node.storage.ledger);
        for record in read_records(directory.path()) {
            let Some(LogRecord::Block(block)) = record.decode().unwrap() else { continue };
            let batches = block.batches.iter().map(|batch| batch.header());
            assert!(
                read_segment_version(directory.path(), record.extent.offset.segment)
                    >= block.block.header.compute_reader_version(batches),
                "{}, with segment_bytes {segment_bytes} and restart_index {restart_index}",
                record.extent.offset
            );
        }
    }
}

/// Release 0.8.0 left the version of the segment in which it logged an activation.
#[test]
fn a_start_raises_the_version_of_the_first_segment() {
    let (history, directory) = (build_upgraded_history(), tempfile::tempdir().unwrap());
    open_node(directory.path(), 1 << 20).commit(&history.commits);
    let path = get_segment_path(directory.path(), 0);
    let mut header = fs::read(&path).unwrap()[..LogOffset::START.byte as usize - 4].to_vec();
    header[VERSION_OFFSET] = 1;
    header.extend(crc_fast::crc32_iscsi(&header).to_le_bytes());
    overwrite_bytes(&path, 0, &header);

    let node = open_node(directory.path(), 1 << 20);
    assert_eq!(read_segment_version(directory.path(), 0), FormatVersion::LATEST);
    assert!(!node.storage.has_lost_records);
    history.assert_matches(&node.storage.ledger);
}
