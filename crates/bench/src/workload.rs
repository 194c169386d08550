//! The workload file: who appends what, how fast, and who reads.

use std::ops::RangeInclusive;
use std::path::Path;

use nuvale_types::limits::{MAX_CLIENTS, MAX_ENTRY_BYTES};
use serde::{Deserialize, Serialize};

use crate::BenchError;
use crate::payload::PayloadFormat;

/// The highest arrival rate, in entries per second, after scaling.
const MAX_RATE: f64 = 20_000_000.0;
/// The longest run. The report has one histogram for each second.
pub(crate) const MAX_DURATION_S: f64 = 6.0 * 3600.0;
const MAX_CONNECTIONS: f64 = 65_536.0;
const MAX_BURST_SIZE: f64 = 100_000.0;
pub(crate) const MAX_LIST_LENGTH: f64 = 1000.0;
const MAX_RANDOM_READ_RATE: f64 = 1_000_000.0;
const MAX_RANGE_LENGTH: f64 = 1_000_000.0;
const MAX_TAIL_SUBSCRIBERS: f64 = 1000.0;
const MAX_HOSTILE_MEMBERS: f64 = 1000.0;
const MAX_HOSTILE_CONNECTIONS: f64 = 4096.0;

/// Why a workload file or a fault schedule is invalid.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("{setting} is {actual}, expected {} to {}", .range.start(), .range.end())]
    OutOfRange { setting: String, actual: f64, range: RangeInclusive<f64> },
    #[error("{0}")]
    Inconsistent(&'static str),
    #[error("steps[{index}]: {cause}")]
    InvalidStep { index: usize, cause: String },
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    /// Fixes the arrival times, members and sizes. Payload bytes differ in every run.
    #[serde(default)]
    pub seed: u64,
    pub member_count: u32,
    #[serde(default = "get_one")]
    pub connections_per_member: u32,
    /// Applies to each phase that has no `burst_size` of its own.
    #[serde(default = "get_one")]
    pub burst_size: u32,
    pub member_skew: MemberSkew,
    pub entry_sizes: Vec<SizeRange>,
    #[serde(default)]
    pub payload_format: PayloadFormat,
    #[serde(default)]
    pub envelopes: Envelopes,
    pub phases: Vec<Phase>,
    #[serde(default)]
    pub reads: Reads,
    #[serde(default)]
    pub retries: Retries,
    /// Each uses the key of one member after the first `member_count`.
    #[serde(default)]
    pub hostile_members: Vec<HostileMember>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberSkew {
    pub distribution: Distribution,
    pub exponent: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Distribution {
    #[serde(alias = "Zipf", alias = "ZIPF")]
    Zipf,
    #[serde(alias = "Uniform", alias = "UNIFORM")]
    Uniform,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SizeRange {
    pub min_bytes: u32,
    pub max_bytes: u32,
    pub weight: f64,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    pub duration_s: f64,
    pub rate_start: f64,
    pub rate_end: f64,
    pub burst_size: Option<u32>,
    /// The fraction of the entries that arrive in bursts, by default all. The others arrive singly.
    pub burst_fraction: Option<f64>,
    /// The index of the member that sends all bursts. By default, `member_skew` selects one.
    pub burst_member: Option<u32>,
    #[serde(default)]
    pub warmup: bool,
}

impl Phase {
    /// The fraction of the phase's entries that `member_index` sends on one connection singly, and
    /// the fraction that it sends there in bursts. `share` is that connection's by `member_skew`.
    pub fn split_share(
        &self,
        member_index: u32,
        share: f64,
        connections_per_member: u32,
    ) -> [f64; 2] {
        let burst_fraction = self.burst_fraction.unwrap_or(1.0);
        let burst_share = self.burst_member.map_or(share, |burst_member| {
            f64::from(burst_member == member_index) / f64::from(connections_per_member)
        });
        [share * (1.0 - burst_fraction), burst_share * burst_fraction]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Reads {
    pub read_after_append_fraction: f64,
    /// Of the acknowledged entries, whose senders then find them by their references.
    pub lookup_fraction: f64,
    pub own_entry_read_rate: f64,
    pub random_read_rate: f64,
    pub range_length: u64,
    pub tail_subscriber_count: u32,
    /// This many of the first members follow their inboxes.
    pub inbox_follower_count: u32,
}

impl Default for Reads {
    fn default() -> Self {
        Self {
            read_after_append_fraction: 0.0,
            lookup_fraction: 0.0,
            own_entry_read_rate: 0.0,
            random_read_rate: 0.0,
            range_length: 1,
            tail_subscriber_count: 0,
            inbox_follower_count: 0,
        }
    }
}

/// The fields that every entry's envelope has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Envelopes {
    pub recipient: bool,
    pub idempotency_key: bool,
    pub reference: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Retries {
    pub duplicate_fraction: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostileMember {
    pub behavior: HostileBehavior,
    /// Parsing replaces the item by this many, each with a count of 1.
    #[serde(default = "get_one")]
    pub member_count: u32,
    #[serde(default = "get_one")]
    pub connection_count: u32,
    /// Between two requests of one connection.
    #[serde(default = "get_default_interval_ms")]
    pub interval_ms: u64,
    #[serde(default)]
    pub start_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HostileBehavior {
    /// A submission with an invalid signature, and its validly signed successor.
    InvalidThenValid,
    /// Validly signed submissions whose predecessors do not exist.
    SequenceGaps,
    /// Requests that lack their last byte.
    PartialRequests,
    /// Reads of whole pages, whose responses it does not take.
    UnreadResponses,
    /// Reads that wait for a size which the ledger never reaches.
    LongPolls,
}

fn get_default_interval_ms() -> u64 {
    50
}

fn get_one() -> u32 {
    1
}

pub(crate) fn check_range(
    setting: impl Into<String>,
    actual: f64,
    range: RangeInclusive<f64>,
) -> Result<(), WorkloadError> {
    if range.contains(&actual) {
        return Ok(());
    }
    Err(WorkloadError::OutOfRange { setting: setting.into(), actual, range })
}

impl Workload {
    /// Reads the file at `path` and multiplies its append rates by `rate_scale`.
    pub fn load(path: &Path, rate_scale: f64) -> Result<Self, BenchError> {
        let text = std::fs::read_to_string(path).map_err(BenchError::from_file(path))?;
        Self::parse(&text, rate_scale)
            .map_err(|source| BenchError::Workload { path: path.into(), source })
    }

    pub fn parse(text: &str, rate_scale: f64) -> Result<Self, WorkloadError> {
        let mut workload: Self = toml::from_str(text)?;
        check_range("--rate-scale", rate_scale, 1e-9..=1e9)?;
        for phase in &mut workload.phases {
            phase.rate_start *= rate_scale;
            phase.rate_end *= rate_scale;
        }
        workload.validate_members()?;
        workload.validate_sizes()?;
        workload.validate_phases()?;
        workload.validate_reads_and_retries()?;
        workload.validate_hostile_members()?;
        let expand = |item: &HostileMember| {
            std::iter::repeat_n(
                HostileMember { member_count: 1, ..*item },
                item.member_count as usize,
            )
        };
        workload.hostile_members = workload.hostile_members.iter().flat_map(expand).collect();
        Ok(workload)
    }

    pub fn get_duration_s(&self) -> f64 {
        self.phases.iter().map(|phase| phase.duration_s).sum()
    }

    pub fn get_connection_count(&self) -> u32 {
        self.member_count * self.connections_per_member
    }

    pub fn get_peak_rate(&self) -> f64 {
        self.phases.iter().map(|phase| phase.rate_start.max(phase.rate_end)).fold(0.0, f64::max)
    }

    pub fn get_max_burst_size(&self) -> u32 {
        self.phases.iter().filter_map(|phase| phase.burst_size).fold(self.burst_size, u32::max)
    }

    pub fn get_max_entry_bytes(&self) -> u32 {
        self.entry_sizes.iter().map(|range| range.max_bytes).max().unwrap_or(0)
    }

    /// Each member's fraction of the entries, by member index. Member 0 is the busiest.
    pub fn compute_member_shares(&self) -> Vec<f64> {
        let exponent = match self.member_skew.distribution {
            Distribution::Zipf => self.member_skew.exponent.expect("parse requires an exponent"),
            Distribution::Uniform => 0.0,
        };
        let weights = (1..=self.member_count).map(|rank| f64::from(rank).powf(-exponent));
        let weight_sum: f64 = weights.clone().sum();
        weights.map(|weight| weight / weight_sum).collect()
    }

    fn validate_members(&self) -> Result<(), WorkloadError> {
        let member_count = f64::from(self.member_count);
        check_range("member_count", member_count, 1.0..=MAX_CLIENTS as f64)?;
        check_range(
            "member_count times connections_per_member",
            member_count * f64::from(self.connections_per_member),
            1.0..=MAX_CONNECTIONS,
        )?;
        match self.member_skew {
            MemberSkew { exponent: Some(exponent), .. } => {
                check_range("member_skew.exponent", exponent, 0.0..=20.0)
            }
            MemberSkew { distribution: Distribution::Zipf, .. } => Err(
                WorkloadError::Inconsistent("distribution = \"zipf\" needs member_skew.exponent"),
            ),
            MemberSkew { distribution: Distribution::Uniform, .. } => Ok(()),
        }
    }

    fn validate_sizes(&self) -> Result<(), WorkloadError> {
        let range_count = self.entry_sizes.len() as f64;
        check_range("the number of entry_sizes", range_count, 1.0..=MAX_LIST_LENGTH)?;
        for (index, range) in self.entry_sizes.iter().enumerate() {
            let name = |key| format!("entry_sizes[{index}].{key}");
            let (min_bytes, limit) = (f64::from(range.min_bytes), MAX_ENTRY_BYTES as f64);
            check_range(
                name("min_bytes"),
                min_bytes,
                self.payload_format.get_min_bytes() as f64..=limit,
            )?;
            check_range(name("max_bytes"), range.max_bytes.into(), min_bytes..=limit)?;
            check_range(name("weight"), range.weight, 0.0..=1e12)?;
        }
        if self.entry_sizes.iter().all(|range| range.weight == 0.0) {
            return Err(WorkloadError::Inconsistent("every weight in entry_sizes is 0"));
        }
        Ok(())
    }

    fn validate_phases(&self) -> Result<(), WorkloadError> {
        check_range("the number of phases", self.phases.len() as f64, 1.0..=MAX_LIST_LENGTH)?;
        check_range("burst_size", self.burst_size.into(), 1.0..=MAX_BURST_SIZE)?;
        for (index, phase) in self.phases.iter().enumerate() {
            let name = |key| format!("phases[{index}].{key}");
            check_range(name("duration_s"), phase.duration_s, 0.001..=MAX_DURATION_S)?;
            check_range(name("rate_start times --rate-scale"), phase.rate_start, 0.0..=MAX_RATE)?;
            check_range(name("rate_end times --rate-scale"), phase.rate_end, 0.0..=MAX_RATE)?;
            let burst_size = phase.burst_size.unwrap_or(self.burst_size);
            check_range(name("burst_size"), burst_size.into(), 1.0..=MAX_BURST_SIZE)?;
            check_range(name("burst_fraction"), phase.burst_fraction.unwrap_or(1.0), 0.0..=1.0)?;
            let member_indexes = 0.0..=f64::from(self.member_count - 1);
            check_range(
                name("burst_member"),
                phase.burst_member.unwrap_or(0).into(),
                member_indexes,
            )?;
        }
        if self.phases.iter().all(|phase| phase.warmup) {
            return Err(WorkloadError::Inconsistent("every phase has warmup = true"));
        }
        check_range("the sum of duration_s", self.get_duration_s(), 0.001..=MAX_DURATION_S)
    }

    fn validate_hostile_members(&self) -> Result<(), WorkloadError> {
        let member_count =
            self.hostile_members.iter().map(|item| f64::from(item.member_count)).sum();
        check_range("the number of hostile_members", member_count, 0.0..=MAX_HOSTILE_MEMBERS)?;
        for (index, member) in self.hostile_members.iter().enumerate() {
            let name = |key| format!("hostile_members[{index}].{key}");
            let connection_count = member.connection_count.into();
            check_range(name("connection_count"), connection_count, 1.0..=MAX_HOSTILE_CONNECTIONS)?;
            check_range(
                name("interval_ms"),
                member.interval_ms as f64,
                1.0..=MAX_DURATION_S * 1e3,
            )?;
            check_range(name("start_s"), member.start_s, 0.0..=self.get_duration_s())?;
        }
        Ok(())
    }

    fn validate_reads_and_retries(&self) -> Result<(), WorkloadError> {
        let Self { reads, retries, .. } = self;
        let min_range_length = if reads.random_read_rate > 0.0 { 1.0 } else { 0.0 };
        let subscriber_count = f64::from(reads.tail_subscriber_count);
        [
            ("reads.read_after_append_fraction", reads.read_after_append_fraction, 0.0..=1.0),
            (
                "reads.lookup_fraction",
                reads.lookup_fraction,
                0.0..=f64::from(self.envelopes.reference),
            ),
            ("reads.own_entry_read_rate", reads.own_entry_read_rate, 0.0..=MAX_RANDOM_READ_RATE),
            ("reads.random_read_rate", reads.random_read_rate, 0.0..=MAX_RANDOM_READ_RATE),
            ("reads.range_length", reads.range_length as f64, min_range_length..=MAX_RANGE_LENGTH),
            ("reads.tail_subscriber_count", subscriber_count, 0.0..=MAX_TAIL_SUBSCRIBERS),
            (
                "reads.inbox_follower_count",
                reads.inbox_follower_count.into(),
                0.0..=self.member_count.into(),
            ),
            ("retries.duplicate_fraction", retries.duplicate_fraction, 0.0..=1.0),
        ]
        .into_iter()
        .try_for_each(|(setting, actual, range)| check_range(setting, actual, range))
    }
}
