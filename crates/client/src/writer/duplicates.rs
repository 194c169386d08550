//! Sends copies of a writer's submissions to a second node, for `StreamOptions::duplicate_fraction`.

use bytes::Bytes;
use nuvale_api::proto::AppendRequest;
use nuvale_flow::limits::{BACKGROUND_TIMEOUT, MAX_BACKGROUND_REQUESTS};
use nuvale_types::{NodeId, Submission};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::call::build_first_request;
use super::transport::Transport;
use crate::NodeError;
use crate::client::Node;

/// An `Append` call whose answers decide nothing, and so are not verified. Dropping it ends the call.
pub(super) struct DuplicateCall {
    node_id: NodeId,
    submissions: mpsc::Sender<Bytes>,
    _task: AbortOnDropHandle<()>,
}

impl DuplicateCall {
    pub fn open(node: Node) -> Self {
        let (node_id, (submissions, mut queue)) = (node.id, mpsc::channel(MAX_BACKGROUND_REQUESTS));
        let task = tokio::spawn(async move {
            if let Err(error) = send_submissions(node.clone(), &mut queue).await {
                node.client.record_failure(node_id, &error);
                // `queue` stays open meanwhile, so that each copy does not cost a handshake.
                sleep(BACKGROUND_TIMEOUT).await;
            }
        });
        Self { node_id, submissions, _task: AbortOnDropHandle::new(task) }
    }

    pub fn is_usable_for(&self, node_id: NodeId) -> bool {
        self.node_id == node_id && !self.submissions.is_closed()
    }

    /// Drops `submission` if `MAX_BACKGROUND_REQUESTS` are unanswered and as many are queued.
    pub fn send_submission(&self, submission: &Submission) {
        self.submissions.try_send(submission.encoded().clone()).ok();
    }
}

async fn send_submissions(
    mut node: Node,
    queue: &mut mpsc::Receiver<Bytes>,
) -> Result<(), NodeError> {
    let first_request = build_first_request(&node, node.client.get_highest_checkpoint(), true);
    let opening = timeout(BACKGROUND_TIMEOUT, Transport::open_framed(&mut node, first_request));
    let mut transport = opening.await.map_err(|_| NodeError::Timeout)??;
    let mut unanswered_count = 0usize;
    loop {
        tokio::select! {
            biased;
            encoded = queue.recv(), if unanswered_count < MAX_BACKGROUND_REQUESTS => {
                let Some(encoded) = encoded else { return Ok(()) };
                unanswered_count += 1;
                transport.send(AppendRequest { start: None, submissions: vec![encoded] })?;
            }
            response = transport.receive() => {
                let response = response?;
                let answer_count = response.appended.len() + response.refusals.len();
                unanswered_count = unanswered_count.saturating_sub(answer_count);
            }
        }
    }
}
