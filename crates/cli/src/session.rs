//! A client whose highest checkpoint persists between commands.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use nuvale_api::epoch_file::get_epoch_file;
use nuvale_client::{Client, Cluster, Error, TrustedCheckpoint};
use nuvale_types::{Checkpoint, Epoch, EpochChain, Position};

use crate::checkpoint_file::CheckpointFile;
use crate::exit::{ClassifyError, UnavailableError};
use crate::options::ClientOptions;

/// How long output may wait for consistency proofs between checkpoints that are each certified.
const CONSISTENCY_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Session {
    pub client: Client,
    pub checkpoint_file: CheckpointFile,
    /// What this process last loaded from or gave to the file.
    saved_state: (Checkpoint, Epoch),
    /// The pending records whose proofs this process no longer waits for.
    unlinked_checkpoints: Vec<TrustedCheckpoint>,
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
        let unlinked = self.client.list_unlinked_checkpoints();
        let epochs = self.client.cluster().get_epochs();
        Ok(self.checkpoint_file.advance(&highest, &unlinked, &epochs).map_err(UnavailableError)?)
    }

    /// For a command that verifies no checkpoint, and so needs no writable directory.
    pub async fn open_client(options: &ClientOptions) -> anyhow::Result<Client> {
        Ok(Self::connect(options).await?.client)
    }

    /// Nodes give epoch proofs to a host key too, which has no client role.
    pub async fn fetch_epochs(options: &ClientOptions) -> anyhow::Result<Arc<EpochChain>> {
        let client = Self::load(options)?.client;
        client
            .refresh_epochs()
            .await
            .with_context(|| format!("cannot fetch the epochs with the key {:?}", options.key))?;
        // A status reveals a node that is ahead. Nodes refuse it to a host key, and raise an alert.
        let public_key = options.key.load_signer()?.public_key();
        if client.cluster().get_committee().find_role(&public_key).is_some() {
            client.get_status().await;
        }
        Ok(client.cluster().get_epochs())
    }

    /// Loads the files that `options` name. Connects only if the known epochs lack the key or the
    /// pinned node.
    async fn connect(options: &ClientOptions) -> anyhow::Result<Self> {
        let session = Self::load(options)?;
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
        let mut epochs = options.cluster.load_epochs().or_usage_error()?;
        let (key, epoch_in_file) = (options.key.load_signer()?, epochs.current().epoch());
        let mut checkpoint_file =
            CheckpointFile::new(&options.get_checkpoint_path()?, epochs.ledger_id())
                .or_usage_error()?;
        let saved = checkpoint_file.load(&mut epochs).or_usage_error()?;
        let (uncertified, saved_epoch) =
            (saved.iter().find(|it| it.certificate.is_none()), epochs.current().epoch());
        let client_options = nuvale_client::ClientOptions {
            pinned_node: options.node,
            timeout: options.timeout.duration,
            known_checkpoint: uncertified.map(|saved| saved.checkpoint),
            ..Default::default()
        };
        let epoch_file = get_epoch_file(&options.cluster.get_cluster_file());
        let cluster = Cluster::with_epoch_file(epochs, epoch_file);
        if saved_epoch > epoch_in_file {
            cluster.update_epoch_file();
        }
        let client = Client::new(cluster, key, client_options);
        record_certificates(&client, &saved)?;
        // With several checkpoints, the first save must run even if the client has learned nothing.
        let lowest = saved.iter().map(|it| it.checkpoint).min_by_key(|checkpoint| checkpoint.size);
        let saved_state = (lowest.unwrap_or_else(Checkpoint::empty), saved_epoch);
        Ok(Self { client, checkpoint_file, saved_state, unlinked_checkpoints: Vec::new() })
    }

    /// Persists the highest checkpoint. Call it before printing anything that the checkpoint proves,
    /// so that any command that starts after the output includes it (P3).
    pub async fn save_checkpoint(&mut self) -> anyhow::Result<()> {
        let (client, cluster) = (self.client.clone(), self.client.cluster().clone());
        if (client.get_highest_checkpoint(), cluster.get_committee().epoch()) == self.saved_state
            && client.list_unlinked_checkpoints() == self.unlinked_checkpoints
        {
            return Ok(());
        }
        self.record_concurrent_checkpoint()?;
        let highest = client.get_trusted_checkpoint();
        let (mut unlinked, epochs) = (client.list_unlinked_checkpoints(), cluster.get_epochs());
        // A missing proof shows no fork, and must not withhold a certified result. The checkpoint that
        // needs it stays saved, so that a later command finds the fork.
        let linking = client.link_checkpoints_except(&self.unlinked_checkpoints);
        if let Ok(Err(fork @ Error::Fork(_))) =
            tokio::time::timeout(CONSISTENCY_TIMEOUT, linking).await
        {
            return Err(fork.into());
        }
        let remaining = client.list_unlinked_checkpoints();
        unlinked.retain(|checkpoint| remaining.contains(checkpoint));
        self.checkpoint_file.advance(&highest, &unlinked, &epochs).map_err(UnavailableError)?;
        self.saved_state = (highest.checkpoint, epochs.current().epoch());
        self.unlinked_checkpoints = unlinked;
        Ok(())
    }

    /// Like [`Session::save_checkpoint`], unless the saved checkpoint already has `size` entries.
    /// Output that lags behind the client then waits for few disk flushes.
    pub async fn save_checkpoint_covering(&mut self, size: u64) -> anyhow::Result<()> {
        if size <= self.saved_state.0.size { Ok(()) } else { self.save_checkpoint().await }
    }

    /// P2: gives the client the checkpoints that concurrent processes have saved.
    pub fn record_concurrent_checkpoint(&mut self) -> anyhow::Result<()> {
        let cluster = self.client.cluster();
        let mut epochs = EpochChain::clone(&cluster.get_epochs());
        let known_epoch = epochs.current().epoch();
        let saved = self.checkpoint_file.load(&mut epochs).map_err(UnavailableError)?;
        for proof in epochs.get_proofs_after(known_epoch) {
            cluster.add_epoch_proof(proof.clone())?;
        }
        Ok(record_certificates(&self.client, &saved)?)
    }
}

fn record_certificates(client: &Client, checkpoints: &[TrustedCheckpoint]) -> Result<(), Error> {
    let mut certificates = checkpoints.iter().filter_map(|saved| saved.certificate.as_ref());
    certificates.try_for_each(|certificate| client.record_certificate(certificate))
}
