//! Asks the nodes which idempotency keys the keyed stream has.

use std::time::Duration;

use bytes::Bytes;
use nuvale_api::proto;
use nuvale_flow::limits::CATCH_UP_WAIT;
use nuvale_types::encoding::decode;
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use nuvale_types::{StreamHead, StreamKey};

use crate::client::Node;
use crate::{Client, Error, NodeError};

/// Exactly which of the requested keys the stream has up to `head`.
#[derive(PartialEq)]
pub(super) struct Lookup {
    pub head: StreamHead,
    /// Ascending by `key_index`.
    pub matches: Vec<proto::KeyMatch>,
}

/// The length of the stream at which the nodes answer.
#[derive(Clone, Copy)]
pub(super) enum LookupLength {
    /// Their newest.
    AtLeast(u64),
    Exactly(u64),
}

impl Client {
    /// The result is that of `max_faulty + 1` nodes, of which one is honest. Its head may be outdated.
    pub(super) async fn look_up_keys(
        &self,
        digests: impl Iterator<Item = KeyDigest>,
        length: LookupLength,
    ) -> Result<Lookup, Error> {
        let digests = &Bytes::from_iter(digests.flat_map(|digest| digest.0));
        let length = match length {
            LookupLength::Exactly(length) => length,
            LookupLength::AtLeast(min_length) => {
                let (mut answers, epoch) = (Vec::new(), self.cluster().get_committee().epoch());
                let fetch = |node: Node| node.fetch_lookup(digests, length);
                match self.collect_answers(None, fetch, |_, answer| answers.push(answer)).await {
                    Err(_) if self.cluster().get_committee().epoch() > epoch => min_length,
                    Err(error) => return Err(error),
                    Ok(()) if answers.iter().all(|it| *it == answers[0]) => {
                        return Ok(answers.swap_remove(0));
                    }
                    // A commit has intervened, or a node is faulty. An honest node has the lowest length.
                    Ok(()) => {
                        answers.iter().map(|it| it.head.next_sequence).min().unwrap_or(min_length)
                    }
                }
            }
        };
        let fetch = |node: Node| node.fetch_lookup(digests, LookupLength::Exactly(length));
        Box::pin(self.ask_until_agreement(fetch)).await
    }

    /// True for every `key` of this member that was acknowledged before the call, within the retention period.
    pub(crate) async fn is_key_committed(&self, key: &str) -> Result<bool, Error> {
        let member_id = self.get_member_id().await?;
        let stream = StreamKey { member_id, stream_id: KEYED_STREAM_ID };
        let length = LookupLength::Exactly(self.find_stream_length(stream).await?);
        let digests = std::iter::once(KeyDigest::compute(member_id, key));
        Ok(!self.look_up_keys(digests, length).await?.matches.is_empty())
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
    async fn fetch_lookup(
        mut self,
        digests: &Bytes,
        length: LookupLength,
    ) -> Result<Lookup, NodeError> {
        let (LookupLength::AtLeast(min_length) | LookupLength::Exactly(min_length)) = length;
        let request = proto::FindKeysRequest {
            key_digests: digests.clone(),
            min_length,
            is_length_exact: matches!(length, LookupLength::Exactly(_)),
            wait_ms: CATCH_UP_WAIT.as_millis() as u32,
        };
        let proto::FindKeysResponse { head, matches } = self.send_find_keys(request).await?;
        let proto::StreamHead { next_sequence, last_leaf_hash } = head.unwrap_or_default();
        if next_sequence < min_length {
            return Err(NodeError::Unavailable(format!(
                "its keyed stream has {next_sequence} entries, expected at least {min_length}"
            )));
        }
        Ok(Lookup {
            head: StreamHead { next_sequence, last_leaf_hash: decode(&last_leaf_hash)? },
            matches,
        })
    }
}
