//! The protocol for framed reads, spoken without the SDK.

use std::cell::Cell;

use futures::future::join_all;
use futures::{SinkExt, StreamExt};
use nuvale_api::encode_hashes;
use nuvale_api::files::read_key_file;
use nuvale_api::framing::{Answer, FRAMED_READ_PROTOCOL, MAX_PIPELINED_READS, MessageCodec, Query};
use nuvale_api::proto::leaf::Content;
use nuvale_api::proto::{
    FramedReadRequest, FramedReadResponse, Freshness, KeyUse, LookUpKeysRequest,
    LookUpKeysResponse, ReadRequest,
};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Committee, Digest, MemberId};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_util::codec::Framed;

use super::{assert_nodes_serve, connect_tls};
use crate::support::{TestCluster, generate_lines};

const CANCELLED: i32 = 1;

async fn open_connection(
    cluster: &TestCluster,
    member_id: MemberId,
) -> Framed<impl AsyncRead + AsyncWrite + Unpin + use<>, MessageCodec<FramedReadResponse>> {
    let node = &cluster.get_genesis().nodes[0];
    let key = read_key_file(cluster.get_directory().get_member_key_file(member_id)).unwrap();
    let stream = connect_tls(&node.client_address, &key, node.host_key, FRAMED_READ_PROTOCOL).await;
    let mut frames = Framed::new(stream, MessageCodec::new(1 << 20));
    assert_eq!(frames.next().await.unwrap().unwrap(), FramedReadResponse::default());
    frames
}

/// Reads from a checkpoint of `known_size`, for which the node waits.
fn build_read(request_id: u32, known_size: u64) -> FramedReadRequest {
    let freshness = Some(Freshness { known_size, min_size: 0, wait_ms: 10_000 });
    let read = ReadRequest {
        freshness,
        from_position: 1,
        max_count: 9,
        use_known_size: true,
        ..Default::default()
    };
    FramedReadRequest { request_id, query: Some(Query::Read(read)) }
}

#[tokio::test]
async fn a_waiting_read_delays_no_other_and_ends_when_it_is_cancelled() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "first\nsecond\nthird").await;
    let mut frames = open_connection(&cluster, MemberId(0)).await;
    frames.send(build_read(1, u64::MAX)).await.unwrap();
    frames.send(build_read(2, 2)).await.unwrap();
    let response = frames.next().await.unwrap().unwrap();
    let (2, Some(Answer::Read(page))) = (response.request_id, &response.answer) else {
        panic!("{response:?}");
    };
    assert_eq!((page.leaves.len(), &page.prefix, page.range_proof.len()), (1, &None, 32));

    for request_id in [2, 1] {
        frames.send(FramedReadRequest { request_id, query: None }).await.unwrap();
    }
    let response = frames.next().await.unwrap().unwrap();
    assert_eq!((response.request_id, response.status_code), (1, CANCELLED));
}

#[tokio::test]
async fn a_repeated_id_or_too_many_open_requests_close_the_connection() {
    let mut cluster = TestCluster::start(4).await;
    for request_ids in [vec![7, 7], (0..=MAX_PIPELINED_READS as u32).collect()] {
        let mut frames = open_connection(&cluster, MemberId(0)).await;
        for request_id in request_ids {
            frames.send(build_read(request_id, u64::MAX)).await.unwrap();
        }
        assert!(frames.next().await.is_none_or(|frame| frame.is_err()));
    }
    assert_nodes_serve(&mut cluster).await;
}

#[tokio::test]
async fn a_page_without_entries_marks_only_those_that_the_caller_may_see() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "of member 0").await;
    cluster.append_lines(1, "of member 1").await;
    let lines = cluster.invoke_as_auditor("read --min-size 2").read_json().await;
    let [own_hash, other_hash] = [0, 1].map(|index| {
        let hash: Digest = serde_json::from_value(lines[index]["leaf_hash"].clone()).unwrap();
        encode_hashes(&[hash])
    });
    let freshness = Some(Freshness { known_size: 0, min_size: 2, wait_ms: 10_000 });
    let read = ReadRequest { freshness, max_count: 2, omits_entries: true, ..Default::default() };
    let mut frames = open_connection(&cluster, MemberId(0)).await;
    frames.send(FramedReadRequest { request_id: 1, query: Some(Query::Read(read)) }).await.unwrap();
    let response = frames.next().await.unwrap().unwrap();
    let Some(Answer::Read(page)) = response.answer else { panic!("{response:?}") };
    let contents = Vec::from_iter(page.leaves.into_iter().map(|leaf| leaf.content.unwrap()));
    assert_eq!(contents, [Content::OmittedEntryHash(own_hash), Content::LeafHash(other_hash)]);
}

#[tokio::test]
async fn the_reads_of_large_entries_from_memory_do_not_starve_another_member() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, &generate_lines(60_000, 8)).await;
    let freshness = Some(Freshness { known_size: 8, min_size: 0, wait_ms: 10_000 });
    let read = ReadRequest { freshness, max_count: 8, omits_entries: true, ..Default::default() };
    assert_flood_starves_no_other_member(&cluster, Query::Read(read)).await;
}

fn build_lookup(cluster: &TestCluster, key_digests: Vec<u8>) -> LookUpKeysRequest {
    let genesis = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    LookUpKeysRequest {
        genesis_digest: encode_hashes(&[genesis.genesis_block().digest]),
        key_digests: key_digests.into(),
        min_size: 1,
        wait_ms: 10_000,
    }
}

#[tokio::test]
async fn the_key_lookups_of_one_member_do_not_starve_another() {
    let cluster = TestCluster::start(4).await;
    cluster.append_lines(0, "entry").await;
    let lookup = build_lookup(&cluster, vec![7; 512 * 16]);
    assert_flood_starves_no_other_member(&cluster, Query::LookUpKeys(lookup)).await;
}

#[tokio::test]
async fn a_key_lookup_needs_the_current_epoch() {
    let cluster = TestCluster::start(4).await;
    let append = cluster.invoke_as_member(0, "append --idempotency-key used -");
    append.with_input("payment").run().await.expect_exit_code(0);
    let digests = ["new", "used"].map(|key| KeyDigest::compute(MemberId(0), key).0);
    let lookup = build_lookup(&cluster, digests.concat());
    let mut frames = open_connection(&cluster, MemberId(0)).await;
    let mut send_lookup = async |lookup| {
        let query = Some(Query::LookUpKeys(lookup));
        frames.send(FramedReadRequest { request_id: 1, query }).await.unwrap();
        frames.next().await.unwrap().unwrap().into_result()
    };
    let last_uses = vec![KeyUse { key_index: 1, position: 0 }];
    let expected = LookUpKeysResponse { size: 1, last_uses, ..Default::default() };
    assert_eq!(send_lookup(lookup.clone()).await.unwrap(), Answer::LookUpKeys(expected));
    let outdated = LookUpKeysRequest { genesis_digest: vec![0; 32].into(), ..lookup.clone() };
    let expected = LookUpKeysResponse { other_epoch: Some(0), ..Default::default() };
    assert_eq!(send_lookup(outdated).await.unwrap(), Answer::LookUpKeys(expected));
}

/// It counts the busy member's responses during each `query` of another, so it does not depend on the machine's speed.
async fn assert_flood_starves_no_other_member(cluster: &TestCluster, query: Query) {
    const CONNECTION_COUNT: usize = 64;
    const OPEN_REQUEST_COUNT: u32 = 64;
    let build_request = |request_id| FramedReadRequest { request_id, query: Some(query.clone()) };
    let mut other_frames = open_connection(cluster, MemberId(1)).await;
    let connections = (0..CONNECTION_COUNT).map(|_| open_connection(cluster, MemberId(0)));
    let response_count = Cell::new(0);
    let run_busy_member =
        join_all(join_all(connections).await.into_iter().map(async |mut frames| {
            for request_id in 0..OPEN_REQUEST_COUNT {
                frames.send(build_request(request_id)).await.unwrap();
            }
            loop {
                let response = frames.next().await.unwrap().unwrap();
                assert!(response.answer.is_some(), "{response:?}");
                response_count.set(response_count.get() + 1);
                frames.send(build_request(response.request_id)).await.unwrap();
            }
        }));
    let open_count = CONNECTION_COUNT * OPEN_REQUEST_COUNT as usize;
    let count_overtaking_responses = async {
        let mut counts = Vec::new();
        while response_count.get() < 4 * open_count {
            let start_count = response_count.get();
            other_frames.send(build_request(1)).await.unwrap();
            assert!(other_frames.next().await.unwrap().unwrap().answer.is_some());
            counts.extend((start_count > 0).then(|| response_count.get() - start_count));
        }
        counts
    };
    let mut counts = tokio::select! {
        _ = run_busy_member => unreachable!(),
        counts = count_overtaking_responses => counts,
    };
    counts.sort_unstable();
    let median_count = counts[counts.len() / 2];
    assert!(median_count < open_count / 8, "{median_count} responses overtook the median read");
}
