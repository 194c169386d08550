//! Saves the highest checkpoint, so that reads include every acknowledged append also after a restart
//! of the gateway (P3). A response waits for a write, but not for the disk.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use nuvale_client::Client;
use nuvale_gateway::SaveCheckpoint;
use parking_lot::Mutex;

use crate::checkpoint_file::RecentFile;
use crate::exit::UnavailableError;
use crate::session::Session;

const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub struct CheckpointSaver {
    client: Client,
    file: Mutex<RecentFile>,
    /// Why the last sync failed.
    sync_error: Arc<Mutex<Option<String>>>,
}

impl CheckpointSaver {
    /// The future makes the checkpoint durable once per interval, and blocks its thread meanwhile.
    pub fn new(mut session: Session) -> anyhow::Result<(Self, impl Future<Output = Infallible>)> {
        let client = session.client.clone();
        let (highest, unlinked) =
            (client.get_trusted_checkpoint(), client.list_unlinked_checkpoints());
        let epochs = client.cluster().get_epochs();
        session.checkpoint_file.advance(&highest, &unlinked, &epochs).map_err(UnavailableError)?;
        let file =
            Mutex::new(session.checkpoint_file.open_recent_file().map_err(UnavailableError)?);
        let sync_error = Arc::new(Mutex::new(None));
        Ok((Self { client, file, sync_error: sync_error.clone() }, async move {
            loop {
                tokio::time::sleep(SYNC_INTERVAL).await;
                let loaded = session.record_concurrent_checkpoint();
                let error = session.save_checkpoint().await.and(loaded).err();
                let message = error.map(|error| format!("{error:#}"));
                *sync_error.lock() = message.inspect(|message| tracing::error!("{message}"));
            }
        }))
    }
}

impl SaveCheckpoint for CheckpointSaver {
    fn save_checkpoint(&self) -> anyhow::Result<()> {
        let Some(certificate) = self.client.get_trusted_checkpoint().certificate else {
            return Ok(());
        };
        self.file.lock().save_certificate(&certificate, &self.client.cluster().get_epochs())
    }

    fn check_durability(&self) -> anyhow::Result<()> {
        self.sync_error.lock().clone().map_or(Ok(()), |message| Err(anyhow!(message)))
    }
}
