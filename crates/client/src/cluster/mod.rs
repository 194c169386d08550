//! What all clients of one ledger in one process share.

mod certificate_cache;
mod epoch_lease;
mod query_limiter;
mod quorum_rounds;

use std::io::ErrorKind::{
    Interrupted, NotFound, PermissionDenied, ReadOnlyFilesystem, ResourceBusy,
};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use nuvale_api::epoch_file::{extend_epoch_file, extend_from_file, get_epoch_file, read_epochs};
use nuvale_api::files::{FileError, FileErrorCause};
use nuvale_flow::ClusterHealth;
use nuvale_types::encoding::{decode, decode_prefix};
use nuvale_types::{
    Committee, Configuration, ConfigurationError, EnvelopeFormat, Epoch, EpochChain, EpochProof,
    LedgerId, VerifyError,
};
use parking_lot::{Mutex, RwLock};

use self::certificate_cache::CertificateCache;
use self::epoch_lease::EpochLease;
pub(crate) use self::epoch_lease::{ClockReading, MAX_EPOCH_LEASE_DURATION};
pub(crate) use self::query_limiter::QueryPermit;
use self::quorum_rounds::QuorumRounds;
pub(crate) use self::quorum_rounds::Round;
use crate::parallel::run_on_new_thread;

/// How often a cluster in use checks whether its epoch file has changed.
const EPOCH_FILE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const THREAD_NAME: &str = "nuvale-epochs";

/// The verified epochs, recently verified certificates and the health of each node. Cheap to clone.
#[derive(Clone)]
pub struct Cluster(Arc<SharedState>);

struct SharedState {
    certificates: RwLock<Arc<CertificateCache>>,
    /// Of the newest epoch. Each append reads it, and would contend for the lock of `certificates`.
    max_entry_bytes: AtomicU32,
    /// The newest one, for the same reason.
    epoch: AtomicU64,
    epoch_verification: tokio::sync::Mutex<()>,
    epoch_file: Option<EpochFile>,
    health: ClusterHealth,
    quorum_rounds: QuorumRounds,
    epoch_lease: EpochLease,
    verification_error_count: AtomicU64,
}

struct EpochFile {
    path: PathBuf,
    next_poll_time: Mutex<Instant>,
    /// The inode, length and change time at the last read.
    loaded_version: Mutex<Option<(u64, u64, i64, i64)>>,
    /// Their save has failed with a transient error. The next reload repeats it.
    unsaved_epochs: Mutex<Option<EpochChain>>,
    has_last_save_failed: AtomicBool,
}

impl Cluster {
    /// `genesis` is the only trust anchor. Clients fetch and verify later epochs by themselves.
    pub fn new(genesis: Configuration) -> Result<Self, ConfigurationError> {
        EpochChain::new(genesis).map(Self::from_epochs)
    }

    /// Reads the genesis configuration from a `cluster.toml`, and verifies the epoch proofs in the
    /// `cluster.epochs.json` beside it, if there is one. Each epoch that a client learns from a node
    /// is saved there before any receipt of that epoch is returned. Epochs that another process adds
    /// to the file are adopted, so a client survives a change of every node's key or address.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, FileError> {
        Ok(Self::with_epoch_file(read_epochs(&path)?, get_epoch_file(path.as_ref())))
    }

    /// Starts from saved epochs, which works even if no node of the genesis remains.
    pub fn from_epochs(epochs: EpochChain) -> Self {
        Self::from_parts(epochs, None)
    }

    /// Like [`Cluster::from_epochs`], and shares later epochs through `epoch_file`.
    pub fn with_epoch_file(epochs: EpochChain, epoch_file: PathBuf) -> Self {
        // The process may change its working directory.
        Self::from_parts(epochs, Some(std::path::absolute(&epoch_file).unwrap_or(epoch_file)))
    }

    fn from_parts(epochs: EpochChain, epoch_file: Option<PathBuf>) -> Self {
        // All names are then resolved at once, and not one after each failover.
        let nodes = epochs.current().configuration().iter_all_nodes();
        nodes.for_each(|node| nuvale_api::resolver::prefetch_address(&node.client_address));
        Self(Arc::new(SharedState {
            health: ClusterHealth::new(epochs.current().clone()),
            max_entry_bytes: epochs.current().configuration().limits.max_entry_bytes.into(),
            epoch: epochs.current().epoch().0.into(),
            certificates: RwLock::new(Arc::new(CertificateCache::new(epochs))),
            epoch_verification: tokio::sync::Mutex::default(),
            epoch_file: epoch_file.map(|path| EpochFile {
                path,
                next_poll_time: Mutex::new(Instant::now()),
                loaded_version: Mutex::default(),
                unsaved_epochs: Mutex::default(),
                has_last_save_failed: AtomicBool::default(),
            }),
            quorum_rounds: QuorumRounds::default(),
            epoch_lease: EpochLease::default(),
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

    /// Covers every position of the epochs that are verified so far.
    pub fn get_envelope_format(&self) -> EnvelopeFormat {
        self.0.certificates.read().epochs.get_envelope_format()
    }

    /// The committee of the newest verified epoch.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.0.certificates.read().epochs.current().clone()
    }

    /// The limit of the newest verified epoch.
    pub fn get_max_entry_bytes(&self) -> usize {
        self.0.max_entry_bytes.load(Ordering::Relaxed) as usize
    }

    pub(crate) fn get_newest_epoch(&self) -> Epoch {
        Epoch(self.0.epoch.load(Ordering::Relaxed))
    }

    /// Verifies `proof` and adds the epoch that it starts, unless that epoch is known. Blocks on the
    /// disk to save it in the epoch file.
    pub fn add_epoch_proof(&self, proof: Arc<EpochProof>) -> Result<(), VerifyError> {
        if !proof.record.change.configuration.members.is_complete() {
            return Err(ConfigurationError::OmittedMembers.into());
        }
        let mut epochs = EpochChain::clone(&self.get_epochs());
        epochs.extend(proof)?;
        if epochs.current().epoch() > self.get_committee().epoch() {
            self.save_epochs(&epochs);
        }
        self.adopt_epochs(epochs);
        Ok(())
    }

    fn adopt_epochs(&self, epochs: EpochChain) {
        let mut certificates = self.0.certificates.write();
        let get_extent = |it: &EpochChain| (it.current().epoch(), it.proofs().len());
        if epochs.current().epoch() > certificates.epochs.current().epoch() {
            self.0.health.set_committee(epochs.current().clone());
        }
        if get_extent(&epochs) > get_extent(&certificates.epochs) {
            let limits = &epochs.current().configuration().limits;
            self.0.max_entry_bytes.store(limits.max_entry_bytes, Ordering::Relaxed);
            self.0.epoch.store(epochs.current().epoch().0, Ordering::Relaxed);
            *certificates = Arc::new(CertificateCache::new(epochs));
        }
    }

    /// Returns the proofs, and decodes and verifies only the unknown ones: all clients see a new epoch at
    /// once, and a proof with 400 keys takes milliseconds.
    pub(crate) async fn resolve_epoch_proofs(
        &self,
        encoded: &[Bytes],
    ) -> Result<Vec<Arc<EpochProof>>, VerifyError> {
        let epochs = self.get_epochs();
        if let Some(known) = encoded.iter().map(|it| find_known_proof(&epochs, it)).collect() {
            return Ok(known);
        }
        // In a task, because a caller that stops polling would keep the lock from all other clients.
        let (cluster, copy) = (self.clone(), encoded.to_vec());
        match tokio::spawn(async move { cluster.add_encoded_proofs(&copy).await }).await {
            Ok(result) => result,
            Err(_) => self.add_encoded_proofs(encoded).await,
        }
    }

    async fn add_encoded_proofs(
        &self,
        encoded: &[Bytes],
    ) -> Result<Vec<Arc<EpochProof>>, VerifyError> {
        let _turn = self.0.epoch_verification.lock().await;
        let mut epochs = EpochChain::clone(&self.get_epochs());
        let mut proofs = Vec::new();
        for encoded in encoded {
            if find_known_proof(&epochs, encoded).is_none() {
                epochs.extend(decode(encoded)?)?;
            }
            proofs.extend(find_known_proof(&epochs, encoded));
        }
        if epochs.current().epoch() <= self.get_committee().epoch() {
            self.adopt_epochs(epochs);
        } else {
            let cluster = self.clone();
            let save_and_adopt = move || {
                cluster.save_epochs(&epochs);
                cluster.adopt_epochs(epochs);
            };
            match run_on_new_thread(THREAD_NAME, save_and_adopt.clone()) {
                Ok(completion) => drop(completion.await),
                Err(_) => save_and_adopt(),
            }
        }
        Ok(proofs)
    }

    /// Verifies and adopts the epochs that the epoch file has gained. Blocks on the disk.
    pub fn reload_epoch_file(&self) {
        self.try_reload_epoch_file().ok();
    }

    /// Like [`Cluster::reload_epoch_file`], and fails if the process lacks a descriptor or memory for it.
    pub fn try_reload_epoch_file(&self) -> Result<(), FileError> {
        let Some(file) = &self.0.epoch_file else { return Ok(()) };
        let mut loaded_version = file.loaded_version.lock();
        let unsaved_epochs = file.unsaved_epochs.lock().take();
        if let Some(epochs) = unsaved_epochs {
            self.adopt_epochs(epochs);
            self.update_epoch_file();
        }
        let Ok(metadata) = file.path.metadata() else { return Ok(()) };
        let version = (metadata.ino(), metadata.len(), metadata.ctime(), metadata.ctime_nsec());
        if loaded_version.replace(version) != Some(version) {
            let mut epochs = EpochChain::clone(&self.get_epochs());
            if let Err(error) = extend_from_file(&mut epochs, &file.path) {
                tracing::warn!(%error, "cannot load the epoch proofs");
                loaded_version.take_if(|_| is_transient(&error));
                if error.is_resource_exhaustion() {
                    return Err(error);
                }
            }
            self.adopt_epochs(epochs);
        }
        Ok(())
    }

    /// Reloads the epoch file in the background. Every attempt on a node calls it, because no node can
    /// announce an epoch to a client that knows none of their current keys or addresses.
    pub(crate) fn poll_epoch_file(&self) {
        let Some(file) = &self.0.epoch_file else { return };
        if let Some(mut next_poll_time) = file.next_poll_time.try_lock()
            && Instant::now() >= *next_poll_time
            && !file.loaded_version.is_locked()
        {
            *next_poll_time = Instant::now() + EPOCH_FILE_POLL_INTERVAL;
            drop(self.start_epoch_file_reload());
        }
    }

    /// Without a thread, it leaves the file to a later poll.
    pub(crate) fn start_epoch_file_reload(&self) -> impl Future<Output = ()> + use<> {
        let cluster = self.clone();
        let completion = run_on_new_thread(THREAD_NAME, move || cluster.reload_epoch_file());
        OptionFuture::from(completion.ok()).map(drop)
    }

    /// Adds the known epochs to the epoch file, if this cluster has one. Blocks on the disk.
    pub fn update_epoch_file(&self) {
        self.save_epochs(&self.get_epochs());
    }

    /// Any node supplies the proofs again, so a read-only directory must not stop appends.
    fn save_epochs(&self, epochs: &EpochChain) {
        let Some(file) = &self.0.epoch_file else { return };
        let result = extend_epoch_file(&file.path, epochs);
        let has_warned = file.has_last_save_failed.swap(result.is_err(), Ordering::Relaxed);
        let Err(error) = result else { return };
        if is_transient(&error) {
            *file.unsaved_epochs.lock() = Some(epochs.clone());
        }
        if !has_warned {
            tracing::warn!(
                %error,
                "cannot save the epoch proofs; offline verification needs the output of `nuvale epochs`"
            );
        }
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

    pub(crate) fn get_quorum_rounds(&self) -> &QuorumRounds {
        &self.0.quorum_rounds
    }

    pub(crate) fn get_epoch_lease(&self) -> &EpochLease {
        &self.0.epoch_lease
    }

    pub(crate) fn health(&self) -> &ClusterHealth {
        &self.0.health
    }
}

/// The known proof of the epoch that `encoded` claims to start.
fn find_known_proof(epochs: &EpochChain, mut encoded: &[u8]) -> Option<Arc<EpochProof>> {
    let (_, epoch): (LedgerId, Epoch) = decode_prefix(&mut encoded).ok()?;
    epochs.find_ending_proof(Epoch(epoch.0.checked_sub(1)?)).cloned()
}

/// Whether a repetition can succeed without a change of the file, its permissions or its mount.
fn is_transient(error: &FileError) -> bool {
    let FileErrorCause::Io(cause) = &error.cause else { return false };
    let is_permanent =
        matches!(cause.kind(), NotFound | PermissionDenied | ReadOnlyFilesystem | ResourceBusy);
    error.is_resource_exhaustion()
        || cause.kind() == Interrupted
        || cause.raw_os_error().is_some() && !is_permanent
}

#[cfg(test)]
mod tests {
    use nuvale_types::fixtures::build_configuration;

    use super::*;

    #[tokio::test]
    async fn a_call_that_is_not_polled_does_not_block_epoch_verification() {
        let cluster = Cluster::new(build_configuration(4, 1)).unwrap();
        let encoded = [Bytes::from("malformed")];
        let guard = cluster.0.epoch_verification.lock().await;
        let mut unpolled = Box::pin(cluster.resolve_epoch_proofs(&encoded));
        assert!((&mut unpolled).now_or_never().is_none());
        drop(guard);
        let call = cluster.resolve_epoch_proofs(&encoded);
        assert!(tokio::time::timeout(Duration::from_secs(60), call).await.unwrap().is_err());
    }
}
