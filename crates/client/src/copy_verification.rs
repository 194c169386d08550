//! Challenges a node's history, and waits while that node reads its whole copy (J5).

use std::ops::Range;
use std::time::{Duration, Instant};

use nuvale_api::proto::{ChallengeHistoryRequest, ChallengeHistoryResponse};
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{Digest, NodeId, generate_random_bytes};
use tonic::Status;

use crate::administration::decode_history_gaps;
use crate::client::Node;
use crate::{ChallengeAnswer, Client, Error, NodeError};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

impl Client {
    /// Operators only. Succeeds once the node has read all of its log and its archive, and has repaired
    /// any damage. The timeout applies to each period without progress, and the progress is logged.
    /// Fails if the node has lost entries that another has (J7).
    pub async fn verify_copy(&self, node_id: NodeId) -> Result<(), Error> {
        let nonce = Digest(generate_random_bytes());
        let gaps = self.challenge_verified_copy(node_id, nonce, 0).await?.gaps;
        self.check_lost_entries(node_id, &gaps).await
    }

    /// Has the node read its copy and then hash entries among the first `size`, which `nonce` selects.
    pub(crate) async fn challenge_verified_copy(
        &self,
        node_id: NodeId,
        nonce: Digest,
        size: u64,
    ) -> Result<ChallengeAnswer, Error> {
        let request = &ChallengeHistoryRequest {
            nonce: encode(&nonce).into(),
            size,
            verifies_copy: true,
            ..Default::default()
        };
        let (mut previous_bytes, mut poll_interval) = (None, MIN_POLL_INTERVAL);
        let mut next_log_time = Instant::now();
        loop {
            let poll_node = |mut node: Node| async move {
                let response = node.rpc.challenge_history(request.clone()).await?.into_inner();
                match response.verified_bytes {
                    _ if response.is_copy_verified => {
                        // C6: a copy of a dropped branch may be intact, and longer than `size`.
                        if !response.certificate.is_empty() {
                            node.verify_certificate(&response.certificate).await?;
                        }
                        Ok((Some(decode_answer(&response)?), None))
                    }
                    bytes if bytes == previous_bytes => {
                        Err(Status::unavailable("the verification of its copy has stalled").into())
                    }
                    bytes => Ok((None, bytes)),
                }
            };
            match self.retry_on_node(node_id, poll_node).await? {
                (Some(answer), _) => return Ok(answer),
                (_, verified_bytes) => previous_bytes = verified_bytes,
            }
            if Instant::now() >= next_log_time {
                next_log_time = Instant::now() + PROGRESS_LOG_INTERVAL;
                tracing::info!(%node_id, verified_bytes = previous_bytes, "waiting until the node has read its whole copy; the timeout applies to each period without progress");
            }
            tokio::time::sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(poll_interval * 9 / 8);
        }
    }
}

fn decode_answer(response: &ChallengeHistoryResponse) -> Result<ChallengeAnswer, NodeError> {
    let archive_id = (!response.archive_id.is_empty()).then(|| decode(&response.archive_id));
    let gaps = decode_history_gaps(&response.history_gaps)?;
    Ok(ChallengeAnswer {
        digest: decode(&response.digest)?,
        archive_id: archive_id.transpose()?,
        gaps: gaps.ok_or_else(|| Status::unavailable("the node is fetching history"))?,
    })
}

impl Node {
    pub(crate) async fn fetch_state(&mut self) -> Result<ChallengeHistoryResponse, NodeError> {
        let request = ChallengeHistoryRequest { reports_only_state: true, ..Default::default() };
        Ok(self.rpc.challenge_history(request).await?.into_inner())
    }

    /// The positions that the node lacks, or `None` while it fetches history.
    pub(crate) async fn fetch_gaps(mut self) -> Result<Option<Vec<Range<u64>>>, NodeError> {
        Ok(decode_history_gaps(&self.fetch_state().await?.history_gaps)?)
    }

    /// The certified size of the node's ledger. Fails unless it votes. Also fetches its epochs.
    pub(crate) async fn fetch_voter_size(mut self) -> Result<u64, NodeError> {
        self.clone().fetch_epochs().await?;
        let state = self.fetch_state().await?;
        match &state.certificate[..] {
            _ if !state.is_voting => Err(Status::unavailable("the node does not vote").into()),
            [] => Ok(0),
            encoded => Ok(self.verify_certificate(encoded).await?.checkpoint().size),
        }
    }
}
