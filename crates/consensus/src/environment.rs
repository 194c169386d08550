//! What every component may use besides its own state: the time, the connections and the outputs.

use std::collections::BTreeSet;

use nuvale_types::{Epoch, NodeId};

use crate::Timestamp;
use crate::output::Outbox;
use crate::time::ClusterClock;
use crate::timers::Timers;

#[derive(Clone, Debug)]
pub(crate) struct Environment {
    pub timers: Timers,
    pub peers: ConnectedPeers,
    pub outbox: Outbox,
    pub clock: ClusterClock,
}

impl Environment {
    pub fn new(node_id: NodeId, epoch: Epoch, now: Timestamp) -> Self {
        Self {
            timers: Timers::new(now),
            peers: ConnectedPeers {
                node_id,
                connected: BTreeSet::new(),
                catching_up: BTreeSet::new(),
            },
            outbox: Outbox::new(epoch),
            clock: ClusterClock::default(),
        }
    }

    pub fn now(&self) -> Timestamp {
        self.timers.now()
    }

    /// Milliseconds since 1970, for headers. It jumps when the clock is corrected.
    pub fn get_wall_time_ms(&self) -> u64 {
        self.clock.get_time_ms(self.now())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ConnectedPeers {
    node_id: NodeId,
    connected: BTreeSet<NodeId>,
    /// The peers that have paused their live traffic. They neither vote nor relay.
    catching_up: BTreeSet<NodeId>,
}

impl ConnectedPeers {
    pub fn set_connected(&mut self, peer: NodeId, is_connected: bool) {
        self.catching_up.remove(&peer);
        match is_connected {
            true => self.connected.insert(peer),
            false => self.connected.remove(&peer),
        };
    }

    pub fn set_catching_up(&mut self, peer: NodeId, is_catching_up: bool) {
        match is_catching_up {
            true => self.catching_up.insert(peer),
            false => self.catching_up.remove(&peer),
        };
    }

    /// Whether `peer` is connected, and does not say that it is catching up.
    pub fn is_current(&self, peer: NodeId) -> bool {
        self.contains(peer) && !self.catching_up.contains(&peer)
    }

    pub fn contains(&self, peer: NodeId) -> bool {
        self.connected.contains(&peer)
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = NodeId> {
        self.connected.iter().copied()
    }

    /// Starts after this node's ID, so that nodes which take the first few spread their load.
    pub fn list_in_own_order(&self) -> Vec<NodeId> {
        let (lower, higher) = (..self.node_id, self.node_id..);
        self.connected.range(higher).chain(self.connected.range(lower)).copied().collect()
    }

    /// The peer to ask at attempt number `attempt`: `preferred` first, then each peer in turn.
    pub fn choose_peer(&self, preferred: Option<NodeId>, attempt: usize) -> Option<NodeId> {
        let index = (attempt + usize::from(self.node_id.0)).checked_rem(self.connected.len())?;
        preferred.filter(|peer| attempt == 0 && self.contains(*peer)).or(self.iter().nth(index))
    }
}
