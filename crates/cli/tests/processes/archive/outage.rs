//! Clusters whose archives are unreachable.

use nuvale_recovery::SurvivorReport;
use nuvale_types::{Committee, Epoch, Height};

use super::*;
use crate::reconfiguration::disaster::format_export;

const FIRST_TREE_FILE: &str = "index/tree-00.table";

fn invoke_append(cluster: &TestCluster, member_id: u32, options: &str) -> Invocation {
    let arguments = format!("append --stream 9 --lines - {options}");
    cluster.invoke_as_member(member_id, &arguments).with_input("payment\n")
}

/// The last entry and the checkpoint of member 1 are only in the archive, which is unmounted.
async fn start_with_archived_checkpoint() -> TestCluster {
    let mut cluster = TestCluster::create(4).await;
    let ((path, url), node_ids) = (get_archive_directory(&cluster), cluster.list_nodes());
    configure_archive(&cluster, &url, "").await;
    cluster.start_and_wait().await;
    invoke_append(&cluster, 1, "").read_json().await;
    let old_checkpoint = cluster.get_directory().path().join("members/1.key.checkpoint");
    let old_content = fs::read(&old_checkpoint).unwrap();
    invoke_append(&cluster, 0, "")
        .with_input("entry\n".repeat(9000))
        .run()
        .await
        .expect_exit_code(0);
    let load = Load::start(&cluster).await;
    for &node_id in &node_ids {
        let path = cluster.get_state_path(node_id, StatePart::Data).join(FIRST_TREE_FILE);
        wait_until("the first leaf hashes are evicted", async || {
            let index_path = path.with_file_name("tree-00.0000000000064.table");
            index_path.exists() && !path.exists()
        })
        .await;
    }
    load.finish().await;
    fs::write(old_checkpoint, old_content).unwrap();
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    restart_nodes(&mut cluster, &node_ids).await;
    cluster
}

#[tokio::test]
async fn a_checkpoint_stays_saved_until_it_is_proved_consistent() {
    let cluster = start_with_archived_checkpoint().await;
    let has_pending_record = || {
        let entries = fs::read_dir(cluster.get_directory().path().join("members")).unwrap();
        let directories = entries.filter_map(|entry| fs::read_dir(entry.unwrap().path()).ok());
        let mut names = directories.flatten().map(|entry| entry.unwrap().file_name());
        names.any(|name| name.to_string_lossy().starts_with("1-"))
    };
    cluster.invoke_as_member(1, "read --count 0 --timeout 30s").read_json().await;
    invoke_append(&cluster, 1, "--timeout 60s").read_json().await;
    assert!(has_pending_record());

    let (path, _) = get_archive_directory(&cluster);
    fs::rename(path.with_extension("unmounted"), path).unwrap();
    wait_until("a command has proved the old checkpoint", async || {
        cluster.invoke_as_member(1, "read --count 0 --timeout 60s").read_json().await;
        !has_pending_record()
    })
    .await;
}

#[tokio::test]
async fn a_member_whose_last_entry_and_checkpoint_are_archived_appends_without_the_archive() {
    let cluster = start_with_archived_checkpoint().await;
    // The second command repeats the first.
    let mut receipts = invoke_append(&cluster, 1, "").read_json().await;
    assert_eq!(receipts[0]["sequence"], 1);
    receipts.extend(invoke_append(&cluster, 1, "--first-sequence 1").read_json().await);
    receipts
        .extend(cluster.invoke_as_member(1, "receipt --stream 9 --sequence 1").read_json().await);
    assert!(receipts.iter().all(|receipt| receipt["position"] == receipts[0]["position"]));
    cluster.verify_lines(&receipts).await;
}

#[tokio::test]
async fn a_wiped_node_whose_lag_is_short_and_archived_joins_without_the_archive() {
    let mut cluster = TestCluster::create(4).await;
    let ((path, url), node_ids) = (get_archive_directory(&cluster), cluster.list_nodes());
    configure_archive(&cluster, &url, "").await;
    start_archiving(&mut cluster).await.finish().await;
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    cluster.kill_nodes(&node_ids).unwrap();
    cluster.wipe_state(NODE, &[StatePart::Data]).unwrap();
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    let receipts = cluster.append_lines(0, "needs the vote of the wiped node").await;
    cluster.verify_lines(&receipts).await;
}

#[tokio::test]
async fn a_restored_node_that_has_joined_before_joins_again_without_the_archive() {
    let mut cluster = TestCluster::create(4).await;
    let ((path, url), node_ids) = (get_archive_directory(&cluster), cluster.list_nodes());
    let unmounted_path = path.with_extension("unmounted");
    configure_archive(&cluster, &url, "").await;
    start_archiving(&mut cluster).await.finish().await;
    cluster.kill_nodes(&[NODE]).unwrap();
    cluster.wipe_state(NODE, &[StatePart::Data]).unwrap();
    configure_archive(&cluster, &url, "[join]\nmin_lag_entries = 10").await;
    cluster.start_and_wait().await;
    cluster.wait_for_log(NODE, "the history is complete").await;
    cluster.kill_nodes(&[NODE]).unwrap();
    configure_archive(&cluster, &url, "").await;
    let data_directory = cluster.get_state_path(NODE, StatePart::Data);
    let backup = cluster.back_up_state(NODE, &[StatePart::Data]).unwrap();

    cluster.start_and_wait().await;
    for &node_id in &node_ids {
        let metric = "nuvale_archive_evicted_files_total";
        let initial_count = cluster.read_metric(node_id, metric).await;
        wait_until("segments after the backup are evicted", async || {
            cluster.append_lines(0, &generate_lines(50_000, 3)).await;
            cluster.read_metric(node_id, metric).await >= initial_count + 8.0
        })
        .await;
    }
    cluster.kill_nodes(&node_ids).unwrap();
    fs::rename(&path, &unmounted_path).unwrap();
    fs::write(&path, "not a directory").unwrap();
    cluster.roll_back_state(&backup).unwrap();
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.append_lines(0, "needs the vote of the restored node").await;
    assert!(data_directory.join("join000002.snapshot").exists());

    fs::remove_file(&path).unwrap();
    fs::rename(&unmounted_path, &path).unwrap();
    wait_until("the history is complete", async || {
        cluster.read_metric(NODE, "nuvale_history_complete").await == 1.0
    })
    .await;
    cluster.stop_nodes(&[NODE]).await.unwrap();
    cluster.invoke_offline_audit(NODE).run().await.expect_exit_code(0);
    invoke_archive_audit(&cluster, &url).run().await.expect_exit_code(0);
}

#[tokio::test]
async fn a_node_restored_from_a_backup_votes_without_the_archive_and_keeps_its_history() {
    let mut cluster = TestCluster::create(4).await;
    let ((path, url), node_ids) = (get_archive_directory(&cluster), cluster.list_nodes());
    configure_archive(&cluster, &url, "").await;
    let mut receipts = start_archiving(&mut cluster).await.finish().await;
    cluster.kill_nodes(&node_ids).unwrap();
    let (data_directory, backup_directory) =
        (cluster.get_state_path(NODE, StatePart::Data), cluster.resolve_path("backup"));
    crate::backup::create_backup(&data_directory, &backup_directory);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&backup_directory, &data_directory).unwrap();
    fs::write(data_directory.join("restored"), "").unwrap();
    let settings_file = cluster.get_directory().get_settings_file(NODE);
    let settings = fs::read_to_string(&settings_file).unwrap() + "timeout_ms = 500\n";
    fs::write(settings_file, settings).unwrap();
    fs::rename(&path, path.with_extension("unmounted")).unwrap();

    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    receipts.extend(invoke_append(&cluster, 1, "--timeout 60s").read_json().await);
    assert_eq!(cluster.read_metric(NODE, "nuvale_history_complete").await, 0.0);
    restart_nodes(&mut cluster, &[NODE]).await;

    // It counts as a survivor, and reports the backup's positions as missing.
    cluster.stop_nodes(&[NODE]).await.unwrap();
    let export = cluster.invoke_as_operator(&format_export(NODE));
    let stderr = export.run().await.expect_exit_code(0).stderr;
    assert!(stderr.contains("another survivor must have positions 0 to"), "{stderr}");
    assert!(stderr.matches("repeating a request").count() > 1, "{stderr}");
    let export = format!(
        "recovery export --cluster-dir . --node {NODE} --output local.report --skip-archive"
    );
    let stderr = cluster.invoke_as_operator(&export).run().await.expect_exit_code(0).stderr;
    assert!(stderr.matches("repeating a request").count() <= 1, "{stderr}");
    assert!(stderr.contains("another survivor must have positions 0 to"), "{stderr}");
    cluster.start_and_wait().await;

    // Only the restored node's own objects return, so no peer can serve the history.
    let unmounted_path = path.with_extension("unmounted");
    for entry in fs::read_dir(&unmounted_path).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with(&format!("node-{NODE}-")) {
            fs::create_dir_all(&path).unwrap();
            fs::rename(entry.path(), path.join(entry.file_name())).unwrap();
        }
    }
    cluster.wait_for_log(NODE, "the history is complete").await;
    assert!(!data_directory.join("placeholder").exists());
    cluster.stop_nodes(&[NODE]).await.unwrap();
    let audit = cluster.invoke_offline_audit(NODE).read_json().await;
    assert!(
        audit[0]["entry_count"].as_u64().unwrap()
            > receipts.last().unwrap()["position"].as_u64().unwrap()
    );
}

/// Drops the epochs after that of node 0's log. Leaves `NODE` stopped.
async fn resume_from_node_0(cluster: &mut TestCluster) {
    let node_ids = cluster.list_nodes();
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    fs::write(cluster.get_state_path(NodeId(0), StatePart::Data).join("restored"), "").unwrap();
    cluster.run_as_operator(&format_export(NodeId(0))).await;
    let mut edits = "--accept-unproved-tail".to_owned();
    for node_id in &node_ids {
        let rotate = format!("rotate --cluster-dir . --node {node_id}");
        cluster.generate_part(&format!("{node_id}.toml"), &rotate).await;
        edits += &format!(" --rekey {node_id}.toml");
    }
    crate::reconfiguration::disaster::install_plan(cluster, &["0.report".into()], &edits).await;
    for node_id in node_ids {
        cluster.run_as_operator(&format!("keygen activate --cluster-dir . --node {node_id}")).await;
        if node_id != NodeId(0) {
            cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
        }
        if node_id != NODE {
            cluster.start_node(node_id).unwrap();
        }
    }
}

/// The new epoch 1 has more entries than the dropped one, in fewer blocks.
#[tokio::test]
async fn a_backup_of_a_dropped_epoch_does_not_become_the_history_of_a_join_without_the_archive() {
    let mut cluster = TestCluster::create(4).await;
    let (path, url) = get_archive_directory(&cluster);
    configure_archive(&cluster, &url, "").await;
    for node_id in cluster.list_nodes() {
        let settings_file = cluster.get_directory().get_settings_file(node_id);
        let settings = fs::read_to_string(&settings_file).unwrap() + "timeout_ms = 500\n";
        fs::write(settings_file, if node_id == NODE { &settings } else { "" }).unwrap();
    }
    cluster.start_and_wait().await;
    cluster.append_lines(0, "kept").await;
    cluster
        .invoke_as_member(0, "read --count 0 --node 0 --min-size 1 --timeout 60s")
        .read_json()
        .await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let early_backup = cluster.back_up_state(NodeId(0), &[StatePart::Data]).unwrap();
    cluster.start_and_wait().await;
    cluster.prepare_change("--revoke member:3").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    let (data_directory, mut dropped_count) = (cluster.get_state_path(NODE, StatePart::Data), 0);
    wait_until("the first segment is evicted", async || {
        dropped_count += cluster.append_lines(1, &generate_lines(5000, 1)).await.len();
        dropped_count >= 50 && !data_directory.join(FIRST_SEGMENT).exists()
    })
    .await;
    cluster.kill_all_nodes();
    let backup_directory = cluster.resolve_path("backup");
    crate::backup::create_backup(&data_directory, &backup_directory);

    cluster.roll_back_state(&early_backup).unwrap();
    resume_from_node_0(&mut cluster).await;
    cluster.append_lines(2, &"repeated\n".repeat(dropped_count + 1)).await;
    fs::remove_dir_all(&data_directory).ok();
    fs::rename(&backup_directory, &data_directory).unwrap();
    fs::write(data_directory.join("restored"), "").unwrap();
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    cluster.start_node(NODE).unwrap();
    wait_until("the node has joined", async || {
        let mut names = fs::read_dir(&data_directory).unwrap().map(|it| it.unwrap().file_name());
        names.any(|name| {
            name.to_str().is_some_and(|it| it.starts_with("join") && it.ends_with(".snapshot"))
        })
    })
    .await;
    fs::rename(path.with_extension("unmounted"), &path).unwrap();
    cluster.wait_for_log(NODE, "of another branch than the ledger's").await;

    // A plan must not count that history as a copy.
    cluster.kill_all_nodes();
    cluster.run_as_operator(&format_export(NODE)).await;
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let bytes = fs::read(cluster.resolve_path(&format!("{NODE}.report"))).unwrap();
    let report = SurvivorReport::decode(bytes, &genesis).unwrap();
    let missing_blocks = &report.missing_history.missing_blocks;
    let first_block = (Epoch(1), Height(1));
    assert!(missing_blocks.iter().any(|it| it.contains(&first_block)), "{missing_blocks:?}");
}
