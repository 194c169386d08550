//! Queues statements, unverified, until the committed chain tells which of them are ordinary.
//!
//! A queue takes every statement that it is given. The witness bounds it, by taking no message from
//! a peer whose queue is full.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{BlockId, Epoch, EpochChain, Height, NodeId};

use super::received::{ReceivedStatement, select_highest};
use super::record::{StatementRecord, find_deciding_height, is_committed_statement, is_valid};
use super::sharing::Progress;
use crate::Timestamp;

/// A queue of this weight, about 12 MB, is full until it is drained. The message that fills it may
/// add one frame's worth.
pub(super) const FULL_QUEUE_WEIGHT: usize = 1 << 16;
/// The most of that which may wait with each [`Readiness`], so that waiting never fills a queue.
const MAX_WAITING_WEIGHT: usize = FULL_QUEUE_WEIGHT / 4;
const MIN_COMPACTED_WEIGHT: usize = FULL_QUEUE_WEIGHT / 16;
/// The most unverified weight that one request to the store takes from one source...
const MAX_REQUEST_WEIGHT: usize = 1 << 14;
/// ...and the most such statements that are not known to be committed. Each may cost a read, which
/// consecutive ones on one block share, so those count once.
const MAX_REQUEST_UNCOMMITTED: usize = 1024;
/// How long a statement waits for its block's commit, and a committed one for others to share its write.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// No honest statement is further above the highest logged block of a node that keeps up.
pub(super) const MAX_PIPELINE_LEAD: u64 = 4 * PIPELINE_WINDOW;
const MAX_COMMITTED_IDS: usize = 1 << 14;

/// Each source has its own queue, so that no node's traffic displaces another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The blocks and certificates that this node has verified and logged.
    Log,
    Peer(NodeId),
    /// The votes that the previous process has spooled.
    Spool,
}

/// What decides whether a statement waits.
#[derive(Clone, Copy, Debug)]
pub(super) struct Context {
    pub now: Timestamp,
    pub progress: Progress,
    /// Of the highest block in the log, committed or not.
    pub logged_height: Height,
    /// Whether an honest node has signed far above that height.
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
pub(super) struct Queue {
    statements: VecDeque<(ReceivedStatement, Timestamp)>,
    weight: usize,
    /// What the last request or compaction left of `weight`.
    retained_weight: usize,
    /// The highest `weight` since the queue was last drained or compacted.
    peak_weight: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Inbox {
    queues: BTreeMap<Source, Queue>,
    committed_ids: CommittedIds,
}

/// The newest committed blocks in the ledger's order, across epochs.
#[derive(Clone, Debug, Default)]
struct CommittedIds(VecDeque<(Epoch, BlockId)>);

impl CommittedIds {
    fn is_committed(
        &self,
        ReceivedStatement { record, is_committed, .. }: &ReceivedStatement,
    ) -> bool {
        let find_id = |height| self.find_id(record.epoch, height);
        *is_committed || is_committed_statement(&record.signed.statement, find_id)
    }

    /// The blocks of an epoch have consecutive heights from 1, so each step skips one epoch.
    fn find_id(&self, epoch: Epoch, height: Height) -> Option<BlockId> {
        let mut index = self.0.len().checked_sub(1)?;
        while self.0[index].0 > epoch {
            index = index.checked_sub(self.0[index].1.height.0.max(1) as usize)?;
        }
        let depth = self.0[index].1.height.0.checked_sub(height.0)?;
        let (found_epoch, id) = self.0[index.checked_sub(depth as usize)?];
        Some(id).filter(|id| (found_epoch, id.height) == (epoch, height))
    }
}

impl Inbox {
    pub fn get_queue(&mut self, source: Source) -> &mut Queue {
        self.queues.entry(source).or_default()
    }

    /// The statements of each source, oldest first.
    pub fn iter_queues(
        &self,
    ) -> impl Iterator<Item = impl DoubleEndedIterator<Item = &ReceivedStatement>> {
        self.queues.values().map(|queue| queue.statements.iter().map(|(received, _)| received))
    }

    pub fn get_peak_weight(&self, source: Source) -> usize {
        self.queues.get(&source).map_or(0, |queue| queue.peak_weight)
    }

    pub fn record_committed_block(&mut self, epoch: Epoch, block: BlockId) {
        let ids = &mut self.committed_ids.0;
        if ids.len() == MAX_COMMITTED_IDS {
            ids.pop_front();
        }
        ids.push_back((epoch, block));
    }

    /// Whether `record` names one of the newest committed blocks, which the store may not see yet.
    pub fn is_recently_committed(&self, record: &StatementRecord) -> bool {
        let find_id = |height| self.committed_ids.find_id(record.epoch, height);
        is_committed_statement(&record.signed.statement, find_id)
    }

    /// Whether a statement has to go to the store now.
    pub fn is_request_due(&mut self, context: Context) -> bool {
        let is_due = |(received, received_at): &mut (ReceivedStatement, Timestamp)| {
            received.is_committed = self.committed_ids.is_committed(received);
            (!received.is_committed || context.is_overdue(*received_at))
                && context.assess_readiness(&received.record, *received_at) == Readiness::Ready
        };
        self.queues.values_mut().any(|queue| {
            queue.peak_weight > 2 * MAX_WAITING_WEIGHT || queue.statements.iter_mut().any(is_due)
        })
    }

    /// Removes the statements that are ready for the store, those of the log first.
    pub fn take_statements(&mut self, context: Context) -> Vec<ReceivedStatement> {
        let mut taken = Vec::new();
        for queue in self.queues.values_mut() {
            queue.take_statements(&self.committed_ids, context, &mut taken);
        }
        taken
    }

    /// Replaces the committed statements by the highest ones, so that a store which waits for a disk or
    /// an archive fills no honest peer's queue. Takes only the queues that have doubled, so the cost
    /// per received statement is constant.
    pub fn compact_queues(&mut self, epochs: &EpochChain) {
        for queue in self.queues.values_mut() {
            if queue.weight >= MIN_COMPACTED_WEIGHT.max(2 * queue.retained_weight) {
                queue.compact_statements(&self.committed_ids, epochs);
                queue.retained_weight = queue.weight;
            }
        }
    }
}

impl Queue {
    pub fn push_statement(&mut self, received: ReceivedStatement, now: Timestamp) {
        self.weight += received.record.get_weight();
        self.peak_weight = self.peak_weight.max(self.weight);
        self.statements.push_back((received, now));
    }

    /// Ends the wait of the queued statements.
    pub fn expedite_statements(&mut self) {
        self.statements.iter_mut().for_each(|(_, received_at)| *received_at = Timestamp::ZERO);
    }

    fn take_statements(
        &mut self,
        committed_ids: &CommittedIds,
        context: Context,
        taken: &mut Vec<ReceivedStatement>,
    ) {
        let (mut waiting, mut taken_weight, mut uncommitted_count) = (Vec::new(), 0, 0);
        let (mut waiting_weights, mut previous_block) = ([0; 2], None);
        while taken_weight < MAX_REQUEST_WEIGHT
            && uncommitted_count < MAX_REQUEST_UNCOMMITTED
            && let Some((mut received, received_at)) = self.statements.pop_front()
        {
            let weight = received.record.get_weight();
            let readiness = context.assess_readiness(&received.record, received_at);
            self.weight -= weight;
            let waiting_weight = &mut waiting_weights[usize::from(readiness == Readiness::Ahead)];
            if readiness != Readiness::Ready && *waiting_weight + weight <= MAX_WAITING_WEIGHT {
                *waiting_weight += weight;
                waiting.push((received, received_at));
            } else if readiness != Readiness::Ahead || received.is_verified {
                received.is_committed = committed_ids.is_committed(&received);
                if !received.is_verified {
                    taken_weight += weight;
                    let StatementRecord { epoch, signed, .. } = &received.record;
                    let block = signed.statement.find_block().map(|block| (*epoch, block));
                    let is_repeated = block.is_some() && block == previous_block;
                    uncommitted_count += usize::from(!received.is_committed && !is_repeated);
                    previous_block = block;
                }
                taken.push(received);
            }
        }
        self.weight += waiting_weights.iter().sum::<usize>();
        self.retained_weight = self.weight;
        if self.statements.is_empty() {
            self.peak_weight = self.weight;
            self.statements.shrink_to(MAX_WAITING_WEIGHT);
        }
        waiting.into_iter().rev().for_each(|queued| self.statements.push_front(queued));
    }

    /// Gives up at the first invalid signature, which no honest peer sends.
    fn compact_statements(&mut self, committed_ids: &CommittedIds, epochs: &EpochChain) {
        let mut are_all_valid = true;
        let queued = self.statements.iter().map(|(received, _)| received);
        let committed = queued.filter(|received| committed_ids.is_committed(received));
        let highest = select_highest(committed, |epoch, signed| {
            are_all_valid = are_all_valid && is_valid(epochs, epoch, signed);
            true
        });
        if !are_all_valid {
            return;
        }
        let previous = std::mem::take(self);
        for (epoch, signed) in highest {
            let record = StatementRecord { epoch, signed, headers: Vec::new() };
            let received = ReceivedStatement { record, is_committed: true, is_verified: true };
            self.push_statement(received, Timestamp::ZERO);
        }
        for (received, received_at) in previous.statements {
            if !committed_ids.is_committed(&received) {
                self.push_statement(received, received_at);
            }
        }
    }
}

impl Context {
    fn is_overdue(&self, received_at: Timestamp) -> bool {
        self.is_shutting_down || self.now >= received_at + MAX_WAIT
    }

    fn assess_readiness(&self, record: &StatementRecord, received_at: Timestamp) -> Readiness {
        let (statement, progress) = (&record.signed.statement, self.progress);
        let height = find_deciding_height(statement).unwrap_or_default();
        let is_undecided = record.epoch == progress.epoch && height > progress.committed_height;
        let is_near = height.0 <= self.logged_height.0 + MAX_PIPELINE_LEAD;
        let may_commit_soon =
            is_near && statement.view() <= progress.view.next() && !self.is_overdue(received_at);
        if record.epoch > progress.epoch || is_undecided && self.is_behind && !is_near {
            Readiness::Ahead
        } else if is_undecided && (self.is_behind && !self.is_shutting_down || may_commit_soon) {
            Readiness::InPipeline
        } else {
            Readiness::Ready
        }
    }
}
