//! R1 to R5: nodes that return with old, empty or torn state.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use nuvale_client::ClientOptions;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{NodeId, Position};
use tokio::task::JoinSet;

use crate::support::{Load, TIMEOUT, TestCluster, wait_until};

const PART_COMBINATIONS: [&[StatePart]; 3] =
    [&[StatePart::Data], &[StatePart::Counter], &StatePart::ALL];

/// Proves that `rejoined_nodes` vote: without two other nodes, each quorum needs all of them.
async fn check_with_minimal_quorum(
    mut cluster: TestCluster,
    load: Load,
    rejoined_nodes: &[NodeId],
) {
    let mut other_nodes = cluster.list_nodes();
    other_nodes.retain(|node_id| !rejoined_nodes.contains(node_id));
    cluster.kill_nodes(&other_nodes[..2]).unwrap();
    load.finish_and_check(&cluster).await;
}

#[tokio::test]
async fn leader_returns_with_empty_data_or_counter_or_both() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    let mut rejoined_nodes = Vec::new();
    for parts in PART_COMBINATIONS {
        let leader = cluster.find_leader().await.unwrap();
        cluster.kill_nodes(&[leader]).unwrap();
        cluster.wipe_state(leader, parts).unwrap();
        cluster.start_and_wait().await;
        load.wait_for_progress().await;
        rejoined_nodes.push(leader);
    }
    check_with_minimal_quorum(cluster, load, &rejoined_nodes).await;
}

#[tokio::test]
async fn catch_up_verifies_batches_by_their_certificates() {
    let mut cluster = TestCluster::start(7).await;
    let (load, node_id) = (Load::start(&cluster).await, cluster.find_followers().await[0]);
    let peer = NodeId((node_id.0 + 1) % 7);
    cluster.kill_nodes(&[node_id]).unwrap();
    let count_blocks = async || cluster.read_metric(peer, "nuvale_committed_blocks_total").await;
    let min_block_count = count_blocks().await + 192.0;
    wait_until("the node is far behind", async || count_blocks().await > min_block_count).await;
    cluster.start_and_wait().await;
    assert!(cluster.read_metric(node_id, "nuvale_peer_certified_batches_total").await > 0.0);
    check_with_minimal_quorum(cluster, load, &[node_id]).await;
}

/// Backs up `parts` of each node, lets the nodes vote again, then stops them and restores the backups.
async fn roll_back_nodes(
    cluster: &mut TestCluster,
    load: &Load,
    node_ids: &[NodeId],
    parts: &[StatePart],
) {
    cluster.kill_nodes(node_ids).unwrap();
    let backups: Vec<_> =
        node_ids.iter().map(|&node_id| cluster.back_up_state(node_id, parts).unwrap()).collect();
    cluster.start_and_wait().await;
    load.wait_for_progress().await;
    cluster.kill_nodes(node_ids).unwrap();
    backups.iter().for_each(|backup| cluster.roll_back_state(backup).unwrap());
}

#[tokio::test]
async fn node_returns_with_old_data_or_counter_or_both() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    let node_ids = [NodeId(1), NodeId(3), NodeId(5)];
    for (node_id, parts) in node_ids.into_iter().zip(PART_COMBINATIONS) {
        roll_back_nodes(&mut cluster, &load, &[node_id], parts).await;
        cluster.start_and_wait().await;
    }
    check_with_minimal_quorum(cluster, load, &node_ids).await;
}

#[tokio::test]
async fn two_nodes_return_at_once_with_empty_disks_then_with_old_disks() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    let node_ids = [cluster.find_leader().await.unwrap(), cluster.find_followers().await[0]];
    cluster.kill_nodes(&node_ids).unwrap();
    node_ids.iter().for_each(|&node_id| cluster.wipe_state(node_id, &StatePart::ALL).unwrap());
    cluster.start_and_wait().await;

    roll_back_nodes(&mut cluster, &load, &node_ids, &StatePart::ALL).await;
    cluster.start_restored_node(node_ids[0]).unwrap();
    cluster.start_and_wait().await;
    check_with_minimal_quorum(cluster, load, &node_ids).await;
}

#[tokio::test]
async fn idle_cluster_survives_a_rolling_restart() {
    let mut cluster = TestCluster::start(7).await;
    let mut receipts = cluster.append_lines(0, "before").await;
    for node_id in cluster.list_nodes() {
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.start_and_wait().await;
    }
    receipts.extend(cluster.append_lines(0, "after").await);
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn enclaves_killed_alone() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    let node_ids = [cluster.find_leader().await.unwrap(), cluster.find_followers().await[0]];
    node_ids.iter().for_each(|&node_id| cluster.kill_enclave(node_id).unwrap());
    load.wait_for_progress().await;
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    check_with_minimal_quorum(cluster, load, &node_ids).await;
}

/// Opens the first segment of a short log, and returns the offset of the zeros that follow the log.
fn open_log_tail(data_directory: &Path) -> (File, u64) {
    const MAX_LOG_BYTES: usize = 32 << 20;
    let segments = fs::read_dir(data_directory.join("log")).unwrap();
    let path = segments.map(|entry| entry.unwrap().path()).min().unwrap();
    let segment = File::options().read(true).write(true).open(path).unwrap();
    let mut content = Vec::new();
    (&segment).take(MAX_LOG_BYTES as u64).read_to_end(&mut content).unwrap();
    let end_offset = content.iter().rposition(|&byte| byte != 0).unwrap() + 1;
    assert!(end_offset < MAX_LOG_BYTES / 2);
    (segment, end_offset as u64)
}

#[tokio::test]
async fn torn_log_tails_are_discarded() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    let node_ids = [cluster.find_leader().await.unwrap(), cluster.find_followers().await[0]];
    cluster.kill_nodes(&node_ids).unwrap();
    let [(truncated, truncated_end), (extended, extended_end)] =
        node_ids.map(|node_id| open_log_tail(&cluster.get_state_path(node_id, StatePart::Data)));
    truncated.write_all_at(&[0; 20], truncated_end - 20).unwrap();
    extended.write_all_at(&[0xA5; 700], extended_end).unwrap();
    cluster.start_and_wait().await;
    check_with_minimal_quorum(cluster, load, &node_ids).await;
}

/// Starts the nodes that are down, and returns the size of the first ledger that `node_id` serves.
/// The client is new, so it requires no size, and it asks again without backing off.
async fn read_first_served_size(cluster: &mut TestCluster, node_id: NodeId) -> u64 {
    let options = ClientOptions {
        pinned_node: Some(node_id),
        timeout: Duration::from_millis(500),
        ..Default::default()
    };
    let key_file = cluster.get_directory().get_auditor_key_file();
    cluster.start_all_nodes().unwrap();
    let mut reads = JoinSet::new();
    let read_until_served = async {
        loop {
            let client = cluster.create_client(&key_file, options.clone()).unwrap();
            reads.spawn(async move {
                client.read(Position(0), 1, 0).await.map(|_| client.get_highest_checkpoint().size)
            });
            tokio::time::sleep(Duration::from_millis(10)).await;
            let finished = std::iter::from_fn(|| reads.try_join_next());
            if let Some(size) = finished.filter_map(|read| read.unwrap().ok()).min() {
                return size;
            }
        }
    };
    tokio::time::timeout(TIMEOUT, read_until_served).await.expect("the node does not serve")
}

#[tokio::test]
async fn wiped_node_of_an_idle_cluster_serves_every_acknowledged_entry() {
    const ENTRY_COUNT: usize = 20_000;
    let mut cluster = TestCluster::start(4).await;
    cluster.append_lines(0, &"instruction\n".repeat(ENTRY_COUNT)).await;
    for parts in [&[StatePart::Data][..], &StatePart::ALL] {
        let wiped = cluster.find_leader().await.unwrap();
        cluster.kill_nodes(&[wiped]).unwrap();
        cluster.wipe_state(wiped, parts).unwrap();
        assert_eq!(read_first_served_size(&mut cluster, wiped).await, ENTRY_COUNT as u64);
        cluster.wait_until_active(TIMEOUT).await.unwrap();
    }
}

#[tokio::test]
async fn wiped_node_serves_an_entry_whose_certificate_it_alone_had() {
    let mut cluster = TestCluster::start(7).await;
    let mut receipts = cluster.append_lines(0, "certified everywhere").await;
    receipts.extend(cluster.append_lines(0, "certified on one node").await);
    cluster.assert_ledger_equals(&receipts).await;
    let node_ids = cluster.list_nodes();
    let (&wiped, peers) = node_ids.split_first().unwrap();
    cluster.kill_nodes(&node_ids).unwrap();
    cluster.wipe_state(wiped, &StatePart::ALL).unwrap();
    // Four peers answer the poll, and cannot commit. Each log ends with the certificate, which is torn.
    for &peer in &peers[..4] {
        let (segment, end_offset) = open_log_tail(&cluster.get_state_path(peer, StatePart::Data));
        segment.write_all_at(&[0; 20], end_offset - 20).unwrap();
        cluster.start_node(peer).unwrap();
    }
    cluster.start_node(wiped).unwrap();
    let read = cluster.invoke_as_auditor(&format!("read --node {wiped} --timeout 4s"));
    assert_eq!(read.run().await.expect_exit_code(3).stdout, "");

    assert_eq!(read_first_served_size(&mut cluster, wiped).await, 2);
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn wiped_node_serves_every_acknowledged_entry_after_all_nodes_are_killed() {
    let mut cluster = TestCluster::start(7).await;
    let load = Load::start(&cluster).await;
    let node_ids = cluster.list_nodes();
    for &wiped in &node_ids[..3] {
        load.wait_for_progress().await;
        let receipts = cluster.append_lines(3, "just before the kill").await;
        cluster.kill_nodes(&node_ids).unwrap();
        cluster.wipe_state(wiped, &StatePart::ALL).unwrap();
        let served_size = read_first_served_size(&mut cluster, wiped).await;
        assert!(served_size > receipts[0]["position"].as_u64().unwrap());
        cluster.wait_until_active(TIMEOUT).await.unwrap();
    }
    load.finish().await;
}
