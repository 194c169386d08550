//! Known issues of disaster recovery.

use super::expect_failure;
use crate::reconfiguration::lost_history::recover_with_lost_history;

#[tokio::test]
async fn later_entries_can_be_selected_by_time_after_a_recovery_that_lost_history() {
    expect_failure(async {
        let cluster = recover_with_lost_history().await;
        cluster.append_lines(1, "after the recovery").await;
        let time = &cluster.append_lines(1, "selected").await[0]["recorded_at"];
        let export = format!("export --timeout 2s --since {}", time.as_str().unwrap());
        let exit_code = cluster.invoke_as_auditor(&export).run().await.exit_code;
        assert!(matches!(exit_code, Some(0 | 3)), "{exit_code:?}");
        exit_code == Some(0)
    })
    .await;
}
