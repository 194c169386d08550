//! The report of `nuvale bench`, and what only a simulation sees of the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Formatter};
use std::rc::Rc;

use nuvale_bench::statistics::Report;
use nuvale_consensus::NodeState;
use nuvale_flow::Timestamp;
use nuvale_types::{NodeId, View};
use serde::Serialize;

use crate::timed::cluster::{Cluster, TimedHost};

/// The text lists only this many leader changes, and this many nodes: those that lag most.
const MAX_LISTED_COUNT: usize = 10;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SimulationReport {
    pub simulated_profile: String,
    pub seed: u64,
    #[serde(flatten)]
    pub clients: Report,
    pub cluster: ClusterFigures,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ClusterFigures {
    /// Each later view that has committed a block.
    pub leader_changes: Vec<LeaderChange>,
    /// The nodes that any node's stored evidence names.
    pub accused_node_ids: BTreeSet<NodeId>,
    /// The encoded length of all appended submissions.
    pub appended_bytes: u64,
    /// The mean over the nodes, by the name of the threads and without warmup.
    pub busy_cores: BTreeMap<&'static str, f64>,
    pub nodes: Vec<NodeFigures>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LeaderChange {
    pub at_s: f64,
    pub view: View,
    pub leader_id: NodeId,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NodeFigures {
    pub node_id: NodeId,
    /// The highest lag and pool, the mean utilization and the other sums, without warmup.
    pub total: NodeSecond,
    pub seconds: Vec<NodeSecond>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct NodeSecond {
    /// At the end of the second. `None` while the node is down.
    pub view: Option<View>,
    /// Whether a step of the fault schedule is in effect on the node at the end of the second.
    pub has_fault: bool,
    pub is_active: bool,
    /// Behind the node that has committed most, at the end of the second. 0 while it is down.
    pub lag_entry_count: u64,
    pub max_pool_bytes: u64,
    pub logged_bytes: u64,
    /// By clients.
    pub opened_connection_count: u64,
    pub dropped_frame_count: u64,
    pub sent_packet_count: u64,
    /// From 0 to 1.
    pub core_utilization: f64,
    pub send_utilization: f64,
    pub receive_utilization: f64,
}

impl NodeSecond {
    /// Sums and utilizations are cumulative from the start of the simulation.
    fn read_counters(host: &TimedHost, ledger_size: u64) -> Self {
        let (interface, status) = (&host.interface, host.status.borrow());
        let status = status.as_ref();
        let (profile, busy_ns) = (&interface.machine.profile, interface.machine.get_busy_ns());
        let [send_utilization, receive_utilization] =
            interface.get_byte_counts().map(|bytes| bytes as f64 / profile.network.bytes_per_s);
        Self {
            view: status.map(|status| status.view),
            has_fault: host.has_fault(),
            is_active: status.is_some_and(|status| status.state == NodeState::Active),
            lag_entry_count: status
                .map_or(0, |status| ledger_size.saturating_sub(status.committed_size)),
            max_pool_bytes: host
                .max_pool_bytes
                .replace(status.map_or(0, |status| status.pool_bytes))
                as u64,
            logged_bytes: host.logged_bytes.get(),
            opened_connection_count: host.client_port.get_connection_count(),
            dropped_frame_count: host.dropped_frame_count.get(),
            sent_packet_count: interface.get_sent_packet_count(),
            core_utilization: busy_ns.values().sum::<f64>() / 1e9 / profile.cpu.core_count as f64,
            send_utilization,
            receive_utilization,
        }
    }

    /// What happened between `start` and these counters, which are `duration_s` later.
    fn subtract_counters(&self, start: &Self, duration_s: f64) -> Self {
        Self {
            logged_bytes: self.logged_bytes - start.logged_bytes,
            opened_connection_count: self.opened_connection_count - start.opened_connection_count,
            dropped_frame_count: self.dropped_frame_count - start.dropped_frame_count,
            sent_packet_count: self.sent_packet_count - start.sent_packet_count,
            core_utilization: (self.core_utilization - start.core_utilization) / duration_s,
            send_utilization: (self.send_utilization - start.send_utilization) / duration_s,
            receive_utilization: (self.receive_utilization - start.receive_utilization)
                / duration_s,
            ..*self
        }
    }
}

/// Reads the nodes' counters once per second.
pub(crate) struct Sampler {
    cluster: Rc<Cluster>,
    warmup_second_count: usize,
    /// By second, from 0, and then by node.
    counters: Vec<Vec<NodeSecond>>,
    /// By second: the CPU time of all nodes.
    busy_ns: Vec<BTreeMap<&'static str, f64>>,
}

impl Sampler {
    pub fn new(cluster: Rc<Cluster>, warmup_second_count: usize) -> Self {
        let mut sampler =
            Self { cluster, warmup_second_count, counters: Vec::new(), busy_ns: Vec::new() };
        sampler.record_second();
        sampler
    }

    pub fn record_second(&mut self) {
        let (hosts, size) = (&self.cluster.hosts, self.cluster.history.borrow().get_size());
        self.counters
            .push(hosts.iter().map(|host| NodeSecond::read_counters(host, size)).collect());
        let mut totals = BTreeMap::new();
        for (name, busy_ns) in hosts.iter().flat_map(|host| host.interface.machine.get_busy_ns()) {
            *totals.entry(name).or_default() += busy_ns;
        }
        self.busy_ns.push(totals);
    }

    pub fn build_figures(&self, start_time: Timestamp) -> ClusterFigures {
        let (cluster, last) = (&self.cluster, self.counters.len() - 1);
        let first = self.warmup_second_count.min(last - 1);
        let node_ns = 1e9 * ((last - first) * cluster.hosts.len()) as f64;
        let get_cores = |name| (self.busy_ns[last][name] - self.busy_ns[first][name]) / node_ns;
        let view_start_times = cluster.view_start_times.borrow();
        let later_views = view_start_times.iter().skip(1).filter(|(_, time)| **time > start_time);
        let to_change = |(&view, &time): (&View, &Timestamp)| LeaderChange {
            at_s: (time - start_time).as_secs_f64(),
            view,
            leader_id: cluster.committee.get_leader(view),
        };
        let list_accused_nodes = |host: &Rc<TimedHost>| {
            Vec::from_iter(host.node.borrow().disk.evidence.iter().map(|evidence| evidence.node_id))
        };
        ClusterFigures {
            leader_changes: later_views.map(to_change).collect(),
            accused_node_ids: cluster.hosts.iter().flat_map(list_accused_nodes).collect(),
            appended_bytes: cluster.history.borrow().appended_bytes,
            busy_cores: self.busy_ns[last].keys().map(|name| (*name, get_cores(name))).collect(),
            nodes: cluster
                .hosts
                .iter()
                .map(|host| self.build_node_figures(host.node_id, first))
                .collect(),
        }
    }

    fn build_node_figures(&self, node_id: NodeId, first_second: usize) -> NodeFigures {
        let counters: Vec<_> =
            self.counters.iter().map(|all| all[usize::from(node_id.0)]).collect();
        let (start, measured) = (&counters[first_second], &counters[first_second + 1..]);
        let find_max = |get: fn(&NodeSecond) -> u64| measured.iter().map(get).max().unwrap_or(0);
        let total = NodeSecond {
            lag_entry_count: find_max(|second| second.lag_entry_count),
            max_pool_bytes: find_max(|second| second.max_pool_bytes),
            ..measured[measured.len() - 1].subtract_counters(start, measured.len() as f64)
        };
        let seconds =
            counters.array_windows().map(|[start, end]| end.subtract_counters(start, 1.0));
        NodeFigures { node_id, total, seconds: seconds.collect() }
    }
}

fn write_list<'name>(
    formatter: &mut Formatter<'_>,
    title: &str,
    values: impl IntoIterator<Item = (&'name str, f64)>,
) -> fmt::Result {
    let items: Vec<_> =
        values.into_iter().map(|(name, value)| format!("{name} {value:.2}")).collect();
    writeln!(formatter, "{title}: {}", items.join(", "))
}

const NODE_COLUMNS: [&str; 7] =
    ["lag", "pool MB", "logged MB", "connections", "cores %", "send %", "receive %"];

impl NodeSecond {
    fn list_columns(&self) -> [f64; NODE_COLUMNS.len()] {
        [
            self.lag_entry_count as f64,
            self.max_pool_bytes as f64 / 1e6,
            self.logged_bytes as f64 / 1e6,
            self.opened_connection_count as f64,
            100.0 * self.core_utilization,
            100.0 * self.send_utilization,
            100.0 * self.receive_utilization,
        ]
    }
}

fn write_row(
    formatter: &mut Formatter<'_>,
    cells: impl IntoIterator<Item = impl fmt::Display>,
) -> fmt::Result {
    cells.into_iter().try_for_each(|cell| write!(formatter, " {cell:>11}"))
}

fn format_numbers(values: impl IntoIterator<Item = f64>) -> impl Iterator<Item = String> {
    values.into_iter().map(|value| format!("{value:.0}"))
}

impl SimulationReport {
    /// One row per second: its appends, and the highest value of any node.
    fn write_seconds(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let titles = ["second", "acknowledged", "failed", "p50 ms", "p99 ms", "view"];
        write_row(formatter, titles.into_iter().chain(NODE_COLUMNS))?;
        for (index, appends) in self.clients.seconds.iter().enumerate() {
            let seconds = || self.cluster.nodes.iter().map(|node| node.seconds[index]);
            let view = seconds().filter_map(|second| second.view).max().unwrap_or_default();
            let find_max =
                |column| seconds().map(|second| second.list_columns()[column]).fold(0.0, f64::max);
            writeln!(formatter)?;
            write_row(formatter, [index as u64, appends.acknowledged_count, appends.failed_count])?;
            write_row(
                formatter,
                [appends.latency.p50_ms, appends.latency.p99_ms].map(|ms| format!("{ms:.1}")),
            )?;
            write_row(formatter, [view.0])?;
            write_row(formatter, format_numbers((0..NODE_COLUMNS.len()).map(find_max)))?;
        }
        writeln!(formatter, "\n")
    }

    fn write_nodes(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut nodes: Vec<_> = self.cluster.nodes.iter().collect();
        nodes.sort_by_key(|node| std::cmp::Reverse(node.total.lag_entry_count));
        nodes.truncate(MAX_LISTED_COUNT);
        nodes.sort_by_key(|node| node.node_id);
        write_row(formatter, ["node", "final lag"].into_iter().chain(NODE_COLUMNS))?;
        for NodeFigures { node_id, total, seconds } in nodes {
            writeln!(formatter)?;
            write_row(formatter, [node_id.0.into(), seconds[seconds.len() - 1].lag_entry_count])?;
            write_row(formatter, format_numbers(total.list_columns()))?;
        }
        writeln!(formatter, "\n")
    }
}

impl fmt::Display for SimulationReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { simulated_profile: profile, seed, clients, cluster } = self;
        let node_count = cluster.nodes.len();
        writeln!(formatter, "SIMULATED: profile {profile:?}, {node_count} nodes, seed {seed}\n")?;
        self.write_seconds(formatter)?;
        self.write_nodes(formatter)?;
        write_list(formatter, "cores per node", cluster.busy_cores.clone())?;
        write!(formatter, "leader changes: {}", cluster.leader_changes.len())?;
        for change in cluster.leader_changes.iter().take(MAX_LISTED_COUNT) {
            write!(formatter, ", node {} at {:.2} s", change.leader_id, change.at_s)?;
        }
        write!(formatter, "\n\n{clients}")
    }
}
