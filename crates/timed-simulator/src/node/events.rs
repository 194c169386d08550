//! The consensus thread's queue.

use std::rc::Rc;

use nuvale_consensus::Input;
use nuvale_flow::peer::ConnectionId;
use tokio::sync::OwnedSemaphorePermit;

use crate::executor::Queue;

pub enum Event {
    Input(Box<Input>),
    /// The permit bounds what one peer has queued.
    PeerInputs(ConnectionId, Vec<Input>, OwnedSemaphorePermit),
    SetBehavior(String),
}

pub type Events = Rc<Queue<Event>>;
