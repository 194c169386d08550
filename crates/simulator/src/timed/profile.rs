//! The hardware of a run. `docs/internals/simulation.md` describes each key.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::costs::Costs;
use crate::timed::executor::draw_random;

const MAX_COUNT: f64 = 1024.0;
/// The limit for times in milliseconds and for factors.
const MAX_QUANTILE_VALUE: f64 = 60_000.0;

/// Pairs of a percentile and its value, from 0 to 100. Values between them are interpolated.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Vec<(f64, f64)>")]
pub struct Distribution(Vec<(f64, f64)>);

impl TryFrom<Vec<(f64, f64)>> for Distribution {
    type Error = String;

    fn try_from(points: Vec<(f64, f64)>) -> Result<Self, String> {
        let is_valid = points.first().is_some_and(|first| first.0 == 0.0 && first.1 >= 0.0)
            && points.last().is_some_and(|last| last.0 == 100.0 && last.1 <= MAX_QUANTILE_VALUE)
            && points.is_sorted_by(|left, right| left.0 < right.0 && left.1 <= right.1);
        is_valid.then_some(Self(points)).ok_or_else(|| {
            format!(
                "expected ascending [percentile, value] pairs from percentile 0 to 100, with \
                 values from 0 to {MAX_QUANTILE_VALUE}"
            )
        })
    }
}

impl Distribution {
    /// `fraction` is from 0 to 1.
    pub(crate) fn get_quantile(&self, fraction: f64) -> f64 {
        let percentile = 100.0 * fraction;
        let mut segments = self.0.array_windows();
        let [low, high] = segments.find(|[_, high]| percentile <= high.0).expect("100 is listed");
        low.1 + (high.1 - low.1) * (percentile - low.0) / (high.0 - low.0)
    }

    pub(crate) fn compute_mean(&self) -> f64 {
        let segments = self.0.array_windows();
        segments.map(|[low, high]| (high.0 - low.0) / 100.0 * low.1.midpoint(high.1)).sum()
    }

    /// The values must be milliseconds.
    pub(crate) fn draw_duration(&self) -> Duration {
        convert_ms(self.get_quantile(draw_random()))
    }
}

pub(crate) fn convert_ms(milliseconds: f64) -> Duration {
    Duration::from_nanos((milliseconds * 1e6) as u64)
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    pub name: String,
    /// Relative to the profile.
    costs_file: PathBuf,
    #[serde(skip)]
    pub costs: Costs,
    pub cpu: CpuProfile,
    pub network: NetworkProfile,
    pub disk: DiskProfile,
    pub contention: Option<Contention>,
    pub clients: ClientProfile,
    /// Without sites, all machines are in one.
    #[serde(default)]
    pub sites: Vec<Site>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CpuProfile {
    pub core_count: usize,
    /// Among how many cores the scheduler chooses the least busy one for a thread. By default, all.
    pub candidate_core_count: Option<usize>,
    /// Multiplies the costs. Each machine draws one value.
    pub slowdown: Distribution,
    /// From making an idle thread runnable until it runs.
    pub wakeup_ms: Distribution,
}

/// How other tenants slow a virtual machine down. Each machine draws one percentile for
/// `steal_ratio` and both factors, because a busy host slows everything.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contention {
    /// The time for which the host withholds a core, per unit of CPU time.
    pub steal_ratio: Distribution,
    /// For how long it does so at once.
    pub stall_ms: Distribution,
    /// Multiplies `disk.access_ms`.
    pub disk_factor: Distribution,
    /// Multiplies the machine's half of `network.round_trip_ms`.
    pub delay_factor: Distribution,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkProfile {
    pub round_trip_ms: Distribution,
    /// How long a pair of machines keeps one value of `round_trip_ms`.
    pub round_trip_period_ms: f64,
    /// Of each machine, in each direction.
    pub bytes_per_s: f64,
    pub max_packet_bytes: u64,
    /// Of each socket, in each direction.
    pub socket_buffer_bytes: u64,
    /// The CPU time of the network stack, which the sender and the receiver each spend.
    pub packet_ns: f64,
    pub byte_ns: f64,
    pub tunnel: Option<Tunnel>,
}

/// One thread in user space carries all packets of both directions.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tunnel {
    /// Spent once for the packets that the thread finds waiting for, or from, one machine.
    pub transfer_ns: f64,
    /// The CPU time of interrupts on other cores, per unit of the thread's own.
    pub interrupt_ratio: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiskProfile {
    /// Of a synchronous write or an uncached read, besides the transfer.
    pub access_ms: Distribution,
    pub bytes_per_s: f64,
}

/// The machines that generate the load. They have the nodes' hardware.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientProfile {
    pub machine_count: usize,
    /// Per machine, like `nuvale bench --threads`.
    pub thread_count: usize,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    /// The site's share of the nodes, which are assigned in the order of their IDs.
    pub weight: usize,
    /// To each site, in addition to `network.round_trip_ms`.
    pub round_trips_ms: Vec<f64>,
}

fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let read = || anyhow::Ok(toml::from_str(&std::fs::read_to_string(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}

impl Profile {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let mut profile: Self = read_toml(path)?;
        profile.costs = read_toml(&path.with_file_name(&profile.costs_file))?;
        Ok(profile)
    }

    pub(crate) fn validate_ranges(&self) -> anyhow::Result<()> {
        let Self { cpu, network, disk, clients, sites, .. } = self;
        let tunnel = network.tunnel.unwrap_or_default();
        let mut settings = vec![
            ("cpu.core_count", cpu.core_count as f64, 1.0..=MAX_COUNT),
            (
                "cpu.candidate_core_count",
                cpu.candidate_core_count.unwrap_or(1) as f64,
                1.0..=MAX_COUNT,
            ),
            ("network.round_trip_period_ms", network.round_trip_period_ms, 0.001..=1e6),
            ("network.bytes_per_s", network.bytes_per_s, 1e3..=1e12),
            ("network.max_packet_bytes", network.max_packet_bytes as f64, 500.0..=1e6),
            ("network.socket_buffer_bytes", network.socket_buffer_bytes as f64, 4e3..=1e9),
            ("network.packet_ns", network.packet_ns, 0.0..=1e9),
            ("network.byte_ns", network.byte_ns, 0.0..=1e6),
            ("network.tunnel.transfer_ns", tunnel.transfer_ns, 0.0..=1e9),
            ("network.tunnel.interrupt_ratio", tunnel.interrupt_ratio, 0.0..=10.0),
            ("disk.bytes_per_s", disk.bytes_per_s, 1e3..=1e12),
            ("clients.machine_count", clients.machine_count as f64, 1.0..=MAX_COUNT),
            ("clients.thread_count", clients.thread_count as f64, 1.0..=MAX_COUNT),
        ];
        for Site { weight, round_trips_ms } in sites {
            let (length, site_count) = (round_trips_ms.len() as f64, sites.len() as f64);
            settings.push(("sites.weight", *weight as f64, 1.0..=MAX_COUNT));
            settings.push(("the length of sites.round_trips_ms", length, site_count..=site_count));
            let to_setting = |value: &f64| ("sites.round_trips_ms", *value, 0.0..=1e4);
            settings.extend(round_trips_ms.iter().map(to_setting));
        }
        for (name, value, range) in settings {
            let (min, max) = (range.start(), range.end());
            ensure!(range.contains(&value), "{name} is {value}, expected {min} to {max}");
        }
        Ok(())
    }

    /// The site of the machine at `index` among `count` machines.
    pub(crate) fn find_site(&self, index: usize, count: usize) -> usize {
        let sites = self.sites.iter().enumerate();
        let slots: Vec<_> = sites.flat_map(|(index, site)| vec![index; site.weight]).collect();
        slots.get(index * slots.len() / count).copied().unwrap_or(0)
    }
}
