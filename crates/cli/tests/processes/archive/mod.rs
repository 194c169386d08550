//! Clusters whose history is in an archive.

mod copies;
mod outage;
mod retention;
mod reused_id;
mod s3;
mod s3_server;
mod uploads;
mod versions;

use std::fs;
use std::path::PathBuf;

use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::NodeId;

use crate::support::{Invocation, Load, TestCluster, generate_lines, wait_until};

const NODE: NodeId = NodeId(2);
const FIRST_SEGMENT: &str = "log/0000000000.segment";

fn write_settings(cluster: &TestCluster, url: &str, storage_settings: &str) {
    let settings = format!(
        "[storage]\nsegment_bytes = 100_000\n{storage_settings}\n\
         [archive]\nurl = {url:?}\nmax_local_bytes = 1\n"
    );
    for node_id in cluster.list_nodes() {
        fs::write(cluster.get_directory().get_settings_file(node_id), &settings).unwrap();
    }
}

fn invoke_initialization(cluster: &TestCluster, node_id: NodeId, url: &str) -> Invocation {
    let command = Invocation::new(&format!("archive init --node {node_id}")).with_arguments([url]);
    (command.with_path("--cluster", cluster.get_directory().path()))
        .with_variables(&cluster.node_variables)
}

pub async fn configure_archive(cluster: &TestCluster, url: &str, storage_settings: &str) {
    url.strip_prefix("file://").iter().for_each(|path| fs::create_dir_all(path).unwrap());
    for node_id in cluster.list_nodes() {
        invoke_initialization(cluster, node_id, url).run().await.expect_exit_code(0);
    }
    write_settings(cluster, url, storage_settings);
}

pub fn get_archive_directory(cluster: &TestCluster) -> (PathBuf, String) {
    let path = cluster.get_directory().path().join("archive");
    let url = format!("file://{}", path.display());
    (path, url)
}

async fn wait_for_metric(cluster: &TestCluster, node_id: NodeId, name: &str, min_value: f64) {
    let name = format!("nuvale_archive_{name}");
    wait_until(&name, async || cluster.read_metric(node_id, &name).await >= min_value).await;
}

/// Returns a load under which each node has evicted its first segments.
pub async fn start_archiving(cluster: &mut TestCluster) -> Load {
    cluster.start_and_wait().await;
    let load = Load::start(cluster).await;
    for node_id in cluster.list_nodes() {
        wait_for_metric(cluster, node_id, "evicted_files_total", 3.0).await;
        assert!(!cluster.get_state_path(node_id, StatePart::Data).join(FIRST_SEGMENT).exists());
    }
    load
}

/// A node that has just started has no history in memory.
async fn restart_nodes(cluster: &mut TestCluster, node_ids: &[NodeId]) {
    cluster.kill_nodes(node_ids).unwrap();
    cluster.start_and_wait().await;
}

pub fn invoke_archive_audit(cluster: &TestCluster, url: &str) -> Invocation {
    let audit = Invocation::new("audit --json").with_arguments(["--archive", url]);
    audit
        .with_path("--cluster", cluster.get_directory().path())
        .with_variables(&cluster.node_variables)
}

/// Kills all nodes while they archive, wipes one, and then uses every kind of read.
async fn check_archived_history(cluster: &mut TestCluster, url: &str) {
    configure_archive(cluster, url, "").await;
    let (load, node_ids) = (start_archiving(cluster).await, cluster.list_nodes());
    restart_nodes(cluster, &node_ids).await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    cluster.wipe_state(NodeId(0), &[StatePart::Data]).unwrap();
    cluster.start_and_wait().await;
    wait_for_metric(cluster, NodeId(0), "evicted_files_total", 1.0).await;
    let receipts = load.finish().await;
    cluster.assert_ledger_equals(&receipts).await;

    let arguments = format!("receipt --node {NODE} --stream 0 --sequence 0");
    let fetched = cluster.invoke_as_member(0, &arguments).read_json().await;
    assert_eq!(fetched[0]["position"], receipts[0]["position"]);
    cluster.verify_lines(&fetched).await;
    let receipt_file = cluster.get_directory().path().join("receipt.jsonl");
    fs::write(&receipt_file, receipts[0].to_string()).unwrap();
    let local = cluster.invoke_offline_audit(NODE).read_json().await;

    cluster.kill_nodes(&node_ids).unwrap();
    let audit = invoke_archive_audit(cluster, url).with_path("--receipts", receipt_file);
    let checkpoint_file = cluster.get_directory().path().join("audit.checkpoint");
    let archived = audit.with_path("--resume", &checkpoint_file).read_json().await;
    assert!(archived[0]["remedy"].as_str().unwrap().contains("lacks the newest segments"));
    let rest = cluster.invoke_offline_audit(NODE).with_path("--resume", checkpoint_file);
    assert_eq!(rest.read_json().await[0]["skipped_entry_count"], archived[0]["entry_count"]);
    // The wiped node has started a second copy.
    assert_eq!(archived[0]["copies"].as_array().unwrap().len(), 5);
    let [archived_count, local_count] = [archived, local].map(|it| it[0]["entry_count"].as_u64());
    assert!((Some(100)..=local_count).contains(&archived_count), "{archived_count:?}");
}

#[tokio::test]
async fn history_in_a_directory_serves_reads_receipts_catch_up_and_audits() {
    let mut cluster = TestCluster::create(4).await;
    cluster.compresses_batches = false;
    let (_, url) = get_archive_directory(&cluster);
    check_archived_history(&mut cluster, &url).await;
}

#[tokio::test]
async fn compressed_history_serves_reads_receipts_catch_up_and_audits() {
    let mut cluster = TestCluster::create(4).await;
    let (_, url) = get_archive_directory(&cluster);
    check_archived_history(&mut cluster, &url).await;
}

#[tokio::test]
async fn an_audit_names_each_defect_of_an_archive() {
    let mut cluster = TestCluster::create(4).await;
    let (path, url) = get_archive_directory(&cluster);
    invoke_archive_audit(&cluster, &url).expect_error(2, "it has no segment").await;
    configure_archive(&cluster, &url, "").await;
    start_archiving(&mut cluster).await.finish().await;
    let node_ids = cluster.list_nodes();
    cluster.kill_nodes(&node_ids).unwrap();

    let mut paths = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let copy = paths.find(|path| path.is_dir()).unwrap();
    let audit_copy = || invoke_archive_audit(&cluster, &format!("file://{}", copy.display()));
    assert_eq!(audit_copy().read_json().await[0]["copies"].as_array().unwrap().len(), 1);
    let segment = copy.join("log/0000000001.segment");
    let intact = fs::read(&segment).unwrap();
    let altered = [&intact[..5000], &[!intact[5000]], &intact[5001..]].concat();
    for content in [&altered[..], &intact[..5000], &[]] {
        fs::write(&segment, content).unwrap();
        audit_copy().expect_error(1, "(damaged)").await;
    }
    fs::remove_file(&segment).unwrap();
    audit_copy().expect_error(1, "the segment file is missing").await;

    let other_ledger =
        format!("file://{}/tests/fixtures/version-1/data", env!("CARGO_MANIFEST_DIR"));
    invoke_archive_audit(&cluster, &other_ledger).expect_error(1, "belongs to ledger").await;
}

#[tokio::test]
async fn a_node_refuses_an_invalid_url_without_repeating_it() {
    let cluster = TestCluster::create(4).await;
    write_settings(&cluster, "ftp://key:password@127.0.0.1/prefix", "");
    let node = cluster.invoke_in_directory("node --node 0");
    let outcome = node.expect_error(2, "expected s3://bucket/prefix").await;
    assert!(!outcome.stderr.contains("password"), "{}", outcome.stderr);
}

#[tokio::test]
async fn a_node_with_half_of_its_credentials_exits_without_asking_the_metadata_service() {
    let cluster = TestCluster::create(4).await;
    write_settings(&cluster, "s3://bucket", "");
    let mock = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mock_url = format!("http://{}", mock.local_addr().unwrap());
    let inherited = std::env::vars().filter(|(name, _)| name.starts_with("AWS_"));
    (cluster.invoke_in_directory("node --node 0"))
        .with_variables(&inherited.map(|(name, _)| (name, None)).collect::<Vec<_>>())
        .with_variable("NO_PROXY", "127.0.0.1")
        .with_variable("AWS_METADATA_ENDPOINT", &mock_url)
        .with_variable("AWS_ENDPOINT_URL", &mock_url)
        .with_variable("AWS_WEB_IDENTITY_TOKEN_FILE", "token")
        .expect_error(2, "set AWS_ROLE_ARN too")
        .await;
    mock.set_nonblocking(true).unwrap();
    assert!(mock.accept().is_err());
}

#[tokio::test]
async fn a_node_keeps_its_files_until_its_archive_is_initialized() {
    let mut cluster = TestCluster::create(4).await;
    let (path, url) = get_archive_directory(&cluster);
    write_settings(&cluster, &url, "");
    cluster.start_and_wait().await;
    let _load = Load::start(&cluster).await;
    cluster.wait_for_log(NODE, "nuvale archive init").await;
    wait_for_metric(&cluster, NODE, "backlog_bytes", 1.0).await;
    invoke_initialization(&cluster, NODE, &url).expect_error(2, "no such directory").await;
    assert!(!path.exists());

    fs::create_dir(&path).unwrap();
    invoke_initialization(&TestCluster::create(4).await, NODE, &url)
        .run()
        .await
        .expect_exit_code(0);
    invoke_initialization(&cluster, NODE, &url).expect_error(1, "it holds ledger").await;
    fs::remove_dir_all(&path).unwrap();
    fs::create_dir(&path).unwrap();
    invoke_initialization(&cluster, NODE, &url).run().await.expect_exit_code(0);
    wait_for_metric(&cluster, NODE, "evicted_files_total", 1.0).await;
    assert_eq!(cluster.read_metric(NodeId(0), "nuvale_archive_stored_bytes").await, 0.0);
}

#[tokio::test]
async fn an_export_reads_a_moved_archive_at_the_url_of_the_settings() {
    let mut cluster = TestCluster::create(4).await;
    let (archive_directory, url) = get_archive_directory(&cluster);
    configure_archive(&cluster, &url, "").await;
    start_archiving(&mut cluster).await.finish().await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    fs::rename(archive_directory, cluster.resolve_path("archive-moved")).unwrap();
    // A backup has no index, so the replay needs the archive.
    fs::remove_dir_all(cluster.get_state_path(NODE, StatePart::Data).join("index")).unwrap();
    let export = |options: &str| {
        let command = format!("recovery export --node {NODE} {options}");
        cluster.invoke_in_directory(&command).with_path("--output", cluster.resolve_path("report"))
    };
    export("--skip-archive").run().await.expect_exit_code(1);
    write_settings(&cluster, &format!("{url}-moved"), "");
    let outcome = export("--verify-history").run().await.expect_exit_code(0);
    assert!(!outcome.stderr.contains("lacks history"), "{}", outcome.stderr);
}
