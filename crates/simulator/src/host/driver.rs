//! Runs the production stages, and checks and performs the replica's outputs.

use std::time::Duration;

use nuvale_consensus::{
    Envelope, Input, Message, NodeState, Output, Recipients, Replica, StateMachine, Status,
    Timestamp,
};
use nuvale_execution::LogRecord;
use nuvale_stages::{Arrival, ConsensusHost, ConsensusStage};
use nuvale_testkit::faults::FaultyReplica;
use nuvale_types::{Evidence, NodeId, SigningKey, VerifiedBatch};
use tokio::sync::OwnedSemaphorePermit;

use super::{Environment, Host, Job, START_TIME};
use crate::{Packet, Violation};

/// Only a timed run limits what a peer has queued.
type Stage = ConsensusStage<FaultyReplica, Option<OwnedSemaphorePermit>>;

/// The replica is honest until it is given a behavior.
pub(super) struct Consensus {
    pub stage: Stage,
    enclave_key: SigningKey,
}

impl Consensus {
    pub fn new(replica: Replica, enclave_key: SigningKey) -> Self {
        let key = enclave_key.clone();
        // E6.
        let test_switch = Box::new(move |bytes: &[u8]| Some(key.sign(bytes)));
        Self { stage: Stage::new(FaultyReplica::new(replica, test_switch).into()), enclave_key }
    }
}

/// Copies the replica without its behaviors and queued inputs.
impl Clone for Consensus {
    fn clone(&self) -> Self {
        Self::new(self.stage.replica.replica().clone(), self.enclave_key.clone())
    }
}

/// The host may lose power at any output. The rest of the turn then has no effect.
struct Turn<'turn> {
    host: &'turn mut Host,
    environment: &'turn mut Environment,
}

impl ConsensusHost for Turn<'_> {
    type Error = Violation;

    fn read_time(&self) -> Timestamp {
        let spent = Duration::from_nanos(self.environment.charge_work() as u64);
        let time = self.host.read_clock(self.environment) + spent;
        self.host.consensus_time.update(|previous| previous.max(time));
        self.host.consensus_time.get()
    }

    fn measure_suspension_ms(&self) -> u64 {
        self.host.suspension_ms
    }

    fn measure_wall_offset_ms(&self) -> i64 {
        START_TIME.as_millis() as i64 - self.host.clock_offset.as_millis() as i64
            + self.host.clock_error_ms
    }

    fn get_readable_size(&self) -> u64 {
        self.host.process.as_ref().map_or(0, |process| process.state.tip().checkpoint.size)
    }

    fn observe_input(&mut self, input: &Input) {
        tracing::trace!(?input);
        let Host { process: Some(process), is_byzantine: false, enclave, identity, .. } = self.host
        else {
            return;
        };
        if let Input::EnclaveResponse(_, response) = input
            && !self.environment.is_timed()
        {
            process.observations.observe_response(identity.node_id(), response);
        }
        let Input::Message { sender, envelope } = input else { return };
        let epochs = process.state.epochs();
        // A timed run ends under load, before evidence must be complete.
        if !self.environment.is_timed() {
            process.observations.observe_message(*sender, envelope, epochs);
        }
        let committee = epochs.current();
        if envelope.epoch == committee.epoch() {
            enclave.poll.observe_message(identity.node_id(), *sender, &envelope.message, committee);
        }
    }

    fn perform_output(&mut self, output: Output) -> Result<(), Violation> {
        self.host.perform_output(output, self.environment)
    }
}

impl Host {
    pub fn get_consensus_stage(&mut self) -> &mut Stage {
        &mut self.get_process().consensus.as_mut().expect("no turn is running").stage
    }

    fn run_consensus<T>(
        &mut self,
        environment: &mut Environment,
        run: impl FnOnce(&mut Stage, &mut Turn) -> T,
    ) -> T {
        let mut consensus = self.get_process().consensus.take().expect("no turn is running");
        let result = run(&mut consensus.stage, &mut Turn { host: self, environment });
        if let Some(process) = &mut self.process {
            process.consensus = Some(consensus);
        }
        result
    }

    /// Takes an input of this node's own.
    pub fn handle_input(
        &mut self,
        input: Input,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        self.run_consensus(environment, |stage, turn| stage.handle_input(input, turn))
    }

    pub fn finish_turn(&mut self, environment: &mut Environment) -> Result<Status, Violation> {
        let status = self.run_consensus(environment, |stage, turn| stage.finish_turn(turn))?;
        let is_disk_full = self.is_hung(super::Hang::FullDisk, environment.now);
        if self.process.is_some()
            && !self.is_byzantine
            && self.get_consensus_stage().replica.replica().has_lost_last_vote()
        {
            environment.checker.state_losses.check_lost_vote(&self.identity)?;
        }
        if let Some(process) = &mut self.process {
            process.is_serving = status.state != NodeState::CatchingUp;
            let can_store = environment.checker.is_current(&process.state)
                && !is_disk_full
                && !self.is_byzantine;
            let stored = process.observations.take_stored(environment.now, can_store);
            self.disk.observations.extend(stored);
        }
        Ok(status)
    }

    pub fn verify_arrivals(&mut self, peer_id: NodeId, arrivals: Vec<Arrival>) -> Vec<Input> {
        let process = self.get_process();
        process.payload.verify_arrivals(peer_id, arrivals, process.state.committee())
    }

    /// Sends a batch of the append stage, unless behaviors decide who gets it. Returns the replica's input.
    pub fn send_own_batch(
        &mut self,
        batch: VerifiedBatch,
        environment: &mut Environment,
    ) -> Result<Input, Violation> {
        if self.get_consensus_stage().replica.has_behaviors() {
            return Ok(Input::Batch { sender: self.identity.node_id(), batch });
        }
        let output = Output::SendBatch(Recipients::All, batch.as_shared().clone());
        self.perform_output(output, environment).map(|()| Input::SentBatch(batch))
    }

    /// Takes the outputs of an honest node.
    fn check_output(
        &self,
        output: &Output,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        environment.coverage.record_output(output);
        self.check_epoch_is_open(output)?;
        environment.checker.check_output(&self.identity, output, environment.now)?;
        match output {
            Output::CallEnclave(_, request) if self.enclave.is_running() => {
                let (node_id, counter) =
                    (self.identity.node_id(), self.enclave.stored_counter.clone());
                self.enclave.poll.check_request(node_id, request, counter)
            }
            _ => Ok(()),
        }
    }

    fn perform_output(
        &mut self,
        output: Output,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        if self.process.is_none() {
            return Ok(());
        }
        tracing::trace!(?output);
        if !self.is_byzantine {
            self.check_output(&output, environment)?;
        }
        match output {
            Output::StoreStatements(_)
            | Output::SpoolVotes(_)
            | Output::Send(_, Envelope { message: Message::Evidence(_), .. })
                if self.is_concealing => {}
            Output::Send(recipients, envelope) => {
                environment.send_packet(recipients, Packet::Message(envelope));
            }
            Output::SendBatch(recipients, batch) => {
                environment.send_packet(recipients, Packet::Batch(batch));
            }
            Output::DiscardBatch(batch) => self.start_job(Job::Discard(batch), environment)?,
            Output::SetRoles(roles) => self.start_job(Job::SetRoles(roles), environment)?,
            Output::Append(record) => {
                if let LogRecord::Block(full_block) = &record {
                    environment.checker.record_header(&full_block.block.header);
                    environment.charge_cost(|costs| costs.block_ns);
                }
                self.disk.append_record(record);
                self.start_log_sync(environment);
                self.count_write(environment);
            }
            Output::CallEnclave(channel, request) if self.enclave.is_running() => {
                self.start_job(Job::EnclaveRequest(channel, request), environment)?;
            }
            Output::CallEnclave(..) => {}
            Output::Commit(commit) => {
                environment.checker.check_commit(&commit)?;
                environment.checker.check_block_times(&commit, START_TIME + environment.now)?;
                self.start_job(Job::Commit(commit), environment)?;
            }
            Output::StoreEvidence(evidence) => {
                environment.checker.check_evidence(&evidence)?;
                let get_key = |it: &Evidence| (it.epoch, it.node_id, it.kind);
                self.disk.evidence.retain(|stored| get_key(stored) != get_key(&evidence));
                self.disk.evidence.push(evidence);
                self.count_write(environment);
            }
            Output::StoreEpochs(epochs) => {
                self.store_epochs(*epochs);
                self.count_write(environment);
            }
            Output::ServePage { recipient, epoch, request } => {
                let message = Message::CommittedPage(self.read_page(epoch, request, environment));
                self.start_job(
                    Job::ServePage(recipient, Envelope { epoch, message }),
                    environment,
                )?;
            }
            Output::SpoolVotes(votes) => self.spool_votes(votes, environment),
            Output::StoreStatements(request) => {
                self.start_job(Job::StoreStatements(request), environment)?;
            }
        }
        Ok(())
    }
}
