//! The work of a node's other threads and of its enclave.

use std::sync::Arc;

use nuvale_consensus::{
    CounterWitness, EnclaveChannel, Envelope, Input, Recipients, SPOOL_RETENTION, SpooledVote,
    StoreRequest, handle_store_request,
};
use nuvale_enclave::{Request, Response};
use nuvale_execution::Commit;
use nuvale_flow::DiscardedBatch;
use nuvale_flow::peer::Roles;
use nuvale_types::NodeId;

use super::enclave::WriteIndex;
use super::{Effect, Environment, Host};
use crate::{Defect, Packet, Violation};

const SNAPSHOT_PROBABILITY: f64 = 0.05;

/// The scheduler passes it to [`Host::finish_job`] after its duration.
#[derive(Clone, Debug)]
pub(crate) enum Job {
    /// An fsync of the next `record_count` records.
    SyncLog {
        record_count: usize,
    },
    EnclaveRequest(EnclaveChannel, Request),
    /// With the write of the counter that precedes it.
    EnclaveResponse(EnclaveChannel, Response, Option<WriteIndex>),
    StoreStatements(StoreRequest),
    /// Makes the commit readable, and passes it to the append stage.
    Commit(Commit),
    Discard(DiscardedBatch),
    SetRoles(Arc<Roles>),
    ServePage(NodeId, Envelope),
}

/// The longest pause of a node's spool thread, and one write.
const SPOOL_DELAY: std::time::Duration = std::time::Duration::from_millis(25);

impl Host {
    pub(super) fn start_job(
        &mut self,
        job: Job,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        match job {
            Job::Commit(_) | Job::Discard(_) | Job::SetRoles(_) | Job::ServePage(..)
                if !environment.is_timed() =>
            {
                self.finish_job(job, environment)?;
            }
            _ => environment.push_effect(Effect::StartJob(job)),
        }
        Ok(())
    }

    /// Returns what the replica must be told.
    pub fn finish_job(
        &mut self,
        job: Job,
        environment: &mut Environment,
    ) -> Result<Option<Input>, Violation> {
        match job {
            Job::SyncLog { record_count } => {
                return Ok(Some(self.finish_log_sync(record_count, environment)));
            }
            Job::EnclaveRequest(channel, request) => {
                self.call_enclave(channel, &request, environment)?;
            }
            Job::EnclaveResponse(channel, response, write_index) => {
                if environment.scenario.defect != Some(Defect::SkipCounterFsync) {
                    self.enclave.sync_counter(write_index.unwrap_or(0));
                    self.update_witness(|witness| witness.record_response(&response));
                }
                if let Response::Refused(refusal) = response {
                    environment.coverage.record_event(format!("enclave refusal: {refusal:?}"));
                }
                environment.checker.check_response(&self.identity, &response)?;
                return Ok(Some(Input::EnclaveResponse(channel, response)));
            }
            Job::StoreStatements(request) => {
                let process = self.process.as_ref().expect("the process is running");
                let response = handle_store_request(&mut self.disk.store, &process.index, request);
                self.count_write(environment);
                return Ok(self.process.as_ref().map(|_| Input::StatementsStored(response)));
            }
            Job::Commit(commit) => self.apply_commit(&commit, environment)?,
            Job::Discard(batch) => {
                let clock = self.read_clock(environment);
                self.get_process().append.handle_discard(&batch, clock);
            }
            Job::SetRoles(roles) => self.get_process().append.set_roles(&roles),
            Job::ServePage(recipient, envelope) => {
                environment.send_packet(Recipients::One(recipient), Packet::Message(envelope));
            }
        }
        Ok(None)
    }

    /// Keeps `votes` for the least time that a node does. Timed runs would need gigabytes for that, and omit it.
    pub(super) fn spool_votes(&mut self, votes: Vec<SpooledVote>, environment: &Environment) {
        let now = environment.now;
        if !environment.is_timed() && !self.is_hung(super::Hang::FullDisk, now) {
            while self.disk.spool.pop_front_if(|(time, _)| *time + SPOOL_RETENTION < now).is_some()
            {
            }
            self.disk.spool.push_back((now + SPOOL_DELAY, votes));
        }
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

    /// One fsync covers the records that were appended before it started.
    pub(super) fn start_log_sync(&mut self, environment: &mut Environment) {
        let total_count = self.disk.get_record_count();
        let process = self.get_process();
        let record_count = total_count - process.synced_records.end;
        if record_count > 0 && !std::mem::replace(&mut process.is_syncing_log, true) {
            environment.push_effect(Effect::StartJob(Job::SyncLog { record_count }));
        }
    }

    fn finish_log_sync(&mut self, record_count: usize, environment: &mut Environment) -> Input {
        if environment.scenario.defect != Some(Defect::SkipLogFsync) {
            self.disk.sync_records(record_count);
        }
        let process = self.get_process();
        process.is_syncing_log = false;
        process.synced_records.end += record_count;
        let record_count = process.synced_records.len() as u64;
        self.start_log_sync(environment);
        Input::LogDurable { record_count }
    }

    /// Stores the witness if `update` returns true.
    fn update_witness(&mut self, update: impl FnOnce(&mut CounterWitness) -> bool) {
        if self.enclave.witness.as_mut().is_some_and(update) {
            self.disk.witness.clone_from(&self.enclave.witness);
        }
    }

    fn call_enclave(
        &mut self,
        channel: EnclaveChannel,
        request: &Request,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        if let Request::Vote { headers, .. } = request
            && !self.is_byzantine
        {
            // S3. A block follows its ancestors in the log.
            let block = headers.last().expect("a vote has a header").compute_id();
            if !self.disk.is_block_durable(&block.digest) {
                return Err(Violation::VoteBeforeFsync { node_id: self.identity.node_id(), block });
            }
        }
        if self.enclave.has_lost_state() {
            environment.checker.record_detected_loss(&self.identity);
        }
        // The witness would compensate for that defect.
        if environment.scenario.defect != Some(Defect::SkipCounterFsync) {
            self.update_witness(|witness| witness.record_request(request));
        }
        let (response, write_index) = self.enclave.handle_request(request);
        self.start_job(Job::EnclaveResponse(channel, response, write_index), environment)?;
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
        environment.has_topology_changed |= commit.ends_epoch();
        let clock = self.read_clock(environment);
        let process = self.process.as_mut().expect("the process is running");
        process.state.apply_commit(commit);
        process.index.apply_commit(commit);
        process.join.iter_mut().for_each(|join| join.apply_commit(commit));
        tracing::debug!(tip = ?process.state.tip(), view = %commit.certificate.header.view, "committed");
        process.append.handle_commit(commit, process.state.committee(), clock);
        if !environment.is_timed() && environment.random.draw_bool(SNAPSHOT_PROBABILITY) {
            self.disk.write_snapshot(&process.state, &process.index);
        }
        match environment.scenario.generation_length {
            Some(_) => {
                environment.checker.check_key_window(self.identity.node_id(), &process.state)
            }
            None => Ok(()),
        }
    }
}
