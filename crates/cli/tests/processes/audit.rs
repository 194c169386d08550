//! `nuvale audit` on running, crashed and rolled-back nodes.

use std::fs;

use nuvale_testkit::local_cluster::{StateBackup, StatePart, copy_directory};
use nuvale_types::NodeId;

use crate::support::{Invocation, Load, TestCluster, wait_until};

#[tokio::test]
async fn online_and_offline_audits_agree_with_a_read() {
    let cluster = TestCluster::start(4).await;
    assert_eq!(cluster.invoke_as_auditor("audit --json").read_json().await[0]["entry_count"], 0);
    cluster.append_lines(0, "one\ntwo\nthree").await;
    let lines = cluster.invoke_as_member(0, "read").read_json().await;
    let is_certified =
        async || cluster.invoke_offline_audit(NodeId(1)).read_json().await[0]["entry_count"] == 3;
    wait_until("node 1 has logged the certificate", is_certified).await;

    let online =
        ["audit --json", "audit --json --node 1"].map(|line| cluster.invoke_as_auditor(line));
    for audit in online.into_iter().chain([cluster.invoke_offline_audit(NodeId(1))]) {
        let result = &audit.read_json().await[0];
        assert_eq!(
            (&result["entry_count"], &result["payload_byte_count"]),
            (&3.into(), &11.into())
        );
        assert_eq!(result["root"], lines[3]["checkpoint"]["root"]);
    }
    cluster.invoke_as_member(0, "audit").expect_error(1, "only an auditor").await;
    let without_source =
        Invocation::new("audit").with_path("--cluster", cluster.get_directory().path());
    without_source.expect_error(2, "--key").await;
}

#[tokio::test]
async fn audits_resume_under_load_and_after_a_crash_of_the_leader() {
    let mut cluster = TestCluster::start(4).await;
    let load = Load::start(&cluster).await;
    let leader = cluster.find_leader().await.unwrap();
    let resume_file = cluster.get_directory().path().join("audit.checkpoint");
    let resume_online = |cluster: &TestCluster| {
        cluster.invoke_as_auditor("audit --json --timeout 60s").with_path("--resume", &resume_file)
    };
    let first = resume_online(&cluster).read_json().await.remove(0);
    load.wait_for_progress().await;
    cluster.invoke_offline_audit(leader).read_json().await;
    cluster.kill_nodes(&[leader]).unwrap();
    load.finish_and_check(&cluster).await;

    let second = resume_online(&cluster).read_json().await.remove(0);
    assert_eq!(second["skipped_entry_count"], first["entry_count"]);
    assert!(second["entry_count"].as_u64() > first["entry_count"].as_u64());
    let survivor = cluster.get_state_path(cluster.list_running_nodes()[0], StatePart::Data);
    let both = cluster.invoke_offline_audit(leader).with_path("--data-dir", survivor);
    let full = both.read_json().await.remove(0);
    for field in ["entry_count", "root", "payload_byte_count"] {
        assert_eq!(full[field], second[field], "{field}");
    }
    let crashed = cluster.invoke_offline_audit(leader).with_path("--resume", &resume_file);
    crashed.expect_error(1, "(truncated)").await;
}

#[tokio::test]
async fn a_receipt_shows_a_truncated_copy_and_bad_files_are_named() {
    let mut cluster = TestCluster::start(4).await;
    let stopped = cluster.find_followers().await[0];
    cluster.stop_nodes(&[stopped]).await.unwrap();
    let receipt = cluster.append_lines(0, "later").await[0].to_string();
    let audit = || cluster.invoke_offline_audit(stopped);
    let with_receipt = |line: &str| audit().with_arguments(["--receipts", "-"]).with_input(line);
    let result = with_receipt(&receipt).expect_error(1, "(truncated)").await.parse_lines();
    assert_eq!(result[0]["first_bad_position"], 0);

    with_receipt(&receipt.replace("\"sequence\":0", "\"sequence\":1"))
        .expect_error(1, "line 1")
        .await;
    with_receipt("").expect_error(1, "no receipt").await;
    let other_file = cluster.get_directory().path().join("notes.txt");
    fs::write(&other_file, "not a checkpoint").unwrap();
    audit().with_path("--data-dir", &other_file).expect_error(2, "Not a directory").await;
    audit().with_path("--resume", &other_file).expect_error(2, "not an audit checkpoint").await;
    audit().with_path("--data-dir", cluster.get_directory().path()).expect_error(1, "no log").await;
}

#[tokio::test]
async fn a_receipt_without_epoch_proofs_is_checked_with_the_epochs_of_the_ledger() {
    let cluster = TestCluster::start(4).await;
    cluster.change_configuration("--revoke member:3").await;
    let receipt = cluster.append_lines(0, "in epoch 1").await.remove(0);
    let data_directory = cluster.get_state_path(NodeId(1), StatePart::Data);
    cluster.invoke_as_auditor("read --node 1 --min-size 2 --timeout 60s").read_json().await;

    let arguments = "audit --json --timeout 60s --receipts - --key auditor.key";
    for audit in [
        cluster.invoke_as_operator(arguments),
        cluster.invoke_from_genesis(arguments),
        cluster.invoke_from_genesis(arguments).with_path("--data-dir", data_directory),
    ] {
        let result = audit.with_input(receipt.to_string()).read_json().await.remove(0);
        assert_eq!((&result["entry_count"], &result["epoch"]), (&2.into(), &1.into()));
    }
}

#[tokio::test]
async fn a_minority_of_outdated_nodes_does_not_pass_as_the_cluster() {
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "first").await;
    cluster.invoke_as_auditor("read --node 0 --min-size 1").read_json().await;
    cluster.kill_nodes(&[NodeId(1), NodeId(2), NodeId(3)]).unwrap();
    cluster.invoke_as_auditor("audit --timeout 5s").expect_error(3, "no verified result").await;
    let pinned = cluster.invoke_as_auditor("audit --json --node 0").read_json().await;
    assert_eq!(pinned[0]["entry_count"], 1);
}

/// Rolling back all nodes with their counters stands for more than `f` broken enclaves. The auditor has
/// the epochs of the first side, which ends epoch 0 with its first leaf.
#[tokio::test]
async fn a_fork_beyond_the_saved_end_of_an_epoch_is_a_finding() {
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_all_nodes();
    let back_up_node = |node_id| cluster.back_up_state(node_id, &StatePart::ALL).unwrap();
    let backups: Vec<_> = cluster.list_nodes().into_iter().map(back_up_node).collect();
    cluster.start_and_wait().await;
    cluster.prepare_change("--max-streams-per-member 77").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    let append = |cluster: &TestCluster| {
        let arguments = "append --key members/0.key --timeout 60s --lines -";
        cluster.invoke_from_genesis(arguments).with_input("one\ntwo\nthree").read_json()
    };
    let first_receipt = append(&cluster).await.remove(2).to_string();
    cluster
        .invoke_from_genesis("read --key auditor.key --node 0 --min-size 4 --timeout 60s")
        .read_json()
        .await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.kill_all_nodes();
    let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
    copy_directory(&data_directory, &cluster.resolve_path("first-side")).unwrap();
    save_checkpoint_at_epoch_start(&cluster).await;

    roll_back_cluster(&mut cluster, &backups).await;
    let second_receipt = append(&cluster).await.remove(2).to_string();

    let both_receipts = format!("{first_receipt}\n{second_receipt}");
    for has_second_side_ended_epoch in [false, true] {
        if has_second_side_ended_epoch {
            cluster.change_configuration("--max-streams-per-member 78").await;
        }
        for (arguments, input) in [
            ("", ""),
            ("--node 1", ""),
            ("--node 1 --resume epoch-start", ""),
            ("--receipts -", &first_receipt),
            ("--receipts - --data-dir first-side", &second_receipt),
            ("--receipts - --data-dir first-side", &both_receipts),
        ] {
            let arguments = format!("audit --cluster auditor --key auditor.key {arguments}");
            cluster
                .invoke_as_operator(&arguments)
                .with_input(input)
                .expect_error(1, "(fork)")
                .await;
        }
    }
}

#[tokio::test]
async fn a_node_that_ends_before_the_epoch_of_the_earlier_audit_is_a_finding() {
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_all_nodes();
    let back_up_node = |node_id| cluster.back_up_state(node_id, &StatePart::ALL).unwrap();
    let backups: Vec<_> = cluster.list_nodes().into_iter().map(back_up_node).collect();
    cluster.start_and_wait().await;
    cluster.prepare_change("--max-streams-per-member 77").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    cluster.invoke_as_auditor("read --node 0 --min-size 1 --timeout 60s").read_json().await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.kill_all_nodes();
    save_checkpoint_at_epoch_start(&cluster).await;
    roll_back_cluster(&mut cluster, &backups).await;
    let audit =
        "audit --cluster auditor --key auditor.key --resume epoch-start --node 1 --timeout 5s";
    let audit = cluster.invoke_as_operator(audit);
    let stderr = audit.expect_error(1, "the first bad position is 0").await.stderr;
    // It is a fork if the restarted nodes have committed an empty block at the height of the change.
    assert!(stderr.contains("(truncated)") || stderr.contains("(fork)"), "{stderr}");
}

#[tokio::test]
async fn a_receipt_of_an_epoch_that_starts_before_its_saved_start_shows_a_fork() {
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_all_nodes();
    let back_up_node = |node_id| cluster.back_up_state(node_id, &StatePart::ALL).unwrap();
    let backups: Vec<_> = cluster.list_nodes().into_iter().map(back_up_node).collect();
    let append = |cluster: &TestCluster, lines: &'static str| {
        let arguments = "append --key members/0.key --timeout 60s --lines -";
        cluster.invoke_from_genesis(arguments).with_input(lines).read_json()
    };
    cluster.start_and_wait().await;
    append(&cluster, "one\ntwo\nthree").await;
    cluster.prepare_change("--max-streams-per-member 77").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    cluster.kill_all_nodes();
    roll_back_cluster(&mut cluster, &backups).await;
    fs::remove_file(cluster.resolve_path("change.json")).unwrap();
    cluster.change_configuration("--max-streams-per-member 78").await;
    let mut receipt = append(&cluster, "other").await.remove(0);
    receipt.as_object_mut().unwrap().remove("epoch_proofs");
    let audit =
        cluster.invoke_as_operator("audit --cluster auditor --key auditor.key --receipts -");
    audit.with_input(receipt.to_string()).expect_error(1, "(fork)").await;
}

#[tokio::test]
async fn an_audit_does_not_wait_for_the_removed_voters_of_its_saved_epoch() {
    let mut cluster = TestCluster::start(4).await;
    cluster.start_standby_nodes(&[4, 5]).await;
    cluster.wait_until_ready(crate::support::TIMEOUT).await.unwrap();
    let auditor_directory = cluster.resolve_path("auditor");
    fs::create_dir(&auditor_directory).unwrap();
    for name in ["cluster.epochs.json", "cluster.toml"] {
        fs::copy(cluster.resolve_path(name), auditor_directory.join(name)).unwrap();
    }
    for (removed_id, promoted_id) in [(0, 4), (1, 5)] {
        cluster.prepare_change(&format!("--replace {removed_id}={promoted_id}")).await;
        cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
        cluster.append_lines(0, "in the new epoch").await;
        cluster.kill_nodes(&[NodeId(removed_id)]).unwrap();
    }
    // Waiting for this timeout would exceed that of the test.
    cluster.run_as_operator("audit --cluster auditor --key auditor.key --timeout 3600s").await;
}

/// Leaves the cluster file and the epochs from before the rollback in `auditor/`.
async fn roll_back_cluster(cluster: &mut TestCluster, backups: &[StateBackup]) {
    let auditor_directory = cluster.resolve_path("auditor");
    fs::create_dir(&auditor_directory).unwrap();
    let [epoch_file, cluster_file] = ["cluster.epochs.json", "cluster.toml"];
    fs::rename(cluster.resolve_path(epoch_file), auditor_directory.join(epoch_file)).unwrap();
    fs::copy(cluster.resolve_path(cluster_file), auditor_directory.join(cluster_file)).unwrap();
    backups.iter().for_each(|backup| cluster.roll_back_state(backup).unwrap());
    cluster.start_and_wait().await;
}

/// Cuts the log of node 0, which has stopped, before epoch 1, and saves its audit in `epoch-start`.
async fn save_checkpoint_at_epoch_start(cluster: &TestCluster) {
    let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
    let headers =
        nuvale_storage::LogReader::open(&data_directory).unwrap().scan_segment(0).into_headers();
    if let Some((offset, _)) = headers.map(Result::unwrap).find(|(_, header)| header.epoch.0 == 1) {
        let segment =
            fs::File::options().write(true).open(data_directory.join("log/0000000000.segment"));
        segment.unwrap().set_len(offset.byte.into()).unwrap();
        fs::remove_file(data_directory.join("log.end")).unwrap();
    }
    let audit = cluster.invoke_offline_audit(NodeId(0));
    let report = audit.with_path("--resume", cluster.resolve_path("epoch-start")).read_json().await;
    assert_eq!((&report[0]["entry_count"], &report[0]["epoch"]), (&1.into(), &1.into()));
}
