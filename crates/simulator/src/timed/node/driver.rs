//! Runs the host's turns and jobs on modeled threads.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use nuvale_consensus::StateMachine;
use nuvale_execution::LogRecord;
use nuvale_flow::Failure;
use nuvale_flow::limits::MAX_QUEUED_COMMITS;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ingress::Ingress;
use super::peers::Peers;
use super::resources::{Event, Resources};
use crate::host::{Effect, Environment, Host, Job};
use crate::timed::executor::{Queue, Signal, read_time, spawn_task};
use crate::timed::machine::Thread;
use crate::timed::protocol::{Freshness, get_encoded_length};
use crate::{Packet, Violation};

const MAX_OUTCOMES_PER_TURN: usize = 9;
/// One transaction of the statement store writes about this much.
const TRANSACTION_BYTES: usize = 16 << 10;
/// One slot of the counter file.
const COUNTER_BYTES: usize = 4096;

pub struct Driver {
    resources: Rc<Resources>,
    peers: Rc<Peers>,
    ingress: Rc<Ingress>,
    /// The commits and discards that wait for the committer.
    outcomes: Queue<(Job, Option<OwnedSemaphorePermit>)>,
    commit_permits: Arc<Semaphore>,
    /// By the size that they wait for.
    waiters: RefCell<BTreeMap<u64, Vec<Rc<Signal>>>>,
}

fn get_record_bytes(record: &LogRecord) -> usize {
    match record {
        LogRecord::Block(block) => get_encoded_length(&block.block) + block.get_batch_bytes(),
        LogRecord::Certificate(certificate) => get_encoded_length(certificate),
        LogRecord::LastVote(proof) => get_encoded_length(proof),
    }
}

impl Driver {
    pub fn new(resources: Rc<Resources>, peers: Rc<Peers>, ingress: Rc<Ingress>) -> Rc<Self> {
        let commit_permits = Arc::new(Semaphore::new(MAX_QUEUED_COMMITS));
        let (outcomes, waiters) = Default::default();
        Rc::new(Self { resources, peers, ingress, outcomes, commit_permits, waiters })
    }

    /// Each effect of `step` starts after the CPU time that precedes it.
    async fn run_step<T>(
        self: &Rc<Self>,
        thread: &mut Thread<'_>,
        step: impl FnOnce(&mut Host, &mut Environment) -> Result<T, Violation>,
    ) -> T {
        let Resources { cluster, host, .. } = &*self.resources;
        let (result, total_ns, effects) = cluster.update_node(host, |node, environment| {
            let result = step(node, environment)?;
            Ok((result, environment.charge_work(), std::mem::take(&mut environment.effects)))
        });
        let mut spent_ns = 0.0;
        for (start_ns, effect) in effects {
            thread.spend_time(start_ns - std::mem::replace(&mut spent_ns, start_ns)).await;
            match effect {
                Effect::Send(recipients, Packet::Message(envelope)) => {
                    self.peers.send_message(recipients, envelope)
                }
                Effect::Send(recipients, Packet::Batch(batch)) => {
                    self.peers.send_batch(recipients, &batch)
                }
                Effect::Send(..) => unreachable!("no node of a timed run joins from a snapshot"),
                Effect::StartJob(job) => self.start_job(job).await,
            }
        }
        thread.spend_time(total_ns - spent_ns).await;
        result
    }

    pub async fn run_consensus_thread(self: Rc<Self>) {
        let Resources { host, events, consensus, .. } = &*self.resources;
        loop {
            let deadline = host.node.borrow_mut().get_consensus_stage().get_deadline(read_time());
            events.wait_until(Some(deadline)).await;
            let run_turn = |node: &mut Host, environment: &mut Environment| {
                while let Some(event) = events.pop_item() {
                    self.handle_event(event, node, environment)?;
                }
                node.finish_turn(environment)
            };
            let status = self.run_step(&mut consensus.acquire_thread().await, run_turn).await;
            host.max_pool_bytes.update(|bytes| bytes.max(status.pool_bytes));
            host.status.replace(Some(status));
        }
    }

    fn handle_event(
        &self,
        event: Event,
        node: &mut Host,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let stage = node.get_consensus_stage();
        match event {
            Event::Input(input) => node.handle_input(*input, environment)?,
            Event::PeerInputs(connection_id, inputs, permit) => {
                stage.queue_peer_inputs(connection_id, inputs, permit)
            }
            Event::SetBehavior(names) => {
                stage.replica.set_behavior(&names).expect("the schedule's behaviors were checked");
                self.peers.relay_delay.set(stage.replica.get_relay_delay());
                if stage.replica.has_behaviors() {
                    node.is_byzantine = true;
                    environment.checker.record_behavior(&node.identity)?;
                }
            }
        }
        Ok(())
    }

    pub async fn run_batcher(self: Rc<Self>) {
        let costs = self.resources.get_costs();
        loop {
            self.ingress.wait_for_timer().await;
            let mut thread = self.resources.append.acquire_thread().await;
            if let Some(batch) = self.ingress.poll_batch(&mut thread).await {
                thread.defer_cost(costs.copy_byte_ns * batch.encoded().len() as f64);
                let input = self
                    .run_step(&mut thread, |node, environment| {
                        node.send_own_batch(batch, environment)
                    })
                    .await;
                self.resources.send_input(input);
            }
        }
    }

    async fn start_job(self: &Rc<Self>, job: Job) {
        if let Job::Commit(commit) = &job {
            self.resources.cluster.record_commit(commit);
        } else if let Job::SetRoles(roles) = &job {
            self.peers.set_roles(roles);
        }
        if matches!(job, Job::Commit(_) | Job::Discard(_) | Job::SetRoles(_)) {
            let permit = self.commit_permits.clone().acquire_owned().await;
            self.outcomes.push_item((job, permit.ok()));
        } else {
            spawn_task(self.clone().run_job(job)).detach();
        }
    }

    async fn run_job(self: Rc<Self>, job: Job) {
        let resources = &self.resources;
        let _read_permit;
        let (threads, disk_bytes) = match &job {
            Job::SyncLog { record_count } => {
                let node = resources.host.node.borrow();
                let records = &node.disk.get_unsynced_records()[..*record_count];
                let bytes: usize = records.iter().map(get_record_bytes).sum();
                resources.host.logged_bytes.update(|logged_bytes| logged_bytes + bytes as u64);
                (&resources.log, bytes)
            }
            Job::EnclaveResponse(.., Some(_)) => (&resources.enclave, COUNTER_BYTES),
            Job::EnclaveRequest(..) | Job::EnclaveResponse(..) => (&resources.enclave, 0),
            Job::StoreStatements(_) => (&resources.blocking, TRANSACTION_BYTES),
            Job::ServePage(recipient, envelope) => {
                let Some(permit) = self.peers.try_start_read(*recipient) else { return };
                _read_permit = permit;
                (&resources.blocking, get_encoded_length(envelope))
            }
            Job::Commit(_) | Job::Discard(_) | Job::SetRoles(_) => {
                unreachable!("the committer runs these")
            }
        };
        let mut thread = threads.acquire_thread().await;
        if disk_bytes > 0 {
            thread.access_disk(disk_bytes).await;
        }
        self.finish_job(job, &mut thread).await;
    }

    async fn finish_job(self: &Rc<Self>, job: Job, thread: &mut Thread<'_>) {
        let input = self.run_step(thread, |node, environment| node.finish_job(job, environment));
        input.await.into_iter().for_each(|input| self.resources.send_input(input));
    }

    /// A committer that is behind answers each call once for all that has committed.
    pub async fn run_committer(self: Rc<Self>) {
        let resources = &self.resources;
        loop {
            self.outcomes.wait_until(None).await;
            let mut thread = resources.committer.acquire_thread().await;
            let outcomes: Vec<_> = std::iter::from_fn(|| self.outcomes.pop_item())
                .take(MAX_OUTCOMES_PER_TURN)
                .collect();
            let sizes = outcomes.iter().filter_map(|(job, _)| match job {
                Job::Commit(commit) => Some(commit.certificate.checkpoint().size),
                _ => None,
            });
            let entry_count = sizes.max().map_or(0, |size| size - resources.get_readable_size());
            thread.spend_time(resources.get_costs().index_entry_ns * entry_count as f64).await;
            for (job, _permit) in outcomes {
                self.finish_job(job, &mut thread).await;
            }
            self.ingress.update_stage(|_| ());
            let sizes = ..=resources.get_readable_size();
            for (_, signals) in self.waiters.borrow_mut().extract_if(sizes, |_, _| true) {
                signals.iter().for_each(|signal| signal.notify());
            }
            // The calls write their replies on this thread before its next turn.
            tokio::task::yield_now().await;
        }
    }

    /// P3.
    pub async fn wait_for_size(&self, freshness: Freshness) -> Result<(), Failure> {
        let is_fresh = || self.resources.get_readable_size() >= freshness.min_size;
        if !is_fresh() {
            let signal = Rc::new(Signal::default());
            self.waiters.borrow_mut().entry(freshness.min_size).or_default().push(signal.clone());
            signal.wait_until(Some(read_time() + freshness.wait)).await;
        }
        is_fresh().then_some(()).ok_or(Failure::Unavailable)
    }
}
