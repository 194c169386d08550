//! The consensus thread: feeds events to the replica and performs its outputs.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use nuvale_consensus::{EnclaveLane, Input, NodeState, Output, StateMachine, Timestamp};
use nuvale_enclave::{Counter, Response};
use nuvale_execution::Commit;
use nuvale_storage::LogWriter;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::context::Context;
use crate::enclave::{EnclaveClient, EnclaveSession};
use crate::stored_blocks;
use crate::timings::Timings;

/// How many queued events are handled before the replica advances.
const MAX_EVENTS_PER_STEP: usize = 256;
/// How long a stopping node keeps running, so that the next view starts with its help.
const HANDOVER_TIME: Duration = Duration::from_millis(200);

pub enum Event {
    Input(Input),
    /// The permit bounds what one peer has queued.
    PeerInputs(Vec<Input>, OwnedSemaphorePermit),
    /// `response` is `None` when the session has ended.
    EnclaveResponse {
        session_index: u64,
        lane: EnclaveLane,
        response: Option<Response>,
    },
    EnclaveOpened(Box<(EnclaveSession, Counter)>),
    SetBehavior(String, oneshot::Sender<Result<(), String>>),
    /// R5: a failed write stops the node.
    Failure(anyhow::Error),
}

pub struct Driver {
    context: Arc<Context>,
    replica: Box<dyn StateMachine>,
    log: LogWriter,
    enclave: EnclaveClient,
    commits: Sender<Commit>,
    stop_at: Option<Timestamp>,
    /// The replica's committed size when it started to serve.
    min_served_size: Option<u64>,
    timings: Timings,
}

impl Driver {
    pub fn new(
        context: Arc<Context>,
        replica: Box<dyn StateMachine>,
        log: LogWriter,
        enclave: EnclaveClient,
        commits: Sender<Commit>,
    ) -> Self {
        Self {
            context,
            replica,
            log,
            enclave,
            commits,
            stop_at: None,
            min_served_size: None,
            timings: Timings::default(),
        }
    }

    /// Returns after a shutdown or a failure.
    pub fn run(mut self, events: &Receiver<Event>) -> anyhow::Result<()> {
        loop {
            let first =
                events.recv_deadline(self.context.clock.to_instant(self.replica.get_deadline()));
            for event in first.into_iter().chain(events.try_iter().take(MAX_EVENTS_PER_STEP)) {
                self.handle_event(event)?;
                self.perform_outputs()?;
            }
            let now = self.context.clock.read_time();
            self.replica.advance(now);
            self.perform_outputs()?;
            self.publish_status();
            self.context.metrics.record_step(self.context.clock.read_uptime());
            if self.stop_at.is_some_and(|stop_at| now >= stop_at) {
                return Ok(());
            }
        }
    }

    /// R1: clients read what the committer has applied, so the node keeps catching up until that
    /// includes everything that the replica had committed when it started to serve.
    fn publish_status(&mut self) {
        let mut status = self.replica.get_status();
        self.min_served_size = (status.state != NodeState::CatchingUp)
            .then(|| self.min_served_size.unwrap_or(status.committed_size));
        if self.min_served_size > Some(*self.context.committed_size.borrow()) {
            status.state = NodeState::CatchingUp;
        }
        *self.context.status.lock() = status;
    }

    fn handle_event(&mut self, event: Event) -> anyhow::Result<()> {
        let now = self.context.clock.read_time();
        match event {
            Event::Input(input) => self.handle_input(now, input),
            Event::PeerInputs(inputs, _permit) => {
                inputs.into_iter().for_each(|input| self.handle_input(now, input))
            }
            Event::EnclaveResponse { session_index, .. }
                if !self.enclave.is_current_session(session_index) => {}
            Event::EnclaveResponse { response: None, .. } => {
                self.context.metrics.enclave_connected.set(0);
                self.enclave.replace_session();
            }
            Event::EnclaveResponse { lane, response: Some(response), .. } => {
                self.handle_input(now, Input::EnclaveResponse(lane, response));
            }
            Event::EnclaveOpened(opened) => {
                let (session, counter) = *opened;
                self.enclave.attach_session(session)?;
                self.context.metrics.enclave_connected.set(1);
                self.handle_input(now, Input::EnclaveRestarted(Box::new(counter)));
            }
            Event::SetBehavior(name, reply) => drop(reply.send(self.replica.set_behavior(&name))),
            Event::Failure(error) => return Err(error),
        }
        Ok(())
    }

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        if matches!(input, Input::Shutdown) {
            self.stop_at.get_or_insert(now + HANDOVER_TIME);
        }
        self.timings.record_input(&self.context, &input, now);
        self.replica.handle_input(now, input);
    }

    fn perform_outputs(&mut self) -> anyhow::Result<()> {
        while let Some(output) = self.replica.poll_output() {
            self.timings.record_output(&self.context, &output);
            match output {
                Output::Send(recipients, envelope) => {
                    self.context.peers.send_message(recipients, &envelope)
                }
                Output::SendBatch(recipients, batch) => {
                    self.context.peers.send_batch(recipients, &batch)
                }
                Output::Append(record) => self.log.append(vec![record]),
                Output::CallEnclave(lane, request) => self.enclave.send_request(lane, &request),
                // If the committer has stopped, its failure is already queued.
                Output::Commit(commit) => drop(self.commits.send(commit)),
                Output::StoreEvidence(evidence) => {
                    self.context.evidence.lock().insert(&evidence)?;
                }
                Output::ServePage { recipient, epoch, from_height, block_count } => {
                    stored_blocks::serve_page(
                        &self.context,
                        recipient,
                        epoch,
                        from_height,
                        block_count,
                    );
                }
                Output::LoadBlocks { epoch, from_height } => {
                    stored_blocks::load_blocks(&self.context, epoch, from_height)
                }
            }
        }
        Ok(())
    }
}
