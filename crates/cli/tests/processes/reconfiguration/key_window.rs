//! I4: nodes vote on keyed submissions after every way of losing their state.

use std::fs;

use nuvale_testkit::local_cluster::{ClusterSpecification, StatePart};
use nuvale_types::{FormatVersion, KeyedStreams, NodeId};

use super::disaster::{format_export, install_plan};
use super::lost_history::recover_with_lost_history;
use crate::support::{TestCluster, generate_lines, get_numbers};

const KEY_COUNT: usize = 200;

async fn start_cluster(format_version: FormatVersion) -> TestCluster {
    let specification = ClusterSpecification {
        node_count: 4,
        member_count: 4,
        format_version,
        ..Default::default()
    };
    let mut cluster = TestCluster::create_from(specification).await;
    cluster.start_and_wait().await;
    cluster
}

async fn append_keys(cluster: &TestCluster, key_prefix: &str) -> Vec<u64> {
    let arguments = format!("append --timeout 60s --idempotency-key {key_prefix} --lines -");
    let append = cluster.invoke_as_member(1, &arguments).with_input(generate_lines(20, KEY_COUNT));
    let positions = get_numbers(&append.read_json().await, "position");
    assert_eq!(positions.len(), KEY_COUNT);
    positions
}

async fn restart_without_indexes(cluster: &mut TestCluster) {
    cluster.kill_all_nodes();
    for node_id in cluster.list_nodes() {
        fs::remove_dir_all(cluster.get_state_path(node_id, StatePart::Data).join("index")).unwrap();
    }
    cluster.start_and_wait().await;
}

#[tokio::test]
async fn keys_commit_once_after_all_nodes_restart_lose_their_indexes_or_join() {
    let mut cluster = start_cluster(FormatVersion::V3).await;
    let positions = append_keys(&cluster, "first").await;
    cluster.kill_all_nodes();
    cluster.start_and_wait().await;
    append_keys(&cluster, "restarted").await;
    restart_without_indexes(&mut cluster).await;
    append_keys(&cluster, "replayed").await;

    // The attesters must agree on the window, and each commit then needs the node that has joined.
    let node_id = NodeId(3);
    cluster.kill_nodes(&[node_id]).unwrap();
    cluster.wipe_state(node_id, &[StatePart::Data]).unwrap();
    let settings_file = cluster.get_directory().get_settings_file(node_id);
    fs::write(settings_file, "[join]\nmin_lag_entries = 100").unwrap();
    cluster.start_and_wait().await;
    cluster.wait_for_log(node_id, "restarting from an attested snapshot").await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    append_keys(&cluster, "joined").await;
    assert_eq!(append_keys(&cluster, "first").await, positions);
}

#[tokio::test]
async fn keys_commit_after_a_signed_loss_and_the_loss_of_all_indexes() {
    let mut cluster = recover_with_lost_history().await;
    append_keys(&cluster, "first").await;
    restart_without_indexes(&mut cluster).await;
    let append = cluster.invoke_as_member(1, "append --timeout 60s --idempotency-key replayed -");
    append.with_input("entry").read_json().await;
}

#[tokio::test]
async fn a_plan_that_activates_version_3_selects_unused_keyed_streams() {
    let mut cluster = start_cluster(FormatVersion::V2).await;
    let positions = append_keys(&cluster, "first").await;
    let used_id = 4_000_000_000;
    let append = format!("append --timeout 60s --stream {used_id} -");
    cluster.invoke_as_member(0, &append).with_input("entry").read_json().await;
    let shown = cluster.run_as_operator("configuration show").await;
    let edited = shown.replace("format_version = 2", "format_version = 3");
    let edited = format!("{edited}\n[keyed_streams]\nfirst_stream_id = {used_id}\n");
    fs::write(cluster.resolve_path("edited.toml"), edited).unwrap();

    cluster.kill_all_nodes();
    let mut reports = Vec::new();
    for node_id in cluster.list_nodes() {
        cluster.run_as_operator(&format_export(node_id)).await;
        reports.push(format!("{node_id}.report"));
    }
    install_plan(&cluster, &reports, "--from edited.toml").await;
    cluster.start_and_wait().await;
    let shown = cluster.run_as_operator("configuration show").await;
    let expected = format!("first_stream_id = {}", used_id - KeyedStreams::COUNT);
    assert!(shown.contains(&expected), "{shown}");
    cluster.invoke_as_member(0, &append).with_input("entry").read_json().await;
    assert_eq!(append_keys(&cluster, "first").await, positions);
    append_keys(&cluster, "activated").await;
}
