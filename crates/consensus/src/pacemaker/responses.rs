//! Measures how long a quorum takes to respond at present, which no leader controls (V1).
//!
//! A node that suspects the leader probes all voters. Each responds once its pending writes are durable, so
//! one measurement covers links, queues and disks. A voter that does not respond counts as slow. Faulty
//! nodes can therefore raise the result no higher than the delay of an honest one. See
//! `journal/quorum-response-time.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::NodeId;

use super::slow_writes::ANNOUNCEMENT_LIFETIME;
use super::watchdog::RESPONSES_PER_COMMIT;
use crate::core::WriteCounts;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::ranking::find_ranked;
use crate::timers::Timer;
use crate::{Message, Timestamp};

/// Tells these probes from those of the inbound link. The lowest 62 bits of the ID are the time of sending.
const QUORUM_PROBE_FLAG: u64 = 1 << 63;
/// Marks the first probe of a connection, which does not show that its sender waits for the leader (R3).
const FIRST_PROBE_FLAG: u64 = 1 << 62;
/// A response time holds for its own length, up to this. A probe may find a slow disk between two writes.
const MAX_DELAY_LIFETIME: Duration = Duration::from_secs(1);

pub(crate) fn is_quorum_probe(id: u64) -> bool {
    id & QUORUM_PROBE_FLAG != 0
}

fn encode_probe_id(now: Timestamp) -> u64 {
    QUORUM_PROBE_FLAG | now.as_nanos() as u64
}

/// Probes a new connection, whose queues are still empty.
pub(super) fn send_first_probe(peer: NodeId, environment: &mut Environment) {
    let id = FIRST_PROBE_FLAG | encode_probe_id(environment.now());
    environment.outbox.send(peer, Message::Probe { id, padding_bytes: 0 });
}

#[derive(Clone, Copy, Debug, Default)]
struct Response {
    probed_at: Timestamp,
    received_at: Timestamp,
    delay: Duration,
    delay_expires_at: Timestamp,
    min_delay: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct PendingProbe {
    id: u64,
    arrived_at: Timestamp,
    /// The `requested` counts of the log and of the counter at the probe's arrival.
    write_counts: [u64; 2],
}

#[derive(Clone, Debug, Default)]
pub(super) struct ResponseTimes {
    probed_at: Timestamp,
    /// Of each voter, this node included.
    responses: BTreeMap<NodeId, Response>,
    /// The oldest probe of each voter that this node has not responded to.
    pending_probes: BTreeMap<NodeId, PendingProbe>,
    /// When the latest probe of each voter arrived.
    probe_arrival_times: BTreeMap<NodeId, Timestamp>,
}

impl ResponseTimes {
    /// Probes all voters once per `retry_interval`.
    pub fn send_probes(
        &mut self,
        writes: [WriteCounts; 2],
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let interval = config.settings.retry_interval;
        if environment.timers.is_due(Timer::QuorumProbe, self.probed_at + interval) {
            self.probed_at = environment.now();
            let id = encode_probe_id(self.probed_at);
            environment.outbox.broadcast(Message::Probe { id, padding_bytes: 0 });
            self.queue_probe(config.node_id, id, writes, self.probed_at);
        }
    }

    pub fn queue_probe(
        &mut self,
        voter_id: NodeId,
        id: u64,
        writes: [WriteCounts; 2],
        now: Timestamp,
    ) {
        if id & FIRST_PROBE_FLAG == 0 {
            self.probe_arrival_times.insert(voter_id, now);
        }
        let write_counts = writes.map(|counts| counts.requested);
        self.pending_probes.entry(voter_id).or_insert(PendingProbe {
            id,
            arrived_at: now,
            write_counts,
        });
    }

    pub fn count_probing_voters(&self, since: Timestamp) -> usize {
        self.probe_arrival_times.values().filter(|arrived_at| **arrived_at >= since).count()
    }

    pub fn discard_probes(&mut self) {
        self.pending_probes.clear();
    }

    /// Responds to the probes whose writes have completed. A probe overtakes the batches on a saturated link, so it
    /// waits for those too. A faulty leader can saturate links, and thereby gains at most `max_view_timeout`.
    pub fn send_responses(
        &mut self,
        writes: [WriteCounts; 2],
        is_link_saturated: bool,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let is_pending = |(counts, count): (&WriteCounts, u64)| counts.is_pending(count);
        let max_link_delay = config.settings.max_view_timeout / RESPONSES_PER_COMMIT;
        let is_ready = |_: &NodeId, probe: &mut PendingProbe| {
            let is_behind_batches = is_link_saturated
                && probe.id & FIRST_PROBE_FLAG == 0
                && environment.now() < probe.arrived_at + max_link_delay;
            !is_behind_batches && !writes.iter().zip(probe.write_counts).any(is_pending)
        };
        for (voter_id, PendingProbe { id, .. }) in
            Vec::from_iter(self.pending_probes.extract_if(.., is_ready))
        {
            match voter_id == config.node_id {
                true => self.record_response(voter_id, id, environment.now()),
                false => {
                    environment.outbox.send(voter_id, Message::ProbeReply { id, padding: vec![] })
                }
            }
        }
    }

    pub fn record_response(&mut self, voter_id: NodeId, id: u64, now: Timestamp) {
        let probed_at = Timestamp::from_nanos(id & !(QUORUM_PROBE_FLAG | FIRST_PROBE_FLAG));
        // The probe may be of an earlier start of this node.
        if probed_at > now {
            return;
        }
        let (response, delay) = (self.responses.entry(voter_id).or_default(), now - probed_at);
        (response.probed_at, response.received_at) = (response.probed_at.max(probed_at), now);
        response.min_delay = Some(response.min_delay.unwrap_or(delay).min(delay));
        if delay >= response.delay || now >= response.delay_expires_at {
            response.delay = delay;
            response.delay_expires_at = now + delay.min(MAX_DELAY_LIFETIME);
        }
    }

    /// Release 0.8.0 responds before its writes complete, and announces their `delay` instead. A faulty voter
    /// gains nothing that a late response would not give it.
    pub fn record_announcement(&mut self, voter_id: NodeId, delay: Duration, now: Timestamp) {
        let response = self.responses.entry(voter_id).or_default();
        (response.delay, response.delay_expires_at) = (delay, now + ANNOUNCEMENT_LIFETIME);
    }

    /// The lowest response time of `peer`. A faulty one can raise it only to that of a quorum.
    pub fn find_min_delay(&self, peer: NodeId, config: &EpochConfig) -> Option<Duration> {
        let others = self.responses.iter().filter(|(voter_id, _)| **voter_id != config.node_id);
        let delays = others.filter_map(|(_, response)| response.min_delay);
        let quorum_delay = find_ranked(delays, config.quorums().quorum - 1)?;
        Some(self.responses.get(&peer)?.min_delay?.min(quorum_delay))
    }

    pub fn has_responded_since(&self, voter_id: NodeId, time: Timestamp) -> bool {
        self.responses.get(&voter_id).is_some_and(|response| response.received_at >= time)
    }

    /// The response time of the fastest quorum, among the voters that have responded to a probe since
    /// `probed_since`. An overdue response counts with its age.
    pub fn find_quorum_delay(
        &self,
        probed_since: Timestamp,
        config: &EpochConfig,
        now: Timestamp,
    ) -> Option<Duration> {
        let responses = self.responses.values().filter(|it| it.probed_at >= probed_since);
        let delays = responses.map(|response| {
            let next_probed_at = response.probed_at + config.settings.retry_interval;
            response.delay.max(now.saturating_sub(next_probed_at))
        });
        find_ranked(delays, config.quorums().quorum)
    }
}
