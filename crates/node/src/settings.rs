//! The content of `node.toml`. Every setting is optional.

use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::time::Duration;

use nuvale_consensus::{Settings, SettingsOverrides, VoteRouting};
use nuvale_flow::limits::MAX_DEFAULT_WORKER_THREADS;
use nuvale_storage::{ArchiveOptions, StorageOptions};
use nuvale_types::{Committee, NodeId};
use serde::Deserialize;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    /// By default, the port of the configured address on all interfaces, or on loopback if that
    /// address is loopback.
    pub peer_listen_address: Option<SocketAddr>,
    pub client_listen_address: Option<SocketAddr>,
    /// Serves metrics. By default, the port after the client port, on loopback.
    pub monitor_listen_address: Option<SocketAddr>,
    pub worker_threads: Option<NonZeroUsize>,
    /// How much faster than the ledger grows this node catches up.
    pub catch_up_bytes_per_second: Option<NonZeroU64>,
    /// The most that the files of the security log take together.
    pub security_log_bytes: Option<NonZeroU64>,
    #[serde(default)]
    pub storage: StorageSettings,
    /// Bounds the local disk use. It is off because only the operator can name a store. Turn it on
    /// before the ledger outgrows the disk: see `journal/archive.md`.
    pub archive: Option<ArchiveSettings>,
    #[serde(default)]
    pub join: JoinSettings,
    #[serde(default)]
    pub tuning: Tuning,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct JoinSettings {
    /// Whether this node may start from a snapshot. It attests snapshots to its peers either way.
    pub enabled: bool,
    /// A node that lacks fewer entries catches up block by block.
    pub min_lag_entries: NonZeroU64,
    /// By default there is no limit.
    pub history_bytes_per_second: Option<NonZeroU64>,
}

impl Default for JoinSettings {
    fn default() -> Self {
        Self {
            enabled: true,
            min_lag_entries: const { NonZeroU64::new(250_000).unwrap() },
            history_bytes_per_second: None,
        }
    }
}

/// Replaces the defaults of [`StorageOptions`].
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StorageSettings {
    pub segment_bytes: Option<u32>,
    pub scrub_bytes_per_second: Option<u64>,
    pub scrub_pause_ms: Option<NonZeroU64>,
}

/// Replaces the defaults of [`ArchiveOptions`].
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveSettings {
    pub url: String,
    pub max_local_bytes: Option<u64>,
    pub max_bytes_per_second: Option<NonZeroU64>,
    pub scrub_bytes_per_second: Option<u64>,
    pub timeout_ms: Option<NonZeroU64>,
}

impl ArchiveSettings {
    fn get_options(&self, node_id: NodeId) -> ArchiveOptions {
        let defaults =
            ArchiveOptions::new(self.url.clone(), ArchiveOptions::format_node_name(node_id));
        ArchiveOptions {
            max_local_bytes: self.max_local_bytes.unwrap_or(defaults.max_local_bytes),
            max_bytes_per_second: (self.max_bytes_per_second)
                .map_or(defaults.max_bytes_per_second, u64::from),
            // No voter has reported its size yet.
            min_voter_size: 0,
            scrub_bytes_per_second: self.scrub_bytes_per_second,
            timeout: (self.timeout_ms)
                .map_or(defaults.timeout, |timeout| Duration::from_millis(timeout.get())),
            ..defaults
        }
    }
}

/// Replaces values that derive from the number of nodes. For experiments: all nodes of a cluster
/// should have the same values.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    /// Saves the n² vote messages of a block, and 15% of the CPU time at 7 nodes. It is off up to 12
    /// nodes because it adds a hop. Turn it on where cores are scarce: see `journal/latency.md`.
    pub votes_to_leader: Option<bool>,
    /// Lets a node exchange batches with about 2√n peers instead of n. It is off below 20 nodes because it
    /// adds a hop. Turn it on if packets or a busy origin's link limit a smaller cluster: see
    /// `journal/large-clusters.md`.
    pub relay_batches: Option<bool>,
    /// It is 0 up to 12 nodes, where 4 add 7% to the median on a LAN, and starved nodes shed their writers anyway.
    /// Set it to 4 if a slow leader should hand over too: see `journal/starved-machines.md`.
    pub ingress_node_count: Option<u8>,
    pub batch_interval_us: Option<u32>,
    pub block_interval_us: Option<u32>,
    pub pipeline_depth: Option<NonZeroU64>,
    pub min_view_timeout_ms: Option<std::num::NonZeroU32>,
    pub direct_io: Option<bool>,
}

impl NodeSettings {
    pub fn get_worker_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        self.worker_threads.map_or(core_count.min(MAX_DEFAULT_WORKER_THREADS), usize::from)
    }

    pub(crate) fn derive_consensus_settings(&self, committee: &Committee) -> Settings {
        Settings::derive(committee.quorums().node_count, &self.get_consensus_overrides())
    }

    pub(crate) fn get_consensus_overrides(&self) -> SettingsOverrides {
        let tuning = &self.tuning;
        SettingsOverrides {
            vote_routing: tuning
                .votes_to_leader
                .map(|to_leader| if to_leader { VoteRouting::Leader } else { VoteRouting::All }),
            ingress_node_count: tuning.ingress_node_count.map(usize::from),
            batch_interval: tuning
                .batch_interval_us
                .map(|interval| Duration::from_micros(interval.into())),
            block_interval: tuning
                .block_interval_us
                .map(|interval| Duration::from_micros(interval.into())),
            height_windows: Default::default(),
            pipeline_depth: tuning.pipeline_depth.map(u64::from),
            min_view_timeout: tuning
                .min_view_timeout_ms
                .map(|timeout| Duration::from_millis(timeout.get().into())),
            catch_up_bytes_per_second: self.catch_up_bytes_per_second.map(u64::from),
        }
    }

    pub(crate) fn get_storage_options(&self, node_id: NodeId) -> StorageOptions {
        let archive = self.archive.as_ref().map(|archive| archive.get_options(node_id));
        let defaults = archive.map_or_else(StorageOptions::default, StorageOptions::from_archive);
        let StorageSettings { segment_bytes, scrub_bytes_per_second, scrub_pause_ms } =
            self.storage;
        StorageOptions {
            segment_bytes: segment_bytes.unwrap_or(defaults.segment_bytes),
            scrub_bytes_per_second,
            scrub_pause: scrub_pause_ms
                .map_or(defaults.scrub_pause, |pause| Duration::from_millis(pause.get())),
            direct_io: self.tuning.direct_io.unwrap_or(defaults.direct_io),
            ..defaults
        }
    }
}
