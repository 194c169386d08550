//! How far the replica and the readable ledger have come. The consensus thread publishes the status,
//! and the committer the size.

use std::sync::Arc;

use nuvale_consensus::{NodeState, Status};
use parking_lot::Mutex;
use tokio::sync::watch;

/// The replica's status after its last step.
#[derive(Clone)]
pub struct SharedStatus(Arc<Mutex<Status>>);

impl SharedStatus {
    pub fn new(status: Status) -> Self {
        Self(Arc::new(Mutex::new(status)))
    }

    pub fn get_status(&self) -> Status {
        *self.0.lock()
    }

    pub fn publish_status(&self, status: Status) {
        *self.0.lock() = status;
    }

    /// R1.
    pub fn is_serving(&self) -> bool {
        self.get_status().state != NodeState::CatchingUp
    }
}

/// The size of the readable ledger.
#[derive(Clone)]
pub struct CommittedSize(watch::Sender<u64>);

impl CommittedSize {
    pub fn new(size: u64) -> Self {
        Self(watch::Sender::new(size))
    }

    pub fn get_size(&self) -> u64 {
        *self.0.borrow()
    }

    pub fn publish_size(&self, size: u64) {
        self.0.send_replace(size);
    }

    pub fn subscribe(&self) -> watch::Receiver<u64> {
        self.0.subscribe()
    }
}
