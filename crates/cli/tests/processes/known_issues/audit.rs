use nuvale_testkit::local_cluster::{StatePart, copy_directory};
use nuvale_types::NodeId;

use super::expect_failure;
use crate::support::TestCluster;

#[tokio::test]
async fn nodes_beyond_the_saved_end_of_their_epoch_are_a_fork() {
    expect_failure(is_fork_reported(0, "")).await;
}

#[tokio::test]
async fn a_receipt_beyond_the_saved_end_of_its_epoch_is_a_fork() {
    expect_failure(is_fork_reported(1, "--data-dir first-side")).await;
}

/// Forks a ledger, of which only the first side ends epoch 0, and audits `source` with that side's
/// epochs. Rolling back all nodes with their counters stands for more than `f` broken enclaves.
async fn is_fork_reported(receipt_side_index: usize, source: &str) -> bool {
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_all_nodes();
    let back_up_node = |node_id| cluster.back_up_state(node_id, &StatePart::ALL).unwrap();
    let backups: Vec<_> = cluster.list_nodes().into_iter().map(back_up_node).collect();
    cluster.start_and_wait().await;
    cluster.prepare_change("--max-streams-per-member 77").await;
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
    let append = |cluster: &TestCluster| {
        let arguments = "append --key members/0.key --timeout 60s --lines -";
        cluster.invoke_from_genesis(arguments).with_input("one\ntwo\nthree").read_json()
    };
    let first_receipt = append(&cluster).await.remove(2);
    cluster
        .invoke_from_genesis("read --key auditor.key --node 0 --min-size 4 --timeout 60s")
        .read_json()
        .await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.kill_all_nodes();
    let data_directory = cluster.get_state_path(NodeId(0), StatePart::Data);
    copy_directory(&data_directory, &cluster.resolve_path("first-side")).unwrap();

    let [saved_epochs, hidden] =
        ["cluster.epochs.json", "hidden.json"].map(|name| cluster.resolve_path(name));
    std::fs::rename(&saved_epochs, &hidden).unwrap();
    backups.iter().for_each(|backup| cluster.roll_back_state(backup).unwrap());
    cluster.start_and_wait().await;
    let second_receipt = append(&cluster).await.remove(2);
    std::fs::create_dir(cluster.resolve_path("auditor")).unwrap();
    for (source, name) in
        [(hidden, "cluster.epochs.json"), (cluster.resolve_path("cluster.toml"), "cluster.toml")]
    {
        std::fs::copy(source, cluster.resolve_path("auditor").join(name)).unwrap();
    }

    let receipt = [first_receipt, second_receipt][receipt_side_index].to_string();
    let arguments = format!("audit --cluster auditor --key auditor.key --receipts - {source}");
    let stderr = cluster.invoke_as_operator(&arguments).with_input(receipt).run().await.stderr;
    assert!(stderr.contains("(fork)") || stderr.contains("lies outside its epoch"), "{stderr}");
    stderr.contains("(fork)")
}
