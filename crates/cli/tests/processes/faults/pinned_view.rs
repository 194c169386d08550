//! Keeps a leader in its view until its fault has occurred. On a busy machine the followers may
//! replace an honest leader at any time, and a fault of the former leader would have no effect.

use std::cell::OnceCell;

use futures::future::try_join_all;
use nuvale_client::NodeStatus;
use nuvale_types::{NodeId, View};

use crate::support::{TestCluster, wait_until};

const MAX_INJECTION_COUNT: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ViewMode {
    Pinned,
    /// Every message is delivered, so the view can end before the fault occurs.
    Unpinned,
}

impl ViewMode {
    pub async fn pin_view(self, cluster: &TestCluster) -> Option<PinnedView> {
        match self {
            Self::Pinned => Some(PinnedView::create(cluster).await),
            Self::Unpinned => None,
        }
    }
}

pub struct PinnedView {
    pub view: View,
    pub leader_id: NodeId,
    withholding_ids: Vec<NodeId>,
}

async fn set_behaviors(cluster: &TestCluster, node_ids: &[NodeId], behavior: &str) {
    let operator = cluster.get_operator_client();
    try_join_all(node_ids.iter().map(|node_id| operator.set_fault(*node_id, behavior)))
        .await
        .unwrap();
}

async fn fetch_statuses(cluster: &TestCluster) -> Vec<NodeStatus> {
    let reports = cluster.get_operator_client().get_status().await;
    reports.into_iter().filter_map(|report| report.status.ok()).collect()
}

fn has_different_views(statuses: &[NodeStatus]) -> bool {
    statuses.iter().any(|status| status.view != statuses[0].view)
}

/// A node counts its own withheld timeout, so a leader change that is under way can leave no view with a quorum.
async fn complete_leader_change(cluster: &TestCluster) {
    set_behaviors(cluster, &cluster.list_nodes(), "none").await;
    let is_complete = async || !has_different_views(&fetch_statuses(cluster).await);
    wait_until("all nodes are in one view", is_complete).await;
    set_behaviors(cluster, &cluster.list_nodes(), "withhold-timeouts").await;
}

impl PinnedView {
    /// Makes all nodes withhold their timeouts, and appends one entry of member 0.
    pub async fn create(cluster: &TestCluster) -> Self {
        let withholding_ids = cluster.list_nodes();
        set_behaviors(cluster, &withholding_ids, "withhold-timeouts").await;
        // The votes for this entry follow the timeouts that are still in flight.
        let position = OnceCell::new();
        let append = async {
            let receipts = cluster.append_lines(0, "before the fault").await;
            position.set(receipts[0]["position"].as_u64().unwrap()).unwrap();
        };
        let mut statuses = Vec::new();
        let wait = wait_until("all nodes have the entry and are in one view", async || {
            let position = position.get();
            statuses = fetch_statuses(cluster).await;
            if has_different_views(&statuses) {
                complete_leader_change(cluster).await;
                return false;
            }
            statuses.len() == withholding_ids.len()
                && position
                    .is_some_and(|position| statuses.iter().all(|it| it.committed_size > *position))
        });
        tokio::join!(append, wait);
        Self { view: statuses[0].view, leader_id: statuses[0].leader_id, withholding_ids }
    }

    /// Until [`Self::release_timeouts`], followers get proposals from the leader alone.
    pub async fn withhold_block_fetches(&self, cluster: &TestCluster) {
        set_behaviors(cluster, &self.withholding_ids, "withhold-timeouts,withhold-block-fetches")
            .await;
    }

    /// `behavior` outlasts [`Self::release_timeouts`].
    pub async fn set_fault(&mut self, cluster: &TestCluster, node_id: NodeId, behavior: &str) {
        self.withholding_ids.retain(|id| *id != node_id);
        set_behaviors(cluster, &[node_id], behavior).await;
    }

    pub async fn release_timeouts(self, cluster: &TestCluster) {
        set_behaviors(cluster, &self.withholding_ids, "none").await;
    }

    /// Reads the leader's log, so the condition is independent of the nodes' evidence.
    pub async fn release_after_equivocation(self, cluster: &TestCluster) {
        cluster.wait_for_log(self.leader_id, "sent conflicting proposals").await;
        self.release_timeouts(cluster).await;
    }
}

/// Repeats `inject` while it returns `None`, which means that the view has ended before its leader's fault.
/// Each call starts a new cluster. A test therefore never passes without its fault.
pub async fn repeat_injection<T>(inject: impl AsyncFn() -> Option<T>) -> T {
    for _ in 0..MAX_INJECTION_COUNT {
        if let Some(result) = inject().await {
            return result;
        }
        eprintln!("the view has ended before the fault");
    }
    panic!("the fault occurred in none of {MAX_INJECTION_COUNT} clusters");
}

/// Without `pinned`, the fault races the nodes' timeouts and certificate fetches.
pub async fn inject_fault(
    cluster: &TestCluster,
    pinned: Option<&mut PinnedView>,
    node_id: NodeId,
    behavior: &str,
) {
    match pinned {
        Some(pinned) => pinned.set_fault(cluster, node_id, behavior).await,
        None => super::set_behavior(cluster, node_id, behavior).await,
    }
}

/// Two nodes send their timeouts, so only the other two have a quorum of them.
#[tokio::test]
async fn a_view_is_pinned_during_a_leader_change() {
    let cluster = TestCluster::start(4).await;
    let PinnedView { view, leader_id, mut withholding_ids } = PinnedView::create(&cluster).await;
    withholding_ids.retain(|node_id| *node_id != leader_id);
    cluster.pause_node(leader_id).unwrap();
    set_behaviors(&cluster, &withholding_ids[..2], "none").await;
    let has_left_view =
        async || cluster.read_metric(withholding_ids[2], "nuvale_view").await > view.0 as f64;
    wait_until("a follower has left the view", has_left_view).await;
    cluster.resume_node(leader_id).unwrap();
    assert!(PinnedView::create(&cluster).await.view > view);
}
