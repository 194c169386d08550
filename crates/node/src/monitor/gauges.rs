//! The metrics that are computed at each scrape, and so cost nothing in between.

use nuvale_health::{AppendState, CauseKind, ClusterHealth};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use strum::VariantArray;

use super::resources::Resources;
use super::snapshot::{RunningNode, STATE_NAMES, Snapshot};
use super::storage_gauges::register_storage;
use crate::health::DiskSpace;

pub fn build_registry(snapshot: &Snapshot) -> Registry {
    let mut registry = Registry::default();
    let node_registry = registry.sub_registry_with_prefix("nuvale");
    register_readiness(node_registry, snapshot);
    if let Some(running) = &snapshot.running {
        register_consensus(node_registry, running);
        if let Some(cluster) = &snapshot.health.cluster {
            register_peers(node_registry, snapshot, running, cluster);
            register_cluster(node_registry, cluster);
        }
        register_disk(node_registry, &running.resources);
        register_storage(node_registry, &running.resources.storage);
        register_process(registry.sub_registry_with_prefix("process"), &running.resources);
    }
    registry
}

fn register_gauge(registry: &mut Registry, name: &str, help: &str, value: u64) {
    registry.register(name, help, ConstGauge::new(value));
}

/// Returns a gauge that is 1 or 0 for each value of `label`.
fn build_flags(
    label: &'static str,
    flags: impl IntoIterator<Item = (impl ToString, bool)>,
) -> Family<[(&'static str, String); 1], Gauge> {
    let family = Family::<_, Gauge>::default();
    for (value, is_set) in flags {
        family.get_or_create(&[(label, value.to_string())]).set(is_set.into());
    }
    family
}

fn register_readiness(registry: &mut Registry, snapshot: &Snapshot) {
    let states = STATE_NAMES.map(|(_, name)| (name, name == snapshot.state));
    registry.register("state", "1 for the node's current state", build_flags("state", states));
    let current = snapshot.health.cause.as_ref().map(|cause| cause.kind);
    let causes =
        CauseKind::VARIANTS.iter().map(|&kind| (<&str>::from(kind), Some(kind) == current));
    registry.register("not_ready", "1 for the cause in /readyz", build_flags("cause", causes));
    let version = build_flags("version", [(snapshot.version, true)]);
    registry.register("build_info", "1 for the node's release", version);
    registry.register(
        "replay_progress_ratio",
        "The replayed fraction of the log that this start must read",
        ConstGauge::new(snapshot.replay_progress_ratio),
    );
    let mut register = |name, help, value| register_gauge(registry, name, help, value);
    register("node_id", "The ID of this node", snapshot.node_id.0.into());
    register("ready", "1 if /readyz succeeds", current.is_none().into());
    register("uptime_seconds", "Time since the node started", snapshot.uptime_seconds as u64);
}

fn register_consensus(registry: &mut Registry, node: &RunningNode) {
    let mut register = |name, help, value| register_gauge(registry, name, help, value);
    register("epoch", "The current epoch", node.epoch.0);
    register("view", "The current view of the epoch", node.view.0);
    register("leader_id", "The leader of the current view", node.leader_id.0.into());
    register("committed_size", "Leaves in the committed ledger", node.committed_size);
    register(
        "uncommitted_entries",
        "Entries in validated blocks that are not committed yet",
        node.uncommitted_entry_count,
    );
    register(
        "lag_entries",
        "Entries that the highest known certificate commits and this node lacks",
        node.lag_entry_count,
    );
    register("evidence", "Stored proofs of broken enclaves", node.evidence.len() as u64);
    register("quorum", "Votes that commit in two rounds", node.quorum as u64);
    register("fast_quorum", "Votes that commit in one round", node.fast_quorum as u64);
}

fn register_peers(
    registry: &mut Registry,
    snapshot: &Snapshot,
    node: &RunningNode,
    cluster: &ClusterHealth,
) {
    let peers = || node.nodes.iter().filter(|peer| peer.node_id != snapshot.node_id);
    registry.register(
        "peer_connected",
        "1 for each peer to which this node has a connection",
        build_flags("peer", peers().map(|peer| (peer.node_id, peer.is_connected))),
    );
    let is_available = |node_id| !cluster.unavailable_nodes.contains_key(&node_id);
    registry.register(
        "peer_available",
        "1 for each connected peer that reports no fault and whose votes are counted",
        build_flags("peer", peers().map(|peer| (peer.node_id, is_available(peer.node_id)))),
    );
    let mut register =
        |name, help, count: usize| register_gauge(registry, name, help, count as u64);
    register(
        "connected_peers",
        "Other nodes, voting or standby, to which this node has a connection",
        peers().filter(|peer| peer.is_connected).count(),
    );
    register(
        "connected_voters",
        "Connected voting nodes, this one included",
        node.connected_voter_count,
    );
    register(
        "peers_of_other_versions",
        "Connected peers that run another release",
        cluster.versions.values().filter(|version| *version != snapshot.version).count(),
    );
}

fn register_cluster(registry: &mut Registry, cluster: &ClusterHealth) {
    registry.register(
        "broken_enclave",
        "1 for each node whose current enclave key is named by evidence",
        build_flags("node", cluster.broken_enclave_ids.iter().map(|node_id| (node_id, true))),
    );
    for (name, help, kind) in [
        (
            "wrong_clock",
            "1 for each node whose clock differs from the median",
            CauseKind::ClockWrong,
        ),
        (
            "block_time_ahead",
            "1 for each node that finds block times ahead",
            CauseKind::BlockTimeAhead,
        ),
    ] {
        let has_cause =
            |id| cluster.impaired_nodes.get(id).is_some_and(|kinds| kinds.contains(&kind));
        let flags = cluster.versions.keys().map(|node_id| (node_id, has_cause(node_id)));
        registry.register(name, help, build_flags("node", flags));
    }
    let gauges = [
        (
            "available_voters",
            "Voting nodes that can vote, this one included",
            cluster.available_voter_count as f64,
        ),
        ("max_faulty", "Faulty nodes that the ledger tolerates", cluster.max_faulty as f64),
        (
            "complete_copies",
            "Reachable nodes that have the whole ledger, this one included",
            cluster.complete_copy_count as f64,
        ),
        (
            "history_at_risk",
            "1 if a node lacks history, and no complete copy is to spare",
            cluster.is_history_at_risk.into(),
        ),
        (
            "tolerated_failures",
            "Further failures that appends and the history survive",
            cluster.tolerated_failure_count as f64,
        ),
        (
            "commits_stalled",
            "1 if entries wait and none commits, although a quorum can vote",
            (cluster.append_state == AppendState::Stalled).into(),
        ),
        ("append_rate", "Entries per second that the cluster commits", cluster.append_rate as f64),
        ("lag_seconds", "The age of the oldest commit that this node lacks", cluster.lag_seconds),
        ("wait_seconds", "The age of the oldest batch that awaits a commit", cluster.wait_seconds),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_disk(registry: &mut Registry, resources: &Resources) {
    let mut register = |name, help, value| register_gauge(registry, name, help, value);
    register("log_bytes", "The approximate length of the durable log", resources.log_bytes);
    if let Some(DiskSpace { free_bytes, size_bytes }) = resources.disk_space {
        register("disk_free_bytes", "Space available to the data directory", free_bytes);
        register("disk_size_bytes", "The size of the data directory's file system", size_bytes);
    }
}

/// These have the names that all Prometheus client libraries use.
fn register_process(registry: &mut Registry, resources: &Resources) {
    if let Some(bytes) = resources.resident_memory_bytes {
        register_gauge(registry, "resident_memory_bytes", "Resident memory", bytes);
    }
    if let Some(cpu_time) = resources.cpu_time {
        let counter = ConstCounter::new(cpu_time.as_secs_f64());
        registry.register("cpu_seconds", "User and system CPU time", counter);
    }
}
