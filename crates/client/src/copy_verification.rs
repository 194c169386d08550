//! Challenges a node's history, and waits while that node reads its whole copy (J5).

use std::time::{Duration, Instant};

use nuvale_api::proto::{ChallengeHistoryRequest, ChallengeHistoryResponse};
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{Digest, NodeId, generate_random_bytes};
use tonic::Status;

use crate::client::Node;
use crate::lost_entries::{LostEntries, decode_history_gaps};
use crate::{ChallengeAnswer, Client, Error, NodeError};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(2);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(10);

impl Client {
    /// Operators only. Has the node hash entries among the first `size`, which `nonce` selects (J5).
    pub async fn challenge_history(
        &self,
        node_id: NodeId,
        nonce: Digest,
        size: u64,
    ) -> Result<ChallengeAnswer, Error> {
        let request =
            &ChallengeHistoryRequest { nonce: encode(&nonce).into(), size, verifies_copy: false };
        let challenge = |node: Node| async move { Ok(node.send_challenge(request).await?.0) };
        self.retry_on_node(node_id, challenge).await
    }

    /// Operators only. Succeeds once the node has read all of its log and its archive, and has repaired
    /// any damage. The timeout applies to each period without progress, and the progress is logged.
    /// Fails if the node has lost entries that another has (J7).
    pub async fn verify_copy(&self, node_id: NodeId) -> Result<(), Error> {
        let nonce = Digest(generate_random_bytes());
        self.challenge_verified_copy(node_id, nonce, 0).await.map(drop)
    }

    /// Like [`Client::challenge_history`] after [`Client::verify_copy`].
    pub(crate) async fn challenge_verified_copy(
        &self,
        node_id: NodeId,
        nonce: Digest,
        size: u64,
    ) -> Result<ChallengeAnswer, Error> {
        let request =
            &ChallengeHistoryRequest { nonce: encode(&nonce).into(), size, verifies_copy: true };
        let (mut previous_bytes, mut poll_interval) = (None, MIN_POLL_INTERVAL);
        let mut next_log_time = Instant::now();
        loop {
            let poll_node = |node: Node| async move {
                let (answer, response) = node.send_challenge(request).await?;
                let positions = decode_history_gaps(&response.history_gaps)?;
                let answer =
                    (answer, LostEntries { node_id, count: response.lost_entry_count, positions });
                let cause = match response.verified_bytes {
                    _ if response.is_copy_verified => return Ok((answer, None)),
                    bytes if bytes == previous_bytes => "the verification of its copy has stalled",
                    bytes => return Ok((answer, bytes)),
                };
                Err(Status::unavailable(cause).into())
            };
            match self.retry_on_node(node_id, poll_node).await? {
                ((answer, lost), None) => {
                    return self.check_lost_entries(&lost).await.map(|()| answer);
                }
                (_, verified_bytes) => previous_bytes = verified_bytes,
            }
            if Instant::now() >= next_log_time {
                next_log_time = Instant::now() + PROGRESS_LOG_INTERVAL;
                tracing::info!(%node_id, verified_bytes = previous_bytes, "waiting until the node has read its whole copy; the timeout applies to each period without progress");
            }
            tokio::time::sleep(poll_interval).await;
            poll_interval = MAX_POLL_INTERVAL.min(2 * poll_interval);
        }
    }
}

impl Node {
    async fn send_challenge(
        mut self,
        request: &ChallengeHistoryRequest,
    ) -> Result<(ChallengeAnswer, ChallengeHistoryResponse), NodeError> {
        let response = self.rpc.challenge_history(request.clone()).await?.into_inner();
        let archive_id = (!response.archive_id.is_empty()).then(|| decode(&response.archive_id));
        let (digest, archive_id) = (decode(&response.digest)?, archive_id.transpose()?);
        Ok((ChallengeAnswer { digest, archive_id }, response))
    }
}
