//! Queues statements, unverified, until the committed chain tells which of them are ordinary.

use std::collections::BTreeMap;
use std::time::Duration;

use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{BlockId, Epoch, Height, NodeId, View};

use super::record::{StatementRecord, find_deciding_height, is_committed_statement};
use super::statement_store::ReceivedStatement;
use crate::Timestamp;

/// The most that one source may have queued, about 10 MB. What it sends beyond that is lost.
pub(super) const MAX_QUEUED_WEIGHT: usize = 1 << 16;
/// The most of that which may wait for a commit, so that waiting statements block no other.
const MAX_WAITING_WEIGHT: usize = MAX_QUEUED_WEIGHT / 4;
/// The most that one request to the store takes from one source...
const MAX_REQUEST_WEIGHT: usize = 1 << 14;
/// ...and the most statements in it that are not known to be committed. Each may cost a read.
const MAX_REQUEST_UNCOMMITTED: usize = 1024;
/// How long a statement on a block in the pipeline waits for that block's commit.
const COMMIT_WAIT: Duration = Duration::from_secs(1);
/// No honest statement is further above the tip of a node that keeps up.
pub(super) const MAX_PIPELINE_LEAD: u64 = 4 * PIPELINE_WINDOW;
const MAX_COMMITTED_IDS: usize = 1 << 14;

/// Each source has its own queue, so that no node's traffic displaces another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The blocks and certificates that this node has verified and logged.
    Log,
    Peer(NodeId),
}

/// How far the node has come.
#[derive(Clone, Copy, Debug)]
pub(super) struct Progress {
    pub now: Timestamp,
    pub epoch: Epoch,
    pub view: View,
    pub committed_height: Height,
    /// Whether an honest node has signed far above `committed_height`.
    pub is_behind: bool,
    pub is_shutting_down: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Readiness {
    Ready,
    /// Its block may commit soon. If it cannot wait, it is stored.
    InPipeline,
    /// The node has yet to catch up with it. If it cannot wait, it is dropped, or else a node that
    /// is behind would store and share every vote of the cluster.
    Ahead,
}

#[derive(Clone, Debug, Default)]
struct Queue {
    records: Vec<(StatementRecord, Timestamp)>,
    weight: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Inbox {
    queues: BTreeMap<Source, Queue>,
    committed_ids: CommittedIds,
}

/// The newest committed blocks, across epochs.
#[derive(Clone, Debug, Default)]
struct CommittedIds(BTreeMap<(Epoch, Height), BlockId>);

impl CommittedIds {
    fn is_committed(&self, record: &StatementRecord) -> bool {
        let find_id = |height| self.0.get(&(record.epoch, height)).copied();
        is_committed_statement(&record.signed.statement, find_id)
    }
}

impl Inbox {
    pub fn push_record(&mut self, source: Source, record: StatementRecord, now: Timestamp) {
        let queue = self.queues.entry(source).or_default();
        if queue.weight + record.get_weight() <= MAX_QUEUED_WEIGHT {
            queue.weight += record.get_weight();
            queue.records.push((record, now));
        }
    }

    pub fn record_committed_block(&mut self, epoch: Epoch, block: BlockId) {
        let ids = &mut self.committed_ids.0;
        ids.insert((epoch, block.height), block);
        if ids.len() > MAX_COMMITTED_IDS {
            ids.pop_first();
        }
    }

    /// Removes the statements that are ready for the store, those of the log first.
    pub fn take_statements(&mut self, progress: Progress) -> Vec<ReceivedStatement> {
        let mut taken = Vec::new();
        for (&source, queue) in &mut self.queues {
            queue.take_statements(source, &self.committed_ids, progress, &mut taken);
        }
        self.queues.retain(|_, queue| !queue.records.is_empty());
        taken
    }
}

impl Queue {
    fn take_statements(
        &mut self,
        source: Source,
        committed_ids: &CommittedIds,
        progress: Progress,
        taken: &mut Vec<ReceivedStatement>,
    ) {
        let (mut waiting_weight, mut taken_weight, mut uncommitted_count) = (0, 0, 0);
        for (record, received_at) in std::mem::take(self).records {
            let (weight, readiness) = (record.get_weight(), progress.assess(&record, received_at));
            if readiness != Readiness::Ready && waiting_weight < MAX_WAITING_WEIGHT {
                waiting_weight += weight;
            } else if readiness == Readiness::Ahead {
                continue;
            } else if taken_weight < MAX_REQUEST_WEIGHT {
                let is_committed = committed_ids.is_committed(&record);
                if is_committed || uncommitted_count < MAX_REQUEST_UNCOMMITTED {
                    taken_weight += weight;
                    uncommitted_count += usize::from(!is_committed);
                    let is_logged = source == Source::Log;
                    taken.push(ReceivedStatement { record, is_committed, is_logged });
                    continue;
                }
            }
            self.weight += weight;
            self.records.push((record, received_at));
        }
    }
}

impl Progress {
    fn assess(&self, record: &StatementRecord, received_at: Timestamp) -> Readiness {
        let statement = &record.signed.statement;
        let lead = find_deciding_height(statement)
            .map_or(0, |height| height.0.saturating_sub(self.committed_height.0));
        let is_undecided = record.epoch == self.epoch && lead > 0;
        if record.epoch > self.epoch || is_undecided && self.is_behind {
            Readiness::Ahead
        } else if is_undecided
            && lead <= MAX_PIPELINE_LEAD
            && statement.view() <= self.view.next()
            && self.now < received_at + COMMIT_WAIT
            && !self.is_shutting_down
        {
            Readiness::InPipeline
        } else {
            Readiness::Ready
        }
    }
}
