//! The epoch proofs that are saved beside `cluster.toml`.
//!
//! The file needs no trust, because every proof is verified from the genesis. It tells a node or
//! client where the ledger is once the nodes of the genesis have moved or changed their keys.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nuvale_types::{Epoch, EpochChain, EpochProof};

use crate::{FileError, read_cluster_file, read_json_file, replace_json_file};

/// `cluster.epochs.json` for `cluster.toml`.
pub fn get_epoch_file(cluster_file: &Path) -> PathBuf {
    cluster_file.with_extension("epochs.json")
}

/// Holds the blocks of the recovery plan that ends `epoch`: `cluster.recovery-0.blocks` for epoch 0.
pub fn get_recovery_block_file(cluster_file: &Path, epoch: Epoch) -> PathBuf {
    cluster_file.with_extension(format!("recovery-{epoch}.blocks"))
}

/// Reads the genesis configuration, and verifies the epoch file if there is one.
pub fn read_epochs(cluster_file: impl AsRef<Path>) -> Result<EpochChain, FileError> {
    let genesis = read_cluster_file(&cluster_file)?;
    let mut epochs = EpochChain::new(genesis).expect("read_cluster_file validates");
    extend_from_file(&mut epochs, &get_epoch_file(cluster_file.as_ref())).map(|()| epochs)
}

/// Verifies the list of epoch proofs at `path`, if the file exists, and adds it to `epochs`.
pub fn extend_from_file(epochs: &mut EpochChain, path: &Path) -> Result<(), FileError> {
    if fs::metadata(path).is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        return Ok(());
    }
    for proof in read_json_file::<Vec<Arc<EpochProof>>>(path)? {
        epochs.extend(proof).map_err(|error| FileError::new(path, error))?;
    }
    Ok(())
}

/// Adds `proofs` to the epoch file. Fails if one conflicts with an epoch that the file has.
pub fn save_epoch_proofs(cluster_file: &Path, proofs: &[Arc<EpochProof>]) -> Result<(), FileError> {
    let (mut epochs, path) = (read_epochs(cluster_file)?, get_epoch_file(cluster_file));
    for proof in proofs {
        epochs.extend(proof.clone()).map_err(|error| FileError::new(&path, error))?;
    }
    replace_json_file(&path, &epochs.proofs())
}
