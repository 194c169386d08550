//! What health remembers between samples.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_consensus::Timestamp;
use nuvale_types::NodeId;

/// Whatever takes longer than this has stopped. It exceeds the longest view timeout, and is half of a
/// client's default timeout.
pub const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// A vote and its commit may fall into different samples, so one such sample shows nothing.
const MIN_MISSED_SAMPLES: u32 = 3;
const MAX_LAG_SAMPLES: usize = 1024;
/// After a longer pause, peers may have closed their connections.
const MAX_SAMPLE_GAP: Duration = Duration::from_secs(2);

/// The period in which a node has watched its cluster, since its start or its last pause.
#[derive(Default)]
pub struct Observation {
    sampled_at: Option<Timestamp>,
    duration: Duration,
    is_after_pause: bool,
    has_heard_all_nodes: bool,
}

impl Observation {
    pub fn record_sample(&mut self, now: Timestamp, has_all_reports: bool) {
        let gap = now - self.sampled_at.unwrap_or(now);
        self.duration += gap;
        if gap > MAX_SAMPLE_GAP {
            *self = Self { is_after_pause: true, ..Self::default() };
        }
        self.sampled_at = Some(now);
        // After a pause, the reports may be from connections that the peers have already closed.
        self.has_heard_all_nodes |= has_all_reports && !self.is_after_pause;
    }

    pub fn get_duration(&self) -> Duration {
        self.duration
    }

    /// Whether a peer without a report may merely have had no time to connect.
    pub fn expects_more_reports(&self) -> bool {
        !self.has_heard_all_nodes && self.get_duration() <= PROGRESS_TIMEOUT
    }
}

/// Measures how long ago the cluster had an entry that this node still lacks.
#[derive(Default)]
pub struct LagMeter {
    /// When each size of the cluster's ledger was first seen, in ascending order.
    unreached: VecDeque<(Timestamp, u64)>,
}

impl LagMeter {
    pub fn measure_lag(&mut self, now: Timestamp, own_size: u64, cluster_size: u64) -> Duration {
        if self.unreached.back().is_none_or(|&(_, size)| size < cluster_size) {
            self.unreached.push_back((now, cluster_size));
        }
        let stride = if self.unreached.len() > MAX_LAG_SAMPLES { 2 } else { 1 };
        let unreached = self.unreached.iter().filter(|&&(_, size)| size > own_size);
        self.unreached = unreached.step_by(stride).copied().collect();
        self.unreached.front().map_or(Duration::ZERO, |&(seen_at, _)| now - seen_at)
    }
}

/// Measures how much a size has grown within [`PROGRESS_TIMEOUT`].
#[derive(Default)]
pub struct GrowthMeter {
    samples: VecDeque<(Timestamp, u64)>,
}

impl GrowthMeter {
    /// Per second, rounded up.
    pub fn measure_rate(&mut self, now: Timestamp, size: u64) -> u64 {
        self.samples.push_back((now, size));
        while self.samples.get(1).is_some_and(|&(time, _)| time + PROGRESS_TIMEOUT <= now) {
            self.samples.pop_front();
        }
        let (first_time, first_size) = self.samples[0];
        let period = (now - first_time).max(PROGRESS_TIMEOUT);
        (size.saturating_sub(first_size) as f64 / period.as_secs_f64()).ceil() as u64
    }
}

/// Finds the voters without whose votes blocks keep committing. Idle time counts against nobody.
#[derive(Default)]
pub struct VoteTally {
    misses: BTreeMap<NodeId, Misses>,
}

/// The samples that had a commit since a voter's last vote.
struct Misses {
    first_at: Timestamp,
    last_at: Timestamp,
    sample_count: u32,
}

impl VoteTally {
    /// `silent_ids` are the voters that should vote and have not since the previous sample. Returns
    /// those of them that are missing.
    pub fn find_missing_voters(
        &mut self,
        now: Timestamp,
        has_committed: bool,
        silent_ids: &BTreeSet<NodeId>,
    ) -> BTreeSet<NodeId> {
        self.misses.retain(|node_id, _| silent_ids.contains(node_id));
        for &node_id in silent_ids.iter().filter(|_| has_committed) {
            let first = Misses { first_at: now, last_at: now, sample_count: 0 };
            let misses = self.misses.entry(node_id).or_insert(first);
            (misses.last_at, misses.sample_count) = (now, misses.sample_count.saturating_add(1));
        }
        let missing = self.misses.iter().filter(|(_, misses)| {
            misses.sample_count >= MIN_MISSED_SAMPLES
                && misses.last_at - misses.first_at > PROGRESS_TIMEOUT
        });
        missing.map(|(node_id, _)| *node_id).collect()
    }
}
