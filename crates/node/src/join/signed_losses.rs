//! J7: the signed losses that a node has, from `nuvale recovery install` or from its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use nuvale_api::epoch_file::get_accepted_loss_file;
use nuvale_api::files::{check_exists, read_json_file, replace_file_with_mode};
use nuvale_execution::{
    BranchTip, CommittedState, JoinSnapshot, LostRange, LostRanges, SignedLoss, SnapshotId,
};
use nuvale_storage::{LOSS_FILE_EXTENSION, list_loss_files, read_loss_file};
use nuvale_types::encoding::encode;
use nuvale_types::{AcceptedLoss, Digest, Epoch, EpochChain};
use parking_lot::Mutex;

/// Where `nuvale recovery install` saves the loss whose declaration has `digest`.
pub fn get_installed_loss_file(cluster_file: &Path, digest: Digest) -> PathBuf {
    cluster_file.with_extension(format!("recovery-{digest}.{LOSS_FILE_EXTENSION}"))
}

/// Each is verified. A range counts only while no known recovery has dropped its `resume` (C6).
pub struct SignedLosses {
    cluster_file: PathBuf,
    /// `log/`, so that a backup has the snapshots.
    directory: PathBuf,
    state: Mutex<State>,
}

struct VerifiedLoss {
    loss: Arc<SignedLoss>,
    /// Of each range.
    resume_tips: Vec<BranchTip>,
}

impl VerifiedLoss {
    fn list_kept_ranges(&self, epochs: &EpochChain) -> Vec<LostRange> {
        let ranges = self.loss.declaration.ranges.iter().zip(&self.resume_tips);
        ranges.filter(|(_, tip)| !tip.is_dropped(epochs)).map(|(range, _)| range.clone()).collect()
    }
}

struct State {
    /// The newest that the node has known. Those of its ledger may precede a recovery.
    epochs: EpochChain,
    /// By the digest of the declaration. A dropped loss stays, so that the node does not fetch it again.
    losses: BTreeMap<Digest, VerifiedLoss>,
    /// Those of the losses without boundaries, whose signatures cover their recovery.
    accepted_blocks: LostRanges,
    ranges: Arc<LostRanges>,
    /// The files that need no further read.
    loaded_paths: BTreeSet<PathBuf>,
    saved_digests: BTreeSet<Digest>,
}

impl State {
    fn new(epochs: &EpochChain, accepted_blocks: LostRanges) -> Self {
        let (losses, loaded_paths, saved_digests) = Default::default();
        let (epochs, ranges) = (epochs.clone(), accepted_blocks.clone().into());
        Self { epochs, losses, accepted_blocks, ranges, loaded_paths, saved_digests }
    }

    fn rebuild_ranges(&mut self) {
        let mut ranges = self.accepted_blocks.clone();
        self.losses
            .values()
            .for_each(|it| ranges.insert_ranges(&it.list_kept_ranges(&self.epochs)));
        self.ranges = ranges.into();
    }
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
    let state = Mutex::new(State::new(epochs, LostRanges::default()));
    let losses =
        SignedLosses { cluster_file: cluster_file.into(), directory: PathBuf::new(), state };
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
            state: Mutex::new(State::new(epochs, ranges)),
        };
        for path in list_loss_files(&losses.directory) {
            let digest = losses.load_file(path, epochs);
            losses.state.lock().saved_digests.extend(digest);
        }
        losses.load_installed_files(epochs);
        losses
    }

    /// Removes the ranges that a recovery of `epochs` has dropped.
    pub(super) fn update_epochs(&self, epochs: &EpochChain) {
        let mut state = self.state.lock();
        if epochs.current().epoch() > state.epochs.current().epoch() {
            state.epochs = epochs.clone();
            state.rebuild_ranges();
        }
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
        let find_tip = |index| {
            loss.decode_snapshot(index, epochs)
                .map(|it| it.state().get_branch_tip(loss.declaration.epoch))
        };
        let resume_tips = (0..loss.snapshots.len()).map(find_tip).collect::<Result<Vec<_>, _>>()?;
        let (digest, mut state) = (loss.declaration.compute_digest(), self.state.lock());
        if resume_tips.iter().any(|tip| tip.is_dropped(&state.epochs)) {
            tracing::info!(%digest, "ignoring the ranges of a signed loss that a recovery has dropped");
        }
        state.losses.entry(digest).or_insert(VerifiedLoss { loss: loss.into(), resume_tips });
        state.rebuild_ranges();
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

    /// Without those whose ranges are all dropped, which the node neither saves nor sends.
    pub(super) fn list_losses(&self) -> BTreeMap<Digest, Arc<SignedLoss>> {
        let state = self.state.lock();
        let is_kept =
            |it: &VerifiedLoss| it.resume_tips.iter().any(|tip| !tip.is_dropped(&state.epochs));
        let kept = state.losses.iter().filter(|(_, it)| is_kept(it));
        kept.map(|(digest, it)| (*digest, it.loss.clone())).collect()
    }

    pub(super) fn contains_loss(&self, digest: Digest) -> bool {
        self.state.lock().losses.contains_key(&digest)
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

#[cfg(test)]
mod tests {
    use nuvale_execution::LossDeclaration;
    use nuvale_execution::fixtures::{Branch, ChainBuilder};
    use nuvale_types::fixtures::{build_committee, derive_operator_key};
    use nuvale_types::{OperatorId, OperatorSignature};

    use super::*;

    /// Commits a block, and returns its loss.
    fn lose_next_block(builder: &mut ChainBuilder) -> SignedLoss {
        let (epoch, before) = (builder.state.committee().epoch(), builder.state.tip());
        builder.commit_entries(Branch::STREAM, &["lost"]);
        let range = LostRange {
            before_epoch: epoch,
            before,
            resume: builder.state.compute_snapshot_id(),
            is_before_confirmed: true,
            is_resume_confirmed: true,
            subtree_hashes: Vec::new(),
        };
        let ledger_id = builder.state.epochs().ledger_id();
        let declaration = LossDeclaration { ledger_id, epoch, ranges: vec![range] };
        let sign = |operator_id| OperatorSignature {
            operator_id,
            signature: derive_operator_key(operator_id).sign(&declaration.encode_signed_bytes()),
        };
        let signatures = [0, 1, 2].map(OperatorId).map(sign).into();
        let snapshots = vec![JoinSnapshot::from_state(builder.state.clone()).encode()];
        SignedLoss { declaration, signatures, snapshots }
    }

    #[test]
    fn a_recovery_ends_the_losses_of_the_blocks_and_epochs_that_it_drops() {
        let (directory, mut builder) =
            (tempfile::tempdir().unwrap(), ChainBuilder::new(build_committee(4, 1)));
        let (cluster_file, first_epochs) =
            (directory.path().join("cluster.toml"), builder.state.epochs().clone());
        let kept = lose_next_block(&mut builder);
        let recovered_epochs = builder.build_recovered_epochs();
        let in_dropped_tail = lose_next_block(&mut builder);
        builder.commit_epoch_end();
        for loss in [&kept, &in_dropped_tail, &lose_next_block(&mut builder)] {
            let path = get_installed_loss_file(&cluster_file, loss.declaration.compute_digest());
            std::fs::write(path, encode(loss)).unwrap();
        }
        assert_eq!(read_resume_states(&cluster_file, &[], builder.state.epochs()).len(), 3);
        assert_eq!(read_resume_states(&cluster_file, &[], &recovered_epochs).len(), 1);

        // The node's ledger reaches the recovery while it runs, or precedes the known one.
        for start_epochs in [&first_epochs, &recovered_epochs] {
            let losses = SignedLosses::load_files(&cluster_file, directory.path(), start_epochs);
            losses.insert_loss(in_dropped_tail.clone(), &first_epochs).unwrap();
            for epochs in [&recovered_epochs, &first_epochs] {
                losses.update_epochs(epochs);
                losses.load_installed_files(epochs);
                assert_eq!(losses.get_ranges().get_ranges(), kept.declaration.ranges);
                assert!(losses.list_losses().into_keys().eq([kept.declaration.compute_digest()]));
            }
        }
    }
}
