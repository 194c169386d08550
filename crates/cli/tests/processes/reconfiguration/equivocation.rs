//! A recovery after a lost leader has proposed two blocks.

use std::fs;

use nuvale_api::files::write_cluster_file;
use nuvale_execution::LogRecord;
use nuvale_execution::fixtures::Branch;
use nuvale_types::encoding::decode_prefix;
use nuvale_types::fixtures::{build_committee, derive_host_key};
use nuvale_types::{Committee, Header, NodeId};

use super::disaster::format_export;
use super::false_reports::{VotePrefix, read_report, write_prefixed_report, write_report};
use crate::support::{Invocation, TestCluster};

/// Nodes 2, 3 and 4 have logged both blocks, and two of them have voted for the same one.
#[tokio::test]
async fn last_votes_decide_between_two_blocks_that_every_survivor_has_logged() {
    let (directory, committee) = (tempfile::tempdir().unwrap(), build_committee(7, 1));
    write_cluster_file(directory.path().join("cluster.toml"), committee.configuration()).unwrap();
    let first = Branch::new(committee).add_entries(&["first"]);
    let [left, right] = ["left", "right"].map(|payload| first.add_entries(&[payload]));
    let mut replay = left.start_replay();
    replay.push_record(LogRecord::Block(right.iter_full_blocks().last().unwrap())).unwrap();
    let report = replay.finish();
    let invoke = |command: &str| Invocation::new(command).with_working_directory(directory.path());
    let keygen =
        "keygen node --cluster-dir new --node 1 --peer-address new:1 --client-address new:2";
    let keys = invoke(keygen).run().await.expect_exit_code(0).stdout;
    fs::write(directory.path().join("keys.toml"), keys).unwrap();
    let plan = "recovery plan --cluster . --output plan.json --remove 0 --remove 5 --remove 6 \
        --max-faulty 1 --rekey keys.toml 2.report 3.report 4.report";
    let node_ids = [2, 3, 4].map(NodeId);
    let get_path = |node_id| directory.path().join(format!("{node_id}.report"));

    for node_id in node_ids {
        write_report(&get_path(node_id), node_id, &derive_host_key(node_id), report.clone());
    }
    invoke(plan).expect_error(1, "the survivors' data is ambiguous").await;
    for voted in [[&left, &left, &right], [&left, &right, &right]] {
        for (node_id, branch) in node_ids.into_iter().zip(voted) {
            let prefix: VotePrefix = (5, branch.find_tip_header().map(Header::compute_id));
            let (path, host_key) = (get_path(node_id), derive_host_key(node_id));
            write_prefixed_report(&path, node_id, &host_key, prefix, report.clone());
        }
        let summary = invoke(plan).run().await.expect_exit_code(0).stdout;
        assert!(summary.contains(&voted[1].get_tip().checkpoint.root.to_string()), "{summary}");
        fs::remove_file(directory.path().join("plan.json")).unwrap();
    }
}

#[tokio::test]
async fn reports_state_the_last_vote_and_a_plan_must_keep_the_given_receipts() {
    let mut cluster = TestCluster::start(4).await;
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let mut receipts = cluster.append_lines(0, "before the export").await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    let mut voter_count = 0;
    for node_id in cluster.list_nodes() {
        cluster.run_as_operator(&format_export(node_id)).await;
        let path = cluster.resolve_path(&format!("{node_id}.report"));
        let (_, last_vote): VotePrefix = decode_prefix(&mut &fs::read(&path).unwrap()[..]).unwrap();
        let blocks = read_report(&path, &genesis).1.uncommitted_blocks;
        voter_count += usize::from(blocks.iter().any(|block| Some(block.id) == last_vote));
    }
    assert!(voter_count >= 3, "{voter_count}");
    cluster.start_and_wait().await;
    let plan = "recovery plan --output plan.json --receipts receipts.jsonl 0.report 1.report 2.report 3.report";
    let receipt_path = cluster.resolve_path("receipts.jsonl");
    fs::write(&receipt_path, receipts[0].to_string()).unwrap();
    cluster.run_as_operator(plan).await;

    receipts.extend(cluster.append_lines(0, "after the export").await);
    fs::write(&receipt_path, format!("{}\n{}\n", receipts[1], receipts[0])).unwrap();
    let refusal = "a receipt in \"receipts.jsonl\" certifies 2 entries";
    cluster.invoke_as_operator(plan).expect_error(1, refusal).await;
}
