//! S3: the last blocks of a crashed node of release 0.3.0, which only its counter file has.

use std::fs;
use std::sync::Arc;

use nuvale_enclave::Counter;
use nuvale_enclave::fixtures::encode_ring_file;
use nuvale_execution::fixtures::Branch;
use nuvale_execution::{Attachment, CommittedState, FullBlock, LogRecord, Replay};
use nuvale_storage::read_unlogged_blocks;
use nuvale_types::encoding::encode;
use nuvale_types::{Digest, Signature, View};

use crate::harness::{Chain, DataDirectory, build_genesis};

/// Audits a node whose enclave has `attached`, after an attachment that does not decode.
fn count_audited_entries(logged: &[Arc<FullBlock>], attached: &[Arc<FullBlock>]) -> u64 {
    let (genesis, records) = (build_genesis(), logged.iter().cloned().map(LogRecord::Block));
    let directory = DataDirectory::write(&genesis, records.collect());
    let logged_height = logged.iter().map(|block| block.id.height).max().unwrap_or_default();
    let attachment = encode(&Attachment { logged_height, blocks: attached.into() });
    let votes = [&[1], &attachment[..]].map(|attachment| (Counter::default(), attachment));
    let path = directory.get_path().join("../enclave");
    fs::create_dir_all(&path).unwrap();
    fs::write(path.join("counter"), encode_ring_file(Digest([1; 32]), &votes)).unwrap();
    let report = directory.run_audit();
    assert!(report.outcome.is_ok(), "{:?}", report.outcome);
    report.copies[0].entry_count + report.copies[0].uncertified_entry_count
}

#[test]
fn the_attached_blocks_continue_every_prefix_of_a_log_with_a_leader_change() {
    let base = Branch::new(build_genesis()).add_entries(&["a"]);
    let discarded = ["x", "y", "z"]
        .into_iter()
        .fold(base.clone(), |branch, payload| branch.add_pipelined_entry(payload));
    let continued = base.enter_view(View(2)).add_entries(&["b", "c", "d", "e"]);
    let blocks =
        Vec::from_iter(discarded.iter_full_blocks().chain(continued.iter_full_blocks().skip(1)));
    let counts = Vec::from_iter(
        (0..blocks.len()).map(|count| count_audited_entries(&blocks[..count], &blocks)),
    );
    assert_eq!(counts, [5; 8]);
}

#[test]
fn an_attached_block_with_an_invalid_signature_is_ignored_with_its_descendants() {
    let branch = Branch::new(build_genesis()).add_entries(&["a", "b", "c", "d"]);
    let mut blocks = Vec::from_iter(branch.iter_full_blocks());
    Arc::make_mut(&mut Arc::make_mut(&mut blocks[2]).block).proposal_signature = Signature::ZERO;
    assert_eq!(count_audited_entries(&blocks[..1], &blocks), 2);
}

#[test]
fn a_dirty_log_without_its_counter_may_be_incomplete() {
    let directory = Chain::with_blocks(build_genesis(), 3).write_directory();
    assert!(!directory.run_audit().may_be_incomplete());
    fs::write(directory.get_path().join("log.dirty"), "").unwrap();
    assert!(directory.run_audit().may_be_incomplete());
}

#[test]
fn the_counter_of_another_key_does_not_complete_a_dirty_log() {
    let genesis = build_genesis();
    let node = &genesis.configuration().nodes[1];
    for (key, is_listed) in [(node.enclave_key, true), (node.host_key, false)] {
        let directory = Chain::with_blocks(build_genesis(), 3).write_directory();
        fs::write(directory.get_path().join("log.dirty"), "").unwrap();
        nuvale_enclave::create_counter(&directory.get_path().join("../enclave"), key).unwrap();
        assert!(directory.run_audit().may_be_incomplete());
        let replay = Replay::new(CommittedState::new(genesis.clone()));
        assert_eq!(read_unlogged_blocks(&directory.get_path(), &replay).is_some(), is_listed);
    }
}
