//! Measures the delays that no leader controls, against which the leader is judged (V1): how long this
//! node's batches take to reach a quorum, and how long those nodes take to make a vote durable.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nuvale_flow::MovingAverage;
use nuvale_types::{Batch, Digest, NodeId};

use super::placement::Placement;
use crate::environment::Environment;
use crate::epoch_config::EpochConfig;
use crate::ranking::find_ranked;
use crate::{Acknowledgement, Message, Timestamp};

/// A measurement says nothing about the present after this time.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);
const MAX_TRACKED_BATCHES: usize = 4096;
/// The round trip of a larger batch shows its size rather than the distance.
const MAX_DISTANCE_SAMPLE_BYTES: usize = 128 << 10;

#[derive(Clone, Copy, Debug)]
struct SentBatch {
    digest: Digest,
    bytes: usize,
    sent_at: Timestamp,
}

pub(super) fn encode_microseconds(duration: Duration) -> u32 {
    duration.as_micros().try_into().unwrap_or(u32::MAX)
}

#[derive(Clone, Copy, Debug, Default)]
struct Estimate<const WEIGHT: u32> {
    average: MovingAverage<WEIGHT>,
    expires_at: Timestamp,
}

impl<const WEIGHT: u32> Estimate<WEIGHT> {
    fn record_sample(&mut self, sample: Duration, now: Timestamp) {
        if now >= self.expires_at {
            self.average = MovingAverage::default();
        }
        self.average.record_duration(sample);
        self.expires_at = now + SAMPLE_LIFETIME;
    }

    fn find_duration(&self, now: Timestamp) -> Option<Duration> {
        (now < self.expires_at).then(|| self.average.get_duration())
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct Baseline {
    /// This node's latest batches, newest first.
    sent_batches: VecDeque<SentBatch>,
    /// When a batch of each origin was last acknowledged. Those that the origin has delivered itself
    /// count apart, so that no other node can suppress them.
    acknowledged_at: BTreeMap<(NodeId, bool), Timestamp>,
    /// From validating a block to the vote for it.
    vote_latency: Estimate<8>,
    /// The round trip of a batch, plus the peer's vote latency.
    peer_delays: BTreeMap<NodeId, Estimate<2>>,
    quorum_delay: Estimate<1>,
    pub placement: Placement,
    /// The round trip of an earlier batch may show the queue of this node's link rather than the distance.
    pub link_saturated_at: Timestamp,
}

impl Baseline {
    /// One round of messages and writes.
    pub fn get_round_delay(&self, now: Timestamp) -> Duration {
        self.quorum_delay.find_duration(now).unwrap_or_default().max(self.get_vote_latency(now))
    }

    pub fn get_vote_latency(&self, now: Timestamp) -> Duration {
        self.vote_latency.find_duration(now).unwrap_or_default()
    }

    pub fn record_vote(&mut self, validated_at: Timestamp, now: Timestamp) {
        self.vote_latency.record_sample(now - validated_at, now);
    }

    /// Notes when this node sent `batch`, or acknowledges a sample of another node's batches.
    pub fn record_batch(
        &mut self,
        sender: NodeId,
        batch: &Batch,
        config: &EpochConfig,
        environment: &mut Environment,
    ) {
        let (origin, digest, now) = (batch.header().origin, batch.digest(), environment.now());
        if sender == config.node_id {
            self.sent_batches.truncate(MAX_TRACKED_BATCHES - 1);
            self.sent_batches.push_front(SentBatch {
                digest,
                bytes: batch.encoded().len(),
                sent_at: now,
            });
        } else if config.is_voter && environment.peers.contains(origin) {
            let acknowledged_at =
                self.acknowledged_at.entry((origin, sender == origin)).or_default();
            if now >= *acknowledged_at + config.settings.acknowledgement_interval {
                *acknowledged_at = now;
                let vote_latency_us = encode_microseconds(self.get_vote_latency(now));
                let distance_us =
                    self.placement.find_distance(config.node_id).map(encode_microseconds);
                environment.outbox.send(
                    origin,
                    Message::BatchReceived(Acknowledgement {
                        digest,
                        vote_latency_us,
                        distance_us,
                    }),
                );
            }
        }
    }

    /// `peer` must be a voting node. `f` faulty ones can raise the result no higher than the delay of an
    /// honest one.
    pub fn record_acknowledgement(
        &mut self,
        peer: NodeId,
        acknowledgement: Acknowledgement,
        config: &EpochConfig,
        now: Timestamp,
    ) {
        let Acknowledgement { digest, vote_latency_us, distance_us } = acknowledgement;
        let Some(sent) = self.sent_batches.iter().find(|sent| sent.digest == digest) else {
            return;
        };
        let (round_trip, decode) = (now - sent.sent_at, |us: u32| Duration::from_micros(us.into()));
        if sent.bytes <= MAX_DISTANCE_SAMPLE_BYTES && sent.sent_at >= self.link_saturated_at {
            self.placement.record_round_trip(
                peer,
                round_trip,
                distance_us.map(decode),
                config,
                now,
            );
        }
        self.peer_delays
            .entry(peer)
            .or_default()
            .record_sample(round_trip + decode(vote_latency_us), now);
        let delays = self.peer_delays.values().filter_map(|delay| delay.find_duration(now));
        if let Some(delay) = find_ranked(delays, config.quorums().quorum - 1) {
            self.quorum_delay.record_sample(delay, now);
        }
    }
}
