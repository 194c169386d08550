//! Serves `Append` calls through the production ingress.

use std::collections::{BTreeMap, VecDeque};

use nuvale_consensus::{Input, Settings, SettingsOverrides, Timestamp};
use nuvale_execution::{Commit, CommittedState};
use nuvale_flow::{
    Answers, CallId, Failure, Ingress, Outcome, ProvedEntry, Response, SaltSource, StreamQuery,
    Transmission,
};
use nuvale_types::{Batch, NodeId, Position, StreamKey, Submission, VerifiedBatch};

use super::{Environment, Event, Host, Process};
use crate::Acknowledgement;

/// A writer's stream, and its own ID for the call.
pub(crate) type CallKey = (StreamKey, CallId);

#[derive(Clone, Debug)]
pub(crate) enum ClientRequest {
    Open,
    Send(Transmission),
    /// With every submission of the stream, so that a host needs no index by sequence number.
    Query(StreamQuery, Vec<Submission>),
    Close,
}

pub(crate) enum ClientReply {
    Opened,
    Response(Response<()>),
    Page(StreamQuery, Vec<ProvedEntry<()>>),
    Failure(Failure),
}

#[derive(Clone)]
struct Call {
    key: CallKey,
    /// By submission index.
    received: Vec<Transmission>,
    unread: VecDeque<Transmission>,
    may_read: bool,
}

#[derive(Clone)]
pub(super) struct Server {
    ingress: Ingress,
    calls: BTreeMap<CallId, Call>,
}

impl Server {
    pub fn new(node_id: NodeId, state: &CommittedState) -> Self {
        let ingress = Ingress::new(node_id, state.committee().clone(), state.streams().clone());
        Self { ingress, calls: BTreeMap::new() }
    }

    /// On the host's clock.
    pub fn get_wake_time(&self) -> Option<Timestamp> {
        self.ingress.get_wake_time()
    }

    /// `state` includes `commit`.
    pub fn handle_commit(&mut self, commit: &Commit, state: &CommittedState, clock: Timestamp) {
        self.ingress.set_committee(state.committee().clone());
        self.ingress.handle_commit(commit, clock);
    }

    pub fn handle_discard(&mut self, batch: &Batch, clock: Timestamp) {
        self.ingress.handle_discard(batch, clock);
    }

    fn read_call(&mut self, call_id: CallId, clock: Timestamp) {
        let call = self.calls.get_mut(&call_id).expect("the call is open");
        while call.may_read
            && let Some(transmission) = call.unread.pop_front()
        {
            let submission = Submission::clone(&transmission.submission);
            call.received.push(transmission);
            call.may_read = self.ingress.handle_request(call_id, [Ok(submission)], clock);
        }
    }

    fn send_answers(&mut self, call_id: CallId, answers: Answers, environment: &mut Environment) {
        let call = self.calls.get_mut(&call_id).expect("the call is open");
        call.may_read |= answers.may_read;
        let mut response = Response::new(answers.group_interval);
        response.suggested_node = answers.suggested_node;
        for (index, outcome) in answers.by_submission {
            let transmission = call.received[index as usize].clone();
            match outcome {
                Outcome::Refused(refusal) => response.refused.push((transmission, refusal)),
                Outcome::Appended(positions) => {
                    environment.acknowledgements.push(Acknowledgement {
                        submission: Submission::clone(&transmission.submission),
                        first_position: Position(positions.start),
                        certificate: answers.certificate.clone().expect("a commit appended it"),
                    });
                    response.appended.push((transmission, Position(positions.start), ()));
                }
            }
        }
        environment.client_replies.push((call.key, ClientReply::Response(response)));
    }
}

impl Host {
    pub(super) fn handle_client_request(
        &mut self,
        key: CallKey,
        request: ClientRequest,
        environment: &mut Environment,
    ) {
        let is_listed = self.find_committee().is_some_and(|known| self.identity.is_listed(known));
        let (is_serving, clock) = (is_listed && self.is_serving(), self.read_clock(environment));
        let process = self.get_process();
        let Server { ingress, calls } = &mut process.server;
        let call_id = calls.iter().find(|(_, call)| call.key == key).map(|(id, _)| *id);
        let reply = match (request, call_id) {
            (ClientRequest::Close, None) => return,
            (ClientRequest::Close, Some(call_id)) => {
                calls.remove(&call_id);
                return ingress.close_call(call_id);
            }
            (ClientRequest::Send(transmission), Some(call_id)) if is_listed => {
                calls.entry(call_id).and_modify(|call| call.unread.push_back(transmission));
                return process.server.read_call(call_id, clock);
            }
            _ if !is_serving => ClientReply::Failure(Failure::Unavailable),
            (ClientRequest::Open, _) => {
                let call =
                    Call { key, received: Vec::new(), unread: VecDeque::new(), may_read: true };
                calls.insert(ingress.open_call(key.0.member_id), call);
                ClientReply::Opened
            }
            (ClientRequest::Query(query, submissions), Some(_)) => {
                ClientReply::Page(query, process.read_stream(query, &submissions, environment))
            }
            // The process has restarted.
            (_, None) | (ClientRequest::Send(_), _) => ClientReply::Failure(Failure::Connection),
        };
        environment.client_replies.push((key, reply));
    }

    /// Runs the timers of the ingress, and performs its outputs.
    pub(super) fn advance_ingress(&mut self, environment: &mut Environment) {
        let (clock, node_id) = (self.read_clock(environment), self.identity.node_id());
        let Some(process) = &mut self.process else { return };
        process.server.ingress.advance(clock);
        let batch = process.poll_batch(node_id, clock);
        while let Some((call_id, answers)) = process.server.ingress.poll_answers() {
            process.server.send_answers(call_id, answers, environment);
            process.server.read_call(call_id, clock);
        }
        if let Some(batch) = batch {
            environment.verified_batches.insert(batch.digest(), batch.clone());
            let input = Input::Batch { sender: node_id, batch };
            self.schedule_event(environment.now, Event::Input(input));
        }
    }
}

impl Process {
    fn poll_batch(&mut self, node_id: NodeId, clock: Timestamp) -> Option<VerifiedBatch> {
        let (ingress, committee) = (&mut self.server.ingress, self.state.committee());
        let (submissions, _) = ingress.poll_batch(clock)?;
        let settings =
            Settings::derive(committee.quorums().node_count, &SettingsOverrides::default());
        ingress.set_batch_interval(settings.batch_interval);
        let results = Submission::verify_each(submissions, committee);
        let (nonce, verified) = ingress.handle_verified(results, clock)?;
        Some(VerifiedBatch::from_submissions(committee, node_id, nonce, verified))
    }

    /// Acknowledges the committed `submissions` that `query` selects, and returns their entries.
    fn read_stream(
        &self,
        query: StreamQuery,
        submissions: &[Submission],
        environment: &mut Environment,
    ) -> Vec<ProvedEntry<()>> {
        let StreamQuery::Range { from_sequence, .. } = query else {
            panic!("{query:?} follows a conflict, and no two writers share a stream")
        };
        let mut page = Vec::new();
        for submission in submissions.iter().filter(|own| own.first_sequence() >= from_sequence) {
            let Some(&first_position) = self.index.positions.get(&submission.digest()) else {
                break;
            };
            let leaves = submission.iter_entries().zip(submission.leaf_hashes());
            page.extend(leaves.zip(first_position.0..).map(|((entry, leaf_hash), position)| {
                ProvedEntry {
                    position: Position(position),
                    sequence: entry.sequence,
                    leaf_hash: *leaf_hash,
                    payload: entry.payload,
                    salt: SaltSource::Entry(entry.salt),
                    proof: (),
                }
            }));
            environment.acknowledgements.push(Acknowledgement {
                submission: submission.clone(),
                first_position,
                certificate: self.state.certificate().expect("a block is committed").clone(),
            });
        }
        page
    }
}
