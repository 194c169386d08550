//! Decides whether and when a packet arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{Envelope, JoinReply, JoinRequest, Message, Timestamp};
use nuvale_types::Batch;

use crate::random::Random;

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

#[derive(Default)]
pub(crate) struct Network {
    pub blocked_links: BTreeSet<Link>,
    pub impairment: Impairment,
    pub filter: Option<PacketFilter>,
    /// When the three fields above are reset.
    pub heal_at: Option<Timestamp>,
    /// Keeps each link first-in, first-out.
    last_arrivals: BTreeMap<Link, Timestamp>,
}

impl Network {
    pub fn heal_links(&mut self) {
        *self = Self { last_arrivals: std::mem::take(&mut self.last_arrivals), ..Self::default() };
    }

    pub fn is_blocked(&self, link: Link) -> bool {
        self.blocked_links.contains(&link)
    }

    /// The arrival time of each copy of `packet`. Without faults it arrives at `earliest`.
    pub fn draw_arrivals(
        &mut self,
        link: Link,
        packet: &Packet,
        earliest: Timestamp,
        random: &mut Random,
    ) -> [Option<Timestamp>; 2] {
        let Impairment { loss, duplication, reordering, added_delay } = self.impairment;
        let is_filtered =
            self.filter.as_mut().is_some_and(|filter| !filter(link.0, link.1, packet));
        if is_filtered || self.is_blocked(link) || random.draw_bool(loss) {
            return [None; 2];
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
