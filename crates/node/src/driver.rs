//! Feeds events to the replica and performs its outputs.
//!
//! The driver shares the consensus thread with the tasks of the enclave's sockets and of the peers'
//! control connections, so a proposal or a vote wakes no other thread.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use crossbeam_channel::Sender;
use nuvale_api::files::replace_json_file;
use nuvale_api::timer::PreciseTimer;
use nuvale_consensus::{Input, NodeState, Output, StateMachine, StoreRequest, Timestamp};
use nuvale_flow::limits::MAX_EVENTS_PER_STEP;
use nuvale_flow::peer::InputQueue;
use nuvale_storage::{EvidenceStore, LogWriter};
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::yield_now;

use crate::clock::Clock;
use crate::committer::BatchOutcome;
use crate::enclave::{EnclaveClient, EnclaveEvent, OpenedSession};
use crate::events::{Event, EventReceiver};
use crate::metrics::Metrics;
use crate::peer::Peers;
use crate::progress::{CommittedSize, SharedEvidence, SharedStatus};
use crate::stored_blocks::StoredBlocks;
use crate::timings::Timings;

/// How long a stopping node keeps running, so that the next view starts with its help.
const HANDOVER_TIME: Duration = Duration::from_millis(200);
/// Above the rounding of two clock readings.
const WALL_CLOCK_TOLERANCE_MS: u64 = 2;

pub struct Driver {
    pub replica: Box<dyn StateMachine>,
    pub clock: Clock,
    pub log: LogWriter,
    pub enclave: EnclaveClient,
    pub peer_inputs: InputQueue<Input, OwnedSemaphorePermit>,
    pub peers: Arc<Peers>,
    pub commits: SyncSender<BatchOutcome>,
    pub evidence_store: EvidenceStore,
    pub evidence: SharedEvidence,
    pub received_epoch_file: PathBuf,
    pub store_requests: Sender<StoreRequest>,
    pub stored_blocks: StoredBlocks,
    pub status: SharedStatus,
    pub committed_size: CommittedSize,
    pub metrics: Arc<Metrics>,
    pub timings: Timings,
}

/// R1: clients read what the committer has applied, so the node keeps catching up until that reaches
/// the replica's committed size when it started to serve.
#[derive(Default)]
struct ServingGate {
    min_served_size: Option<u64>,
}

impl ServingGate {
    fn limit_state(
        &mut self,
        state: NodeState,
        committed_size: u64,
        applied_size: u64,
    ) -> NodeState {
        self.min_served_size = (state != NodeState::CatchingUp)
            .then(|| self.min_served_size.unwrap_or(committed_size));
        if self.min_served_size > Some(applied_size) { NodeState::CatchingUp } else { state }
    }
}

impl Driver {
    /// Returns after a shutdown or a failure.
    pub async fn run(mut self, mut events: EventReceiver) -> anyhow::Result<()> {
        self.enclave.start_channels()?;
        let (mut timer, mut step_events) = (PreciseTimer::new()?, Vec::new());
        let (mut stop_at, mut serving_gate) = (None, ServingGate::default());
        let mut wall_offset_ms = 0;
        loop {
            if !events.is_empty() || !self.peer_inputs.is_empty() {
                // Events from other threads must not keep the sockets from being polled.
                yield_now().await;
            }
            tokio::select! {
                biased;
                _ = events.recv_many(&mut step_events, MAX_EVENTS_PER_STEP) => {}
                () = std::future::ready(()), if !self.peer_inputs.is_empty() => {}
                () = timer.sleep_until(self.clock.to_instant(self.replica.get_deadline())) => {}
            }
            self.follow_wall_clock(&mut wall_offset_ms);
            let mut has_sent_message = false;
            for event in step_events.drain(..) {
                if matches!(event, Event::Input(Input::Shutdown)) {
                    stop_at.get_or_insert(self.clock.read_time() + HANDOVER_TIME);
                }
                self.handle_event(event)?;
                has_sent_message |= self.perform_outputs()?;
            }
            while let now = self.clock.read_time()
                && let Some(input) = self.peer_inputs.pop_input(now)
            {
                self.handle_input(now, input);
                has_sent_message |= self.perform_outputs()?;
            }
            if has_sent_message {
                // A proposal or a vote reaches the sockets before the next block is executed.
                yield_now().await;
            }
            let now = self.clock.read_time();
            self.replica.advance(now);
            self.perform_outputs()?;
            let mut status = self.replica.get_status();
            let applied_size = self.committed_size.get_size();
            status.state =
                serving_gate.limit_state(status.state, status.committed_size, applied_size);
            self.status.publish_status(status);
            self.timings.record_step(now);
            if stop_at.is_some_and(|stop_at| now >= stop_at) {
                return Ok(());
            }
        }
    }

    /// `known_offset_ms` is what the replica was last told.
    fn follow_wall_clock(&mut self, known_offset_ms: &mut i64) {
        let offset_ms = self.clock.measure_wall_offset_ms();
        if offset_ms.abs_diff(*known_offset_ms) > WALL_CLOCK_TOLERANCE_MS {
            *known_offset_ms = offset_ms;
            self.handle_input(self.clock.read_time(), Input::WallClockOffset { offset_ms });
        }
    }

    fn handle_event(&mut self, event: Event) -> anyhow::Result<()> {
        let now = self.clock.read_time();
        match event {
            Event::Input(input) => self.handle_input(now, input),
            Event::PeerInputs(connection_id, inputs, permit) => {
                self.peer_inputs.push_inputs(connection_id, inputs, permit)
            }
            Event::Enclave(event) => self.handle_enclave_event(now, event)?,
            Event::SetBehavior(name, reply) => {
                let result = self.replica.set_behavior(&name);
                self.peers.set_relay_delay(self.replica.get_relay_delay());
                drop(reply.send(result));
            }
            Event::Failure(error) => return Err(error),
        }
        Ok(())
    }

    fn handle_enclave_event(&mut self, now: Timestamp, event: EnclaveEvent) -> anyhow::Result<()> {
        match event {
            EnclaveEvent::Response { session_index, .. }
                if !self.enclave.is_current_session(session_index) => {}
            EnclaveEvent::Response { response: None, .. } => {
                self.metrics.enclave_connected.set(0);
                self.enclave.replace_session();
            }
            EnclaveEvent::Response { channel, response: Some(response), .. } => {
                self.handle_input(now, Input::EnclaveResponse(channel, response));
            }
            EnclaveEvent::Opened(opened) => {
                let OpenedSession { session, counter, .. } = *opened?;
                self.enclave.attach_session(session);
                self.enclave.start_channels()?;
                self.metrics.enclave_connected.set(1);
                self.handle_input(now, Input::EnclaveRestarted(Box::new(counter)));
            }
        }
        Ok(())
    }

    fn handle_input(&mut self, now: Timestamp, input: Input) {
        self.timings.record_input(&input, now);
        self.replica.handle_input(now, input);
    }

    /// Returns whether a message for a peer was among them.
    fn perform_outputs(&mut self) -> anyhow::Result<bool> {
        let mut has_sent_message = false;
        while let Some(output) = self.replica.poll_output() {
            self.timings.record_output(&output, self.clock.read_time());
            match output {
                Output::Send(recipients, envelope) => {
                    has_sent_message = true;
                    self.peers.send_message(recipients, &envelope)
                }
                Output::SendBatch(recipients, batch) => self.peers.send_batch(recipients, &batch),
                Output::Append(record) => self.log.append(vec![record]),
                Output::CallEnclave(channel, request) => {
                    self.enclave.send_request(channel, &request)
                }
                // If the committer has stopped, its failure is already queued.
                Output::Commit(commit) => {
                    let commit_latency = self.replica.get_status().commit_latency;
                    self.peers.record_commit(&commit.certificate, commit_latency);
                    drop(self.commits.send(BatchOutcome::Commit(commit)));
                }
                Output::DiscardBatch(batch) => {
                    drop(self.commits.send(BatchOutcome::Discard(batch)))
                }
                Output::StoreEvidence(evidence) => {
                    let space = self.stored_blocks.ledger.space();
                    space.retry_write(|| self.evidence_store.insert(&evidence))?;
                    self.evidence.publish_evidence(self.evidence_store.list());
                }
                Output::StoreEpochs(epochs) => {
                    replace_json_file(&self.received_epoch_file, &epochs.proofs())?;
                }
                Output::ServePage { recipient, epoch, request } => {
                    self.stored_blocks.serve_page(recipient, epoch, request);
                }
                Output::StoreStatements(request) => drop(self.store_requests.send(request)),
            }
        }
        Ok(has_sent_message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_serves_once_the_committer_has_applied_its_catch_up() {
        use NodeState::{Active, CatchingUp, Rejoining};
        let mut gate = ServingGate::default();
        let steps = [
            (CatchingUp, 5, 5, CatchingUp),
            (Rejoining, 10, 5, CatchingUp),
            (Active, 20, 9, CatchingUp),
            (Active, 30, 10, Active),
            (CatchingUp, 30, 30, CatchingUp),
            (Active, 40, 30, CatchingUp),
        ];
        for (state, committed_size, applied_size, expected) in steps {
            assert_eq!(gate.limit_state(state, committed_size, applied_size), expected);
        }
    }
}
