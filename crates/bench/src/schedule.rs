//! Which thread runs which connection, and when each entry arrives.
//!
//! Independent Poisson processes add up to a Poisson process, so each thread of each instance draws
//! the arrivals of its own connections and coordinates with no other.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;
use rand_distr::weighted::WeightedAliasIndex;

use crate::workload::{Phase, SizeRange, Workload};

pub const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;
/// The generator's CPU time for an entry, a read and each further leaf of a read.
/// They only size and balance the threads.
const ENTRY_COST_S: f64 = 5e-6;
/// An entry with an idempotency key also has a future, and a share of a lookup.
const KEYED_ENTRY_COST_S: f64 = 10e-6;
const LOOKUP_COST_S: f64 = 80e-6;
/// Of one connection in a busy cluster, whose nodes suggest long groups.
const MAX_LOOKUP_RATE: f64 = 50.0;
const READ_COST_S: f64 = 50e-6;
const LEAF_COST_S: f64 = 0.4e-6;
/// Each goes alone on a connection that has been idle, and the first ones need a TLS handshake.
const RANDOM_REQUEST_COST_S: f64 = 200e-6;
/// A random read finds other members' entries, which the SDK has two more of seven nodes confirm.
const REQUESTS_PER_RANDOM_READ: f64 = 3.0;
/// The queue limits of all connections add up to about this, in proportion to their rates.
const TOTAL_QUEUE_BYTES: f64 = (2u64 << 30) as f64;
/// Each queue also has room for this many bursts of the longest entry.
const QUEUED_BURST_COUNT: usize = 4;

/// One independent client of a member.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ConnectionPlan {
    /// Unique among the connections of all instances.
    pub connection_index: u32,
    pub member_index: u32,
    /// Counts the connections of one member from 0.
    pub stream_index: u32,
    /// The connection's fraction of the workload's entries.
    pub share: f64,
}

/// Every connection of the workload, busiest first.
pub fn plan_connections(workload: &Workload) -> Vec<ConnectionPlan> {
    let count = workload.connections_per_member;
    let plan_member = |(member_index, member_share): (u32, f64)| {
        (0..count).map(move |stream_index| ConnectionPlan {
            connection_index: member_index * count + stream_index,
            member_index,
            stream_index,
            share: member_share / f64::from(count),
        })
    };
    (0..).zip(workload.compute_member_shares()).flat_map(plan_member).collect()
}

pub fn sum_shares(connections: &[ConnectionPlan]) -> f64 {
    connections.iter().map(|connection| connection.share).sum()
}

/// The connection's entries per second at the workload's busiest time for it.
pub fn find_peak_rate(workload: &Workload, connection: &ConnectionPlan) -> f64 {
    let ConnectionPlan { member_index, share, .. } = *connection;
    let rates = workload.phases.iter().map(|phase| {
        let shares = phase.split_share(member_index, share, workload.connections_per_member);
        shares.iter().sum::<f64>() * phase.rate_start.max(phase.rate_end)
    });
    rates.fold(share, f64::max)
}

/// The cores that the generator needs for the connection at its highest rate, without the SDK's writers.
pub fn estimate_cost(workload: &Workload, connection: &ConnectionPlan) -> f64 {
    let (rate, reads) = (find_peak_rate(workload, connection), workload.reads);
    let own_read_rate =
        rate * reads.read_after_append_fraction + connection.share * reads.own_entry_read_rate;
    let random_request_rate = REQUESTS_PER_RANDOM_READ * reads.random_read_rate
        / f64::from(workload.get_connection_count());
    let is_keyed = workload.envelopes.idempotency_key;
    let keyed_cost = rate * KEYED_ENTRY_COST_S + rate.min(MAX_LOOKUP_RATE) * LOOKUP_COST_S;
    let append_cost = if is_keyed { keyed_cost } else { rate * ENTRY_COST_S };
    append_cost
        + own_read_rate * READ_COST_S
        + random_request_rate * (RANDOM_REQUEST_COST_S + reads.range_length as f64 * LEAF_COST_S)
}

/// How many bytes of entries the connection's writer may hold.
pub fn get_max_queued_bytes(workload: &Workload, connection: &ConnectionPlan) -> usize {
    let share = find_peak_rate(workload, connection) / workload.get_peak_rate().max(1.0);
    let burst_bytes =
        workload.get_max_burst_size() as usize * workload.get_max_entry_bytes() as usize;
    (share * TOTAL_QUEUE_BYTES) as usize + QUEUED_BURST_COUNT * burst_bytes
}

/// Gives each connection, busiest first, to the group with the lowest total `get_cost`.
pub fn split_connections(
    connections: &[ConnectionPlan],
    group_count: usize,
    get_cost: impl Fn(&ConnectionPlan) -> f64,
) -> Vec<Vec<ConnectionPlan>> {
    let mut groups = vec![(0.0f64, Vec::new()); group_count];
    for connection in connections {
        let (cost, group) = groups
            .iter_mut()
            .min_by(|left, right| left.0.total_cmp(&right.0))
            .expect("group_count is at least 1");
        *cost += get_cost(connection);
        group.push(*connection);
    }
    groups.into_iter().map(|(_, group)| group).collect()
}

/// Entries of one connection that arrive together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// From the start of the first phase.
    pub time_ns: u64,
    /// An index into the connections that the schedule was built with.
    pub local_index: usize,
    pub entry_count: u32,
}

/// The arrivals of some connections, in time order.
pub struct Schedule {
    workload: Workload,
    connections: Vec<ConnectionPlan>,
    random: SmallRng,
    phase_index: usize,
    phase_start_s: f64,
    /// `None` if these connections send nothing in the phase.
    sources: Option<Sources>,
    /// The integral of the whole workload's rate from the start of the phase to the last arrival.
    expected_entry_count: f64,
}

/// The Poisson processes of one phase: for each connection its single entries, then its bursts.
struct Sources {
    weights: WeightedAliasIndex<f64>,
    /// Their arrivals together, per entry of the whole workload.
    arrivals_per_entry: f64,
    burst_size: u32,
}

impl Schedule {
    /// `connections` must not be empty.
    pub fn new(workload: &Workload, connections: &[ConnectionPlan]) -> Self {
        let mut schedule = Self {
            workload: workload.clone(),
            connections: connections.to_vec(),
            random: seed_random(workload, connections, Purpose::Arrivals),
            phase_index: 0,
            phase_start_s: 0.0,
            sources: None,
            expected_entry_count: 0.0,
        };
        schedule.sources = schedule.build_sources();
        schedule
    }

    fn build_sources(&self) -> Option<Sources> {
        let Workload { connections_per_member, ref phases, .. } = self.workload;
        let phase = phases.get(self.phase_index)?;
        let burst_size = phase.burst_size.unwrap_or(self.workload.burst_size);
        let get_weights = |&ConnectionPlan { member_index, share, .. }| {
            let [single, burst] = phase.split_share(member_index, share, connections_per_member);
            [single, burst / f64::from(burst_size)]
        };
        let weights: Vec<_> = self.connections.iter().flat_map(get_weights).collect();
        let arrivals_per_entry = weights.iter().sum();
        let weights = WeightedAliasIndex::new(weights).ok()?;
        Some(Sources { weights, arrivals_per_entry, burst_size })
    }
}

impl Iterator for Schedule {
    type Item = Arrival;

    fn next(&mut self) -> Option<Arrival> {
        loop {
            let phase = self.workload.phases.get(self.phase_index)?;
            if let Some(sources) = &self.sources {
                let gap: f64 = self.random.sample(Exp1);
                self.expected_entry_count += gap / sources.arrivals_per_entry;
                if let Some(offset_s) = find_time_s(phase, self.expected_entry_count) {
                    let source_index = self.random.sample(&sources.weights);
                    return Some(Arrival {
                        time_ns: convert_to_ns(self.phase_start_s + offset_s),
                        local_index: source_index / 2,
                        entry_count: if source_index % 2 == 0 { 1 } else { sources.burst_size },
                    });
                }
            }
            // The process is memoryless, so the next phase may draw afresh.
            self.phase_start_s += phase.duration_s;
            self.phase_index += 1;
            self.sources = self.build_sources();
            self.expected_entry_count = 0.0;
        }
    }
}

/// The time within `phase` at which the integral of its linear rate reaches `entry_count`.
fn find_time_s(phase: &Phase, entry_count: f64) -> Option<f64> {
    let Phase { rate_start, rate_end, duration_s, .. } = *phase;
    if entry_count >= (rate_start + rate_end) / 2.0 * duration_s {
        return None;
    }
    let slope = (rate_end - rate_start) / duration_s;
    let rate = (rate_start * rate_start + 2.0 * slope * entry_count).max(0.0).sqrt();
    Some(2.0 * entry_count / (rate_start + rate))
}

pub fn convert_to_ns(seconds: f64) -> u64 {
    (seconds * NANOSECONDS_PER_SECOND as f64) as u64
}

/// Keeps the random sequences of one thread independent of each other.
#[derive(Clone, Copy)]
pub enum Purpose {
    Arrivals,
    Sizes,
    Reads,
    OwnEntryReads,
}

/// No two threads share their first connection, so no two share a sequence.
pub fn seed_random(
    workload: &Workload,
    connections: &[ConnectionPlan],
    purpose: Purpose,
) -> SmallRng {
    let sequence_id = u64::from(connections[0].connection_index) << 8 | purpose as u64;
    let base: u64 = SmallRng::seed_from_u64(workload.seed).random();
    SmallRng::seed_from_u64(base ^ sequence_id)
}

/// Draws payload lengths.
pub struct SizeSampler {
    ranges: Vec<SizeRange>,
    weights: WeightedAliasIndex<f64>,
    random: SmallRng,
}

impl SizeSampler {
    pub fn new(workload: &Workload, connections: &[ConnectionPlan]) -> Self {
        let weights = workload.entry_sizes.iter().map(|range| range.weight).collect();
        Self {
            ranges: workload.entry_sizes.clone(),
            weights: WeightedAliasIndex::new(weights).expect("parse checked the weights"),
            random: seed_random(workload, connections, Purpose::Sizes),
        }
    }

    pub fn draw_length(&mut self) -> usize {
        let range = self.ranges[self.random.sample(&self.weights)];
        self.random.random_range(range.min_bytes..=range.max_bytes) as usize
    }
}
