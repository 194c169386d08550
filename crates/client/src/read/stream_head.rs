//! Finds where a stream continues.
//!
//! The last entry proves the head. A node that has that entry only in its archive, or has not fetched
//! it yet (J4), claims the head instead, so that no append depends on old history. Nodes that are asked
//! concurrently claim it instead of a long entry too, whose copies would fill a slow link.

use std::cmp::Ordering;
use std::time::Duration;

use nuvale_api::proto::ReadStreamResponse;
use nuvale_flow::StreamQuery;
use nuvale_types::encoding::decode;
use nuvale_types::{StreamHead, StreamKey};

use super::entry_query::CertificateChoice;
use crate::client::Node;
use crate::cluster::QueryPermit;
use crate::quorum::AnswerLength;
use crate::quorum::QuorumAccess;
use crate::{Client, Error, NodeError, TrustedCheckpoint};

/// How long an append waits for a quorum whose answer it does not need.
const OPTIONAL_QUORUM_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest last entry that several nodes send for one request.
const MAX_COPIED_PAYLOAD_BYTES: usize = 4 << 10;

#[derive(Clone, Copy)]
struct HeadAnswer {
    head: StreamHead,
    is_proved: bool,
}

impl Client {
    /// The highest length of the stream, among a quorum of nodes, that an entry proves or that more
    /// than `max_faulty` of them report. It includes every entry that was acknowledged before the call.
    pub async fn get_next_sequence(&self, stream: StreamKey) -> Result<u64, Error> {
        self.check_fork()?;
        let next_sequence = self.find_stream_length(stream).await?;
        self.link_supplied_checkpoint().await?;
        Ok(next_sequence)
    }

    pub(crate) async fn find_stream_length(&self, stream: StreamKey) -> Result<u64, Error> {
        self.check_member(stream.member_id).await?;
        Ok(self.confirm_head(stream).await?.next_sequence)
    }

    /// The head according to a quorum, if one answers within `OPTIONAL_QUORUM_TIMEOUT`.
    pub(crate) async fn confirm_head_briefly(
        &self,
        stream: StreamKey,
    ) -> Result<StreamHead, Error> {
        let timeout = OPTIONAL_QUORUM_TIMEOUT.min(self.0.options.timeout);
        match tokio::time::timeout(timeout, Box::pin(self.confirm_head(stream))).await {
            Ok(result @ (Ok(_) | Err(Error::Fork(_)))) => result,
            _ => Err(Error::UnconfirmedFirstSequence),
        }
    }

    /// The head that the writer's node proves, or that the pinned node claims. Nodes refuse a submission
    /// on a stale or false head, so a writer may sign on it. It is no answer for a caller.
    pub(crate) async fn fetch_append_head(
        &self,
        stream: StreamKey,
    ) -> Result<Option<StreamHead>, Error> {
        let answer =
            self.retry_for_stream(stream.stream_id, |node| node.read_head(stream, 0)).await?;
        Ok((answer.is_proved || self.is_pinned()).then_some(answer.head))
    }

    /// A head for a keyed writer, which any committed one serves. It is no older than an honest voter's, and takes a
    /// quorum only if the voters disagree about one without a proof.
    pub(crate) async fn fetch_keyed_head(&self, stream: StreamKey) -> Result<StreamHead, Error> {
        let (read, mut answers) = (|node: Node| node.read_short_head(stream, 0), Vec::new());
        self.poll_known_voters(None, AnswerLength::Short, read, |_, answer| answers.push(answer))
            .await?;
        let head = select_head(&answers, answers.len());
        match answers.iter().all(|it| it.head.next_sequence <= head.next_sequence) {
            true => Ok(head),
            false => Box::pin(self.confirm_head(stream)).await,
        }
    }

    /// The head before `first_sequence`. Without one, the pinned node's head, or else one that includes every
    /// acknowledged entry: a caller that resumes from a stale head gets an earlier entry's receipt for an
    /// equal payload.
    pub(crate) async fn find_head(
        &self,
        stream: StreamKey,
        first_sequence: Option<u64>,
    ) -> Result<StreamHead, Error> {
        let node_head = match first_sequence {
            None if !self.is_pinned() => None,
            Some(0) => return Ok(StreamHead::EMPTY),
            _ => self.fetch_append_head(stream).await?,
        };
        let head = match node_head.filter(|head| first_sequence <= Some(head.next_sequence)) {
            Some(head) => head,
            None => self.confirm_head(stream).await?,
        };
        let Some(first_sequence) = first_sequence else { return Ok(head) };
        let next_sequence = head.next_sequence;
        match first_sequence.cmp(&next_sequence) {
            // That number is used, so the first submission is refused whatever hash it names. The
            // writer then compares its entries with the committed ones, and continues from those.
            Ordering::Less => Ok(StreamHead { next_sequence: first_sequence, ..StreamHead::EMPTY }),
            Ordering::Equal => Ok(head),
            Ordering::Greater => Err(Error::SequencePastHead { first_sequence, next_sequence }),
        }
    }

    async fn confirm_head(&self, stream: StreamKey) -> Result<StreamHead, Error> {
        let permit = self.acquire_query_permit().await;
        let head = self.query_head(stream).await?;
        permit.into_iter().for_each(QueryPermit::record_success);
        Ok(head)
    }

    async fn query_head(&self, stream: StreamKey) -> Result<StreamHead, Error> {
        let _guard = match self.acquire_quorum_access().await? {
            QuorumAccess::Direct(guard) => guard,
            QuorumAccess::SharedSize(size) => {
                match Box::pin(self.confirm_head_at_size(stream, size)).await? {
                    Some(head) => return Ok(head),
                    None => None,
                }
            }
        };
        let read = |node: Node| node.read_short_head(stream, 0);
        let answers = self.read_from_quorum(read, |_| false).await?;
        let max_faulty = self.cluster().get_committee().quorums().max_faulty;
        let mut head = select_head(&answers, max_faulty + 1);
        // Too few nodes claim these lengths: they are faulty, or the others are behind.
        let mut lengths = Vec::from_iter(answers.iter().map(|answer| answer.head.next_sequence));
        lengths.retain(|length| *length > head.next_sequence);
        lengths.sort_unstable();
        // A binary search for the highest true one. Usually that is the highest.
        let mut next_length = lengths.last().copied();
        while let Some(length) = next_length {
            match self.find_entries(stream, length - 1, 1, CertificateChoice::Newest).await?.pop() {
                Some(entry) => {
                    head = entry.get_next_head();
                    lengths.retain(|other| *other > length);
                }
                None => lengths.retain(|other| *other < length),
            }
            next_length = lengths.get(lengths.len() / 2).copied();
        }
        Ok(head)
    }

    /// Asks `max_faulty + 1` nodes that have `min_size` leaves. One of them is honest, so the highest answer
    /// includes the stream's entries below that size. Returns `None` if that answer is an unconfirmed claim,
    /// or if a new epoch may have removed those nodes.
    async fn confirm_head_at_size(
        &self,
        stream: StreamKey,
        min_size: u64,
    ) -> Result<Option<StreamHead>, Error> {
        let connected_nodes = self.0.connections.list_read_channel_nodes();
        let read = |node: Node| node.read_short_head(stream, min_size);
        let read_with_origin = |node: Node| async move { Ok((node.id, read(node).await?)) };
        let committee = self.cluster().get_committee();
        let (origin, answer) = self.retry_for_stream(stream.stream_id, read_with_origin).await?;
        let (mut answers, epoch) = (vec![answer], self.cluster().get_committee().epoch());
        let result = self
            .collect_answers(Some(origin), AnswerLength::Short, read, |_, answer| {
                answers.push(answer)
            })
            .await;
        // A client that only appends has no further use for them.
        self.0
            .connections
            .close_read_channels_unless(|id| id == origin || connected_nodes.contains(&id));
        if result.is_err() && self.cluster().get_committee().epoch() > epoch
            || self.has_replaced_host_key(&committee, origin)
        {
            return Ok(self.check_fork().map(|()| None)?);
        }
        result?;
        let head = select_head(&answers, answers.len());
        Ok(answers.iter().all(|it| it.head.next_sequence <= head.next_sequence).then_some(head))
    }
}

/// The latest head that is proved, or that `required_count` of `answers` have.
fn select_head(answers: &[HeadAnswer], required_count: usize) -> StreamHead {
    let count_answers = |head| answers.iter().filter(|other| other.head == head).count();
    let confirmed =
        answers.iter().filter(|it| it.is_proved || count_answers(it.head) >= required_count);
    confirmed.map(|it| it.head).max_by_key(|head| head.next_sequence).unwrap_or(StreamHead::EMPTY)
}

impl Node {
    async fn read_short_head(
        self,
        stream: StreamKey,
        min_size: u64,
    ) -> Result<HeadAnswer, NodeError> {
        let max_payload_bytes = Some(MAX_COPIED_PAYLOAD_BYTES);
        Node { max_payload_bytes, ..self }.read_head(stream, min_size).await
    }

    async fn read_head(
        mut self,
        stream: StreamKey,
        min_size: u64,
    ) -> Result<HeadAnswer, NodeError> {
        let (known, query) = (self.client.get_trusted_checkpoint(), StreamQuery::LastEntry);
        let response =
            self.fetch_entries(&known, min_size, stream, query, CertificateChoice::Newest).await?;
        if response.head.is_some() {
            let head = self.verify_claimed_head(&known, min_size, response).await?;
            return Ok(HeadAnswer { head, is_proved: false });
        }
        let entries = self.verify_entries(&known, min_size, stream, query, response).await?;
        let head = entries.last().map_or(StreamHead::EMPTY, |entry| entry.get_next_head());
        Ok(HeadAnswer { head, is_proved: true })
    }

    /// Verifies the prefix of a `response` that has a `head`. That head has no proof.
    pub(super) async fn verify_claimed_head(
        &self,
        known: &TrustedCheckpoint,
        min_size: u64,
        response: ReadStreamResponse,
    ) -> Result<StreamHead, NodeError> {
        if response.prefix.is_some() {
            let base = known.get_proof_base(response.omits_consistency_proof);
            self.verify_prefix(response.prefix, &base, min_size.max(known.checkpoint.size)).await?;
        } else if self.client.is_pinned() {
            // Neither a certificate nor a quorum reveals the current limits to its writer.
            Box::pin(self.clone().fetch_epochs()).await?;
        }
        let head = response.head.unwrap_or_default();
        Ok(StreamHead {
            next_sequence: head.next_sequence,
            last_leaf_hash: decode(&head.last_leaf_hash)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::Digest;

    use super::*;

    #[test]
    fn faulty_nodes_alone_cannot_claim_a_head() {
        let claim = |next_sequence, byte| {
            let head = StreamHead { next_sequence, last_leaf_hash: Digest([byte; 32]) };
            HeadAnswer { head, is_proved: false }
        };
        let honest = claim(5, 1);
        for forged in [claim(9, 1), claim(5, 2), claim(2, 1)] {
            assert_eq!(select_head(&[honest, honest, honest, forged, forged], 3), honest.head);
        }
        let proved = HeadAnswer { is_proved: true, ..claim(6, 3) };
        assert_eq!(select_head(&[proved, honest, honest, honest, honest], 3), proved.head);
    }
}
