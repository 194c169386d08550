//! One node's readable ledger, and the committer thread that extends it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::{Commit, CommittedState, FullBlock};
use nuvale_flow::limits::MAX_QUEUED_COMMITS;
use nuvale_flow::{Failure, Timestamp};
use nuvale_types::{Batch, Certificate, Height, VerifiedCertificate};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::ingress::Ingress;
use super::log::Log;
use super::resources::Resources;
use crate::executor::{Queue, Signal, read_time};
use crate::protocol::Freshness;
use crate::steps::Milestone;

const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(1);

enum BatchOutcome {
    Commit(Box<Commit>, OwnedSemaphorePermit),
    Discard(Arc<Batch>),
}

pub struct Ledger {
    resources: Rc<Resources>,
    state: RefCell<CommittedState>,
    outcomes: Queue<BatchOutcome>,
    queue_space: Arc<Semaphore>,
    /// By the size that they wait for.
    waiters: RefCell<BTreeMap<u64, Vec<Rc<Signal>>>>,
    snapshot_time: Cell<Timestamp>,
}

impl Ledger {
    pub fn new(resources: Rc<Resources>, state: CommittedState) -> Self {
        Self {
            resources,
            state: RefCell::new(state),
            outcomes: Queue::default(),
            queue_space: Arc::new(Semaphore::new(MAX_QUEUED_COMMITS)),
            waiters: RefCell::default(),
            snapshot_time: Cell::default(),
        }
    }

    pub fn get_size(&self) -> u64 {
        self.state.borrow().tip().checkpoint.size
    }

    pub fn get_height(&self) -> Height {
        self.state.borrow().tip().height
    }

    pub fn get_certificate(&self) -> Option<VerifiedCertificate> {
        self.state.borrow().certificate().cloned()
    }

    pub async fn queue_commit(&self, commit: Commit) {
        let cluster = &self.resources.cluster;
        cluster.history.borrow_mut().record_commit(&commit);
        let view = commit.certificate.header.view;
        cluster.view_start_times.borrow_mut().entry(view).or_insert(read_time());
        let permit = self.queue_space.clone().acquire_owned().await;
        self.outcomes.push_item(BatchOutcome::Commit(
            commit.into(),
            permit.expect("the semaphore stays open"),
        ));
    }

    pub fn queue_discard(&self, batch: Arc<Batch>) {
        self.outcomes.push_item(BatchOutcome::Discard(batch));
    }

    pub async fn run_committer(self: Rc<Self>, ingress: Rc<Ingress>, log: Rc<Log>) {
        let (committer, costs) =
            (self.resources.create_thread("committer"), self.resources.get_costs());
        loop {
            let (commit, _permit) = match self.outcomes.receive_item().await {
                BatchOutcome::Commit(commit, permit) => (commit, permit),
                BatchOutcome::Discard(batch) => {
                    ingress.handle_discard(&batch);
                    continue;
                }
            };
            let entry_count = commit.certificate.checkpoint().size - self.get_size();
            committer.spend_time(costs.index_entry_ns * entry_count as f64).await;
            self.state.borrow_mut().apply_commit(&commit);
            for block in &commit.blocks {
                self.resources.record_own_batches(Milestone::Committed, &block.full_block);
            }
            ingress.handle_commit(&commit);
            let mut waiters = self.waiters.borrow_mut();
            for (_, signals) in waiters.extract_if(..=self.get_size(), |_, _| true) {
                signals.iter().for_each(|signal| signal.notify());
            }
            if read_time() >= self.snapshot_time.get() {
                self.snapshot_time.set(read_time() + SNAPSHOT_INTERVAL);
                log.store_snapshot(self.state.borrow().clone());
            }
        }
    }

    /// P3.
    pub async fn wait_for_size(&self, freshness: Freshness) -> Result<(), Failure> {
        if self.get_size() < freshness.min_size {
            let signal = Rc::new(Signal::default());
            self.waiters.borrow_mut().entry(freshness.min_size).or_default().push(signal.clone());
            signal.wait_until(Some(read_time() + freshness.wait)).await;
        }
        (self.get_size() >= freshness.min_size).then_some(()).ok_or(Failure::Unavailable)
    }

    /// Returns at least one block if there is any, and the certificate if the page reaches the tip.
    pub async fn read_blocks(
        &self,
        from_height: Height,
        max_count: usize,
        max_bytes: usize,
    ) -> (Vec<Arc<FullBlock>>, Option<Arc<Certificate>>) {
        let mut thread = self.resources.blocking.acquire_thread().await;
        let (tip_height, certificate) = (self.state.borrow().tip().height, self.get_certificate());
        let (mut blocks, mut bytes) = (Vec::new(), 0);
        for height in (from_height.0.max(1)..=tip_height.0).take(max_count) {
            let history = self.resources.cluster.history.borrow();
            let Some(block) = history.find_block(Height(height)) else { break };
            if !blocks.is_empty() && bytes + block.get_batch_bytes() > max_bytes {
                break;
            }
            bytes += block.get_batch_bytes();
            blocks.push(block.clone());
        }
        thread.access_disk(bytes).await;
        let is_complete = from_height.0.max(1) + blocks.len() as u64 > tip_height.0;
        (blocks, certificate.filter(|_| is_complete).map(|known| known.as_shared().clone()))
    }
}
