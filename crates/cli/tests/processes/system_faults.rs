//! Faults of the machine around a node: its name server, its clock, its disk and the reader of its log.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime};

use nuvale_consensus::SpooledVote;
use nuvale_testkit::local_cluster::ClusterSpecification;
use nuvale_types::NodeId;
use nuvale_types::encoding::decode;
use tokio::process::Child;

use crate::support::{EXECUTABLE, Invocation, Load, Outcome, TIMEOUT, TestCluster, wait_until};

const DAY_MS: u64 = 86_400_000;

fn build_fault_library(cluster: &TestCluster) -> PathBuf {
    let library = cluster.get_directory().path().join("system_faults.so");
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "tests/processes/system_faults.c", "-ldl", "-o"]);
    assert!(compiler.arg(&library).status().unwrap().success());
    library
}

/// Nodes that start from now on have the fault `variable` while the returned file exists.
pub fn prepare_fault(cluster: &mut TestCluster, variable: &str) -> PathBuf {
    let fault_file = cluster.get_directory().path().join(variable);
    cluster.node_variables =
        [("LD_PRELOAD", &build_fault_library(cluster)), (variable, &fault_file)]
            .map(|(name, path)| (name.into(), Some(path.display().to_string())))
            .into();
    fault_file
}

fn spawn_nodes(cluster: &TestCluster, add_fault: impl Fn(Invocation) -> Invocation) -> Vec<Child> {
    let spawn =
        |node_id| add_fault(cluster.invoke_in_directory(&format!("node --node {node_id}"))).spawn();
    cluster.list_nodes().into_iter().map(spawn).collect()
}

#[tokio::test]
async fn nodes_and_clients_connect_although_each_lookup_outlasts_their_connect_timeouts() {
    let hosts = vec!["localhost".to_owned()];
    let specification =
        ClusterSpecification { node_count: 4, member_count: 1, hosts, ..Default::default() };
    let cluster = TestCluster::create_from(specification).await;
    let library = build_fault_library(&cluster);
    let add_fault = |invocation: Invocation| {
        invocation
            .with_variable("LD_PRELOAD", &library)
            .with_variable("TEST_LOOKUP_DELAY_MS", "5200")
    };
    let _nodes = spawn_nodes(&cluster, add_fault);
    let append = add_fault(cluster.invoke_as_member(0, "append --timeout 60s --lines -"));
    assert_eq!(append.with_input("entry").read_json().await[0]["position"], 0);
    let status =
        add_fault(cluster.invoke_as_member(0, "status --timeout 60s --json")).read_json().await;
    assert!(status[0]["leader_id"].is_u64(), "{status:?}");
}

#[tokio::test]
async fn a_failed_sync_of_the_statement_store_stops_the_node_and_keeps_its_files() {
    let mut cluster = TestCluster::create(4).await;
    let [fault_file, journal_file] = ["failed-sync", "nodes/0/data/statements.journal"]
        .map(|name| cluster.get_directory().path().join(name));
    let node = (cluster.invoke_in_directory("node --node 0"))
        .with_variable("LD_PRELOAD", build_fault_library(&cluster))
        .with_variable("TEST_FAILED_SYNC_FILE", &fault_file)
        .spawn();
    (1..4).for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    let mut durable_records = Vec::new();
    // A record is durable once another follows it.
    wait_until("the journal has a record", async || {
        durable_records = fs::read(&journal_file).unwrap_or_default();
        cluster.append_lines(0, "entry").await;
        !durable_records.is_empty()
    })
    .await;
    wait_until("the journal grows", async || {
        cluster.append_lines(0, "entry").await;
        fs::read(&journal_file).unwrap().len() > durable_records.len()
    })
    .await;

    fs::write(&fault_file, "").unwrap();
    cluster.append_lines(0, "entry").await;
    let outcome = Outcome::collect(node).await.expect_exit_code(1);
    assert!(!journal_file.with_extension("damaged").exists(), "{}", outcome.stderr);
    assert!(fs::read(&journal_file).unwrap().starts_with(&durable_records));
}

#[tokio::test]
async fn a_clean_stop_waits_until_the_received_statements_are_stored() {
    let mut cluster = TestCluster::create(4).await;
    let directory = cluster.get_directory().path().to_owned();
    cluster.node_variables =
        [("LD_PRELOAD", &build_fault_library(&cluster)), ("TEST_SLOW_STATEMENTS_FILE", &directory)]
            .map(|(name, path)| (name.into(), Some(path.display().to_string())))
            .into();
    cluster.start_and_wait().await;
    let append = cluster.invoke_as_member(0, "append --node 0 --timeout 60s --lines -");
    let receipt = append.with_input("entry").read_json().await.remove(0);
    let pid = rustix::process::Pid::from_raw(cluster.get_pid(NodeId(0)).unwrap()).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    cluster.wait_for_exit().await;
    let header: nuvale_types::Header =
        serde_json::from_value(receipt["certificate"]["header"].clone()).unwrap();
    // The store samples committed votes, so one for a later block may stand for this one.
    let has_vote = |table: &mut nuvale_storage::StatementTable| {
        (0..4).any(|signer_id| {
            // The table, then the epoch, signer, kind, view and height.
            let [start, end] =
                [[header.view.0, header.height.0], [u64::MAX; 2]].map(|[view, height]| {
                    [&[0], [0, signer_id, 1, view, height].map(u64::to_be_bytes).as_flattened()]
                        .concat()
                });
            table.find_first(&start[..]..&end[..]).is_some()
        })
    };
    let mut store = nuvale_storage::StatementFile::new(&directory.join("nodes/0/data"));
    assert!(store.run_transaction(has_vote).unwrap());
}

async fn wait_for_summary(cluster: &TestCluster, expected: &str) {
    wait_until(expected, async || {
        cluster.invoke_as_member(0, "status").run().await.stdout.contains(expected)
    })
    .await;
}

#[tokio::test]
async fn appends_continue_with_more_wrong_clocks_than_faults_and_the_status_names_them() {
    let cluster = TestCluster::create(4).await;
    let (library, clock_file) =
        (build_fault_library(&cluster), cluster.get_directory().path().join("clock"));
    fs::write(&clock_file, "").unwrap();
    let _nodes = [0, 1, 2, 3].map(|node_id| {
        let node = cluster.invoke_in_directory(&format!("node --node {node_id}"));
        let node = node.with_variable("TEST_CLOCK_FILE", &clock_file);
        if node_id < 2 { node } else { node.with_variable("LD_PRELOAD", &library) }.spawn()
    });
    wait_for_summary(&cluster, "The clock differs from the cluster's on nodes 2, 3.").await;
    assert_eq!(cluster.append_lines(0, "entry").await[0]["position"], 0);
    wait_until("the metric names node 3", async || {
        let metrics = cluster.request_monitor(NodeId(0), "/metrics").await;
        metrics.contains("nuvale_wrong_clock{node=\"3\"} 1")
    })
    .await;
}

#[tokio::test]
async fn timestamps_follow_a_correction_of_the_clock_in_either_direction() {
    let cluster = TestCluster::create(4).await;
    let (library, clock_file) =
        (build_fault_library(&cluster), cluster.get_directory().path().join("clock"));
    fs::write(&clock_file, "").unwrap();
    let _nodes = spawn_nodes(&cluster, |node| {
        node.with_variable("LD_PRELOAD", &library).with_variable("TEST_CLOCK_FILE", &clock_file)
    });
    let get_days_ahead = async || {
        let receipt = cluster.append_lines(0, "entry").await.remove(0);
        let timestamp_ms = receipt["certificate"]["header"]["timestamp_ms"].as_u64().unwrap();
        let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        (timestamp_ms + DAY_MS / 2 - now_ms) / DAY_MS
    };
    assert_eq!(get_days_ahead().await, 30);
    // The export waits for the entry's anchor, which would otherwise have the corrected time.
    let first_row = cluster.invoke_as_auditor("export --timeout 60s").read_json().await.remove(0);
    fs::remove_file(&clock_file).unwrap();
    // A leader follows its clock only once the other nodes have announced theirs.
    wait_until("the time is correct", async || get_days_ahead().await == 0).await;
    let since = nuvale_types::BlockTime::from_timestamp_ms(
        SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + DAY_MS,
    );
    let position = cluster.append_lines(0, "entry").await.remove(0)["position"].as_u64();
    let export = cluster.invoke_as_auditor(&format!("export --since {since} --timeout 60s"));
    let misdated = export.read_json().await;
    assert!(misdated[0] == first_row && misdated.last().unwrap()["position"].as_u64() < position);
    fs::write(&clock_file, "").unwrap();
    wait_until("the time is ahead", async || get_days_ahead().await == 30).await;
}

#[tokio::test]
async fn a_node_with_a_full_disk_serves_reads_and_votes_again_once_it_has_space() {
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(0));
    let full_disk_file = cluster.get_directory().path().join("full-disk");
    cluster.node_variables =
        [("LD_PRELOAD", &build_fault_library(&cluster)), ("TEST_FULL_DISK_FILE", &full_disk_file)]
            .map(|(name, path)| (name.into(), Some(path.display().to_string())))
            .into();
    cluster.start_node(node_id).unwrap();
    cluster.node_variables.clear();
    cluster.start_and_wait().await;
    let load = Load::start(&cluster).await;

    fs::write(&full_disk_file, "").unwrap();
    cluster.wait_for_cause(node_id, Some("writes wait for disk space")).await;
    assert_eq!(cluster.read_metric(node_id, "nuvale_storage_disk_full").await, 1.0);
    load.wait_for_progress().await;
    let read = cluster.invoke_as_auditor(&format!("read --node {node_id} --count 3 --timeout 60s"));
    assert!(read.read_json().await.len() > 3);

    fs::remove_file(&full_disk_file).unwrap();
    // Every commit now needs the vote of the node whose disk was full.
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    load.finish_and_check(&cluster).await;
    cluster.invoke_offline_audit(node_id).read_json().await;
}

#[tokio::test]
async fn an_idle_node_is_not_ready_while_its_disk_hangs() {
    let mut cluster = TestCluster::create(4).await;
    let hung_file = cluster.get_directory().path().join("hung");
    let _node = (cluster.invoke_in_directory("node --node 0"))
        .with_variable("LD_PRELOAD", build_fault_library(&cluster))
        .with_variable("TEST_HUNG_DISK_FILE", &hung_file)
        .spawn();
    (1..4).for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.wait_for_cause(NodeId(0), None).await;
    fs::write(&hung_file, "").unwrap();
    cluster.wait_for_cause(NodeId(0), Some("a disk write has been blocked")).await;
    fs::remove_file(&hung_file).unwrap();
    cluster.wait_for_cause(NodeId(0), None).await;
}

/// Returns both ends of a pipe that has no room for another byte.
fn create_full_pipe() -> (std::io::PipeReader, std::io::PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    let capacity = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    writer.write_all(&vec![b'\n'; capacity]).unwrap();
    (reader, writer)
}

#[tokio::test]
async fn a_node_votes_while_nobody_reads_its_stderr() {
    let mut cluster = TestCluster::create(4).await;
    let (reader, writer) = create_full_pipe();
    let node = cluster.invoke_in_directory("node --node 0").with_variable("RUST_LOG", "debug");
    let _node = node.with_stderr(writer).spawn();
    // Node 3 stays down, so every commit needs the vote of node 0.
    [1, 2].into_iter().for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    assert_eq!(cluster.append_lines(0, "entry").await[0]["position"], 0);
    let mut lines = BufReader::new(reader).lines();
    assert!(lines.any(|line| line.unwrap().contains("starting")));
}

#[tokio::test]
async fn a_node_and_its_enclave_exit_while_nobody_reads_their_stderr() {
    let cluster = TestCluster::create(4).await;
    fs::write(cluster.get_directory().get_enclave_key_file(NodeId(0)), "not a key").unwrap();
    let (_reader, writer) = create_full_pipe();
    let node = cluster.invoke_in_directory("node --node 0").with_stderr(writer).spawn();
    Outcome::collect(node).await.expect_exit_code(2);
}

#[tokio::test]
async fn no_entry_is_acknowledged_before_it_is_in_the_logs() {
    let mut cluster = TestCluster::create(4).await;
    let hung_log_file = prepare_fault(&mut cluster, "TEST_HUNG_LOG_FILE");
    cluster.start_and_wait().await;
    cluster.append_lines(0, "logged").await;
    fs::write(&hung_log_file, "").unwrap();
    let append = cluster.invoke_as_member(1, "append --timeout 2s --lines -");
    append.with_input("in no log").run().await.expect_exit_code(3);
    fs::remove_file(&hung_log_file).unwrap();
    cluster.append_lines(0, "after the hang").await;
}

#[tokio::test]
async fn no_exit_handler_of_a_library_replaces_the_exit_code() {
    let cluster = TestCluster::create(4).await;
    let append = (cluster.invoke_as_member(0, "append missing.xml"))
        .with_variable("LD_PRELOAD", build_fault_library(&cluster))
        .with_variable("TEST_ABORT_AT_EXIT", "1");
    append.expect_error(2, "missing.xml").await;
}

#[tokio::test]
async fn a_start_without_enough_threads_ends_with_an_error() {
    let cluster = TestCluster::create(4).await;
    let library = build_fault_library(&cluster);
    let settings_file = cluster.get_directory().get_settings_file(NodeId(0));
    fs::write(settings_file, "worker_threads = 1").unwrap();
    // A start needs more than 32 threads. With 2 to 6, the enclave is the first to lack one.
    for max_count in [0, 1].into_iter().chain(7..=32) {
        let node = (cluster.invoke_in_directory("node --node 0"))
            .with_variable("LD_PRELOAD", &library)
            .with_variable("TEST_MAX_THREAD_STARTS", max_count.to_string());
        let stderr = node.expect_error(1, "error: ").await.stderr;
        // Tokio reports a runtime without a thread as a panic, which the node catches.
        let mut panics = stderr.lines().filter(|line| line.contains("panicked"));
        // For a first blocking thread, the location is the caller's.
        let is_of_tokio =
            |line: &str| line.contains("tokio-") || line.contains("storage/src/runtime.rs");
        assert!(panics.all(is_of_tokio), "max_count is {max_count}: {stderr}");
    }
}

#[tokio::test]
async fn a_start_with_an_archive_and_too_few_threads_ends_with_an_error() {
    let cluster = TestCluster::create(4).await;
    let (library, path) = (build_fault_library(&cluster), cluster.resolve_path("archive"));
    let settings = format!("worker_threads = 1\n[archive]\nurl = \"file://{}\"", path.display());
    fs::write(cluster.get_directory().get_settings_file(NodeId(0)), settings).unwrap();
    for max_count in 16..=32 {
        let node = (cluster.invoke_in_directory("node --node 0"))
            .with_variable("LD_PRELOAD", &library)
            .with_variable("TEST_MAX_THREAD_STARTS", max_count.to_string());
        node.expect_error(1, "error: ").await;
    }
}

#[tokio::test]
async fn nodes_at_their_thread_limit_serve_a_lagging_peer() {
    let (mut cluster, lagging_id) = (TestCluster::create(4).await, NodeId(3));
    let limit_file = prepare_fault(&mut cluster, "TEST_THREAD_LIMIT_FILE");
    cluster.start_and_wait().await;
    cluster.kill_nodes(&[lagging_id]).unwrap();
    let load = Load::start(&cluster).await;
    // By default, Tokio ends a blocking thread that has been idle for 10 s.
    tokio::time::sleep(Duration::from_secs(11)).await;
    fs::write(limit_file, "").unwrap();
    cluster.node_variables.clear();
    cluster.start_node(lagging_id).unwrap();
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    // Every commit now needs the vote of the node that lagged.
    cluster.kill_nodes(&[NodeId(2)]).unwrap();
    load.finish_and_check(&cluster).await;
}

#[tokio::test]
async fn the_enclave_command_exits_4_at_each_step_that_lacks_a_thread_or_a_process() {
    let cluster = TestCluster::create(4).await;
    let library = build_fault_library(&cluster);
    // Without `nuvale-enclave` beside it, the command runs its own copy of the enclave.
    let lone_executable = cluster.resolve_path("nuvale");
    assert!(Command::new("cp").arg(EXECUTABLE).arg(&lone_executable).status().unwrap().success());
    let faults = [
        ("TEST_PROCESS_LIMIT_FILE", "/"),
        ("TEST_MAX_THREAD_STARTS", "0"),
        ("TEST_MAX_THREAD_STARTS", "1"),
    ];
    for (variable, value) in faults {
        Invocation::from_executable(&lone_executable, "enclave --node 0 --cluster-dir .")
            .with_arguments(["--socket", "enclave.socket"])
            .with_working_directory(cluster.get_directory().path())
            .with_variable("LD_PRELOAD", &library)
            .with_variable(variable, value)
            .expect_error(4, "error: ")
            .await;
    }
}

#[tokio::test]
async fn a_node_at_its_thread_limit_outlives_its_enclave() {
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(0));
    let thread_limit_file = prepare_fault(&mut cluster, "TEST_THREAD_LIMIT_FILE");
    let process_limit_file = cluster.resolve_path("process-limit");
    let variable = Some(process_limit_file.display().to_string());
    cluster.node_variables.extend([("TEST_PROCESS_LIMIT_FILE".into(), variable)]);
    cluster.start_node(node_id).unwrap();
    cluster.node_variables.clear();
    [1, 2].into_iter().for_each(|node_id| cluster.start_node(NodeId(node_id)).unwrap());
    cluster.append_lines(0, "needs the vote of node 0").await;
    fs::write(&thread_limit_file, "").unwrap();
    fs::write(&process_limit_file, "").unwrap();
    cluster.kill_enclave(node_id).unwrap();
    cluster.wait_for_log(node_id, "cannot start the enclave process").await;
    // The process now starts, and its first thread does not.
    fs::remove_file(process_limit_file).unwrap();
    cluster.wait_for_log(node_id, "the enclave process ended with").await;
    fs::remove_file(thread_limit_file).unwrap();
    assert_eq!(cluster.append_lines(0, "needs it again").await[0]["position"], 1);
    assert!(cluster.poll_exit().is_none());
}

#[tokio::test]
async fn a_node_that_restarts_on_a_full_disk_serves_reads() {
    let mut cluster = TestCluster::start(4).await;
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.append_lines(0, "needs the vote of node 0").await;
    let read = "read --node 0 --count 1 --min-size 1 --timeout 60s";
    cluster.invoke_as_auditor(read).read_json().await;
    // R1: a node serves reads only after a commit, which needs a quorum that can write.
    cluster.start_node(NodeId(3)).unwrap();
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    let fault_file = prepare_fault(&mut cluster, "TEST_FULL_DISK_FILE");
    fs::write(&fault_file, "").unwrap();
    cluster.start_node(NodeId(0)).unwrap();
    cluster.wait_for_log(NodeId(0), "the disk is full").await;
    cluster.invoke_as_auditor(read).read_json().await;
    fs::remove_file(fault_file).unwrap();
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.append_lines(0, "needs it again").await;
}

#[tokio::test]
async fn a_node_whose_statement_store_hangs_is_not_ready_and_still_votes() {
    let mut cluster = TestCluster::create(4).await;
    let fault_file = prepare_fault(&mut cluster, "TEST_HUNG_STATEMENTS_FILE");
    cluster.start_and_wait().await;
    fs::write(&fault_file, "").unwrap();
    cluster.append_lines(0, "its votes reach the stores").await;
    for node_id in cluster.list_nodes() {
        cluster.wait_for_cause(node_id, Some("it finds no evidence")).await;
    }
    cluster.append_lines(0, "during the hang").await;
    fs::remove_file(fault_file).unwrap();
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
}

/// The process outlives its peer connections for as long as the write hangs.
#[tokio::test]
async fn a_node_that_stops_during_a_hung_write_is_not_ready_and_reports_no_outage() {
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(0));
    let fault_file = prepare_fault(&mut cluster, "TEST_HUNG_LOG_FILE");
    cluster.start_node(node_id).unwrap();
    cluster.node_variables.clear();
    cluster.start_and_wait().await;
    fs::write(&fault_file, "").unwrap();
    let append = cluster.invoke_as_member(0, "append --node 0 --timeout 60s --lines -");
    append.with_input("in the hung write").read_json().await;
    let pid = rustix::process::Pid::from_raw(cluster.get_pid(node_id).unwrap()).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    let is_stopping = async || {
        let response = cluster.request_monitor(node_id, "/readyz").await;
        response.contains(" 503 ") && response.ends_with("the node is stopping or restarting\n")
    };
    wait_until("node 0 reports its stop", is_stopping).await;
    // Ten samples of its health.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(is_stopping().await);
    fs::remove_file(fault_file).unwrap();
}

/// Node 0 can write neither its log nor its statement store, and all nodes crash, so only its spool has the votes.
#[tokio::test]
async fn received_votes_reach_the_statement_store_after_a_crash() {
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(0));
    let fault_file = prepare_fault(&mut cluster, "TEST_HUNG_STATEMENTS_FILE");
    let fault_path = Some(fault_file.display().to_string());
    cluster.node_variables.push(("TEST_HUNG_LOG_FILE".into(), fault_path));
    cluster.start_node(node_id).unwrap();
    cluster.node_variables.clear();
    cluster.start_and_wait().await;
    fs::write(&fault_file, "").unwrap();
    let append = cluster.invoke_as_member(0, "append --node 1 --timeout 60s --lines -");
    let receipts = append.with_input("entry").read_json().await;
    let entry_height = receipts[0]["certificate"]["header"]["height"].as_u64().unwrap();
    let directory = cluster.resolve_path("nodes/0/data");
    // A vote for an earlier block may be in the log, or be replaced by a higher one from there.
    let find_unlogged_vote = || {
        let records = nuvale_storage::Spool::read_files(&directory, Duration::ZERO).1;
        let decode = |record: Vec<u8>| decode::<Vec<SpooledVote>>(&record).unwrap();
        records.into_iter().flat_map(decode).map(|(_, signed)| signed).find(|signed| {
            let block = signed.statement.find_block().unwrap();
            signed.node_id != node_id && block.height.0 >= entry_height
        })
    };
    wait_until("node 0 has spooled a vote", async || find_unlogged_vote().is_some()).await;
    cluster.kill_all_nodes();
    let signature = find_unlogged_vote().unwrap().signature.0;
    let is_vote_stored = async || {
        let journal = fs::read(directory.join("statements.journal")).unwrap();
        memchr::memmem::find(&journal, &signature).is_some()
    };
    assert!(!is_vote_stored().await);
    cluster.start_node(node_id).unwrap();
    wait_until("the store has the vote", is_vote_stored).await;
}

#[tokio::test]
async fn a_node_whose_evidence_cannot_be_written_keeps_committing() {
    let (mut cluster, node_id) = (TestCluster::create(4).await, NodeId(0));
    let fault_file = prepare_fault(&mut cluster, "TEST_HUNG_EVIDENCE_FILE");
    fs::write(&fault_file, "").unwrap();
    cluster.start_node(node_id).unwrap();
    cluster.node_variables.clear();
    cluster.start_and_wait().await;
    cluster.get_operator_client().set_fault(NodeId(3), "equivocate").await.unwrap();
    wait_until("node 0 has evidence", async || {
        cluster.append_lines(0, "entry").await;
        let log = fs::read_to_string(cluster.get_log_file(node_id)).unwrap();
        log.contains("found evidence of a broken enclave")
    })
    .await;
    cluster.get_operator_client().set_fault(NodeId(3), "none").await.unwrap();
    let append = cluster.invoke_as_member(0, "append --node 0 --timeout 60s --lines -");
    append.with_input("during the hang").read_json().await;
    let count_proofs = || {
        nuvale_storage::read_stored_evidence(&cluster.resolve_path("nodes/0/data")).unwrap().len()
    };
    assert_eq!(count_proofs(), 0);
    fs::remove_file(fault_file).unwrap();
    wait_until("node 0 has stored the evidence", async || count_proofs() > 0).await;
}
