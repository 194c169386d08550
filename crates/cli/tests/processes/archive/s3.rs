//! An archive on a real S3 server.

use std::fs;
use std::time::Duration;

use nuvale_test_support::expect_failure;
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

use super::s3_server::{BUCKET, S3Server, SECRET_KEY};
use super::*;

async fn create_cluster() -> Option<(TestCluster, S3Server, String)> {
    let mut cluster = TestCluster::create(4).await;
    let server = S3Server::start().await?;
    cluster.node_variables = server.list_variables();
    Some((cluster, server, format!("s3://{BUCKET}/prefix")))
}

async fn wait_for_fault(cluster: &TestCluster, fault: &str) {
    wait_for_metric(cluster, NODE, &format!("errors_total{{fault={fault:?}}}"), 1.0).await;
}

async fn throttle_requests(listener: TcpListener) {
    let response = "HTTP/1.1 503 Service Unavailable\r\nconnection: close\r\n\r\n\
                    <Error><Code>SlowDown</Code></Error>";
    while let Ok((mut socket, _)) = listener.accept().await {
        tokio::spawn(async move {
            let _ = socket.read(&mut [0; 8192]).await;
            socket.write_all(response.as_bytes()).await.ok();
        });
    }
}

#[tokio::test]
async fn history_in_s3_serves_reads_receipts_catch_up_and_audits() {
    let Some((mut cluster, _server, url)) = create_cluster().await else { return };
    check_archived_history(&mut cluster, &url).await;

    let audit = invoke_archive_audit(&cluster, &url).with_variable("AWS_SECRET_ACCESS_KEY", "x");
    audit.expect_error(2, "SignatureDoesNotMatch").await;
    invoke_archive_audit(&cluster, "s3://absent").expect_error(2, "NoSuchBucket").await;
}

#[tokio::test]
async fn appends_continue_while_the_server_is_down_or_throttles() {
    let Some((mut cluster, mut server, url)) = create_cluster().await else { return };
    configure_archive(&cluster, &url, "").await;
    let load = start_archiving(&mut cluster).await;
    server.kill().await;
    restart_nodes(&mut cluster, &[NODE]).await;
    wait_for_fault(&cluster, "unavailable").await;
    wait_for_metric(&cluster, NODE, "failing", 1.0).await;
    let read = cluster.invoke_as_auditor(&format!("read --node {NODE} --count 1 --timeout 8s"));
    read.expect_error(3, "from its archive").await;
    invoke_archive_audit(&cluster, &url).expect_error(3, "Connection refused").await;

    let listener = TcpListener::bind(server.get_address()).await.unwrap();
    tokio::select! {
        () = throttle_requests(listener) => panic!("the listener has failed"),
        () = wait_for_fault(&cluster, "throttled") => {}
    }
    load.wait_for_progress().await;

    server.restart().await;
    wait_for_metric(&cluster, NODE, "evicted_files_total", 1.0).await;
    load.finish_and_check(&cluster).await;
    assert!(!fs::read_to_string(cluster.get_log_file(NODE)).unwrap().contains(SECRET_KEY));
}

#[tokio::test]
async fn the_scrubber_restores_a_deleted_object_from_peers() {
    let Some((mut cluster, server, url)) = create_cluster().await else { return };
    configure_archive(&cluster, &url, "scrub_pause_ms = 500").await;
    let receipts = start_archiving(&mut cluster).await.finish().await;
    let client = server.build_client();
    let mut copies =
        client.list_with_delimiter(Some(&"prefix".into())).await.unwrap().common_prefixes;
    copies.sort();
    let object = format!("{}/{FIRST_SEGMENT}", copies[usize::from(NODE.0)]);
    client.delete(&object.into()).await.unwrap();

    wait_for_fault(&cluster, "missing").await;
    wait_for_metric(&cluster, NODE, "restored_files_total", 1.0).await;
    invoke_archive_audit(&cluster, &url).read_json().await;
    restart_nodes(&mut cluster, &[NODE]).await;
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn a_restored_node_with_wrong_credentials_votes_and_later_completes_its_history() {
    let Some((mut cluster, server, url)) = create_cluster().await else { return };
    configure_archive(&cluster, &url, "").await;
    let mut receipts = start_archiving(&mut cluster).await.finish().await;
    cluster.kill_nodes(&[NODE]).unwrap();
    let (data_directory, backup_directory) =
        (cluster.get_state_path(NODE, StatePart::Data), cluster.resolve_path("backup"));
    crate::backup::create_backup(&data_directory, &backup_directory);
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(&backup_directory, &data_directory).unwrap();
    fs::write(data_directory.join("restored"), "").unwrap();

    cluster.node_variables.push(("AWS_SECRET_ACCESS_KEY".into(), Some("wrong".into())));
    cluster.start_and_wait().await;
    cluster.wait_for_log(NODE, "SignatureDoesNotMatch").await;
    cluster.kill_nodes(&[NodeId(0)]).unwrap();
    receipts.extend(cluster.append_lines(0, "needs the vote of the restored node").await);
    assert_eq!(cluster.read_metric(NODE, "nuvale_history_complete").await, 0.0);

    cluster.node_variables = server.list_variables();
    restart_nodes(&mut cluster, &[NODE]).await;
    wait_until("the history is complete", async || {
        cluster.read_metric(NODE, "nuvale_history_complete").await == 1.0
    })
    .await;
    cluster.assert_ledger_equals(&receipts).await;
}

/// Forwards connections to `server_address`, and delays each request by `delay`.
async fn delay_requests(listener: TcpListener, server_address: String, delay: Duration) {
    while let Ok((client, _)) = listener.accept().await {
        let (mut requests, mut client) = client.into_split();
        let (mut responses, mut server) =
            TcpStream::connect(&server_address).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut responses, &mut client).await });
        tokio::spawn(async move {
            let mut buffer = vec![0; 1 << 20];
            while let Ok(length @ 1..) = requests.read(&mut buffer).await {
                tokio::time::sleep(delay).await;
                server.write_all(&buffer[..length]).await.ok();
            }
        });
    }
}

/// Each node has its own prefix, and one reaches the server through a proxy.
#[tokio::test]
async fn known_issue_one_bucket_behind_two_endpoints_is_one_copy() {
    let Some((mut cluster, server, url)) = create_cluster().await else { return };
    for node_id in cluster.list_nodes() {
        let url = format!("{url}-{node_id}");
        invoke_initialization(&cluster, node_id, &url).run().await.expect_exit_code(0);
        let settings = format!(
            "storage.segment_bytes = 100_000\narchive = {{ url = {url:?}, max_local_bytes = 1 }}"
        );
        fs::write(cluster.get_directory().get_settings_file(node_id), settings).unwrap();
    }
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(delay_requests(listener, server.get_address(), Duration::ZERO));
    cluster.node_variables.push(("AWS_ENDPOINT_URL".into(), Some(endpoint)));
    cluster.start_node(NODE).unwrap();
    cluster.node_variables = server.list_variables();
    start_archiving(&mut cluster).await.finish().await;
    // A slow machine only delays this wait. Its timeout fails the test once the nodes count as one copy.
    let mut copy_count = None;
    wait_until("the nodes at one endpoint count once", async || {
        let status = &cluster.invoke_as_auditor("status --json").read_json().await[0];
        copy_count = status["complete_copy_count"].as_u64();
        status["complete_node_count"] == 4 && copy_count == Some(2)
    })
    .await;
    expect_failure(copy_count == Some(1));
}

#[tokio::test]
async fn a_removal_passes_although_the_samples_of_its_challenge_outlast_the_timeout() {
    let mut cluster = TestCluster::create(5).await;
    let Some(server) = S3Server::start().await else { return };
    cluster.node_variables = server.list_variables();
    configure_archive(&cluster, &format!("s3://{BUCKET}/prefix"), "scrub_bytes_per_second = 0")
        .await;
    // The removal needs this node's disk and the shared bucket.
    fs::remove_file(cluster.get_directory().get_settings_file(NodeId(0))).unwrap();
    cluster.start_and_wait().await;
    cluster.append_lines(0, &generate_lines(60_000, 64)).await;
    // A restart replays no block of an ended epoch, so those are archived.
    cluster.change_configuration("--max-streams-per-member 9").await;
    cluster.append_lines(0, &generate_lines(60_000, 2)).await;
    for node_id in cluster.list_nodes().into_iter().skip(1) {
        wait_for_metric(&cluster, node_id, "stored_bytes", 3e6).await;
        wait_until("the entries are evicted", async || {
            cluster.read_metric(node_id, "nuvale_archive_local_bytes").await < 1e6
        })
        .await;
    }

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    cluster.node_variables.push(("AWS_ENDPOINT_URL".into(), Some(endpoint)));
    tokio::spawn(delay_requests(listener, server.get_address(), Duration::from_millis(500)));
    let node_ids = cluster.list_nodes();
    restart_nodes(&mut cluster, &node_ids).await;
    cluster.prepare_change("--remove 4").await;
    let submit = "configuration submit change.json --timeout 8s";
    cluster.run_as_operator(submit).await;
}

#[tokio::test]
async fn an_export_names_its_remedy_before_it_waits_for_a_hung_archive() {
    let Some((mut cluster, server, url)) = create_cluster().await else { return };
    configure_archive(&cluster, &url, "").await;
    start_archiving(&mut cluster).await.finish().await;
    cluster.stop_nodes(&[NODE]).await.unwrap();
    let hung_server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut export = cluster
        .invoke_as_operator(&crate::reconfiguration::disaster::format_export(NODE))
        .with_variables(&server.list_variables())
        .with_variable("AWS_ENDPOINT_URL", format!("http://{}", hung_server.local_addr().unwrap()))
        .spawn();
    let mut lines = BufReader::new(export.stderr.take().unwrap()).lines();
    let find_notice =
        async { while !lines.next_line().await.unwrap().unwrap().contains("--skip-archive") {} };
    tokio::time::timeout(crate::support::TIMEOUT, find_notice).await.unwrap();
}
