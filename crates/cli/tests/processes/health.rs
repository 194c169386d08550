//! Whose votes count. `python/tests/operations` covers the other causes, with the status page.

use std::fs;

use crate::support::{Load, TIMEOUT, TestCluster};

#[tokio::test]
async fn only_the_node_that_sends_no_votes_is_unready_where_votes_go_to_the_leader() {
    let mut cluster = TestCluster::create(7).await;
    for node_id in cluster.list_nodes() {
        let settings_file = cluster.get_directory().get_settings_file(node_id);
        fs::write(settings_file, "[tuning]\nvotes_to_leader = true").unwrap();
    }
    cluster.start_and_wait().await;
    let silent_id = cluster.find_followers().await[0];
    let set_fault =
        |behaviors| cluster.invoke_in_directory(&format!("fault --node {silent_id} {behaviors}"));
    // `censor` ends its views, in which its certificates would carry its votes.
    set_fault("withhold-votes,censor").run().await.expect_exit_code(0);
    let load = Load::start(&cluster).await;
    cluster.wait_for_cause(silent_id, Some("its peers commit blocks without counting")).await;
    for node_id in cluster.list_nodes().into_iter().filter(|node_id| *node_id != silent_id) {
        let log = fs::read_to_string(cluster.get_log_file(node_id)).unwrap();
        assert!(!log.contains("votes_not_counted"), "node {node_id}");
    }
    let table = cluster.invoke_as_member(0, "status").run().await.expect_exit_code(0).stdout;
    assert!(table.contains("no: its peers commit blocks"), "{table}");

    set_fault("none").run().await.expect_exit_code(0);
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    load.finish().await;
}
