//! Known issues of disaster recovery and of restores.

use nuvale_test_support::expect_failure;

use crate::reconfiguration::equivocation::{create_forked_cluster, prepare_plan};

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
