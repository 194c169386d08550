//! Measures a running node, exchanges reports with its peers, and publishes the resulting health.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nuvale_consensus::{NodeState, Status, Timestamp, VoteRouting};
use nuvale_flow::peer::Channel;
use nuvale_health::{
    ClusterView, GrowthMeter, Health, HealthReport, LagMeter, Measurements, Observation,
    PROGRESS_TIMEOUT, VoteTally,
};
use nuvale_storage::Ledger;
use nuvale_types::NodeId;
use nuvale_types::encoding::{decode, encode};
use prometheus_client::metrics::gauge::Gauge;

use super::probe::{CallTimer, DiskState, Probe};
use super::shared::SharedHealth;
use crate::clock::Clock;
use crate::membership::Membership;
use crate::peer::{Frame, Peers};
use crate::progress::{Activity, CommittedSize, SharedActivity, SharedEvidence, SharedStatus};
use crate::settings::NodeSettings;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// None of these is locked during I/O, so a hung disk or enclave blocks no reader.
pub struct HealthSources {
    pub clock: Clock,
    pub settings: Arc<NodeSettings>,
    pub membership: Membership,
    pub status: SharedStatus,
    pub activity: SharedActivity,
    pub committed_size: CommittedSize,
    pub ledger: Arc<Ledger>,
    pub evidence: SharedEvidence,
    pub peers: Arc<Peers>,
    pub enclave_connected: Gauge,
    pub enclave_probe: Probe<()>,
    pub is_counter_disk_full: Arc<AtomicBool>,
    pub disk_probe: Probe<DiskState>,
    pub statement_timer: CallTimer,
}

#[derive(Default)]
struct Sampler {
    observation: Observation,
    lag: LagMeter,
    own_growth: GrowthMeter,
    cluster_size: u64,
    votes: VoteTally,
    /// The last durable size that each node has reported, also of one that is down.
    reported_sizes: BTreeMap<NodeId, u64>,
    sent_report: HealthReport,
    sent_at: Timestamp,
    recipient_ids: BTreeSet<NodeId>,
}

pub async fn run_sampler(sources: Arc<HealthSources>, health: SharedHealth) {
    let mut sampler = Sampler::default();
    health.set_enclave_trigger(sources.enclave_probe.trigger.clone());
    loop {
        health.publish_health(sampler.sample_health(&sources));
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

impl Sampler {
    fn sample_health(&mut self, sources: &HealthSources) -> Health {
        let HealthSources { membership, peers, .. } = sources;
        let (node_id, committee) = (membership.node_id, membership.get_newest_committee());
        let (status, activity) = (sources.status.get_status(), sources.activity.take_activity());
        let now = sources.clock.read_time();
        let encoded_reports = peers.list_health_reports(PROGRESS_TIMEOUT).into_iter();
        let mut view = ClusterView {
            node_id,
            committee: &committee,
            connected_ids: peers.list_connected().into_iter().chain([node_id]).collect(),
            reports: encoded_reports
                .filter_map(|(peer_id, encoded)| Some((peer_id, decode(&encoded).ok()?)))
                .collect(),
            broken_enclave_ids: (sources.evidence.summarize_evidence(&sources.ledger.get_epochs()))
                .into_iter()
                .filter_map(|evidence| evidence.is_key_in_use.then_some(evidence.node_id))
                .collect(),
            expects_more_reports: true,
        };
        self.observation.record_sample(now, view.has_all_reports());
        view.expects_more_reports = self.observation.expects_more_reports();
        let measurements = self.measure_node(sources, &view, &status, &activity, now);
        let routing = sources.settings.derive_consensus_settings(&committee).vote_routing;
        let receives_all_votes = routing == VoteRouting::All || status.leader_id == node_id;
        let mut report =
            self.build_report(&view, &measurements, &activity, receives_all_votes, now);
        report.unwritten_entry_count =
            report.committed_size.saturating_sub(sources.ledger.sample_durable_size());
        self.send_report(peers, &view, &report, now);
        view.reports.insert(node_id, report);
        sources.ledger.retain_blocks_after(self.find_min_voter_size(&view));
        view.assess_health(&measurements)
    }

    /// A voter that has not reported since this node's start may lack any block.
    fn find_min_voter_size(&mut self, view: &ClusterView) -> u64 {
        self.reported_sizes
            .extend(view.reports.iter().map(|(id, it)| (*id, it.get_durable_size())));
        let voters = view.committee.configuration().nodes.iter();
        voters.map(|voter| self.reported_sizes.get(&voter.id)).min().flatten().map_or(0, |it| *it)
    }

    fn measure_node(
        &mut self,
        sources: &HealthSources,
        view: &ClusterView,
        status: &Status,
        activity: &Activity,
        now: Timestamp,
    ) -> Measurements {
        let get_age = |time: Option<Timestamp>| now.saturating_sub(time.unwrap_or(now));
        let committed_size = sources.committed_size.get_size();
        let certified_size = committed_size.max(status.committed_size + status.lag_entry_count);
        self.cluster_size =
            self.cluster_size.max(certified_size).max(view.find_reported_size().unwrap_or(0));
        let clock_offset_ms = status.clock_offsets_ms.get(&view.node_id).copied();
        let wall_time_ms = now.as_millis() as i64 + sources.clock.measure_wall_offset_ms();
        let median_ms = status.find_median_time_ms(view.node_id, wall_time_ms);
        let storage = sources.ledger.get_status();
        let measure_block_time_offset = |median_ms| {
            Duration::from_millis(
                sources.ledger.get_close_state().until_ms.saturating_sub(median_ms),
            )
        };
        Measurements {
            state: match status.state {
                NodeState::Rejoining if status.is_voting_at_view_bound => NodeState::Active,
                state => state,
            },
            removal_epoch: (!sources.membership.is_listed_in(view.committee))
                .then(|| view.committee.epoch()),
            step_age: get_age(activity.stepped_at),
            write_age: activity.write_age.max(sources.disk_probe.get_call_age()),
            statement_call_age: sources.statement_timer.get_call_age(),
            is_disk_full: sources.ledger.space().is_exhausted(),
            is_counter_disk_full: sources.is_counter_disk_full.load(Ordering::Relaxed),
            disk_error: sources.disk_probe.get_last_result().write_error,
            is_enclave_connected: sources.enclave_connected.get() == 1,
            enclave_request_age: sources.enclave_probe.get_call_age(),
            committed_size,
            cluster_size: self.cluster_size,
            lag: self.lag.measure_lag(now, committed_size, self.cluster_size),
            batch_age: get_age(status.oldest_batch_at).min(self.observation.get_duration()),
            missing_entry_count: (storage.history.filter(|history| !history.is_complete))
                .map(|history| history.missing_entry_count),
            unindexed_entry_count: storage.unindexed_entry_count,
            clock_offset_ms: clock_offset_ms.unwrap_or(0),
            block_time_offset: median_ms.map(measure_block_time_offset).unwrap_or_default(),
            damaged_block_count: storage.damaged_block_count,
            has_destroyed_blocks: storage.has_destroyed_blocks,
            damaged_page_count: storage.damaged_page_count,
            damaged_file_count: storage.damaged_file_count,
            damaged_archive_file_count: storage.archive.map_or(0, |it| it.damaged_file_count),
            is_archive_failing: storage.archive.is_some_and(|archive| archive.is_failing),
            archive_outage_duration: (storage.archive.and_then(|it| it.unreachable_since))
                .map_or(Duration::ZERO, |start| start.elapsed()),
            archive_id: storage.archive.and_then(|archive| archive.archive_id),
        }
    }

    fn build_report(
        &mut self,
        view: &ClusterView,
        measurements: &Measurements,
        activity: &Activity,
        receives_all_votes: bool,
        now: Timestamp,
    ) -> HealthReport {
        let report = HealthReport::new(measurements);
        let is_unavailable = report.find_unavailability().is_some();
        if is_unavailable {
            // What the node commits meanwhile is catch-up.
            self.own_growth = GrowthMeter::default();
        }
        if is_unavailable || receives_all_votes != self.sent_report.receives_all_votes {
            self.votes = VoteTally::default();
        }
        let silent_ids = (view.iter_voter_reports())
            .filter(|(id, report)| {
                report.find_unavailability().is_none() && !activity.has_voted(*id, view.committee)
            })
            .map(|(node_id, _)| node_id)
            .collect();
        HealthReport {
            append_rate: self.own_growth.measure_rate(now, measurements.committed_size),
            missing_voter_ids: self.votes.find_missing_voters(
                now,
                activity.has_committed,
                &silent_ids,
            ),
            receives_all_votes,
            ..report
        }
    }

    fn send_report(
        &mut self,
        peers: &Peers,
        view: &ClusterView,
        report: &HealthReport,
        now: Timestamp,
    ) {
        if now >= self.sent_at + REPORT_INTERVAL || report.is_urgent_after(&self.sent_report) {
            (self.sent_report, self.sent_at) = (report.clone(), now);
            self.recipient_ids.clear();
        }
        for &peer_id in view.connected_ids.difference(&self.recipient_ids) {
            let knows_all_causes = view.committee.format_version().has_key_conflicts()
                || view.reports.get(&peer_id).is_some_and(|it| it.version == report.version);
            let encoded = if knows_all_causes {
                encode(report)
            } else {
                encode(&report.replace_new_causes())
            };
            let frame = Frame::Health(encoded.into());
            peers.send_frame(peer_id, Channel::Control, frame);
        }
        self.recipient_ids.clone_from(&view.connected_ids);
    }
}
