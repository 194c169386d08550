//! C13: what a client needs before it believes `max_faulty + 1` nodes.

use std::fs;

use crate::support::TestCluster;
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
