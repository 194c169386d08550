//! The task of a keyed writer. Each round looks up the waiting keys, and appends the absent ones.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashSet;
use nuvale_flow::Timestamp;
use nuvale_types::{StreamHead, StreamKey};
use tokio::sync::{RwLock, mpsc};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::lookup::{Lookup, LookupLength};
use super::pipeline::Pipeline;
use super::recent_keys::RecentKeys;
use super::repeats::resolve_repeats;
use super::request::{KeyedRequest, RoundFailure, Stage};
use super::turns::{MAX_YIELD_DURATION, Turns};
use crate::admission::AdmissionVerdict;
use crate::clock::read_time;
use crate::keyed::outcome::KeyedEntry;
use crate::{
    AppendError, Client, CommittedEntry, EntryIdentity, Error, Rejection, StreamOptions,
    StreamWriter,
};

/// While rounds are in flight, the next starts after at most this long. Each costs `max_faulty + 1` requests.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(24);
/// It starts earlier once about this many entries have arrived.
const FULL_ROUND_LENGTH: u32 = 64;
/// Between the lookups of a list whose new entries wait for the outcome of a repeat.
const LIST_RETRY_DELAY: Duration = Duration::from_millis(5);

type Requests = mpsc::UnboundedReceiver<KeyedRequest>;

pub struct Rounds {
    client: Client,
    stream: StreamKey,
    waiting: VecDeque<KeyedRequest>,
    /// Whether the last round has reached a limit.
    has_backlog: bool,
    /// Whether the requests are of a list, whose rounds do not overlap.
    is_list: bool,
    /// They have failed because of another entry, and precede `waiting` once the pipeline is empty.
    retried: Vec<KeyedRequest>,
    pipeline: Pipeline,
    /// Each task that compares repeats of a list has a read guard.
    comparison_lock: Arc<RwLock<()>>,
    recent_keys: RecentKeys,
    turns: Turns,
    /// Opened for the first absent key.
    writer: Option<StreamWriter>,
    /// The stream has at least this length, which covers every receipt. Absent before the first lookup.
    known_length: Option<u64>,
    /// Of the newest entry in the pipeline.
    last_deadline: Timestamp,
    last_round_time: Instant,
    next_round_time: Instant,
    failure: RoundFailure,
}

impl Rounds {
    pub fn new(client: Client, stream: StreamKey, failure: RoundFailure) -> Self {
        let (waiting, retried, pipeline, turns, writer, known_length) = Default::default();
        Self {
            client,
            stream,
            waiting,
            has_backlog: false,
            is_list: false,
            retried,
            pipeline,
            comparison_lock: Arc::default(),
            recent_keys: RecentKeys::default(),
            turns,
            writer,
            known_length,
            last_deadline: Timestamp::ZERO,
            last_round_time: Instant::now(),
            next_round_time: Instant::now(),
            failure,
        }
    }

    /// Returns `None` once all senders are dropped and every entry has its outcome. Once the client knows the
    /// activation of format version 3, it returns the entries without an outcome.
    pub async fn run(mut self, requests: &mut Requests) -> Option<Vec<KeyedRequest>> {
        loop {
            if self.is_superseded() {
                while let Some((request, outcome)) = self.pipeline.take_outcome().await {
                    self.handle_outcome(request, outcome);
                }
                // The next writer cannot hold a list's entries until those outcomes.
                drop(self.comparison_lock.write().await);
                return Some(self.retried.into_iter().chain(self.waiting).collect());
            }
            self.wait_for_overlap_or_outcomes(requests).await;
            if self.pipeline.is_empty() {
                if std::mem::take(&mut self.pipeline.must_drain)
                    || !self.turns.allows_overlap(self.has_backlog)
                {
                    self.recent_keys.clear();
                }
                let length = self.known_length.unwrap_or(0);
                if self.turns.take_owed_turn() {
                    // No faulty node can end this wait early.
                    let lookup =
                        self.client.look_up_keys([].into_iter(), LookupLength::AtLeast(length + 1));
                    timeout(MAX_YIELD_DURATION, Box::pin(lookup)).await.ok();
                }
                let retried = std::mem::take(&mut self.retried);
                self.requeue_requests(retried);
                if self.waiting.is_empty() {
                    self.waiting.push_back(requests.recv().await?);
                }
                if let Some(wait) = self.turns.take_yield_duration() {
                    self.recent_keys.clear();
                    Box::pin(self.client.wait_for_keyed_entry(length, wait)).await;
                }
            }
            self.waiting.extend(std::iter::from_fn(|| requests.try_recv().ok()));
            if self.is_superseded() {
                continue;
            }
            let round = self.take_round();
            self.schedule_next_round(round.len());
            if !round.is_empty() {
                self.run_round(round).await;
            }
        }
    }

    fn is_superseded(&self) -> bool {
        self.client.cluster().get_committee().find_keyed_streams().is_some()
    }

    /// Returns once the pipeline is empty, or a round is due that may follow those in it.
    async fn wait_for_overlap_or_outcomes(&mut self, requests: &mut Requests) {
        let mut timer = pin!(sleep_until(self.next_round_time));
        while !self.pipeline.is_empty() {
            let may_overlap = !self.is_list
                && self.pipeline.accepts_round()
                && self.turns.allows_overlap(self.has_backlog);
            let has_waiting = !self.waiting.is_empty();
            tokio::select! {
                biased;
                Some((request, outcome)) = self.pipeline.take_outcome() => {
                    self.handle_outcome(request, outcome)
                }
                Some(request) = requests.recv(), if may_overlap && !has_waiting => {
                    self.waiting.push_back(request)
                }
                () = &mut timer, if may_overlap && has_waiting => return,
            }
        }
    }

    fn schedule_next_round(&mut self, round_length: usize) {
        let now = Instant::now();
        let fill_duration =
            ((now - self.last_round_time) * FULL_ROUND_LENGTH).checked_div(round_length as u32);
        self.next_round_time = now + MAX_ROUND_INTERVAL.min(fill_duration.unwrap_or(Duration::MAX));
        if self.has_backlog {
            self.next_round_time = now;
        }
        self.last_round_time = now;
    }

    /// No key of the result is recent, or in the pipeline. The latter waits for that entry's outcome.
    fn take_round(&mut self) -> Vec<KeyedRequest> {
        let (mut round, mut deferred) = (Vec::with_capacity(self.waiting.len()), Vec::new());
        let (mut round_bytes, mut repeats, now) = (0, Vec::new(), read_time());
        self.recent_keys.remove_old_keys(Instant::now());
        self.is_list = self.waiting.front().is_some_and(|it| it.list_entry.is_some());
        if self.is_list {
            self.waiting.make_contiguous().sort_by_key(KeyedRequest::find_list_index);
        }
        while round.len() < self.turns.get_max_round_length()
            && round_bytes < self.pipeline.get_free_bytes()
            && let Some(request) = self.waiting.pop_front()
        {
            match request.enter_stage(Stage::Waiting, now) {
                Some(request) if self.pipeline.has_key(&request.digest) => deferred.push(request),
                Some(request)
                    if let Some(sequence) = self.recent_keys.find_sequence(&request.digest) =>
                {
                    repeats.push((sequence, request))
                }
                Some(request) => {
                    round_bytes += request.stored.len();
                    round.push(request);
                }
                None => {}
            }
        }
        self.has_backlog = !self.waiting.is_empty();
        self.requeue_requests(deferred);
        self.spawn_repeats(repeats);
        round
    }

    /// Each request has the sequence number of its key.
    fn spawn_repeats(&self, repeats: Vec<(u64, KeyedRequest)>) {
        if let Some((_, first)) = repeats.first() {
            let lock = first.list_entry.as_ref().map(|_| self.comparison_lock.clone());
            let guard = lock.map(|it| it.try_read_owned().expect("only this task writes"));
            let now = read_time();
            let repeats = repeats.into_iter().filter_map(|(sequence, request)| {
                Some((sequence, request.enter_stage(Stage::Repeating, now)?))
            });
            let comparison = resolve_repeats(self.client.clone(), self.stream, repeats.collect());
            tokio::spawn(async move {
                comparison.await;
                drop(guard);
            });
        }
    }

    /// Handles the pipeline's outcomes in the meantime.
    async fn look_up_round(
        &mut self,
        round: &[KeyedRequest],
        own_start: Option<u64>,
    ) -> Result<Lookup, Error> {
        let (client, stream) = (self.client.clone(), self.stream);
        let known_length = self.known_length.unwrap_or(0);
        let age = (read_time() + client.0.options.timeout).saturating_sub(round[0].deadline);
        let turn_request_id = self.turns.request_turn_if_starved(age);
        let mut lookup = pin!(async {
            let length = match (own_start, turn_request_id) {
                (Some(length), _) => LookupLength::AnyFrom(length),
                (None, None) => LookupLength::AtLeast(known_length),
                // A quorum states the head, so that no node can keep it outdated.
                (None, Some(request_id)) => {
                    client.request_turn(request_id);
                    let length = Box::pin(client.find_stream_length(stream)).await?;
                    LookupLength::Exactly(length.max(known_length))
                }
            };
            client.look_up_keys(round.iter().map(|request| request.digest), length).await
        });
        loop {
            tokio::select! {
                biased;
                Some((request, outcome)) = self.pipeline.take_outcome() => {
                    self.handle_outcome(request, outcome)
                }
                result = &mut lookup => return result,
            }
        }
    }

    async fn run_round(&mut self, round: Vec<KeyedRequest>) {
        // The writer knows every key from this length on, so the round needs no head to follow them.
        let own_start = self.recent_keys.find_first_sequence();
        let own_start = own_start.or(self.known_length.filter(|_| !self.pipeline.is_empty()));
        let started_at = Instant::now();
        let lookup = match self.look_up_round(&round, own_start).await {
            // A later use of a key may be on another stream.
            _ if self.is_superseded() => return self.requeue_requests(round),
            Ok(lookup) => lookup,
            Err(error) => return self.fail_requests(round, &error),
        };
        *self.failure.lock() = None;
        self.turns.record_turn_requests(&lookup.turn_request_ids);
        let head = own_start.is_none().then_some(lookup.answer.head);
        let own_end = self.known_length.map(|length| length + self.pipeline.count_entries());
        let is_stream_longer = own_end.is_some_and(|end| end < lookup.answer.head.next_sequence);
        self.pipeline.must_drain |= is_stream_longer && head.is_none();
        self.known_length = head.map(|head| head.next_sequence).or(self.known_length);

        let absent = self.remove_known_keys(round, &lookup);
        if self.pipeline.must_drain {
            self.requeue_requests(absent);
        } else if absent.is_empty() {
            self.turns.record_round_of_repeats();
        } else {
            self.turns.record_round(is_stream_longer, started_at);
            self.append_round(head, absent).await;
        }
    }

    /// Resolves the repeats of `round`, and requeues each later request for one key. Returns the others.
    fn remove_known_keys(
        &mut self,
        round: Vec<KeyedRequest>,
        lookup: &Lookup,
    ) -> Vec<KeyedRequest> {
        let mut matches = lookup.answer.matches.iter().peekable();
        let (mut absent, mut digests) = (Vec::with_capacity(round.len()), HashSet::default());
        let (mut repeats, mut duplicates) = (Vec::new(), Vec::new());
        digests.reserve(round.len());
        for (index, request) in (0..).zip(round) {
            match matches.next_if(|it| it.key_index == index) {
                Some(found) => repeats.push((found.sequence, request)),
                None if digests.insert(request.digest) => absent.push(request),
                None => duplicates.push(request),
            }
        }
        self.turns.record_repeats(repeats.len());
        self.spawn_repeats(repeats);
        self.requeue_requests(duplicates);
        absent
    }

    fn requeue_requests(&mut self, requests: Vec<KeyedRequest>) {
        requests.into_iter().rev().for_each(|request| self.waiting.push_front(request));
    }

    fn fail_requests(&self, requests: impl IntoIterator<Item = KeyedRequest>, error: &Error) {
        *self.failure.lock() = Some(error.clone());
        for request in requests {
            let rejection = Rejection::NotSent(error.clone());
            request.send_outcome(Err(AppendError::from_possible_repeat(rejection)));
        }
    }

    async fn prepare_writer(&mut self, head: StreamHead) -> Result<(), Error> {
        let client = &self.client;
        if self.writer.is_none() {
            let first_sequence = Some(head.next_sequence);
            let options =
                StreamOptions { first_sequence, accepts_envelopes: true, ..Default::default() };
            self.writer =
                Some(Box::pin(client.start_writer(self.stream, head, true, options)).await?);
        }
        Ok(())
    }

    /// Ends the requests that the current epoch does not admit, and returns the others.
    async fn resolve_inadmissible_requests(
        &mut self,
        requests: Vec<KeyedRequest>,
    ) -> Vec<KeyedRequest> {
        let entries = Vec::from_iter((0..).zip(requests.iter().map(|it| it.stored.clone())));
        let verdicts = match self.client.decide_admission(EntryIdentity::Key, &entries).await {
            Ok(verdicts) => verdicts,
            Err(error) => {
                self.fail_requests(requests, &error);
                return Vec::new();
            }
        };
        let (mut admitted, mut repeats) = (Vec::new(), Vec::new());
        for (request, verdict) in requests.into_iter().zip(verdicts) {
            match verdict {
                AdmissionVerdict::Admitted => admitted.push(request),
                AdmissionVerdict::Repeat { sequence } => repeats.push((sequence, request)),
                AdmissionVerdict::RepeatedKey => self.retried.push(request),
                AdmissionVerdict::Rejected(violation) => {
                    request.send_outcome(Err(Rejection::from(violation).into()))
                }
            }
        }
        self.spawn_repeats(repeats);
        admitted
    }

    /// The keys of `requests` are distinct. They are absent up to `head`, or else up to the end of the pipeline.
    async fn append_round(&mut self, head: Option<StreamHead>, mut requests: Vec<KeyedRequest>) {
        let committee = self.client.cluster().get_committee();
        let has_violation = |it: &mut KeyedRequest| committee.check_admission(&it.stored).is_err();
        let inadmissible = Vec::from_iter(requests.extract_if(.., has_violation));
        match head {
            _ if inadmissible.is_empty() => {}
            Some(_) => {
                requests.extend(Box::pin(self.resolve_inadmissible_requests(inadmissible)).await)
            }
            // The verdict would delay the pipeline's outcomes.
            None => {
                self.pipeline.must_drain = true;
                self.retried.extend(inadmissible);
            }
        }
        if let Some(head) = head
            && let Err(error) = self.prepare_writer(head).await
        {
            return self.fail_requests(requests, &error);
        }
        let now = read_time();
        let mut requests = Vec::from_iter(
            requests.into_iter().filter_map(|it| it.enter_stage(Stage::Appending, now)),
        );
        // Concurrent callers and requeued entries are slightly out of order.
        requests.sort_by_key(|request| (request.find_list_index(), request.deadline));
        let mut max_deadline = Timestamp::MAX;
        if self.is_list {
            self.retain_signable_requests(&mut requests);
            // An entry that expired in the writer before its successors would leave a gap.
            match requests.first() {
                Some(first) => max_deadline = first.deadline,
                None => return sleep(LIST_RETRY_DELAY).await,
            }
        }
        let min_deadline = if head.is_some() { Timestamp::ZERO } else { self.last_deadline };
        let get_deadline = |it: &KeyedRequest| it.deadline.min(max_deadline).max(min_deadline);
        self.last_deadline = requests.last().map_or(min_deadline, get_deadline);
        let entries = requests.iter().map(|it| (it.stored.clone(), get_deadline(it)));
        let writer = self.writer.as_ref().expect("the first round has a head");
        let outcomes = writer.append_after(head, entries);
        self.pipeline.push_round(requests, outcomes);
    }

    /// Requeues the entries of a list that follow an undecided one, and ends those that follow a failed one.
    fn retain_signable_requests(&mut self, requests: &mut Vec<KeyedRequest>) {
        let Some(first) = requests.first().and_then(|it| it.list_entry.as_ref()) else { return };
        let indexes = requests.iter().filter_map(KeyedRequest::find_list_index);
        let (signable_count, failed_index) = first.order.find_signable_prefix(indexes);
        for request in requests.split_off(signable_count) {
            match request.find_list_index() > Some(failed_index) {
                true => request.send_outcome(Err(Rejection::EarlierEntryRejected.into())),
                false => self.waiting.extend(request.enter_stage(Stage::Waiting, read_time())),
            }
        }
    }

    fn handle_outcome(
        &mut self,
        request: KeyedRequest,
        outcome: Result<CommittedEntry, AppendError>,
    ) {
        match outcome {
            Ok(entry) => {
                self.known_length = Some(entry.sequence + 1);
                self.recent_keys.push_key(request.digest, entry.sequence, self.last_round_time);
                self.turns.record_commit();
                request.send_outcome(Ok(KeyedEntry { entry, is_repeat: false }));
            }
            Err(AppendError::Rejected(Rejection::SequenceConflict { sequence, .. })) => {
                self.known_length = Some(sequence + 1);
                self.turns.record_conflict();
                self.retried.extend(request.enter_stage(Stage::Waiting, read_time()));
            }
            // The writer has learned an epoch since `append_round`, which gives the verdict.
            Err(AppendError::Rejected(
                Rejection::EarlierEntryRejected
                | Rejection::TooLarge { .. }
                | Rejection::InvalidEnvelope(_),
            )) => self.retried.extend(request.enter_stage(Stage::Waiting, read_time())),
            // It has given up a submission that the new epoch does not admit, and the entries after that.
            Err(
                AppendError::Unknown(Error::Timeout { .. })
                | AppendError::Rejected(Rejection::NotSent(Error::Timeout { .. })),
            ) if read_time() < request.deadline => {
                self.retried.extend(request.enter_stage(Stage::Waiting, read_time()))
            }
            Err(AppendError::Rejected(Rejection::NotSent(error))) => {
                self.fail_requests([request], &error)
            }
            Err(error) => request.send_outcome(Err(error)),
        }
    }
}
