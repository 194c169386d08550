//! Saves the highest checkpoint before a response depends on it, so that reads include every
//! acknowledged append also after a restart of the gateway (P3).

use tokio::sync::{mpsc, oneshot};

use crate::session::Session;

/// Each connection has at most one request here.
pub struct CheckpointSaver(mpsc::UnboundedSender<(u64, oneshot::Sender<anyhow::Result<()>>)>);

impl CheckpointSaver {
    /// The future performs the writes, and blocks its thread. One write serves all waiting callers.
    pub fn new(mut session: Session) -> (Self, impl Future<Output = ()>) {
        let (sender, mut requests) = mpsc::unbounded_channel();
        (Self(sender), async move {
            while let Some((size, reply)) = requests.recv().await {
                reply.send(session.save_checkpoint_covering(size).await).ok();
            }
        })
    }

    /// Returns when the file has a checkpoint of at least `size` entries, which the client has seen.
    pub async fn save_checkpoint(&self, size: u64) -> anyhow::Result<()> {
        let (reply, result) = oneshot::channel();
        self.0.send((size, reply))?;
        result.await?
    }
}
