//! J7: confirms a state that a replay has derived from the `resume` of a signed loss, by a recovery plan.
//!
//! A node joins to replace such a state. If only such logs have survived a disaster, no peer has another state.

use std::path::Path;
use std::sync::Arc;

use nuvale_execution::{Commit, FullBlock, JoinSnapshot, LogRecord, Recovered, Replay};
use nuvale_storage::{Storage, install_join_snapshot};
use nuvale_types::EpochChain;

use super::{read_carried_blocks, read_planned_snapshot_id};

/// Logs the blocks of the installed plans and installs the resulting snapshot, if the operators have signed its
/// ID (J2). Returns whether so, in which case the data directory must be opened again.
pub fn install_planned_state(
    storage: &mut Storage,
    epochs: &EpochChain,
    cluster_file: &Path,
    data_directory: &Path,
) -> anyhow::Result<bool> {
    let Some(planned_id) = read_planned_snapshot_id(cluster_file, epochs)? else {
        return Ok(false);
    };
    let logged_epoch = storage.recovered.state.committee().epoch();
    let carried_blocks = read_carried_blocks(cluster_file, epochs, logged_epoch)?;
    let Some((replay, commits)) = replay_plans(&storage.recovered, epochs, &carried_blocks) else {
        return Ok(false);
    };
    if replay.state().compute_snapshot_id() != planned_id {
        return Ok(false);
    }
    storage.log.migrate_records(commits.iter().flat_map(Commit::iter_records).collect())?;
    let snapshot = JoinSnapshot::new(replay.state().clone(), &[]);
    install_join_snapshot(data_directory, &snapshot.expect("a planned snapshot has height 0"))?;
    Ok(true)
}

/// Ends each epoch from that of `recovered` on. Returns `None` if a block is missing.
fn replay_plans(
    recovered: &Recovered,
    epochs: &EpochChain,
    carried_blocks: &[Arc<FullBlock>],
) -> Option<(Replay, Vec<Commit>)> {
    let (mut replay, mut commits) = (Replay::from_uncommitted(recovered), Vec::new());
    let logged_epoch = recovered.state.committee().epoch();
    for proof in epochs.proofs().iter().filter(|it| it.certificate.header.epoch >= logged_epoch) {
        let header = proof.certificate.header;
        let blocks = carried_blocks.iter().filter(|it| it.block.header.epoch == header.epoch);
        let recovery_block =
            header.is_recovery().then(|| Arc::new(FullBlock::from_recovery_proof(proof)));
        let records = blocks.cloned().chain(recovery_block).map(LogRecord::Block);
        for record in records.chain([LogRecord::Certificate(proof.certificate.clone())]) {
            commits.extend(replay.push_record(record).ok()?);
        }
    }
    Some((replay, commits))
}
