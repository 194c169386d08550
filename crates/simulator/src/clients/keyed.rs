//! Members that append with idempotency keys through the production queue and writer (I1, I5).
//!
//! A host answers reads from the checker's ledger, up to its own committed size, so no key index runs here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nuvale_consensus::Timestamp;
use nuvale_flow::{
    ClusterHealth, HeadRequest, KeyAction, KeyAnswer, KeyError, KeyQueue, KeyTally, KeyUse,
    KeyedCommit, LookupKind, OriginalAge, Router, Writer, get_min_read_size,
};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::fixtures::encode_keyed_entry;
use nuvale_types::{Committee, NodeId, Position, StreamHead, StreamId, StreamKey, Submission};

use super::Client;
use crate::{Defect, Simulation, Violation};

const WRITERS_PER_MEMBER: usize = 3;
/// A keyed client's ID is a stream that no other client has, from this one on.
const FIRST_CLIENT_ID: u32 = 1 << 20;
/// Beyond the end of any run.
const DEADLINE: Timestamp = Duration::from_secs(3600);

/// What a keyed client has besides its writer.
pub(super) struct KeyedState {
    /// A request's recipient is its key and its stored bytes.
    queue: KeyQueue<(KeyDigest, Bytes), ()>,
    /// The writer's current stream.
    pub stream: StreamKey,
    /// That of the newest epoch that the client has learned.
    committee: Arc<Committee>,
    pub has_wrong_epoch: bool,
    /// Covers the client's receipts.
    known_size: u64,
    lookups: BTreeMap<u64, Lookup>,
    is_searching_head: bool,
    /// By time, then order of scheduling.
    events: BTreeMap<(Timestamp, u64), KeyedEvent>,
    event_count: u64,
}

struct Lookup {
    tally: KeyTally,
    digests: Vec<KeyDigest>,
    min_size: u64,
    /// The voters that have neither answered nor failed.
    awaited_count: usize,
}

#[derive(Debug)]
enum KeyedEvent {
    /// The request reaches a node.
    Ask {
        lookup_id: u64,
        node_id: NodeId,
    },
    Answer {
        lookup_id: u64,
        node_id: NodeId,
        answer: Option<KeyAnswer>,
    },
    Head(HeadRequest),
    Original(KeyUse),
}

impl KeyedState {
    pub fn get_wake_time(&self) -> Option<Timestamp> {
        let event_time = self.events.first_key_value().map(|((time, _), _)| *time);
        event_time.into_iter().chain(self.queue.get_wake_time()).min()
    }
}

impl Simulation {
    /// Gives a few keys to a random keyed writer. Some have other bytes than the same key has elsewhere.
    pub(crate) fn submit_random_keys(&mut self) {
        let committee = self.environment.checker.get_newest_committee().clone();
        let Some(keyed_streams) = committee.find_keyed_streams() else { return };
        let ((member_id, keys), now) = (self.draw_keys(4), self.environment.now);
        let random = &mut self.environment.random;
        let index = random.draw_index(0..WRITERS_PER_MEMBER) as u32;
        let id = StreamKey { member_id, stream_id: StreamId(FIRST_CLIENT_ID + index) };
        let client = self.clients.by_stream.entry(id).or_insert_with(|| {
            let health = ClusterHealth::new(committee.clone());
            let router = Router::new(health.clone(), None, None);
            let [writer_seed, queue_seed] =
                [(); 2].map(|()| u64::from_le_bytes(random.draw_bytes()));
            // Few seeds, so that writers often start on one stream.
            let writer =
                Writer::for_keyed_streams(router, member_id, keyed_streams, writer_seed % 4, now);
            let keyed = KeyedState {
                queue: KeyQueue::new(queue_seed, now),
                stream: id,
                committee: committee.clone(),
                has_wrong_epoch: false,
                known_size: 0,
                lookups: BTreeMap::new(),
                is_searching_head: false,
                events: BTreeMap::new(),
                event_count: 0,
            };
            Client { keyed: Some(keyed), ..Client::new(writer, health) }
        });
        let queue = &mut client.keyed.as_mut().expect("the client is keyed").queue;
        for key in keys {
            let suffix: &[u8] = if random.draw_bool(0.1) { b" with other bytes" } else { b"" };
            let stored = Bytes::from([&encode_keyed_entry(&committee, &key), suffix].concat());
            let digest = KeyDigest::compute(member_id, &key);
            queue.push_request(digest, stored.clone(), DEADLINE, (digest, stored), now);
            client.submitted_count += 1;
        }
        client.step_time = Some(now);
    }

    fn get_keyed_state(&mut self, id: StreamKey) -> &mut KeyedState {
        self.clients.get_client(id).keyed.as_mut().expect("the client is keyed")
    }

    /// The event takes one network delay, or rarely long enough for a read version to expire.
    fn schedule_keyed_event(&mut self, id: StreamKey, event: KeyedEvent) {
        let (random, scenario) = (&mut self.environment.random, &self.environment.scenario);
        let time = self.environment.now
            + match scenario.fault_count > 0 && random.draw_bool(0.05) {
                true => random.draw_duration(2000..300_000),
                false => random.draw_jitter(scenario.network_delay),
            };
        let keyed = self.get_keyed_state(id);
        keyed.event_count += 1;
        keyed.events.insert((time, keyed.event_count), event);
    }

    /// The replies to the writer's calls have been handled.
    pub(super) fn run_keyed_client(&mut self, id: StreamKey) -> Result<(), Violation> {
        let now = self.environment.now;
        // A client learns an epoch from a refusal, or a few steps late.
        if std::mem::take(&mut self.get_keyed_state(id).has_wrong_epoch)
            || self.environment.random.draw_bool(0.1)
        {
            self.learn_newest_epoch(id);
        }
        while let Some(entry) =
            self.get_keyed_state(id).events.first_entry().filter(|entry| entry.key().0 <= now)
        {
            let event = entry.remove();
            tracing::trace!(client = ?id, time = ?now, ?event);
            self.handle_keyed_event(id, event);
        }
        while let Some(action) = self.get_keyed_state(id).queue.poll_action(now) {
            self.perform_key_action(id, action);
        }
        self.advance_writer(id);
        let Client { writer, keyed, sealed, committed_count, .. } = self.clients.get_client(id);
        let keyed = keyed.as_mut().expect("the client is keyed");
        for (request_id, outcome) in writer.drain_outcomes() {
            if let Err(nuvale_flow::EntryError::Withdrawn { cause, .. }) = outcome {
                self.environment.coverage.record_event(format!("keys: withdrawn for a {cause:?}"));
            }
            keyed.queue.handle_append_outcome(request_id, outcome);
        }
        keyed.queue.set_group_interval(writer.get_group_interval());
        let checker = &mut self.environment.checker;
        // The repeats of a commit may precede its own outcome.
        let mut outcomes = Vec::from_iter(keyed.queue.drain_outcomes());
        outcomes.sort_by_key(|(_, outcome)| outcome.as_ref().is_ok_and(|it| it.is_repeat));
        for ((digest, stored), outcome) in outcomes {
            let event = checker.check_key_outcome(&digest, &stored, &outcome, sealed)?;
            self.environment.coverage.record_event(event);
            if let Ok(KeyedCommit { entry: nuvale_flow::ProvedEntry { position, .. }, .. })
            | Err(KeyError::KeyConflict { position }) = outcome
            {
                keyed.known_size = keyed.known_size.max(position.0 + 1);
            }
            *committed_count += 1;
        }
        if let Some(request) = writer.find_head_request()
            && !std::mem::replace(&mut keyed.is_searching_head, true)
        {
            self.schedule_keyed_event(id, KeyedEvent::Head(request));
        }
        self.clients.get_client(id).update_step_time();
        Ok(())
    }

    fn learn_newest_epoch(&mut self, id: StreamKey) {
        let committee = self.environment.checker.get_newest_committee().clone();
        self.clients.get_client(id).writer.set_committee(committee.clone());
        self.get_keyed_state(id).committee = committee;
    }

    fn perform_key_action(&mut self, id: StreamKey, action: KeyAction) {
        let now = self.environment.now;
        match action {
            KeyAction::LookUp { lookup_id, kind, digests } => {
                let mut confirmed_size = 0;
                if kind == LookupKind::Confirmed {
                    self.learn_newest_epoch(id);
                    confirmed_size = self.environment.checker.get_ledger_size();
                }
                let committee = self.get_keyed_state(id).committee.clone();
                let node_ids =
                    Vec::from_iter(committee.configuration().nodes.iter().map(|it| it.id));
                let keyed = self.get_keyed_state(id);
                let min_size = get_min_read_size(&committee, keyed.known_size).max(confirmed_size);
                let (tally, awaited_count) = (KeyTally::new(committee), node_ids.len());
                keyed.lookups.insert(lookup_id, Lookup { tally, digests, min_size, awaited_count });
                for node_id in node_ids {
                    self.schedule_keyed_event(id, KeyedEvent::Ask { lookup_id, node_id });
                }
            }
            KeyAction::Append(entries) => {
                self.clients.get_client(id).writer.handle_entries(entries, now);
            }
            KeyAction::ReadOriginals(uses) => {
                uses.into_iter()
                    .for_each(|it| self.schedule_keyed_event(id, KeyedEvent::Original(it)));
            }
            KeyAction::ChangeOrigin => {
                self.environment.coverage.record_event("keys: a refusal without a cause");
                self.clients.get_client(id).writer.change_origin(now);
            }
        }
    }

    fn handle_keyed_event(&mut self, id: StreamKey, event: KeyedEvent) {
        let now = self.environment.now;
        match event {
            KeyedEvent::Ask { lookup_id, node_id } => {
                let answer = self.answer_lookup(id, lookup_id, node_id);
                self.schedule_keyed_event(id, KeyedEvent::Answer { lookup_id, node_id, answer });
            }
            KeyedEvent::Answer { lookup_id, node_id, answer } => {
                let KeyedState { queue, lookups, .. } = self.get_keyed_state(id);
                let Some(lookup) = lookups.get_mut(&lookup_id) else { return };
                lookup.awaited_count -= 1;
                let is_finished = answer.is_some_and(|answer| {
                    lookup.tally.record_answer(node_id, answer);
                    queue.handle_answer(lookup_id, &lookup.tally)
                });
                if !is_finished && lookup.awaited_count == 0 {
                    queue.handle_lookup_end(lookup_id, false, now);
                }
                if is_finished || lookup.awaited_count == 0 {
                    lookups.remove(&lookup_id);
                }
            }
            KeyedEvent::Head(HeadRequest { stream_id, conflict }) => {
                let host_index = self.choose_serving_host();
                let size = self.hosts[host_index].get_committed_size();
                let find_head = |stream_id, size| {
                    let stream = StreamKey { stream_id, ..id };
                    let submissions = self.environment.checker.list_keyed_submissions(stream, size);
                    submissions.last().map_or(StreamHead::EMPTY, Submission::get_next_head)
                };
                let head = find_head(stream_id, size);
                let is_conflict_false = conflict.is_some_and(|(taken_id, used)| {
                    find_head(taken_id, size).next_sequence <= used
                });
                self.clients.get_client(id).writer.handle_head(head, is_conflict_false, now);
                let keyed = self.get_keyed_state(id);
                (keyed.stream.stream_id, keyed.is_searching_head) = (stream_id, false);
            }
            KeyedEvent::Original(KeyUse { request_id, digest, position }) => {
                let entry = self.environment.checker.find_keyed_entry(&digest);
                let queue = &mut self.get_keyed_state(id).queue;
                match entry.filter(|entry| entry.position == position) {
                    Some(entry) => queue.handle_original(request_id, entry, OriginalAge::Recent),
                    None => queue.handle_read_failure(request_id),
                }
            }
        }
    }

    /// I1. An honest index may lag. A Byzantine host states any size, in any epoch, and hides or invents uses.
    fn answer_lookup(
        &mut self,
        id: StreamKey,
        lookup_id: u64,
        node_id: NodeId,
    ) -> Option<KeyAnswer> {
        let host = self.choose_host_of_node(node_id);
        let host = &self.hosts[host];
        let keyed = self.clients.get_client(id).keyed.as_ref()?;
        let Lookup { tally, digests, min_size, .. } = keyed.lookups.get(&lookup_id)?;
        let (random, checker) = (&mut self.environment.random, &self.environment.checker);
        let (genesis, committed_size) =
            (host.find_committee()?.genesis_block(), host.get_committed_size());
        if host.identity.node_id() != node_id || !host.identity.is_listed(tally.committee()) {
            return None;
        }
        if host.is_byzantine && random.draw_bool(0.8) {
            self.environment.coverage.record_event("keys: a false lookup");
            let size = random.choose_from([*min_size, committed_size + 3, u64::MAX]).max(*min_size);
            let false_use = (0, Position(random.draw_index(0..committed_size as usize + 1) as u64));
            let last_uses = Vec::from_iter(random.draw_bool(0.3).then_some(false_use));
            return Some(KeyAnswer { size, last_uses, unknown_key_indexes: Vec::new() });
        }
        if !host.is_serving()
            || host.disk.lacks_history()
            || genesis != tally.committee().genesis_block()
            || committed_size < *min_size
        {
            return None;
        }
        let lag = random.choose_from([0, 0, 0, 2, 50]);
        let searched_size = committed_size.saturating_sub(lag).max(*min_size);
        let find_use = |(index, digest)| {
            Some((index, checker.find_key(digest).filter(|it| it.0 < searched_size)?))
        };
        let size = match self.environment.scenario.defect {
            Some(Defect::ReadSizeAfterSearch) => committed_size,
            _ => searched_size,
        };
        let last_uses = (0..).zip(digests).filter_map(find_use).collect();
        Some(KeyAnswer { size, last_uses, unknown_key_indexes: Vec::new() })
    }
}
