//! The certificate of an old entry comes from the start of a long block.

use nuvale_execution::LogRecord;
use nuvale_storage::{RecordKind, StorageError};
use nuvale_types::encoding::encode;
use nuvale_types::{Epoch, Height, Position};

use crate::harness::{
    History, TestNode, build_options, build_records, build_stream, flip_bit, get_segment_path,
    read_records,
};

#[test]
fn a_justification_needs_no_batch_and_a_damaged_one_is_reported() {
    let mut history = History::with_blocks(0);
    (0..4).for_each(|_| history.add_entries(build_stream(0, 0), &[[7; 4000]; 10]));
    let block_bytes = encode(&history.iter_blocks().nth(1).unwrap().block).len() as u64;
    for is_vote_damaged in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let mut node = TestNode::open(directory.path(), build_options());
        let records = history.commits.iter().flat_map(build_records);
        node.append(records.filter(|it| matches!(it, LogRecord::Block(_))).collect()).unwrap();
        for commit in &history.commits {
            node.storage.ledger_writer.apply_commit(commit).unwrap();
        }
        let records = read_records(directory.path());
        let record = records.iter().filter(|it| it.kind == RecordKind::Block).nth(1).unwrap();
        let end = u64::from(record.extent.get_end().byte);
        let body_start = end - record.body.len() as u64;
        let damaged_byte = if is_vote_damaged { body_start + block_bytes - 40 } else { end - 40 };
        flip_bit(&get_segment_path(directory.path(), record.extent.offset.segment), damaged_byte);

        let result = node.storage.ledger.get_reader().certify_first_entries(&[Position(0)]);
        match is_vote_damaged {
            true => assert!(matches!(result, Err(StorageError::DamagedBlock { .. })), "{result:?}"),
            false => {
                assert_eq!(
                    result.unwrap().certificate.header,
                    history.commits[0].certificate.header
                )
            }
        }
    }
}

#[test]
fn prepared_headers_end_at_the_entry_or_at_their_limit() {
    let (directory, mut history) = (tempfile::tempdir().unwrap(), History::with_blocks(0));
    (0..70).for_each(|_| history.add_entries(build_stream(0, 0), &["entry"]));
    let mut node = TestNode::open(directory.path(), build_options());
    node.commit(&history.commits);
    let list_heights = |epoch, height, position| {
        let (reader, block) = (node.storage.ledger.get_reader(), (Epoch(epoch), Height(height)));
        let headers = reader.list_prepared_headers(block, Position(position)).ok()?;
        Some(Vec::from_iter(headers.iter().map(|header| header.height.0)))
    };
    assert_eq!(list_heights(0, 5, 2), Some(vec![5, 4, 3]));
    assert_eq!(list_heights(0, 2, 0), Some(vec![2, 1]));
    assert_eq!(list_heights(0, 70, 0), Some(Vec::from_iter((7..=70).rev())));
    for (epoch, height) in [(0, 0), (0, 71), (0, u64::MAX), (1, 1), (u64::MAX, 1)] {
        assert_eq!(list_heights(epoch, height, 0), None, "block {height} of epoch {epoch}");
    }
}
