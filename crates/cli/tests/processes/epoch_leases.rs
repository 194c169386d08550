//! C13: what a client needs before it believes `max_faulty + 1` nodes.

use std::fs;

use nuvale_types::NodeId;

use crate::support::{TestCluster, wait_until};
use crate::system_faults::prepare_fault;

/// The client's clock is 30 days ahead, and it can connect to no node but 0 and 1.
#[tokio::test]
async fn a_client_with_a_wrong_clock_that_reaches_no_quorum_reads_its_inbox() {
    let mut cluster = TestCluster::start(4).await;
    let append = cluster.invoke_as_member(0, "append --timeout 60s --to 1 -");
    append.with_input("payment").run().await.expect_exit_code(0);
    fs::write(prepare_fault(&mut cluster, "TEST_CLOCK_FILE"), "").unwrap();
    let mut variables = cluster.node_variables.clone();
    let ports = [2, 3].map(|index| {
        let address = &cluster.get_genesis().nodes[index].client_address;
        format!(":{}:", address.rsplit(':').next().unwrap())
    });
    variables.push(("TEST_REFUSED_PORTS".into(), Some(ports.concat())));
    let inbox = cluster.invoke_as_member(1, "inbox --follow --count 1 --timeout 60s");
    assert_eq!(inbox.with_variables(&variables).read_json().await[0]["position"], 0);
}

/// The retired key, one faulty node and two that lag are a quorum of the five previous voters.
#[tokio::test]
async fn submit_confirms_no_change_while_lagging_voters_could_confirm_the_previous_epoch() {
    let mut cluster = TestCluster::start(5).await;
    cluster.change_configuration("--remove 4").await;
    cluster.stop_nodes(&[NodeId(3)]).await.unwrap();
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    cluster.stop_nodes(&[NodeId(2)]).await.unwrap();
    // The other waits of the command can time out too.
    wait_until("submit names the voters that have not reported", async || {
        let submit = cluster.invoke_as_operator("configuration submit --timeout 2s change.json");
        let outcome = submit.run().await;
        assert_eq!(outcome.exit_code, Some(3), "{}", outcome.stderr);
        outcome.stderr.contains("was not reported by node 2, node 3.")
    })
    .await;
}
