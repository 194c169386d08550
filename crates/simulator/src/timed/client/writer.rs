//! The task of one writer: connects a `nuvale_flow::Writer` to the schedule and the network.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_bench::history::Outcome;
use nuvale_bench::statistics::Sample;
use nuvale_bench::workload::Workload;
use nuvale_flow::{
    Backlog, CallId, EntryError, ProvedEntry, QueuedEntry, Sealer, StreamQuery, Timestamp, Writer,
    WriterAction, WriterOptions, get_queue_cost,
};
use nuvale_types::fixtures::derive_member_key;
use nuvale_types::meter::measure_work;
use nuvale_types::{
    CommitPath, LedgerId, NodeId, Salt, SigningKey, StreamHead, StreamKey, Submission,
    SubmissionHeader,
};

use super::append_call::{AppendCall, Proof};
use super::channel::Client;
use super::duplicates::DuplicateCall;
use super::reads::{ReadKind, spawn_read};
use crate::timed::executor::{Signal, Task, draw_random, read_time, round_to_tick, spawn_task};
use crate::timed::history::get_zero_payload;
use crate::timed::machine::Thread;
use crate::timed::protocol::Method;

/// The SDK's default.
const MIN_GROUP_INTERVAL: Duration = Duration::from_millis(1);

struct Signer {
    ledger_id: LedgerId,
    stream: StreamKey,
    key: SigningKey,
}

impl Sealer for Signer {
    fn seal_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> Submission {
        let salt = Salt(draw_random());
        let header = SubmissionHeader { stream: self.stream, previous, salt };
        Submission::sign(self.ledger_id, header, payloads, &self.key)
            .expect("the group is within the limits")
    }
}

/// Dropping it ends the call and its query.
struct CallTasks {
    call: Rc<AppendCall>,
    _reader: Task,
    query: Option<Task>,
}

/// The recipient of an entry is its scheduled time, from the start of the first phase.
type FlowWriter = Writer<u64, Proof>;

pub struct StreamWriter {
    pub client: Rc<Client>,
    stream: StreamKey,
    flow: RefCell<FlowWriter>,
    signer: RefCell<Signer>,
    calls: RefCell<BTreeMap<CallId, CallTasks>>,
    /// The entries that the writer has not taken yet. `backlog` includes them.
    arrivals: RefCell<Vec<QueuedEntry<u64>>>,
    backlog: Cell<Backlog>,
    max_queued_bytes: usize,
    read_fraction: f64,
    wake_time: Cell<Option<Timestamp>>,
    signal: Signal,
    duplicate_call: RefCell<Option<DuplicateCall>>,
}

impl StreamWriter {
    pub fn start(
        client: Rc<Client>,
        stream: StreamKey,
        workload: &Workload,
        max_queued_bytes: usize,
    ) -> Rc<Self> {
        let options = WriterOptions {
            has_fixed_sequences: false,
            min_group_interval: MIN_GROUP_INTERVAL,
            duplicate_fraction: workload.retries.duplicate_fraction,
            random_seed: draw_random(),
        };
        let (router, now) = (client.session.router.clone(), read_time());
        let ledger_id = client.session.process.cluster.committee.ledger_id();
        let writer = Rc::new(Self {
            client,
            stream,
            flow: Writer::new(router, stream, StreamHead::EMPTY, options, now).into(),
            signer: Signer { ledger_id, stream, key: derive_member_key(stream.member_id) }.into(),
            calls: RefCell::default(),
            arrivals: RefCell::default(),
            backlog: Cell::default(),
            max_queued_bytes,
            read_fraction: workload.reads.read_after_append_fraction,
            wake_time: Cell::new(Some(now)),
            signal: Signal::default(),
            duplicate_call: RefCell::default(),
        });
        spawn_task(writer.clone().run_timer()).detach();
        writer
    }

    pub fn offer_entry(&self, scheduled_ns: u64, length: usize) {
        let (recorder, now) = (&self.client.session.process.recorder, read_time());
        let mut backlog = self.backlog.get();
        if backlog.check_space(self.max_queued_bytes).is_err() {
            return self.record_sample(scheduled_ns, Outcome::Refused);
        }
        let payload = get_zero_payload(length);
        backlog.queued_bytes += get_queue_cost(&payload);
        self.backlog.set(backlog);
        recorder.pending_count.update(|count| count + 1);
        self.arrivals.borrow_mut().push(QueuedEntry::new(
            payload,
            now + recorder.timeout,
            scheduled_ns,
        ));
        if backlog.wake_time.is_some_and(|time| time <= now) {
            self.set_wake_time(Some(now));
        }
    }

    fn set_wake_time(&self, wake_time: Option<Timestamp>) {
        if self.wake_time.replace(wake_time) != wake_time {
            self.signal.notify();
        }
    }

    async fn run_timer(self: Rc<Self>) {
        loop {
            while self.wake_time.get().is_none_or(|time| time > read_time()) {
                self.signal.wait_until(self.wake_time.get()).await;
            }
            self.update_flow(self.client.session.thread.acquire_thread().await, |_| {}).await;
        }
    }

    /// Passes an input to the writer, and then does everything that is due.
    async fn update_flow(
        self: &Rc<Self>,
        mut thread: Thread<'_>,
        input: impl FnOnce(&mut FlowWriter),
    ) {
        let (actions, cost_ns) = self.advance_flow(input);
        thread.spend_time(cost_ns).await;
        actions.into_iter().for_each(|action| self.perform_action(action));
    }

    fn advance_flow(&self, input: impl FnOnce(&mut FlowWriter)) -> (Vec<WriterAction>, f64) {
        let (mut flow, now) = (self.flow.borrow_mut(), read_time());
        input(&mut flow);
        flow.handle_entries(self.arrivals.borrow_mut().drain(..), now);
        flow.advance(now);
        for (scheduled_ns, result) in flow.drain_outcomes() {
            self.record_outcome(scheduled_ns, result);
        }
        let signer = &mut *self.signer.borrow_mut();
        let (actions, work) =
            measure_work(|| Vec::from_iter(std::iter::from_fn(|| flow.poll_action(now, signer))));
        self.backlog.set(flow.get_backlog(now));
        self.set_wake_time(flow.get_wake_time().map(round_to_tick));

        let costs = self.client.session.get_costs();
        let sent_bytes = actions.iter().filter_map(|action| match action {
            WriterAction::Send { transmission, .. } => {
                Some(transmission.submission.encoded().len())
            }
            _ => None,
        });
        let write_ns = (sent_bytes.reduce(usize::saturating_add)).map_or(0.0, |bytes| {
            costs.client_submission_ns
                + costs.get_write_ns(bytes)
                + 2.0 * costs.copy_byte_ns * bytes as f64
        });
        (actions, costs.get_work_ns(work) + write_ns)
    }

    fn perform_action(self: &Rc<Self>, action: WriterAction) {
        let mut calls = self.calls.borrow_mut();
        match action {
            WriterAction::Open { call_id, node_id } => {
                let call = Rc::new(AppendCall::new(node_id));
                let _reader = spawn_task(self.clone().run_call(call_id, call.clone()));
                calls.insert(call_id, CallTasks { call, _reader, query: None });
            }
            WriterAction::Send { call_id, transmission } => {
                calls[&call_id].call.send_transmission(transmission);
            }
            WriterAction::Query { call_id, query } => {
                let tasks = calls.get_mut(&call_id).expect("the call is open");
                let node_id = tasks.call.node_id;
                tasks.query = Some(spawn_task(self.clone().run_query(call_id, node_id, query)));
            }
            WriterAction::Close { call_id } => drop(calls.remove(&call_id)),
            WriterAction::MeasureRoundTrip { node_id } => {
                spawn_task(self.client.session.clone().measure_round_trip(node_id)).detach()
            }
            WriterAction::DropConnection { node_id } => self.client.discard_connection(node_id),
            WriterAction::Duplicate { node_id, transmission } => {
                let mut call = self.duplicate_call.borrow_mut();
                call.take_if(|call| !call.is_usable_for(node_id));
                call.get_or_insert_with(|| DuplicateCall::open(&self.client.session, node_id))
                    .send_transmission(transmission);
            }
        }
    }

    async fn run_call(self: Rc<Self>, call_id: CallId, call: Rc<AppendCall>) {
        let session = &self.client.session;
        let exchange_messages = async {
            let thread = call.open(session).await?;
            self.update_flow(thread, |flow| flow.handle_opened(call_id, read_time())).await;
            loop {
                let (response, thread) = call.receive_answers(session).await?;
                self.update_flow(thread, |flow| {
                    flow.handle_response(call_id, response, read_time())
                })
                .await;
            }
        };
        let Err::<std::convert::Infallible, _>(failure) = exchange_messages.await;
        let thread = session.thread.acquire_thread().await;
        self.update_flow(thread, |flow| flow.handle_failure(call_id, failure, read_time())).await;
    }

    async fn run_query(self: Rc<Self>, call_id: CallId, node_id: NodeId, query: StreamQuery) {
        let method = Method::ReadStream { stream: self.stream, query };
        let result = self.client.call_node(node_id, 0, method).await;
        let thread = self.client.session.thread.acquire_thread().await;
        let handle_result = |flow: &mut FlowWriter| match result {
            Ok(reply) => {
                let attach_proof = |entry: ProvedEntry<()>| {
                    let ProvedEntry { position, sequence, leaf_hash, payload, salt, .. } = entry;
                    let proof = reply.certificate.clone();
                    ProvedEntry { position, sequence, leaf_hash, payload, salt, proof }
                };
                flow.handle_page(
                    call_id,
                    query,
                    reply.entries.into_iter().map(attach_proof).collect(),
                    read_time(),
                );
            }
            Err(failure) => flow.handle_failure(call_id, failure, read_time()),
        };
        self.update_flow(thread, handle_result).await;
    }

    fn record_outcome(&self, scheduled_ns: u64, result: Result<ProvedEntry<Proof>, EntryError>) {
        let recorder = &self.client.session.process.recorder;
        recorder.pending_count.update(|count| count - 1);
        let entry = match result {
            Ok(entry) => entry,
            Err(EntryError::Unknown) => return self.record_sample(scheduled_ns, Outcome::Unknown),
            Err(_) => return self.record_sample(scheduled_ns, Outcome::Rejected),
        };
        let certificate = entry.proof.expect("a node with entries has a certificate");
        let (first_sequence, first_position) = (entry.sequence, entry.position.0);
        let checkpoint_size = certificate.checkpoint().size;
        let outcome = Outcome::Committed { first_sequence, first_position, checkpoint_size };
        self.record_sample(scheduled_ns, outcome);
        let observed = &mut recorder.measurements.borrow_mut().observed;
        observed.views.insert((certificate.header.epoch, certificate.header.view));
        observed.fast_path_entry_count += u64::from(certificate.path() == CommitPath::OneRound);
        if self.read_fraction > 0.0 && draw_random::<f64>() < self.read_fraction {
            spawn_read(&self.client, ReadKind::AfterAppend, first_position, 1);
        }
    }

    fn record_sample(&self, scheduled_ns: u64, outcome: Outcome) {
        let recorder = &self.client.session.process.recorder;
        let (completed_ns, is_busiest_member) =
            (recorder.get_elapsed_ns(), self.stream.member_id.0 == 0);
        let sample = Sample { scheduled_ns, completed_ns, outcome, is_busiest_member };
        recorder.measurements.borrow_mut().record_sample(sample);
    }
}
