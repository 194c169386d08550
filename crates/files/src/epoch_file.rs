//! The epoch proofs that are saved beside `cluster.toml`.
//!
//! The file needs no trust, because every proof is verified from the genesis. Receipts need it for
//! offline verification. It also tells a node or client where the ledger is once the nodes of the genesis
//! have moved or changed their keys.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{Epoch, EpochChain, EpochProof, generate_random_bytes};
use serde_json::value::{RawValue, to_raw_value};

use crate::durable::{get_parent_directory, rename_durably};
use crate::json::parse_json;
use crate::{
    FileError, FileErrorCause, read_cluster_file, read_json_file, replace_public_json_file,
    resolve_symbolic_links,
};

/// The random delay between two attempts to replace the file doubles from at most 1 ms.
const MAX_REPLACE_ATTEMPTS: u32 = 12;
const CANDIDATE_EXTENSION: &str = "candidate";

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
///
/// It takes no lock, so a paused writer delays nobody. Each writer creates a candidate file, deletes the
/// candidates with another number of proofs, reads the file again, and renames its candidate. Of two
/// concurrent writers, one therefore loses its candidate or sees the other's result: the file never shrinks.
pub fn extend_epoch_file(path: &Path, epochs: &EpochChain) -> Result<(), FileError> {
    let convert_error = |error: io::Error| FileError::new(path, error);
    let target = &resolve_symbolic_links(path).map_err(convert_error)?;
    for attempt_index in 0..MAX_REPLACE_ATTEMPTS {
        let Some(proofs) = merge_proofs(path, epochs)? else { return Ok(()) };
        let candidate = CandidateFile::create(target, &proofs)
            .map_err(|error| FileError::new(path, error.cause))?;
        remove_other_candidates(target, proofs.len()).map_err(convert_error)?;
        if merge_proofs(path, epochs)?.is_none() {
            return Ok(());
        }
        match candidate.rename_to(target) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => return result.map_err(convert_error),
        }
        let delay_us = u64::from_le_bytes(generate_random_bytes()) % (1000 << attempt_index);
        std::thread::sleep(Duration::from_micros(delay_us));
    }
    Err(convert_error(io::Error::new(
        ErrorKind::Interrupted,
        format!(
            "concurrent writers interrupted {MAX_REPLACE_ATTEMPTS} attempts to replace the file"
        ),
    )))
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

/// `TARGET.PROOF_COUNT.RANDOM.candidate`: the next content of an epoch file. Dropping it deletes it.
struct CandidateFile(PathBuf);

impl CandidateFile {
    fn create(target: &Path, proofs: &[Box<RawValue>]) -> Result<Self, FileError> {
        let (proof_count, id) = (proofs.len(), const_hex::encode(generate_random_bytes::<4>()));
        let file =
            Self(target.with_added_extension(format!("{proof_count}.{id}.{CANDIDATE_EXTENSION}")));
        replace_public_json_file(&file.0, &proofs).map(|()| file)
    }

    fn rename_to(self, target: &Path) -> io::Result<()> {
        rename_durably(&self.0, target)
    }
}

impl Drop for CandidateFile {
    fn drop(&mut self) {
        fs::remove_file(&self.0).ok();
    }
}

/// Keeps those with `proof_count` proofs, so that the many writers of one new epoch do not interrupt each other.
fn remove_other_candidates(target: &Path, proof_count: usize) -> io::Result<()> {
    for entry in fs::read_dir(get_parent_directory(target)?)? {
        let path = entry?.path();
        let prefix = path.with_extension("").with_extension("");
        if path.extension() == Some(CANDIDATE_EXTENSION.as_ref())
            && prefix.file_stem() == target.file_name()
            && prefix.extension() != Some(proof_count.to_string().as_ref())
            && let Err(error) = fs::remove_file(&path)
            && error.kind() != ErrorKind::NotFound
        {
            return Err(io::Error::new(error.kind(), format!("cannot delete {path:?}: {error}")));
        }
    }
    Ok(())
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
