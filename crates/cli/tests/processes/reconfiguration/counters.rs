//! The counter during a rotation of keys and a promotion.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};
use std::time::Duration;

use nuvale_enclave::read_counter;
use nuvale_execution::LogRecord;
use nuvale_storage::{LogItem, LogOffset, LogReader};
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{Height, NodeId};

use super::disaster::format_export;
use super::lost_state::check_export;
use crate::support::{EXECUTABLE, Invocation, TIMEOUT, TestCluster, wait_until};
use crate::system_faults::prepare_fault;

const ACTIVATE_COMMAND: &str = "keygen activate --cluster-dir . --node 0";

#[tokio::test]
async fn an_interrupted_activation_can_be_repeated_and_resets_no_counter_in_use() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.rotate_keys(node_id).await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let old_counter = cluster.back_up_state(node_id, &[StatePart::Counter]).unwrap();
    let key_files =
        ["nodes/0/enclave.key", "nodes/0/enclave.key.next"].map(|it| cluster.resolve_path(it));
    let keys = key_files.each_ref().map(|path| fs::read(path).unwrap());
    cluster.run_as_operator(ACTIVATE_COMMAND).await;

    // What a kill before the last step leaves.
    key_files.iter().zip(keys).for_each(|(path, key)| fs::write(path, key).unwrap());
    cluster.invoke_in_directory("node --node 0").run().await.expect_exit_code(2);
    cluster.run_as_operator(ACTIVATE_COMMAND).await;
    // What a kill of release 0.3.0 leaves.
    cluster.roll_back_state(&old_counter).unwrap();
    cluster.run_as_operator(ACTIVATE_COMMAND).await;
    cluster.start_and_wait().await;

    cluster.stop_nodes(&[node_id]).await.unwrap();
    let counter_file = cluster.get_state_path(node_id, StatePart::Counter).join("counter");
    let before = fs::read(&counter_file).unwrap();
    cluster.run_as_operator(ACTIVATE_COMMAND).await;
    assert!(fs::read(&counter_file).unwrap() == before);
}

#[tokio::test]
async fn a_rotation_after_an_interrupted_activation_keeps_the_listed_host_key() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.rotate_keys(node_id).await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    // What a kill between the two renames leaves.
    let key_file = cluster.get_directory().get_host_key_file(node_id);
    fs::rename(key_file.with_added_extension("next"), &key_file).unwrap();
    let listed_key = fs::read(&key_file).unwrap();
    cluster.run_as_operator("keygen rotate --cluster-dir . --node 0").await;
    cluster.run_as_operator(ACTIVATE_COMMAND).await;
    assert!(fs::read(&key_file).unwrap() == listed_key);
    cluster.start_and_wait().await;
}

/// The initial counter of node 3 has no vote, so it would accept any log of node 0.
#[tokio::test]
async fn a_report_does_not_count_with_the_counter_of_another_node() {
    let (mut cluster, node_ids) = (TestCluster::create(4).await, [0, 3].map(NodeId));
    let [counter_file, other_file] =
        node_ids.map(|node_id| cluster.get_state_path(node_id, StatePart::Counter).join("counter"));
    let other_counter = fs::read(other_file).unwrap();
    cluster.start_and_wait().await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    fs::write(counter_file, other_counter).unwrap();
    let export = cluster.invoke_as_operator(&format_export(NodeId(0)));
    check_export(export, Some("belongs to the public key")).await;
}

#[tokio::test]
async fn a_counter_that_root_creates_belongs_to_the_owner_of_the_state_directory() {
    const ENCLAVE_USER_ID: u32 = 60_002;
    let mut cluster = TestCluster::start(4).await;
    let state_directory = cluster.resolve_path("state");
    fs::create_dir(&state_directory).unwrap();
    // Only root may do this. Any other user owns what it creates.
    chown(&state_directory, Some(ENCLAVE_USER_ID), None).ok();
    cluster.rotate_keys(NodeId(0)).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    cluster.run_as_operator(&format!("{ACTIVATE_COMMAND} --state-dir state")).await;
    let read_owner = |name| fs::metadata(state_directory.join(name)).unwrap().uid();
    assert_eq!(["0", "0/enclave", "0/enclave/counter"].map(read_owner), [read_owner("."); 3]);
}

#[tokio::test]
async fn an_activation_removes_only_a_restore_marker_that_is_older_than_the_next_key() {
    let mut cluster = TestCluster::start(4).await;
    cluster.rotate_keys(NodeId(0)).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let key_file = cluster.resolve_path("nodes/0/enclave.key.next");
    let marker_file = cluster.get_state_path(NodeId(0), StatePart::Data).join("restored");
    let (key, minute) = (fs::read(&key_file).unwrap(), Duration::from_secs(60));
    for is_newer in [true, false] {
        fs::write(&key_file, &key).unwrap();
        let key_time = fs::metadata(&key_file).unwrap().modified().unwrap();
        let marker_time = if is_newer { key_time + minute } else { key_time - minute };
        fs::File::create(&marker_file).unwrap().set_modified(marker_time).unwrap();
        cluster.run_as_operator(ACTIVATE_COMMAND).await;
        assert_eq!(marker_file.exists(), is_newer);
    }
}

#[tokio::test]
async fn a_node_whose_enclave_answers_and_cannot_write_is_not_promoted() {
    let mut cluster = TestCluster::start(4).await;
    let hung_counter_file = prepare_fault(&mut cluster, "TEST_HUNG_COUNTER_FILE");
    cluster.start_standby_nodes(&[4]).await;
    cluster.wait_until_ready(TIMEOUT).await.unwrap();
    cluster.prepare_change("--replace 3=4").await;
    fs::write(&hung_counter_file, "").unwrap();
    let submit = cluster.invoke_as_operator("configuration submit --timeout 3s change.json");
    submit.expect_error(1, "the change was not submitted").await;
    fs::remove_file(&hung_counter_file).unwrap();
    cluster.run_as_operator("configuration submit --timeout 60s change.json").await;
}

#[tokio::test]
async fn a_rotation_can_be_repeated_after_a_failed_write() {
    let (cluster, rotate) =
        (TestCluster::create(4).await, "keygen rotate --cluster-dir . --node 0");
    let script = format!("trap '' XFSZ; ulimit -f 0; exec \"$0\" {rotate}");
    let limited =
        Invocation::from_executable("sh".as_ref(), "-c").with_arguments([&script, EXECUTABLE]);
    limited
        .with_working_directory(cluster.get_directory().path())
        .expect_error(2, "too large")
        .await;
    cluster.run_as_operator(rotate).await;
}

#[tokio::test]
async fn a_rotation_can_be_repeated_after_a_kill_at_its_first_write() {
    let (cluster, rotate) =
        (TestCluster::create(4).await, "keygen rotate --cluster-dir . --node 0");
    let script =
        format!("(ulimit -c 0; ulimit -f 0; exec \"$0\" {rotate}); kill -l $? >&2; exit 2");
    Invocation::from_executable("sh".as_ref(), "-c")
        .with_arguments([&script, EXECUTABLE])
        .with_working_directory(cluster.get_directory().path())
        .expect_error(2, "XFSZ")
        .await;
    cluster.run_as_operator(rotate).await;
}

#[tokio::test]
async fn an_activation_finds_the_restore_marker_of_the_systemd_layout() {
    let mut cluster = TestCluster::start(4).await;
    cluster.rotate_keys(NodeId(0)).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let marker_file = cluster.resolve_path("nuvale/0/data/restored");
    fs::create_dir_all(marker_file.parent().unwrap()).unwrap();
    fs::File::create(&marker_file).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    cluster.run_as_operator(&format!("{ACTIVATE_COMMAND} --state-dir nuvale-enclave")).await;
    assert!(!marker_file.exists());
}

/// The next key may have signed between the machine's snapshot and the restore.
#[tokio::test]
async fn a_start_with_the_old_keys_does_not_hide_a_restore_from_the_activation() {
    for has_marker in [true, false] {
        let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.rotate_keys(node_id).await;
        if has_marker {
            let data_directory = cluster.get_state_path(node_id, StatePart::Data);
            fs::write(data_directory.join("restored"), "").unwrap();
            cluster.start_node(node_id).unwrap();
        } else {
            cluster.start_restored_node(node_id).unwrap();
        }
        cluster.wait_for_log(node_id, "has_lost_state=true").await;
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.run_as_operator(ACTIVATE_COMMAND).await;
        let export = cluster.invoke_as_operator(&format_export(node_id));
        check_export(export, Some("lost or restored")).await;
        cluster.start_and_wait().await;
    }
}

/// The enclave is a service whose state directory does not lead to the data directory.
#[tokio::test]
async fn an_activation_that_finds_no_data_directory_does_not_hide_a_restore() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.rotate_keys(node_id).await;
    cluster.start_restored_node(node_id).unwrap();
    cluster.wait_for_log(node_id, "has_lost_state=true").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    let service_directory = cluster.resolve_path("service/0/enclave");
    let counter_directory = cluster.get_state_path(node_id, StatePart::Counter);
    fs::create_dir_all(&service_directory).unwrap();
    fs::rename(&counter_directory, &service_directory).unwrap();
    cluster.run_as_operator(&format!("{ACTIVATE_COMMAND} --state-dir service")).await;
    let start_service = "enclave --cluster-dir . --node 0 --state-dir service --socket 0.sock";
    let _enclave = cluster.invoke_as_operator(start_service).spawn();
    wait_until("the enclave listens", async || cluster.resolve_path("0.sock").exists()).await;
    let export = cluster.invoke_as_operator(&(format_export(node_id) + " --enclave-socket 0.sock"));
    check_export(export, Some("lost or restored")).await;

    let log_file = fs::File::create(cluster.get_log_file(node_id)).unwrap();
    let start_node =
        cluster.invoke_as_operator("node --cluster-dir . --node 0 --enclave-socket 0.sock");
    let _node = start_node.with_stderr(log_file).spawn();
    cluster.wait_for_log(node_id, "has_lost_state=true").await;
    cluster.wait_for_cause(node_id, None).await;
}

#[tokio::test]
async fn a_vote_with_the_old_keys_after_a_restore_shows_that_the_next_keys_are_unused() {
    let (mut cluster, node_id) = (TestCluster::start(4).await, NodeId(0));
    cluster.run_as_operator("keygen rotate --cluster-dir . --node 0").await;
    cluster.stop_nodes(&[node_id]).await.unwrap();
    cluster.start_restored_node(node_id).unwrap();
    cluster.wait_until_active(TIMEOUT).await.unwrap();
    cluster.rotate_keys(node_id).await;
    cluster.stop_nodes(&[node_id, NodeId(1)]).await.unwrap();
    cluster.run_as_operator(ACTIVATE_COMMAND).await;
    assert!(!cluster.get_state_path(node_id, StatePart::Data).join("restored").exists());
    cluster.start_node(node_id).unwrap();
    cluster.append_lines(0, "needs the vote of node 0").await;
}

/// Kills all nodes after an append that has needed the vote of node 0. Returns the height of a block with that vote.
async fn crash_after_vote(cluster: &mut TestCluster) -> Height {
    cluster.kill_nodes(&[NodeId(3)]).unwrap();
    cluster.append_lines(0, "needs the vote of node 0").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.kill_all_nodes();
    let log = LogReader::open(&cluster.get_state_path(NodeId(1), StatePart::Data)).unwrap();
    let heights = log.scan(LogOffset::START).filter_map(|item| match item.unwrap() {
        LogItem::Record(record) => match record.decode().unwrap()? {
            LogRecord::Certificate(certificate) => Some(certificate.header.height),
            _ => None,
        },
        _ => None,
    });
    heights.max().unwrap()
}

/// No peer runs, so only the witness can show the vote at `height`.
async fn assert_start_covers_vote(cluster: &mut TestCluster, height: Height) {
    cluster.start_node(NodeId(0)).unwrap();
    let directory = cluster.get_state_path(NodeId(0), StatePart::Counter);
    wait_until("the counter has the vote or has lost state", async || {
        let counter = read_counter(&directory).unwrap().unwrap().0;
        counter.has_lost_state || counter.last_vote.is_some_and(|it| it.block.height >= height)
    })
    .await;
}

#[tokio::test]
async fn a_start_notices_an_old_counter_that_the_statement_store_cannot_show() {
    let mut cluster = TestCluster::start(4).await;
    cluster.stop_nodes(&[NodeId(0)]).await.unwrap();
    let old_counter = cluster.back_up_state(NodeId(0), &[StatePart::Counter]).unwrap();
    cluster.start_and_wait().await;
    let height = crash_after_vote(&mut cluster).await;
    cluster.roll_back_state(&old_counter).unwrap();
    assert_start_covers_vote(&mut cluster, height).await;
}

#[tokio::test]
async fn a_start_repeats_a_vote_whose_three_copies_were_overwritten() {
    let mut cluster = TestCluster::start(4).await;
    let height = crash_after_vote(&mut cluster).await;
    let path = cluster.get_state_path(NodeId(0), StatePart::Counter).join("counter");
    let mut bytes = fs::read(&path).unwrap();
    let find_write_count =
        |page: &[u8]| Some(u64::from_le_bytes(*page.strip_prefix(b"nuvcnt03")?.first_chunk()?));
    let newest_count = bytes.chunks(4096).filter_map(find_write_count).max();
    let pages = bytes.chunks_mut(4096).filter(|page| find_write_count(page) == newest_count);
    pages.for_each(|page| page.fill(0));
    fs::write(path, bytes).unwrap();
    assert_start_covers_vote(&mut cluster, height).await;
}
