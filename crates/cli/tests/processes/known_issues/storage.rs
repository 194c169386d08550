//! Known issues of the repair of a local log.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nuvale_execution::Commit;
use nuvale_execution::fixtures::Branch;
use nuvale_storage::{LogItem, LogOffset, LogReader, RecordKind, Storage, StorageOptions};
use nuvale_test_support::expect_failure;
use nuvale_types::fixtures::{build_certificate, build_committee, sign_configuration_record};
use nuvale_types::{ControlRecord, Epoch, Height};

const FIRST_SEGMENT: &str = "log/0000000000.segment";

fn open_storage(directory: &Path, segment_bytes: u32) -> Storage {
    let options =
        StorageOptions { segment_bytes, snapshot_interval_bytes: 0, ..Default::default() };
    nuvale_storage::open(directory, build_committee(4, 1), options, drop).unwrap()
}

fn append_commits(storage: &mut Storage, commits: &[Commit]) {
    storage.log.append(commits.iter().flat_map(Commit::iter_records).collect());
}

fn damage_block(directory: &Path, height: usize) {
    let items = LogReader::open(directory).unwrap().scan_segment(0);
    let mut ends = items.filter_map(|item| match item.unwrap() {
        LogItem::Record(it) if it.kind == RecordKind::Block => Some(it.extent.get_end()),
        _ => None,
    });
    let LogOffset { byte, .. } = ends.nth(height - 1).unwrap();
    let file = File::options().write(true).open(directory.join(FIRST_SEGMENT)).unwrap();
    file.write_all_at(b"altered", u64::from(byte) - 8).unwrap();
}

#[tokio::test]
async fn a_damaged_block_above_every_peers_end_of_the_epoch_is_repaired() {
    let (directory, genesis) = (tempfile::tempdir().unwrap(), build_committee(4, 1));
    let record = sign_configuration_record(&genesis, genesis.configuration().clone());
    let branch = (Branch::new(genesis.clone()))
        .add_control_record(ControlRecord::Configuration(record.into()))
        .add_pipelined_entry("skipped");
    let header = branch.blocks[1].full_block.block.header;
    let certificate = build_certificate(&genesis, header, 4).verify(&genesis).unwrap();
    let commit = Commit { blocks: branch.blocks.clone(), certificate };
    append_commits(&mut open_storage(directory.path(), 1 << 20), &[commit]);
    let storage = open_storage(directory.path(), 1 << 20);
    damage_block(directory.path(), 2);
    storage.ledger.read_blocks(Epoch(0), Height(2), 0).unwrap_err();
    // The peers have ended the epoch at height 1, and have no later block.
    assert!(storage.ledger.repair_block(&branch.blocks[0].full_block).unwrap());
    storage.ledger.correct_block(Epoch(0), Height(2)).unwrap();
    expect_failure(storage.ledger.list_damaged_blocks(None, usize::MAX).is_empty());
}
