//! Readers need each committed block after its parent, although a log can repeat blocks, or have one before its parent.

use std::fs;
use std::path::Path;

use nuvale_execution::fixtures::Branch;
use nuvale_execution::{Commit, LogRecord};
use nuvale_storage::{CopyVerifier, Leaf, StorageOptions};
use nuvale_types::fixtures::build_certificate;
use nuvale_types::{Digest, Height};
use tempfile::tempdir;

use crate::harness::*;

const PAYLOADS: [&str; 3] = ["first", "second", "third"];

/// One commit for each block. No block's justification commits another.
fn build_pipelined_commits() -> Vec<Commit> {
    let genesis = build_genesis();
    let first = Branch::new(genesis.clone()).add_entries(&PAYLOADS[..1]);
    let branch = PAYLOADS[1..].iter().fold(first, |branch, it| branch.add_pipelined_entry(it));
    let commits = branch.blocks.into_iter().map(|block| {
        let certificate = build_certificate(&genesis, block.full_block.block.header, 4);
        Commit { blocks: vec![block], certificate: certificate.verify(&genesis).unwrap() }
    });
    commits.collect()
}

fn append_blocks(node: &mut TestNode, commits: &[Commit], indexes: &[usize]) {
    let build_record = |index: &usize| build_records(&commits[*index]).remove(0);
    node.append(indexes.iter().map(build_record).collect()).unwrap();
}

fn certify_blocks(node: &mut TestNode, commits: &[Commit]) {
    for commit in commits {
        node.append(vec![LogRecord::Certificate(commit.certificate.as_shared().clone())]).unwrap();
        node.storage.ledger_writer.apply_commit(commit).unwrap();
    }
}

/// Returns the error of a verification of the node's copy.
fn find_verification_error(node: &TestNode) -> Option<String> {
    let verifier = CopyVerifier::new(node.storage.ledger.clone());
    let mut outcome = None;
    wait_until("the pass ends", || {
        outcome.insert(verifier.poll_pass(Digest::ZERO)).as_ref().map_or(true, |it| it.is_finished)
    });
    outcome.unwrap().err().map(|error| error.to_string())
}

/// It reopens the directory, because the newest batches are otherwise read from memory.
fn assert_reads_all_entries(directory: &Path) {
    let node = TestNode::open(directory, build_options());
    let leaves = read_all_leaves(&node.storage.ledger).unwrap();
    let payloads = leaves.iter().map(|leaf| match leaf {
        Leaf::Entry(entry) => &entry.payload[..],
        other => panic!("expected an entry, found {other:?}"),
    });
    assert!(payloads.eq(PAYLOADS.map(str::as_bytes)));
    assert_eq!(find_verification_error(&node), None);
}

fn open_with_snapshots(directory: &Path) -> TestNode {
    TestNode::open(directory, StorageOptions { snapshot_interval_bytes: 0, ..build_options() })
}

/// As in overlapping segments of two backups, of which the second has a damaged block.
#[test]
fn a_block_is_readable_if_the_log_repeats_only_its_parent() {
    let commits = build_pipelined_commits();
    for repeated_indexes in [&[0][..], &[1], &[0, 1], &[0, 2], &[0, 1, 2], &[2, 1, 0]] {
        let directory = tempdir().unwrap();
        let mut node = open_with_snapshots(directory.path());
        append_blocks(&mut node, &commits, &[&[0, 1, 2], repeated_indexes].concat());
        certify_blocks(&mut node, &commits);
        drop(node);
        assert_reads_all_entries(directory.path());
        fs::remove_dir_all(directory.path().join("index")).unwrap();
        assert_reads_all_entries(directory.path());
    }
}

#[test]
fn a_repeated_committed_block_does_not_displace_its_descendants() {
    let (directory, commits) = (tempdir().unwrap(), build_pipelined_commits());
    let mut node = TestNode::open(directory.path(), build_options());
    append_blocks(&mut node, &commits, &[0, 1, 2]);
    certify_blocks(&mut node, &commits[..1]);
    append_blocks(&mut node, &commits, &[0, 1]);
    certify_blocks(&mut node, &commits[1..]);
    drop(node);
    assert_reads_all_entries(directory.path());
}

/// The node has lost the first block, and has crashed after fetching it.
#[test]
fn blocks_that_precede_their_parent_are_logged_again() {
    let (directory, commits) = (tempdir().unwrap(), build_pipelined_commits());
    append_blocks(&mut TestNode::open(directory.path(), build_options()), &commits, &[1, 2, 0]);
    let list_heights = |node: &TestNode| {
        Vec::from_iter(node.storage.recovered.uncommitted_blocks.iter().map(|it| it.id.height.0))
    };
    let export_options = StorageOptions { refuses_lost_records: true, ..build_options() };
    assert_eq!(list_heights(&TestNode::open(directory.path(), export_options)), [1, 2, 3]);

    let mut node = TestNode::open(directory.path(), build_options());
    assert_eq!(list_heights(&node), [1]);
    append_blocks(&mut node, &commits, &[1, 2]);
    certify_blocks(&mut node, &commits);
    drop(node);
    assert_reads_all_entries(directory.path());
}

/// Release 0.8.0 committed such blocks without logging them again.
#[test]
fn a_misordered_index_fails_a_verification_and_is_not_rebuilt() {
    let (directory, commits) = (tempdir().unwrap(), build_pipelined_commits());
    let mut node = TestNode::open(directory.path(), build_options());
    append_blocks(&mut node, &commits, &[1, 2, 0]);
    certify_blocks(&mut node, &commits);
    let error = find_verification_error(&node).unwrap();
    assert!(error.contains("before its parent"), "{error}");
    drop(node);

    let mut node = TestNode::open(directory.path(), build_options());
    assert!(node.storage.has_lost_records);
    assert_eq!(node.storage.recovered.state.tip().height, Height(1));
    node.commit(&commits[1..]);
    drop(node);
    assert_reads_all_entries(directory.path());
}

/// No damaged bytes have space for the first block, and the replay passes the others before it fails.
#[test]
fn an_inserted_block_precedes_its_logged_descendants() {
    let (directory, commits) = (tempdir().unwrap(), build_pipelined_commits());
    let mut node = TestNode::open(directory.path(), build_options());
    append_blocks(&mut node, &commits, &[1, 2]);
    node.append(commits.iter().map(|it| build_records(it).remove(1)).collect()).unwrap();
    drop(node);
    let options = StorageOptions { repairs_log_gaps: true, ..build_options() };
    let node = TestNode::open(directory.path(), options);
    assert!(node.storage.ledger.repair_block(&commits[0].blocks[0].full_block).unwrap());
    node.storage.ledger.close_log_gaps().unwrap();
    drop(node);
    assert_reads_all_entries(directory.path());
}
