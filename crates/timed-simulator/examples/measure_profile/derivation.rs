//! Turns the samples of all machines into a profile.

use nuvale_timed_simulator::Costs;

use crate::measurement::compute_median;
use crate::network::{LARGE_MESSAGE_BYTES, SMALL_MESSAGE_BYTES};
use crate::probe::{BLOCK_BYTES, Samples, Traffic};

const PERCENTILES: [f64; 8] = [0.0, 10.0, 50.0, 75.0, 90.0, 97.0, 99.0, 100.0];
/// Stands in for percentile 100, so that one outlier does not stretch the whole last segment.
const MAX_PERCENTILE: f64 = 99.9;
/// A stack in the kernel needs a few microseconds for a packet. More than this means a tunnel.
const MIN_TUNNEL_PACKET_NS: f64 = 10_000.0;

fn format_distribution(samples: impl IntoIterator<Item = f64>) -> String {
    let mut samples = Vec::from_iter(samples);
    samples.sort_by(f64::total_cmp);
    let format_pair = |percentile: f64| {
        let index = (percentile.min(MAX_PERCENTILE) / 100.0 * samples.len() as f64) as usize;
        format!("[{percentile}, {:.3}]", samples.get(index).map_or(0.0, |sample| sample.max(0.0)))
    };
    format!("[{}]", PERCENTILES.map(format_pair).join(", "))
}

/// The stack's time for one message. What exceeds one core runs in parallel, and limits no rate.
fn get_message_ns(traffic: Traffic) -> f64 {
    1e9 * traffic.stack_cores.clamp(0.0, 1.0) / traffic.messages_per_s
}

fn compute_mean(samples: &[f64]) -> f64 {
    samples.iter().sum::<f64>() / samples.len() as f64
}

/// Splits the machines' samples into one factor per machine, and samples of the median machine.
fn separate_factors(machines: impl Iterator<Item = Vec<f64>>) -> (Vec<f64>, Vec<f64>) {
    let machines = Vec::from_iter(machines);
    let median = compute_median(machines.iter().map(|samples| compute_mean(samples)));
    let factors = Vec::from_iter(machines.iter().map(|samples| compute_mean(samples) / median));
    let samples = machines
        .iter()
        .zip(&factors)
        .flat_map(|(samples, factor)| samples.iter().map(move |sample| sample / factor));
    let samples = samples.collect();
    (factors, samples)
}

pub struct Derivation<'samples> {
    pub machines: &'samples [Samples],
    pub costs: Costs,
}

impl Derivation<'_> {
    fn find_median(&self, get_value: impl Fn(&Samples) -> f64) -> f64 {
        compute_median(self.machines.iter().map(get_value))
    }

    fn pool_samples(&self, get_samples: fn(&Samples) -> &[f64]) -> impl Iterator<Item = f64> {
        self.machines.iter().flat_map(get_samples).copied()
    }

    fn get_slowdown(&self, machine: &Samples) -> f64 {
        machine.signing_ns / self.costs.signing_ns
    }

    /// Without the slowdown, which the simulation applies.
    fn find_message_cost_ns(&self, get_traffic: fn(&Samples) -> Traffic) -> f64 {
        self.find_median(|machine| {
            get_message_ns(get_traffic(machine)) / self.get_slowdown(machine)
        })
    }

    fn format_cpu(&self) -> String {
        let slowdowns = self.machines.iter().map(|machine| self.get_slowdown(machine));
        format!(
            "core_count = {}\nslowdown = {}\nwakeup_ms = {}\n# Not measured.\ncandidate_core_count = 1",
            self.machines[0].core_count,
            format_distribution(slowdowns),
            format_distribution(self.pool_samples(|machine| &machine.wakeups_ms)),
        )
    }

    fn format_network(&self, round_trips_ms: &[f64]) -> String {
        let single_packet_ns = self.find_message_cost_ns(|machine| machine.scattered);
        let (mut packet_ns, mut tunnel, mut wakeup_count) = (single_packet_ns, String::new(), 1.0);
        if single_packet_ns > MIN_TUNNEL_PACKET_NS {
            packet_ns =
                self.find_message_cost_ns(|machine| machine.concentrated).min(single_packet_ns);
            let transfer_ns = single_packet_ns - packet_ns;
            let ratio = (self.find_median(|machine| machine.scattered.stack_cores) - 1.0).max(0.0);
            tunnel = format!(
                "tunnel = {{ transfer_ns = {transfer_ns:.0}, interrupt_ratio = {ratio:.2} }}\n"
            );
            wakeup_count += 2.0;
        }
        let bytes_ns = self.find_message_cost_ns(|machine| machine.bulk) - packet_ns;
        let byte_ns = bytes_ns.max(0.0) / LARGE_MESSAGE_BYTES as f64;
        let bytes_per_s = LARGE_MESSAGE_BYTES as f64
            * self.find_median(|machine| machine.bulk.messages_per_s / 2.0);

        // The simulation adds these parts of a measured round trip itself.
        let (costs, slowdown) =
            (&self.costs, self.find_median(|machine| self.get_slowdown(machine)));
        let socket_ns =
            costs.get_write_ns(SMALL_MESSAGE_BYTES) + costs.get_read_ns(SMALL_MESSAGE_BYTES);
        let cpu_ns =
            slowdown * (2.0 * single_packet_ns + socket_ns + wakeup_count * costs.wakeup_ns);
        let wakeup_ms = compute_median(self.pool_samples(|machine| &machine.wakeups_ms));
        let one_way_ms = cpu_ns / 1e6 + wakeup_count * wakeup_ms;
        format!(
            "round_trip_ms = {}\nbytes_per_s = {bytes_per_s:.2e}\npacket_ns = {packet_ns:.0}\n\
             byte_ns = {byte_ns:.2}\n{tunnel}# Not measured.\nround_trip_period_ms = 5\n\
             max_packet_bytes = 60000\nsocket_buffer_bytes = 4194304",
            format_distribution(round_trips_ms.iter().map(|sample| sample - 2.0 * one_way_ms)),
        )
    }

    pub fn format_profile(&self, costs_name: &str) -> String {
        let (machines, machine_count) = (self.machines.iter(), self.machines.len());
        let (round_trip_factors, round_trips_ms) =
            separate_factors(machines.clone().map(|machine| machine.round_trips_ms.clone()));
        let disk_bytes_per_s = self.find_median(|machine| machine.disk_bytes_per_s);
        let transfer_ms = 1e3 * BLOCK_BYTES as f64 / disk_bytes_per_s;
        let (disk_factors, accesses_ms) = separate_factors(machines.clone().map(|machine| {
            let appends_ms = machine.block_writes_ms.iter().map(|sample| sample - transfer_ms);
            appends_ms.chain(machine.counter_writes_ms.iter().copied()).collect()
        }));
        let contention = format!(
            "steal_ratio = {}\nstall_ms = {}\ndisk_factor = {}\ndelay_factor = {}",
            format_distribution(machines.map(|machine| {
                machine.concentrated.steal_ratio.midpoint(machine.bulk.steal_ratio)
            })),
            format_distribution(self.pool_samples(|machine| &machine.stalls_ms)),
            format_distribution(disk_factors),
            // Half of each round trip is the peer's.
            format_distribution(round_trip_factors.iter().map(|factor| 2.0 * factor - 1.0)),
        );
        format!(
            "# From the example `measure_profile` on {machine_count} machines.\n\
             name = \"measured\"\ncosts_file = {costs_name:?}\n\n[cpu]\n{}\n\n[network]\n{}\n\n\
             [disk]\naccess_ms = {}\nbytes_per_s = {disk_bytes_per_s:.2e}\n\n\
             [contention]\n{contention}\n\n[clients]\nmachine_count = 4\nthread_count = {}",
            self.format_cpu(),
            self.format_network(&round_trips_ms),
            format_distribution(accesses_ms),
            self.machines[0].core_count,
        )
    }
}
