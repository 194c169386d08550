//! Opening a directory, and the evidence in it.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use nuvale_storage::{LogReader, StorageError, StorageOptions};
use nuvale_types::fixtures::{build_committee, sign_statement};
use nuvale_types::{
    BlockId, Committee, Digest, Epoch, Evidence, Height, NodeId, Statement, VerifiedEvidence, View,
};
use tempfile::tempdir;

use crate::harness::*;

fn get_open_error(directory: &Path, genesis: Committee, options: StorageOptions) -> StorageError {
    nuvale_storage::open(directory, genesis, options, |_| {}).err().expect("opening must fail")
}

#[test]
fn directory_in_use_or_of_another_ledger_is_refused() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("node/data");
    assert!(matches!(LogReader::open(&directory), Err(StorageError::NoLog(_))));
    let node = TestNode::open(&directory, build_options());
    assert!(!node.storage.has_lost_records && node.storage.ledger.get_certificate().is_none());
    let error = get_open_error(&directory, build_genesis(), build_options());
    assert!(matches!(error, StorageError::Locked(_)), "{error}");
    drop(node);
    let error = get_open_error(&directory, build_committee(7, 1), build_options());
    assert!(matches!(error, StorageError::WrongLedger { .. }), "{error}");
    let options = StorageOptions { segment_bytes: 0, ..build_options() };
    assert!(matches!(
        get_open_error(&directory, build_genesis(), options),
        StorageError::InvalidOption(_)
    ));
}

#[test]
fn migrated_records_are_durable_at_once_and_are_not_counted() {
    let (directory, history) = (tempdir().unwrap(), History::with_blocks(2));
    let [migrated, appended] = [0, 1].map(|index| build_records(&history.commits[index]));
    let (migrated_count, appended_count) = (migrated.len(), appended.len() as u64);
    let mut node = TestNode::open(directory.path(), build_options());
    node.storage.log.migrate_records(migrated).unwrap();
    assert_eq!(read_records(directory.path()).len(), migrated_count);
    node.durable_counts.try_recv().unwrap_err();

    node.storage.log.append(appended);
    let counts = node.durable_counts;
    drop(node.storage);
    assert_eq!(counts.try_iter().last().unwrap().unwrap(), appended_count);
}

#[test]
fn newer_format_version_is_refused_and_left_unchanged() {
    let directory = tempdir().unwrap();
    History::with_blocks(1).write_to(directory.path(), 0);
    let path = get_segment_path(directory.path(), 0);
    let mut bytes = fs::read(&path).unwrap();
    bytes[8] = 4;
    let checksum = crc_fast::crc32_iscsi(&bytes[..56]);
    bytes[56..60].copy_from_slice(&checksum.to_le_bytes());
    fs::write(&path, &bytes).unwrap();
    let error = get_open_error(directory.path(), build_genesis(), build_options());
    assert!(matches!(error, StorageError::UnsupportedVersion { version: 4, .. }), "{error}");
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

fn build_evidence(node_id: u16, view: u64) -> VerifiedEvidence {
    let committee = build_genesis();
    let [first, second] = [1, 2].map(|byte| {
        let id = BlockId { view: View(view), height: Height(1), digest: Digest([byte; 32]) };
        sign_statement(&committee, NodeId(node_id), Statement::Vote(id))
    });
    Evidence::from_statements(Epoch(0), first, second, Vec::new())
        .unwrap()
        .verify(&committee)
        .unwrap()
}

#[test]
fn evidence_with_omitted_headers_is_kept_until_a_complete_proof_supersedes_it() {
    let (directory, committee, complete) =
        (tempdir().unwrap(), build_genesis(), build_evidence(0, 1));
    let higher = BlockId { view: View(1), height: Height(5000), digest: Digest::ZERO };
    let second = sign_statement(&committee, NodeId(0), Statement::Vote(higher));
    let verifier = Evidence { second, ..Evidence::clone(&complete) }.start_verification(&committee);
    let distant = verifier.unwrap().finish_stored().unwrap();
    let open_store = || TestNode::open(directory.path(), build_options()).storage.evidence;
    for (inserted, is_new, expected) in
        [(&distant, true, &distant), (&complete, true, &complete), (&distant, false, &complete)]
    {
        assert_eq!(open_store().insert(inserted).unwrap(), is_new);
        assert_eq!(open_store().list(), std::slice::from_ref(expected));
    }
}

#[test]
fn evidence_is_stored_once_and_a_damaged_file_affects_no_other() {
    let directory = tempdir().unwrap();
    let evidence = [build_evidence(0, 1), build_evidence(1, 1), build_evidence(1, 2)];
    let open_store = || TestNode::open(directory.path(), build_options()).storage.evidence;
    let mut store = open_store();
    assert_eq!(evidence.each_ref().map(|item| store.insert(item).unwrap()), [true, true, false]);
    assert_eq!(open_store().list(), &evidence[..2]);
    flip_bit(&directory.path().join("evidence/epoch-0-node-0-kind-1.evidence"), 30);
    let mut store = open_store();
    assert_eq!(store.list(), &evidence[1..2]);
    assert!(store.insert(&evidence[0]).unwrap());
    assert_eq!(open_store().list(), &evidence[..2]);
}

#[test]
fn only_the_owner_may_enter_a_new_directory() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("data");
    let _node = TestNode::open(&directory, build_options());
    assert_eq!(fs::metadata(&directory).unwrap().permissions().mode() & 0o777, 0o700);
}

#[test]
fn the_scrubber_restores_a_damaged_evidence_file() {
    let directory = tempdir().unwrap();
    TestNode::open(directory.path(), build_options())
        .storage
        .evidence
        .insert(&build_evidence(0, 1))
        .unwrap();
    let mut node = TestNode::open(directory.path(), enable_scrubber(build_options()));
    node.storage.evidence.insert(&build_evidence(1, 1)).unwrap();
    let entries = Vec::from_iter(fs::read_dir(directory.path().join("evidence")).unwrap());
    entries.into_iter().for_each(|entry| flip_bit(&entry.unwrap().path(), 20));
    wait_until("both files are intact", || {
        nuvale_storage::read_stored_evidence(directory.path()).is_ok_and(|it| it.len() == 2)
    });
}

#[test]
fn evidence_is_stored_after_its_empty_directory_was_removed() {
    let directory = tempdir().unwrap();
    let mut node = TestNode::open(directory.path(), build_options());
    fs::remove_dir(directory.path().join("evidence")).unwrap();
    node.storage.evidence.insert(&build_evidence(0, 1)).unwrap();
    assert_eq!(nuvale_storage::read_stored_evidence(directory.path()).unwrap().len(), 1);
}
