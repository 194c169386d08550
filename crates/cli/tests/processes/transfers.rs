//! Catch-up, joins and repairs over a slow link with a round trip of 60 ms.

use std::time::{Duration, Instant};

use nuvale_testkit::local_cluster::{LinkShape, StatePart};
use nuvale_types::NodeId;

use crate::support::{TestCluster, decode_payload, generate_lines, get_numbers, wait_until};

const LAGGING_ID: NodeId = NodeId(3);
const ENTRY_BYTES: usize = 50_000;
const MIN_LINK_UTILIZATION: f64 = 0.7;

/// Stops `LAGGING_ID` after its first vote, and commits `lag_bytes` in blocks of megabytes.
async fn start_with_lag(node_count: u16, lag_bytes: usize) -> TestCluster {
    let mut cluster = TestCluster::start_with_shaped_links(node_count).await;
    cluster.append_lines(0, "first\n").await;
    cluster.kill_nodes(&[LAGGING_ID]).unwrap();
    append_bytes(&cluster, lag_bytes).await;
    cluster
}

/// Uses a node with a fast link, so that only the inbound link of `LAGGING_ID` limits the commits.
fn append_bytes(cluster: &TestCluster, byte_count: usize) -> impl Future<Output = ()> + use<> {
    append_bytes_with_options(cluster, byte_count, "--node 2")
}

fn append_bytes_with_options(
    cluster: &TestCluster,
    byte_count: usize,
    options: &str,
) -> impl Future<Output = ()> + use<> {
    let input = generate_lines(ENTRY_BYTES, byte_count / ENTRY_BYTES);
    let append = cluster.invoke_as_member(1, &format!("append --timeout 60s --lines - {options}"));
    async move {
        append.with_input(input).run().await.expect_exit_code(0);
    }
}

fn build_shape(bytes_per_second: f64) -> LinkShape {
    LinkShape { delay: Duration::from_millis(60), bytes_per_second: Some(bytes_per_second) }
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
    links.set_shape(LAGGING_ID, build_shape(bytes_per_second));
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
        stored_bytes as f64 >= MIN_LINK_UTILIZATION * carried_bytes,
        "stored {stored_bytes} of {carried_bytes} bytes"
    );
}

/// What the `max_faulty` nodes with the lowest IDs do. The quorum needs `LAGGING_ID` in each case.
#[derive(Clone, Copy, Debug)]
enum PeerFault {
    Killed,
    /// Their links carry 20 kB/s, so they vote seconds late.
    Slow,
}

fn apply_fault(cluster: &mut TestCluster, fault: PeerFault) {
    let node_ids = cluster.list_nodes();
    let faulty_ids = &node_ids[..node_ids.len() / 3];
    match fault {
        PeerFault::Killed => cluster.kill_nodes(faulty_ids).unwrap(),
        PeerFault::Slow => {
            let shape = LinkShape { delay: Duration::ZERO, bytes_per_second: Some(20e3) };
            faulty_ids.iter().for_each(|id| cluster.get_links().unwrap().set_shape(*id, shape));
        }
    }
}

/// The quorum needs a node that lacks `lag_bytes`.
async fn check_catch_up(
    node_count: u16,
    bytes_per_second: f64,
    lag_bytes: usize,
    fault: PeerFault,
) -> TestCluster {
    let mut cluster = start_with_lag(node_count, lag_bytes).await;
    apply_fault(&mut cluster, fault);
    let append = tokio::spawn(append_bytes(&cluster, 4 * ENTRY_BYTES));
    let (size, started_at) = ((1 + lag_bytes / ENTRY_BYTES) as f64, Instant::now());
    let carried_bytes =
        measure_transfer(&mut cluster, bytes_per_second, "nuvale_committed_size", size).await;
    let transfer_time = started_at.elapsed();
    assert_mostly_stored(lag_bytes, carried_bytes);
    append.await.unwrap();
    println!(
        "{bytes_per_second} B/s, {fault:?}: current after {transfer_time:?}, next commit after {:?}",
        started_at.elapsed()
    );
    append_bytes_with_options(&cluster, ENTRY_BYTES, "").await;
    cluster
}

#[tokio::test]
async fn a_node_that_the_quorum_needs_catches_up() {
    const LAG_BYTES: usize = 6_000_000;
    let cluster = check_catch_up(4, 1e6, LAG_BYTES, PeerFault::Killed).await;
    let receipt = cluster.append_lines(0, "last\n").await.remove(0);
    let votes = receipt["certificate"]["votes"].as_array().unwrap();
    assert!(get_numbers(votes, "node_id").contains(&LAGGING_ID.0.into()), "{votes:?}");

    cluster.get_links().unwrap().restore_links();
    let mut expected = vec![b"first".to_vec()];
    for line_count in [LAG_BYTES / ENTRY_BYTES, 4, 1] {
        expected.extend(generate_lines(ENTRY_BYTES, line_count).lines().map(Vec::from));
    }
    expected.push(b"last".to_vec());
    let read = format!("read --node {LAGGING_ID} --min-size {} --timeout 60s", expected.len());
    let mut lines = cluster.invoke_as_auditor(&read).read_json().await;
    assert_eq!(lines.pop().unwrap()["checkpoint"]["size"], expected.len());
    assert!(lines.iter().map(decode_payload).eq(expected), "node {LAGGING_ID} has other payloads");
}

async fn check_every_rate(fault: PeerFault) {
    for (bytes_per_second, lag_bytes) in
        [(1e6, 20_000_000), (15e6, 150_000_000), (250e6, 400_000_000)]
    {
        check_catch_up(7, bytes_per_second, lag_bytes, fault).await;
    }
}

#[tokio::test]
#[ignore = "writes 3 GB"]
async fn catch_up_uses_links_of_every_rate_despite_killed_peers() {
    check_every_rate(PeerFault::Killed).await;
}

#[tokio::test]
#[ignore = "writes 3 GB"]
async fn catch_up_uses_links_of_every_rate_despite_slow_peers() {
    check_every_rate(PeerFault::Slow).await;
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

/// No certificate is ahead of the node, so it gets batches instead of transferring blocks.
async fn check_burst(node_count: u16, bytes_per_second: f64, burst_bytes: usize, fault: PeerFault) {
    let mut cluster = TestCluster::start_with_shaped_links(node_count).await;
    apply_fault(&mut cluster, fault);
    cluster.append_lines(0, "first\n").await;
    let links = cluster.get_links().unwrap();
    links.set_shape(LAGGING_ID, build_shape(bytes_per_second));
    let (initial_bytes, started_at) = (links.get_received_bytes(LAGGING_ID), Instant::now());
    let initial_view = cluster.read_metric(LAGGING_ID, "nuvale_view").await;
    append_bytes(&cluster, burst_bytes).await;
    let view_count = cluster.read_metric(LAGGING_ID, "nuvale_view").await - initial_view;
    println!(
        "{bytes_per_second} B/s, {fault:?}: committed after {:?} and {view_count} views",
        started_at.elapsed()
    );
    // This entry follows all copies that are still queued.
    append_bytes(&cluster, ENTRY_BYTES).await;
    let carried_bytes = (links.get_received_bytes(LAGGING_ID) - initial_bytes) as f64;
    assert_mostly_stored(burst_bytes, carried_bytes);
}

#[tokio::test]
async fn a_burst_commits_although_the_quorum_needs_a_node_on_a_slow_link() {
    check_burst(4, 1e6, 3_000_000, PeerFault::Killed).await;
}

/// The writer may move to the node on the slow link, and send it the entries again.
#[tokio::test]
async fn a_burst_commits_over_a_slow_link_if_the_writer_chooses_its_nodes() {
    const BURST_BYTES: usize = 3_000_000;
    let mut cluster = TestCluster::start_with_shaped_links(4).await;
    apply_fault(&mut cluster, PeerFault::Killed);
    cluster.append_lines(0, "first\n").await;
    let links = cluster.get_links().unwrap();
    links.set_shape(LAGGING_ID, build_shape(1e6));
    // The last entry follows all copies that are still queued.
    for byte_count in [BURST_BYTES, ENTRY_BYTES] {
        append_bytes_with_options(&cluster, byte_count, "").await;
    }
    let carried_bytes = links.get_received_bytes(LAGGING_ID) as usize;
    assert!(carried_bytes < 8 * BURST_BYTES, "carried {carried_bytes} bytes");
}

#[tokio::test]
#[ignore = "takes a minute"]
async fn bursts_use_links_of_every_rate() {
    for fault in [PeerFault::Killed, PeerFault::Slow] {
        for (bytes_per_second, burst_bytes) in
            [(1e6, 6_000_000), (15e6, 30_000_000), (250e6, 30_000_000)]
        {
            check_burst(7, bytes_per_second, burst_bytes, fault).await;
        }
    }
}
