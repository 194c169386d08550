//! Saves the highest checkpoint, so that reads include every acknowledged append also after a restart
//! of the gateway (P3). A response waits for a write, but not for the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use nuvale_client::{Client, EntryLocation};
use nuvale_gateway::SaveCheckpoint;
use nuvale_types::StreamKey;
use parking_lot::Mutex;

use crate::checkpoint_file::{CheckpointFile, RecentFile};
use crate::exit::UnavailableError;
use crate::session::Session;

const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub struct CheckpointSaver {
    client: Client,
    file: Mutex<RecentFile>,
    checkpoint_file: CheckpointFile,
    /// Of a pinned gateway: the newest entry of each stream that has a file.
    written_entries: Mutex<BTreeMap<StreamKey, EntryLocation>>,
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
        let checkpoint_file = session.checkpoint_file.clone();
        let mut written_entries = BTreeMap::from_iter(client.list_own_entries());
        if !written_entries.is_empty() {
            let saved_entries = BTreeSet::from_iter(checkpoint_file.list_own_entries()?);
            written_entries
                .retain(|stream, location| saved_entries.contains(&(*stream, *location)));
        }
        let written_entries = Mutex::new(written_entries);
        Ok((
            Self { client, file, checkpoint_file, written_entries, sync_error: sync_error.clone() },
            async move {
                loop {
                    tokio::time::sleep(SYNC_INTERVAL).await;
                    let loaded = session.record_concurrent_checkpoint();
                    let mut saved = session.save_checkpoint().await;
                    if !session.client.list_own_entries().is_empty() {
                        saved = saved.and_then(|()| session.checkpoint_file.sync_own_entries());
                    }
                    let error = saved.and(loaded).err();
                    let message = error.map(|error| format!("{error:#}"));
                    *sync_error.lock() = message.inspect(|message| tracing::error!("{message}"));
                }
            },
        ))
    }
}

impl SaveCheckpoint for CheckpointSaver {
    fn save_checkpoint(&self) -> anyhow::Result<()> {
        // In this order, the certificate includes the entries.
        let own_entries = self.client.list_own_entries();
        let Some(certificate) = self.client.get_trusted_checkpoint().certificate else {
            return Ok(());
        };
        self.file.lock().save_certificate(&certificate, &self.client.cluster().get_epochs())?;
        let mut written_entries = self.written_entries.lock();
        for (stream, location) in own_entries {
            let previous = written_entries.get(&stream).copied().filter(|it| {
                *it <= location || !self.client.list_lost_entries().contains(&(stream, *it))
            });
            if previous < Some(location) {
                self.checkpoint_file.write_own_entry(stream, location, previous)?;
                if let Some(leaf_hash) = self.client.find_own_leaf_hash(stream, location) {
                    self.checkpoint_file.write_own_leaf_hash(stream, location, leaf_hash);
                }
                written_entries.insert(stream, location);
            }
        }
        Ok(())
    }

    fn check_durability(&self) -> anyhow::Result<()> {
        self.sync_error.lock().clone().map_or(Ok(()), |message| Err(anyhow!(message)))
    }
}
