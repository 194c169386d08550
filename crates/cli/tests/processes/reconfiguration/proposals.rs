//! The genesis ceremony, and what the commands for proposals accept and refuse.

use std::fs;

use nuvale_api::files::{ClusterDirectory, read_key_file};
use nuvale_testkit::local_cluster::LocalCluster;
use nuvale_types::NodeId;

use crate::support::{EXECUTABLE, TIMEOUT, TestCluster};

#[tokio::test]
async fn a_genesis_of_public_parts_starts_a_ledger() {
    // This cluster only provides a directory and ports for the one in `new/`.
    let mut host = TestCluster::create(4).await;
    let mut parts = Vec::new();
    for id in 0..4 {
        let [peer, client] = host.reserve_node_addresses().unwrap();
        let node = format!(
            "node --cluster-dir new --node {id} --peer-address {peer} --client-address {client}"
        );
        let operator = format!("operator --id {id} --key new/operators/{id}.key");
        for (name, arguments) in
            [(format!("node-{id}"), node), (format!("operator-{id}"), operator)]
        {
            host.generate_part(&name, &arguments).await;
            parts.push(name);
        }
    }
    host.generate_part("member", "member --id 9 --key member.key").await;
    let part = fs::read_to_string(host.resolve_path("member")).unwrap();
    let public_key = read_key_file(host.resolve_path("member.key")).unwrap().public_key();
    assert_eq!(part, format!("[[members]]\nid = 9\nkey = \"{public_key}\"\n"));
    fs::write(host.resolve_path("member"), format!("\u{feff}{}", part.replace('\n', "\r\n")))
        .unwrap();

    let ledger_id = host
        .run_as_operator(&format!("genesis --output new/cluster.toml member {}", parts.join(" ")))
        .await;
    parts.reverse();
    let all = parts.join(" ");
    assert_eq!(
        host.run_as_operator(&format!("genesis --output copy.toml {all} member")).await,
        ledger_id
    );
    let refusals = [
        ("keygen member --id 9 --key member.key".to_owned(), 2, "exists"),
        (format!("genesis --output copy.toml {all}"), 2, "exists"),
        (format!("genesis --output other.toml {all} member.key"), 2, "is a secret key"),
        (format!("genesis --output other.toml {all} node-0"), 1, "must be distinct"),
        (format!("genesis --output other.toml --max-faulty 2 {all}"), 1, "at least 7 nodes"),
    ];
    for (arguments, exit_code, message) in refusals {
        host.invoke_as_operator(&arguments).expect_error(exit_code, message).await;
    }

    let directory = ClusterDirectory::new(host.resolve_path("new"));
    let mut cluster = LocalCluster::open(EXECUTABLE, directory, None).unwrap();
    cluster.start_all_nodes().unwrap();
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    let append =
        host.invoke_as_operator("append --cluster new --key member.key --timeout 60s --lines -");
    assert_eq!(append.with_input("instruction").read_json().await[0]["member_id"], 9);
}

#[tokio::test]
async fn an_edited_configuration_must_be_of_the_current_epoch() {
    let mut cluster = TestCluster::start(4).await;
    let write_edited_file = |cluster: &TestCluster, text: &str| {
        let edited = text.replace("max_entry_bytes = 65536", "max_entry_bytes = 4");
        fs::write(cluster.resolve_path("edited.toml"), edited).unwrap();
        fs::remove_file(cluster.resolve_path("edited.json")).ok();
    };
    let propose = "configuration propose --from edited.toml --output edited.json";
    let genesis = fs::read_to_string(cluster.resolve_path("cluster.toml")).unwrap();
    write_edited_file(&cluster, &genesis);
    cluster.run_as_operator(propose).await;

    let outdated = cluster.run_as_operator("configuration show").await;
    cluster.change_configuration("--revoke member:1").await;
    let current = cluster.run_as_operator("configuration show").await;
    let ledger_id = cluster.get_genesis().compute_digest().to_string();
    let of_other_ledger = current.replace(&ledger_id, &"0".repeat(64));
    let with_both_comments = format!("{}\n{outdated}", current.lines().next().unwrap());
    let refusal = "is not a configuration of the current epoch";
    for text in [&outdated, &genesis, &of_other_ledger, &with_both_comments] {
        write_edited_file(&cluster, text);
        cluster.invoke_as_operator(propose).expect_error(1, refusal).await;
    }
    write_edited_file(&cluster, &format!("\u{feff}# Ticket 7\n{current}").replace('\n', "\r\n"));
    assert!(!cluster.run_as_operator(propose).await.contains("member"));

    cluster.append_lines(0, "entry").await;
    cluster.kill_all_nodes();
    for id in 0..4 {
        let export = format!("recovery export --cluster-dir . --node {id} --output {id}.report");
        cluster.run_as_operator(&export).await;
    }
    let plan =
        "recovery plan --from edited.toml --output edited.json 0.report 1.report 2.report 3.report";
    write_edited_file(&cluster, &outdated);
    cluster.invoke_as_operator(plan).expect_error(1, refusal).await;
    write_edited_file(&cluster, &current);
    cluster.run_as_operator(plan).await;
}

#[tokio::test]
async fn an_edited_configuration_needs_the_merged_signatures_of_a_quorum() {
    let cluster = TestCluster::start(4).await;
    let current = cluster.run_as_operator("configuration show").await;
    let edited = current.replace("max_entry_bytes = 65536", "max_entry_bytes = 4");
    fs::write(cluster.resolve_path("edited.toml"), edited).unwrap();
    cluster.run_as_operator("configuration propose --from edited.toml --output 0.json").await;
    cluster
        .run_as_operator("configuration propose --revoke member:0 --output competing.json")
        .await;
    cluster.sign_with_quorum("competing.json").await;
    for id in [2, 1, 0] {
        fs::write(
            cluster.resolve_path(&format!("{id}.json")),
            fs::read(cluster.resolve_path("0.json")).unwrap(),
        )
        .unwrap();
        cluster
            .run_as_operator(&format!("configuration sign --key operators/{id}.key {id}.json"))
            .await;
    }
    let diff = cluster.run_as_operator("configuration diff 0.json").await;
    let expected =
        "epoch 0 to 1\n- max_entry_bytes: 65536\n+ max_entry_bytes: 4\nsigned by 1 of the 3";
    assert!(diff.contains(expected), "{diff}");

    cluster.run_as_operator("configuration merge 0.json 1.json 1.json").await;
    let signed = fs::read_to_string(cluster.resolve_path("0.json")).unwrap();
    let altered = signed.replace("\"max_entry_bytes\":4", "\"max_entry_bytes\":5");
    fs::write(cluster.resolve_path("altered.json"), altered).unwrap();
    for (arguments, message) in [
        ("submit 0.json", "signed by 2 of the 3"),
        ("diff altered.json", "a signature is invalid"),
        ("merge 0.json competing.json", "cannot merge"),
        ("sign --key members/0.key 0.json", "not that of an operator"),
    ] {
        cluster
            .invoke_as_operator(&format!("configuration {arguments}"))
            .expect_error(1, message)
            .await;
    }

    cluster.run_as_operator("configuration merge 0.json 2.json").await;
    for _ in 0..2 {
        let output = cluster.run_as_operator("configuration submit --timeout 60s 0.json").await;
        assert_eq!(output, "epoch 1 started at position 1\n");
    }
    let competing_change = cluster.invoke_as_operator("configuration submit competing.json");
    competing_change.expect_error(1, "another change has started epoch 1").await;
    let append = cluster.invoke_as_member(0, "append --lines -").with_input("too long");
    append.run().await.expect_exit_code(1);
}

#[tokio::test]
async fn changes_that_break_the_quorums_are_refused() {
    let mut cluster = TestCluster::start(4).await;
    for (edits, message) in [
        ("--remove 3", "the number of nodes is 3, expected 4"),
        ("--max-faulty 2", "max_faulty = 2 needs at least 7 nodes, and there are 4"),
        ("--revoke operator:1 --revoke operator:2 --revoke operator:3", "number of operators is 1"),
        ("--promote 2", "node 2 is not a standby node"),
        ("--revoke member:9", "there is no member 9"),
        ("", "changes nothing"),
    ] {
        let propose = format!("configuration propose --output refused.json {edits}");
        cluster.invoke_as_operator(&propose).expect_error(1, message).await;
    }
    assert!(!cluster.resolve_path("refused.json").exists());

    let expect_refusal = async |cluster: &TestCluster, edits: &str, message| {
        cluster.prepare_change(edits).await;
        let submit = cluster.invoke_as_operator("configuration submit --timeout 3s change.json");
        submit.expect_error(1, message).await;
    };
    let add = cluster.generate_nodes(&[4]).await;
    expect_refusal(&cluster, &format!("{add} --promote 4"), "without having been a standby").await;
    cluster.change_configuration(&add).await;
    expect_refusal(&cluster, "--replace 0=4", "standby node 4 has not caught up").await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.generate_part("next.toml", "rotate --cluster-dir . --node 2").await;
    expect_refusal(&cluster, "--rekey next.toml", "needs 3 voting nodes").await;
}
