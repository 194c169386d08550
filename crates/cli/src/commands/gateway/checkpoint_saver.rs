//! Saves the highest checkpoint, so that reads include every acknowledged append also after a restart
//! of the gateway (P3). A response waits for a write, but not for the disk.

use std::convert::Infallible;
use std::time::Duration;

use nuvale_client::Client;
use nuvale_gateway::SaveCheckpoint;
use parking_lot::Mutex;

use crate::checkpoint_file::CheckpointFile;
use crate::session::Session;

const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub struct CheckpointSaver {
    client: Client,
    file: CheckpointFile,
    saved_size: Mutex<u64>,
}

impl CheckpointSaver {
    /// The future makes the checkpoint durable once per interval, and blocks its thread meanwhile.
    pub fn new(mut session: Session) -> anyhow::Result<(Self, impl Future<Output = Infallible>)> {
        let (client, mut file) = (session.client.clone(), session.checkpoint_file.clone());
        file.advance(&client.get_trusted_checkpoint(), &client.cluster().get_epochs())?;
        Ok((Self { client, file, saved_size: Mutex::new(0) }, async move {
            loop {
                tokio::time::sleep(SYNC_INTERVAL).await;
                if let Err(error) = session.save_checkpoint().await {
                    tracing::error!("{error:#}");
                }
            }
        }))
    }
}

impl SaveCheckpoint for CheckpointSaver {
    fn save_checkpoint(&self) -> anyhow::Result<()> {
        let mut saved_size = self.saved_size.lock();
        if let Some(certificate) = self.client.get_trusted_checkpoint().certificate
            && certificate.checkpoint().size > *saved_size
        {
            self.file.advance_without_sync(&certificate)?;
            *saved_size = certificate.checkpoint().size;
        }
        Ok(())
    }
}
