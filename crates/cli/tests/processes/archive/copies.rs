//! The count of complete copies.

use super::*;

#[tokio::test]
async fn nodes_that_share_an_archive_are_one_copy() {
    let mut cluster = TestCluster::create(4).await;
    configure_archive(&cluster, &get_archive_directory(&cluster).1, "").await;
    start_archiving(&mut cluster).await.finish().await;
    wait_until("4 complete nodes are 1 copy", async || {
        let status = &cluster.invoke_as_auditor("status --json").read_json().await[0];
        status["complete_node_count"] == 4 && status["complete_copy_count"] == 1
    })
    .await;
}
