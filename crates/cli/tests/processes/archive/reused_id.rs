//! C7: a member that has the ID of a former member.

use super::*;
use crate::reconfiguration::identities::{create_legacy_cluster, reuse_member_id};
use crate::support::get_numbers;

#[tokio::test]
async fn a_member_with_a_reused_id_lists_its_entries_and_needs_no_archive_for_a_local_time_range() {
    let mut cluster = create_legacy_cluster().await;
    let ((path, url), node_ids) = (get_archive_directory(&cluster), cluster.list_nodes());
    configure_archive(&cluster, &url, "").await;
    cluster.start_and_wait().await;
    reuse_member_id(&mut cluster).await;
    let invoke = |cluster: &TestCluster, arguments: &str| {
        cluster.invoke_as_operator(&format!("{arguments} --key new.key --timeout 30s"))
    };
    let append = async |cluster: &TestCluster, stream_id: u32| {
        let arguments = format!("append --stream {stream_id} --lines -");
        invoke(cluster, &arguments).with_input("own").read_json().await.remove(0)
    };
    append(&cluster, 1).await;
    append(&cluster, 2).await;
    wait_until("every node has evicted the first segment", async || {
        cluster.append_lines(0, &"entry\n".repeat(10)).await;
        let mut paths = node_ids.iter().map(|it| cluster.get_state_path(*it, StatePart::Data));
        paths.all(|path| !path.join(FIRST_SEGMENT).exists())
    })
    .await;
    let since = cluster.append_lines(0, "entry").await.remove(0)["recorded_at"].take();
    let receipt = append(&cluster, 1).await;
    let since = since.as_str().unwrap();
    assert_eq!(invoke(&cluster, "list").read_json().await.len(), 3);
    fs::rename(&path, path.with_extension("unmounted")).unwrap();
    restart_nodes(&mut cluster, &node_ids).await;

    for command in ["list --stream 1", "list", "export"] {
        let mut lines = invoke(&cluster, &format!("{command} --since {since}")).read_json().await;
        lines.retain(|line| line.get("payload_base64").is_some());
        assert_eq!(get_numbers(&lines, "position"), [receipt["position"].as_u64().unwrap()]);
    }
}
