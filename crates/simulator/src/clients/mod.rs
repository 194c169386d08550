//! Members that append through the production writer, and never give up on an entry.

mod keyed;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use nuvale_consensus::Timestamp;
use nuvale_flow::{
    CallId, ClusterHealth, Failure, QueuedEntry, RefusalReason, Router, Sealer, Writer,
    WriterAction, WriterOptions,
};
use nuvale_types::fixtures::{derive_member_key, sign_submission};
use nuvale_types::{
    Committee, MemberId, NodeId, Position, ReadVersion, Salt, StreamHead, StreamId, StreamKey,
    Submission, SubmissionHeader, VerifiedCertificate,
};

use self::keyed::KeyedState;
use crate::host::{CallKey, ClientReply, ClientRequest, Event};
use crate::scenario::MEMBER_COUNT;
use crate::{HostIndex, Simulation, Violation};

/// What the receipts of a submission's entries state.
#[derive(Clone, Debug)]
pub struct Acknowledgement {
    pub submission: Submission,
    pub first_position: Position,
    pub certificate: VerifiedCertificate,
}

/// Each client is a process of its own with one stream, or with a keyed writer.
struct Client {
    /// An entry's recipient is its sequence number, or its ID in the key queue. A host checks the proofs that it sends.
    writer: Writer<u64, ()>,
    keyed: Option<KeyedState>,
    health: ClusterHealth,
    sealed: Vec<Submission>,
    hosts_by_call: BTreeMap<CallId, HostIndex>,
    /// The host of the next call, whichever node the writer chooses.
    next_host: Option<HostIndex>,
    /// By time, then order of sending.
    replies: BTreeMap<(Timestamp, u64), (HostIndex, CallId, ClientReply)>,
    submitted_count: u64,
    committed_count: u64,
    step_time: Option<Timestamp>,
}

struct RecordingSealer<'client> {
    genesis: &'client Committee,
    stream: StreamKey,
    sealed: &'client mut Vec<Submission>,
    /// Makes the salts of keyed submissions distinct.
    client_id: StreamId,
    read_version: Option<ReadVersion>,
}

impl Sealer for RecordingSealer<'_> {
    fn set_read_version(&mut self, read_version: Option<ReadVersion>) {
        self.read_version = read_version;
    }

    fn seal_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> Submission {
        let submission = match self.read_version {
            None => sign_submission(self.genesis, self.stream, previous, payloads),
            Some(version) => {
                let salt = u128::from(self.client_id.0) << 64 | self.sealed.len() as u128;
                let header = SubmissionHeader {
                    stream: self.stream,
                    previous,
                    salt: Salt(salt.to_le_bytes()),
                };
                let key = derive_member_key(self.stream.member_id);
                Submission::sign_keyed(self.genesis.ledger_id(), header, version, payloads, &key)
                    .expect("the keys of a submission are distinct")
            }
        };
        self.sealed.push(submission.clone());
        submission
    }
}

#[derive(Default)]
pub(crate) struct Clients {
    by_stream: BTreeMap<StreamKey, Client>,
    reply_count: u64,
    pub acknowledgements: Vec<Acknowledgement>,
}

impl Clients {
    /// The entries without a receipt.
    pub fn count_pending(&self) -> u64 {
        self.by_stream.values().map(|client| client.submitted_count - client.committed_count).sum()
    }

    /// Without the keyed ones, which may be repeats.
    pub fn count_submitted_entries(&self) -> u64 {
        self.by_stream
            .values()
            .filter(|client| client.keyed.is_none())
            .map(|client| client.submitted_count)
            .sum()
    }

    pub fn find_next_step(&self) -> Option<(Timestamp, StreamKey)> {
        self.by_stream.iter().filter_map(|(key, client)| Some((client.step_time?, *key))).min()
    }

    fn get_client(&mut self, stream: StreamKey) -> &mut Client {
        self.by_stream.get_mut(&stream).expect("the client has submitted an entry")
    }

    pub fn schedule_reply(
        &mut self,
        time: Timestamp,
        host_index: HostIndex,
        (stream, call_id): CallKey,
        reply: ClientReply,
    ) {
        self.reply_count += 1;
        let key = (time, self.reply_count);
        let client = self.get_client(stream);
        client.replies.insert(key, (host_index, call_id, reply));
        client.step_time = Some(client.step_time.map_or(time, |earlier| earlier.min(time)));
    }
}

impl Client {
    fn new(writer: Writer<u64, ()>, health: ClusterHealth) -> Self {
        Self {
            writer,
            keyed: None,
            health,
            sealed: Vec::new(),
            hosts_by_call: BTreeMap::new(),
            next_host: None,
            replies: BTreeMap::new(),
            submitted_count: 0,
            committed_count: 0,
            step_time: None,
        }
    }

    fn update_step_time(&mut self) {
        let reply_time = self.replies.first_key_value().map(|((time, _), _)| *time);
        let keyed_time = self.keyed.as_ref().and_then(KeyedState::get_wake_time);
        self.step_time =
            [reply_time, keyed_time, self.writer.get_wake_time()].into_iter().flatten().min();
    }

    fn handle_replies(&mut self, now: Timestamp) {
        while let Some(entry) = self.replies.first_entry().filter(|entry| entry.key().0 <= now) {
            let (host_index, call_id, reply) = entry.remove();
            // A twin copies the calls of its host, but not their connections.
            if self.hosts_by_call.get(&call_id) != Some(&host_index) {
                continue;
            }
            match reply {
                ClientReply::Opened => self.writer.handle_opened(call_id, now),
                ClientReply::Response(response) => {
                    // Like the SDK, it then fetches the epochs.
                    if let Some(keyed) = &mut self.keyed {
                        keyed.has_wrong_epoch |= response
                            .refused
                            .iter()
                            .any(|(_, it)| it.reason == RefusalReason::WrongEpoch);
                    }
                    for (refused, refusal) in &response.refused {
                        tracing::trace!(time = ?now, host_index, stream = ?refused.submission.stream(), sequence = refused.submission.first_sequence(), ?refusal);
                    }
                    self.writer.handle_response(call_id, response, now)
                }
                ClientReply::Page(query, page) => {
                    self.writer.handle_page(call_id, query, page, now);
                }
                ClientReply::Failure(failure) => self.writer.handle_failure(call_id, failure, now),
            }
        }
    }

    fn check_outcomes(&mut self) -> Result<(), Violation> {
        for (sequence, result) in self.writer.drain_outcomes() {
            let entry =
                result.expect("no entry has a deadline, and no other writer has the stream");
            if entry.sequence != sequence || sequence != self.committed_count {
                return Err(Violation::NotExactlyOnce(entry.position.0));
            }
            self.committed_count += 1;
        }
        Ok(())
    }
}

impl Simulation {
    /// Gives entries to the writer of the client numbered `client_index`. Unless it has a call to
    /// `host_index` and no other, its connections break and the next one goes there.
    pub fn submit_entries(&mut self, client_index: u32, host_index: HostIndex, entry_count: usize) {
        self.submit_sized_entries(client_index, host_index, entry_count, 8);
    }

    /// Like [`Simulation::submit_entries`]. `entry_bytes` is a multiple of 8.
    pub fn submit_sized_entries(
        &mut self,
        client_index: u32,
        host_index: HostIndex,
        entry_count: usize,
        entry_bytes: usize,
    ) {
        let (stream, now) = (get_stream_key(client_index), self.environment.now);
        if !self.clients.by_stream.contains_key(&stream) {
            let client = self.start_client(stream, None);
            self.clients.by_stream.insert(stream, client);
        }
        let client = self.clients.get_client(stream);
        if !client.hosts_by_call.values().eq([&host_index]) {
            client.next_host = Some(host_index);
            for &call_id in client.hosts_by_call.keys() {
                client.writer.handle_failure(call_id, Failure::Unavailable, now);
            }
        }
        let random = &mut self.environment.random;
        let entries = (client.submitted_count..).take(entry_count).map(|sequence| {
            let payload = Bytes::from(random.draw_bytes::<8>().repeat(entry_bytes / 8));
            QueuedEntry::new(payload, Timestamp::MAX, sequence)
        });
        client.writer.handle_entries(entries, now);
        client.submitted_count += entry_count as u64;
        self.advance_writer(stream);
    }

    /// Starts the client numbered `client_index`, which then uses no host but `host_index`.
    pub fn start_pinned_client(&mut self, client_index: u32, host_index: HostIndex) {
        let (stream, node_id) =
            (get_stream_key(client_index), self.hosts[host_index].identity.node_id());
        let client = self.start_client(stream, Some(node_id));
        self.clients.by_stream.insert(stream, client);
    }

    fn start_client(&mut self, stream: StreamKey, pinned_node: Option<NodeId>) -> Client {
        let health = ClusterHealth::new(self.environment.checker.get_newest_committee().clone());
        let options = WriterOptions {
            has_fixed_sequences: false,
            min_group_interval: Duration::from_millis(1),
            duplicate_fraction: 0.0,
            random_seed: u64::from_le_bytes(self.environment.random.draw_bytes()),
        };
        let router = Router::new(health.clone(), pinned_node, None);
        Client::new(
            Writer::new(router, stream, StreamHead::EMPTY, options, self.environment.now),
            health,
        )
    }

    /// A client usually keeps its node. Otherwise it resends what is in flight to the next one.
    pub fn submit_random_entries(&mut self) {
        let random = &mut self.environment.random;
        let client_index = random.draw_index(0..MEMBER_COUNT as usize) as u32;
        let client = self.clients.by_stream.get(&get_stream_key(client_index));
        let busy_client = client.filter(|client| client.writer.is_waiting());
        let host_index = match busy_client.and_then(|client| client.hosts_by_call.values().next()) {
            Some(&host_index) if random.draw_bool(0.9) => host_index,
            _ => random.draw_index(0..self.hosts.len()),
        };
        let entry_count = random.draw_index(1..4);
        self.submit_entries(client_index, host_index, entry_count);
    }

    pub(crate) fn run_client(&mut self, stream: StreamKey) -> Result<(), Violation> {
        self.clients.get_client(stream).handle_replies(self.environment.now);
        if self.clients.get_client(stream).keyed.is_some() {
            return self.run_keyed_client(stream);
        }
        self.advance_writer(stream);
        self.clients.get_client(stream).check_outcomes()
    }

    fn advance_writer(&mut self, stream: StreamKey) {
        let (now, client) = (self.environment.now, self.clients.get_client(stream));
        client.health.set_committee(self.environment.checker.get_newest_committee().clone());
        client.writer.advance(now);
        let (genesis, sealed_count) = (&self.environment.genesis, client.sealed.len());
        let mut sealer = RecordingSealer {
            genesis,
            stream: client.keyed.as_ref().map_or(stream, |keyed| keyed.stream),
            sealed: &mut client.sealed,
            client_id: stream.stream_id,
            read_version: None,
        };
        let actions: Vec<_> =
            std::iter::from_fn(|| client.writer.poll_action(now, &mut sealer)).collect();
        client.update_step_time();
        if let Some(submission) = client.sealed.get(sealed_count).cloned() {
            self.send_padded_batch(submission);
        }
        actions.into_iter().for_each(|action| self.perform_action(stream, action));
    }

    fn perform_action(&mut self, stream: StreamKey, action: WriterAction) {
        let (call_id, request) = match action {
            WriterAction::Open { call_id, node_id } => {
                let next_host = self.clients.get_client(stream).next_host.take();
                let host_index = next_host.unwrap_or_else(|| self.choose_host_of_node(node_id));
                self.clients.get_client(stream).hosts_by_call.insert(call_id, host_index);
                (call_id, ClientRequest::Open)
            }
            WriterAction::Send { call_id, transmission } => {
                (call_id, ClientRequest::Send(transmission))
            }
            WriterAction::Query { call_id, query } => {
                let (client, checker) =
                    (self.clients.get_client(stream), &self.environment.checker);
                let submissions = match &client.keyed {
                    Some(keyed) => checker.list_keyed_submissions(keyed.stream, u64::MAX),
                    None => client.sealed.clone(),
                };
                (call_id, ClientRequest::Query(query, submissions))
            }
            WriterAction::Close { call_id } => (call_id, ClientRequest::Close),
            WriterAction::MeasureRoundTrip { .. }
            | WriterAction::DropConnection { .. }
            | WriterAction::Duplicate { .. } => return,
        };
        tracing::trace!(client = ?stream, ?call_id, time = ?self.environment.now, ?request);
        let hosts_by_call = &mut self.clients.get_client(stream).hosts_by_call;
        let host_index = hosts_by_call[&call_id];
        if matches!(request, ClientRequest::Close) {
            hosts_by_call.remove(&call_id);
        }
        if self.hosts[host_index].find_committee().is_none() {
            let time = self.environment.now + 2 * self.environment.scenario.network_delay;
            let reply = ClientReply::Failure(Failure::Connection);
            self.clients.schedule_reply(time, host_index, (stream, call_id), reply);
        }
        self.send_request(host_index, Event::Client((stream, call_id), request));
    }

    /// Any of the node's twins.
    fn choose_host_of_node(&mut self, node_id: NodeId) -> HostIndex {
        let committee = self.environment.checker.get_newest_committee();
        let hosts = self.hosts.iter().enumerate().filter(|(_, host)| {
            host.identity.node_id() == node_id && host.identity.is_listed(committee)
        });
        self.environment.random.choose_item(hosts).map_or(0, |(index, _)| index)
    }

    /// An operator notices at once that a node is down, catching up or retired, and tries another.
    pub(crate) fn choose_serving_host(&mut self) -> HostIndex {
        let committee = self.environment.checker.get_newest_committee();
        let serving = self
            .hosts
            .iter()
            .enumerate()
            .filter(|(_, host)| host.is_serving() && host.identity.is_listed(committee));
        self.environment.random.choose_item(serving).map_or(0, |(index, _)| index)
    }

    pub(crate) fn send_request(&mut self, host_index: HostIndex, request: Event) {
        let arrival = self.environment.now + self.environment.scenario.network_delay;
        self.hosts[host_index].schedule_event(arrival, request);
    }
}

fn get_stream_key(client_index: u32) -> StreamKey {
    StreamKey {
        member_id: MemberId(client_index % MEMBER_COUNT),
        stream_id: StreamId(client_index),
    }
}
