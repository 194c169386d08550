//! J7: the signed losses that a node has, from `nuvale recovery install` or from its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use nuvale_api::epoch_file::get_accepted_loss_file;
use nuvale_api::files::{check_exists, read_json_file, replace_file_with_mode};
use nuvale_execution::{
    CommittedState, JoinSnapshot, LostRange, LostRanges, SignedLoss, SnapshotId,
};
use nuvale_storage::{LOSS_FILE_EXTENSION, list_loss_files, read_loss_file};
use nuvale_types::encoding::encode;
use nuvale_types::{AcceptedLoss, Digest, Epoch, EpochChain};
use parking_lot::Mutex;

/// Where `nuvale recovery install` saves the loss whose declaration has `digest`.
pub fn get_installed_loss_file(cluster_file: &Path, digest: Digest) -> PathBuf {
    cluster_file.with_extension(format!("recovery-{digest}.{LOSS_FILE_EXTENSION}"))
}

/// Each is verified.
pub struct SignedLosses {
    cluster_file: PathBuf,
    /// `log/`, so that a backup has the snapshots.
    directory: PathBuf,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By the digest of the declaration.
    losses: BTreeMap<Digest, Arc<SignedLoss>>,
    ranges: Arc<LostRanges>,
    /// The files that need no further read.
    loaded_paths: BTreeSet<PathBuf>,
    saved_digests: BTreeSet<Digest>,
}

/// Releases 0.5.0 to 0.7.0 signed only heights, with the plan that ended `epoch`.
fn read_accepted_loss(
    path: &Path,
    epochs: &EpochChain,
    epoch: Epoch,
) -> anyhow::Result<AcceptedLoss> {
    let loss: AcceptedLoss = read_json_file(path)?;
    let proof = epochs.find_recovery_proof(epoch).context("no recovery has ended its epoch")?;
    let signed_bytes = loss.encode_signed_bytes(&proof.certificate.header);
    epochs.get_committee(epoch)?.verify_operator_quorum(&signed_bytes, &loss.signatures)?;
    Ok(loss)
}

/// Each range of the valid losses that are installed beside `cluster_file` or saved in one of
/// `data_directories`, with the state after it.
pub fn read_resume_states(
    cluster_file: &Path,
    data_directories: &[PathBuf],
    epochs: &EpochChain,
) -> Vec<(LostRange, CommittedState)> {
    let (cluster_file, directory, state) = (cluster_file.into(), PathBuf::new(), Mutex::default());
    let losses = SignedLosses { cluster_file, directory, state };
    losses.load_installed_files(epochs);
    for path in data_directories.iter().flat_map(|it| list_loss_files(&it.join("log"))) {
        losses.load_file(path, epochs);
    }
    let add_state = |range: &LostRange| {
        Some((range.clone(), losses.find_snapshot(range.resume, epochs)?.state().clone()))
    };
    losses.get_ranges().get_ranges().iter().filter_map(add_state).collect()
}

impl SignedLosses {
    /// Writes nothing. An unusable file is only reported, because peers send its content again.
    pub fn load_files(cluster_file: &Path, data_directory: &Path, epochs: &EpochChain) -> Self {
        let mut ranges = LostRanges::default();
        let headers = epochs.proofs().iter().map(|proof| &proof.certificate.header);
        for epoch in headers.filter(|header| header.is_recovery()).map(|header| header.epoch) {
            let received_file = data_directory.join(format!("recovery-{epoch}.loss.json"));
            let paths = [get_accepted_loss_file(cluster_file, epoch), received_file];
            for path in paths.iter().filter(|path| !matches!(check_exists(path), Ok(false))) {
                match read_accepted_loss(path, epochs, epoch) {
                    Ok(loss) => ranges.insert_blocks(loss.blocks),
                    Err(error) => tracing::warn!(%error, "ignoring the lost blocks in {path:?}"),
                }
            }
        }
        let losses = Self {
            cluster_file: cluster_file.into(),
            directory: data_directory.join("log"),
            state: Mutex::new(State { ranges: ranges.into(), ..State::default() }),
        };
        for path in list_loss_files(&losses.directory) {
            let digest = losses.load_file(path, epochs);
            losses.state.lock().saved_digests.extend(digest);
        }
        losses.load_installed_files(epochs);
        losses
    }

    pub(super) fn load_installed_files(&self, epochs: &EpochChain) {
        for path in list_loss_files(&self.cluster_file.with_file_name(".")) {
            self.load_file(path, epochs);
        }
    }

    /// Returns the digest if `path` is new and valid. A file of a later epoch is read again by the next call.
    fn load_file(&self, path: PathBuf, epochs: &EpochChain) -> Option<Digest> {
        if self.state.lock().loaded_paths.contains(&path) {
            return None;
        }
        let loss = read_loss_file(&path).map_err(anyhow::Error::from);
        if loss.as_ref().is_ok_and(|it| it.declaration.epoch > epochs.current().epoch()) {
            return None;
        }
        let result = loss.and_then(|loss| self.insert_loss(loss, epochs));
        self.state.lock().loaded_paths.insert(path.clone());
        result.inspect_err(|error| tracing::warn!(%error, "ignoring the signed loss {path:?}")).ok()
    }

    /// Verifies `loss`, and returns the digest of its declaration.
    pub(super) fn insert_loss(
        &self,
        loss: SignedLoss,
        epochs: &EpochChain,
    ) -> anyhow::Result<Digest> {
        loss.verify(epochs)?;
        let (digest, mut state) = (loss.declaration.compute_digest(), self.state.lock());
        if !state.losses.contains_key(&digest) {
            Arc::make_mut(&mut state.ranges).insert_ranges(&loss.declaration.ranges);
            state.losses.insert(digest, loss.into());
        }
        Ok(digest)
    }

    /// Writes each loss that the data directory lacks.
    pub(super) fn save_files(&self) -> std::io::Result<()> {
        for (digest, loss) in self.list_losses() {
            if !self.state.lock().saved_digests.contains(&digest) {
                let path = self.directory.join(format!("{digest}.{LOSS_FILE_EXTENSION}"));
                replace_file_with_mode(&path, 0o600, &encode(&loss))?;
                self.state.lock().saved_digests.insert(digest);
            }
        }
        Ok(())
    }

    pub fn get_ranges(&self) -> Arc<LostRanges> {
        self.state.lock().ranges.clone()
    }

    pub(super) fn list_losses(&self) -> BTreeMap<Digest, Arc<SignedLoss>> {
        self.state.lock().losses.clone()
    }

    pub(super) fn find_snapshot(
        &self,
        id: SnapshotId,
        epochs: &EpochChain,
    ) -> Option<JoinSnapshot> {
        self.list_losses().values().find_map(|loss| {
            let index = loss.declaration.ranges.iter().position(|range| range.resume == id)?;
            loss.decode_snapshot(index, epochs).ok()
        })
    }
}
