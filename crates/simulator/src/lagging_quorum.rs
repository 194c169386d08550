//! Part of the liveness phase: the quorum comes to need a node that is far behind on a slow link, and
//! only one of its peers can serve the blocks that it lacks.

use std::time::Duration;

use nuvale_consensus::NodeState;
use nuvale_execution::LogRecord;

use crate::{HostIndex, Simulation, StatePart, Violation};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
const SETUP_TIMEOUT: Duration = Duration::from_secs(20);
/// For `REJOIN_TIMEOUT` and a leader change after the transfer.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_LINK_UTILIZATION: f64 = 0.7;

impl Simulation {
    /// Requires a cluster that has converged, and stopped Byzantine hosts. Does nothing unless more
    /// than a quorum of voters is running.
    pub fn run_lagging_quorum(&mut self) -> Result<(), Violation> {
        let mut voters: Vec<_> = (0..self.hosts.len()).filter(|it| self.is_active(*it)).collect();
        self.environment.random.shuffle_items(&mut voters);
        let quorum = self.get_committee().quorums().quorum;
        if voters.len() <= quorum {
            return Ok(());
        }
        let (lagging, server, joiner) = (voters[0], voters[1], voters[2]);
        tracing::debug!(time = ?self.environment.now, ?voters, "making the quorum need a lagging host");
        (0..self.hosts.len()).for_each(|index| self.set_link_rate(index, 250e6));
        self.stop_host(lagging);
        let lag_bytes = self.commit_missed_blocks(server)?;
        if self.environment.scenario.min_join_lag_entries.is_some() && voters.len() > quorum + 1 {
            self.wipe_host(joiner, StatePart::Both);
            self.set_history_rate(joiner, Some(1));
            self.require_progress("a wiped host votes", SETUP_TIMEOUT, |it| it.is_active(joiner))?;
            self.environment.coverage.record_event("lagging quorum: with a joined peer");
        }
        // The timeout below allows for one transfer only.
        self.require_progress("the other hosts are current", SETUP_TIMEOUT, |it| {
            voters[1..].iter().all(|&index| {
                it.is_host_current(&it.hosts[index])
                    && it.network.get_queue_delay(index, it.environment.now).is_zero()
            })
        })?;
        voters[2..quorum].iter().for_each(|peer| self.set_archive_reachable(*peer, false));
        voters[quorum..].iter().for_each(|peer| self.stop_host(*peer));
        let bytes_per_second = self.environment.random.choose_from([1e6, 1e6, 15e6, 250e6]);
        self.set_link_rate(lagging, bytes_per_second);
        self.restart_host(lagging);

        let size = self.environment.checker.get_ledger_size();
        self.submit_entries(0, server, 1);
        // B1: the others count the stopped hosts' clocks for 3.5 s, so with more than `f` wrong ones
        // the restarted host can take another median.
        let may_disagree_on_time = self.environment.checker.clocks.has_exceeded_fault_model;
        let timeout = if may_disagree_on_time { SETUP_TIMEOUT } else { RESUMPTION_TIMEOUT };
        let transfer_time =
            Duration::from_secs_f64(lag_bytes / (MIN_LINK_UTILIZATION * bytes_per_second));
        self.require_progress(
            "a quorum with a lagging host commits",
            transfer_time + timeout,
            |it| it.environment.checker.get_ledger_size() > size,
        )?;
        self.environment.coverage.record_event("lagging quorum: committed");
        self.set_history_rate(joiner, None);
        voters[2..quorum].iter().for_each(|peer| self.set_archive_reachable(*peer, true));
        voters[quorum..].iter().for_each(|peer| self.restart_host(*peer));
        self.wait_for_convergence()
    }

    fn is_active(&self, index: HostIndex) -> bool {
        let (host, committee) = (&self.hosts[index], self.get_committee());
        let expected = (NodeState::Active, committee.epoch());
        host.identity.is_listed(committee)
            && host.find_status().is_some_and(|status| (status.state, status.epoch) == expected)
    }

    /// Commits a few long blocks, or more than the pipeline window of mixed ones. Returns their bytes.
    fn commit_missed_blocks(&mut self, server: HostIndex) -> Result<f64, Violation> {
        let record_count = self.get_log_records(server).len();
        let (block_count, long_probability) =
            self.environment.random.choose_from([(4, 1.0), (100, 0.05)]);
        for _ in 0..block_count {
            match self.environment.random.draw_bool(long_probability) {
                true => self.submit_sized_entries(0, server, 8, 60_000),
                false => self.submit_entries(0, server, 1),
            }
            let is_committed = |it: &Self| it.clients.count_pending() == 0;
            self.require_progress("the other hosts commit", SETUP_TIMEOUT, is_committed)?;
        }
        let measure_record = |record: &LogRecord| match record {
            LogRecord::Block(block) => block.get_batch_bytes() as f64,
            _ => 0.0,
        };
        Ok(self.get_log_records(server)[record_count..].iter().map(measure_record).sum())
    }

    pub(crate) fn require_progress(
        &mut self,
        expected: &str,
        timeout: Duration,
        condition: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let is_met = self.run_until(POLL_INTERVAL, timeout, condition)?;
        let describe =
            || format!("expected within {timeout:?}: {expected}; {}", self.describe_cluster());
        is_met.then_some(()).ok_or_else(|| Violation::NoProgress(describe()))
    }
}
