//! What all clients of one ledger in one process share.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::FileError;
use nuvale_flow::ClusterHealth;
use nuvale_types::encoding::decode;
use nuvale_types::{
    Committee, Configuration, ConfigurationError, Epoch, EpochChain, EpochProof, LedgerId,
    VerifyError,
};
use parking_lot::RwLock;

use crate::certificate_cache::CertificateCache;

/// The verified epochs, recently verified certificates and the health of each node. Cheap to clone.
#[derive(Clone)]
pub struct Cluster(Arc<SharedState>);

struct SharedState {
    certificates: RwLock<Arc<CertificateCache>>,
    epoch_verification: tokio::sync::Mutex<()>,
    health: ClusterHealth,
    verification_error_count: AtomicU64,
}

impl Cluster {
    /// `genesis` is the only trust anchor. Clients fetch and verify later epochs by themselves.
    pub fn new(genesis: Configuration) -> Result<Self, ConfigurationError> {
        EpochChain::new(genesis).map(Self::from_epochs)
    }

    /// Reads the genesis configuration from a `cluster.toml`, and verifies the epoch proofs in the
    /// `cluster.epochs.json` beside it, if there is one.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, FileError> {
        read_epochs(path).map(Self::from_epochs)
    }

    /// Starts from saved epochs, which works even if no node of the genesis remains.
    pub fn from_epochs(epochs: EpochChain) -> Self {
        // All names are then resolved at once, and not one after each failover.
        let nodes = epochs.current().configuration().iter_all_nodes();
        nodes.for_each(|node| nuvale_api::resolver::prefetch_address(&node.client_address));
        Self(Arc::new(SharedState {
            health: ClusterHealth::new(epochs.current().clone()),
            certificates: RwLock::new(Arc::new(CertificateCache::new(epochs))),
            epoch_verification: tokio::sync::Mutex::default(),
            verification_error_count: AtomicU64::new(0),
        }))
    }

    pub fn ledger_id(&self) -> LedgerId {
        self.0.certificates.read().epochs.ledger_id()
    }

    /// The epochs that are verified so far.
    pub fn get_epochs(&self) -> Arc<EpochChain> {
        self.0.certificates.read().epochs.clone()
    }

    /// The committee of the newest verified epoch.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.0.certificates.read().epochs.current().clone()
    }

    /// Verifies `proof` and adds the epoch that it starts, unless that epoch is known.
    pub fn add_epoch_proof(&self, proof: Arc<EpochProof>) -> Result<(), VerifyError> {
        let mut certificates = self.0.certificates.write();
        let mut epochs = EpochChain::clone(&certificates.epochs);
        epochs.extend(proof)?;
        if epochs.current().epoch() > certificates.epochs.current().epoch() {
            self.0.health.set_committee(epochs.current().clone());
            *certificates = Arc::new(CertificateCache::new(epochs));
        }
        Ok(())
    }

    /// Returns the proof that ends `epoch`, and decodes and verifies `encoded` only if there is none
    /// yet. All clients see a new epoch at once, and a proof with 400 keys takes milliseconds.
    pub(crate) async fn resolve_epoch_proof(
        &self,
        epoch: Epoch,
        encoded: &[u8],
    ) -> Result<Arc<EpochProof>, VerifyError> {
        let _turn = self.0.epoch_verification.lock().await;
        let find_proof = || self.get_epochs().proofs().get(epoch.0 as usize).cloned();
        if find_proof().is_none() {
            self.add_epoch_proof(decode(encoded)?)?;
        }
        find_proof()
            .ok_or(VerifyError::InvalidEpochChange("it ends another epoch than the requested one"))
    }

    /// How many responses failed verification, over all clients. None of them reached a caller.
    pub fn verification_error_count(&self) -> u64 {
        self.0.verification_error_count.load(Ordering::Relaxed)
    }

    pub(crate) fn count_verification_error(&self) {
        self.0.verification_error_count.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn get_certificate_cache(&self) -> Arc<CertificateCache> {
        self.0.certificates.read().clone()
    }

    pub(crate) fn health(&self) -> &ClusterHealth {
        &self.0.health
    }
}
