//! A client whose highest checkpoint persists between commands.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use nuvale_api::epoch_file::get_epoch_file;
use nuvale_client::{Client, Cluster, Error, TrustedCheckpoint};
use nuvale_types::{Checkpoint, Epoch, EpochChain, Position};

use crate::checkpoint_file::CheckpointFile;
use crate::exit::ClassifyError;
use crate::options::ClientOptions;

/// How long output may wait for consistency proofs between checkpoints that are each certified.
const CONSISTENCY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Session {
    pub client: Client,
    pub checkpoint_file: CheckpointFile,
    /// What this process last loaded from or gave to the file.
    saved_state: (Checkpoint, Epoch),
}

impl Session {
    /// Fails now, and not after an append, if the checkpoint file is not writable.
    pub async fn open(options: &ClientOptions) -> anyhow::Result<Self> {
        let mut session = Self::connect(options).await?;
        session.checkpoint_file.open_lock_file().or_usage_error()?;
        session.certify_saved_checkpoint().await?;
        Ok(session)
    }

    /// Replaces a saved checkpoint that has no certificate with a certified one that extends it.
    async fn certify_saved_checkpoint(&mut self) -> anyhow::Result<()> {
        let TrustedCheckpoint { checkpoint, certificate } = self.client.get_trusted_checkpoint();
        if checkpoint.size == 0 || certificate.is_some() {
            return Ok(());
        }
        let (path, size) = (self.checkpoint_file.get_path(), checkpoint.size);
        self.client.read(Position(0), 0, 0).await.with_context(|| {
            format!(
                "cannot confirm the checkpoint of size {size} in {path:?}, which has no certificate"
            )
        })?;
        let highest = self.client.get_trusted_checkpoint();
        self.checkpoint_file.advance(&highest, &self.client.cluster().get_epochs())
    }

    /// For a command that verifies no checkpoint, and so needs no writable directory.
    pub async fn open_client(options: &ClientOptions) -> anyhow::Result<Client> {
        Ok(Self::connect(options).await?.client)
    }

    /// Nodes give epoch proofs to a host key too, which has no client role.
    pub async fn fetch_epochs(options: &ClientOptions) -> anyhow::Result<Arc<EpochChain>> {
        let client = Self::load(options).or_usage_error()?.client;
        client
            .refresh_epochs()
            .await
            .with_context(|| format!("cannot fetch the epochs with the key {:?}", options.key))?;
        client.get_status().await;
        Ok(client.cluster().get_epochs())
    }

    /// Loads the files that `options` name. Connects only if the known epochs lack the key or the
    /// pinned node.
    async fn connect(options: &ClientOptions) -> anyhow::Result<Self> {
        let session = Self::load(options).or_usage_error()?;
        session.client.get_role().await.with_context(|| {
            format!(
                "the key {:?} is unknown to this ledger; check --key and --cluster",
                options.key
            )
        })?;
        if let Some(node_id) = options.node
            && session.client.cluster().get_committee().find_node(node_id).is_none()
        {
            let refresh = session.client.refresh_epochs().await;
            refresh.with_context(|| format!("cannot find node {node_id}; check --node"))?;
        }
        Ok(session)
    }

    /// Contacts no node, and accepts a key without a client role.
    pub fn load(options: &ClientOptions) -> anyhow::Result<Self> {
        let mut epochs = options.cluster.load_epochs()?;
        let (key, epoch_in_file) = (options.load_key()?, epochs.current().epoch());
        let checkpoint_file =
            CheckpointFile::new(options.get_checkpoint_path(), epochs.ledger_id());
        let saved = checkpoint_file.load(&mut epochs)?;
        let saved_state = (saved.checkpoint, epochs.current().epoch());
        let client_options = nuvale_client::ClientOptions {
            pinned_node: options.node,
            timeout: options.timeout.duration,
            known_checkpoint: Some(saved_state.0),
            ..Default::default()
        };
        let epoch_file = get_epoch_file(&options.cluster.get_cluster_file());
        let cluster = Cluster::with_epoch_file(epochs, epoch_file);
        if saved_state.1 > epoch_in_file {
            cluster.update_epoch_file();
        }
        let client = Client::new(cluster, key, client_options);
        saved
            .certificate
            .iter()
            .try_for_each(|certificate| client.record_certificate(certificate))?;
        Ok(Self { client, checkpoint_file, saved_state })
    }

    /// Persists the highest checkpoint. Call it before printing anything that the checkpoint proves,
    /// so that any command that starts after the output includes it (P3).
    pub async fn save_checkpoint(&mut self) -> anyhow::Result<()> {
        let highest = self.client.get_trusted_checkpoint();
        let epochs = self.client.cluster().get_epochs();
        let state = (highest.checkpoint, epochs.current().epoch());
        if state == self.saved_state {
            return Ok(());
        }
        self.record_concurrent_checkpoint(&epochs)?;
        // A missing proof shows no fork, and must not withhold a certified result.
        if let Ok(Err(fork @ Error::Fork(_))) =
            tokio::time::timeout(CONSISTENCY_TIMEOUT, self.client.link_checkpoints()).await
        {
            return Err(fork.into());
        }
        self.checkpoint_file.advance(&highest, &epochs)?;
        self.saved_state = state;
        Ok(())
    }

    /// Like [`Session::save_checkpoint`], unless the saved checkpoint already has `size` entries.
    /// Output that lags behind the client then waits for few disk flushes.
    pub async fn save_checkpoint_covering(&mut self, size: u64) -> anyhow::Result<()> {
        if size <= self.saved_state.0.size { Ok(()) } else { self.save_checkpoint().await }
    }

    /// P2: gives the client the checkpoint that a concurrent command may have stored.
    fn record_concurrent_checkpoint(&self, epochs: &EpochChain) -> anyhow::Result<()> {
        if self
            .checkpoint_file
            .find_checkpoint()?
            .is_some_and(|stored| stored != self.saved_state.0)
            && let Some(certificate) = self.checkpoint_file.load(&mut epochs.clone())?.certificate
        {
            self.client.record_certificate(&certificate)?;
        }
        Ok(())
    }
}
