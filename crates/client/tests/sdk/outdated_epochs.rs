//! A client knows only an epoch that has ended, and more of its voters are faulty than that epoch tolerates.

use std::sync::Arc;
use std::time::Duration;

use nuvale_client::{Client, ClientOptions, Envelope, MemberId, NodeId, Position, TimeRange};
use nuvale_types::encoding::decode;
use nuvale_types::fixtures::{build_configuration, derive_host_key};
use nuvale_types::{CommitProof, Configuration, Digest, FormatVersion};

use crate::mock::{Behavior, KEYED_VERSIONS, MockCluster, STREAM};

fn build_envelope(key: &str) -> Envelope {
    Envelope { recipients: vec![MemberId(0)], idempotency_key: Some(key.into()), reference: None }
}

fn build_client(mock: &MockCluster) -> Client {
    let (preferred_node, timeout) = (Some(NodeId(0)), Duration::from_secs(60));
    mock.build_client_with(ClientOptions { preferred_node, timeout, ..Default::default() })
}

/// Commits the keys "a" and "b", and raises `max_faulty` from 1 to 2. Nodes 0 and 1 then stay in epoch 0 and lie.
async fn start_with_raised_max_faulty(version: FormatVersion) -> MockCluster {
    start_with_change(version, 7, 1, |configuration| configuration.max_faulty = 2).await
}

/// The first `max_faulty + 1` nodes stay in epoch 0 and lie.
async fn start_with_change(
    format_version: FormatVersion,
    node_count: u16,
    max_faulty: u16,
    edit: fn(&mut Configuration),
) -> MockCluster {
    let mock = MockCluster::start_from(Configuration {
        format_version,
        max_faulty,
        ..build_configuration(node_count, 2)
    })
    .await;
    for key in ["a", "b"] {
        let format = mock.cluster.get_envelope_format();
        let stored = format.encode_entry(&build_envelope(key), b"payment").unwrap();
        mock.lock_ledger().commit_keyed_entries(&[stored]);
    }
    // The liars have a recent certificate.
    mock.lock_ledger().commit_recent_block();
    let behavior = Behavior::ServeWithOmissions(Arc::new(mock.lock_ledger().clone().into()));
    let mut configuration = mock.genesis.clone();
    edit(&mut configuration);
    mock.lock_ledger().change_configuration(configuration);
    (0..=max_faulty.into()).for_each(|node_index| mock.set_behavior(node_index, behavior.clone()));
    mock
}

#[tokio::test]
async fn voters_of_an_ended_epoch_cannot_hide_a_key() {
    for version in KEYED_VERSIONS {
        let mock = start_with_raised_max_faulty(version).await;
        let writer = build_client(&mock).open_keyed_writer().await.unwrap();
        let repeat = writer.append(&build_envelope("a"), b"payment").await.unwrap();
        assert_eq!((repeat.is_repeat, repeat.entry.position), (true, Position(0)));
    }
}

#[tokio::test]
async fn voters_of_an_ended_epoch_cannot_omit_an_entry_of_a_followed_inbox() {
    let mock = start_with_raised_max_faulty(FormatVersion::LATEST).await;
    let mut reader =
        build_client(&mock).follow_inbox(MemberId(0), Position(0), TimeRange::default());
    assert_eq!(reader.next_page(9).await.unwrap()[0].position, Position(0));
}

/// The thief of node 0's retired key sends the page, and two faulty voters confirm it. The other seven are a quorum.
#[tokio::test]
async fn a_retired_host_key_counts_for_no_page_of_the_current_voter() {
    let replace_key = |configuration: &mut Configuration| {
        configuration.nodes[0].host_key = derive_host_key(NodeId(99)).public_key();
    };
    let mock = start_with_change(FormatVersion::LATEST, 10, 2, replace_key).await;
    let mut reader =
        build_client(&mock).follow_inbox(MemberId(0), Position(0), TimeRange::default());
    assert_eq!(reader.next_page(9).await.unwrap()[0].position, Position(0));
}

#[tokio::test]
async fn voters_of_an_ended_epoch_cannot_replace_an_entry_with_its_hash() {
    let mock = start_with_raised_max_faulty(FormatVersion::LATEST).await;
    let page = build_client(&mock).read(Position(0), 1, 0).await.unwrap();
    assert!(page.leaves[0].entry.is_some());
}

#[tokio::test]
async fn voters_of_an_ended_epoch_cannot_state_a_block_time() {
    let mock = start_with_raised_max_faulty(FormatVersion::LATEST).await;
    let times = build_client(&mock).get_block_times(&[Position(0)]).await.unwrap();
    assert_eq!(times[0].get_timestamp_ms(), 0);
}

#[tokio::test]
async fn a_keyed_writer_finds_voters_that_have_moved() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 7).await;
        let mut configuration = mock.genesis.clone();
        for node_index in 2..7 {
            configuration.nodes[node_index].client_address = mock.add_listener(node_index).await;
        }
        mock.lock_ledger().change_configuration(configuration);
        mock.close_genesis_listeners(2..7).await;
        let writer = build_client(&mock).open_keyed_writer().await.unwrap();
        assert!(!writer.append(&build_envelope("a"), b"payment").await.unwrap().is_repeat);
    }
}

#[tokio::test]
async fn without_a_quorum_only_a_committed_nonce_confirms_the_epoch() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &["entry".into()]);
    mock.close_genesis_listeners(2..4).await;
    // Its certificate has the time of the client's clock.
    let proof = mock.lock_ledger().commit_nonce(Digest::ZERO);
    for behavior in [Behavior::Honest, Behavior::ReplayCommitProof(proof)] {
        mock.set_all_behaviors(&behavior);
        let options = ClientOptions { timeout: Duration::from_secs(1), ..Default::default() };
        mock.build_client_with(options).get_block_times(&[Position(0)]).await.unwrap_err();
    }
    mock.set_all_behaviors(&Behavior::CommitOnRequest);
    build_client(&mock).get_block_times(&[Position(0)]).await.unwrap();
}

#[tokio::test]
async fn a_commit_proof_covers_no_nonce_that_its_certificate_lacks() {
    let mock = MockCluster::start().await;
    let nonce = Digest([1; 32]);
    let [old, new] = [Digest::ZERO, nonce]
        .map(|nonce| decode::<CommitProof>(&mock.lock_ledger().commit_nonce(nonce)).unwrap());
    assert!(new.covers_nonce(nonce));
    let edits: [fn(&mut CommitProof, &CommitProof); 5] = [
        |proof, new| proof.nonces.clone_from(&new.nonces),
        |proof, new| proof.record = new.record,
        |proof, new| proof.block.batch_digests.clone_from(&new.block.batch_digests),
        |proof, new| proof.block.header = new.block.header,
        |proof, new| proof.later_headers.clone_from(&new.later_headers),
    ];
    let mut forged = old;
    for edit in edits {
        edit(&mut forged, &new);
        assert!(!forged.covers_nonce(nonce));
    }
}
