//! The epoch proofs that are saved beside `cluster.toml`.
//!
//! The file needs no trust, because every proof is verified from the genesis. Receipts need it for
//! offline verification. It also tells a node or client where the ledger is once the nodes of the genesis
//! have moved or changed their keys.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_types::{Epoch, EpochChain, EpochProof};
use serde_json::value::{RawValue, to_raw_value};

use crate::json::parse_json;
use crate::{
    FileError, FileErrorCause, get_parent_directory, read_cluster_file, read_json_file,
    replace_public_json_file, resolve_symbolic_links,
};

/// How long a writer waits for another, which may be paused.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// `cluster.epochs.json` for `cluster.toml`.
pub fn get_epoch_file(cluster_file: &Path) -> PathBuf {
    cluster_file.with_extension("epochs.json")
}

/// Holds the blocks of the recovery plan that ends `epoch`: `cluster.recovery-0.blocks` for epoch 0.
pub fn get_recovery_block_file(cluster_file: &Path, epoch: Epoch) -> PathBuf {
    cluster_file.with_extension(format!("recovery-{epoch}.blocks"))
}

/// Holds the `PlannedSnapshot` of the recovery plan that ends `epoch`.
pub fn get_planned_snapshot_file(cluster_file: &Path, epoch: Epoch) -> PathBuf {
    cluster_file.with_extension(format!("recovery-{epoch}.snapshot.json"))
}

/// Holds the `AcceptedLoss` of the recovery plan that ends `epoch`.
pub fn get_accepted_loss_file(cluster_file: &Path, epoch: Epoch) -> PathBuf {
    cluster_file.with_extension(format!("recovery-{epoch}.loss.json"))
}

/// Reads the genesis configuration, and verifies the epoch file if there is one.
pub fn read_epochs(cluster_file: impl AsRef<Path>) -> Result<EpochChain, FileError> {
    let mut epochs = read_genesis(cluster_file.as_ref())?;
    extend_from_file(&mut epochs, &get_epoch_file(cluster_file.as_ref())).map(|()| epochs)
}

/// Like [`read_epochs`], with another epoch file, which must exist.
pub fn read_epochs_from(cluster_file: &Path, epoch_file: &Path) -> Result<EpochChain, FileError> {
    let mut epochs = read_genesis(cluster_file)?;
    let proofs: Vec<_> = read_json_file(epoch_file)?;
    add_proofs(&mut epochs, &proofs).map_err(|cause| FileError::new(epoch_file, cause))?;
    Ok(epochs)
}

/// Verifies the list of epoch proofs at `path`, if the file exists, and adds it to `epochs`.
pub fn extend_from_file(epochs: &mut EpochChain, path: &Path) -> Result<(), FileError> {
    add_proofs(epochs, &read_proofs(path)?).map_err(|cause| FileError::new(path, cause))
}

/// Adds to the file at `path` the proofs of `epochs` that it lacks. Fails if the two conflict.
pub fn extend_epoch_file(path: &Path, epochs: &EpochChain) -> Result<(), FileError> {
    if merge_proofs(path, epochs)?.is_none() {
        return Ok(());
    }
    // Without it, a concurrent writer with fewer epochs could replace the file last.
    let _lock = DirectoryLock::acquire(path);
    merge_proofs(path, epochs)?.map_or(Ok(()), |proofs| replace_public_json_file(path, &proofs))
}

/// The new content of the file at `path`, or `None` if it has all of `epochs`.
fn merge_proofs(path: &Path, epochs: &EpochChain) -> Result<Option<Vec<Box<RawValue>>>, FileError> {
    let mut proofs = read_proofs(path)?;
    add_proofs(&mut epochs.clone(), &proofs).map_err(|cause| FileError::new(path, cause))?;
    if proofs.len() >= epochs.proofs().len() && path.exists() {
        return Ok(None);
    }
    for proof in &epochs.proofs()[proofs.len()..] {
        proofs.push(to_raw_value(proof).expect("a proof is valid JSON"));
    }
    Ok(Some(proofs))
}

/// Locks a file's directory, because the file itself may be absent, and each update replaces it.
struct DirectoryLock(File);

impl DirectoryLock {
    /// Returns `None` after `LOCK_TIMEOUT`, or if the file system has no such locks.
    fn acquire(path: &Path) -> Option<Self> {
        let path = resolve_symbolic_links(path).ok()?;
        let directory = get_parent_directory(&path).and_then(File::open).ok()?;
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            match directory.try_lock() {
                Ok(()) => return Some(Self(directory)),
                Err(TryLockError::WouldBlock) if Instant::now() < deadline => {
                    std::thread::sleep(LOCK_POLL_INTERVAL);
                }
                Err(_) => return None,
            }
        }
    }
}

impl Drop for DirectoryLock {
    /// Closing is not enough if a forked child shares the descriptor.
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

fn read_genesis(cluster_file: &Path) -> Result<EpochChain, FileError> {
    Ok(EpochChain::new(read_cluster_file(cluster_file)?).expect("read_cluster_file validates"))
}

fn read_proofs(path: &Path) -> Result<Vec<Box<RawValue>>, FileError> {
    match fs::metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        // A shell creates it so for `nuvale epochs > cluster.epochs.json`.
        Ok(metadata) if metadata.is_file() && metadata.len() == 0 => Ok(Vec::new()),
        _ => read_json_file(path),
    }
}

/// Of the epochs that both sides know, only the newest is compared. Its checkpoint covers the others.
fn add_proofs(epochs: &mut EpochChain, proofs: &[Box<RawValue>]) -> Result<(), FileErrorCause> {
    let first_index = epochs.proofs().len().min(proofs.len()).saturating_sub(1);
    for proof in &proofs[first_index..] {
        epochs.extend(parse_json::<Arc<EpochProof>>(proof.get())?)?;
    }
    Ok(())
}
