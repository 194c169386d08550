//! C6: builds a survivor's report, and decides whether its counter proves that its log is complete.

use std::sync::Arc;

use nuvale_consensus::lacks_last_vote;
use nuvale_enclave::Counter;
use nuvale_execution::{Attachment, FullBlock, HistoryReport, Recovered};
use nuvale_types::{Epoch, EpochProof, Height, NodeId, PublicKey, View};

use crate::{ReportKind, SurvivorReport};

/// The durable state of a stopped node.
pub struct Survivor {
    pub node_id: NodeId,
    pub host_key: PublicKey,
    pub recovered: Recovered,
    /// An error if the machine has no counter, or has another sign of an incomplete log.
    pub counter: Result<Counter, UnprovedLog>,
    /// The blocks that a crash of release 0.3.0 has left in the counter file (S3).
    pub attachments: Vec<Attachment>,
    /// The blocks that end at the committed tip, lowest first. No safety rule needs any.
    pub committed_blocks: Vec<Arc<FullBlock>>,
    pub missing_history: HistoryReport,
    pub later_proofs: Vec<Arc<EpochProof>>,
}

/// Why a log may lack a block that its node has voted for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnprovedLog {
    /// The caller's description of the files.
    #[error("{0}")]
    Storage(String),
    #[error("its counter was lost or restored, and it has not voted since")]
    LostCounter,
    #[error("its log and its counter both lack a vote that its counter.witness has")]
    OldCounterAndLog,
    #[error(
        "its log was wiped or restored: it certifies height {height} of epoch {epoch}, and lacks what \
         its enclave has signed up to view {counter_view} of epoch {counter_epoch}"
    )]
    MissingVote { epoch: Epoch, height: Height, counter_epoch: Epoch, counter_view: View },
}

/// Also returns the cause if the report's kind is [`ReportKind::Unproved`].
pub fn build_report(survivor: Survivor) -> (SurvivorReport, Option<UnprovedLog>) {
    let Survivor { node_id, host_key, mut recovered, missing_history, later_proofs, .. } = survivor;
    recovered.add_attached_blocks(&survivor.attachments);
    let lock = survivor.counter.as_ref().ok().and_then(|counter| counter.lock.clone());
    let cause = survivor.counter.and_then(|counter| check_counter(&counter, &recovered)).err();
    let kind = if cause.is_some() { ReportKind::Unproved } else { ReportKind::Complete };
    recovered.uncommitted_blocks.splice(0..0, survivor.committed_blocks);
    (
        SurvivorReport { kind, node_id, host_key, recovered, missing_history, later_proofs, lock },
        cause,
    )
}

/// Only the counter shows a wipe or a restore (R4). A node that has lost state may have caught up,
/// and still lack the last blocks that it voted for.
fn check_counter(counter: &Counter, recovered: &Recovered) -> Result<(), UnprovedLog> {
    if counter.has_lost_state {
        return Err(UnprovedLog::LostCounter);
    }
    let (epoch, height) = recovered.state.get_epoch_and_height();
    let (counter_epoch, counter_view) = (counter.epoch, counter.view);
    (counter_epoch <= epoch && !lacks_last_vote(recovered, counter))
        .then_some(())
        .ok_or(UnprovedLog::MissingVote { epoch, height, counter_epoch, counter_view })
}
