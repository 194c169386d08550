//! What the rest of the node tells the consensus thread.

use std::sync::Arc;

use nuvale_consensus::Input;
use tokio::sync::oneshot;

use crate::enclave::OpenedSession;

pub enum Event {
    Input(Input),
    /// The outcome of `EnclaveClient::replace_session`.
    EnclaveOpened(anyhow::Result<Box<OpenedSession>>),
    /// An enclave's response may have waited for this write.
    WitnessStored,
    SetBehavior(String, oneshot::Sender<Result<(), String>>),
    /// R5: a failed write stops the node.
    Failure(anyhow::Error),
}

/// Events are dropped once the consensus thread has stopped.
#[derive(Clone)]
pub struct EventSender(Arc<dyn Fn(Event) + Send + Sync>);

impl EventSender {
    pub fn new(send_event: impl Fn(Event) + Send + Sync + 'static) -> Self {
        Self(Arc::new(send_event))
    }

    pub fn send_event(&self, event: Event) {
        self.0(event);
    }

    pub fn send_input(&self, input: Input) {
        self.send_event(Event::Input(input));
    }
}
