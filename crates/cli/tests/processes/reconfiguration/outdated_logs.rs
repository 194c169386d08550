//! C6: a survivor whose data directory is an earlier copy, and whose counter is ignored.

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use super::disaster::format_export;
use crate::support::{Invocation, TestCluster};

/// An entry commits while `absent_id` is down, and node 0 then loses it. Nodes 0 and 1 survive.
/// Returns their `plan`, or `None` if the export refuses node 0.
pub async fn plan_with_outdated_log(
    cluster: &mut TestCluster,
    absent_id: NodeId,
) -> Option<Invocation> {
    cluster.append_lines(0, "before the copy").await;
    cluster.stop_nodes(&[absent_id]).await.unwrap();
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let copy = cluster.back_up_state(NodeId(0), &[StatePart::Data]).unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    cluster.append_lines(0, "after the copy").await;
    let running_ids = Vec::from_iter((0..4).map(NodeId).filter(|id| *id != absent_id));
    let read = format!("read --node {} --count 0 --min-size 2 --timeout 60s", running_ids[1]);
    cluster.invoke_as_auditor(&read).run().await.expect_exit_code(0);
    cluster.stop_nodes(&running_ids).await.unwrap();
    cluster.roll_back_state(&copy).unwrap();
    let export = format_export(NodeId(0)) + " --ignore-counter";
    cluster.invoke_as_operator(&export).run().await.exit_code.filter(|code| *code == 0)?;
    cluster.run_as_operator(&format_export(NodeId(1))).await;
    let edits =
        cluster.generate_nodes(&[4, 5, 6]).await + " --replace 0=4 --replace 2=5 --replace 3=6";
    Some(
        cluster.invoke_as_operator(&format!(
            "recovery plan --output plan.json {edits} 0.report 1.report"
        )),
    )
}

#[tokio::test]
async fn a_plan_does_not_count_a_log_that_lacks_a_certified_vote_of_its_node() {
    let mut cluster = TestCluster::start(4).await;
    let plan = plan_with_outdated_log(&mut cluster, NodeId(3)).await.unwrap();
    plan.expect_error(1, "the logs of nodes [0] lack blocks for which").await;
}
