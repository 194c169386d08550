//! Reads the peer connections of one event loop, each in turn.

use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;
use nuvale_api::event_loop::{Readiness, Registry, Token};
use nuvale_consensus::Input;
use nuvale_flow::peer::{ConnectionId, is_large_cluster};
use nuvale_stages::{Arrival, PayloadStage};
use nuvale_types::{Committee, NodeId};
use slab::Slab;

use super::reader::{OpenConnection, QueuePermit, Reader};

pub struct PeerInputs {
    pub connection_id: ConnectionId,
    pub inputs: Vec<Input>,
    pub permit: QueuePermit,
}

/// What one read of each connection has returned.
#[derive(Default)]
struct Turn {
    arrivals_by_peer: Vec<(NodeId, Vec<Arrival>)>,
    /// For each of `arrivals_by_peer`, with the inputs that follow its arrivals.
    deliveries: Vec<PeerInputs>,
    committee: Option<Arc<Committee>>,
}

#[derive(Default)]
pub struct PeerReaders {
    readers: Slab<Box<Reader>>,
    stage: PayloadStage,
    /// That of the reader with key 0.
    first_token: usize,
    is_relay: bool,
}

impl PeerReaders {
    pub(super) fn with_first_token(first_token: usize) -> Self {
        Self { first_token, ..Self::default() }
    }

    pub fn add_reader(&mut self, reader: Box<Reader>, registry: &Registry) {
        // A replaced connection is not read to its end while its peer is paused.
        self.readers.retain(|_, reader| !reader.connection.on_failure.is_closed());
        let entry = self.readers.vacant_entry();
        match reader.connection.socket.register(registry, Token(self.first_token + entry.key())) {
            Ok(()) => drop(entry.insert(reader)),
            Err(error) => drop(reader.connection.on_failure.send(error.into())),
        }
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        // A removed connection stays registered until its senders have dropped it.
        if let Some(reader) = self.readers.get_mut(readiness.token.0 - self.first_token) {
            reader.handle_readiness(readiness);
        }
    }

    /// Reads once from each connection that has data, and passes the verified inputs to `deliver`.
    pub fn read_connections(&mut self, mut deliver: impl FnMut(PeerInputs)) {
        let (mut turn, mut failures) = (Turn::default(), Vec::new());
        for key in 0..self.readers.capacity() {
            if self.readers.get(key).is_some_and(|reader| reader.is_due())
                && let Err(error) = self.read_connection(key, &mut turn)
            {
                failures.push((self.readers.remove(key).connection.on_failure, error));
            }
        }
        if let Some(committee) = turn.committee {
            let inputs_by_peer = self.stage.verify_turn(turn.arrivals_by_peer, &committee);
            for (mut delivery, mut inputs) in turn.deliveries.into_iter().zip(inputs_by_peer) {
                inputs.append(&mut delivery.inputs);
                if !inputs.is_empty() {
                    deliver(PeerInputs { inputs, ..delivery });
                }
            }
        }
        failures.into_iter().for_each(|(on_failure, error)| drop(on_failure.send(error)));
    }

    fn read_connection(&mut self, key: usize, turn: &mut Turn) -> anyhow::Result<()> {
        let reader = &mut *self.readers[key];
        let (frames, permit) = reader.read_frames()?;
        let (backlog, held) = (reader.poll_backlog(), std::mem::take(&mut reader.held_arrivals));
        let OpenConnection { link, inbound, channel, socket, .. } = &reader.connection;
        if !link.is_retired() && (!frames.is_empty() || backlog.is_some() || !held.is_empty()) {
            self.is_relay |= inbound.forward_batches(&frames);
            let mut arrivals = inbound.decode_frames(link, *channel, socket, frames)?;
            arrivals.splice(..0, held);
            let (connection_id, inputs) = ((link.peer_id, *channel), Vec::from_iter(backlog));
            turn.arrivals_by_peer.push((link.peer_id, arrivals));
            turn.deliveries.push(PeerInputs { connection_id, inputs, permit });
            turn.committee.get_or_insert_with(|| inbound.membership.get_committee());
        }
        ensure!(!reader.is_ended(), "the peer closed the connection");
        Ok(())
    }

    pub(super) fn record_load(&mut self) {
        self.readers.iter_mut().for_each(|(_, reader)| reader.record_load());
    }

    /// Passes to `send_reader` the payload connections that the other kind of thread must read.
    pub fn move_readers(&mut self, registry: &Registry, mut send_reader: impl FnMut(Box<Reader>)) {
        let (now, mut node_count) = (Instant::now(), None);
        for key in 0..self.readers.capacity() {
            let Some(reader) = self.readers.get_mut(key) else { continue };
            let (peer_id, inbound) = (reader.connection.link.peer_id, &reader.connection.inbound);
            let count_nodes = || inbound.membership.get_committee().quorums().node_count;
            // A large cluster's relays forward each batch, and early batches are verified all at once.
            if is_large_cluster(*node_count.get_or_insert_with(count_nodes))
                || self.stage.has_early_batches(peer_id)
            {
                reader.record_load();
            }
            if reader.poll_move(now) {
                let mut reader = self.readers.remove(key);
                reader.held_arrivals.extend(self.stage.take_early_batches(peer_id));
                match reader.connection.socket.deregister(registry) {
                    Ok(()) => send_reader(reader),
                    Err(error) => drop(reader.connection.on_failure.send(error.into())),
                }
            }
        }
    }

    /// Whether this loop has ever forwarded a batch.
    pub fn is_relay(&self) -> bool {
        self.is_relay
    }

    /// When to call [`PeerReaders::read_connections`] if no socket becomes ready.
    pub fn get_deadline(&self) -> Option<Instant> {
        let is_due = |reader: &Reader| reader.is_due() || reader.must_leave_consensus_thread();
        self.readers.iter().any(|(_, reader)| is_due(reader)).then(Instant::now)
    }
}
