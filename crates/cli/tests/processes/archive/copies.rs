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
    let wipe = crate::wipe::invoke_wipe(&cluster, NODE, "60s");
    wipe.expect_error(1, "may share its archive with the node that is to be wiped").await;
}

#[tokio::test]
async fn a_node_whose_archive_is_lost_is_wiped_and_archives_anew() {
    let mut cluster = TestCluster::create(4).await;
    let (path, url) = get_archive_directory(&cluster);
    let initialize_archive = async |cluster: &TestCluster, node_id: NodeId| {
        fs::create_dir_all(path.join(node_id.to_string())).unwrap();
        let url = format!("{url}/{node_id}");
        invoke_initialization(cluster, node_id, &url).run().await.expect_exit_code(0);
        let settings = format!(
            "storage.segment_bytes = 100_000\narchive = {{ url = {url:?}, max_local_bytes = 1 }}"
        );
        fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
    };
    for node_id in cluster.list_nodes() {
        initialize_archive(&cluster, node_id).await;
    }
    start_archiving(&mut cluster).await.finish().await;
    cluster.kill_nodes(&[NODE]).unwrap();
    fs::remove_dir_all(path.join(NODE.to_string())).unwrap();
    crate::wipe::invoke_wipe(&cluster, NODE, "60s").run().await.expect_exit_code(0);
    initialize_archive(&cluster, NODE).await;
    cluster.start_and_wait().await;
    wait_for_metric(&cluster, NODE, "evicted_files_total", 3.0).await;
    let audit = cluster.invoke_as_auditor(&format!("audit --node {NODE} --timeout 60s"));
    audit.run().await.expect_exit_code(0);
}
