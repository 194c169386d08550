//! Several clusters that share one epoch file.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::Barrier;

use nuvale_api::epoch_file::{extend_epoch_file, extend_from_file};
use nuvale_client::{Cluster, EpochChain, verify_receipt};
use nuvale_types::fixtures::{EpochEnd, EpochHistory, build_committee, sign_submission};
use nuvale_types::{Epoch, MemberId, Position, Receipt, StreamHead, StreamId, StreamKey};

use crate::mock::MockCluster;

const UNPROVED_RECOVERY: EpochEnd = EpochEnd::Recovery { has_unproved_tail: true };

#[test]
fn a_client_that_skipped_an_epoch_loads_the_recovery_that_completes_its_change() {
    let mut committed = EpochHistory::new(build_committee(4, 1));
    let mut epochs = committed.epochs.clone();
    committed.end_epoch(EpochEnd::Commit, |_| {});
    let mut recovered = committed.clone();
    committed.end_epoch(EpochEnd::Commit, |_| {});
    epochs.extend(committed.epochs.proofs()[1].clone()).unwrap();
    recovered.end_epoch(EpochEnd::Completion { has_unproved_tail: true }, |_| {});
    recovered.end_epoch(UNPROVED_RECOVERY, |_| {});

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.epochs.json");
    extend_epoch_file(&path, &recovered.epochs).unwrap();
    extend_from_file(&mut epochs, &path).unwrap();
    assert_eq!(epochs.current().epoch(), Epoch(3));
}

#[test]
fn the_receipt_of_a_kept_entry_verifies_with_the_proof_of_a_dropped_epoch() {
    let mut dropped = EpochHistory::new(build_committee(4, 1));
    let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };
    let submission =
        sign_submission(dropped.epochs.current(), stream, StreamHead::EMPTY, &["kept"]);
    dropped.leaf_hashes.push(submission.leaf_hashes()[0]);
    dropped.end_epoch(EpochEnd::Commit, |_| {});
    let mut recovered = dropped.clone();
    dropped.end_epoch(EpochEnd::Commit, |_| {});
    recovered.end_epoch(UNPROVED_RECOVERY, |_| {});

    let mut receipt = serde_json::json!(Receipt {
        position: Position(0),
        entry: submission.iter_entries().next().unwrap(),
        inclusion_proof: dropped.leaf_hashes[1..2].to_vec(),
        certificate: dropped.epochs.proofs()[0].certificate.clone(),
    });
    receipt["epoch_proofs"] = serde_json::json!(dropped.epochs.proofs());
    verify_receipt(&mut recovered.epochs, receipt.to_string().as_bytes()).unwrap();

    receipt["inclusion_proof"] = serde_json::json!(dropped.leaf_hashes[1..]);
    receipt["certificate"] = serde_json::json!(dropped.epochs.proofs()[1].certificate);
    let error = verify_receipt(&mut recovered.epochs, receipt.to_string().as_bytes()).unwrap_err();
    assert!(error.to_string().contains("invalid `epoch_proofs`; "), "{error}");
}

#[tokio::test]
async fn concurrent_writers_leave_the_newest_epoch_in_the_file() {
    check_concurrent_writers(&tempfile::tempdir().unwrap()).await;
}

/// A node locks its data directory.
#[tokio::test]
async fn concurrent_writers_need_no_lock_on_the_directory() {
    let directory = tempfile::tempdir().unwrap();
    let lock = std::fs::File::open(directory.path()).unwrap();
    lock.lock().unwrap();
    check_concurrent_writers(&directory).await;
}

async fn check_concurrent_writers(directory: &tempfile::TempDir) {
    let mock = MockCluster::start().await;
    let chains = [1000, 2000, 3000].map(|max_entry_bytes| {
        let (mut configuration, mut ledger) = (mock.genesis.clone(), mock.lock_ledger());
        configuration.limits.max_entry_bytes = max_entry_bytes;
        ledger.change_configuration(configuration);
        EpochChain::clone(ledger.chain.state.epochs())
    });
    for round_index in 0..30 {
        let path = directory.path().join(format!("{round_index}.epochs.json"));
        let barrier = Barrier::new(chains.len());
        std::thread::scope(|scope| {
            for epochs in &chains {
                scope.spawn(|| {
                    barrier.wait();
                    extend_epoch_file(&path, epochs).unwrap();
                });
            }
        });
        let mut saved = EpochChain::new(mock.genesis.clone()).unwrap();
        extend_from_file(&mut saved, &path).unwrap();
        assert_eq!(saved.proofs().len(), chains.len(), "round {round_index}");
        assert_eq!(directory.path().read_dir().unwrap().count(), round_index + 1);
    }
}

#[tokio::test]
async fn a_save_is_repeated_after_an_error_of_the_file_system() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.epochs.json");
    fs::create_dir(&path).unwrap();
    check_repeated_save(&path, || fs::remove_dir(&path).unwrap()).await;
}

/// The epoch file is a FIFO, so that the test can delete the writer's candidate during each of its reads.
#[tokio::test]
async fn a_save_is_repeated_after_other_writers_have_interrupted_every_attempt() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.epochs.json");
    create_fifo(&path);
    let fifo_path = path.clone();
    std::thread::spawn(move || {
        while let Ok(mut fifo) = fs::File::options().write(true).open(&fifo_path)
            && !fifo.metadata().unwrap().is_file()
        {
            for entry in fifo_path.parent().unwrap().read_dir().unwrap() {
                fs::remove_file(entry.unwrap().path()).unwrap();
            }
            create_fifo(&fifo_path);
            fifo.write_all(b"[]").unwrap();
        }
    });
    check_repeated_save(&path, || fs::remove_file(&path).unwrap()).await;
}

fn create_fifo(path: &Path) {
    assert!(Command::new("mkfifo").arg(path).status().unwrap().success());
}

/// The first save at `path` must fail.
async fn check_repeated_save(path: &Path, remove_fault: impl FnOnce()) {
    let mock = MockCluster::start().await;
    let mut configuration = mock.genesis.clone();
    configuration.limits.max_entry_bytes = 1000;
    mock.lock_ledger().change_configuration(configuration);
    let proof = mock.lock_ledger().chain.state.epochs().proofs()[0].clone();
    let mut saved = EpochChain::new(mock.genesis.clone()).unwrap();
    let cluster = Cluster::with_epoch_file(saved.clone(), path.into());
    cluster.add_epoch_proof(proof).unwrap();
    remove_fault();
    cluster.reload_epoch_file();
    extend_from_file(&mut saved, path).unwrap();
    assert_eq!(saved.proofs().len(), 1);
}
