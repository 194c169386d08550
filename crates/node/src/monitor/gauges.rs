//! The metrics that are computed at each scrape, and so cost nothing in between.

use std::collections::BTreeSet;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::resources::Resources;
use super::snapshot::{STATE_NAMES, Snapshot};
use super::storage_gauges::register_storage;

pub fn build_registry(snapshot: &Snapshot, resources: &Resources) -> Registry {
    let mut registry = Registry::default();
    register_process(registry.sub_registry_with_prefix("process"), resources);
    let node_registry = registry.sub_registry_with_prefix("nuvale");
    register_consensus(node_registry, snapshot);
    register_cluster(node_registry, snapshot);
    register_disk(node_registry, resources);
    register_storage(node_registry, &resources.storage);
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

fn register_consensus(registry: &mut Registry, snapshot: &Snapshot) {
    let states = STATE_NAMES.map(|(_, name)| (name, name == snapshot.state));
    registry.register("state", "1 for the node's current state", build_flags("state", states));
    let mut register = |name, help, value| register_gauge(registry, name, help, value);
    register("node_id", "The ID of this node", snapshot.node_id.0.into());
    register("ready", "1 if /readyz succeeds", snapshot.not_ready_reason.is_none().into());
    register("uptime_seconds", "Time since the node started", snapshot.uptime_seconds as u64);
    register("epoch", "The current epoch", snapshot.epoch.0);
    register("view", "The current view of the epoch", snapshot.view.0);
    register("leader_id", "The leader of the current view", snapshot.leader_id.0.into());
    register("committed_size", "Leaves in the committed ledger", snapshot.committed_size);
    register(
        "uncommitted_entries",
        "Entries in validated blocks that are not committed yet",
        snapshot.uncommitted_entry_count,
    );
    register(
        "lag_entries",
        "Entries that the highest known certificate commits and this node lacks",
        snapshot.lag_entry_count,
    );
}

fn register_cluster(registry: &mut Registry, snapshot: &Snapshot) {
    let accused_ids: BTreeSet<_> = (snapshot.evidence.iter())
        .filter(|evidence| evidence.is_key_in_use)
        .map(|evidence| evidence.node_id)
        .collect();
    registry.register(
        "broken_enclave",
        "1 for each node whose current enclave key is named by evidence",
        build_flags("node", accused_ids.into_iter().map(|node_id| (node_id, true))),
    );
    let peers = || snapshot.nodes.iter().filter(|node| node.node_id != snapshot.node_id);
    registry.register(
        "peer_connected",
        "1 for each peer to which this node has a connection",
        build_flags("peer", peers().map(|peer| (peer.node_id, peer.is_connected))),
    );
    let mut register =
        |name, help, count: usize| register_gauge(registry, name, help, count as u64);
    register("evidence", "Stored proofs of broken enclaves", snapshot.evidence.len());
    register(
        "connected_peers",
        "Other nodes, voting or standby, to which this node has a connection",
        peers().filter(|peer| peer.is_connected).count(),
    );
    register(
        "connected_voters",
        "Connected voting nodes, this one included",
        snapshot.connected_voter_count,
    );
    register("quorum", "Votes that commit in two rounds", snapshot.quorum);
    register("fast_quorum", "Votes that commit in one round", snapshot.fast_quorum);
}

fn register_disk(registry: &mut Registry, resources: &Resources) {
    let mut register = |name, help, value| register_gauge(registry, name, help, value);
    register("log_bytes", "The approximate length of the durable log", resources.log_bytes);
    if let Some(file_system) = &resources.file_system {
        let (free_bytes, size_bytes) = (
            file_system.f_bavail * file_system.f_frsize,
            file_system.f_blocks * file_system.f_frsize,
        );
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
