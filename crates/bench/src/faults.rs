//! The fault schedule file, and the state machine that turns its steps into timed events. Neither
//! performs I/O, so a run on real processes and a simulated run execute the same schedule.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;
use std::time::Duration;

use nuvale_types::NodeId;
use serde::Deserialize;

use crate::BenchError;
use crate::workload::{MAX_DURATION_S, MAX_LIST_LENGTH, WorkloadError, check_range};

const MAX_SLOWDOWN_FACTOR: f64 = 1000.0;
const MAX_EXTRA_DELAY_MS: f64 = 60_000.0;
const LINK_MBIT_PER_S: std::ops::RangeInclusive<f64> = 0.1..=100_000.0;
/// The behavior of a node that follows the protocol.
const HONEST_BEHAVIOR: &str = "none";

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultSchedule {
    pub steps: Vec<FaultStep>,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct FaultStep {
    /// From the start of the workload's first phase.
    pub at_s: f64,
    /// Undoes the action after this time, on the nodes that `nodes` selected at `at_s`.
    pub duration_s: Option<f64>,
    #[serde(default = "select_all_nodes")]
    pub nodes: Vec<NodeSelector>,
    #[serde(flatten)]
    pub action: FaultAction,
}

/// The variants have braces because serde refuses unknown fields only in struct variants.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "action", rename_all = "kebab-case", deny_unknown_fields)]
pub enum FaultAction {
    /// SIGKILL. Completed writes survive.
    Kill {},
    /// Starts the selected nodes that are down.
    Restart {},
    Pause {},
    Resume {},
    /// Replaces the behaviors, as `nuvale fault` does.
    Behavior {
        behavior: String,
    },
    /// Separates the selected nodes from the other nodes. Clients reach both sides.
    Partition {},
    /// Ends the partition.
    Heal {},
    /// Like `Kill`, but unsynchronized writes are lost and no connection is closed.
    PowerLoss {},
    /// Replaces the slowdown. The defaults restore full speed.
    Slow(Slowdown),
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Slowdown {
    /// Multiplies CPU times.
    pub cpu_factor: f64,
    /// Multiplies disk times.
    pub disk_factor: f64,
    /// Delays every packet that the node sends.
    pub delay_ms: f64,
    /// Limits the node's link in each direction.
    pub link_mbit_per_s: Option<f64>,
}

impl Slowdown {
    pub fn get_link_bytes_per_second(&self) -> Option<f64> {
        self.link_mbit_per_s.map(|rate| rate * 1e6 / 8.0)
    }
}

impl Default for Slowdown {
    fn default() -> Self {
        Self { cpu_factor: 1.0, disk_factor: 1.0, delay_ms: 0.0, link_mbit_per_s: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub enum NodeSelector {
    Id(NodeId),
    All,
    /// The node that follows the current leader by `offset` in the configuration, cyclically.
    Leader {
        offset: usize,
    },
}

fn select_all_nodes() -> Vec<NodeSelector> {
    vec![NodeSelector::All]
}

impl TryFrom<toml::Value> for NodeSelector {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let parse_name = |name: &str| match name.to_ascii_lowercase().replace(' ', "").as_str() {
            "all" => Some(Self::All),
            "leader" => Some(Self::Leader { offset: 0 }),
            name => {
                let offset: u16 = name.strip_prefix("leader+")?.parse().ok()?;
                Some(Self::Leader { offset: offset.into() })
            }
        };
        let selector = match &value {
            toml::Value::Integer(id) => (*id).try_into().ok().map(|id| Self::Id(NodeId(id))),
            toml::Value::String(name) => parse_name(name),
            _ => None,
        };
        selector.ok_or_else(|| {
            format!("invalid node {value}: expected an ID, \"all\", \"leader\" or \"leader+N\"")
        })
    }
}

impl FaultAction {
    /// The action that `duration_s` schedules. `None` for an action that itself ends a fault.
    pub fn get_undo_action(&self) -> Option<Self> {
        match self {
            Self::Kill {} | Self::PowerLoss {} => Some(Self::Restart {}),
            Self::Pause {} => Some(Self::Resume {}),
            Self::Behavior { .. } => Some(Self::Behavior { behavior: HONEST_BEHAVIOR.into() }),
            Self::Partition {} => Some(Self::Heal {}),
            Self::Slow(_) => Some(Self::Slow(Slowdown::default())),
            Self::Restart {} | Self::Resume {} | Self::Heal {} => None,
        }
    }
}

impl fmt::Display for FaultAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Kill {} => write!(formatter, "kill"),
            Self::Restart {} => write!(formatter, "restart"),
            Self::Pause {} => write!(formatter, "pause"),
            Self::Resume {} => write!(formatter, "resume"),
            Self::Behavior { behavior } => write!(formatter, "behavior {behavior}"),
            Self::Partition {} => write!(formatter, "partition"),
            Self::Heal {} => write!(formatter, "heal"),
            Self::PowerLoss {} => write!(formatter, "power-loss"),
            Self::Slow(Slowdown { cpu_factor, disk_factor, delay_ms, link_mbit_per_s }) => {
                write!(formatter, "slow (CPU x{cpu_factor}, disk x{disk_factor}, +{delay_ms} ms")?;
                link_mbit_per_s.iter().try_for_each(|rate| write!(formatter, ", {rate} Mbit/s"))?;
                write!(formatter, ")")
            }
        }
    }
}

impl FaultSchedule {
    pub fn load(path: &Path) -> Result<Self, BenchError> {
        let text = std::fs::read_to_string(path).map_err(BenchError::from_file(path))?;
        Self::parse(&text).map_err(|source| BenchError::FaultSchedule { path: path.into(), source })
    }

    pub fn parse(text: &str) -> Result<Self, WorkloadError> {
        let schedule: Self = toml::from_str(text)?;
        check_range("the number of steps", schedule.steps.len() as f64, 0.0..=MAX_LIST_LENGTH)?;
        schedule.steps.iter().enumerate().try_for_each(|(index, step)| step.validate(index))?;
        Ok(schedule)
    }
}

impl FaultStep {
    fn validate(&self, index: usize) -> Result<(), WorkloadError> {
        let name = |key| format!("steps[{index}].{key}");
        check_range(name("at_s"), self.at_s, 0.0..=MAX_DURATION_S)?;
        let selector_count = self.nodes.len() as f64;
        check_range(name("nodes.length"), selector_count, 1.0..=MAX_LIST_LENGTH)?;
        if let Some(duration_s) = self.duration_s {
            check_range(name("duration_s"), duration_s, 0.001..=MAX_DURATION_S)?;
            if self.action.get_undo_action().is_none() {
                let cause = format!("action \"{}\" takes no duration_s", self.action);
                return Err(WorkloadError::InvalidStep { index, cause });
            }
        }
        if let FaultAction::Slow(slowdown) = self.action {
            check_range(name("cpu_factor"), slowdown.cpu_factor, 1.0..=MAX_SLOWDOWN_FACTOR)?;
            check_range(name("disk_factor"), slowdown.disk_factor, 1.0..=MAX_SLOWDOWN_FACTOR)?;
            check_range(name("delay_ms"), slowdown.delay_ms, 0.0..=MAX_EXTRA_DELAY_MS)?;
            if let Some(rate) = slowdown.link_mbit_per_s {
                check_range(name("link_mbit_per_s"), rate, LINK_MBIT_PER_S)?;
            }
        }
        Ok(())
    }
}

/// An action on specific nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultEvent {
    pub action: FaultAction,
    /// In ascending order, without duplicates.
    pub node_ids: Vec<NodeId>,
}

/// The steps of a schedule that have not run yet. Times count from the start of the first phase.
pub struct FaultQueue {
    node_ids: Vec<NodeId>,
    /// By due time. At equal times, undo steps come first, and each kind is in file order.
    steps: BTreeMap<(Duration, StepKind, usize), FaultStep>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum StepKind {
    Undo,
    Listed,
}

impl FaultQueue {
    /// Checks `schedule` against the cluster's `node_ids`, which are in configuration order, and
    /// against the workload's `duration_s`.
    pub fn new(
        schedule: &FaultSchedule,
        node_ids: Vec<NodeId>,
        duration_s: f64,
    ) -> Result<Self, WorkloadError> {
        let mut steps = BTreeMap::new();
        for (index, step) in schedule.steps.iter().enumerate() {
            let end_s = step.at_s + step.duration_s.unwrap_or(0.0);
            check_range(
                format!("the end of steps[{index}], in seconds,"),
                end_s,
                0.0..=duration_s,
            )?;
            for selector in &step.nodes {
                if let NodeSelector::Id(node_id) = selector
                    && !node_ids.contains(node_id)
                {
                    let cause = format!("the cluster has no node {node_id}");
                    return Err(WorkloadError::InvalidStep { index, cause });
                }
            }
            let due_time = Duration::from_secs_f64(step.at_s);
            steps.insert((due_time, StepKind::Listed, index), step.clone());
        }
        Ok(Self { node_ids, steps })
    }

    /// When the next step is due.
    pub fn get_wake_time(&self) -> Option<Duration> {
        self.steps.keys().next().map(|(due_time, ..)| *due_time)
    }

    /// Whether the next step's nodes depend on the leader.
    pub fn needs_leader(&self) -> bool {
        let mut selectors = self.steps.values().take(1).flat_map(|step| &step.nodes);
        selectors.any(|selector| matches!(selector, NodeSelector::Leader { .. }))
    }

    /// Removes the next step if it is due, and selects its nodes with `leader_id` as the leader.
    pub fn poll_event(&mut self, now: Duration, leader_id: NodeId) -> Option<FaultEvent> {
        let entry = self.steps.first_entry().filter(|entry| entry.key().0 <= now)?;
        let ((due_time, _, index), step) = entry.remove_entry();
        let node_ids = self.select_nodes(&step.nodes, leader_id);
        if let (Some(duration_s), Some(action)) = (step.duration_s, step.action.get_undo_action()) {
            let nodes = node_ids.iter().copied().map(NodeSelector::Id).collect();
            let undo = FaultStep { at_s: step.at_s + duration_s, duration_s: None, nodes, action };
            let undo_time = due_time + Duration::from_secs_f64(duration_s);
            self.steps.insert((undo_time, StepKind::Undo, index), undo);
        }
        Some(FaultEvent { action: step.action, node_ids })
    }

    fn select_nodes(&self, selectors: &[NodeSelector], leader_id: NodeId) -> Vec<NodeId> {
        let leader_index = self.node_ids.iter().position(|id| *id == leader_id).unwrap_or(0);
        let mut selected = BTreeSet::new();
        for selector in selectors {
            match *selector {
                NodeSelector::Id(node_id) => selected.extend([node_id]),
                NodeSelector::All => selected.extend(&self.node_ids),
                NodeSelector::Leader { offset } => {
                    selected.extend([self.node_ids[(leader_index + offset) % self.node_ids.len()]]);
                }
            }
        }
        selected.into_iter().collect()
    }
}
