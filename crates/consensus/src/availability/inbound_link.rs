//! Tells a batch that is queued on this node's link from one that no peer is sending.
//!
//! The transport reports each peer's *backlog*: bytes of payload frames that take long to arrive. While
//! backlogs saturate the link, a fetch would only add a copy. *Probes* of other peers measure the link,
//! so that a slow sender cannot pass for a slow link. See `journal/catch-up.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use nuvale_flow::peer::Backlog;
use nuvale_types::limits::MAX_BATCH_BYTES;
use nuvale_types::{Digest, NodeId};

use super::batch_requests::RESPONSE_DELAY;
use super::served::MIN_BYTES_PER_SECOND;
use super::{Pool, PooledBatch};
use crate::environment::Environment;
use crate::timers::Timer;
use crate::{Message, Timestamp};

/// How long the link counts as saturated after the last byte of a backlog.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(100);
/// The same once all backlogs have drained. The transport reports the next one within this time.
const DRAINED_TIMEOUT: Duration = Duration::from_millis(5);
/// A backlog without a byte for this long is probed at this interval, to tell a stalled link from a
/// stalled sender.
const STALL_PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// How long after the last byte a stalled link counts as saturated.
const MAX_STALL_DURATION: Duration = Duration::from_secs(2);
/// A batch shows that it is needed only once it is complete. The rest is for padding and framing.
const MAX_UNNEEDED_BYTES: usize = MAX_BATCH_BYTES + MAX_PADDING_BYTES;
/// How long the measured capacity and the unneeded bytes outlast the saturation.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(10);
/// From the start of a wait to its first padded probe. Each later interval is twice as long.
const FIRST_PROBE_DELAY: Duration = Duration::from_millis(5);
/// A probe's padding is one part in this many of the backlog since the previous probe.
const PADDING_DIVISOR: usize = 8;
const MIN_PADDING_BYTES: usize = 4 << 10;
const MAX_PADDING_BYTES: usize = 1 << 20;
/// A longer probe waits until the saturation defers a fetch. It would otherwise only delay live traffic.
const MAX_UNNEEDED_PADDING_BYTES: usize = 128 << 10;
/// The rate at which a node sends padding to one peer.
const PADDING_BYTES_PER_SECOND: f64 = 4e6;
/// How many peers get each unpadded probe.
const ECHO_PEER_COUNT: usize = 3;
/// On an idle link, a probe counts as answered after this time.
const ECHO_TIMEOUT: Duration = Duration::from_millis(250);
const MAX_OPEN_PROBES: usize = 128;

#[derive(Clone, Copy, Debug)]
struct Probe {
    peer: NodeId,
    sent_at: Timestamp,
    padding_bytes: usize,
}

/// Ends once the link has had free capacity for `PROGRESS_TIMEOUT`.
#[derive(Clone, Copy, Debug)]
struct SaturatedPeriod {
    started_at: Timestamp,
    probe_at: Timestamp,
    /// Since the last padded probe.
    backlog_bytes: usize,
}

/// The time since the last byte of a saturating backlog. A later probe's reply ends it.
#[derive(Clone, Copy, Debug)]
struct Stall {
    started_at: Timestamp,
    probe_at: Timestamp,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct InboundLink {
    stall: Option<Stall>,
    backlogged_peers: BTreeSet<NodeId>,
    saturated_until: Timestamp,
    /// Each peer's backlog, less its batches that a block has needed.
    unneeded_bytes: BTreeMap<NodeId, usize>,
    /// The highest rate at which a probe was answered.
    capacity_bytes_per_second: f64,
    period: Option<SaturatedPeriod>,
    probes: VecDeque<Probe>,
    probe_count: usize,
    /// Since the last padded probe.
    has_deferred_fetch: bool,
    /// When the latest answered probe was sent.
    echoed_at: Timestamp,
    /// When each peer may get padding again.
    padding_allowed_at: BTreeMap<NodeId, Timestamp>,
}

impl InboundLink {
    /// Slower backlogs leave room for a fetch.
    fn get_saturating_rate(&self) -> f64 {
        (self.capacity_bytes_per_second / 2.0).max(MIN_BYTES_PER_SECOND)
    }

    pub fn record_backlog(&mut self, peer: NodeId, backlog: Backlog, now: Timestamp) {
        let unneeded_bytes = self.unneeded_bytes.entry(peer).or_default();
        *unneeded_bytes += backlog.received_bytes;
        if *unneeded_bytes > MAX_UNNEEDED_BYTES {
            return self.end_backlog(peer, now);
        }
        let duration =
            Duration::from_secs_f64(backlog.received_bytes as f64 / self.get_saturating_rate());
        // A few bytes do not show that a saturating backlog has resumed.
        let previous_stall = self.stall;
        self.end_stall(now);
        self.saturated_until =
            (self.saturated_until.max(now) + duration).min(now + PROGRESS_TIMEOUT);
        let probe_at = now + STALL_PROBE_INTERVAL;
        let stall = Stall { started_at: now, probe_at };
        self.stall = (self.saturated_until > probe_at).then_some(stall).or(previous_stall);
        self.period.iter_mut().for_each(|period| period.backlog_bytes += backlog.received_bytes);
        self.backlogged_peers.insert(peer);
        if backlog.is_drained {
            self.end_backlog(peer, now);
        }
    }

    pub fn end_backlog(&mut self, peer: NodeId, now: Timestamp) {
        if self.backlogged_peers.remove(&peer) && self.backlogged_peers.is_empty() {
            let timeout = DRAINED_TIMEOUT.max(self.get_saturated_duration(now) / 8);
            self.saturated_until = self.saturated_until.min(now + timeout);
            // After a long saturation, other channels' frames may precede the next backlog, and cause no report.
            self.stall.take_if(|_| timeout <= PROGRESS_TIMEOUT);
        }
    }

    /// The link delivers again, and the backlog has `RESPONSE_DELAY` to regain its rate.
    fn end_stall(&mut self, now: Timestamp) {
        if self.stall.take().is_some() {
            self.saturated_until = self.saturated_until.max(now + RESPONSE_DELAY);
        }
    }

    /// Takes the batches of blocks that this node needs. Each batch in `pool` counts once.
    pub fn record_needed_batches<'block>(
        &mut self,
        mut digests: impl Iterator<Item = &'block Digest>,
        pool: &mut Pool,
    ) {
        while !self.unneeded_bytes.is_empty()
            && let Some(digest) = digests.next()
        {
            let Some(PooledBatch { batch, source, .. }) = pool.mark_as_needed(digest) else {
                continue;
            };
            let bytes = self.unneeded_bytes.remove(&source.sender);
            let remaining_bytes = bytes.and_then(|bytes| bytes.checked_sub(batch.encoded().len()));
            self.unneeded_bytes.extend(remaining_bytes.map(|bytes| (source.sender, bytes)));
        }
    }

    /// Whether a fetch of batches would only wait behind the backlogs.
    pub fn is_saturated(&self, now: Timestamp) -> bool {
        now < self.saturated_until || self.stall.is_some()
    }

    /// Like [`Self::is_saturated`], for a caller that then defers a fetch.
    pub fn defer_fetch(&mut self, now: Timestamp) -> bool {
        self.has_deferred_fetch |= self.is_saturated(now);
        self.is_saturated(now)
    }

    pub fn get_saturated_duration(&self, now: Timestamp) -> Duration {
        let period = self.period.filter(|_| self.is_saturated(now));
        period.map_or(Duration::ZERO, |period| now - period.started_at)
    }

    /// Call it at each step.
    pub fn measure_capacity(&mut self, environment: &mut Environment) {
        let now = environment.now();
        self.stall.take_if(|stall| now >= stall.started_at + MAX_STALL_DURATION);
        if let Some(stall) = &mut self.stall
            && environment.timers.is_due(Timer::Fetch, stall.probe_at)
        {
            stall.probe_at = now + STALL_PROBE_INTERVAL;
            self.request_echo(environment);
        }
        if environment.timers.is_due(Timer::Fetch, self.saturated_until) {
            self.period.take_if(|_| {
                self.stall.is_none() && now >= self.saturated_until + PROGRESS_TIMEOUT
            });
            if now >= self.saturated_until + MEASUREMENT_LIFETIME {
                (self.capacity_bytes_per_second, self.unneeded_bytes) = Default::default();
            }
            return;
        }
        let period = self.period.get_or_insert(SaturatedPeriod {
            started_at: now,
            probe_at: now + FIRST_PROBE_DELAY,
            backlog_bytes: 0,
        });
        let bytes = period.backlog_bytes / PADDING_DIVISOR;
        if environment.timers.is_due(Timer::Fetch, period.probe_at)
            && (std::mem::take(&mut self.has_deferred_fetch) || bytes <= MAX_UNNEEDED_PADDING_BYTES)
        {
            period.probe_at = now + (now - period.started_at);
            period.backlog_bytes = 0;
            self.send_probes(1, bytes.clamp(MIN_PADDING_BYTES, MAX_PADDING_BYTES), environment);
        }
    }

    pub fn reset_probe_interval(&mut self) {
        self.period = None;
    }

    /// The response to a request before this time has had time to start.
    pub fn get_echo_time(&self, now: Timestamp) -> Timestamp {
        let expired_until = now.saturating_sub(ECHO_TIMEOUT);
        let is_idle = self.saturated_until <= expired_until && self.stall.is_none();
        if is_idle { self.echoed_at.max(expired_until) } else { self.echoed_at }
    }

    /// Makes the echo time reach the present time within a round trip.
    pub fn request_echo(&mut self, environment: &mut Environment) {
        self.send_probes(ECHO_PEER_COUNT, 0, environment);
    }

    /// The peers take turns. A response would wait behind its sender's backlog.
    fn send_probes(&mut self, count: usize, padding_bytes: usize, environment: &mut Environment) {
        let mut peers: Vec<_> =
            environment.peers.iter().filter(|peer| !self.backlogged_peers.contains(peer)).collect();
        // The intervals of padded probes double, so each one that a silent peer gets doubles the wait.
        let is_answering = |peer: &NodeId| self.probes.iter().all(|open| open.peer != *peer);
        if padding_bytes > 0 && peers.iter().any(is_answering) {
            peers.retain(is_answering);
        }
        for _ in 0..count.min(peers.len()) {
            let (peer, sent_at) = (peers[self.probe_count % peers.len()], environment.now());
            self.probe_count += 1;
            self.probes.truncate(MAX_OPEN_PROBES - 1);
            self.probes.push_front(Probe { peer, sent_at, padding_bytes });
            let (id, padding_bytes) = (sent_at.as_nanos() as u64, padding_bytes as u32);
            environment.outbox.send(peer, Message::Probe { id, padding_bytes });
        }
    }

    pub fn answer_probe(
        &mut self,
        peer: NodeId,
        id: u64,
        padding_bytes: u32,
        environment: &mut Environment,
    ) {
        let (now, allowed_at) =
            (environment.now(), self.padding_allowed_at.entry(peer).or_default());
        let mut padding = Vec::new();
        if now >= *allowed_at {
            padding.resize(MAX_PADDING_BYTES.min(padding_bytes as usize), 0);
            *allowed_at =
                now + Duration::from_secs_f64(padding.len() as f64 / PADDING_BYTES_PER_SECOND);
        }
        environment.outbox.send(peer, Message::ProbeReply { id, padding });
    }

    /// `round_trip` is at most that to `peer` on an idle link.
    pub fn handle_probe_reply(
        &mut self,
        peer: NodeId,
        id: u64,
        bytes: usize,
        round_trip: Duration,
        now: Timestamp,
    ) {
        let is_match = |probe: &Probe| {
            (probe.peer, probe.sent_at.as_nanos() as u64) == (peer, id)
                && bytes <= probe.padding_bytes
        };
        let index = self.probes.iter().position(is_match);
        let Some(probe) = index.and_then(|index| self.probes.remove(index)) else { return };
        if self.stall.is_some_and(|stall| probe.sent_at >= stall.started_at + STALL_PROBE_INTERVAL)
        {
            self.end_stall(now);
        }
        let elapsed = now - probe.sent_at;
        // Long round trips vary by more than `RESPONSE_DELAY`, and this is the shortest of several.
        let jitter = elapsed.min(ECHO_TIMEOUT).saturating_sub(RESPONSE_DELAY) / 2;
        self.echoed_at = self.echoed_at.max(probe.sent_at.saturating_sub(jitter));
        let transmission_time = elapsed - round_trip.min(elapsed) * 7 / 8;
        let rate = bytes as f64 / transmission_time.as_secs_f64().max(1e-6);
        let previous_rate = self.get_saturating_rate();
        self.capacity_bytes_per_second = self.capacity_bytes_per_second.max(rate);
        if let Some(remaining) = self.saturated_until.checked_sub(now) {
            self.saturated_until =
                now + remaining.mul_f64(previous_rate / self.get_saturating_rate());
            // At the new capacity, the backlog may not have saturated the link.
            self.stall.take_if(|it| self.saturated_until <= it.started_at + STALL_PROBE_INTERVAL);
        }
    }
}
