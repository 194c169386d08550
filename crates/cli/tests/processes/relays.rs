//! A cluster that is large enough to relay batches and to send votes through its leader by default.

use std::collections::BTreeSet;

use nuvale_testkit::local_cluster::ClusterSpecification;
use nuvale_types::NodeId;

use crate::faults::recorded_load::{LoadShape, RecordedLoad};
use crate::support::{TestCluster, generate_lines};

const NODE_COUNT: u16 = 20;

#[tokio::test]
async fn a_cluster_with_relays_commits_with_relays_and_the_leader_down() {
    let specification =
        ClusterSpecification { node_count: NODE_COUNT, member_count: 8, ..Default::default() };
    let mut cluster = TestCluster::create_from(specification).await;
    cluster.start_and_wait().await;
    let load = RecordedLoad::start(&cluster, LoadShape { rate: 100, ..LoadShape::LIGHT }).await;
    let leader = cluster.find_leader().await.unwrap();
    let killed = BTreeSet::from([leader, NodeId(1), NodeId(2), NodeId(3)]);
    cluster.kill_nodes(&Vec::from_iter(killed)).unwrap();
    // Batches of this size take turns among several relays of each group.
    let receipts = cluster.append_lines(0, &generate_lines(60_000, 8)).await;
    cluster.verify_lines(&receipts).await;
    load.finish_and_check(&cluster).await;
    let (mut forwarded_count, mut dropped_count) = (0.0, 0.0);
    for node_id in cluster.list_running_nodes() {
        forwarded_count += cluster.read_metric(node_id, "nuvale_peer_forwarded_frames_total").await;
        dropped_count +=
            cluster.read_metric(node_id, "nuvale_peer_unauthenticated_batches_total").await;
    }
    // Fetches would hide invalid origin tags. A reconnection invalidates those in flight.
    assert!(
        forwarded_count > dropped_count,
        "{forwarded_count} forwarded, {dropped_count} dropped"
    );
}
