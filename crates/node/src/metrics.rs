//! The Prometheus metrics that the node updates as it runs. `monitor` computes the others.

use std::sync::Arc;
use std::time::{Duration, Instant};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};

use crate::security::SecurityRecorder;

/// A step in the life of an append.
#[derive(Clone, Copy, Debug)]
pub enum Stage {
    /// From accepting the oldest submission of a batch to sending the batch.
    Batch,
    /// From sending a batch to validating its block.
    Order,
    /// The enclave signs a proposal.
    SignProposal,
    /// From validating a block to its being durable.
    WriteLog,
    /// The enclave makes its counter durable and signs.
    SignVote,
    /// From validating a block to committing it, if this node votes for it.
    Certify,
    /// From sending a batch to resolving its submissions.
    Commit,
}

const STAGE_NAMES: [&str; 7] =
    ["batch", "order", "sign_proposal", "write_log", "sign_vote", "certify", "commit"];

type Labels = [(&'static str, &'static str); 1];

pub struct Metrics {
    pub registry: Registry,
    started_at: Instant,
    stages: [Histogram; STAGE_NAMES.len()],
    pub one_round_commits: Counter,
    pub two_round_commits: Counter,
    pub committed_blocks: Counter,
    pub committed_submissions: Counter,
    pub overload_refusals: Counter,
    pub history_fetched_bytes: Counter,
    pub sent_frames: Counter,
    pub sent_bytes: Counter,
    pub socket_writes: Counter,
    pub dropped_frames: Counter,
    pub forwarded_frames: Counter,
    pub unauthenticated_batches: Counter,
    pub certified_batches: Counter,
    pub enclave_connected: Gauge,
    pub enclave_key_exposed: Gauge,
    pub client_connections: Gauge,
    pub client_memory_bytes: Gauge,
    pub budget_refusals: Counter,
    pub security: Arc<SecurityRecorder>,
}

impl Metrics {
    pub fn new() -> Self {
        let mut registry = Registry::with_prefix("nuvale");
        let stages = Family::<Labels, _>::new_with_constructor(|| {
            Histogram::new(exponential_buckets(25e-6, 1.5, 42))
        });
        registry.register_with_unit(
            "stage_duration",
            "The duration of each step of an append",
            Unit::Seconds,
            stages.clone(),
        );
        let commits = Family::<Labels, Counter>::default();
        registry.register("commits", "Commits by the path of their certificate", commits.clone());
        let security = Arc::new(SecurityRecorder::new(&mut registry));
        let mut register_gauge = |name, help| {
            let gauge = Gauge::default();
            registry.register(name, help, gauge.clone());
            gauge
        };
        let enclave_connected =
            register_gauge("enclave_connected", "1 while the node has a connection to its enclave");
        enclave_connected.set(1);
        let enclave_key_exposed = register_gauge(
            "enclave_key_exposed",
            "1 if the user of a production node can read its enclave's key",
        );
        let client_connections = register_gauge("client_connections", "Open client connections");
        let client_memory_bytes = register_gauge(
            "client_memory_bytes",
            "Memory that is charged to clients' connections, requests and responses",
        );
        let mut register_counter = |name, help| {
            let counter = Counter::default();
            registry.register(name, help, counter.clone());
            counter
        };
        Self {
            started_at: Instant::now(),
            stages: STAGE_NAMES.map(|name| stages.get_or_create_owned(&[("stage", name)])),
            one_round_commits: commits.get_or_create_owned(&[("path", "one_round")]),
            two_round_commits: commits.get_or_create_owned(&[("path", "two_rounds")]),
            committed_blocks: register_counter(
                "committed_blocks",
                "Blocks committed since the node started",
            ),
            committed_submissions: register_counter(
                "committed_submissions",
                "Submissions appended since the node started",
            ),
            overload_refusals: register_counter(
                "overload_refusals",
                "Submissions refused because their member was over its share",
            ),
            history_fetched_bytes: register_counter(
                "history_fetched_bytes",
                "Bytes of history fetched after joining from a snapshot",
            ),
            sent_frames: register_counter("peer_sent_frames", "Messages and batches sent to peers"),
            sent_bytes: register_counter(
                "peer_sent_bytes",
                "Bytes sent to peers, before encryption",
            ),
            socket_writes: register_counter("peer_socket_writes", "Writes to peer connections"),
            dropped_frames: register_counter(
                "peer_dropped_frames",
                "Frames dropped because a peer's queue was full",
            ),
            forwarded_frames: register_counter(
                "peer_forwarded_frames",
                "Frames that peers gave this node to relay",
            ),
            unauthenticated_batches: register_counter(
                "peer_unauthenticated_batches",
                "Relayed batches without a valid tag of their origin",
            ),
            certified_batches: register_counter(
                "peer_certified_batches",
                "Batches that catch-up verified by a certificate, without their members' signatures",
            ),
            budget_refusals: register_counter(
                "budget_refusals",
                "Connections and calls refused because their key was over its share of memory or descriptors",
            ),
            security,
            enclave_connected,
            enclave_key_exposed,
            client_connections,
            client_memory_bytes,
            registry,
        }
    }

    /// Ignores a stage that did not begin in this run. Catch-up brings the batches of earlier runs,
    /// whose times precede the start, or lie in the future if the clock was set back.
    pub fn record_stage(&self, stage: Stage, duration: Duration) {
        if !duration.is_zero() && duration <= self.started_at.elapsed() {
            self.stages[stage as usize].observe(duration.as_secs_f64());
        }
    }
}
