//! C10: restarts a node that has missed changes of its peers' keys or of its own addresses, with the
//! proofs of those changes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use nuvale_api::epoch_file::extend_epoch_file;
use nuvale_consensus::{Input, NodeState};
use nuvale_storage::Ledger;
use nuvale_types::{EpochChain, NodeIdentity};
use tokio::time::{Instant, sleep};

use crate::peer::Connector;
use crate::progress::SharedStatus;
use crate::recovery_files::get_received_epoch_file;
use crate::resources::NodeOptions;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long a node lacks connections to a quorum before each search.
const SEARCH_INTERVAL: Duration = Duration::from_secs(2);
const PEERS_PER_SEARCH: usize = 4;

pub struct EpochDiscovery {
    pub options: Arc<NodeOptions>,
    /// The epochs from which the node took its listening addresses.
    pub start_epochs: EpochChain,
    pub connector: Arc<Connector>,
    pub ledger: Arc<Ledger>,
    pub status: SharedStatus,
    pub needs_restart: Arc<AtomicBool>,
}

impl EpochDiscovery {
    /// Stops the node once the epochs that it needs are durable.
    pub async fn run(self) {
        let epochs = tokio::select! {
            epochs = self.wait_for_missed_move() => epochs,
            epochs = self.search_while_disconnected() => epochs,
        };
        let (epoch, epochs) = (epochs.current().epoch(), Arc::new(epochs));
        while let Err(error) = self.save_epochs(epochs.clone()).await {
            tracing::warn!(%epoch, "cannot save the missed epochs: {error:#}");
            sleep(SEARCH_INTERVAL).await;
        }
        tracing::info!(%epoch, "restarting with the keys and addresses of a missed epoch");
        self.needs_restart.store(true, Ordering::SeqCst);
        self.connector.inbound.events.send_input(Input::Shutdown);
    }

    fn get_epochs(&self) -> EpochChain {
        self.connector.inbound.membership.select_newest_epochs(&self.ledger.get_epochs())
    }

    async fn save_epochs(&self, epochs: Arc<EpochChain>) -> anyhow::Result<()> {
        let path = get_received_epoch_file(&self.options.data_directory);
        Ok(tokio::task::spawn_blocking(move || extend_epoch_file(&path, &epochs)).await??)
    }

    /// A move that commits once the node has caught up waits for the operator's restart.
    async fn wait_for_missed_move(&self) -> EpochChain {
        let find_addresses = |epochs: &EpochChain| {
            self.options
                .get_peer_address(epochs)
                .ok()
                .zip(self.options.get_client_address(epochs).ok())
        };
        loop {
            let (status, epochs) = (self.status.get_status(), self.get_epochs());
            if find_addresses(&epochs)
                .is_some_and(|it| Some(it) != find_addresses(&self.start_epochs))
            {
                return epochs;
            }
            if status.state != NodeState::CatchingUp && status.epoch <= epochs.current().epoch() {
                return std::future::pending().await;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn search_while_disconnected(&self) -> EpochChain {
        let (inbound, own_id) = (&self.connector.inbound, self.options.node_id);
        let (mut search_at, mut first_index) = (Instant::now() + SEARCH_INTERVAL, 0);
        loop {
            sleep(POLL_INTERVAL).await;
            let committee = inbound.membership.get_newest_committee();
            let connected_ids = inbound.peers.list_connected().into_iter().chain([own_id]);
            let voter_count = connected_ids.filter(|id| committee.get_voter(*id).is_ok()).count();
            if voter_count >= committee.quorums().quorum
                || !inbound.membership.is_listed_in(&committee)
            {
                search_at = Instant::now() + SEARCH_INTERVAL;
            }
            if Instant::now() < search_at {
                continue;
            }
            let peers = Vec::from_iter(
                committee.configuration().iter_all_nodes().filter(|it| it.id != own_id),
            );
            let selected =
                peers.iter().cycle().skip(first_index).take(PEERS_PER_SEARCH.min(peers.len()));
            let chains = join_all(selected.map(|peer| self.fetch_epochs(peer))).await;
            let newest = chains.into_iter().max_by_key(|epochs| epochs.current().epoch());
            if let Some(epochs) =
                newest.filter(|it| it.current().epoch() > self.get_epochs().current().epoch())
            {
                return epochs;
            }
            (search_at, first_index) = (
                Instant::now() + SEARCH_INTERVAL,
                (first_index + PEERS_PER_SEARCH) % peers.len().max(1),
            );
        }
    }

    /// The known epochs, and the later ones that `peer` proves.
    async fn fetch_epochs(&self, peer: &NodeIdentity) -> EpochChain {
        let mut epochs = self.get_epochs();
        let extend = async {
            while let Some(proof) =
                self.connector.fetch_epoch_proof(peer, epochs.current().epoch()).await?
            {
                let known_epoch = epochs.current().epoch();
                epochs.extend(proof)?;
                anyhow::ensure!(epochs.current().epoch() > known_epoch, "it repeats a known epoch");
            }
            anyhow::Ok(())
        };
        if let Err(error) = extend.await {
            tracing::debug!(peer = %peer.id, "cannot fetch epoch proofs: {error:#}");
        }
        epochs
    }
}
