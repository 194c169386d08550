//! `nuvale bench`, `bench-merge` and `check`.

use std::fs;
use std::path::PathBuf;

use nuvale_testkit::local_cluster::{ClusterSpecification, ControlServer, StatePart};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::support::{Invocation, TIMEOUT, TestCluster};

const WORKLOAD: &str = r#"
name = "small"
member_count = 4
connections_per_member = 2
member_skew = { distribution = "zipf", exponent = 1.0 }
entry_sizes = [{ min_bytes = 200, max_bytes = 2048, weight = 1 }]
phases = [
  { name = "warmup", duration_s = 0.5, rate_start = 100, rate_end = 500, warmup = true },
  { name = "bursts", duration_s = 1.5, rate_start = 500, rate_end = 500, burst_size = 5 },
]
reads = { read_after_append_fraction = 0.1, own_entry_read_rate = 200, random_read_rate = 40, range_length = 10, tail_subscriber_count = 1 }
retries = { duplicate_fraction = 0.2 }
"#;

fn get_path(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.get_directory().path().join(name)
}

/// The run writes `NAME.json` and `NAME.history`.
fn invoke_bench(cluster: &TestCluster, name: &str, workload: &str, options: &str) -> Invocation {
    let workload_path = get_path(cluster, &format!("{name}.toml"));
    fs::write(&workload_path, workload).unwrap();
    cluster
        .invoke_in_directory(&format!("bench {options}"))
        .with_path("--workload", workload_path)
        .with_path("--json", get_path(cluster, &format!("{name}.json")))
        .with_path("--history", get_path(cluster, &format!("{name}.history")))
}

fn read_report(cluster: &TestCluster, name: &str) -> Value {
    serde_json::from_slice(&fs::read(get_path(cluster, &format!("{name}.json"))).unwrap()).unwrap()
}

fn count_acknowledged(report: &Value) -> u64 {
    let seconds = report["seconds"].as_array().unwrap();
    seconds.iter().map(|second| second["acknowledged_count"].as_u64().unwrap()).sum()
}

#[tokio::test]
async fn repeated_and_shared_runs_pass_the_check_on_running_and_stopped_nodes() {
    let mut cluster = TestCluster::start(4).await;
    let run_bench = async |name, options: &str| {
        let options = format!("--timeout 60s {options}");
        invoke_bench(&cluster, name, WORKLOAD, &options).run().await.expect_exit_code(0)
    };
    assert!(run_bench("whole", "").await.stdout.contains("p99 ms"));
    tokio::join!(
        run_bench("part-0", "--instance 0 --instance-count 2"),
        run_bench("part-1", "--instance 1 --instance-count 2"),
    );
    let merge = Invocation::new("bench-merge")
        .with_arguments(["part-0.json", "part-1.json"].map(|name| get_path(&cluster, name)))
        .with_path("--json", get_path(&cluster, "merged.json"));
    merge.run().await.expect_exit_code(0);

    let reports = ["whole", "merged"].map(|name| read_report(&cluster, name));
    for report in &reports {
        assert!((400..1100).contains(&report["total"]["offered_count"].as_u64().unwrap()));
        assert_eq!(report["total"]["acknowledged_count"], report["total"]["offered_count"]);
        assert_eq!(report["phases"][1]["name"], "bursts");
        for field in ["verification_error_count", "stale_read_count", "fork_count"] {
            assert_eq!(report[field], 0, "{field}");
        }
        assert_ne!(report["reads"]["after_append"]["count"], 0);
        assert_ne!(report["reads"]["random"]["count"], 0);
        assert_eq!(report["reads"]["failed_count"], 0);
    }
    let receipts = cluster.append_lines(0, "stream 0 is still empty\n").await;
    let entry_count: u64 = reports.iter().map(count_acknowledged).sum();
    assert_eq!(
        (&receipts[0]["sequence"], &receipts[0]["position"]),
        (&0.into(), &entry_count.into())
    );

    let histories =
        ["whole", "part-0", "part-1"].map(|name| get_path(&cluster, &format!("{name}.history")));
    for source in ["node ", "data: replayed"] {
        let check = cluster.invoke_in_directory("check").with_arguments(&histories);
        let outcome = check.run().await.expect_exit_code(0);
        assert!(outcome.stdout.starts_with(&format!("ok: {entry_count} acknowledged")));
        assert!(outcome.stderr.contains(source), "{}", outcome.stderr);
        let running_nodes = cluster.list_running_nodes();
        cluster.kill_nodes(&running_nodes).unwrap();
    }
}

#[tokio::test]
async fn a_run_with_envelopes_passes_the_check() {
    let cluster = TestCluster::start(4).await;
    let workload = WORKLOAD
        .replace("reads = {", "reads = { inbox_follower_count = 4, lookup_fraction = 0.1,")
        + "envelopes = { recipient = true, idempotency_key = true, reference = true }";
    invoke_bench(&cluster, "run", &workload, "--timeout 60s").run().await.expect_exit_code(0);
    let report = read_report(&cluster, "run");
    assert_ne!(report["reads"]["inbox"]["count"], 0);
    assert_eq!(report["reads"]["failed_count"], 0);
    let history = get_path(&cluster, "run.history");
    cluster.invoke_in_directory("check").with_arguments([history]).run().await.expect_exit_code(0);
}

#[tokio::test]
async fn wrong_usage_and_a_stopped_cluster_have_their_exit_codes() {
    let cluster = TestCluster::create(4).await;
    let cases = [
        (WORKLOAD.replace("warmup = true", "warm_up = true"), "", 2, "unknown field `warm_up`"),
        (WORKLOAD.replace("member_count = 4", "member_count = 5"), "", 2, "member_count is 5"),
        (WORKLOAD.replace("2048", "70000"), "", 2, "max_entry_bytes is 65536"),
        (WORKLOAD.into(), "--rate-scale 0", 2, "--rate-scale is 0"),
        (WORKLOAD.into(), "--instance 2 --instance-count 2", 2, "--instance is 2"),
        (WORKLOAD.into(), "--timeout 200ms", 3, "cannot open stream"),
    ];
    for (workload, options, exit_code, message) in cases {
        invoke_bench(&cluster, "run", &workload, options).expect_error(exit_code, message).await;
    }
    let check =
        cluster.invoke_in_directory("check").with_arguments([get_path(&cluster, "run.toml")]);
    check.expect_error(2, "not a history").await;
}

fn invoke_bench_with_faults(cluster: &TestCluster, workload: &str, steps: &str) -> Invocation {
    let path = get_path(cluster, "faults.toml");
    fs::write(&path, format!("steps = [{steps}]")).unwrap();
    invoke_bench(cluster, "run", workload, "--timeout 60s").with_path("--faults", path)
}

/// Supervises the nodes as `nuvale dev` does, until `operation` ends.
async fn supervise_during<T>(cluster: &mut TestCluster, operation: impl Future<Output = T>) -> T {
    let mut server = ControlServer::bind(cluster).unwrap();
    tokio::select! {
        exit = server.serve_until_exit(cluster) => panic!("{exit}"),
        output = operation => output,
    }
}

#[tokio::test]
async fn a_fault_schedule_runs_on_the_processes_and_is_marked_in_the_report() {
    let mut cluster = TestCluster::start(4).await;
    let list_pids = |cluster: &TestCluster| -> Vec<_> {
        cluster.list_nodes().into_iter().map(|node_id| cluster.get_pid(node_id).unwrap()).collect()
    };
    let pids_before = list_pids(&cluster);
    let steps = r#"
        { at_s = 0.1, action = "behavior", behavior = "censor", nodes = [2], duration_s = 0.2 },
        { at_s = 0.5, action = "kill", nodes = ["leader"], duration_s = 0.5 },
        { at_s = 1.2, action = "pause", duration_s = 0.3 }"#;
    let bench = invoke_bench_with_faults(&cluster, WORKLOAD, steps);
    let outcome = supervise_during(&mut cluster, bench.run()).await.expect_exit_code(0);
    assert!(outcome.stdout.contains("pause on nodes [0, 1, 2, 3]"), "{}", outcome.stdout);

    let report = read_report(&cluster, "run");
    let marks = report["faults"].as_array().unwrap();
    let actions: Vec<_> = marks.iter().map(|mark| mark["action"].as_str().unwrap()).collect();
    assert_eq!(actions, ["behavior censor", "behavior none", "kill", "restart", "pause", "resume"]);
    let pids = pids_before.into_iter().zip(list_pids(&cluster)).enumerate();
    let restarted: Vec<_> = pids.filter(|(_, (old, new))| old != new).map(|(id, _)| id).collect();
    assert_eq!(marks[2]["node_ids"], json!(restarted));
    assert_eq!(report["total"]["failed_count"], 0);
    let check = cluster.invoke_in_directory("check");
    check.with_arguments([get_path(&cluster, "run.history")]).run().await.expect_exit_code(0);
}

#[tokio::test]
async fn payment_messages_are_stored_compressed_and_survive_faults() {
    let mut cluster = TestCluster::create(4).await;
    cluster.start_and_wait().await;
    let workload = (WORKLOAD.replace("min_bytes = 200", "min_bytes = 2048"))
        .replace("member_count", "payload_format = \"iso20022\"\nmember_count");
    let steps = r#"
        { at_s = 0.4, action = "kill", nodes = ["leader"], duration_s = 0.6 },
        { at_s = 1.4, action = "pause", nodes = ["leader"], duration_s = 0.4 }"#;
    let bench = invoke_bench_with_faults(&cluster, &workload, steps);
    supervise_during(&mut cluster, bench.run()).await.expect_exit_code(0);
    let report = read_report(&cluster, "run");
    assert_eq!([&report["total"]["failed_count"], &report["verification_error_count"]], [0, 0]);
    let check = cluster.invoke_in_directory("check");
    check.with_arguments([get_path(&cluster, "run.history")]).run().await.expect_exit_code(0);

    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    for node_id in node_ids {
        let segment =
            cluster.get_state_path(node_id, StatePart::Data).join("log/0000000000.segment");
        // An uncompressed message has this text once.
        let text = b"</MsgId><CreDtTm>";
        let text_count = memchr::memmem::find_iter(&fs::read(segment).unwrap(), text).count();
        assert!((text_count as u64) < count_acknowledged(&report) / 2, "{text_count} messages");
        cluster.invoke_offline_audit(node_id).run().await.expect_exit_code(0);
    }
}

#[tokio::test]
async fn partitions_and_slow_links_delay_appends_and_fail_none() {
    let mut cluster = TestCluster::start_with_shaped_links(4).await;
    let steps = r#"
        { at_s = 0, action = "slow", delay_ms = 20, link_mbit_per_s = 200 },
        { at_s = 0.6, action = "partition", nodes = [0, 1], duration_s = 1.2 }"#;
    let bench = invoke_bench_with_faults(&cluster, WORKLOAD, steps);
    supervise_during(&mut cluster, bench.run()).await.expect_exit_code(0);

    let report = read_report(&cluster, "run");
    let actions: Vec<_> =
        report["faults"].as_array().unwrap().iter().map(|mark| &mark["action"]).collect();
    assert_eq!(actions, ["slow (CPU x1, disk x1, +20 ms, 200 Mbit/s)", "partition", "heal"]);
    assert_eq!(report["total"]["failed_count"], 0);
    let check = cluster.invoke_in_directory("check");
    check.with_arguments([get_path(&cluster, "run.history")]).run().await.expect_exit_code(0);
}

#[tokio::test]
async fn no_side_of_an_even_partition_commits() {
    let cluster = TestCluster::start_with_shaped_links(4).await;
    let links = cluster.get_links().unwrap();
    links.set_partition(&cluster.list_nodes()[..2]);
    let append = |options| cluster.invoke_as_member(0, options).with_input("entry");
    append("append --timeout 1s --lines -").run().await.expect_exit_code(3);
    links.restore_links();
    assert_eq!(append("append --stream 1 --timeout 60s --lines -").read_json().await.len(), 1);
}

#[tokio::test]
async fn link_faults_are_refused_without_shaped_links() {
    let mut cluster = TestCluster::create(4).await;
    let steps = r#"{ at_s = 1, action = "partition", nodes = [0] }"#;
    let bench = invoke_bench_with_faults(&cluster, WORKLOAD, steps);
    supervise_during(&mut cluster, bench.expect_error(2, "--shape-links")).await;
}

#[tokio::test]
async fn no_node_stays_paused_after_bench_is_killed() {
    let mut cluster = TestCluster::start(4).await;
    let workload = WORKLOAD.replace("duration_s = 1.5", "duration_s = 600");
    let steps = r#"{ at_s = 0, action = "pause" }"#;
    let mut first = invoke_bench_with_faults(&cluster, &workload, steps);
    let second = invoke_bench_with_faults(&cluster, &workload, steps);
    let append = cluster.invoke_as_member(0, "append --timeout 60s --lines -").with_input("entry");
    supervise_during(&mut cluster, async {
        let mut bench = first.spawn();
        let mut lines = BufReader::new(bench.stderr.as_mut().unwrap()).lines();
        let find_mark =
            async { while !lines.next_line().await.unwrap().unwrap().contains("pause on") {} };
        tokio::time::timeout(TIMEOUT, find_mark).await.unwrap();
        second.expect_error(2, "another process controls the nodes").await;
        bench.kill().await.unwrap();
        assert_eq!(append.read_json().await.len(), 1);
    })
    .await;
}

#[tokio::test]
async fn a_fault_schedule_that_cannot_run_is_refused_before_the_load() {
    let cluster = TestCluster::create(4).await;
    for (steps, message) in [
        (r#"{ at_s = 1, action = "power-loss" }"#, "only in the timed simulation"),
        (r#"{ at_s = 1, action = "slow", cpu_factor = 2 }"#, "only in the timed simulation"),
        (r#"{ at_s = 1, action = "behavior", behavior = "lie" }"#, "unknown behavior"),
        (r#"{ at_s = 3, action = "kill" }"#, "is 3, expected 0 to 2"),
        (r#"{ at_s = 1, action = "kill" }"#, "`nuvale dev` must run this cluster"),
    ] {
        invoke_bench_with_faults(&cluster, WORKLOAD, steps).expect_error(2, message).await;
    }
}

#[tokio::test]
async fn hostile_members_are_reported_apart_and_fail_no_honest_operation() {
    let specification =
        ClusterSpecification { node_count: 4, member_count: 8, ..Default::default() };
    let mut cluster = TestCluster::create_from(specification).await;
    cluster.start_and_wait().await;
    let behaviors = ["invalid-then-valid", "sequence-gaps", "partial-requests", "unread-responses"];
    let members = behaviors.map(|name| format!("{{ behavior = {name:?}, connection_count = 4 }}"));
    let workload = WORKLOAD.replace("duration_s = 1.5", "duration_s = 4")
        + &format!("hostile_members = [{}]", members.join(","));
    let bench = invoke_bench(&cluster, "run", &workload, "--timeout 60s");
    assert!(bench.run().await.expect_exit_code(0).stdout.contains("hostile member 7"));

    let report = read_report(&cluster, "run");
    assert_eq!(
        (&report["total"]["failed_count"], &report["reads"]["failed_count"]),
        (&json!(0), &json!(0))
    );
    assert_ne!(report["reads"]["own_entry"]["count"], 0);
    for (index, figures) in report["hostile_members"].as_array().unwrap().iter().enumerate() {
        assert_eq!(
            (&figures["member_id"], &figures["behavior"]),
            (&json!(4 + index), &json!(behaviors[index]))
        );
        assert!(figures["sent_count"].as_u64() >= Some(4), "{figures}");
    }
    assert_ne!(report["hostile_members"][0]["refused_count"], 0);
    let check = cluster.invoke_in_directory("check");
    check.with_arguments([get_path(&cluster, "run.history")]).run().await.expect_exit_code(0);
}
