//! What a node knows of disaster recoveries before its log shows them (C5).

mod planned_state;

use std::cmp::Ordering;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use nuvale_api::epoch_file::{
    extend_from_file, get_planned_snapshot_file, get_recovery_block_file,
};
use nuvale_api::files::{FileError, FileErrorCause, check_exists, read_json_file};
use nuvale_execution::{FullBlock, Recovered, SnapshotId, have_conflicting_epochs};
use nuvale_storage::HistoryWriter;
use nuvale_types::encoding::decode;
use nuvale_types::{Committee, Epoch, EpochChain, Height, PlannedSnapshot};

pub use self::planned_state::install_planned_state;

const DROPPED_LOG_ADVICE: &str =
    "keep that directory for the audit, and start the node with an earlier backup or an empty one";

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
        Ok(()) => Err(error).with_context(|| {
            format!(
                "{path:?} contradicts cluster.epochs.json: if an installed recovery plan has dropped \
                 its epochs, rename it and start the node again"
            )
        }),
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

/// C6, J4: fails unless `part` is a prefix of the ledger with `epochs`. A node may have joined without a replay of
/// that part, or before it knew of a recovery.
pub fn check_history_is_kept(
    cluster_file: &Path,
    epochs: &EpochChain,
    part: &HistoryWriter,
) -> anyhow::Result<()> {
    let state = &part.recovered().state;
    let (epoch, height) = state.get_epoch_and_height();
    anyhow::ensure!(
        !have_conflicting_epochs(state.epochs(), epochs) && !part.contradicts_target(),
        "its history ends with block {height} of epoch {epoch} of another branch than the ledger's, such \
         as one that a recovery has dropped: {DROPPED_LOG_ADVICE}"
    );
    // In the epoch of its target, the check of the next part covers this one.
    match epoch < part.target().epoch {
        true => check_commit_is_kept(cluster_file, epochs, part.recovered()),
        false => Ok(()),
    }
}

/// C6: fails unless the recovery of the epoch of `recovered`, if any, has kept the block that it has committed.
pub fn check_commit_is_kept(
    cluster_file: &Path,
    epochs: &EpochChain,
    recovered: &Recovered,
) -> anyhow::Result<()> {
    let (epoch, tip) = (recovered.state.committee().epoch(), recovered.state.tip());
    let Some(proof) = epochs.find_recovery_proof(epoch) else { return Ok(()) };
    let (end, height) = (&proof.certificate.header, tip.height);
    // Only the digests that lead to the signed header are authenticated.
    let (mut kept_height, mut kept_digest) = (end.prepared.height, end.prepared.digest);
    if height < kept_height && epochs.find_unproved_tail(epoch).is_some() {
        for block in read_carried_blocks(cluster_file, epochs, epoch)?.iter().rev() {
            let header = &block.block.header;
            if height < kept_height && header.compute_digest() == kept_digest {
                (kept_height, kept_digest) = (Height(header.height.0 - 1), header.parent);
            }
        }
    }
    anyhow::ensure!(
        height < kept_height || tip.digest == kept_digest,
        "it has committed block {height} of epoch {epoch}, which a recovery has dropped: {DROPPED_LOG_ADVICE}"
    );
    // The certified block is the first of its size or a descendant, and the plan has every later block.
    let is_certified = |certified_size: u64| match tip.checkpoint.size.cmp(&certified_size) {
        Ordering::Less => true,
        Ordering::Equal => {
            is_first_of_its_size(recovered) || get_recovery_block_file(cluster_file, epoch).exists()
        }
        Ordering::Greater => false,
    };
    anyhow::ensure!(
        tip.digest == kept_digest || epochs.find_unproved_tail(epoch).is_none_or(is_certified),
        "it has committed block {height} of epoch {epoch}, which a recovery may have dropped: run \
         `nuvale recovery install` with that plan, whose blocks decide it; or {DROPPED_LOG_ADVICE}"
    );
    Ok(())
}

/// Whether the committed tip is known to be the first block of its epoch with its checkpoint.
fn is_first_of_its_size(recovered: &Recovered) -> bool {
    let (state, blocks) = (&recovered.state, recovered.list_committed_blocks());
    let parent_checkpoint = match (state.tip().height, &blocks[..]) {
        (Height(0), _) => return true,
        (Height(1), _) => state.committee().genesis_block().checkpoint,
        (_, [.., parent, _]) => parent.header.checkpoint,
        _ => return false,
    };
    parent_checkpoint != state.tip().checkpoint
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

#[cfg(test)]
mod tests {
    use nuvale_execution::Replay;
    use nuvale_execution::fixtures::{Branch, ChainBuilder};
    use nuvale_types::encoding::encode;
    use nuvale_types::fixtures::{
        EpochEnd, EpochHistory, build_committee, derive_operator_key, sign_configuration_record,
    };
    use nuvale_types::{ControlRecord, OperatorId, RecoveryPlan};

    use super::*;

    /// Whether each state passes: those after one certified and two uncertified entries, and then those after
    /// a dropped entry, two dropped empty blocks, and one.
    fn check_states(is_plan_installed: bool) -> [bool; 6] {
        let committee = build_committee(4, 1);
        let (mut builder, mut blocks) = (ChainBuilder::new(committee.clone()), Vec::new());
        let [first, second, third] = ["first", "second", "third"].map(|payload| {
            blocks.push(
                builder.commit_entries(Branch::STREAM, &[payload]).blocks[0].full_block.clone(),
            );
            builder.clone()
        });
        let [mut with_entry, mut without_entry] = [first.clone(), first.clone()];
        with_entry.commit_entries(Branch::STREAM, &["dropped"]);
        without_entry.commit_batches(Vec::new());
        let mut at_plan_height = without_entry.clone();
        at_plan_height.commit_batches(Vec::new());

        let record = sign_configuration_record(&committee, committee.configuration().clone());
        let batch =
            builder.build_batch(Vec::new(), vec![ControlRecord::Configuration(record.into())]);
        let execution = builder.state.execute(&[], &[batch], nuvale_types::SkipList::EMPTY);
        let seal = execution.seal.unwrap();
        let (record, inclusion_proof) = (seal.record.clone(), seal.inclusion_proof.clone());
        let mut plan = RecoveryPlan::new(
            &committee,
            builder.state.tip(),
            record,
            inclusion_proof,
            execution.checkpoint,
        );
        plan.mark_unproved_tail();
        plan.set_certified_size(1);
        let signatures =
            [0, 1, 2].map(OperatorId).map(|id| plan.sign(id, &derive_operator_key(id)));
        let mut epochs = builder.state.epochs().clone();
        epochs.extend(plan.build_proof(&committee, &signatures).unwrap().into()).unwrap();

        let directory = tempfile::tempdir().unwrap();
        let cluster_file = directory.path().join("cluster.toml");
        if is_plan_installed {
            let bytes = encode(&blocks[1..].to_vec());
            std::fs::write(get_recovery_block_file(&cluster_file, Epoch(0)), bytes).unwrap();
        }
        [first, second, third, with_entry, at_plan_height, without_entry].map(|it| {
            check_commit_is_kept(&cluster_file, &epochs, &Replay::new(it.state).finish()).is_ok()
        })
    }

    #[test]
    fn received_epochs_that_a_recovery_has_dropped_stay_and_the_error_names_the_remedy() {
        let [received, mut installed] =
            [EpochEnd::Commit, EpochEnd::Recovery { has_unproved_tail: true }].map(|end| {
                let mut history = EpochHistory::new(build_committee(4, 1));
                history.end_epoch(end, |_| {});
                history.epochs
            });
        let directory = tempfile::tempdir().unwrap();
        let path = get_received_epoch_file(directory.path());
        nuvale_api::epoch_file::extend_epoch_file(&path, &received).unwrap();
        let error = load_received_epochs(&mut installed, directory.path()).unwrap_err();
        assert!(error.to_string().contains("has dropped its epochs, rename it"), "{error:#}");
        assert!(path.exists());
    }

    #[test]
    fn the_blocks_of_a_plan_decide_a_commit_in_its_uncertified_tail() {
        assert_eq!(check_states(true), [true, true, true, false, false, false]);
        assert_eq!(check_states(false), [true, false, true, false, false, false]);
    }
}
