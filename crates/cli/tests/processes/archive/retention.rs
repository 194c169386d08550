//! A voter that is behind while the archives are unreachable.

use super::*;

#[tokio::test]
async fn a_voter_that_the_quorum_needs_catches_up_without_an_archive() {
    let mut cluster = TestCluster::create(4).await;
    let (path, url) = get_archive_directory(&cluster);
    configure_archive(&cluster, &url, "").await;
    cluster.start_and_wait().await;
    // Before the load, so that the voter lacks the first segment however late the kill is.
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    let load = Load::start(&cluster).await;
    for node_id in [NodeId(1), NodeId(2)] {
        wait_for_metric(&cluster, node_id, "uploaded_files_total", 10.0).await;
    }
    load.finish().await;
    // A node that restarts no longer knows what the voter lacks.
    cluster.kill_nodes(&[NodeId(1)]).unwrap();
    cluster.start_node(NodeId(1)).unwrap();
    cluster.wait_for_cause(NodeId(1), None).await;
    wait_for_metric(&cluster, NodeId(1), "retained_bytes", 1.0).await;
    assert!(cluster.get_state_path(NodeId(1), StatePart::Data).join(FIRST_SEGMENT).exists());

    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.start_node(NodeId(3)).unwrap();
    let append = cluster.invoke_as_member(0, "append --timeout 80s --lines -");
    append.with_input("during the outage\n").read_json().await;
    // The scrubber of a node that starts now finds every object missing.
    cluster.kill_nodes(&[NODE]).unwrap();
    cluster.start_node(NODE).unwrap();
    cluster.wait_for_cause(NODE, None).await;
    wait_until("the status names the archive", async || {
        let status = cluster.invoke_as_auditor("status").run().await;
        status.stdout.contains("The archive is failing on nodes 1, 2")
            && !status.stdout.contains("Data awaits repair")
    })
    .await;
}
