//! The queue of the consensus thread.

use nuvale_consensus::Input;
use nuvale_flow::peer::ConnectionId;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use crate::enclave::EnclaveEvent;

pub enum Event {
    Input(Input),
    /// The permit bounds what one peer has queued.
    PeerInputs(ConnectionId, Vec<Input>, OwnedSemaphorePermit),
    Enclave(EnclaveEvent),
    SetBehavior(String, oneshot::Sender<Result<(), String>>),
    /// R5: a failed write stops the node.
    Failure(anyhow::Error),
}

/// Events are dropped once the consensus thread has stopped.
#[derive(Clone)]
pub struct EventSender(mpsc::UnboundedSender<Event>);

pub type EventReceiver = mpsc::UnboundedReceiver<Event>;

pub fn create_event_queue() -> (EventSender, EventReceiver) {
    let (sender, receiver) = mpsc::unbounded_channel();
    (EventSender(sender), receiver)
}

impl EventSender {
    pub fn send_event(&self, event: Event) {
        let _ = self.0.send(event);
    }

    pub fn send_input(&self, input: Input) {
        self.send_event(Event::Input(input));
    }
}
