//! Changes of the nodes, under load.

use std::fs;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use crate::support::{Load, TIMEOUT, TestCluster, get_numbers, wait_until};

#[tokio::test]
async fn seven_nodes_grow_to_nine_and_lose_a_site() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    cluster.start_standby_nodes(&[7, 8]).await;
    cluster.change_configuration("--promote 7 --promote 8").await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    let configuration = cluster.run_as_operator("configuration show").await;
    assert!(configuration.contains("6 of 9 nodes commit, max_faulty = 2"), "{configuration}");

    // Node I is in site I mod 3. The leader's site fails.
    let site = cluster.find_leader().await.unwrap().0 % 3;
    cluster.kill_nodes(&[site, site + 3, site + 6].map(NodeId)).unwrap();
    cluster.finish_and_audit(load, 2).await;
    let status = cluster.invoke_from_genesis("status --json").read_json().await.remove(0);
    assert_eq!(status["epoch"], 2);
    assert_eq!(get_numbers(status["nodes"].as_array().unwrap(), "node_id"), Vec::from_iter(0..9));
}

#[tokio::test]
async fn a_rotated_key_stops_counting_and_the_next_one_votes() {
    let mut cluster = TestCluster::start(4).await;
    let load = Load::start(&cluster).await;
    let rotated = cluster.find_leader().await.unwrap();
    let activate = format!("keygen activate --cluster-dir . --node {rotated}");
    cluster.run_as_operator(&format!("keygen rotate --cluster-dir . --node {rotated}")).await;
    cluster.invoke_as_operator(&activate).expect_error(1, "does not list the next keys").await;
    cluster.rotate_keys(rotated).await;
    cluster.invoke_as_operator(&activate).expect_error(1, "must be stopped").await;

    let has_no_link = async || {
        let reports = cluster.get_operator_client().get_status().await;
        let mut statuses = reports.iter().filter_map(|report| report.status.as_ref().ok());
        statuses.clone().count() == 3
            && statuses.all(|status| !status.connected_node_ids.contains(&rotated))
    };
    wait_until("no peer is connected to the old key", has_no_link).await;
    load.wait_for_progress().await;

    cluster.restart_with_next_keys(rotated).await;
    cluster.kill_nodes(&[NodeId((rotated.0 + 1) % 4)]).unwrap();
    cluster.finish_and_audit(load, 1).await;
}

#[tokio::test]
async fn a_node_moves_to_another_address() {
    let mut cluster = TestCluster::start(4).await;
    let load = Load::start(&cluster).await;
    let [peer, client] = cluster.reserve_node_addresses().unwrap();
    // Node 0 dials nobody, and misses the change.
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.change_configuration(&format!("--set-address 0={peer},{client}")).await;
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(1)]).unwrap();
    cluster.finish_and_audit(load, 1).await;
}

#[tokio::test]
async fn an_empty_disk_catches_up_across_epochs_from_the_genesis() {
    let mut cluster = TestCluster::start(4).await;
    let load = Load::start(&cluster).await;
    cluster.start_standby_nodes(&[4]).await;
    cluster.change_configuration("--replace 1=4").await;
    cluster.kill_nodes(&[NodeId(1)]).unwrap();
    cluster.rotate_keys(NodeId(2)).await;
    cluster.restart_with_next_keys(NodeId(2)).await;
    cluster.change_configuration("--revoke member:3").await;

    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.wipe_state(NodeId(0), &StatePart::ALL).unwrap();
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.finish_and_audit(load, 4).await;
}

#[tokio::test]
async fn saved_epochs_lead_to_a_ledger_whose_first_nodes_are_gone() {
    let mut cluster = TestCluster::start(4).await;
    let mut receipts = cluster.append_lines(0, "first").await;
    cluster.start_standby_nodes(&[4, 5, 6, 7]).await;
    cluster.change_configuration("--replace 0=4 --replace 1=5 --replace 2=6 --replace 3=7").await;
    // The retired nodes send a client on to their successors.
    let append = cluster.invoke_from_genesis("append --timeout 60s --key members/1.key --lines -");
    receipts.extend(append.with_input("second").read_json().await);

    cluster.kill_all_nodes();
    cluster.start_and_wait().await;
    assert_eq!(cluster.list_running_nodes(), [4, 5, 6, 7].map(NodeId));
    receipts.extend(cluster.append_lines(2, "third").await);
    assert_eq!(get_numbers(&receipts, "position"), [0, 3, 4]);
    cluster.verify_from_genesis(&receipts).await;
}

/// Starts the node with a cluster directory that has the genesis and no epoch proof.
async fn start_without_saved_epochs(cluster: &mut TestCluster, node_id: NodeId) {
    fs::remove_file(cluster.resolve_path("cluster.epochs.json")).unwrap();
    fs::write(cluster.get_log_file(node_id), "").unwrap();
    cluster.start_node(node_id).unwrap();
    cluster.wait_for_log(node_id, "startup: starting").await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
}

#[tokio::test]
async fn a_node_that_has_missed_the_rotation_of_all_its_peers_reconnects() {
    let mut cluster = TestCluster::start(7).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.rotate_keys(NodeId(1)).await;
    cluster.restart_with_next_keys(NodeId(1)).await;
    for node_id in (2..7).map(NodeId) {
        cluster
            .generate_part("next.toml", &format!("rotate --cluster-dir . --node {node_id}"))
            .await;
        cluster.prepare_change("--rekey next.toml").await;
        // C13: node 0, two retired keys and two faulty nodes are a quorum of an ended epoch.
        wait_until("the change commits, and submit names node 0", async || {
            let submit =
                cluster.invoke_as_operator("configuration submit --timeout 3s change.json");
            let outcome = submit.run().await;
            // On a slow machine, the checks before the submission can time out and refuse it.
            assert_ne!(outcome.exit_code, Some(0), "{}", outcome.stderr);
            outcome.exit_code == Some(3) && outcome.stderr.contains("was not reported by node 0.")
        })
        .await;
        cluster.reload_epochs().unwrap();
        cluster.restart_with_next_keys(node_id).await;
    }
    start_without_saved_epochs(&mut cluster, NodeId(0)).await;
}

#[tokio::test]
async fn a_moved_node_with_an_empty_disk_finds_its_addresses() {
    let mut cluster = TestCluster::start(4).await;
    // Node 3 dials all of its peers, and node 0 dials none.
    for node_id in [3, 0].map(NodeId) {
        let [peer, client] = cluster.reserve_node_addresses().unwrap();
        cluster.change_configuration(&format!("--set-address {node_id}={peer},{client}")).await;
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.wipe_state(node_id, &StatePart::ALL).unwrap();
        start_without_saved_epochs(&mut cluster, node_id).await;
    }
}
