//! The interface between a driver and what it drives.

use std::time::Duration;

use nuvale_types::{NodeId, Signature};

use crate::{Input, Output, Replica, Status, Timestamp};

/// E6: makes the node's enclave sign any bytes. Returns `None` if the enclave refuses.
pub type TestSwitch = Box<dyn FnMut(&[u8]) -> Option<Signature> + Send>;

/// A [`Replica`], or on a test ledger a wrapper that makes one misbehave. The methods are those of
/// [`Replica`].
pub trait StateMachine: Send {
    fn handle_input(&mut self, now: Timestamp, input: Input);
    fn advance(&mut self, now: Timestamp);
    fn poll_output(&mut self) -> Option<Output>;
    fn get_deadline(&self) -> Timestamp;
    fn get_status(&self) -> Status;
    fn is_peer_paused(&self, peer: NodeId) -> bool;
    fn has_stored_statements(&self, received_by: Timestamp) -> bool;

    /// Selects a behavior by name. An honest replica has none.
    fn set_behavior(&mut self, _name: &str) -> Result<(), String> {
        Err("faults can be set only on a test ledger".into())
    }

    /// If so, the driver must leave the sending of own batches to the replica.
    fn has_behaviors(&self) -> bool {
        false
    }

    /// How long the behaviors make the transport hold each batch that it relays. It drops them at
    /// `Duration::MAX`.
    fn get_relay_delay(&self) -> Duration {
        Duration::ZERO
    }
}

impl StateMachine for Replica {
    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.handle_input(now, input);
    }

    fn advance(&mut self, now: Timestamp) {
        self.advance(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.poll_output()
    }

    fn get_deadline(&self) -> Timestamp {
        self.get_deadline()
    }

    fn get_status(&self) -> Status {
        self.get_status()
    }

    fn is_peer_paused(&self, peer: NodeId) -> bool {
        self.is_peer_paused(peer)
    }

    fn has_stored_statements(&self, received_by: Timestamp) -> bool {
        self.has_stored_statements(received_by)
    }
}
