//! A replay that lacks damaged blocks keeps the later records until peers have supplied those blocks.

use std::fs;
use std::path::Path;

use nuvale_execution::Commit;
use nuvale_execution::fixtures::Branch;
use nuvale_storage::{RecordKind, StorageOptions};
use nuvale_types::fixtures::{build_certificate, sign_configuration_record};
use nuvale_types::{ControlRecord, Epoch, Height};
use tempfile::{TempDir, tempdir};

use crate::harness::*;

fn open_node(directory: &Path) -> TestNode {
    TestNode::open(directory, StorageOptions { repairs_log_gaps: true, ..build_options() })
}

/// A log without an index, in which the blocks of `heights` are damaged.
fn write_damaged_log(history: &History, heights: &[usize]) -> TempDir {
    let directory = tempdir().unwrap();
    history.write_to(directory.path(), 0);
    let mut blocks = read_records(directory.path());
    blocks.retain(|record| record.kind == RecordKind::Block);
    heights.iter().for_each(|height| damage_record(directory.path(), &blocks[height - 1]));
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    directory
}

#[test]
fn a_rebuild_of_the_index_keeps_the_blocks_after_damaged_ones() {
    let history = History::with_blocks(200);
    let directory = write_damaged_log(&history, &[5, 190]);
    fs::remove_file(get_segment_path(directory.path(), 2)).unwrap();
    // A start that ends before any peer has answered changes nothing.
    drop(open_node(directory.path()));
    let mut fetched_counts = Vec::new();
    while let node = open_node(directory.path())
        && node.storage.ledger.has_log_gaps()
    {
        assert!(node.storage.ledger.get_status().has_local_damage());
        fetched_counts.push(node.repair_from(&history));
        assert_eq!(node.storage.ledger.find_gap_progress(), None);
        node.storage.ledger.close_log_gaps().unwrap();
    }
    history.assert_matches(&open_node(directory.path()).storage.ledger);
    assert!(matches!(fetched_counts[..], [1, 2..50, 1]), "{fetched_counts:?}");
    read_records(directory.path());
}

#[test]
fn the_log_ends_before_a_block_of_which_peers_supply_only_a_fork() {
    let (history, mut fork) = (History::with_blocks(20), History::with_blocks(4));
    fork.add_entries(build_stream(0, 0), &["fork"]);
    let directory = write_damaged_log(&history, &[5]);
    let node = open_node(directory.path());
    assert!(!node.storage.ledger.repair_block(fork.get_block(Epoch(0), Height(5))).unwrap());
    assert_eq!(node.storage.ledger.find_gap_progress(), Some(0));
    node.storage.ledger.close_log_gaps().unwrap();
    drop(node);

    let mut node = open_node(directory.path());
    assert!(node.storage.has_lost_records);
    assert_eq!(node.storage.recovered.state.tip().height, Height(4));
    node.commit(node.get_missing(&history));
    history.assert_matches(&node.storage.ledger);
}

/// A log without an index, in which the last `record_count` records of epoch 0 are damaged.
fn write_damaged_epoch_end(record_count: usize) -> (History, TempDir) {
    let mut history = History::with_blocks(20);
    history.end_epoch();
    history.add_blocks(20);
    let directory = write_damaged_log(&history, &[]);
    let mut records = read_records(directory.path());
    records.retain(|it| it.decode().unwrap().and_then(|it| it.find_epoch()) == Some(Epoch(0)));
    records.iter().rev().take(record_count).for_each(|it| damage_record(directory.path(), it));
    (history, directory)
}

#[test]
fn a_replay_keeps_the_blocks_after_the_damaged_end_of_an_epoch() {
    for record_count in [1, 2, 8] {
        let (history, directory) = write_damaged_epoch_end(record_count);
        let node = open_node(directory.path());
        let ledger = &node.storage.ledger;
        assert!(node.storage.has_lost_records && ledger.has_log_gaps());
        // The first is of the next epoch, and the next two are of peers that lag.
        for index in [25, 3, 18, 20] {
            assert!(ledger.find_gap_progress().is_some());
            ledger.accept_gap_certificate(history.commits[index].certificate.as_shared());
            let missing = ledger.list_damaged_blocks(None, usize::MAX);
            for (epoch, height) in missing.into_iter().filter(|(_, height)| height.0 <= 21) {
                assert!(ledger.repair_block(history.get_block(epoch, height)).unwrap());
            }
        }
        assert_eq!(ledger.find_gap_progress(), None);
        ledger.close_log_gaps().unwrap();
        drop(node);
        history.assert_matches(&open_node(directory.path()).storage.ledger);
        read_records(directory.path());
    }
}

#[test]
fn a_replay_keeps_the_blocks_after_a_damaged_recovery_block() {
    let mut history = History::with_blocks(5);
    let commit = crate::times::commit_recovery(&mut history.builder);
    let mut altered = nuvale_execution::FullBlock::clone(&commit.blocks[0].full_block);
    history.commits.push(commit);
    history.add_blocks(5);
    let directory = write_damaged_log(&history, &[6]);
    let node = open_node(directory.path());
    // The header's digest does not cover the signature.
    std::sync::Arc::make_mut(&mut altered.block).proposal_signature =
        history.get_block(Epoch(0), Height(1)).block.proposal_signature;
    assert!(!node.storage.ledger.repair_block(&altered).unwrap());
    assert_eq!(node.repair_from(&history), 1);
    node.storage.ledger.close_log_gaps().unwrap();
    drop(node);
    assert_eq!(open_node(directory.path()).get_size(), history.builder.state.frontier().size());
}

/// The peer has committed one more block in the epoch, for which the damaged bytes have no space.
#[test]
fn a_replay_keeps_the_blocks_after_an_epoch_that_peers_have_ended_later() {
    let (directory, genesis) = (tempdir().unwrap(), build_genesis());
    let record = sign_configuration_record(&genesis, genesis.configuration().clone());
    let branch = (Branch::new(genesis.clone()))
        .add_control_record(ControlRecord::Configuration(record.into()))
        .add_pipelined_entry("skipped");
    let [own_end, peer_end] = [1, 2].map(|count| {
        let header = branch.blocks[count - 1].full_block.block.header;
        let certificate = build_certificate(&genesis, header, 4).verify(&genesis).unwrap();
        Commit { blocks: branch.blocks[..count].to_vec(), certificate }
    });
    let mut history = History::with_blocks(0);
    history.builder.state.apply_commit(&own_end);
    history.commits.push(own_end);
    history.add_blocks(5);
    history.write_to(directory.path(), 0);
    damage_record(directory.path(), &read_records(directory.path())[1]);
    let node = open_node(directory.path());
    node.storage.ledger.accept_gap_certificate(peer_end.certificate.as_shared());
    assert!(node.storage.ledger.repair_block(&peer_end.blocks[1].full_block).unwrap());
    node.storage.ledger.close_log_gaps().unwrap();
    drop(node);
    assert_eq!(open_node(directory.path()).get_size(), history.builder.state.frontier().size());
}

/// Repairs each gap from `history`, and returns the node and the number of fetched blocks.
pub fn repair_log_gaps(directory: &Path, history: &History) -> (TestNode, usize) {
    let mut fetched_count = 0;
    loop {
        let node = open_node(directory);
        if !node.storage.ledger.has_log_gaps() {
            return (node, fetched_count);
        }
        fetched_count += node.repair_from(history);
        node.storage.ledger.close_log_gaps().unwrap();
    }
}

/// No bytes of the log are reserved for the omitted blocks. The damage is in the segment that gets the first ones.
#[test]
fn omitted_blocks_are_inserted_into_sealed_and_open_segments_before_further_damage() {
    let (directory, mut history) = (tempdir().unwrap(), History::with_blocks(200));
    let mut node = TestNode::open(directory.path(), build_options());
    let commits = [0..5, 8..190, 192..200].into_iter().flat_map(|it| &history.commits[it]);
    node.append(commits.flat_map(build_records).collect()).unwrap();
    drop(node);
    let mut blocks = read_records(directory.path());
    blocks.retain(|record| record.kind == RecordKind::Block);
    assert_eq!(blocks[5].extent.offset.segment, blocks[12].extent.offset.segment);
    damage_record(directory.path(), &blocks[12]);
    fs::remove_dir_all(directory.path().join("index")).unwrap();

    let (mut node, fetched_count) = repair_log_gaps(directory.path(), &history);
    assert_eq!(fetched_count, 6);
    history.assert_matches(&node.storage.ledger);
    history.add_blocks(3);
    node.commit(node.get_missing(&history));
    drop(node);
    fs::remove_dir_all(directory.path().join("index")).unwrap();
    let node = open_node(directory.path());
    assert!(!node.storage.has_lost_records);
    history.assert_matches(&node.storage.ledger);
}

/// Of the large blocks, only the first is written. The log is then as if truncation had removed them all.
#[test]
fn a_replay_keeps_the_blocks_after_more_than_512_mib_of_damage() {
    const LARGE_BLOCK_COUNT: usize = 540;
    let (directory, mut history) = (tempdir().unwrap(), History::with_blocks(4));
    let payloads = vec![vec![7; 32 << 10]; 31];
    (0..LARGE_BLOCK_COUNT).for_each(|_| history.add_entries(build_stream(2, 7), &payloads));
    history.add_blocks(100);
    let mut node = TestNode::open(directory.path(), build_options());
    let mut records = Vec::from_iter(history.commits[..5].iter().flat_map(build_records));
    // The certificate of the first large block would start the next segment.
    records.pop();
    records.extend(history.commits[4 + LARGE_BLOCK_COUNT..].iter().flat_map(build_records));
    records.into_iter().for_each(|record| node.append(vec![record]).unwrap());
    drop(node);
    let records = read_records(directory.path());
    let offset = records.iter().find(|it| it.extent.length > 1 << 19).unwrap().extent.offset;
    let damaged_path = get_segment_path(directory.path(), offset.segment);
    let file = fs::File::options().write(true).open(damaged_path).unwrap();
    file.set_len(offset.byte.into()).unwrap();
    fs::remove_dir_all(directory.path().join("index")).unwrap();

    let node = open_node(directory.path());
    let ledger = &node.storage.ledger;
    assert!(ledger.list_damaged_blocks(None, usize::MAX).len() >= LARGE_BLOCK_COUNT);
    while let [(epoch, height)] = ledger.list_damaged_blocks(None, 1)[..] {
        assert!(ledger.repair_block(history.get_block(epoch, height)).unwrap());
    }
    ledger.close_log_gaps().unwrap();
    drop(node);
    let node = open_node(directory.path());
    assert_eq!(node.get_size(), history.leaves.len() as u64);
}
