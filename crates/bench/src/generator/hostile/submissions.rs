//! Sends submissions that can never be appended.

use std::io;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use nuvale_api::MAX_MESSAGE_BYTES;
use nuvale_api::framing::{FRAMED_APPEND_PROTOCOL, MessageCodec};
use nuvale_api::proto::{AppendRequest, AppendStart, FramedAppendResponse};
use nuvale_types::{NodeIdentity, StreamId, StreamKey};
use tokio_util::codec::Framed;

use super::HostileLoad;
use crate::hostile_submissions::build_hostile_submissions;

impl HostileLoad {
    pub(super) async fn send_bad_submissions(
        &self,
        node: &NodeIdentity,
        connection_index: u32,
    ) -> io::Result<()> {
        let stream = self.connect(node, FRAMED_APPEND_PROTOCOL).await?;
        let codec = MessageCodec::<FramedAppendResponse>::new(MAX_MESSAGE_BYTES);
        let (mut requests, mut responses) = Framed::new(stream, codec).split();
        let stream_key =
            StreamKey { member_id: self.member_id, stream_id: StreamId(connection_index + 1) };
        let send_requests = async {
            let ledger_id = Bytes::copy_from_slice(&self.ledger_id.0);
            let mut start = Some(AppendStart { ledger_id, ..Default::default() });
            let mut interval = self.create_interval();
            loop {
                interval.tick().await;
                let submissions = build_hostile_submissions(
                    self.settings.behavior,
                    self.ledger_id,
                    stream_key,
                    &self.key,
                    &mut rand::rng(),
                );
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
}
