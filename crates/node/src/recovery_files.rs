//! What a node knows of disaster recoveries before its log shows them (C5).

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use nuvale_api::epoch_file::{
    extend_from_file, get_planned_snapshot_file, get_recovery_block_file,
};
use nuvale_api::files::{FileError, FileErrorCause, check_exists, read_json_file};
use nuvale_execution::{FullBlock, SnapshotId};
use nuvale_types::encoding::decode;
use nuvale_types::{Committee, Epoch, EpochChain, Height, PlannedSnapshot};

/// Holds the epoch proofs from peers that a start needs: those up to a recovery, or a missed change (C10).
pub fn get_received_epoch_file(data_directory: &Path) -> PathBuf {
    data_directory.join("recovery.epochs.json")
}

/// Adds the proofs of [`get_received_epoch_file`] to `epochs`. A file that is invalid by itself is renamed,
/// because peers send the proofs again. One that conflicts with `epochs` is an error.
pub fn load_received_epochs(epochs: &mut EpochChain, data_directory: &Path) -> anyhow::Result<()> {
    let path = get_received_epoch_file(data_directory);
    let Err(error) = extend_from_file(epochs, &path) else { return Ok(()) };
    let genesis = Committee::clone(epochs.get_committee(Epoch(0))?);
    match extend_from_file(&mut EpochChain::from_committee(genesis), &path) {
        Ok(()) => Err(error.into()),
        Err(FileError { cause: FileErrorCause::Io(cause), .. })
            if cause.kind() != ErrorKind::InvalidData =>
        {
            Err(error.into())
        }
        Err(error) => {
            tracing::warn!(%error, "ignoring a damaged file of epoch proofs");
            let target = path.with_extension("damaged");
            std::fs::rename(&path, target).with_context(|| format!("cannot rename {path:?}"))
        }
    }
}

/// C5: whether a recovery has ended `epoch` below the proposed block at `height`.
pub fn is_block_voided(epochs: &EpochChain, (epoch, height): (Epoch, Height)) -> bool {
    let proof = epochs.find_recovery_proof(epoch);
    proof.is_some_and(|proof| height > proof.certificate.header.prepared.height)
}

/// Reads the blocks that `nuvale recovery install` saved for `logged_epoch` and later epochs.
pub fn read_carried_blocks(
    cluster_file: &Path,
    epochs: &EpochChain,
    logged_epoch: Epoch,
) -> anyhow::Result<Vec<Arc<FullBlock>>> {
    let mut blocks = Vec::new();
    for epoch in (logged_epoch.0..epochs.current().epoch().0).map(Epoch) {
        let path = get_recovery_block_file(cluster_file, epoch);
        let read_blocks = || match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            bytes => anyhow::Ok(decode::<Vec<Arc<FullBlock>>>(&bytes?)?),
        };
        let describe = || format!("cannot load {path:?}; run `nuvale recovery install` again");
        blocks.extend(read_blocks().with_context(describe)?);
    }
    blocks.sort_by_key(|block| (block.block.header.epoch, block.id.height));
    Ok(blocks)
}

/// J2: verifies the snapshot that `nuvale recovery install` saved for the newest of `epochs`, if any.
pub fn read_planned_snapshot_id(
    cluster_file: &Path,
    epochs: &EpochChain,
) -> anyhow::Result<Option<SnapshotId>> {
    let Some(header) = epochs.proofs().last().map(|proof| proof.certificate.header) else {
        return Ok(None);
    };
    let path = get_planned_snapshot_file(cluster_file, header.epoch);
    let read_id = || {
        let planned: PlannedSnapshot = read_json_file(&path)?;
        (epochs.get_committee(header.epoch)?)
            .verify_operator_quorum(&planned.encode_signed_bytes(&header), &planned.signatures)?;
        let (epoch, size) = (header.epoch.next(), header.checkpoint.size);
        anyhow::Ok(SnapshotId { epoch, height: Height(0), size, digest: planned.digest })
    };
    let describe = || format!("cannot load {path:?}; run `nuvale recovery install` again");
    check_exists(&path)?.then(read_id).transpose().with_context(describe)
}
