//! Known issues of disaster recovery and of restores.

use std::time::Duration;

use nuvale_test_support::expect_failure;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use crate::reconfiguration::equivocation::{create_forked_cluster, prepare_plan};
use crate::storage::{alter_unread_payload, find_unread_payload, start_with_unread_entry};

/// Neither block has committed, because neither survivor has voted. No member has a receipt of them.
#[tokio::test]
async fn a_plan_accepts_an_equivocation_that_the_votes_of_the_survivors_decide() {
    let (mut cluster, _, follower_ids) = create_forked_cluster().await;
    let plan = prepare_plan(&mut cluster, [follower_ids[0], follower_ids[2]]).await;
    let outcome = plan.run().await;
    let is_planned = outcome.exit_code == Some(0);
    assert!(is_planned || outcome.stderr.contains("data is ambiguous"), "{}", outcome.stderr);
    expect_failure(is_planned);
}

/// Readiness counts only known damage, and only node 3 has the entry intact.
#[tokio::test]
async fn a_wipe_while_all_nodes_are_ready_leaves_an_intact_copy_of_an_unread_entry() {
    const READINESS_TIMEOUT: Duration = Duration::from_secs(60);
    let (mut cluster, wiped_id) = (start_with_unread_entry().await, NodeId(3));
    cluster.wait_until_ready(READINESS_TIMEOUT).await.unwrap();
    let segment_files = [0, 1, 2, 4].map(|node_id| alter_unread_payload(&cluster, node_id));
    cluster.wait_until_ready(READINESS_TIMEOUT).await.unwrap();
    cluster.stop_nodes(&[wiped_id]).await.unwrap();
    cluster.wipe_state(wiped_id, &[StatePart::Data]).unwrap();
    expect_failure(segment_files.iter().any(|path| find_unread_payload(path).is_some()));
}
