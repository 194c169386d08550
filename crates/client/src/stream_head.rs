//! Finds where a stream continues.
//!
//! The last entry proves the head. A node that has that entry only in its archive, or has not fetched
//! it yet (J4), claims the head instead, so that no append depends on old history. Nodes that are asked
//! concurrently claim it instead of a long entry too, whose copies would fill a slow link.

use std::cmp::Ordering;
use std::time::Duration;

use nuvale_flow::StreamQuery;
use nuvale_types::{StreamHead, StreamKey};

use crate::client::Node;
use crate::quorum_rounds::QuorumAccess;
use crate::read_stream::CertificateChoice;
use crate::{Client, Error, NodeError};

/// How long a pinned client's `open_stream` waits for a quorum. Its appends do not need the answer.
const PINNED_QUORUM_TIMEOUT: Duration = Duration::from_secs(1);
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
    ///
    /// A pinned client asks a quorum too, because a resume from a stale number loses an entry.
    pub async fn get_next_sequence(&self, stream: StreamKey) -> Result<u64, Error> {
        self.check_fork()?;
        let client = self.get_unpinned_client();
        let next_sequence = client.find_stream_length(stream).await?;
        client.link_supplied_checkpoint().await?;
        Ok(next_sequence)
    }

    /// Like [`Client::get_next_sequence`], according to the pinned node if there is one.
    pub(crate) async fn find_stream_length(&self, stream: StreamKey) -> Result<u64, Error> {
        self.check_member(stream.member_id).await?;
        Ok(self.confirm_head(stream).await?.next_sequence)
    }

    /// A length that the stream has reached. It needs no quorum if one node proves it. That node
    /// may be behind, so an unpinned client also waits up to `PINNED_QUORUM_TIMEOUT` for a quorum.
    pub(crate) async fn find_min_stream_length(&self, stream: StreamKey) -> Result<u64, Error> {
        let answer =
            self.retry_for_stream(stream.stream_id, |node| node.read_head(stream, 0)).await?;
        let head = if answer.is_proved { answer.head } else { self.confirm_head(stream).await? };
        if !answer.is_proved || self.0.options.pinned_node.is_some() {
            return Ok(head.next_sequence);
        }
        match self.confirm_pinned_head(stream).await {
            Err(Error::UnconfirmedFirstSequence) => Ok(head.next_sequence),
            result => Ok(result?.next_sequence.max(head.next_sequence)),
        }
    }

    /// The head according to a quorum, for a pinned client that may be unable to reach other nodes.
    pub(crate) async fn confirm_pinned_head(&self, stream: StreamKey) -> Result<StreamHead, Error> {
        let request = Box::pin(self.get_unpinned_client().confirm_head(stream));
        let result =
            tokio::time::timeout(PINNED_QUORUM_TIMEOUT.min(self.0.options.timeout), request);
        match result.await {
            Ok(result @ (Ok(_) | Err(Error::Fork(_)))) => result,
            _ => Err(Error::UnconfirmedFirstSequence),
        }
    }

    /// The head before `first_sequence`, or else one that includes every acknowledged entry. A caller
    /// that resumes from a stale head would get an earlier entry's receipt for an equal payload.
    pub(crate) async fn find_head(
        &self,
        stream: StreamKey,
        first_sequence: Option<u64>,
    ) -> Result<StreamHead, Error> {
        let first_sequence = match first_sequence {
            None => return self.confirm_head(stream).await,
            Some(0) => return Ok(StreamHead::EMPTY),
            Some(sequence) => sequence,
        };
        let answer =
            self.retry_for_stream(stream.stream_id, |node| node.read_head(stream, 0)).await?;
        let is_usable = answer.is_proved && first_sequence <= answer.head.next_sequence;
        let head = if is_usable { answer.head } else { self.confirm_head(stream).await? };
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
        let answers = match self.read_from_quorum(read, |_| false).await {
            Err(error) if !self.is_pinned() && self.is_transfer_timeout(&error) => {
                let head = Box::pin(self.find_head_by_length(stream)).await;
                self.check_fork()?;
                return head.ok_or(error);
            }
            result => result?,
        };
        let max_faulty = self.cluster().get_committee().quorums().max_faulty;
        let mut head = select_head(&answers, answers.len().min(max_faulty + 1));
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

    /// For a link that cannot carry the copies of the last entry that nodes before version 0.7.0 send.
    async fn find_head_by_length(&self, stream: StreamKey) -> Option<StreamHead> {
        // That ends the transfers of the cancelled requests.
        for voter in &self.cluster().get_committee().configuration().nodes {
            self.0.connections.discard_connection(voter.id);
        }
        let request = self.fetch_highest_certificate(u64::MAX);
        let certificate =
            tokio::time::timeout(self.0.options.timeout / 2, request).await.ok()?.ok()?;
        let length = self.count_stream_entries(stream, certificate.checkpoint().size).await.ok()?;
        let Some(sequence) = length.checked_sub(1) else { return Some(StreamHead::EMPTY) };
        let entries =
            self.find_entries(stream, sequence, 1, CertificateChoice::Newest).await.ok()?;
        Some(entries.first()?.get_next_head())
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
        let (origin, answer) = self.retry_for_stream(stream.stream_id, read_with_origin).await?;
        let (mut answers, mut node_ids) = (vec![answer], Vec::new());
        let record_answer = |node_id, answer| {
            answers.push(answer);
            node_ids.push(node_id);
            node_ids.clone()
        };
        let epoch = self.cluster().get_committee().epoch();
        let required_count = self.count_required_confirmations(origin);
        let result =
            self.collect_confirmations(Some(origin), required_count, read, record_answer).await;
        // A client that only appends has no further use for them.
        self.0
            .connections
            .close_read_channels_unless(|id| id == origin || connected_nodes.contains(&id));
        if result.is_err() && self.cluster().get_committee().epoch() > epoch {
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
        // No other node confirms a pinned node's claim.
        let max_payload_bytes = (!self.client.is_pinned()).then_some(MAX_COPIED_PAYLOAD_BYTES);
        Node { max_payload_bytes, ..self }.read_head(stream, min_size).await
    }

    async fn read_head(self, stream: StreamKey, min_size: u64) -> Result<HeadAnswer, NodeError> {
        let page = self.read_stream_page(
            stream,
            StreamQuery::LastEntry,
            CertificateChoice::Newest,
            min_size,
        );
        let (entries, claimed_head) = page.await?;
        let proved_head = entries.last().map_or(StreamHead::EMPTY, |entry| entry.get_next_head());
        Ok(HeadAnswer {
            head: claimed_head.unwrap_or(proved_head),
            is_proved: claimed_head.is_none(),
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
