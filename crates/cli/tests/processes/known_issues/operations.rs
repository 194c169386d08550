//! Known issues of disaster recovery and of restores.

use std::fs;

use nuvale_test_support::expect_failure;
use nuvale_testkit::local_cluster::{StatePart, copy_directory};
use nuvale_types::NodeId;
use nuvale_types::fixtures::{EpochEnd, EpochHistory, build_committee};

use crate::reconfiguration::equivocation::{create_forked_cluster, prepare_plan};
use crate::support::TestCluster;

/// Neither block has committed, because neither survivor has voted. No member has a receipt of them.
#[tokio::test]
async fn a_plan_accepts_an_equivocation_that_the_votes_of_the_survivors_decide() {
    let (mut cluster, _, follower_ids) = create_forked_cluster().await;
    let plan = prepare_plan(&mut cluster, [follower_ids[0], follower_ids[2]]).await;
    let outcome = plan.run().await;
    let is_planned = outcome.exit_code == Some(0);
    assert!(is_planned || outcome.stderr.contains("data is ambiguous"), "{}", outcome.stderr);
    expect_failure(is_planned);
}

/// C12: a node has given the client only the last proof.
#[test]
fn a_client_adds_the_withheld_proof_of_a_completed_change() {
    let mut history = EpochHistory::new(build_committee(7, 3));
    let mut epochs = history.epochs.clone();
    for end in [EpochEnd::Completion { has_unproved_tail: false }, EpochEnd::Commit] {
        history.end_epoch(end, |_| {});
    }
    let [withheld, last] = history.epochs.proofs() else { panic!("expected two proofs") };
    epochs.extend(last.clone()).unwrap();
    expect_failure(epochs.extend(withheld.clone()).is_ok());
}

#[tokio::test]
async fn a_node_writes_nothing_into_a_backup_that_is_restored_while_it_runs() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.append_lines(0, "in the backup").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    let [backup, restored] = ["backup", "restored"].map(|it| cluster.resolve_path(it));
    for copy in [&backup, &restored] {
        copy_directory(&data_directory, copy).unwrap();
    }
    cluster.start_and_wait().await;
    let append = cluster.invoke_as_member(0, "append --node 0 --timeout 60s --lines -");
    append.with_input("after the backup").read_json().await;
    // Two renames would leave the path without a directory for a moment.
    let (directory, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(directory, &restored, directory, &data_directory, flags).unwrap();
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let diff = std::process::Command::new("diff")
        .arg("-rq")
        .args([backup, data_directory])
        .output()
        .unwrap();
    assert!(matches!(diff.status.code(), Some(0 | 1)), "{diff:?}");
    expect_failure(diff.status.success());
}

/// The file then equals the result of a torn write, which must leave the previous counter.
#[tokio::test]
async fn damage_to_every_copy_of_the_newest_counter_record_is_detected() {
    const PAGE_BYTES: usize = 4096;
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    // Each commit then needs the vote of node 0.
    cluster.kill_nodes(&[NodeId(1)]).unwrap();
    cluster.append_lines(0, "first").await;
    cluster.append_lines(0, "second").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let directory = cluster.get_state_path(node_id, StatePart::Counter);
    let read_counter = |it: &std::path::Path| {
        nuvale_enclave::read_counter(it).unwrap().map(|(counter, _)| counter)
    };
    assert!(!read_counter(&directory).unwrap().has_lost_state);
    let file = directory.join("counter");
    let mut bytes = fs::read(&file).unwrap();
    // The last page with data is the mirror. The newest slot has two more copies of it.
    let mirror =
        bytes.chunks(PAGE_BYTES).rfind(|page| page.iter().any(|it| *it != 0)).unwrap().to_vec();
    let copies = bytes.chunks_mut(PAGE_BYTES).filter(|page| **page == mirror);
    assert_eq!(copies.map(|page| page.fill(0xa5)).count(), 3);
    fs::write(file, bytes).unwrap();
    expect_failure(read_counter(&directory).is_none_or(|it| it.has_lost_state));
}
