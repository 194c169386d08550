//! Known issues of disaster recovery and of restores.

use std::fs;

use nuvale_storage::LockedDirectory;
use nuvale_test_support::expect_failure;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;
use nuvale_types::fixtures::{EpochEnd, EpochHistory, build_committee};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::reconfiguration::equivocation::{create_forked_cluster, prepare_plan};
use crate::support::{TestCluster, generate_lines};
use crate::wipe::invoke_wipe;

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

/// At least two nodes read their copies, and any other read only adds to the count.
#[tokio::test]
async fn a_repeated_wipe_continues_the_reads_of_an_interrupted_one() {
    const LINE_COUNT: usize = 256;
    const LINE_BYTES: usize = 16 << 10;
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(3));
    for id in cluster.list_nodes() {
        let settings = "[storage]\nscrub_bytes_per_second = 0\nsegment_bytes = 65536";
        fs::write(cluster.get_directory().get_settings_file(id), settings).unwrap();
    }
    cluster.start_and_wait().await;
    cluster.append_lines(0, &generate_lines(LINE_COUNT, LINE_BYTES)).await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    // The lock keeps each command from erasing the copy.
    let data_directory = cluster.get_state_path(node_id, StatePart::Data);
    let _lock = LockedDirectory::try_lock(&data_directory).unwrap().unwrap();
    let read_process_bytes = |id| {
        let counters = fs::read_to_string(format!("/proc/{}/io", cluster.get_pid(id).unwrap()));
        let counters = counters.unwrap();
        let value = counters.lines().find_map(|line| line.strip_prefix("rchar: "));
        value.unwrap().parse::<usize>().unwrap()
    };
    let mut totals = Vec::<usize>::new();
    for _ in 0..2 {
        let mut wipe = invoke_wipe(&cluster, node_id, "60s").spawn();
        let mut lines = BufReader::new(wipe.stderr.take().unwrap()).lines();
        while !lines.next_line().await.unwrap().unwrap().contains("the other copies are intact") {}
        wipe.kill().await.unwrap();
        totals.push(cluster.list_running_nodes().into_iter().map(read_process_bytes).sum());
    }
    expect_failure(totals[1] - totals[0] < LINE_COUNT * LINE_BYTES);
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
