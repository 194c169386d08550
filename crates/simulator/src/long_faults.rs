//! Faults that outlast the limits that count blocks. See [`crate::Scenario::with_long_faults`].

use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_consensus::Timestamp;

use crate::{Hang, HostIndex, Simulation, Violation};

/// Each failed view extends the uncommitted chain by at most 1/16 of the longest window, and
/// lasts up to 4 s.
const MAX_LOAD_DURATION: Duration = Duration::from_secs(100);
const MAX_FAULT_DURATION: Duration = Duration::from_secs(120);
/// A writer sends nothing new during an outage, so only further streams extend the uncommitted chain.
const STREAM_COUNT: usize = 128;

impl Simulation {
    /// The hang ends after `duration`, or with the benign faults.
    pub fn start_hang(&mut self, index: HostIndex, hang: Hang, duration: Duration) {
        let (host, now) = (&mut self.hosts[index], self.environment.now);
        if !host.is_hung(hang, now) {
            host.hang_end_times.insert(hang, now + duration);
        }
    }

    /// If the others are a quorum, the hung hosts fall behind. Otherwise views start and commit nothing.
    pub(crate) fn run_hang(&mut self, target: HostIndex, hang: Hang) -> Result<(), Violation> {
        let hosts = self.choose_affected_hosts(target);
        tracing::debug!(?hosts, ?hang, "hanging");
        hosts.iter().for_each(|index| self.start_hang(*index, hang, MAX_FAULT_DURATION));
        let is_outage = hosts.len() > self.environment.scenario.get_max_faulty();
        // A run has time for few such outages.
        self.run_long_load(is_outage && self.environment.now < MAX_LOAD_DURATION)?;
        if self.environment.random.draw_bool(0.6) {
            self.run_exact_quorum()?;
        }
        hosts.iter().for_each(|index| self.hosts[*index].end_hangs(self.environment.now));
        Ok(())
    }

    /// Hosts miss many blocks without a restart, and lose power while they catch up.
    pub(crate) fn interrupt_catch_up(&mut self, target: HostIndex) -> Result<(), Violation> {
        let hosts = self.choose_affected_hosts(target);
        let end_time = self.environment.now + MAX_FAULT_DURATION;
        if self.environment.random.draw_bool(0.5) {
            hosts.iter().for_each(|index| self.hosts[*index].paused_until = end_time);
        } else {
            self.block_links(&hosts, false);
            self.schedule_healing(MAX_FAULT_DURATION);
        }
        self.run_long_load(false)?;
        self.heal_network();
        let max_write_count = self.environment.scenario.height_windows.max_pending_blocks;
        for &index in &hosts {
            let host = &mut self.hosts[index];
            host.paused_until = Timestamp::ZERO;
            host.writes_until_power_loss =
                Some(self.environment.random.draw_index(0..max_write_count));
        }
        let have_crashed = |it: &Self| {
            hosts.iter().all(|index| it.hosts[*index].writes_until_power_loss.is_none())
        };
        self.run_until(Duration::from_millis(1), Duration::from_secs(1), have_crashed)?;
        self.run_exact_quorum()
    }

    /// Usually as many as a quorum can spare, or one more.
    fn choose_affected_hosts(&mut self, target: HostIndex) -> BTreeSet<HostIndex> {
        let max_faulty = self.environment.scenario.get_max_faulty();
        let mut hosts: Vec<_> = (0..self.hosts.len()).collect();
        let random = &mut self.environment.random;
        random.shuffle_items(&mut hosts);
        hosts.sort_by_key(|index| *index != target);
        let any_count = random.draw_index(1..hosts.len() + 1);
        let count = random.choose_from([1, max_faulty, max_faulty + 1, any_count]);
        hosts.into_iter().take(count).collect()
    }

    /// Offers up to twice as many blocks as the longest window has, over up to `MAX_LOAD_DURATION` if `is_slow`.
    fn run_long_load(&mut self, is_slow: bool) -> Result<(), Violation> {
        let window = self.environment.scenario.height_windows.recent_height_count as usize;
        let submission_count = self.environment.random.draw_index(window / 2..2 * window);
        let interval = match is_slow {
            true => MAX_LOAD_DURATION / (2 * window as u32),
            false => 3 * self.get_step_duration(),
        };
        for index in 0..submission_count {
            let host_index = self.environment.random.draw_index(0..self.hosts.len());
            self.submit_entries((index % STREAM_COUNT) as u32, host_index, 1);
            self.run_for(interval)?;
        }
        Ok(())
    }
}
