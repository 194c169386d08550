//! The task of one writer: connects a `nuvale_flow::Writer` to the callers, the network and the clock.

use std::sync::Arc;
use std::time::Duration;

use nuvale_api::event_loop::{Readiness, Registry};
use nuvale_flow::limits::{BACKGROUND_TIMEOUT, MAX_BACKGROUND_REQUESTS};
use nuvale_flow::{
    CallId, EntryError, QueuedEntry, RefusalReason, Timestamp, Writer, WriterAction, get_queue_cost,
};
use nuvale_types::{Epoch, NodeId, StreamKey};
use tokio::runtime::Handle;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::timeout;

use super::background::Operation;
use super::calls::{CallEvent, Calls};
use super::duplicates::DuplicateCall;
use super::event_loop::{Task, TaskHandle, TaskState};
use super::inbox::{Inbox, Recipient};
use super::keyed_link::KeyedLink;
use super::sealer::StreamSealer;
use super::{Completion, StreamOptions};
use crate::admission::AdmissionVerdict;
use crate::client::Node;
use crate::clock::{convert_to_instant, read_time};
use crate::committed::StreamProof;
use crate::read::{CertificateChoice, PageByteLimit, get_requested_count, is_short_page};
use crate::{AppendError, Client, EntryIdentity, Error, NodeError, Rejection};

/// How often a busy writer looks for a fork that another task has found.
const REFRESH_INTERVAL: Duration = Duration::from_millis(20);
/// The pause before a failed verdict is requested again.
const ADMISSION_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_EPOCH_REQUESTS: usize = 2;
/// After more consecutive short pages than this, a writer that repeats entries leaves its node.
const MAX_SHORT_PAGES: u32 = 8;
/// No hedge competes with a repeat's page that is arriving. So if one takes this part of the timeout, the
/// writer requests the next from another node.
const SLOW_PAGES_PER_TIMEOUT: u32 = 8;

pub(super) struct Driver {
    task: TaskHandle,
    /// Runs the background operations.
    runtime: Handle,
    client: Client,
    stream: StreamKey,
    options: StreamOptions,
    inbox: Arc<Inbox>,
    writer: Writer<Recipient, Arc<StreamProof>>,
    sealer: StreamSealer,
    /// Present in a keyed writer.
    pub keyed_link: Option<KeyedLink>,
    /// Runs from a refusal until the next commit. Its cause holds for the entries up to that deadline.
    refusal_check: Option<Operation<Option<(Error, Timestamp)>>>,
    /// The confirmed cause of the outcomes that are being delivered. The operators can undo it, so it is not kept.
    confirmed_refusal: Option<Error>,
    /// Of the committee that `writer` has.
    epoch: Option<Epoch>,
    admission_check: Option<Operation<Option<(AdmissionVerdict, Timestamp)>>>,
    calls: Calls,
    duplicate_call: Option<DuplicateCall>,
    refresh_time: Timestamp,
    short_page_count: u32,
    page_limit: PageByteLimit,
    certificate_choice: CertificateChoice,
    /// The most informative failure since the last commit, for the error of a timeout.
    last_failure: Option<(NodeId, NodeError)>,
    background: JoinSet<()>,
    /// Outlives the writer, whose caller may open the stream again.
    epoch_refresh: Option<JoinHandle<Result<(), Error>>>,
    arrivals: Vec<QueuedEntry<Recipient>>,
    /// Their entries stay queued.
    expired_recipients: Vec<Recipient>,
    completions: Vec<Completion>,
}

impl Task for Driver {
    fn handle_readiness(&mut self, readiness: Readiness) {
        self.calls.handle_readiness(readiness);
        self.duplicate_call.iter_mut().for_each(|call| call.handle_readiness(readiness));
    }

    /// The task ends once the `StreamWriter` is dropped and every entry has its outcome.
    fn run_turn(&mut self, registry: &Registry) -> TaskState {
        let runtime = self.runtime.clone();
        let _context = runtime.enter();
        // The writer receives every entry that has expired by this time, so their outcomes stay in order.
        let start_time = read_time();
        let (arrival_time, is_closed) = self.inbox.take_entries(&mut self.arrivals);
        if !self.arrivals.is_empty()
            && let Some(head) = self.inbox.take_next_head()
        {
            self.writer.continue_from(head);
            self.certificate_choice = CertificateChoice::Newest;
        }
        self.writer.handle_entries(self.arrivals.drain(..), arrival_time.unwrap_or(start_time));
        if let Some(link) = &mut self.keyed_link {
            if self.inbox.take_origin_request() {
                self.writer.change_origin(start_time);
            }
            if let Some(stream_id) = link.apply_head(&mut self.writer, start_time) {
                self.stream.stream_id = stream_id;
                self.sealer.stream = self.stream;
            }
        }
        self.calls.read_responses();
        while let Some((call_id, node_id, event)) = self.calls.poll_event(registry) {
            match event {
                Ok(event) => self.handle_event(call_id, node_id, event),
                Err(error) => {
                    self.handle_failure(call_id, node_id, error);
                    self.advance(read_time());
                }
            }
        }
        if self.sealer.poll_signature() {
            self.writer.handle_signature();
        }
        if let Some(Some((error, last_deadline))) = Operation::take_result(&mut self.refusal_check)
        {
            self.deliver_outcomes();
            self.confirmed_refusal = Some(error);
            self.writer.fail_entries_until(last_deadline);
            self.deliver_outcomes();
            self.confirmed_refusal = None;
        }
        match Operation::take_result(&mut self.admission_check).flatten() {
            Some((AdmissionVerdict::Rejected(_), deadline)) => {
                self.writer.confirm_rejections(deadline)
            }
            Some((AdmissionVerdict::Repeat { sequence }, _)) => {
                self.writer.record_committed_length(sequence + 1)
            }
            Some((AdmissionVerdict::Admitted | AdmissionVerdict::RepeatedKey, _)) | None => {}
        }
        if self.calls.has_cancelled_operation()
            || self.sealer.has_cancelled_operation()
            || Operation::is_cancelled(&self.admission_check)
            || self.keyed_link.as_ref().is_some_and(KeyedLink::has_cancelled_operation)
        {
            self.fail_all_entries();
            return TaskState::Finished;
        }
        let now = read_time();
        self.advance(now);
        let next_deadline;
        (self.expired_recipients, next_deadline) = self.inbox.take_expired_recipients(start_time);
        self.deliver_outcomes();
        self.duplicate_call
            .iter_mut()
            .for_each(|call| call.exchange_messages(registry, self.task.token));
        if self.inbox.take_epoch_request() {
            self.refresh_epochs();
        }
        if is_closed && !self.writer.is_waiting() {
            return TaskState::Finished;
        }
        self.inbox.publish_backlog(self.writer.get_backlog(now), self.writer.node_id(), now);
        let wake_time =
            if self.calls.has_unread_data() { Some(now) } else { self.writer.get_wake_time() };
        let wake_time = wake_time.into_iter().chain(next_deadline).min();
        TaskState::Waiting(wake_time.map(|time| convert_to_instant(time).into_std()))
    }

    fn handle_panic(&mut self) {
        self.inbox.reject_later_entries();
        self.inbox.remove_callback();
        self.fail_all_entries();
    }
}

impl Driver {
    pub fn new(
        client: Client,
        stream: StreamKey,
        writer: Writer<Recipient, Arc<StreamProof>>,
        inbox: Arc<Inbox>,
        options: StreamOptions,
        task: TaskHandle,
    ) -> Self {
        Self {
            writer,
            keyed_link: None,
            sealer: StreamSealer::new(&client, stream, task.clone()),
            refusal_check: None,
            confirmed_refusal: None,
            epoch: None,
            admission_check: None,
            page_limit: PageByteLimit::new(&client),
            // Only a writer with fixed numbers returns the entries of an earlier process.
            certificate_choice: match options.first_sequence.is_some() {
                true => CertificateChoice::Earliest,
                false => CertificateChoice::Newest,
            },
            client,
            stream,
            options,
            inbox,
            calls: Calls::new(task.clone()),
            task,
            runtime: Handle::current(),
            duplicate_call: None,
            refresh_time: Timestamp::ZERO,
            short_page_count: 0,
            last_failure: None,
            background: JoinSet::new(),
            epoch_refresh: None,
            arrivals: Vec::new(),
            expired_recipients: Vec::new(),
            completions: Vec::new(),
        }
    }

    /// Gives every entry an outcome. Later entries are rejected at once.
    fn fail_all_entries(&mut self) {
        self.inbox.reject_later_entries();
        self.inbox.take_entries(&mut self.arrivals);
        self.writer.handle_entries(self.arrivals.drain(..), read_time());
        self.writer.handle_permanent_error();
        self.deliver_outcomes();
    }

    /// Does everything that is due at `now`.
    fn advance(&mut self, now: Timestamp) {
        if self.writer.is_waiting() && now >= self.refresh_time {
            self.refresh_time = now + REFRESH_INTERVAL;
            if self.client.check_fork().is_err() {
                self.writer.handle_permanent_error();
            }
        }
        // A hedge's copy of a page would delay that page on the client's link. Other writers need only short pages,
        // so a faulty node must not hold them with padding.
        if self.client.is_pinned() || self.inbox.may_repeat_entries() {
            for call_id in self.calls.iter_active_queries(&self.client) {
                self.writer.handle_transfer(call_id);
            }
        }
        if self.epoch != Some(self.client.cluster().get_newest_epoch()) {
            let committee = self.client.cluster().get_committee();
            self.epoch = Some(committee.epoch());
            self.writer.set_committee(committee);
        }
        self.writer.advance(now);
        if let Some(link) = &mut self.keyed_link {
            link.request_head(&self.writer, &self.client, self.stream.member_id, &self.task);
        }
        self.check_admission();
        self.deliver_outcomes();
        while let Some(action) = self.writer.poll_action(now, &mut self.sealer) {
            self.perform_action(action);
        }
    }

    fn perform_action(&mut self, action: WriterAction) {
        match action {
            WriterAction::Open { call_id, node_id } => {
                self.calls.open_call(call_id, node_id, &self.client, self.stream)
            }
            WriterAction::Send { call_id, transmission } => {
                let call = self.calls.get_call(call_id);
                // A keyed writer ignores the receipts of the streams that it has left.
                call.stream = self.stream;
                if let Err(error) = call.send(transmission) {
                    let node_id = call.node.id;
                    self.handle_failure(call_id, node_id, error);
                }
            }
            WriterAction::Query { call_id, query } => {
                let (choice, max_page_bytes) = (self.certificate_choice, self.page_limit.max_bytes);
                self.calls.start_query(call_id, self.stream, query, choice, max_page_bytes)
            }
            WriterAction::Close { call_id } => self.calls.close_call(call_id),
            WriterAction::MeasureRoundTrip { node_id } => {
                self.spawn_request(node_id, Node::measure_round_trip)
            }
            WriterAction::DropConnection { node_id } => {
                self.client.0.connections.discard_connection(node_id)
            }
            WriterAction::Duplicate { node_id, transmission } => {
                if !self.duplicate_call.as_ref().is_some_and(|call| call.is_usable_for(node_id)) {
                    self.duplicate_call = self
                        .client
                        .get_node(node_id)
                        .ok()
                        .map(|node| DuplicateCall::open(node, &self.task));
                }
                if let Some(call) = &mut self.duplicate_call {
                    call.queue_submission(&transmission.submission);
                }
            }
        }
    }

    fn handle_event(&mut self, call_id: CallId, node_id: NodeId, event: CallEvent) {
        match event {
            CallEvent::Opened => self.writer.handle_opened(call_id, read_time()),
            CallEvent::Page(query, page, duration) => {
                let page_bytes = page.iter().map(|entry| get_queue_cost(&entry.payload)).sum();
                self.page_limit.record_page(page_bytes, duration);
                let payload_bytes = page.iter().map(|entry| entry.payload.len()).sum();
                let is_short = (page.len() as u64) < get_requested_count(query)
                    && is_short_page(page.len(), payload_bytes);
                // An empty page or a refusal proves nothing, so neither resets the count.
                if !page.is_empty() {
                    self.short_page_count = if is_short { self.short_page_count + 1 } else { 0 };
                }
                self.writer.handle_page(call_id, query, page, read_time());
                if self.short_page_count > MAX_SHORT_PAGES && !self.client.is_pinned() {
                    self.short_page_count = 0;
                    let error = NodeError::Unavailable("its pages are short".into());
                    self.handle_failure(call_id, node_id, error);
                } else if duration >= self.client.0.options.timeout / SLOW_PAGES_PER_TIMEOUT
                    && node_id == self.writer.node_id()
                    && self.inbox.may_repeat_entries()
                    && !self.client.0.confirmation.lock().has_too_few_nodes()
                {
                    self.writer.change_origin(read_time());
                }
            }
            CallEvent::Response(response) => {
                let refusals = response.refused.iter().map(|(_, refusal)| refusal);
                if let Some(refusal) = refusals.max_by_key(|refusal| refusal.reason.is_permanent())
                {
                    self.last_failure = Some((node_id, NodeError::from_refusal(refusal)));
                    if refusal.reason.is_permanent() {
                        self.check_refusal();
                        self.refresh_epochs();
                    }
                }
                if response.refused.iter().any(|(_, it)| it.reason == RefusalReason::WrongEpoch) {
                    self.fetch_epochs(node_id);
                }
                if !response.appended.is_empty() {
                    self.short_page_count = 0;
                    self.inbox.record_new_entry();
                }
                self.writer.handle_response(call_id, response, read_time());
            }
        }
    }

    fn handle_failure(&mut self, call_id: CallId, node_id: NodeId, error: NodeError) {
        self.client.inspect_failure(node_id, &error);
        match &error {
            NodeError::Refused(_) => self.check_refusal(),
            NodeError::Fork(_) => self.writer.handle_permanent_error(),
            // A proof also fails if the node is on another branch of a fork, which a read detects.
            NodeError::Invalid(_) => self.spawn_request(node_id, |node| async {
                if let Err(error) = node.fetch_newest_certificate().await {
                    tracing::debug!(%error, "a read after an invalid response failed");
                }
                Ok(())
            }),
            _ => {}
        }
        self.writer.handle_failure(call_id, error.to_failure(), read_time());
        self.last_failure = Some((node_id, error));
    }

    /// One node's refusal proves nothing, so this asks a quorum while the writer tries other nodes.
    fn check_refusal(&mut self) {
        if self.refusal_check.is_none()
            && let Some(last_deadline) = self.writer.get_last_deadline()
        {
            let (client, stream) = (self.client.clone(), self.stream);
            let check = async move {
                Some((client.find_permanent_append_error(stream).await?, last_deadline))
            };
            self.refusal_check = Some(Operation::start(&self.task, check));
        }
    }

    /// Starts the verdict on an entry that the known epoch does not admit.
    fn check_admission(&mut self) {
        if self.admission_check.is_some() {
            return;
        }
        let Some(entry) = self.writer.find_inadmissible_entry() else { return };
        let (client, stream) = (self.client.clone(), self.stream);
        let identity = match self.options.first_sequence {
            Some(_) => EntryIdentity::Sequence { stream, first_sequence: entry.sequence },
            None => EntryIdentity::None,
        };
        let check = async move {
            let result = client.decide_admission(identity, &[(0, entry.payload)]).await;
            if result.is_err() {
                tokio::time::sleep(ADMISSION_RETRY_DELAY).await;
            }
            Some((result.ok()?.pop()?, entry.last_deadline))
        };
        self.admission_check = Some(Operation::start(&self.task, check));
    }

    /// Looks for an epoch with other limits, for the sake of later entries.
    fn refresh_epochs(&mut self) {
        if self.epoch_refresh.as_ref().is_none_or(JoinHandle::is_finished) {
            let client = self.client.clone();
            self.epoch_refresh = Some(tokio::spawn(async move { client.refresh_epochs().await }));
        }
    }

    fn fetch_epochs(&mut self, node_id: NodeId) {
        while self.background.try_join_next().is_some() {}
        // Each submission in flight has a refusal, and one request per node suffices.
        if self.background.len() <= MAX_CONCURRENT_EPOCH_REQUESTS {
            self.spawn_request(node_id, Node::fetch_epochs);
        }
    }

    /// Runs a request that no entry waits for, unless too many are in progress.
    fn spawn_request<Attempt: Future<Output = Result<(), NodeError>> + Send + 'static>(
        &mut self,
        node_id: NodeId,
        attempt: impl FnOnce(Node) -> Attempt,
    ) {
        while self.background.try_join_next().is_some() {}
        if self.background.len() < MAX_BACKGROUND_REQUESTS
            && let Ok(node) = self.client.get_node(node_id)
        {
            let (client, request) = (self.client.clone(), attempt(node));
            self.background.spawn(async move {
                let result = timeout(BACKGROUND_TIMEOUT, request).await;
                if let Err(error) = result.unwrap_or(Err(NodeError::Timeout)) {
                    client.record_failure(node_id, &error);
                }
            });
        }
    }

    fn deliver_outcomes(&mut self) {
        let (current_node, mut cause, mut committed_bytes) = (self.writer.node_id(), None, 0);
        let mut get_cause = || {
            let build_cause = || match (self.client.check_fork(), self.last_failure.clone()) {
                (Err(fork), _) => Error::Fork(fork),
                _ if self.inbox.has_task_failed() => Error::Shutdown,
                _ if let Some(error) = &self.confirmed_refusal => error.clone(),
                _ if let Some(error) = self.sealer.find_failure() => error.into(),
                (_, Some((node_id, cause))) => self.client.build_timeout_error(node_id, cause),
                (_, None) => self.client.build_timeout_error(current_node, NodeError::Timeout),
            };
            cause.get_or_insert_with(build_cause).clone()
        };
        if let Some(link) = &mut self.keyed_link {
            committed_bytes = link.deliver_outcomes(&mut self.writer, &mut get_cause);
        }
        for (recipient, result) in self.writer.drain_outcomes() {
            committed_bytes += result.as_ref().map_or(0, |entry| get_queue_cost(&entry.payload));
            let abandoned_leaf_hash = match result {
                Err(EntryError::Withdrawn { leaf_hash, .. }) => leaf_hash,
                _ => None,
            };
            let result = result
                .map(Into::into)
                .map_err(|error| convert_error(error, &self.inbox, &mut get_cause));
            recipient.deliver_outcome(result, abandoned_leaf_hash, &mut self.completions);
        }
        for recipient in self.expired_recipients.drain(..) {
            recipient.deliver_outcome(
                Err(AppendError::Unknown(get_cause())),
                None,
                &mut self.completions,
            );
        }
        if committed_bytes > 0 {
            (self.last_failure, self.refusal_check) = (None, None);
            self.inbox.record_commit(committed_bytes);
        }
        // Also removes them if the callback panics, so that it receives none twice.
        let completions = self.completions.drain(..);
        if let Some(callback) = &self.options.on_completion
            && !completions.as_slice().is_empty()
        {
            callback(completions.as_slice());
        }
    }
}

fn convert_error(
    error: EntryError,
    inbox: &Inbox,
    get_cause: impl FnOnce() -> Error,
) -> AppendError {
    match error {
        EntryError::Unknown | EntryError::Withdrawn { .. } => AppendError::Unknown(get_cause()),
        EntryError::NotSent => inbox.convert_rejection(Rejection::NotSent(get_cause())),
        EntryError::SequenceConflict { sequence, position } => {
            Rejection::SequenceConflict { sequence, position }.into()
        }
        EntryError::Inadmissible(violation) => Rejection::from(violation).into(),
        EntryError::EarlierEntryRejected => Rejection::EarlierEntryRejected.into(),
    }
}
