//! Asks the nodes which idempotency keys the keyed stream has.

use std::time::Duration;

use bytes::Bytes;
use nuvale_api::proto;
use nuvale_flow::limits::{BACKGROUND_TIMEOUT, CATCH_UP_WAIT};
use nuvale_types::encoding::decode;
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest, MAX_LOOKUP_KEYS};
use nuvale_types::{StreamHead, StreamKey};
use parking_lot::Mutex;

use crate::client::Node;
use crate::quorum::AnswerLength;
use crate::{Client, Error, NodeError};

/// Exactly which of the requested keys the stream has up to `head`.
#[derive(PartialEq)]
pub(super) struct KeyAnswer {
    pub head: StreamHead,
    /// Ascending by `key_index`.
    pub matches: Vec<proto::KeyMatch>,
}

pub(super) struct Lookup {
    pub answer: KeyAnswer,
    /// Each node's claim that a writer of the member is starved.
    pub turn_request_ids: Vec<u64>,
}

/// The length of the stream at which the nodes answer.
#[derive(Clone, Copy)]
pub(super) enum LookupLength {
    /// Their newest.
    AtLeast(u64),
    /// Each at its own newest. The answer's matches hold for a length from this one on. Its head is the highest claim.
    AnyFrom(u64),
    Exactly(u64),
}

impl Client {
    /// The answer is that of `max_faulty + 1` current voters, of which one is honest. Its head may be outdated.
    pub(super) async fn look_up_keys(
        &self,
        digests: impl Iterator<Item = KeyDigest>,
        length: LookupLength,
    ) -> Result<Lookup, Error> {
        let digests = &Bytes::from(Vec::from_iter(digests.map(|it| it.0)).into_flattened());
        let turn_request_ids = &Mutex::new(Vec::new());
        let fetch = |node: Node, length| node.fetch_key_answer(digests, length, turn_request_ids);
        let build_lookup = |answer| Lookup {
            answer,
            turn_request_ids: std::mem::take(&mut turn_request_ids.lock()),
        };
        let exact_length = match length {
            LookupLength::Exactly(length) => length,
            LookupLength::AtLeast(min_length) | LookupLength::AnyFrom(min_length) => {
                let (mut answers, epoch) = (Vec::new(), self.cluster().get_committee().epoch());
                let agrees = |[left, right]: &[KeyAnswer; 2]| match length {
                    LookupLength::AnyFrom(_) => left.matches == right.matches,
                    _ => left == right,
                };
                let record_answer = |_, answer| answers.push(answer);
                match self
                    .collect_answers(
                        None,
                        AnswerLength::Short,
                        |node| fetch(node, length),
                        record_answer,
                    )
                    .await
                {
                    Err(_) if self.cluster().get_committee().epoch() > epoch => min_length,
                    Err(error) => return Err(error),
                    Ok(()) if answers.array_windows().all(agrees) => {
                        let longest = answers.into_iter().max_by_key(|it| it.head.next_sequence);
                        return Ok(build_lookup(longest.expect("a node has answered")));
                    }
                    // A faulty node could choose an archived head, whose conflict takes the archive to prove.
                    Ok(()) if matches!(length, LookupLength::AtLeast(0)) => {
                        let member_id = self.get_member_id().await?;
                        let stream = StreamKey { member_id, stream_id: KEYED_STREAM_ID };
                        Box::pin(self.find_stream_length(stream)).await?
                    }
                    // A commit has intervened, or a node is faulty. An honest node has the lowest length.
                    Ok(()) => {
                        answers.iter().map(|it| it.head.next_sequence).min().unwrap_or(min_length)
                    }
                }
            }
        };
        let fetch = |node| fetch(node, LookupLength::Exactly(exact_length));
        Box::pin(self.ask_until_agreement(fetch)).await.map(build_lookup)
    }

    /// Tells every voting node in the background, so that an honest one tells the member's other writers.
    pub(super) fn request_turn(&self, request_id: u64) {
        for voter in &self.cluster().get_committee().configuration().nodes {
            if let Ok(mut node) = self.get_node(voter.id) {
                let request = proto::FindKeysRequest {
                    turn_request_id: Some(request_id),
                    ..Default::default()
                };
                let send = async move { node.send_find_keys(request).await };
                tokio::spawn(tokio::time::timeout(BACKGROUND_TIMEOUT, send));
            }
        }
    }

    /// Like [`Client::find_committed_keys`], and returns the sequence numbers.
    pub(crate) async fn find_key_sequences(
        &self,
        digests: &[KeyDigest],
    ) -> Result<Vec<Option<u64>>, Error> {
        let stream =
            StreamKey { member_id: self.get_member_id().await?, stream_id: KEYED_STREAM_ID };
        let length = LookupLength::Exactly(self.find_stream_length(stream).await?);
        let mut sequences = vec![None; digests.len()];
        for (digests, sequences) in
            digests.chunks(MAX_LOOKUP_KEYS).zip(sequences.chunks_mut(MAX_LOOKUP_KEYS))
        {
            for found in self.look_up_keys(digests.iter().copied(), length).await?.answer.matches {
                *sequences.get_mut(found.key_index as usize).ok_or(Error::NoAgreement)? =
                    Some(found.sequence);
            }
        }
        Ok(sequences)
    }

    /// Returns once one node says that the keyed stream is longer than `length`, or after `wait`.
    pub(super) async fn wait_for_keyed_entry(&self, length: u64, wait: Duration) {
        let wait_ms = wait.as_millis() as u32 + 1;
        let request =
            &proto::FindKeysRequest { min_length: length + 1, wait_ms, ..Default::default() };
        let ask_node = |mut node: Node| async move { node.send_find_keys(request.clone()).await };
        tokio::time::timeout(wait, self.retry_for_stream(KEYED_STREAM_ID, ask_node)).await.ok();
    }
}

impl Node {
    async fn fetch_key_answer(
        mut self,
        digests: &Bytes,
        length: LookupLength,
        turn_request_ids: &Mutex<Vec<u64>>,
    ) -> Result<KeyAnswer, NodeError> {
        let (LookupLength::AtLeast(min_length)
        | LookupLength::AnyFrom(min_length)
        | LookupLength::Exactly(min_length)) = length;
        let request = proto::FindKeysRequest {
            key_digests: digests.clone(),
            min_length,
            is_length_exact: matches!(length, LookupLength::Exactly(_)),
            wait_ms: CATCH_UP_WAIT.as_millis() as u32,
            turn_request_id: None,
        };
        let response = self.send_find_keys(request).await?;
        turn_request_ids.lock().extend(response.turn_request_id);
        let proto::FindKeysResponse { head, matches, .. } = response;
        let proto::StreamHead { next_sequence, last_leaf_hash } = head.unwrap_or_default();
        if next_sequence < min_length {
            return Err(NodeError::Unavailable(format!(
                "its keyed stream has {next_sequence} entries, expected at least {min_length}"
            )));
        }
        Ok(KeyAnswer {
            head: StreamHead { next_sequence, last_leaf_hash: decode(&last_leaf_hash)? },
            matches,
        })
    }
}
