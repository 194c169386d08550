//! Files that version 1 wrote. If a test here fails, fix the code: never regenerate the fixture.

use std::fs;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use nuvale_api::files::read_cluster_file;
use nuvale_enclave::{Enclave, Request, Response, read_frame, write_frame};
use nuvale_storage::{Leaf, StorageOptions};
use nuvale_testkit::local_cluster::copy_directory;
use nuvale_types::{Committee, Epoch, Receipt, SigningKey};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::Invocation;

fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1").join(name)
}

fn read_json_lines(name: &str) -> Vec<Value> {
    let text = fs::read_to_string(get_fixture_path(name)).unwrap();
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn load_genesis() -> Committee {
    Committee::from_genesis(read_cluster_file(get_fixture_path("cluster.toml")).unwrap()).unwrap()
}

/// Opening a directory or resuming an audit writes, so those tests work on a copy.
fn copy_fixture(name: &str) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    copy_directory(&get_fixture_path(name), copy.path()).unwrap();
    copy
}

fn invoke(arguments: &str) -> Invocation {
    Invocation::new(arguments).with_path("--cluster", get_fixture_path("cluster.toml"))
}

#[tokio::test]
async fn version_1_receipts_and_evidence_verify() {
    let files = ["receipts.jsonl", "evidence.jsonl"].map(get_fixture_path);
    invoke("verify").with_arguments(files).run().await.expect_exit_code(0);
}

#[tokio::test]
async fn a_version_1_ledger_passes_a_full_and_a_resumed_audit() {
    let (copy, expected) = (copy_fixture(""), read_json_lines("audit.json").remove(0));
    let audit = || invoke("audit --json").with_path("--data-dir", copy.path().join("data"));
    let full =
        audit().with_path("--receipts", copy.path().join("receipts.jsonl")).read_json().await;
    let resumed =
        audit().with_path("--resume", copy.path().join("audit.checkpoint")).read_json().await;
    for field in ["entry_count", "root", "payload_byte_count", "epoch"] {
        assert_eq!([&full[0][field], &resumed[0][field]], [&expected[field]; 2], "{field}");
    }
    assert!(resumed[0]["skipped_entry_count"].as_u64() > Some(0));
}

#[test]
fn a_version_1_data_directory_opens_and_serves_its_entries() {
    let copy = copy_fixture("data");
    let options = StorageOptions::default();
    let storage = nuvale_storage::open(copy.path(), load_genesis(), options, |_| {}).unwrap();
    assert!(!storage.has_lost_records);
    assert_eq!(storage.evidence.list().len(), read_json_lines("evidence.jsonl").len());
    for line in read_json_lines("receipts.jsonl") {
        let Receipt { position, entry, .. } = serde_json::from_value(line).unwrap();
        let leaves = storage
            .ledger
            .get_reader()
            .read_leaves(position.0..position.0 + 1, 0, |_, _| true)
            .unwrap();
        assert_eq!(leaves, [Leaf::Entry(entry)]);
    }
}

#[test]
fn a_version_1_counter_opens() {
    let (copy, any_key) = (copy_fixture("enclave"), SigningKey::from_seed([1; 32]));
    let enclave = Enclave::open(any_key, load_genesis().ledger_id(), true, copy.path()).unwrap();
    let (host, enclave_end) = UnixStream::pair().unwrap();
    std::thread::spawn(move || enclave.serve_connection(&enclave_end));
    write_frame(&host, &Request::GetCounter).unwrap();
    let Response::Counter(counter) = read_frame(&host).unwrap() else {
        panic!("the enclave has no counter")
    };
    assert_eq!((counter.epoch, counter.last_vote.is_some()), (Epoch(1), true));
    assert_eq!(counter.timeout, Default::default());
}

#[tokio::test]
async fn version_1_reports_and_plans_open_and_a_recovered_ledger_passes_the_audit() {
    let copy = copy_fixture("../version-1-recovery");
    let invoke = |arguments: &str| {
        Invocation::new(&format!("{arguments} --cluster .")).with_working_directory(copy.path())
    };
    let audit = invoke("audit --json --data-dir data --receipts receipts.jsonl").read_json().await;
    let expected = read_json_lines("../version-1-recovery/audit.json");
    for field in ["entry_count", "root", "epoch"] {
        assert_eq!(audit[0][field], expected[0][field], "{field}");
    }
    // Only a copy of the same plan can be merged.
    for command in [
        "verify receipts.jsonl",
        "recovery plan --remove 4 --output new.json 0.report 1.report 2.report 3.report",
        "configuration merge new.json plan.json",
        "recovery install new.json",
        "recovery install plan.json",
    ] {
        invoke(command).run().await.expect_exit_code(0);
    }
}

#[tokio::test]
async fn an_audit_gives_no_verdict_on_a_directory_of_a_later_format_version() {
    let copy = copy_fixture("");
    let data_directory = copy.path().join("data");
    nuvale_storage::fixtures::write_future_end_file(&data_directory);
    let audit = invoke("audit").with_path("--data-dir", data_directory);
    assert_eq!(audit.expect_error(3, "use the release that wrote it").await.stdout, "");
}
