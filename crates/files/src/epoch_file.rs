//! The epoch proofs that are saved beside `cluster.toml`.
//!
//! The file needs no trust, because every proof is verified from the genesis. Receipts need it for
//! offline verification. It also tells a node or client where the ledger is once the nodes of the genesis
//! have moved or changed their keys. It skips the epochs that changed only members and auditors (C12).

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{Epoch, EpochChain, EpochProof, VerifyError, generate_random_bytes};
use serde::Deserialize;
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
/// candidates with another newest epoch, reads the file again, and renames its candidate. Of two
/// concurrent writers, one therefore loses its candidate or sees the other's result: its newest epoch never decreases.
pub fn extend_epoch_file(path: &Path, epochs: &EpochChain) -> Result<(), FileError> {
    let convert_error = |error: io::Error| FileError::new(path, error);
    let target = &resolve_symbolic_links(path).map_err(convert_error)?;
    let stored = epochs.list_stored_proofs();
    let newest_epoch = stored.last().map_or(Epoch(0), |proof| proof.record.change.epoch);
    for attempt_index in 0..MAX_REPLACE_ATTEMPTS {
        let Some(proofs) = merge_proofs(path, epochs, &stored)? else { return Ok(()) };
        let candidate = CandidateFile::create(target, newest_epoch, &proofs)
            .map_err(|error| FileError::new(path, error.cause))?;
        remove_other_candidates(target, newest_epoch).map_err(convert_error)?;
        if merge_proofs(path, epochs, &stored)?.is_none() {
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

/// The new content of the file at `path`, or `None` if it reaches the end of `stored`, which are of `epochs`.
/// An epoch can have several proofs, and keeps the one in the file.
fn merge_proofs(
    path: &Path,
    epochs: &EpochChain,
    stored: &[Arc<EpochProof>],
) -> Result<Option<Vec<Box<RawValue>>>, FileError> {
    let proofs = read_proofs(path)?;
    add_proofs(&mut epochs.clone(), &proofs).map_err(|cause| FileError::new(path, cause))?;
    let mut saved = BTreeMap::from_iter(proofs.into_iter().map(|it| (parse_epoch(&it), it)));
    let get_epoch = |proof: &Arc<EpochProof>| Some(proof.record.change.epoch);
    if saved.keys().last().copied() >= stored.last().map(get_epoch) && path.exists() {
        return Ok(None);
    }
    let select_proof = |proof| {
        let encode_proof = || to_raw_value(proof).expect("a proof is valid JSON");
        saved.remove(&get_epoch(proof)).unwrap_or_else(encode_proof)
    };
    Ok(Some(stored.iter().map(select_proof).collect()))
}

/// The epoch that `proof` claims to start.
fn parse_epoch(proof: &RawValue) -> Option<Epoch> {
    #[derive(Deserialize)]
    struct Proof {
        record: Record,
    }
    #[derive(Deserialize)]
    struct Record {
        change: Change,
    }
    #[derive(Deserialize)]
    struct Change {
        epoch: Epoch,
    }
    Some(serde_json::from_str::<Proof>(proof.get()).ok()?.record.change.epoch)
}

/// `TARGET.NEWEST_EPOCH.RANDOM.candidate`: the next content of an epoch file. Dropping it deletes it.
struct CandidateFile(PathBuf);

impl CandidateFile {
    fn create(
        target: &Path,
        newest_epoch: Epoch,
        proofs: &[Box<RawValue>],
    ) -> Result<Self, FileError> {
        let id = const_hex::encode(generate_random_bytes::<4>());
        let file =
            Self(target.with_added_extension(format!("{newest_epoch}.{id}.{CANDIDATE_EXTENSION}")));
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

/// Keeps those with `newest_epoch`, so that the many writers of one new epoch do not interrupt each other.
fn remove_other_candidates(target: &Path, newest_epoch: Epoch) -> io::Result<()> {
    for entry in fs::read_dir(get_parent_directory(target)?)? {
        let path = entry?.path();
        let prefix = path.with_extension("").with_extension("");
        if path.extension() == Some(CANDIDATE_EXTENSION.as_ref())
            && prefix.file_stem() == target.file_name()
            && prefix.extension() != Some(newest_epoch.to_string().as_ref())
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
    let known_epoch = epochs.current().epoch();
    let is_known = |proof: &RawValue| parse_epoch(proof).is_some_and(|epoch| epoch <= known_epoch);
    let first_index = match known_epoch {
        Epoch(0) => 0,
        _ => proofs.partition_point(|proof| is_known(proof)).saturating_sub(1),
    };
    // Comparing the text takes far less than checking its keys and signatures again.
    let is_verified = |proof: &RawValue| {
        let newest = epochs.proofs().last().and_then(|newest| to_raw_value(newest).ok());
        newest.is_some_and(|newest| newest.get() == proof.get())
    };
    let verified_count = usize::from(proofs.get(first_index).is_some_and(|it| is_verified(it)));
    let mut index = first_index + verified_count;
    let mut may_restart = index > 0;
    while let Some(proof) = proofs.get(index) {
        index += 1;
        match epochs.extend(parse_json::<Arc<EpochProof>>(proof.get())?) {
            // C12: a recovery needs the epoch that it ends, which `epochs` may have skipped.
            Err(VerifyError::UnknownEpoch(_)) if std::mem::take(&mut may_restart) => index = 0,
            result => result?,
        }
    }
    Ok(())
}
