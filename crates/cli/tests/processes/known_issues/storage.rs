//! Known issues of the repair of a local log.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use nuvale_execution::Commit;
use nuvale_execution::fixtures::{Branch, ChainBuilder};
use nuvale_storage::{LogItem, LogOffset, LogReader, RecordKind, Storage, StorageOptions};
use nuvale_types::fixtures::{build_certificate, build_committee, sign_configuration_record};
use nuvale_types::{ControlRecord, Epoch, Height, MemberId, StreamId, StreamKey};

use super::expect_failure;

const FIRST_SEGMENT: &str = "log/0000000000.segment";

fn open_storage(directory: &Path, segment_bytes: u32) -> Storage {
    let options =
        StorageOptions { segment_bytes, snapshot_interval_bytes: 0, ..Default::default() };
    nuvale_storage::open(directory, build_committee(4, 1), options, drop).unwrap()
}

fn build_commits(commit_count: usize) -> Vec<Commit> {
    let mut builder = ChainBuilder::new(build_committee(4, 1));
    let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
    (0..commit_count).map(|_| builder.commit_entries(stream, &["entry"])).collect()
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
async fn a_rebuild_of_the_index_keeps_the_blocks_after_a_damaged_one() {
    expect_failure(async {
        let (directory, commits) = (tempfile::tempdir().unwrap(), build_commits(20));
        append_commits(&mut open_storage(directory.path(), 1 << 20), &commits);
        damage_block(directory.path(), 5);
        fs::remove_dir_all(directory.path().join("index")).unwrap();
        // A peer supplies only the damaged block.
        let block = &commits[4].blocks[0].full_block;
        open_storage(directory.path(), 1 << 20).ledger.repair_block(block).unwrap();
        open_storage(directory.path(), 1 << 20).recovered.state.tip().height == Height(20)
    })
    .await;
}

#[tokio::test]
async fn a_segment_of_another_backup_is_repaired() {
    expect_failure(async {
        let (commits, [own, other]) =
            (build_commits(400), [(); 2].map(|()| tempfile::tempdir().unwrap()));
        append_commits(&mut open_storage(own.path(), 60_000), &commits[..5]);
        fs::create_dir(other.path().join("log")).unwrap();
        fs::copy(own.path().join(FIRST_SEGMENT), other.path().join(FIRST_SEGMENT)).unwrap();
        for (directory, segment_bytes) in [(&own, 60_000), (&other, 50_000)] {
            append_commits(&mut open_storage(directory.path(), segment_bytes), &commits[5..]);
        }
        let storage = open_storage(own.path(), 60_000);
        let [source, target] = [&other, &own].map(|it| it.path().join("log/0000000001.segment"));
        fs::copy(source, target).unwrap();
        // A repair must not overwrite the intact records, so the node may need a restart and a catch-up.
        for commit in &commits {
            storage.ledger.repair_block(&commit.blocks[0].full_block).ok();
        }
        drop(storage);
        let storage = open_storage(own.path(), 60_000);
        // The first segment is intact, and has at least the first 5 commits.
        let tip_height = storage.recovered.state.tip().height.0;
        let is_original = |height: u64| {
            let expected = &commits[height as usize - 1].blocks[0].full_block.block;
            let page = storage.ledger.read_blocks(Epoch(0), Height(height), 0);
            page.is_ok_and(|page| page.blocks[0].block.header == expected.header)
        };
        tip_height >= 5 && (1..=tip_height).all(is_original)
    })
    .await;
}

#[tokio::test]
async fn a_damaged_block_above_every_peers_end_of_the_epoch_is_repaired() {
    expect_failure(async {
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
        storage.ledger.list_damaged_blocks(None, usize::MAX).is_empty()
    })
    .await;
}
