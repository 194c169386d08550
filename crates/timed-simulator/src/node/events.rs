//! The consensus thread's queue.

use std::rc::Rc;

use nuvale_consensus::Input;
use tokio::sync::OwnedSemaphorePermit;

use crate::executor::Queue;

pub enum Event {
    Input(Box<Input>),
    /// The permit bounds what one peer has queued.
    PeerInputs(Vec<Input>, OwnedSemaphorePermit),
    SetBehavior(String),
}

pub type Events = Rc<Queue<Event>>;
