//! Catch-up, joins and repairs over a slow link with a round trip of 60 ms.

use std::time::{Duration, Instant};

use nuvale_testkit::local_cluster::{LinkShape, StatePart};
use nuvale_types::NodeId;

use crate::support::{TestCluster, wait_until};

const LAGGING_ID: NodeId = NodeId(3);
const ENTRY_BYTES: usize = 50_000;

/// Stops `LAGGING_ID` after its first vote, and commits `lag_bytes` in blocks of megabytes.
async fn start_with_lag(node_count: u16, lag_bytes: usize) -> TestCluster {
    let mut cluster = TestCluster::start_with_shaped_links(node_count).await;
    cluster.append_lines(0, "first\n").await;
    cluster.kill_nodes(&[LAGGING_ID]).unwrap();
    append_bytes(&cluster, lag_bytes).await;
    cluster
}

async fn append_bytes(cluster: &TestCluster, byte_count: usize) {
    let input = ("x".repeat(ENTRY_BYTES) + "\n").repeat(byte_count / ENTRY_BYTES);
    let append = cluster.invoke_as_member(1, "append --timeout 60s --lines -");
    append.with_input(input).run().await.expect_exit_code(0);
}

/// Starts `LAGGING_ID` on a slow link, and waits until its `metric` reaches `min_value`. Returns the
/// bytes that the link has carried meanwhile.
async fn measure_transfer(
    cluster: &mut TestCluster,
    bytes_per_second: f64,
    metric: &str,
    min_value: f64,
) -> f64 {
    let links = cluster.get_links().unwrap();
    let shape =
        LinkShape { delay: Duration::from_millis(60), bytes_per_second: Some(bytes_per_second) };
    links.set_shape(LAGGING_ID, shape);
    let initial_bytes = links.get_received_bytes(LAGGING_ID);
    cluster.start_node(LAGGING_ID).unwrap();
    let links = cluster.get_links().unwrap();
    wait_until(metric, async || {
        // The node has its metrics once it receives blocks.
        links.get_received_bytes(LAGGING_ID) > initial_bytes + 2_000_000
            && cluster.read_metric(LAGGING_ID, metric).await >= min_value
    })
    .await;
    (links.get_received_bytes(LAGGING_ID) - initial_bytes) as f64
}

fn assert_mostly_stored(stored_bytes: usize, carried_bytes: f64) {
    println!("stored {stored_bytes} of {carried_bytes} bytes");
    assert!(
        stored_bytes as f64 >= 0.7 * carried_bytes,
        "stored {stored_bytes} of {carried_bytes} bytes"
    );
}

/// The quorum needs a node that lacks `lag_bytes`.
async fn check_catch_up(node_count: u16, bytes_per_second: f64, lag_bytes: usize) {
    let mut cluster = start_with_lag(node_count, lag_bytes).await;
    cluster.kill_nodes(&Vec::from_iter((0..node_count / 3).map(NodeId))).unwrap();
    let (size, started_at) = ((1 + lag_bytes / ENTRY_BYTES) as f64, Instant::now());
    let carried_bytes =
        measure_transfer(&mut cluster, bytes_per_second, "nuvale_committed_size", size).await;
    let transfer_time = started_at.elapsed();
    assert_mostly_stored(lag_bytes, carried_bytes);
    append_bytes(&cluster, ENTRY_BYTES).await;
    println!(
        "{bytes_per_second} B/s: current after {transfer_time:?}, next commit after {:?}",
        started_at.elapsed()
    );
}

#[tokio::test]
async fn a_node_that_the_quorum_needs_catches_up() {
    check_catch_up(4, 1e6, 6_000_000).await;
}

#[tokio::test]
#[ignore = "writes 2 GB"]
async fn catch_up_uses_links_of_every_rate() {
    for (bytes_per_second, lag_bytes) in
        [(1e6, 20_000_000), (15e6, 150_000_000), (250e6, 250_000_000)]
    {
        check_catch_up(7, bytes_per_second, lag_bytes).await;
    }
}

#[tokio::test]
async fn a_wiped_node_fetches_a_snapshot_and_the_history() {
    let mut cluster = start_with_lag(4, 6_000_000).await;
    std::fs::remove_dir_all(cluster.get_state_path(LAGGING_ID, StatePart::Data)).unwrap();
    let settings_file = cluster.get_directory().get_settings_file(LAGGING_ID);
    std::fs::write(settings_file, "[join]\nmin_lag_entries = 10\n").unwrap();
    let metric = "nuvale_history_fetched_bytes_total";
    assert_mostly_stored(6_000_000, measure_transfer(&mut cluster, 1e6, metric, 6e6).await);
}

/// No certificate is ahead of the node, so it fetches batches instead of transferring blocks.
#[tokio::test]
async fn a_burst_commits_although_the_quorum_needs_a_node_on_a_slow_link() {
    const BURST_BYTES: usize = 3_000_000;
    let mut cluster = TestCluster::start_with_shaped_links(4).await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.append_lines(0, "first\n").await;
    let links = cluster.get_links().unwrap();
    let shape = LinkShape { delay: Duration::from_millis(60), bytes_per_second: Some(1e6) };
    links.set_shape(LAGGING_ID, shape);
    append_bytes(&cluster, BURST_BYTES).await;
    // This entry follows all copies that are still queued.
    append_bytes(&cluster, ENTRY_BYTES).await;
    let carried_bytes = links.get_received_bytes(LAGGING_ID) as usize;
    assert!(carried_bytes < 8 * BURST_BYTES, "carried {carried_bytes} bytes");
}
