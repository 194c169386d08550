//! Submissions that a member has signed and that can never be appended.

use std::io;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use nuvale_api::MAX_MESSAGE_BYTES;
use nuvale_api::framing::{FRAMED_APPEND_PROTOCOL, MessageCodec};
use nuvale_api::proto::{AppendRequest, AppendStart, FramedAppendResponse};
use nuvale_types::{
    Digest, NodeIdentity, Salt, StreamHead, StreamId, StreamKey, Submission, SubmissionHeader,
};
use tokio_util::codec::Framed;

use super::HostileLoad;
use crate::workload::HostileBehavior;

/// Long enough that the wasted bytes matter in a batch at the peak.
const ENTRY_COUNT: usize = 128;
const PAYLOAD: [u8; 500] = [0; 500];

impl HostileLoad {
    pub(super) async fn send_bad_submissions(
        &self,
        node: &NodeIdentity,
        connection_index: u32,
    ) -> io::Result<()> {
        let stream = self.connect(node, FRAMED_APPEND_PROTOCOL).await?;
        let codec = MessageCodec::<FramedAppendResponse>::new(MAX_MESSAGE_BYTES);
        let (mut requests, mut responses) = Framed::new(stream, codec).split();
        let send_requests = async {
            let ledger_id = Bytes::copy_from_slice(&self.ledger_id.0);
            let mut start = Some(AppendStart { ledger_id, known_size: 0 });
            let mut interval = self.create_interval();
            loop {
                interval.tick().await;
                let submissions = self.build_submissions(StreamId(connection_index + 1));
                self.figures.borrow_mut().sent_count += submissions.len() as u64;
                requests.send(AppendRequest { start: start.take(), submissions }).await?;
            }
        };
        let count_refusals = async {
            while let Some(frame) = responses.next().await {
                let refusal_count = frame?.response.map_or(0, |response| response.refusals.len());
                self.figures.borrow_mut().refused_count += refusal_count as u64;
            }
            Ok(())
        };
        tokio::select! {
            result = send_requests => result,
            result = count_refusals => result,
        }
    }

    fn build_submissions(&self, stream_id: StreamId) -> Vec<Bytes> {
        let sign = |previous| {
            let stream = StreamKey { member_id: self.member_id, stream_id };
            let header = SubmissionHeader { stream, previous, salt: Salt(rand::random()) };
            Submission::sign(self.ledger_id, header, &[PAYLOAD; ENTRY_COUNT], &self.key)
                .expect("the submission is within the limits")
        };
        if self.settings.behavior == HostileBehavior::SequenceGaps {
            let next_sequence = rand::random_range(1..1 << 32);
            let previous = StreamHead { next_sequence, last_leaf_hash: Digest(rand::random()) };
            return vec![sign(previous).encoded().clone()];
        }
        let first = sign(StreamHead::EMPTY);
        let mut invalid = first.encoded().to_vec();
        // The signature ends the fixed part. This keeps it well-formed, so it fails only when verified.
        invalid[Submission::FIXED_BYTES - 32] ^= 1;
        vec![invalid.into(), sign(first.get_next_head()).encoded().clone()]
    }
}
