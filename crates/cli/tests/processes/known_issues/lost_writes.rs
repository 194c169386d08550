//! Known issues of a recovery from logs that have lost durable writes.

use nuvale_test_support::expect_failure;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use crate::reconfiguration::disaster::format_export;
use crate::reconfiguration::outdated_logs::{invoke_export_without_counter, lose_last_write};

/// The other survivor was down, so no report has the lost vote.
#[tokio::test]
async fn a_crashed_log_without_its_last_writes_is_refused_without_its_counter() {
    let is_correct = async {
        let mut cluster = lose_last_write().await;
        cluster.wipe_state(NodeId(0), &[StatePart::Counter]).unwrap();
        let outcome = invoke_export_without_counter(&cluster).run().await;
        if outcome.exit_code == Some(1) {
            return true;
        }
        outcome.expect_exit_code(0);
        cluster.run_as_operator(&format_export(NodeId(1))).await;
        let edits =
            cluster.generate_nodes(&[4, 5, 6]).await + " --replace 0=4 --replace 2=5 --replace 3=6";
        let plan = format!("recovery plan --output plan.json {edits} 0.report 1.report");
        let outcome = cluster.invoke_as_operator(&plan).run().await;
        assert!(matches!(outcome.exit_code, Some(0 | 1)), "{}", outcome.stderr);
        outcome.exit_code == Some(1)
    };
    expect_failure(is_correct.await);
}
