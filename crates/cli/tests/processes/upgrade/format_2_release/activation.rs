//! The activation of format version 3 on a ledger of release 0.8.0, whose clients still run.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use futures::future::join_all;
use nuvale_testkit::local_cluster::ClusterSpecification;
use nuvale_types::{FormatVersion, KeyedStreams, MemberId, StreamId};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::task::JoinHandle;

use super::{PAYER_ID, RECIPIENT_ID, append_payments, list_executables};
use crate::archive::{
    configure_archive, get_archive_directory, invoke_archive_audit, start_archiving,
};
use crate::support::{
    EXECUTABLE, Invocation, Outcome, TIMEOUT, TestCluster, get_numbers, wait_until,
};

const VERSION_ERROR: &str = "format_version is 3, and this program supports";
const WRITER_ID: u32 = 2;
const UNKNOWN_OUTCOME_EXIT_CODE: i32 = 3;

async fn create_cluster(format_version: FormatVersion) -> TestCluster {
    let specification = ClusterSpecification {
        node_count: 4,
        member_count: 5,
        format_version,
        ..Default::default()
    };
    TestCluster::create_from(specification).await
}

/// Runs `build_invocation` with the client of 0.8.0.
fn invoke_previous_client(
    cluster: &mut TestCluster,
    build_invocation: impl FnOnce(&TestCluster) -> Invocation,
) -> Invocation {
    [cluster.client_executable, _] = list_executables();
    let invocation = build_invocation(cluster);
    cluster.client_executable = EXECUTABLE.into();
    invocation
}

/// Appends the keys `load-0`, `load-1` and so on, one process each. It repeats a key after an unknown outcome.
struct KeyedLoad {
    is_stopped: Arc<AtomicBool>,
    key_count: Arc<AtomicUsize>,
    /// Returns the position of each key.
    task: JoinHandle<Vec<u64>>,
}

impl KeyedLoad {
    fn start(cluster: &TestCluster, executable: &Path, may_time_out: bool) -> Self {
        let (is_stopped, key_count) = <(Arc<AtomicBool>, Arc<AtomicUsize>)>::default();
        let (stop_flag, counter) = (is_stopped.clone(), key_count.clone());
        let key_file = cluster.get_directory().get_member_key_file(MemberId(WRITER_ID));
        let (executable, directory) = (executable.to_owned(), tempfile::tempdir().unwrap());
        fs::copy(cluster.resolve_path("cluster.toml"), directory.path().join("cluster.toml"))
            .unwrap();
        let task = tokio::spawn(async move {
            let mut positions = Vec::new();
            while !stop_flag.load(Ordering::Relaxed) {
                let (index, timeout) = (positions.len(), if may_time_out { "5s" } else { "60s" });
                let arguments =
                    format!("append --timeout {timeout} --idempotency-key load-{index} -");
                let append = Invocation::from_executable(&executable, &arguments)
                    .with_path("--cluster", directory.path())
                    .with_path("--key", &key_file)
                    .with_variable("NUVALE_CHECKPOINT_FILE", directory.path().join("checkpoint"));
                let outcome = append.with_input(format!("payment {index}")).run().await;
                if !may_time_out || outcome.exit_code != Some(UNKNOWN_OUTCOME_EXIT_CODE) {
                    positions.extend(get_numbers(
                        &outcome.expect_exit_code(0).parse_lines(),
                        "position",
                    ));
                    counter.store(positions.len(), Ordering::Relaxed);
                }
            }
            positions
        });
        Self { is_stopped, key_count, task }
    }

    async fn wait_for_progress(&self) {
        let expected = self.key_count.load(Ordering::Relaxed) + 3;
        wait_until("the writer has appended more keys", async || {
            self.task.is_finished() || self.key_count.load(Ordering::Relaxed) >= expected
        })
        .await;
    }

    async fn finish(self) -> Vec<u64> {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.task.await.unwrap()
    }
}

/// The position and the stream of each key. Asserts that no member has a key twice.
async fn read_keys(cluster: &TestCluster, min_size: u64) -> BTreeMap<String, (u64, StreamId)> {
    let read = cluster.invoke_as_auditor(&format!("read --min-size {min_size} --timeout 60s"));
    let mut keys = BTreeMap::new();
    for line in read.read_json().await {
        let Some(key) = line["envelope"]["idempotency_key"].as_str() else { continue };
        let stream_id = StreamId(line["stream_id"].as_u64().unwrap() as u32);
        let earlier = keys.insert(key.to_owned(), (line["position"].as_u64().unwrap(), stream_id));
        assert_eq!(earlier, None, "{key} has committed twice");
    }
    keys
}

#[tokio::test]
#[ignore = "needs NUVALE_FORMAT_2_RELEASE, as .ci/upgrade builds it"]
async fn no_key_commits_twice_while_both_releases_send_it_through_the_upgrade_and_the_activation() {
    let mut cluster = create_cluster(FormatVersion::V2).await;
    let [previous_executable, executable] = list_executables();
    cluster.executable = previous_executable.clone();
    cluster.start_and_wait().await;
    let first_positions = append_payments(&cluster, "first").await;
    let previous_load = KeyedLoad::start(&cluster, &previous_executable, true);
    let load = KeyedLoad::start(&cluster, &executable, false);

    cluster.executable = executable;
    cluster.prepare_change("--format-version 3").await;
    for node_id in cluster.list_nodes() {
        if node_id.0 == 3 {
            let submit =
                cluster.invoke_as_operator("configuration submit --timeout 5s change.json");
            submit.expect_error(1, "do not report support for format version 3").await;
        }
        cluster.stop_nodes(&[node_id]).await.unwrap();
        cluster.start_node(node_id).unwrap();
        cluster.wait_until_ready(TIMEOUT).await.unwrap();
        join_all([&previous_load, &load].map(KeyedLoad::wait_for_progress)).await;
    }
    cluster.change_configuration("--format-version 3").await;
    load.wait_for_progress().await;
    let [previous_positions, positions] = [previous_load.finish().await, load.finish().await];

    assert_eq!(append_payments(&cluster, "first").await, first_positions);
    let last_positions = append_payments(&cluster, "last").await;
    let keys = read_keys(&cluster, last_positions.iter().max().unwrap() + 1).await;
    for positions in [&previous_positions, &positions] {
        for (index, position) in positions.iter().enumerate() {
            assert_eq!(keys[&format!("load-{index}")].0, *position, "load-{index}");
        }
    }
    let client = cluster.get_operator_client();
    client.refresh_epochs().await.unwrap();
    let committee = client.cluster().get_committee();
    let activation_size = committee.genesis_block().checkpoint.size;
    assert!(previous_positions.iter().all(|position| *position < activation_size));
    for (key, (position, stream_id)) in keys {
        let is_activated = position >= activation_size;
        assert_eq!(KeyedStreams::DEFAULT.contains(stream_id), is_activated, "{key}");
    }
    cluster.audit_running_nodes("").await;
}

/// A writer of 0.8.0 runs past the activation, and then gets a payload that looks like an envelope.
async fn check_previous_clients(format_version: FormatVersion) {
    let mut cluster = create_cluster(format_version).await;
    cluster.start_and_wait().await;
    let mut appender = invoke_previous_client(&mut cluster, |cluster| {
        cluster.invoke_from_genesis("append --key members/0.key --timeout 5s --lines -")
    })
    .spawn();
    let mut stdin = appender.stdin.take().unwrap();
    let mut stdout = BufReader::new(appender.stdout.take().unwrap()).lines();
    stdin.write_all(b"before the activation\n").await.unwrap();
    stdout.next_line().await.unwrap().unwrap();

    cluster.change_configuration("--format-version 3").await;
    let positions = append_payments(&cluster, "after").await;
    let receipt = cluster.append_lines(PAYER_ID, "of version 3").await.remove(0);
    fs::write(cluster.resolve_path("receipt.jsonl"), receipt.to_string()).unwrap();

    let ledger_id = cluster.get_operator_client().cluster().get_committee().ledger_id();
    let fields = [&[1][..], &RECIPIENT_ID.to_le_bytes(), &[0, 0]].concat();
    let line = [&b"\xffNVE"[..], &ledger_id.0[..12], &fields, b"confidential\n"].concat();
    stdin.write_all(&line).await.unwrap();
    drop(stdin);
    assert_eq!(stdout.next_line().await.unwrap(), None);
    assert_ne!(Outcome::collect(appender).await.exit_code, Some(0));

    let payer_key = format!("--key members/{PAYER_ID}.key");
    let commands = [
        "append --key members/1.key receipt.jsonl".to_owned(),
        format!("append {payer_key} --idempotency-key after-0 receipt.jsonl"),
        format!("append {payer_key} --idempotency-key new receipt.jsonl"),
        format!("inbox --key members/{RECIPIENT_ID}.key"),
        format!("find reference {payer_key}"),
        format!("list {payer_key}"),
        format!("receipt {payer_key} --stream 0 --sequence 0"),
        "read --key auditor.key".into(),
        format!("export --key auditor.key --until {}", receipt["recorded_at"].as_str().unwrap()),
        "audit --key auditor.key".into(),
        "configuration show".into(),
    ];
    let invocations = commands.map(|command| {
        let arguments = format!("{command} --timeout 5s");
        (invoke_previous_client(&mut cluster, |it| it.invoke_from_genesis(&arguments)), command)
    });
    let expect_failure = async |(invocation, command): (Invocation, String)| {
        let outcome = invocation.run().await;
        assert!(outcome.exit_code != Some(0) && outcome.stdout.is_empty(), "{command}");
        // A ledger of version 1 has no envelopes, as far as that client knows.
        let needs_envelopes = command.contains("idempotency")
            || command.starts_with("inbox")
            || command.starts_with("find");
        if format_version.has_envelopes() || !needs_envelopes {
            assert_eq!(
                outcome.exit_code,
                Some(UNKNOWN_OUTCOME_EXIT_CODE),
                "{command}: {}",
                outcome.stderr
            );
        }
    };
    join_all(invocations.map(expect_failure)).await;
    let verify =
        invoke_previous_client(&mut cluster, |it| it.invoke_as_operator("verify receipt.jsonl"));
    verify.expect_error(2, VERSION_ERROR).await;

    let last_position = cluster.append_lines(PAYER_ID, "last").await[0]["position"].as_u64();
    assert_eq!(read_keys(&cluster, last_position.unwrap() + 1).await.len(), positions.len());
    let inbox = cluster.invoke_as_member(RECIPIENT_ID, "inbox --timeout 60s").read_json().await;
    assert_eq!(get_numbers(&inbox, "member_id"), vec![u64::from(PAYER_ID); positions.len()]);
}

#[tokio::test]
#[ignore = "needs NUVALE_FORMAT_2_RELEASE, as .ci/upgrade builds it"]
async fn its_clients_fail_without_a_wrong_answer_or_a_leak_after_the_activation() {
    check_previous_clients(FormatVersion::V2).await;
}

#[tokio::test]
#[ignore = "needs NUVALE_FORMAT_2_RELEASE, as .ci/upgrade builds it"]
async fn its_clients_fail_in_the_same_way_if_the_ledger_skips_version_2() {
    check_previous_clients(FormatVersion::V1).await;
}

#[tokio::test]
#[ignore = "needs NUVALE_FORMAT_2_RELEASE, as .ci/upgrade builds it"]
async fn its_audit_accepts_copies_until_the_activation_and_then_refuses_them_without_a_finding() {
    let mut cluster = create_cluster(FormatVersion::V2).await;
    let (_, url) = get_archive_directory(&cluster);
    configure_archive(&cluster, &url, "").await;
    let load = start_archiving(&mut cluster).await;
    let invoke_audit = |cluster: &mut TestCluster, options: &str| {
        let arguments = format!("audit --json {options}");
        invoke_previous_client(cluster, |cluster| cluster.invoke_from_genesis(&arguments))
    };
    invoke_audit(&mut cluster, &format!("--archive {url}")).read_json().await;

    cluster.change_configuration("--format-version 3").await;
    let position = append_payments(&cluster, "after").await.into_iter().max();
    wait_until("the archive has the activation", async || {
        let summary = invoke_archive_audit(&cluster, &url).read_json().await.remove(0);
        summary["entry_count"].as_u64() > position
    })
    .await;
    load.finish().await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    for options in [format!("--archive {url}"), "--data-dir nodes/0/data".into()] {
        let audit = invoke_audit(&mut cluster, &options);
        let outcome = audit.expect_error(3, "has format version 3, expected 2").await;
        assert_eq!(outcome.stdout, "", "{options}");
    }
}

#[tokio::test]
#[ignore = "needs NUVALE_FORMAT_2_RELEASE, as .ci/upgrade builds it"]
async fn the_activation_selects_keyed_streams_that_no_member_uses() {
    let mut cluster = create_cluster(FormatVersion::V2).await;
    [cluster.executable, _] = list_executables();
    cluster.start_and_wait().await;
    let invoke_append = |cluster: &TestCluster, stream_id: u32| {
        let arguments = format!("append --timeout 60s --stream {stream_id} -");
        cluster.invoke_as_member(0, &arguments).with_input("entry")
    };
    let used_id = KeyedStreams::DEFAULT.get_stream_id(5).0;
    invoke_previous_client(&mut cluster, |it| invoke_append(it, used_id)).read_json().await;
    let node_ids = cluster.list_nodes();
    cluster.stop_nodes(&node_ids).await.unwrap();
    cluster.executable = EXECUTABLE.into();
    cluster.start_and_wait().await;
    invoke_append(&cluster, used_id).read_json().await;

    let lower_id = used_id - KeyedStreams::COUNT;
    cluster.prepare_change("--format-version 3").await;
    let diff = cluster.run_as_operator("configuration diff change.json").await;
    assert!(diff.contains(&format!("{lower_id} to {}", used_id - 1)), "{diff}");
    invoke_append(&cluster, lower_id).read_json().await;
    let submit = cluster.invoke_as_operator("configuration submit --timeout 60s change.json");
    submit.expect_error(1, "a member has a stream among").await;

    cluster.change_configuration("--format-version 3").await;
    for stream_id in [used_id, lower_id] {
        invoke_append(&cluster, stream_id).read_json().await;
    }
    let positions = append_payments(&cluster, "after").await;
    assert_eq!(append_payments(&cluster, "after").await, positions);
    let first_stream_id = StreamId(lower_id - KeyedStreams::COUNT);
    let expected = KeyedStreams { first_stream_id, ..KeyedStreams::DEFAULT };
    let keys = read_keys(&cluster, positions.iter().max().unwrap() + 1).await;
    assert!(keys.values().all(|(_, stream_id)| expected.contains(*stream_id)));
}
