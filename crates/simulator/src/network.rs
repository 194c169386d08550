//! Decides whether and when a packet arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Envelope, JoinReply, JoinRequest, Message, Timestamp};
use nuvale_flow::peer::{Backlog, Channel};
use nuvale_types::Batch;
use nuvale_types::encoding::encode;

use crate::Simulation;
use crate::random::Random;

/// The headers of a frame, TLS, TCP and IP.
const FRAMING_BYTES: usize = 80;
/// Live traffic beyond this waits in its sender's outbox, which a pause clears. The model drops it.
const MAX_LIVE_QUEUE_DELAY: Duration = Duration::from_secs(1);

/// A simulated machine. It equals the node ID for the nodes of the genesis configuration. Twins and
/// the machines that operators add have higher indexes.
pub type HostIndex = usize;
/// A sender and a recipient.
pub(crate) type Link = (HostIndex, HostIndex);

#[derive(Clone, Debug)]
pub enum Packet {
    Message(Envelope),
    Batch(Arc<Batch>),
    JoinRequest(JoinRequest),
    JoinReply(JoinReply),
}

impl Packet {
    fn measure_bytes(&self) -> usize {
        FRAMING_BYTES
            + match self {
                Self::Message(envelope) => encode(envelope).len(),
                Self::Batch(batch) => batch.encoded().len(),
                Self::JoinRequest(request) => encode(request).len(),
                Self::JoinReply(reply) => encode(reply).len(),
            }
    }

    fn is_payload(&self) -> bool {
        matches!(self, Self::Batch(_)) || self.is_message_of(Channel::Payload)
    }

    fn is_message_of(&self, channel: Channel) -> bool {
        self.find_message().is_some_and(|message| message.get_channel() == channel)
    }

    pub fn find_message(&self) -> Option<&Message> {
        match self {
            Self::Message(envelope) => Some(&envelope.message),
            _ => None,
        }
    }
}

/// Takes a sender, a recipient and a packet, and returns whether to deliver it.
pub(crate) type PacketFilter = Box<dyn FnMut(HostIndex, HostIndex, &Packet) -> bool>;

/// Probabilities per packet.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Impairment {
    pub loss: f64,
    pub duplication: f64,
    /// The packet is held back, and later ones overtake it.
    pub reordering: f64,
    pub added_delay: Duration,
}

/// One first-in, first-out queue for all that a host receives.
#[derive(Default)]
struct InboundLink {
    bytes_per_second: f64,
    idle_at: Timestamp,
    carried_bytes: usize,
    has_control_priority: bool,
    /// The time of the prioritized packets that have overtaken the queue, and have delayed no packet yet.
    overtaking_time: Duration,
    /// From the first byte of the last queued packet to its last.
    last_duration: Duration,
}

impl InboundLink {
    fn is_prioritized(&self, packet: &Packet) -> bool {
        self.has_control_priority && packet.is_message_of(Channel::Control)
    }

    /// Returns the time at which the link has carried `packet`.
    ///
    /// A real link interleaves prioritized packets with the queue. Arrivals that are scheduled cannot be
    /// delayed here, so later packets take that time instead, at no less than 5% of the link's rate.
    fn carry_packet(&mut self, packet: &Packet, now: Timestamp) -> Timestamp {
        let bytes = packet.measure_bytes();
        let duration = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        self.carried_bytes += bytes;
        let idle_time = now.saturating_sub(self.idle_at);
        self.overtaking_time = self.overtaking_time.saturating_sub(idle_time);
        self.idle_at = self.idle_at.max(now);
        if self.is_prioritized(packet) {
            self.overtaking_time += duration;
            return now + duration;
        }
        let added_time = self.overtaking_time.min(19 * duration);
        self.overtaking_time -= added_time;
        self.last_duration = duration + added_time;
        self.idle_at += self.last_duration;
        self.idle_at
    }
}

#[derive(Default)]
pub(crate) struct Network {
    pub blocked_links: BTreeSet<Link>,
    pub impairment: Impairment,
    pub filter: Option<PacketFilter>,
    /// When the three fields above are reset.
    pub heal_at: Option<Timestamp>,
    /// Keeps each link first-in, first-out.
    last_arrivals: BTreeMap<Link, Timestamp>,
    /// The other hosts' links have no limit.
    inbound_links: BTreeMap<HostIndex, InboundLink>,
}

impl Simulation {
    /// Replaces the scenario's `network_delay` for later packets.
    pub fn set_network_delay(&mut self, delay: Duration) {
        self.environment.scenario.network_delay = delay;
    }

    /// Limits what the host receives, for the rest of the run.
    pub fn set_link_rate(&mut self, index: HostIndex, bytes_per_second: f64) {
        self.network.inbound_links.entry(index).or_default().bytes_per_second = bytes_per_second;
    }

    /// Control messages then overtake the queue of the host's link, as their own connections let them.
    pub fn prioritize_control_messages(&mut self, index: HostIndex) {
        let link = self.network.inbound_links.get_mut(&index).expect("the link has a rate");
        link.has_control_priority = true;
    }

    /// What has entered the host's link since it got a rate.
    pub fn get_carried_bytes(&self, index: HostIndex) -> usize {
        self.network.inbound_links[&index].carried_bytes
    }
}

impl Network {
    pub fn heal_links(&mut self) {
        (self.blocked_links, self.impairment, self.filter, self.heal_at) = Default::default();
    }

    pub fn get_queue_delay(&self, index: HostIndex, now: Timestamp) -> Duration {
        self.inbound_links.get(&index).map_or(Duration::ZERO, |link| {
            (link.idle_at + link.overtaking_time).saturating_sub(now)
        })
    }

    pub fn is_congested(&self, index: HostIndex, packet: &Packet, now: Timestamp) -> bool {
        self.get_queue_delay(index, now) > MAX_LIVE_QUEUE_DELAY
            && !self.inbound_links[&index].is_prioritized(packet)
    }

    /// What the recipient's transport reports while its link carries `packet`, which entered it last.
    /// Consecutive packets arrive up to `jitter` further apart than the link has sent them.
    pub fn list_backlog_reports(
        &self,
        recipient: HostIndex,
        packet: &Packet,
        flight: Range<Timestamp>,
        jitter: Duration,
    ) -> Vec<(Timestamp, Backlog)> {
        let queue_delay = self.get_queue_delay(recipient, flight.start);
        if !packet.is_payload() || queue_delay < Backlog::REPORT_INTERVAL {
            return Vec::new();
        }
        let (bytes, link) = (packet.measure_bytes(), &self.inbound_links[&recipient]);
        let duration = (link.last_duration + jitter).min(queue_delay);
        let count = duration.div_duration_f64(2 * Backlog::REPORT_INTERVAL) as u32 + 1;
        let received_bytes = bytes / (count as usize + 1);
        let build_report = |index| {
            let time = flight.end - duration * (count - index) / count;
            (time, Backlog { received_bytes, is_drained: index == count })
        };
        (0..=count).map(build_report).collect()
    }

    pub fn is_blocked(&self, link: Link) -> bool {
        self.blocked_links.contains(&link)
    }

    /// The arrival time of each copy of `packet`. Without faults it arrives after `delay`.
    pub fn draw_arrivals(
        &mut self,
        link: Link,
        packet: &Packet,
        now: Timestamp,
        delay: Duration,
        random: &mut Random,
    ) -> [Option<Timestamp>; 2] {
        let Impairment { loss, duplication, reordering, added_delay } = self.impairment;
        let is_filtered =
            self.filter.as_mut().is_some_and(|filter| !filter(link.0, link.1, packet));
        if is_filtered || self.is_blocked(link) || random.draw_bool(loss) {
            return [None; 2];
        }
        let mut earliest = now + delay;
        if let Some(inbound) = self.inbound_links.get_mut(&link.1) {
            earliest = inbound.carry_packet(packet, now) + delay;
            if inbound.is_prioritized(packet) {
                return [Some(earliest), None];
            }
        }
        let last_arrival = self.last_arrivals.entry(link).or_default();
        let arrival = (earliest + random.draw_jitter(added_delay)).max(*last_arrival);
        *last_arrival = arrival;
        let mut draw_late_arrival = |probability| {
            random.draw_bool(probability).then(|| arrival + random.draw_duration(100..1_000_000))
        };
        [draw_late_arrival(reordering).or(Some(arrival)), draw_late_arrival(duplication)]
    }
}
