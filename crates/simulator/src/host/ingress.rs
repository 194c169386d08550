//! Serves `Append` calls through the append stage, in a run without the timed model.

use std::collections::VecDeque;

use nuvale_consensus::Timestamp;
use nuvale_flow::{CallId, Failure, ProvedEntry, Response, SaltSource, StreamQuery, Transmission};
use nuvale_stages::Reply;
use nuvale_types::{Position, StreamKey, Submission};

use super::{Environment, Event, Host, Process};
use crate::{Acknowledgement, Violation};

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
pub(super) struct Call {
    key: CallKey,
    /// By submission index.
    received: Vec<Transmission>,
    unread: VecDeque<Transmission>,
    may_read: bool,
}

/// What a writer learns from `reply`. `get_transmission` takes a submission's index on the call.
pub(crate) fn build_response<Proof: Clone>(
    reply: Reply,
    proof: Proof,
    mut get_transmission: impl FnMut(u64) -> Transmission,
) -> Response<Proof> {
    let mut response = Response::new(reply.group_interval);
    response.suggested_node = reply.suggested_node;
    response.is_origin = reply.is_origin;
    for (index, positions) in reply.appended {
        response.appended.push((get_transmission(index), Position(positions.start), proof.clone()));
    }
    for (index, refusal) in reply.refusals {
        response.refused.push((get_transmission(index), refusal));
    }
    response
}

impl Process {
    fn read_call(&mut self, call_id: CallId, clock: Timestamp) {
        let call = self.calls.get_mut(&call_id).expect("the call is open");
        while call.may_read
            && let Some(transmission) = call.unread.pop_front()
        {
            let submission = Submission::clone(&transmission.submission);
            call.received.push(transmission);
            call.may_read = self.append.handle_request(call_id, vec![Ok(submission)], clock);
        }
    }

    fn send_reply(&mut self, call_id: CallId, reply: Reply, environment: &mut Environment) {
        let call = self.calls.get_mut(&call_id).expect("the call is open");
        call.may_read |= reply.may_read;
        let certificate = reply.certificate.clone();
        let response = build_response(reply, (), |index| call.received[index as usize].clone());
        for (transmission, first_position, ()) in &response.appended {
            environment.acknowledgements.push(Acknowledgement {
                submission: Submission::clone(&transmission.submission),
                first_position: *first_position,
                certificate: certificate.clone().expect("a commit appended it"),
            });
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
        let Process { append, calls, state, .. } = process;
        let call_id = calls.iter().find(|(_, call)| call.key == key).map(|(id, _)| *id);
        let reply = match (request, call_id) {
            (ClientRequest::Close, None) => return,
            (ClientRequest::Close, Some(call_id)) => {
                calls.remove(&call_id);
                return append.close_call(call_id);
            }
            (ClientRequest::Send(transmission), Some(call_id)) if is_listed => {
                calls.entry(call_id).and_modify(|call| call.unread.push_back(transmission));
                return process.read_call(call_id, clock);
            }
            _ if !is_serving => ClientReply::Failure(Failure::Unavailable),
            (ClientRequest::Open, _) => {
                let call =
                    Call { key, received: Vec::new(), unread: VecDeque::new(), may_read: true };
                calls.insert(append.open_call(key.0.member_id, state.tip().checkpoint.size), call);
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

    /// Runs the timers of the append stage, and sends its batch and its replies.
    pub(super) fn run_append_stage(
        &mut self,
        environment: &mut Environment,
    ) -> Result<(), Violation> {
        let clock = self.read_clock(environment);
        let Some(process) = &mut self.process else { return Ok(()) };
        let verified = process.append.start_batch(clock).map(|batch| batch.verify_submissions());
        let batch = verified.and_then(|verified| process.append.finish_batch(verified, clock));
        while let Some((call_id, reply)) = process.append.poll_reply() {
            process.send_reply(call_id, reply, environment);
            process.read_call(call_id, clock);
        }
        if let Some(batch) = batch {
            let input = self.send_own_batch(batch, environment)?;
            self.schedule_event(environment.now, Event::Input(input));
        }
        Ok(())
    }
}

impl Process {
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
