//! Follows `docs/operate/backup.md`, and opens what version 0.2.0 stored on a node that had joined.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use nuvale_api::epoch_file::read_epochs;
use nuvale_storage::{ArchiveOptions, Leaf, StorageOptions};
use nuvale_testkit::local_cluster::{StatePart, copy_directory};
use nuvale_types::{Committee, NodeId};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Invocation, Load, TIMEOUT, TestCluster, generate_lines, wait_until};

const FIXTURE_DIRECTORY: &str = "tests/fixtures/version-2-joined";
const FIXTURE_ENTRY_COUNT: u64 = 415;

/// Runs the manual's own commands.
pub fn create_backup(data_directory: &Path, backup_directory: &Path) {
    let mut blocks = include_str!("../../../../docs/operate/backup.md").split("```");
    let script = blocks.find_map(|block| block.strip_prefix("sh").filter(|it| it.contains("find")));
    let mut shell = Command::new("sh");
    shell.args(["-c", script.unwrap()]).env("DATA", data_directory).env("BACKUP", backup_directory);
    assert!(shell.status().unwrap().success());
}

/// In the order of their names.
fn list_segments(data_directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(data_directory.join("log")).unwrap().map(|it| it.unwrap().path());
    let mut paths: Vec<_> = paths.filter(|path| path.extension().unwrap() == "segment").collect();
    paths.sort();
    paths
}

fn copy_segments(paths: &[PathBuf]) -> TempDir {
    let copy = TempDir::new().unwrap();
    fs::create_dir(copy.path().join("log")).unwrap();
    for path in paths {
        fs::copy(path, copy.path().join("log").join(path.file_name().unwrap())).unwrap();
    }
    copy
}

async fn audit_copy(cluster_directory: &Path, data_directory: &Path) -> Value {
    let audit = Invocation::new("audit --json").with_path("--cluster", cluster_directory);
    audit.with_path("--data-dir", data_directory).read_json().await.remove(0)
}

async fn audit_incomplete_copy(cluster_directory: &Path, segments: &[PathBuf]) -> Value {
    let (audit, copy) = (Invocation::new("audit --json"), copy_segments(segments));
    let audit =
        audit.with_path("--cluster", cluster_directory).with_path("--data-dir", copy.path());
    audit.expect_error(3, "its log continues in segments").await.parse_lines().remove(0)
}

#[tokio::test]
async fn the_audit_of_a_backup_without_its_last_segments_exits_3() {
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(0));
    let settings_file = cluster.get_directory().get_settings_file(node_id);
    fs::write(settings_file, "[storage]\nsegment_bytes = 40000").unwrap();
    cluster.start_and_wait().await;
    let lines = generate_lines(500, 500);
    for _ in 0..12 {
        cluster.append_lines(0, &lines).await;
    }
    // The node seals the last segment that this audit has listed.
    let audit = cluster.invoke_offline_audit(node_id).with_arguments(["--max-mb-per-s", "2"]);
    tokio::select! {
        outcome = audit.run() => drop(outcome.expect_exit_code(0)),
        () = async { loop { cluster.append_lines(1, &lines).await; } } => {}
    }
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let segments = list_segments(&cluster.get_state_path(node_id, StatePart::Data));
    audit_incomplete_copy(cluster.get_directory().path(), &segments[..1]).await;

    let copy = copy_segments(&segments[..1]);
    let comparison = cluster.invoke_offline_audit(node_id).with_path("--data-dir", copy.path());
    comparison.expect_error(3, "its log continues in segments").await;
}

#[tokio::test]
async fn the_backup_of_a_joined_node_is_complete_and_no_part_of_it_passes_as_complete() {
    let (mut cluster, [joined, restored]) = (TestCluster::start(4).await, [3, 0].map(NodeId));
    let lines = generate_lines(500, 200);
    let mut receipts = cluster.append_lines(3, &lines).await;
    cluster.kill_nodes(&[joined]).unwrap();
    cluster.wipe_state(joined, &[StatePart::Data]).unwrap();
    let settings = "[join]\nmin_lag_entries = 100\n[storage]\nsegment_bytes = 40000";
    fs::write(cluster.get_directory().get_settings_file(joined), settings).unwrap();
    cluster.start_and_wait().await;
    cluster.wait_for_log(joined, "the history is complete").await;
    for _ in 0..3 {
        receipts.extend(cluster.append_lines(3, &lines).await);
    }
    cluster.assert_ledger_equals(&receipts).await;
    let read =
        format!("read --node {joined} --min-size {} --count 1 --timeout 60s", receipts.len());
    cluster.invoke_as_auditor(&read).read_json().await;
    cluster.stop_nodes(&[joined]).await.unwrap();

    let (root, backup) = (cluster.resolve_path(""), cluster.resolve_path("backup"));
    create_backup(&cluster.get_state_path(joined, StatePart::Data), &backup);
    let report = audit_copy(&root, &backup).await;
    let counts = ["entry_count", "uncertified_entry_count"].map(|it| report[it].as_u64().unwrap());
    assert_eq!(counts.iter().sum::<u64>(), receipts.len() as u64);
    let segments = list_segments(&backup);
    for count in 1..=segments.len() - 2 {
        let report = audit_incomplete_copy(&root, &segments[..count]).await;
        assert_eq!(report["may_be_incomplete"], true, "up to {:?}", segments[count - 1]);
    }
    let copy = copy_segments(&segments[..1]);
    fs::copy(backup.join("log/join.snapshot"), copy.path().join("log/join.snapshot")).unwrap();
    let audit = Invocation::new("audit").with_path("--cluster", &root);
    audit.with_path("--data-dir", copy.path()).run().await.expect_exit_code(3);

    cluster.start_and_wait().await;
    cluster.kill_nodes(&[restored]).unwrap();
    cluster.wipe_state(restored, &[StatePart::Data]).unwrap();
    fs::rename(backup, cluster.get_state_path(restored, StatePart::Data)).unwrap();
    cluster.start_restored_node(restored).unwrap();
    cluster.start_and_wait().await;
    // The restored node is now part of every quorum.
    cluster.kill_nodes(&[joined]).unwrap();
    Load::start_after(&cluster, receipts).await.finish_and_check(&cluster).await;
}

fn copy_fixture() -> TempDir {
    let root = TempDir::new().unwrap();
    copy_directory(Path::new(FIXTURE_DIRECTORY), root.path()).unwrap();
    root
}

/// Opens the data directory as its node does, and reads every entry. It then audits the files.
async fn assert_fixture_is_complete(root: &Path, archive: Option<ArchiveOptions>) {
    let genesis = Committee::clone(read_epochs(root.join("cluster.toml")).unwrap().current());
    // Release 0.2.0 wrote no marker, so its archive needs this step.
    if let Some(options) = &archive {
        nuvale_storage::initialize_archive(genesis.ledger_id(), options).unwrap();
    }
    let (path, options) = (root.join("data"), StorageOptions { archive, ..Default::default() });
    let read_entries = move || {
        let storage = nuvale_storage::open(&path, genesis, options, drop).unwrap();
        assert!(!storage.has_lost_records && !path.join("joined").exists());
        let reader = storage.ledger.get_reader();
        for position in 0..FIXTURE_ENTRY_COUNT {
            let leaves = reader.read_leaves(position..position + 1, 0, |_, _| true).unwrap();
            assert!(matches!(leaves[..], [Leaf::Entry(_)]));
        }
        storage
    };
    let storage = tokio::task::spawn_blocking(read_entries).await.unwrap();
    let has_current_url = |name: &&str| {
        let manifest = fs::read(root.join("data").join(name)).ok();
        manifest.is_none_or(|it| String::from_utf8_lossy(&it).contains(root.to_str().unwrap()))
    };
    let names = ["archive.manifest", "joined-archive.manifest"];
    wait_until("the archive's URL is saved", async || names.iter().all(has_current_url)).await;
    tokio::task::spawn_blocking(|| drop(storage)).await.unwrap();
    let report = audit_copy(root, &root.join("data")).await;
    assert_eq!(report["entry_count"], FIXTURE_ENTRY_COUNT);
    assert_eq!(report["may_be_incomplete"], false);
}

#[tokio::test]
async fn a_nested_joined_directory_opens_whole_also_after_an_interrupted_move() {
    let moves = [
        ("joined/log/0000000003.segment", "log/joined-0000000003.segment"),
        ("joined/index", "index/joined"),
        ("joined/join.snapshot", "join.snapshot"),
    ];
    for move_count in 0..=moves.len() {
        let root = copy_fixture();
        let get_path = |name| root.path().join("data").join(name);
        for (source, target) in &moves[..move_count] {
            fs::rename(get_path(source), get_path(target)).unwrap();
        }
        let url = format!("file://{}/archive", root.path().display());
        let archive = ArchiveOptions::new(url, "node-3".into());
        assert_fixture_is_complete(root.path(), Some(archive)).await;
    }
}

#[tokio::test]
async fn the_manual_brings_back_every_part_of_a_joined_log() {
    let root = copy_fixture();
    let [data_directory, archive_directory] = ["data", "archive"].map(|it| root.path().join(it));
    let archive =
        ArchiveOptions::new(format!("file://{}", archive_directory.display()), "node-3".into());
    assert_fixture_is_complete(root.path(), Some(archive)).await;
    assert!(!data_directory.join("log/joined-0000000000.segment").exists());

    let mut blocks = include_str!("../../../../docs/operate/archive.md").split("```");
    let script =
        blocks.find_map(|block| block.strip_prefix("sh").filter(|it| it.contains("$DATA")));
    let run_script = |script: &str| {
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).env("DATA", &data_directory).env("ARCHIVE", &archive_directory);
        shell.status().unwrap().success()
    };
    let (script, moved_prefix) = (script.unwrap(), root.path().join("moved"));
    let prefix = archive_directory.join("node-3-joined-3d6186a72270043f");
    fs::rename(&prefix, &moved_prefix).unwrap();
    assert!(!run_script(script), "the script has skipped evicted segments");
    fs::rename(&moved_prefix, &prefix).unwrap();
    assert!(run_script(&script.replace("rm -f", "true")));
    // The part is now like one that has uploaded nothing.
    fs::rename(&prefix, &moved_prefix).unwrap();
    for _ in 0..2 {
        assert!(run_script(script));
    }
    fs::remove_dir_all(archive_directory).unwrap();
    assert_fixture_is_complete(root.path(), None).await;
}

#[tokio::test]
async fn a_backup_with_only_the_segments_of_a_nested_joined_directory_is_audited_and_restored() {
    let (fixture, root) = (Path::new(FIXTURE_DIRECTORY), copy_fixture());
    fs::remove_dir_all(root.path().join("data")).unwrap();
    let parts = [
        ["data", "archive/node-3-7970c9114a7f3152"],
        ["data/joined", "archive/node-3-joined-3d6186a72270043f"],
    ];
    for names in parts {
        let segments = names.map(|name| list_segments(&fixture.join(name))).concat();
        fs::rename(copy_segments(&segments).keep(), root.path().join(names[0])).unwrap();
    }
    let report = audit_copy(root.path(), &root.path().join("data")).await;
    assert_eq!(report["entry_count"], FIXTURE_ENTRY_COUNT);
    assert_fixture_is_complete(root.path(), None).await;
}

#[tokio::test]
async fn a_backup_is_audited_after_its_archive_has_moved() {
    let root = copy_fixture();
    let get_url = |name| format!("file://{}/{name}", root.path().display());
    let archive = ArchiveOptions::new(get_url("archive"), "node-3".into());
    assert_fixture_is_complete(root.path(), Some(archive)).await;
    fs::rename(root.path().join("archive"), root.path().join("moved")).unwrap();
    let audit = || {
        let audit = Invocation::new("audit --json").with_path("--cluster", root.path());
        audit.with_path("--data-dir", root.path().join("data"))
    };
    for name in ["moved", "moved/node-3-7970c9114a7f3152"] {
        let report =
            audit().with_arguments(["--archive", &get_url(name)]).read_json().await.remove(0);
        assert_eq!(report["copies"][0]["entry_count"], FIXTURE_ENTRY_COUNT);
    }
}

#[test]
fn the_audit_of_an_archive_does_not_panic_without_descriptors() {
    let root = copy_fixture();
    let run_audit = |limit| {
        let script = format!(
            r#"ulimit -n {limit} && exec "$0" audit --cluster . --archive "file://$PWD/archive""#
        );
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_nuvale")]).current_dir(root.path());
        let output = shell.output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!stderr.contains("panicked"), "{limit} descriptors: {stderr}");
        output.status.success()
    };
    assert!((10..200).any(run_audit));
}

#[test]
fn an_audit_that_lacks_descriptors_or_threads_gives_no_verdict() {
    let root = copy_fixture();
    for limit in ["ulimit -n 5", "export RUST_MIN_STACK=1000000000000000"] {
        let script =
            format!(r#"{limit} && exec "$0" audit --cluster . --archive "file://$PWD/archive""#);
        let mut shell = Command::new("sh");
        shell.args(["-c", &script, env!("CARGO_BIN_EXE_nuvale")]).current_dir(root.path());
        let output = shell.output().unwrap();
        assert_eq!(output.status.code(), Some(3), "{limit}: {output:?}");
    }
}

#[tokio::test]
async fn a_node_exits_and_writes_nothing_into_a_backup_that_is_restored_while_it_runs() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    let mut receipts = cluster.append_lines(0, "in the backup").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    let [backup, restored] = ["backup", "restored"].map(|it| cluster.resolve_path(it));
    for copy in [&backup, &restored] {
        copy_directory(&data_directory, copy).unwrap();
    }
    cluster.start_and_wait().await;
    receipts.extend(cluster.append_lines(0, "after the backup").await);
    // Two renames would leave the path without a directory for a moment.
    let (directory, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(directory, &restored, directory, &data_directory, flags).unwrap();
    receipts.extend(cluster.append_lines(0, "after the restore").await);
    let exit = tokio::time::timeout(TIMEOUT, cluster.wait_for_exit()).await.unwrap();
    assert_eq!((exit.node_id, exit.status.code()), (node_id, Some(2)), "{exit}");
    // A thread that had passed its check may have created a temporary file, which no start reads.
    let mut diff = Command::new("diff");
    let diff = diff.args(["-rq", "-x", "*.tmp"]).args([backup, data_directory]).output().unwrap();
    assert!(diff.status.success(), "{diff:?}");

    cluster.start_restored_node(node_id).unwrap();
    cluster.start_and_wait().await;
    cluster.assert_ledger_equals(&receipts).await;
}
