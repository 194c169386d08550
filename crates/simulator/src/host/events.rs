//! Schedules a host's work in a run without the timed model: delays are random, and CPU time is free.

use std::sync::Arc;
use std::time::Duration;

use nuvale_consensus::{EnclaveChannel, Input, Timestamp};
use nuvale_flow::peer::Channel;
use nuvale_stages::Arrival;
use nuvale_types::{Batch, BatchHeader, ConfigurationRecord, ControlRecord, NodeId, VerifiedBatch};

use super::{CallKey, ClientRequest, Environment, Host, Job};
use crate::{Packet, Violation};

/// The mean time from an input to the end of its turn. Inputs that arrive meanwhile share the turn.
const TURN_DELAY: Duration = Duration::from_micros(30);
const ENCLAVE_CALL_DELAY: Duration = Duration::from_micros(50);
/// The probability that an fsync takes up to 300 ms.
const FSYNC_STALL_PROBABILITY: f64 = 0.003;

#[derive(Clone, Debug)]
pub(crate) enum Event {
    Input(Input),
    Packet { sender: NodeId, packet: Packet },
    Client(CallKey, ClientRequest),
    Configuration(Arc<ConfigurationRecord>),
    FinishJob(Job),
    EnclaveStart,
    JoinTick,
}

impl Environment {
    fn draw_fsync_duration(&mut self) -> Duration {
        match self.scenario.fault_count > 0 && self.random.draw_bool(FSYNC_STALL_PROBABILITY) {
            true => self.random.draw_duration(5000..300_000),
            false => self.random.draw_jitter(self.scenario.fsync_delay),
        }
    }
}

impl Host {
    /// When [`Host::run_step`] has something to do.
    pub fn find_next_step_time(&self) -> Option<Timestamp> {
        let Some(process) = &self.process else { return self.start_at };
        let event_time = process.events.first_key_value().map(|((time, _), _)| *time);
        let append_time =
            process.append.get_wake_time().map(|time| time.saturating_sub(self.clock_offset));
        let time = event_time.into_iter().chain(append_time).fold(process.turn_at, Ord::min);
        Some(time.max(self.paused_until))
    }

    /// A process that is down loses the event.
    pub fn schedule_event(&mut self, time: Timestamp, event: Event) {
        if let Some(process) = &mut self.process {
            process.event_count += 1;
            process.events.insert((time, process.event_count), event);
        }
    }

    pub fn schedule_job(&mut self, job: Job, environment: &mut Environment) {
        let mut duration = match job {
            Job::EnclaveRequest(..) => environment.random.draw_jitter(ENCLAVE_CALL_DELAY),
            Job::EnclaveResponse(.., None) => Duration::ZERO,
            _ => environment.draw_fsync_duration(),
        };
        if let Job::EnclaveResponse(EnclaveChannel::Counter, ..) = job {
            duration += self.counter_channel_delay;
        }
        self.schedule_event(environment.now + duration, Event::FinishJob(job));
    }

    pub(super) fn schedule_turn(&mut self, environment: &mut Environment) {
        if let Some(process) = &mut self.process {
            let time = environment.now + environment.random.draw_jitter(TURN_DELAY);
            process.turn_at = process.turn_at.min(time);
        }
    }

    /// Starts the process, handles one event, or finishes a turn. Then runs the append stage.
    pub fn run_step(&mut self, environment: &mut Environment) -> Result<(), Violation> {
        let Some(process) = &mut self.process else { return self.start_process(environment) };
        if let Some(entry) =
            process.events.first_entry().filter(|entry| entry.key().0 <= environment.now)
        {
            let event = entry.remove();
            if let Some(time) = self.find_resume_time(&event, environment.now) {
                self.schedule_event(time, event);
            } else if let Some(input) = self.handle_event(event, environment)? {
                self.handle_input(input, environment)?;
                self.schedule_turn(environment);
            }
        } else if process.turn_at <= environment.now {
            self.finish_turn(environment)?;
            if self.process.is_some() {
                let clock = self.read_clock(environment);
                let delay = self.get_consensus_stage().get_deadline(clock).saturating_sub(clock);
                self.get_process().turn_at = environment.now + delay.max(TURN_DELAY);
            }
        }
        self.run_append_stage(environment)
    }

    fn handle_event(
        &mut self,
        event: Event,
        environment: &mut Environment,
    ) -> Result<Option<Input>, Violation> {
        match event {
            Event::Input(input) => return Ok(Some(input)),
            Event::FinishJob(job) => return self.finish_job(job, environment),
            Event::Configuration(record) => {
                return Ok(self.build_configuration_batch(record, environment));
            }
            Event::EnclaveStart => {
                let ledger_id = environment.genesis.ledger_id();
                let counter =
                    self.enclave.start_process(&self.identity, ledger_id, &mut self.disk.witness);
                return Ok(Some(Input::EnclaveRestarted(counter.into())));
            }
            Event::Packet { sender, packet } => self.handle_packet(sender, packet, environment)?,
            Event::JoinTick => self.handle_join_tick(environment),
            Event::Client(key, request) => self.handle_client_request(key, request, environment),
        }
        Ok(None)
    }

    fn handle_packet(
        &mut self,
        sender: NodeId,
        packet: Packet,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let (channel, arrival) = match packet {
            Packet::Message(envelope) => (
                envelope.message.get_channel(),
                Arrival::Input(Input::Message { sender, envelope }),
            ),
            Packet::Batch(batch) => (Channel::Payload, Arrival::Batch { sender, batch }),
            Packet::JoinRequest(request) => {
                self.serve_join_request(sender, request, environment);
                return Ok(());
            }
            Packet::JoinReply(reply) => return self.handle_join_reply(sender, reply, environment),
        };
        let inputs = self.verify_arrivals(sender, vec![arrival]);
        self.get_consensus_stage().queue_peer_inputs((sender, channel), inputs, None);
        self.schedule_turn(environment);
        Ok(())
    }

    fn build_configuration_batch(
        &self,
        record: Arc<ConfigurationRecord>,
        environment: &mut Environment,
    ) -> Option<Input> {
        let committee = self.find_committee()?;
        let (origin, epoch) = (self.identity.node_id(), committee.epoch());
        let nonce = u64::from_le_bytes(environment.random.draw_bytes());
        let control_records = vec![ControlRecord::Configuration(record)];
        let batch = Batch::new(BatchHeader { epoch, origin, nonce, control_records }, Vec::new());
        let batch = VerifiedBatch::verify(Arc::new(batch), committee).ok()?;
        Some(Input::Batch { sender: origin, batch })
    }
}
