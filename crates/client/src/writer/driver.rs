//! The task of one writer: connects its machine to the callers, the network and the clock.

mod routing;

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use nuvale_api::proto;
use nuvale_types::{NodeId, Salt, StreamHead, StreamKey};
use tokio::task::JoinSet;
use tokio::time::{sleep_until, timeout};

use super::call::{Answers, Call};
use super::failover::FailoverTimers;
use super::inbox::{Backlog, Inbox, Recipient};
use super::machine::{Machine, QueuedEntry, Signer};
use super::pacing::Pacing;
use crate::read_stream::StreamQuery;
use crate::retry::Rotation;
use crate::{Client, CommittedEntry, Completion, NodeError, StreamOptions};

/// The limit for a request that the silence timeout does not cover.
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(2);

type Request<T> = Option<BoxFuture<'static, T>>;

enum Event {
    Input,
    Timer,
    Opened(Result<Call, NodeError>),
    Returned(Option<Call>),
    Response(Result<proto::AppendResponse, NodeError>),
    Page(StreamQuery, Result<Vec<CommittedEntry>, NodeError>),
}

pub(super) struct Driver {
    client: Client,
    stream: StreamKey,
    options: StreamOptions,
    inbox: Arc<Inbox>,
    machine: Machine<Recipient>,
    rotation: Rotation,
    timers: FailoverTimers,
    /// The node of `call` or `opening`, and since when. With neither, the node that was last used.
    node_id: NodeId,
    node_start: Instant,
    call: Option<Call>,
    opening: Request<Result<Call, NodeError>>,
    /// Opens a call to the preferred node while `call` still carries the submissions.
    returning: Request<Option<Call>>,
    query: Request<(StreamQuery, Result<Vec<CommittedEntry>, NodeError>)>,
    /// When `opening` may start.
    reconnect_time: Instant,
    health_check_time: Instant,
    /// The most informative failure since the last commit, for the error of a timeout.
    last_failure: Option<(NodeId, NodeError)>,
    background: JoinSet<Option<()>>,
    arrivals: Vec<QueuedEntry<Recipient>>,
    completions: Vec<Completion>,
}

impl Driver {
    pub fn new(
        client: Client,
        stream: StreamKey,
        head: StreamHead,
        inbox: Arc<Inbox>,
        options: StreamOptions,
    ) -> Self {
        let now = Instant::now();
        let signer = Signer {
            ledger_id: client.cluster().ledger_id(),
            stream,
            key: client.0.key.clone(),
            salt_seed: Salt(nuvale_types::generate_random_bytes()),
        };
        let pacing = Pacing::new(options.min_group_interval, now);
        let timers =
            FailoverTimers::new(client.cluster().get_committee().quorums().node_count, now);
        let rotation = Rotation::new(&client, stream.stream_id);
        Self {
            machine: Machine::new(signer, head, options.first_sequence.is_some(), pacing),
            node_id: rotation.get_preferred_node(&client),
            client,
            stream,
            options,
            inbox,
            rotation,
            timers,
            node_start: now,
            call: None,
            opening: None,
            returning: None,
            query: None,
            reconnect_time: now,
            health_check_time: now,
            last_failure: None,
            background: JoinSet::new(),
            arrivals: Vec::new(),
            completions: Vec::new(),
        }
    }

    /// Runs until the writer is dropped and every entry has its outcome.
    pub async fn run(mut self) {
        self.open_call(Instant::now());
        let mut timer = std::pin::pin!(sleep_until(Instant::now().into()));
        loop {
            let is_closed = self.inbox.take_entries(&mut self.arrivals);
            let now = Instant::now();
            self.machine.push_entries(self.arrivals.drain(..), now);
            self.advance(now);
            if is_closed && !self.is_waiting() {
                return;
            }
            let wake_time = self.prepare_sleep(now);
            // A timer that fires early costs one idle iteration, and each reset takes a lock.
            if let Some(time) = wake_time
                && (timer.is_elapsed() || time < timer.deadline().into_std())
            {
                timer.as_mut().reset(time.into());
            }
            let event = tokio::select! {
                biased;
                response = receive_response(&mut self.call) => Event::Response(response),
                (query, result) = complete_request(&mut self.query) => Event::Page(query, result),
                result = complete_request(&mut self.opening) => Event::Opened(result),
                call = complete_request(&mut self.returning) => Event::Returned(call),
                () = self.inbox.wait_for_input() => Event::Input,
                () = &mut timer, if wake_time.is_some() => Event::Timer,
            };
            if let Err(error) = self.handle_event(event).await {
                self.handle_failure(error, Instant::now());
            }
        }
    }

    fn is_waiting(&self) -> bool {
        self.machine.get_deadline().is_some()
    }

    /// Does everything that is due at `now`.
    fn advance(&mut self, now: Instant) {
        if self.machine.get_deadline().is_some_and(|deadline| deadline <= now) {
            let (node_id, cause) =
                self.last_failure.clone().unwrap_or((self.node_id, NodeError::Timeout));
            self.machine.handle_timeout(now, &self.client.build_timeout_error(node_id, cause));
        }
        if self.is_waiting() && now >= self.health_check_time {
            self.check_health(now);
        }
        self.deliver_outcomes();
        self.timers.set_waiting(self.is_waiting(), now);
        if self.get_silence_deadline().is_some_and(|deadline| deadline <= now) {
            self.handle_silence(now);
        }
        if let Err(error) = self.send_requests(now) {
            self.handle_failure(error, now);
        }
        if self.needs_call() && now >= self.reconnect_time {
            self.open_call(now);
        }
        self.timers.set_waiting(self.is_waiting(), now);
    }

    fn send_requests(&mut self, now: Instant) -> Result<(), NodeError> {
        if let Some(call) = &self.call
            && self.query.is_none()
            && let Some(query) = self.machine.get_query(now)
        {
            let request = call.node.clone().read_stream(self.stream, query);
            self.query = Some(Box::pin(async move { (query, request.await) }));
        }
        while let Some(call) = &mut self.call
            && let Some(transmission) = self.machine.poll_transmission(now)
        {
            let fraction = self.options.duplicate_fraction;
            let is_duplicated =
                fraction > 0.0 && !transmission.is_resend && rand::random::<f64>() < fraction;
            let duplicate = is_duplicated.then(|| transmission.clone());
            call.send(transmission, now)?;
            if let Some(duplicate) = duplicate {
                self.spawn_duplicate(duplicate);
            }
        }
        Ok(())
    }

    /// Publishes the backlog, and returns when the task must run again without any input.
    fn prepare_sleep(&mut self, now: Instant) -> Option<Instant> {
        let can_send = self.call.is_some() && self.query.is_none();
        let send_time = self.machine.get_wake_time().filter(|_| can_send);
        let backlog = Backlog {
            queued_bytes: self.machine.queued_bytes(),
            overload_limit: self.machine.pacing.get_overload_limit(now),
            // Arrivals clock a busy writer, because timers tick only once per millisecond.
            wake_time: if self.machine.has_unsigned_entries() { send_time } else { Some(now) },
        };
        self.inbox.publish_backlog(backlog, now);
        let reconnect_time = self.needs_call().then_some(self.reconnect_time);
        let times =
            [send_time, reconnect_time, self.get_silence_deadline(), self.machine.get_deadline()];
        times.into_iter().flatten().min()
    }

    async fn handle_event(&mut self, event: Event) -> Result<(), NodeError> {
        match event {
            Event::Input | Event::Timer | Event::Returned(None) => {}
            Event::Opened(result) => self.adopt_call(result?),
            Event::Returned(Some(call)) => {
                self.timers.start_trial(self.machine.pacing.latency(), Instant::now());
                self.adopt_call(call);
            }
            Event::Response(response) => {
                let call = self.call.as_mut().expect("a response comes from the call");
                // Verification waits for the node if it needs epoch proofs.
                let answers = timeout(BACKGROUND_TIMEOUT, call.verify(response?)).await;
                self.handle_answers(answers.map_err(|_| NodeError::Timeout)??)?;
            }
            Event::Page(query, result) => self.machine.handle_page(query, result?),
        }
        Ok(())
    }

    fn handle_answers(&mut self, answers: Answers) -> Result<(), NodeError> {
        use proto::RefusalReason::{Invalid, TooManyStreams};
        let now = Instant::now();
        for (transmission, first_position, proof) in answers.appended {
            self.machine.handle_appended(&transmission.submission, first_position, proof);
        }
        for (transmission, refusal) in answers.refused {
            let reason = refusal.reason();
            let detail = NodeError::sanitize_detail(&refusal.detail);
            let description = format!("{} ({detail})", reason.as_str_name());
            if matches!(reason, Invalid | TooManyStreams) {
                return Err(NodeError::Refused(description));
            }
            self.last_failure = Some((self.node_id, NodeError::Unavailable(description)));
            let retry_after = Duration::from_millis(refusal.retry_after_ms.into());
            self.machine.handle_refusal(&transmission, reason, retry_after, now);
        }
        if let Some(latency) = answers.latency {
            self.handle_latency(latency, now);
        }
        Ok(())
    }

    fn deliver_outcomes(&mut self) {
        if self.machine.outcomes.iter().any(|(_, result)| result.is_ok()) {
            self.timers.record_commit();
            self.rotation.record_success();
            self.last_failure = None;
        }
        for (recipient, result) in self.machine.outcomes.drain(..) {
            match recipient {
                Recipient::Future(sender) => drop(sender.send(result)),
                Recipient::Callback(tag) => self.completions.push(Completion { tag, result }),
            }
        }
        if let Some(callback) = &self.options.on_completion
            && !self.completions.is_empty()
        {
            callback(&self.completions);
        }
        self.completions.clear();
    }
}

async fn receive_response(call: &mut Option<Call>) -> Result<proto::AppendResponse, NodeError> {
    match call {
        Some(call) => call.receive().await,
        None => pending().await,
    }
}

/// Waits for the request and clears it, or waits forever if there is none. Cancel safe.
async fn complete_request<T>(request: &mut Request<T>) -> T {
    let Some(future) = request else { return pending().await };
    let output = future.await;
    *request = None;
    output
}
