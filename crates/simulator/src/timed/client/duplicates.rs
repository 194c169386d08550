//! The call on which a writer sends copies of its submissions to a second node.

use std::cell::Cell;
use std::rc::Rc;

use nuvale_flow::limits::{BACKGROUND_TIMEOUT, MAX_BACKGROUND_REQUESTS};
use nuvale_flow::{Failure, Transmission};
use nuvale_types::NodeId;

use super::append_call::AppendCall;
use super::session::Session;
use crate::timed::executor::{Task, read_time, run_with_timeout, sleep_for, spawn_task};

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Opening,
    Open,
    Failed,
    Closed,
}

/// Dropping it ends the call. Unlike the SDK's, it queues no copy while it opens.
pub struct DuplicateCall {
    session: Rc<Session>,
    call: Rc<AppendCall>,
    state: Rc<Cell<State>>,
    _reader: Task,
}

impl DuplicateCall {
    pub fn open(session: &Rc<Session>, node_id: NodeId) -> Self {
        let (call, state) = (Rc::new(AppendCall::new(node_id)), Rc::new(Cell::new(State::Opening)));
        let _reader = spawn_task(run_call(session.clone(), call.clone(), state.clone()));
        Self { session: session.clone(), call, state, _reader }
    }

    pub fn is_usable_for(&self, node_id: NodeId) -> bool {
        self.call.node_id == node_id && self.state.get() != State::Closed
    }

    pub fn send_transmission(&self, transmission: Transmission) {
        if self.state.get() == State::Open
            && self.call.get_unanswered_count() < MAX_BACKGROUND_REQUESTS
        {
            let (session, call) = (self.session.clone(), self.call.clone());
            let cost_ns = session.get_costs().get_write_ns(transmission.submission.encoded().len());
            let write = async move {
                session.thread.spend_time(cost_ns).await;
                call.send_transmission(transmission);
            };
            spawn_task(write).detach();
        }
    }
}

async fn run_call(session: Rc<Session>, call: Rc<AppendCall>, state: Rc<Cell<State>>) {
    let opening = run_with_timeout(BACKGROUND_TIMEOUT, call.open(&session));
    let mut result = opening.await.unwrap_or(Err(Failure::Timeout)).map(drop);
    let failure = loop {
        if let Err(failure) = result {
            break failure;
        }
        state.set(State::Open);
        result = call.discard_answers(&session).await;
    };
    state.set(State::Failed);
    session.health.record_failure(call.node_id, failure, read_time());
    sleep_for(BACKGROUND_TIMEOUT).await;
    state.set(State::Closed);
}
