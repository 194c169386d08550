//! The parameters of one run.

use std::time::Duration;

use nuvale_consensus::{HeightWindows, VoteRouting};
use nuvale_types::fixtures::build_configuration;
use nuvale_types::{CommitRule, Committee, FormatVersion, KeyedStreams, Quorums};

use crate::Fault;
use crate::random::Random;

pub(crate) const MEMBER_COUNT: u32 = 4;
/// Above this many nodes, votes from all to all cost too much to simulate.
const MAX_NODES_FOR_BOTH_ROUTINGS: u16 = 12;
/// One seed in this many enables disasters. Each replaces most nodes, which ends other faults.
const DISASTER_SEED_INTERVAL: u64 = 4;
/// One seed in this many enables wrong clocks.
const WRONG_CLOCKS_SEED_INTERVAL: u64 = 3;
/// With long faults, one seed in this many keeps the default windows, and so commits thousands of blocks.
const DEFAULT_WINDOWS_SEED_INTERVAL: u64 = 101;

/// A deliberate error, which shows that the invariants can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// Replaces `fast_quorum`.
    FastQuorum(usize),
    /// A majority commits.
    EnclaveOnly,
    /// The log reports records as durable before they are.
    SkipLogFsync,
    /// The enclave answers before its counter is durable.
    SkipCounterFsync,
    /// A node counts as a complete copy while it fetches history.
    HealthIgnoresHistory,
    /// A replica starts with an empty key window.
    ForgetKeyWindow,
    /// A lookup states the committed size, although its index lags.
    ReadSizeAfterSearch,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    pub seed: u64,
    pub node_count: u16,
    pub vote_routing: VoteRouting,
    /// The mean one-way delay of a packet.
    pub network_delay: Duration,
    /// The mean duration of an fsync.
    pub fsync_delay: Duration,
    /// How many nodes become Byzantine. The rest of `f` is left for nodes that lose state (R4).
    pub byzantine_count: usize,
    /// The kinds from which each of the `fault_count` faults is drawn.
    pub faults: Vec<Fault>,
    pub fault_count: usize,
    pub defect: Option<Defect>,
    /// A node that lacks this many entries joins from a snapshot (J3). `None` turns that off.
    pub min_join_lag_entries: Option<u64>,
    pub height_windows: HeightWindows,
    /// By how much the operators may lower `f`. All faults stay within the lowest value.
    pub max_faulty_reduction: usize,
    /// Of epoch 0. If it is not the latest, any configuration change may activate that.
    pub format_version: FormatVersion,
    /// I3. If it is set, the load has keyed entries too.
    pub generation_length: Option<u32>,
}

impl Scenario {
    /// A LAN without faults.
    pub fn new(node_count: u16, seed: u64) -> Self {
        Self {
            seed,
            node_count,
            vote_routing: match node_count <= MAX_NODES_FOR_BOTH_ROUTINGS {
                true => VoteRouting::All,
                false => VoteRouting::Leader,
            },
            network_delay: Duration::from_micros(200),
            fsync_delay: Duration::from_micros(500),
            byzantine_count: 0,
            faults: Vec::new(),
            fault_count: 0,
            defect: None,
            min_join_lag_entries: None,
            height_windows: HeightWindows::default(),
            max_faulty_reduction: 0,
            format_version: FormatVersion::LATEST,
            generation_length: None,
        }
    }

    /// Draws every parameter from `seed`. A run enables only some kinds of fault, so that those
    /// occur often enough to interact.
    pub fn generate(node_count: u16, seed: u64) -> Self {
        let (mut random, default) = (Random::new(!seed), Self::new(node_count, seed));
        let max_faulty = default.get_max_faulty();
        let some_faulty = random.draw_index(0..max_faulty + 1);
        let byzantine_count = match node_count <= MAX_NODES_FOR_BOTH_ROUTINGS {
            true => random.choose_from([0, some_faulty, max_faulty, max_faulty]),
            false => max_faulty,
        };
        let mut faults = Fault::BENIGN.to_vec();
        random.shuffle_items(&mut faults);
        faults.truncate(random.draw_index(2..7));
        if byzantine_count > 0 {
            faults.extend([(); 2].map(|()| random.choose_from(Fault::BYZANTINE)));
        }
        if byzantine_count < max_faulty && random.draw_bool(0.7) {
            faults.push(Fault::StateLoss);
        }
        if seed % DISASTER_SEED_INTERVAL == 1 {
            faults.push(Fault::Disaster);
        }
        if byzantine_count < max_faulty && seed.is_multiple_of(WRONG_CLOCKS_SEED_INTERVAL) {
            faults.extend([Fault::WrongClocks; 2]);
        }
        Self {
            vote_routing: random.choose_from([default.vote_routing, VoteRouting::Leader]),
            network_delay: random.draw_duration(50..4000),
            fsync_delay: random.draw_duration(100..4000),
            byzantine_count,
            faults,
            fault_count: random.draw_index(3..12),
            ..default
        }
    }

    /// Adds the faults that give new and wiped nodes, and lets those join at almost any lag.
    pub fn with_joins(mut self) -> Self {
        self.faults.extend([Fault::ConfigurationChange, Fault::StateLoss]);
        Self { min_join_lag_entries: Some(1 + self.seed % 3), ..self }
    }

    /// Adds the faults of [`Fault::LONG`]. Most seeds also get windows so small that a few dozen blocks
    /// exceed them.
    pub fn with_long_faults(mut self) -> Self {
        let mut random = Random::new(self.seed.rotate_left(32));
        self.faults.extend([(); 4].map(|()| random.choose_from(Fault::LONG)));
        self.fault_count = random.draw_index(2..7);
        if self.seed % DEFAULT_WINDOWS_SEED_INTERVAL != DEFAULT_WINDOWS_SEED_INTERVAL - 1 {
            self.height_windows = HeightWindows::scale_to(random.choose_from([2, 2, 3, 4]));
        }
        self
    }

    /// Adds the faults of [`Fault::RECONFIGURATION`].
    pub fn with_reconfigurations(mut self) -> Self {
        self.faults.extend(Fault::RECONFIGURATION);
        let reduction = Random::new(self.seed.rotate_left(16)).choose_from([0, 1, 1, 2]);
        self.max_faulty_reduction = self.get_max_faulty().min(reduction);
        self.byzantine_count = self.byzantine_count.min(self.get_max_faulty());
        self
    }

    /// Starts at format version 1, and adds the changes that activate the latest one (C11).
    pub fn with_activation(mut self) -> Self {
        self.faults.extend([Fault::ConfigurationChange; 2]);
        Self { format_version: FormatVersion::V1, ..self }
    }

    /// Adds keyed entries with many conflicts, generations of a few keys, and the faults that concern them.
    pub fn with_keys(mut self) -> Self {
        self.faults.push(Fault::ConfigurationChange);
        self.faults.extend((self.byzantine_count > 0).then_some(Fault::OmittedSkips));
        let generation_length = Random::new(self.seed.rotate_left(8)).choose_from([1, 2, 4, 16]);
        Self {
            generation_length: Some(generation_length),
            format_version: FormatVersion::V3,
            ..self
        }
    }

    /// For a configuration of format version 3 or later.
    pub(crate) fn get_keyed_streams(&self) -> KeyedStreams {
        let default = KeyedStreams::DEFAULT;
        KeyedStreams {
            generation_length: self.generation_length.unwrap_or(default.generation_length),
            ..default
        }
    }

    /// The lowest `f` of any epoch.
    pub fn get_max_faulty(&self) -> usize {
        Quorums::get_highest_max_faulty(self.node_count.into()) - self.max_faulty_reduction
    }

    pub(crate) fn build_genesis(&self) -> Committee {
        let mut configuration = build_configuration(self.node_count, MEMBER_COUNT);
        configuration.format_version = self.format_version;
        if self.format_version.has_key_conflicts() {
            configuration.keyed_streams = self.get_keyed_streams();
        }
        // Every node verifies each operator's signature on a configuration record.
        configuration.operators.truncate(2);
        if self.defect == Some(Defect::EnclaveOnly) {
            configuration.commit_rule = CommitRule::EnclaveOnly;
        }
        let genesis = Committee::from_genesis(configuration).expect("node_count is within limits");
        match (self.defect, genesis.quorums()) {
            (Some(Defect::FastQuorum(fast_quorum)), quorums) => {
                genesis.with_quorums(Quorums { fast_quorum, ..quorums })
            }
            _ => genesis,
        }
    }
}
