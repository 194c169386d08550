//! Known issues of configuration changes and disaster recovery.

use nuvale_types::NodeId;

use super::expect_failure;
use crate::reconfiguration::retirement::read_record;
use crate::support::{TIMEOUT, TestCluster};

#[tokio::test]
async fn appends_continue_if_a_promoted_node_fails_after_the_checks() {
    expect_failure(async {
        let mut cluster = TestCluster::start(4).await;
        cluster.start_standby_nodes(&[4]).await;
        cluster.wait_until_active(TIMEOUT).await.unwrap();
        cluster.prepare_change("--replace 2=4").await;
        cluster.kill_nodes(&[NodeId(3), NodeId(4)]).unwrap();
        let record = read_record(&cluster);
        cluster.get_operator_client().change_configuration_unchecked(&record).await.unwrap();
        let append = cluster.invoke_as_member(0, "append --timeout 3s --lines -");
        append.with_input("entry").run().await.exit_code == Some(0)
    })
    .await;
}
