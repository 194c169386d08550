//! The committer thread: makes commits readable, then acknowledges them.

use std::sync::Arc;
use std::sync::mpsc::Receiver;

use nuvale_consensus::SnapshotRecorder;
use nuvale_execution::Commit;
use nuvale_storage::{Ledger, LedgerWriter};
use nuvale_types::{Batch, CommitPath, Committee};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::ingress::Ingress;
use crate::metrics::Metrics;
use crate::progress::CommittedSize;

/// The ingress must see commits and discards in the order of the replica's outputs.
pub enum BatchOutcome {
    Commit(Commit),
    Discard(Arc<Batch>),
}

pub struct Committer {
    pub ledger_writer: LedgerWriter,
    pub ledger: Arc<Ledger>,
    pub ingress: Arc<Ingress>,
    pub snapshot_recorder: Arc<Mutex<SnapshotRecorder>>,
    pub committee: watch::Sender<Arc<Committee>>,
    pub committed_size: CommittedSize,
    pub metrics: Arc<Metrics>,
}

impl Committer {
    pub fn run(mut self, outcomes: &Receiver<BatchOutcome>) -> anyhow::Result<()> {
        for outcome in outcomes {
            match outcome {
                BatchOutcome::Commit(commit) => self.apply_commit(&commit)?,
                BatchOutcome::Discard(batch) => self.ingress.discard_batch(&batch),
            }
        }
        Ok(())
    }

    fn apply_commit(&mut self, commit: &Commit) -> anyhow::Result<()> {
        // Receipts take their proofs from the ledger, so it comes first.
        self.ledger_writer.apply_commit(commit)?;
        if commit.ends_epoch() {
            self.committee.send_replace(self.ledger.get_epochs().current().clone());
        }
        self.ingress.resolve_submissions(commit, &self.committee.borrow());
        self.committed_size.publish_size(commit.certificate.checkpoint().size);
        self.snapshot_recorder.lock().apply_commit(commit);
        count_commit(&self.metrics, commit);
        Ok(())
    }
}

fn count_commit(metrics: &Metrics, commit: &Commit) {
    match commit.certificate.path() {
        CommitPath::OneRound => metrics.one_round_commits.inc(),
        CommitPath::TwoRounds => metrics.two_round_commits.inc(),
    };
    metrics.committed_blocks.inc_by(commit.blocks.len() as u64);
    metrics
        .committed_submissions
        .inc_by(commit.blocks.iter().map(|block| block.execution.appended.len() as u64).sum());
}
