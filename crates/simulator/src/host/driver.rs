//! Feeds a replica its inputs and performs its outputs, as the node does.

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{
    EnclaveChannel, Envelope, Input, Message, NodeState, Output, Recipients, handle_store_request,
};
use nuvale_enclave::{Request, Response};
use nuvale_execution::{Commit, LogRecord};
use nuvale_types::{Batch, BatchHeader, ConfigurationRecord, ControlRecord, NodeId, VerifiedBatch};

use super::{Environment, Event, Host, Process};
use crate::{Defect, Packet, Violation};

/// The mean time from an input to `advance`. Inputs that arrive meanwhile share that call.
const ADVANCE_DELAY: Duration = Duration::from_micros(30);
const ENCLAVE_CALL_DELAY: Duration = Duration::from_micros(50);
/// How long a packet of a paused peer waits before the driver asks the replica again.
const PAUSED_PEER_DELAY: Duration = Duration::from_millis(50);
const SNAPSHOT_PROBABILITY: f64 = 0.05;
/// The probability that an fsync takes up to 300 ms.
const FSYNC_STALL_PROBABILITY: f64 = 0.003;

impl Environment {
    fn draw_fsync_end(&mut self) -> Duration {
        let is_stalled =
            self.scenario.fault_count > 0 && self.random.draw_bool(FSYNC_STALL_PROBABILITY);
        self.now
            + match is_stalled {
                true => self.random.draw_duration(5000..300_000),
                false => self.random.draw_jitter(self.scenario.fsync_delay),
            }
    }
}

impl Host {
    pub(super) fn get_process(&mut self) -> &mut Process {
        self.process.as_mut().expect("the process is running")
    }

    /// Starts the process, handles one event, or advances the replica. Then advances the ingress.
    pub fn run_step(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let Some(process) = &mut self.process else { return self.start_process(environment) };
        if let Some(entry) =
            process.events.first_entry().filter(|entry| entry.key().0 <= environment.now)
        {
            let event = entry.remove();
            self.handle_event(event, environment)?;
        } else if process.advance_at <= environment.now {
            self.advance_replica(environment)?;
        }
        self.advance_ingress(environment);
        Ok(())
    }

    fn handle_event(
        &mut self,
        event: Event,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let input = match event {
            Event::Input(input) => Some(input),
            Event::Packet { sender, .. }
                if self.get_process().machine.replica().is_peer_paused(sender) =>
            {
                self.schedule_event(environment.now + PAUSED_PEER_DELAY, event);
                None
            }
            Event::Packet { sender, packet: Packet::Message(envelope) } => {
                Some(Input::Message { sender, envelope })
            }
            Event::Packet { sender, packet: Packet::Batch(batch) } => {
                self.verify_batch(sender, batch, environment)
            }
            Event::Packet { sender, packet: Packet::JoinRequest(request) } => {
                self.serve_join_request(sender, request, environment);
                None
            }
            Event::Packet { sender, packet: Packet::JoinReply(reply) } => {
                return self.handle_join_reply(sender, reply, environment);
            }
            Event::JoinTick => {
                self.handle_join_tick(environment);
                None
            }
            Event::Client(key, request) => {
                self.handle_client_request(key, request, environment);
                None
            }
            Event::Configuration(record) => self.build_configuration_batch(record, environment),
            Event::LogSynced { record_count } => {
                Some(self.finish_log_sync(record_count, environment))
            }
            Event::EnclaveRequest(channel, request) => {
                return self.call_enclave(channel, &request, environment);
            }
            Event::EnclaveResponse(channel, response, write_index) => {
                if environment.scenario.defect != Some(Defect::SkipCounterFsync) {
                    self.enclave.sync_counter(write_index.unwrap_or(0));
                }
                if let Response::Refused(refusal) = response {
                    environment.coverage.record_event(format!("enclave refusal: {refusal:?}"));
                }
                environment.checker.check_response(&self.identity, &response)?;
                Some(Input::EnclaveResponse(channel, response))
            }
            Event::StoreStatements(request) => {
                let process = self.process.as_ref().expect("the process is running");
                let response = handle_store_request(&mut self.disk.store, &process.index, request);
                self.count_write(environment);
                self.process.as_ref().map(|_| Input::StatementsStored(response))
            }
            Event::EnclaveStart => {
                let ledger_id = environment.genesis.ledger_id();
                Some(Input::EnclaveRestarted(
                    self.enclave.start_process(&self.identity, ledger_id).into(),
                ))
            }
        };
        if let Some(input) = input {
            self.deliver_input(input, environment);
        }
        Ok(())
    }

    fn deliver_input(&mut self, input: Input, environment: &mut Environment) {
        tracing::trace!(?input);
        let (clock, is_byzantine) = (environment.now + self.clock_offset, self.is_byzantine);
        let process = self.process.as_mut().expect("the process is running");
        if let Input::Message { sender, envelope } = &input
            && !is_byzantine
        {
            let epochs = process.machine.replica().committed_state().epochs();
            process.observations.observe_message(*sender, envelope, epochs);
            let committee = epochs.current();
            if envelope.epoch == committee.epoch() {
                self.enclave.poll.observe_message(
                    self.identity.node_id(),
                    *sender,
                    &envelope.message,
                    committee,
                );
            }
        }
        process.machine.get_state_machine().handle_input(clock, input);
        let advance_at = environment.now + environment.random.draw_jitter(ADVANCE_DELAY);
        process.advance_at = process.advance_at.min(advance_at);
    }

    fn advance_replica(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let clock_offset = self.clock_offset;
        let process = self.get_process();
        process.machine.get_state_machine().advance(environment.now + clock_offset);
        let deadline = process.machine.get_state_machine().get_deadline() - clock_offset;
        process.advance_at = deadline.max(environment.now + ADVANCE_DELAY);
        let is_current = environment.checker.is_current(&process.state);
        let stored = process.observations.take_stored(environment.now, is_current);
        self.disk.observations.extend(stored);
        // The host may lose power at any output.
        while let Some(process) = &mut self.process {
            let Some(output) = process.machine.get_state_machine().poll_output() else {
                process.is_serving =
                    process.machine.replica().get_status().state != NodeState::CatchingUp;
                break;
            };
            self.perform_output(output, environment)?;
        }
        Ok(())
    }

    fn perform_output(
        &mut self,
        output: Output,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        tracing::trace!(?output);
        if !self.is_byzantine {
            environment.coverage.record_output(&output);
            self.check_epoch_is_open(&output)?;
            environment.checker.check_output(&self.identity, &output, environment.now)?;
            if let Output::CallEnclave(_, request) = &output
                && self.enclave.is_running()
            {
                self.enclave.poll.check_request(
                    self.identity.node_id(),
                    request,
                    self.enclave.stored_counter,
                )?;
            }
        }
        match output {
            Output::StoreStatements(_)
            | Output::Send(_, Envelope { message: Message::Evidence(_), .. })
                if self.is_concealing => {}
            Output::Send(recipients, envelope) => {
                environment.outbox.push((recipients, Packet::Message(envelope)));
            }
            Output::SendBatch(recipients, batch) => {
                environment.outbox.push((recipients, Packet::Batch(batch)));
            }
            Output::DiscardBatch(batch) => {
                let clock = self.read_clock(environment);
                self.get_process().server.handle_discard(&batch, clock);
            }
            Output::Append(record) => self.append_record(record, environment),
            Output::CallEnclave(channel, request) if self.enclave.is_running() => {
                let time = environment.now + environment.random.draw_jitter(ENCLAVE_CALL_DELAY);
                self.schedule_event(time, Event::EnclaveRequest(channel, request));
            }
            Output::CallEnclave(..) => {}
            Output::Commit(commit) => self.apply_commit(&commit, environment)?,
            Output::StoreEvidence(evidence) => {
                environment.checker.check_evidence(&evidence)?;
                self.disk.evidence.push(evidence);
                self.count_write(environment);
            }
            Output::StoreEpochs(epochs) => {
                self.store_epochs(*epochs);
                self.count_write(environment);
            }
            Output::ServePage { recipient, epoch, request } => {
                let message =
                    Message::CommittedPage(self.read_page(epoch, request, &mut environment.random));
                let packet = Packet::Message(Envelope { epoch, message });
                environment.outbox.push((Recipients::One(recipient), packet));
            }
            Output::StoreStatements(request) => {
                self.schedule_event(environment.draw_fsync_end(), Event::StoreStatements(request));
            }
        }
        Ok(())
    }

    pub(super) fn count_write(&mut self, environment: &mut Environment) {
        match &mut self.writes_until_power_loss {
            Some(0) => {
                self.cut_power(environment.random.draw_duration(1000..1_000_000), environment)
            }
            Some(count) => *count -= 1,
            None => {}
        }
    }

    fn append_record(&mut self, record: LogRecord, environment: &mut Environment) {
        if let LogRecord::Block(full_block) = &record {
            environment.checker.record_header(&full_block.block.header);
        }
        self.disk.append_record(record);
        self.start_log_sync(environment);
        self.count_write(environment);
    }

    /// One fsync covers the records that were appended before it started.
    fn start_log_sync(&mut self, environment: &mut Environment) {
        if !std::mem::replace(&mut self.get_process().is_syncing_log, true) {
            let event = Event::LogSynced { record_count: self.disk.get_record_count() };
            self.schedule_event(environment.draw_fsync_end(), event);
        }
    }

    fn finish_log_sync(&mut self, record_count: usize, environment: &mut Environment) -> Input {
        if environment.scenario.defect != Some(Defect::SkipLogFsync) {
            self.disk.sync_records(record_count);
        }
        self.get_process().is_syncing_log = false;
        if self.disk.get_record_count() > record_count {
            self.start_log_sync(environment);
        }
        let record_count = record_count - self.get_process().initial_record_count;
        Input::LogDurable { record_count: record_count as u64 }
    }

    fn call_enclave(
        &mut self,
        channel: EnclaveChannel,
        request: &Request,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        if let Request::Vote { headers, .. } = request
            && !self.is_byzantine
            && let Some(header) =
                headers.iter().find(|header| !self.disk.is_block_durable(&header.compute_digest()))
        {
            let (node_id, block) = (self.identity.node_id(), header.compute_id());
            return Err(Violation::VoteBeforeFsync { node_id, block });
        }
        if self.enclave.has_lost_state() {
            environment.checker.record_detected_loss(&self.identity);
        }
        let (response, write_index) = self.enclave.handle_request(request);
        let mut time = write_index.map_or(environment.now, |_| environment.draw_fsync_end());
        if channel == EnclaveChannel::Counter {
            time += self.counter_channel_delay;
        }
        self.schedule_event(time, Event::EnclaveResponse(channel, response, write_index));
        if write_index.is_some() {
            self.count_write(environment);
        }
        Ok(())
    }

    fn apply_commit(
        &mut self,
        commit: &Commit,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        environment.checker.check_commit(commit)?;
        environment.checker.check_block_times(commit, super::START_TIME + environment.now)?;
        environment.has_topology_changed |= commit.ends_epoch();
        let process = self.process.as_mut().expect("the process is running");
        process.state.apply_commit(commit);
        process.index.apply_commit(commit);
        process.join.iter_mut().for_each(|join| join.apply_commit(commit));
        tracing::debug!(tip = ?process.state.tip(), view = %commit.certificate.header.view, "committed");
        process.server.handle_commit(commit, &process.state, environment.now + self.clock_offset);
        if environment.random.draw_bool(SNAPSHOT_PROBABILITY) {
            self.disk.write_snapshot(&process.state, &process.index);
        }
        Ok(())
    }

    fn build_configuration_batch(
        &mut self,
        record: Arc<ConfigurationRecord>,
        environment: &mut Environment,
    ) -> Option<Input> {
        let (origin, epoch) = (self.identity.node_id(), self.find_committee()?.epoch());
        let nonce = u64::from_le_bytes(environment.random.draw_bytes());
        let control_records = vec![ControlRecord::Configuration(record)];
        let batch = Batch::new(BatchHeader { epoch, origin, nonce, control_records }, Vec::new());
        self.verify_batch(origin, Arc::new(batch), environment)
    }

    fn verify_batch(
        &self,
        sender: NodeId,
        batch: Arc<Batch>,
        environment: &mut Environment,
    ) -> Option<Input> {
        let committee = self.find_committee()?;
        committee.check_epoch(batch.header().epoch).ok()?;
        let batch = match environment.verified_batches.get(&batch.digest()) {
            Some(verified) => verified.clone(),
            None => VerifiedBatch::verify(batch, committee).ok()?,
        };
        environment.verified_batches.insert(batch.digest(), batch.clone());
        Some(Input::Batch { sender, batch })
    }
}
