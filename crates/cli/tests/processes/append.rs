//! `nuvale append` and `nuvale receipt`.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::support::{Outcome, TestCluster, decode_payload, get_numbers};

fn format_lines(prefix: &str, count: usize) -> String {
    (0..count).map(|index| format!("{prefix} {index}\n")).collect()
}

async fn check_files_round_trip(cluster: &TestCluster, paths: &[PathBuf]) {
    let expected: Vec<_> = paths.iter().map(|path| fs::read(path).unwrap()).collect();
    let receipts = cluster.invoke_as_member(0, "append").with_arguments(paths).read_json().await;
    assert_eq!(receipts.iter().map(decode_payload).collect::<Vec<_>>(), expected);
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
#[ignore = "needs the directory that NUVALE_TEST_DATA names"]
async fn iso20022_test_data_reads_back_byte_for_byte() {
    let data_directory = std::env::var_os("NUVALE_TEST_DATA").expect("NUVALE_TEST_DATA is not set");
    let entries = fs::read_dir(PathBuf::from(data_directory).join("iso20022")).unwrap();
    let paths: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    check_files_round_trip(&TestCluster::start(7).await, &paths).await;
}

#[tokio::test]
async fn files_are_opaque_up_to_the_size_limit() {
    let cluster = TestCluster::start(4).await;
    let contents =
        [b"\xEF\xBB\xBFa\r\n\r\n".to_vec(), vec![0], (0..=255).cycle().take(64 << 10).collect()];
    let write_file = |(index, content): (usize, &Vec<u8>)| {
        let path = cluster.get_directory().path().join(format!("entry {index}"));
        fs::write(&path, content).unwrap();
        path
    };
    let paths: Vec<_> = contents.iter().enumerate().map(write_file).collect();
    check_files_round_trip(&cluster, &paths).await;
}

#[tokio::test]
async fn lines_saved_on_windows_equal_clean_lines() {
    let cluster = TestCluster::start(4).await;
    let receipts = cluster.append_lines(0, "\u{FEFF}one\r\n\r\n two \r\n\nthree").await;
    let payloads: Vec<_> = receipts.iter().map(decode_payload).collect();
    assert_eq!(payloads, ["one", " two ", "three"].map(str::as_bytes));
}

#[tokio::test]
async fn concurrent_commands_on_one_stream_append_each_entry_once() {
    let cluster = TestCluster::start(4).await;
    let inputs = ["a", "b", "c", "c"].map(|prefix| format_lines(prefix, 200));
    let appends = inputs.iter().map(|input| cluster.append_lines(0, input));
    let outputs = futures::future::join_all(appends).await;
    for (input, receipts) in inputs.iter().zip(&outputs) {
        assert!(receipts.iter().map(decode_payload).eq(input.lines().map(str::as_bytes)));
        assert!(get_numbers(receipts, "position").is_sorted());
    }
    let receipts = outputs.concat();
    assert_eq!(BTreeSet::from_iter(get_numbers(&receipts, "sequence")), (0..800).collect());
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn first_sequence_makes_a_command_idempotent() {
    let cluster = TestCluster::start(4).await;
    let build_append = |first_sequence: u64, input: &str| {
        let arguments = format!("append --stream 5 --first-sequence {first_sequence} --lines -");
        cluster.invoke_as_member(1, &arguments).with_input(input)
    };
    let mut receipts = build_append(0, "a\nb\nc").read_json().await;
    receipts.extend(cluster.append_lines(0, "another member").await);
    assert_eq!(get_numbers(&build_append(0, "a\nb\nc").read_json().await, "position"), [0, 1, 2]);
    let overlapping = build_append(1, "b\nc\nd").read_json().await;
    assert_eq!(get_numbers(&overlapping, "position"), [1, 2, 4]);
    receipts.push(overlapping[2].clone());

    build_append(3, "not d\ne").expect_error(1, "sequence").await;
    build_append(5, "past the head").expect_error(1, "sequence").await;
    receipts.extend(cluster.append_lines(0, "last").await);
    cluster.assert_ledger_equals(&receipts).await;
}

#[tokio::test]
async fn receipts_can_be_fetched_again() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "another member").await;
    cluster.append_lines(1, "a\nb").await;
    cluster.invoke_as_member(1, "append --stream 9 --lines -").with_input("c").read_json().await;

    let receipts = cluster.invoke_as_member(1, "receipt --stream 0 --sequence 1").read_json().await;
    assert_eq!(
        (get_numbers(&receipts, "position"), decode_payload(&receipts[0])),
        (vec![2], b"b".into())
    );
    cluster
        .invoke_as_member(1, "receipt --stream 0 --sequence 2")
        .expect_error(1, "sequence")
        .await;

    let listing = cluster.invoke_as_member(1, "list").read_json().await;
    assert_eq!(get_numbers(&listing, "position"), [1, 2, 3]);
    let page =
        cluster.invoke_as_auditor("list --member 1 --stream 0 --from-sequence 1").read_json().await;
    assert_eq!(get_numbers(&page, "position"), [2]);
    cluster.verify_lines(&[receipts, listing, page].concat()).await;
}

#[tokio::test]
async fn a_closed_stdout_loses_no_entry() {
    let cluster = TestCluster::start(4).await;
    let mut append = cluster.invoke_as_member(0, "append --lines -").spawn();
    drop(append.stdout.take());
    let input = format_lines("line", 5000);
    append.stdin.take().unwrap().write_all(input.as_bytes()).await.unwrap();
    Outcome::collect(append).await.expect_exit_code(0);
    assert_eq!(cluster.invoke_as_member(0, "read").read_json().await.len(), 5001);

    let mut read = cluster.invoke_as_member(0, "read --follow").spawn();
    drop(read.stdout.take());
    assert_eq!(Outcome::collect(read).await.expect_exit_code(0).stderr, "");
}

#[tokio::test]
async fn lines_with_a_nul_byte_append_nothing() {
    let cluster = TestCluster::start(4).await;
    let path = cluster.get_directory().path().join("utf-16.txt");
    fs::write(&path, Vec::from_iter("one\ntwo\n".encode_utf16().flat_map(u16::to_le_bytes)))
        .unwrap();
    let append = || cluster.invoke_as_member(0, "append --lines");
    append().with_arguments([&path]).expect_error(1, "line 1 has a NUL byte").await;
    let from_pipe = append().with_arguments(["-"]).with_input(fs::read(&path).unwrap());
    from_pipe.expect_error(1, "line 1 has a NUL byte").await;
    cluster.assert_ledger_equals(&cluster.append_lines(0, "text").await).await;
}

#[tokio::test]
async fn on_a_shared_stream_no_committed_entry_is_reported_as_rejected() {
    let cluster = TestCluster::start(4).await;
    let mut append = cluster.invoke_as_member(0, "append --timeout 60s --lines -").spawn();
    let mut input = append.stdin.take().unwrap();
    let mut receipts = BufReader::new(append.stdout.take().unwrap()).lines();
    for line in ["first\n", "second\n"] {
        input.write_all(line.as_bytes()).await.unwrap();
        receipts.next_line().await.unwrap().unwrap();
        cluster.append_lines(0, "of another writer").await;
    }
    input.write_all(b"\0\n").await.unwrap();
    let stderr = Outcome::collect(append).await.expect_exit_code(1).stderr;
    assert!(stderr.contains("entries 1 to 2: committed (do not repeat the input"), "{stderr}");

    let repeat = cluster.invoke_as_member(0, "append --first-sequence 0 --lines -");
    let outcome =
        repeat.with_input("first\nsecond").expect_error(1, "other sequence numbers").await;
    assert!(!outcome.stderr.contains("rejected"), "{}", outcome.stderr);
}

#[tokio::test]
async fn a_committed_entry_whose_receipt_cannot_be_printed_is_not_reported_as_rejected() {
    let cluster = TestCluster::start(4).await;
    let full_disk = std::fs::File::options().write(true).open("/dev/full").unwrap();
    let append = cluster.invoke_as_member(0, "append --timeout 60s --lines -").with_input("entry");
    append.with_stdout(full_disk).expect_error(3, "1 entries committed").await;
}

#[tokio::test]
async fn the_head_of_a_pinned_node_is_not_suggested_for_a_repeat() {
    let cluster = TestCluster::start_with_shaped_links(4).await;
    cluster.get_links().unwrap().set_partition(&cluster.list_nodes()[..1]);
    let append = cluster.invoke_as_member(0, "append --node 0 --timeout 2s --lines -");
    let outcome = append.with_input("entry").run().await.expect_exit_code(3);
    assert!(!outcome.stderr.contains("--first-sequence"), "{}", outcome.stderr);
}
