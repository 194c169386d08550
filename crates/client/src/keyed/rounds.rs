//! The task of a keyed writer. Each round looks up the waiting keys, and appends the absent ones.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;

use nuvale_types::envelope::MAX_LOOKUP_KEYS;
use nuvale_types::{StreamHead, StreamKey};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::lookup::{Lookup, LookupLength};
use super::repeats::resolve_repeats;
use super::request::{KeyedEntry, KeyedRequest, RoundFailure, Stage, convert_unsent_error};
use crate::clock::read_time;
use crate::{AppendError, Client, Error, Rejection, StreamOptions, StreamWriter};

/// What a writer has in flight at most. Nodes charge a member for the bytes of a round that fails.
const MAX_ROUND_BYTES: usize = 4 << 20;
/// After this many failed rounds in a row, a quorum states the head, so that no node can keep it outdated.
const MAX_UNCONFIRMED_CONFLICTS: u32 = 3;
const MIN_YIELD_DURATION: Duration = Duration::from_millis(1);
/// The longest wait for another writer's turn.
const MAX_YIELD_DURATION: Duration = Duration::from_millis(200);

pub(super) struct Rounds {
    client: Client,
    stream: StreamKey,
    waiting: VecDeque<KeyedRequest>,
    /// Opened for the first absent key.
    writer: Option<StreamWriter>,
    /// The stream has at least this length. Absent before the first lookup.
    known_length: Option<u64>,
    conflict_count: u32,
    /// How many committed rounds in a row have followed an entry of another writer.
    shared_turn_count: u64,
    /// Until then, the next round waits for a commit of another writer.
    yield_end: Option<Instant>,
    failure: RoundFailure,
}

impl Rounds {
    pub fn new(client: Client, stream: StreamKey, failure: RoundFailure) -> Self {
        let (waiting, writer, known_length, conflict_count, yield_end) = Default::default();
        Self {
            client,
            stream,
            waiting,
            writer,
            known_length,
            conflict_count,
            shared_turn_count: 0,
            yield_end,
            failure,
        }
    }

    /// Ends once all senders are dropped and every entry has its outcome.
    pub async fn run(mut self, mut requests: mpsc::UnboundedReceiver<KeyedRequest>) {
        loop {
            if self.waiting.is_empty() {
                let Some(request) = requests.recv().await else { return };
                self.waiting.push_back(request);
            }
            if let Some(wait) =
                self.yield_end.take().and_then(|end| end.checked_duration_since(Instant::now()))
            {
                self.client.wait_for_keyed_entry(self.known_length.unwrap_or(0), wait).await;
            }
            self.waiting.extend(std::iter::from_fn(|| requests.try_recv().ok()));
            let round = self.take_round();
            if !round.is_empty() {
                self.run_round(round).await;
            }
        }
    }

    fn take_round(&mut self) -> Vec<KeyedRequest> {
        let (mut round, mut round_bytes, now) = (Vec::new(), 0, read_time());
        while round.len() < MAX_LOOKUP_KEYS
            && round_bytes < MAX_ROUND_BYTES
            && let Some(request) = self.waiting.pop_front()
        {
            if let Some(request) = request.enter_stage(Stage::Waiting, now) {
                round_bytes += request.stored.len();
                round.push(request);
            }
        }
        round
    }

    async fn look_up_round(&self, round: &[KeyedRequest]) -> Result<Lookup, Error> {
        let known_length = self.known_length.unwrap_or(0);
        let length = match self.conflict_count < MAX_UNCONFIRMED_CONFLICTS {
            true => LookupLength::AtLeast(known_length),
            false => LookupLength::Exactly(
                Box::pin(self.client.find_stream_length(self.stream)).await?.max(known_length),
            ),
        };
        self.client.look_up_keys(round.iter().map(|request| request.digest), length).await
    }

    async fn run_round(&mut self, round: Vec<KeyedRequest>) {
        let started_at = Instant::now();
        let Lookup { head, matches } = match self.look_up_round(&round).await {
            Ok(lookup) => lookup,
            Err(error) => return self.fail_requests(round, &error),
        };
        let lookup_duration = started_at.elapsed();
        let has_other_writer = self.conflict_count > 0
            || self.known_length.is_some_and(|length| length < head.next_sequence);
        self.known_length = Some(head.next_sequence);

        let (mut matches, mut digests) = (matches.into_iter().peekable(), HashSet::new());
        let (mut repeats, mut absent, mut duplicates) = (Vec::new(), Vec::new(), Vec::new());
        let now = read_time();
        for (index, request) in (0..).zip(round) {
            match matches.next_if(|it| it.key_index == index) {
                Some(found) => repeats.extend(
                    request.enter_stage(Stage::Repeating, now).map(|it| (found.sequence, it)),
                ),
                None if digests.insert(request.digest) => absent.push(request),
                None => duplicates.push(request),
            }
        }
        if !repeats.is_empty() {
            tokio::spawn(resolve_repeats(self.client.clone(), self.stream, repeats));
        }
        self.requeue_requests(duplicates);
        if absent.is_empty() {
            // Otherwise a writer that only repeats another's keys would ask a quorum for every round.
            self.conflict_count = 0;
        } else if self.append_after(head, absent).await {
            self.shared_turn_count = if has_other_writer { self.shared_turn_count + 1 } else { 0 };
            // Otherwise both writers would sign on the new head, and one of them in vain. A writer that has
            // appeared once may have no further entry, so it gets only the time to submit first.
            let duration = match self.shared_turn_count {
                0 => return,
                1 => MIN_YIELD_DURATION + lookup_duration,
                _ => 2 * started_at.elapsed(),
            };
            self.yield_end = Some(Instant::now() + MAX_YIELD_DURATION.min(duration));
        }
    }

    fn requeue_requests(&mut self, requests: Vec<KeyedRequest>) {
        requests.into_iter().rev().for_each(|request| self.waiting.push_front(request));
    }

    fn fail_requests(&self, requests: impl IntoIterator<Item = KeyedRequest>, error: &Error) {
        *self.failure.lock() = Some(error.clone());
        for request in requests {
            request.send_outcome(Err(convert_unsent_error(error.clone())));
        }
    }

    async fn prepare_writer(
        &mut self,
        head: StreamHead,
        requests: &[KeyedRequest],
    ) -> Result<&StreamWriter, Error> {
        let (client, max_length) = (&self.client, requests.iter().map(|it| it.stored.len()).max());
        Box::pin(
            client
                .fetch_epochs_until(|| max_length <= Some(client.cluster().get_max_entry_bytes())),
        )
        .await?;
        let writer = match self.writer.take() {
            Some(writer) => writer,
            None => {
                let first_sequence = Some(head.next_sequence);
                let options =
                    StreamOptions { first_sequence, accepts_envelopes: true, ..Default::default() };
                Box::pin(client.start_writer(self.stream, head, true, options)).await?
            }
        };
        Ok(self.writer.insert(writer))
    }

    /// The keys of `requests` are distinct, and absent up to `head`. Returns whether an entry has committed.
    async fn append_after(&mut self, head: StreamHead, mut requests: Vec<KeyedRequest>) -> bool {
        let client = self.client.clone();
        let writer = match self.prepare_writer(head, &requests).await {
            Ok(writer) => writer,
            Err(error) => {
                self.fail_requests(requests, &error);
                return false;
            }
        };
        let limit = client.cluster().get_max_entry_bytes();
        for request in requests.extract_if(.., |request| request.stored.len() > limit) {
            let length = request.stored.len();
            request.send_outcome(Err(Rejection::TooLarge { length, limit }.into()));
        }
        let now = read_time();
        let mut requests = Vec::from_iter(
            requests.into_iter().filter_map(|it| it.enter_stage(Stage::Appending, now)),
        );
        // Concurrent callers and requeued entries are slightly out of order.
        requests.sort_by_key(|request| request.deadline);
        let outcomes =
            writer.append_after(head, requests.iter().map(|it| (it.stored.clone(), it.deadline)));
        let (mut retried, mut has_committed) = (Vec::new(), false);
        for (request, outcome) in requests.into_iter().zip(outcomes) {
            match outcome.await {
                Ok(entry) => {
                    (self.known_length, self.conflict_count, has_committed) =
                        (Some(entry.sequence + 1), 0, true);
                    request.send_outcome(Ok(KeyedEntry { entry, is_repeat: false }));
                }
                Err(AppendError::Rejected(Rejection::SequenceConflict { sequence, .. })) => {
                    (self.known_length, self.conflict_count) =
                        (Some(sequence + 1), self.conflict_count + 1);
                    retried.extend(request.enter_stage(Stage::Waiting, read_time()));
                }
                Err(AppendError::Rejected(Rejection::EarlierEntryRejected)) => {
                    retried.extend(request.enter_stage(Stage::Waiting, read_time()))
                }
                Err(AppendError::Rejected(Rejection::NotSent(error))) => {
                    self.fail_requests([request], &error)
                }
                Err(error) => request.send_outcome(Err(error)),
            }
        }
        self.failure.lock().take_if(|_| has_committed);
        self.requeue_requests(retried);
        has_committed
    }
}
