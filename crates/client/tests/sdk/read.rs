use std::sync::Arc;
use std::time::{Duration, SystemTime};

use nuvale_api::files::generate_key;
use nuvale_client::{
    AppendError, Client, ClientOptions, Error, ExportOptions, Reader, Rejection, StreamOptions,
    TimeRange,
};
use nuvale_types::fixtures::{build_configuration, derive_auditor_key, derive_member_key};
use nuvale_types::{
    AuditorId, Checkpoint, Digest, Epoch, FormatVersion, Member, MemberId, NodeId, Position,
    StreamId, StreamKey,
};
use parking_lot::Mutex;

use crate::mock::{Behavior, MockCluster, MockLedger, STREAM, build_payloads};

async fn collect_payloads(mut reader: Reader) -> Vec<bytes::Bytes> {
    let mut payloads = Vec::new();
    while let Some(page) = reader.next_page().await.unwrap() {
        payloads.extend(page.leaves.into_iter().map(|leaf| leaf.entry.unwrap().payload));
    }
    payloads
}

fn serve_ledger(ledger: MockLedger) -> Behavior {
    Behavior::Serve(Arc::new(Mutex::new(ledger)))
}

#[tokio::test]
async fn range_is_read_in_pages_around_a_lying_node() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 30));
    let client = mock.build_client();
    assert!(collect_payloads(client.read_range(Position(0), u64::MAX, 0)).await.is_empty());

    mock.lock_ledger().commit_entries(STREAM, &payloads);
    mock.set_behavior(0, Behavior::Corrupt);
    assert_eq!(collect_payloads(client.read_range(Position(0), u64::MAX, 0)).await, payloads);
    assert_eq!(collect_payloads(client.read_range(Position(5), 9, 0)).await, payloads[5..14]);
    assert!(collect_payloads(client.read_range(Position(u64::MAX), 9, 0)).await.is_empty());
    assert_eq!(mock.cluster.verification_error_count(), 1, "the node was not avoided");
}

#[tokio::test]
async fn follower_continues_on_another_node() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 40));
    let follower = tokio::spawn(collect_payloads(mock.build_client().follow(Position(0), 40, 0)));
    for (index, group) in payloads.chunks(5).enumerate() {
        mock.set_all_behaviors(&Behavior::Honest);
        mock.set_behavior(index % 4, Behavior::Recovering);
        mock.lock_ledger().commit_entries(STREAM, group);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    assert_eq!(follower.await.unwrap(), payloads);
}

/// The mock nodes send every member's content, as a faulty node can.
#[tokio::test]
async fn the_export_of_a_reused_member_id_has_no_entry_of_another_member() {
    let (mut genesis, member_id) = (build_configuration(4, 2), MemberId(1));
    genesis.format_version = FormatVersion::V1;
    genesis.members[1].key = derive_member_key(MemberId(9)).public_key();
    let (mock, key) = (MockCluster::start_from(genesis).await, derive_member_key(member_id));
    let mut configuration = mock.genesis.clone();
    configuration.members.pop();
    mock.lock_ledger().change_configuration(configuration.clone());
    configuration.members.push(Member::new(member_id, key.public_key()));
    mock.lock_ledger().change_configuration(configuration);
    let expected = build_payloads("own", 3);
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("foreign", 10));
    mock.lock_ledger().commit_entries(StreamKey { member_id, ..STREAM }, &expected);

    let client = Client::new(mock.cluster.clone(), key, ClientOptions::default());
    let (mut export, mut payloads) = (client.export(ExportOptions::default()), Vec::new());
    while let Some(page) = export.next_page().await.unwrap() {
        payloads.extend(page.into_iter().map(|row| row.entry.payload));
    }
    assert_eq!(payloads, expected);
}

#[tokio::test]
async fn read_after_append_includes_it_or_is_refused() {
    let mock = MockCluster::start().await;
    let stale = serve_ledger(mock.lock_ledger().clone());
    let timeout = Duration::from_secs(1);
    let client = mock.build_client_with(ClientOptions { timeout, ..Default::default() });
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    let committed = writer.append("entry".into()).await.unwrap();

    mock.set_behavior(0, stale.clone());
    let page = client.read(Position(0), 1, 0).await.unwrap();
    assert_eq!(page.leaves[0].leaf_hash, committed.leaf_hash);
    mock.set_all_behaviors(&stale);
    assert!(matches!(client.read(Position(0), 1, 0).await, Err(Error::Timeout { .. })));
}

/// Returns a mock whose ledger has `size` entries, and a branch of `branch_size` that differs in
/// the last of them.
async fn start_forked_cluster(size: usize, branch_size: usize) -> (MockCluster, Behavior) {
    let mock = MockCluster::start().await;
    let mut payloads = build_payloads("entry", branch_size);
    let mut branch = mock.lock_ledger().clone();
    mock.lock_ledger().commit_entries(STREAM, &payloads[..size]);
    payloads[size - 1] = "other".into();
    branch.commit_entries(STREAM, &payloads);
    (mock, serve_ledger(branch))
}

#[tokio::test]
async fn fork_is_proved_and_permanent() {
    for (size, branch_size) in [(1, 1), (1, 2), (3, 3), (4, 5), (5, 6), (6, 7), (7, 16), (9, 13)] {
        let (mock, branch) = start_forked_cluster(size, branch_size).await;
        let client = mock.build_client();
        let first_certificate = client.read(Position(0), 0, 0).await.unwrap().certificate;
        mock.set_all_behaviors(&branch);
        let Err(Error::Fork(fork)) = client.read(Position(0), 0, 0).await else {
            panic!("no fork between sizes {size} and {branch_size}");
        };
        assert_eq!(fork.lower.certificate, Some(first_certificate));
        assert_eq!(fork.higher.certificate.as_ref().unwrap().checkpoint().size, branch_size as u64);
        mock.set_all_behaviors(&Behavior::Honest);
        assert!(matches!(client.read(Position(0), 0, 0).await, Err(Error::Fork(_))));
    }
}

#[tokio::test]
async fn a_range_within_the_highest_checkpoint_is_proved_against_that_checkpoint() {
    let (mock, branch) = start_forked_cluster(3, 5).await;
    let client = mock.build_client();
    let known = client.read(Position(0), 0, 0).await.unwrap().certificate;
    mock.lock_ledger().commit_entries(STREAM, &["later".into()]);
    assert_eq!(client.read(Position(1), 2, 3).await.unwrap().certificate, known);
    for (count, min_size) in [(3, 0), (2, 4), (0, 0)] {
        let other = mock.build_client();
        other.record_certificate(&known).unwrap();
        let page = other.read(Position(1), count, min_size).await.unwrap();
        assert_eq!(page.certificate.checkpoint().size, 4, "count {count}, min_size {min_size}");
    }
    mock.set_all_behaviors(&branch);
    assert!(matches!(client.read(Position(0), 1, 0).await, Err(Error::Fork(_))));
}

#[tokio::test]
async fn writer_stops_at_a_fork() {
    let (mock, branch) = start_forked_cluster(3, 5).await;
    let client = mock.build_client();
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    mock.set_all_behaviors(&branch);
    let result = writer.append("entry".into()).await;
    assert!(matches!(result, Err(AppendError::Rejected(Rejection::NotSent(Error::Fork(_))))));
}

#[tokio::test]
async fn fork_between_a_receipt_and_a_read_is_found_by_linking() {
    let mock = MockCluster::start().await;
    let client = mock.build_client();
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    writer.append("common".into()).await.unwrap();
    let mut branch = mock.lock_ledger().clone();
    branch.commit_entries(STREAM, &build_payloads("branch", 5));

    // The read and the receipt both extend the common checkpoint, so each verifies by itself.
    mock.set_all_behaviors(&serve_ledger(branch));
    client.read(Position(0), 0, 0).await.unwrap();
    mock.set_behavior(0, Behavior::Honest);
    let outcome = writer.append("trunk".into()).await;
    assert!(matches!(client.link_checkpoints().await, Err(Error::Fork(_))), "{outcome:?}");
}

#[tokio::test]
async fn invalid_consistency_proof_is_no_fork() {
    let mock = MockCluster::start().await;
    let client = mock.build_client();
    for count in 1..6 {
        mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", count));
        mock.set_all_behaviors(&Behavior::OmitConsistencyProofs);
        mock.set_behavior(count % 4, Behavior::Honest);
        client.read(Position(0), 0, 0).await.unwrap();
    }
    assert!(mock.cluster.verification_error_count() > 0);
}

#[tokio::test]
async fn client_follows_epochs_to_its_own_key_and_a_new_node_address() {
    let mock = MockCluster::start().await;
    let (member_id, mut configuration) = (MemberId(9), mock.genesis.clone());
    let key = derive_member_key(member_id);
    configuration.nodes[3].client_address = mock.add_listener(3).await;
    mock.lock_ledger().change_configuration(configuration.clone());
    configuration.members.push(Member::new(member_id, key.public_key()));
    mock.lock_ledger().change_configuration(configuration.clone());

    let client = Client::new(mock.cluster.clone(), key, ClientOptions::default());
    let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
    mock.lock_ledger().change_configuration(configuration.clone());
    let receipt = writer.append("entry".into()).await.unwrap().build_receipt();
    assert_eq!((receipt.position, receipt.certificate.header.epoch), (Position(3), Epoch(3)));
    receipt.verify(&mock.cluster.get_epochs()).unwrap();
    assert_eq!(*mock.cluster.get_committee().configuration(), configuration);
    assert!(client.get_status().await.iter().all(|report| report.status.is_ok()));
    assert!(client.read(Position(0), 1, 0).await.unwrap().leaves[0].configuration_record.is_some());
}

#[tokio::test]
async fn one_node_can_neither_hide_an_entry_nor_forge_evidence() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 3));
    mock.set_behavior(0, Behavior::HideStreams);
    let client = mock.build_client();
    let receipt = client.get_receipt(STREAM.stream_id, 2).await.unwrap().unwrap();
    receipt.verify(&mock.cluster.get_epochs()).unwrap();
    assert_eq!(client.get_receipt(STREAM.stream_id, 3).await.unwrap(), None);

    mock.set_behavior(0, Behavior::Corrupt);
    assert!(client.get_evidence().await.unwrap().is_empty());
}

#[tokio::test]
async fn omitted_headers_decide_whether_two_votes_are_evidence() {
    use nuvale_types::{BlockId, Digest, Epoch, Evidence, EvidenceKind, Height, Statement};

    let mock = MockCluster::start().await;
    let client = mock.build_client();
    let mut blocks = Vec::new();
    for sequence in 0..6 {
        mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 1));
        let receipt = client.get_receipt(STREAM.stream_id, sequence).await.unwrap().unwrap();
        blocks.push(receipt.certificate.header.compute_id());
    }
    let (lower, higher, committee) = (blocks[0], blocks[5], mock.cluster.get_committee());
    let fork = BlockId { digest: Digest::ZERO, ..lower };
    let unlinked = BlockId { height: Height(u64::MAX), ..higher };
    for (pair, is_conflict) in
        [([lower, higher], false), ([fork, unlinked], false), ([fork, higher], true)]
    {
        let (node_id, kind) = (nuvale_types::NodeId(2), EvidenceKind::ConflictingVotes);
        let [first, second] = pair.map(|block| {
            nuvale_types::fixtures::sign_statement(&committee, node_id, Statement::Vote(block))
        });
        let listed = Box::new(Evidence {
            node_id,
            kind,
            epoch: Epoch(0),
            first,
            second,
            headers: Vec::new(),
        });
        mock.set_behavior(0, Behavior::ListEvidence(listed));
        // The answer of node 0 is then part of every quorum.
        mock.set_behavior(3, Behavior::IgnoreEvidenceRequests);
        let evidence = client.get_evidence().await.unwrap();
        assert_eq!(evidence.len(), usize::from(is_conflict), "{pair:?}");
        let Some(evidence) = evidence.first() else { continue };
        let (mut reader, mut lines) = (client.read_evidence_lines(evidence), Vec::new());
        while let Some(line) = reader.read_line().await.unwrap() {
            lines.push(line);
        }
        let count_valid = |lines: &[Vec<u8>]| {
            let mut epochs = nuvale_types::EpochChain::clone(&mock.cluster.get_epochs());
            nuvale_client::verify_lines(&mut epochs, lines).iter().flatten().count()
        };
        assert_eq!([&lines[..], &lines[..5], &lines[1..]].map(count_valid), [6, 0, 0]);
    }
}

#[tokio::test]
async fn wrong_key_role_or_node_is_named() {
    let mock = MockCluster::start().await;
    let build_client = |key| Client::new(mock.cluster.clone(), key, ClientOptions::default());
    let error = build_client(generate_key()).read(Position(0), 1, 0).await.unwrap_err();
    assert!(
        matches!(&error, Error::Refused { detail, .. } if detail.contains("not registered")),
        "{error}"
    );

    let auditor = build_client(derive_auditor_key(AuditorId(0)));
    assert!(matches!(auditor.get_member_id().await, Err(Error::NotMember)));
    assert!(matches!(auditor.set_fault(NodeId(1), "none").await, Err(Error::Refused { .. })));
    assert!(matches!(auditor.set_fault(NodeId(9), "none").await, Err(Error::UnknownNode(_))));
}

#[tokio::test]
async fn one_node_cannot_hide_an_entry_or_a_configuration_record_behind_its_hash() {
    let (mock, payloads) = (MockCluster::start().await, build_payloads("entry", 10));
    mock.lock_ledger().commit_entries(STREAM, &payloads);
    mock.lock_ledger().change_configuration(mock.genesis.clone());
    mock.set_behavior(0, Behavior::HideContent);
    mock.set_behavior(1, Behavior::Recovering);
    let client = mock.build_client();
    assert_eq!(collect_payloads(client.read_range(Position(0), 10, 0)).await, payloads);
    assert_eq!(collect_payloads(client.follow(Position(3), 7, 0)).await, payloads[3..]);
    let page = client.read(Position(10), 1, 0).await.unwrap();
    assert!(page.leaves[0].configuration_record.is_some());
}

#[tokio::test]
async fn read_is_refused_if_only_a_node_that_hides_the_acknowledged_entry_answers() {
    for pinned_node in [None, Some(NodeId(0))] {
        let mock = MockCluster::start().await;
        let timeout = Duration::from_secs(2);
        let client =
            mock.build_client_with(ClientOptions { pinned_node, timeout, ..Default::default() });
        let writer = client.open_stream(STREAM.stream_id, StreamOptions::default()).await.unwrap();
        let position = writer.append("entry".into()).await.unwrap().position;
        mock.set_all_behaviors(&Behavior::Recovering);
        mock.set_behavior(0, Behavior::HideContent);
        let result = client.read(position, 1, 0).await;
        assert!(matches!(result, Err(Error::Timeout { .. })), "{pinned_node:?}: {result:?}");
    }
}

#[tokio::test]
async fn a_supplied_checkpoint_that_differs_is_no_proof_of_a_fork() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 3));
    let damaged = Checkpoint { size: 2, root: Digest::ZERO };
    let client = mock.build_client();
    let highest = client.read(Position(0), 0, 0).await.unwrap().certificate.checkpoint();
    let options = ClientOptions { known_checkpoint: Some(damaged), ..Default::default() };
    for error in [
        client.get_consistency_proof(damaged, highest).await.unwrap_err(),
        mock.build_client_with(options).read(Position(0), 0, 0).await.unwrap_err(),
    ] {
        assert!(matches!(&error, Error::Fork(fork) if !fork.is_proved()), "{error}");
        assert!(!error.to_string().contains("fork"), "{error}");
    }
    client.read(Position(0), 1, 0).await.unwrap();
}

#[tokio::test]
async fn one_node_can_neither_shorten_a_time_range_nor_misdate_an_entry() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("old", 2));
    let outdated = Arc::new(Mutex::new(mock.lock_ledger().clone()));
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("new", 1));
    for behavior in [Behavior::Serve(outdated), Behavior::Corrupt] {
        mock.set_behavior(0, behavior);
        let (client, times) =
            (mock.build_client(), TimeRange { since: Some(SystemTime::UNIX_EPOCH), until: None });
        let mut reader = client.read_range(Position(0), u64::MAX, 0).restrict_to_times(times);
        let leaves = reader.next_page().await.unwrap().unwrap().leaves;
        let positions = Vec::from_iter(leaves.iter().map(|leaf| leaf.position));
        let times = client.get_block_times(&positions).await.unwrap();
        assert!(times.into_iter().map(SystemTime::from).eq([SystemTime::UNIX_EPOCH; 3]));
    }
}

#[tokio::test]
async fn an_ended_range_fails_unless_the_nodes_confirm_that_it_is_complete() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 2));
    let times = TimeRange { since: None, until: Some(SystemTime::now()) };
    let reader = mock.build_client().read_range(Position(0), u64::MAX, 0);
    let error = reader.restrict_to_times(times).next_page().await.unwrap_err();
    assert!(error.to_string().contains("whether a time range is complete"), "{error}");
}

#[tokio::test]
async fn a_members_entries_are_merged_without_reading_the_other_leaves() {
    let (mock, mut expected) = (MockCluster::start().await, Vec::new());
    for (stream_id, count) in [(2, 3), (0, 1), (2, 40), (1, 2), (0, 30)] {
        let mut ledger = mock.lock_ledger();
        let start = ledger.get_size();
        let stream = StreamKey { stream_id: StreamId(stream_id), ..STREAM };
        ledger.commit_entries(stream, &build_payloads("own", count));
        expected.extend(start..ledger.get_size());
        let other = StreamKey { member_id: MemberId(STREAM.member_id.0 ^ 1), ..STREAM };
        ledger.commit_entries(other, &build_payloads("other", 50));
    }
    let client = mock.build_client();
    let mut reader = client.read_member(STREAM.member_id, TimeRange::default()).await.unwrap();
    let mut positions = Vec::new();
    while let page = reader.next_page().await.unwrap()
        && !page.is_empty()
    {
        positions.extend(page.into_iter().map(|(position, _)| position.0));
    }
    assert_eq!((positions, mock.count_served_leaves()), (expected, 0));
}

#[tokio::test]
async fn a_member_reader_buffers_a_limited_number_of_bytes_per_stream() {
    let (mock, payloads) = (MockCluster::start().await, vec![vec![0; 60_000].into(); 10]);
    // Each of the four streams gets 8 MiB per page, and the last has 18 MB.
    for stream_id in [0, 1, 2].into_iter().chain([3; 30]).map(StreamId) {
        mock.lock_ledger().commit_entries(StreamKey { stream_id, ..STREAM }, &payloads);
    }
    mock.lock_ledger().page_length = 200;
    let timeout = std::time::Duration::from_secs(60);
    let client = mock.build_client_with(ClientOptions { timeout, ..Default::default() });
    let mut reader = client.read_member(STREAM.member_id, TimeRange::default()).await.unwrap();
    let mut page = reader.next_page().await.unwrap();
    assert_eq!(page.len(), 30 + (8 << 20) / 60_000);
    let mut positions = Vec::new();
    while !page.is_empty() {
        positions.extend(page.iter().map(|(position, _)| position.0));
        page = reader.next_page().await.unwrap();
    }
    assert_eq!(positions, Vec::from_iter(0..330));
}

#[tokio::test]
async fn one_node_cannot_postdate_a_receipt() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &["early".into()]);
    mock.lock_ledger().chain.timestamp_ms = 8000;
    mock.lock_ledger().commit_entries(STREAM, &["late".into()]);
    mock.set_behavior(0, Behavior::PostdateReceipts);
    let receipt = mock.build_client().get_receipt(STREAM.stream_id, 0).await.unwrap().unwrap();
    assert_eq!(receipt.certificate.header.timestamp_ms, 0);

    let options = StreamOptions { first_sequence: Some(0), ..Default::default() };
    let writer = mock.build_client().open_stream(STREAM.stream_id, options).await.unwrap();
    assert_eq!(writer.append("early".into()).await.unwrap().certificate().header.timestamp_ms, 0);
}

#[tokio::test]
async fn a_certificate_is_recorded_outside_a_runtime() {
    let (mock, mut certificates) = (MockCluster::start().await, Vec::new());
    for _ in 0..2 {
        mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
        certificates.push(mock.build_client().read(Position(0), 0, 0).await.unwrap().certificate);
    }
    let client = mock.build_client();
    std::thread::scope(|scope| {
        scope.spawn(|| certificates.iter().for_each(|it| client.record_certificate(it).unwrap()));
    });
    assert_eq!(client.list_unlinked_checkpoints().len(), 1);
    client.read(Position(0), 0, 0).await.unwrap();
    let wait_until_linked = async {
        while !client.list_unlinked_checkpoints().is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_linked).await.unwrap();
}

#[tokio::test]
async fn a_member_reader_of_many_streams_reads_several_long_entries_per_request() {
    const STREAM_COUNT: u32 = 600;
    let one_long_stream =
        [(0, 60_000); 64].into_iter().chain((1..STREAM_COUNT).map(|stream_id| (stream_id, 1)));
    let interleaved_streams = (0..2 * STREAM_COUNT).map(|index| (index % STREAM_COUNT, 30_000));
    for entries in [Vec::from_iter(one_long_stream), Vec::from_iter(interleaved_streams)] {
        let mock = MockCluster::start().await;
        let mut configuration = mock.genesis.clone();
        configuration.limits.max_streams_per_member = STREAM_COUNT;
        mock.lock_ledger().change_configuration(configuration);
        for &(stream_id, payload_bytes) in &entries {
            let stream = StreamKey { stream_id: StreamId(stream_id), ..STREAM };
            mock.lock_ledger().commit_entries(stream, &[vec![0; payload_bytes].into()]);
        }
        mock.lock_ledger().page_length = 200;
        let timeout = std::time::Duration::from_secs(60);
        let client = mock.build_client_with(ClientOptions { timeout, ..Default::default() });
        let mut reader = client.read_member(STREAM.member_id, TimeRange::default()).await.unwrap();
        let mut entry_count = 0;
        for _ in 0..4 {
            entry_count += reader.next_page().await.unwrap().len();
        }
        assert_eq!(entry_count, entries.len());
    }
}

#[tokio::test]
async fn new_voters_confirm_a_page_whose_confirming_nodes_were_removed() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    mock.set_all_behaviors(&Behavior::Recovering);
    mock.set_behavior(0, Behavior::HideContent);
    let client = mock.build_client();
    client.read(Position(0), 0, 0).await.unwrap();
    let replace_nodes = async {
        while (1..4).any(|node_index| mock.count_grpc_connections(node_index) == 0) {
            tokio::task::yield_now().await;
        }
        // The mock's nodes 1 to 3 continue as nodes 4 to 6.
        let mut configuration = mock.genesis.clone();
        let successors = nuvale_types::fixtures::build_configuration(7, 1).nodes;
        for (node, successor) in configuration.nodes[1..].iter_mut().zip(&successors[4..]) {
            (node.id, node.enclave_key) = (successor.id, successor.enclave_key);
        }
        mock.lock_ledger().change_configuration(configuration);
        client.read(Position(0), 0, 0).await.unwrap();
        client.refresh_epochs().await.unwrap();
        mock.set_all_behaviors(&Behavior::Honest);
    };
    let page = tokio::join!(client.read(Position(0), 1, 0), replace_nodes).0.unwrap();
    assert!(page.leaves[0].entry.is_some());
}
