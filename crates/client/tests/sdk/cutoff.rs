//! Cutoff proofs from lying nodes, and forged ones.

use std::time::{Duration, UNIX_EPOCH};

use nuvale_client::{
    CutoffTracker, Error, FileVerifier, Line, NodeId, format_self_contained_line, verify_cutoff,
};
use nuvale_types::fixtures::{derive_enclave_key, derive_host_key};
use nuvale_types::{
    BlockTime, Checkpoint, Cutoff, CutoffProof, Digest, Epoch, EpochChain, NodeSignature,
    SigningKey,
};
use serde_json::{Value, json};

use crate::keyed_requests::{LONG_TIMEOUT, build_client};
use crate::mock::{Behavior, MockCluster, STREAM, build_payloads};

fn sign_cutoff(
    epochs: &EpochChain,
    (time_ms, size): (u64, u64),
    node_ids: &[u16],
    derive_key: fn(NodeId) -> SigningKey,
) -> Value {
    let checkpoint = Checkpoint { size, root: Digest::ZERO };
    let cutoff = Cutoff { time: BlockTime::from_timestamp_ms(time_ms), checkpoint };
    let message = cutoff.encode_signed_bytes(epochs.get_committee(Epoch(0)).unwrap());
    let sign = |node_id| NodeSignature { node_id, signature: derive_key(node_id).sign(&message) };
    let signatures = node_ids.iter().copied().map(NodeId).map(sign).collect();
    json!(CutoffProof { cutoff, epoch: Epoch(0), signatures })
}

fn is_valid(epochs: &EpochChain, proof: &Value) -> bool {
    verify_cutoff(&mut epochs.clone(), proof.to_string().as_bytes()).is_ok()
}

#[tokio::test]
async fn a_lying_node_changes_no_cutoff_in_any_epoch() {
    let mock = MockCluster::start().await;
    let genesis = mock.cluster.get_epochs();
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 3));
    for node_index in 0..4 {
        mock.set_all_behaviors(&Behavior::Honest);
        mock.set_behavior(node_index, Behavior::Corrupt);
        let (client, mut line) = (mock.build_client(), Vec::new());
        let proof = client.prove_cutoff(UNIX_EPOCH + Duration::from_micros(1)).await.unwrap();
        assert_eq!(proof.cutoff.checkpoint.size, mock.lock_ledger().get_size());
        assert_eq!(
            (proof.epoch, proof.cutoff.time.get_timestamp_ms()),
            (Epoch(node_index as u64), 1)
        );
        format_self_contained_line(&mut line, &proof, &client.cluster().get_epochs()).unwrap();
        assert_eq!(verify_cutoff(&mut EpochChain::clone(&genesis), &line).unwrap(), proof);
        mock.lock_ledger().change_configuration(mock.genesis.clone());
    }
    let result = mock.build_client().prove_cutoff(UNIX_EPOCH + Duration::from_secs(1 << 36)).await;
    assert!(matches!(result, Err(Error::FutureCutoff(_))));
}

#[tokio::test]
async fn a_forged_or_truncated_cutoff_is_invalid() {
    let epochs = MockCluster::start().await.cluster.get_epochs();
    let sign = |node_ids, derive_key| sign_cutoff(&epochs, (1000, 5), node_ids, derive_key);
    let valid = sign(&[1, 2, 3], derive_host_key);
    assert!(is_valid(&epochs, &valid));
    // Hardware enclaves tolerate 2 malicious hosts of 4, and a recovery follows the loss of 2.
    for node_ids in [&[][..], &[1], &[1, 3], &[1, 1, 3], &[3, 2, 1], &[1, 3, 4], &[1, 2, 3, 9]] {
        assert!(!is_valid(&epochs, &sign(node_ids, derive_host_key)), "{node_ids:?}");
    }
    assert!(!is_valid(&epochs, &sign(&[1, 2, 3], derive_enclave_key)));
    let changes = [
        ("/cutoff", json!("1970-01-01T00:00:01.001Z")),
        ("/cutoff", json!("1970-01-01T00:00:01.0009Z")),
        ("/checkpoint/size", json!(4)),
        ("/checkpoint/root", json!(Digest([1; 32]))),
        ("/epoch", json!(1)),
        ("/signatures/0/node_id", json!(0)),
    ];
    for (pointer, value) in changes {
        let mut altered = valid.clone();
        *altered.pointer_mut(pointer).unwrap() = value;
        assert!(!is_valid(&epochs, &altered), "{altered}");
    }
    let mut extended = valid.clone();
    extended["position"] = json!(3);
    assert!(!is_valid(&epochs, &extended));
    let text = valid.to_string();
    for length in 0..text.len() {
        verify_cutoff(&mut EpochChain::clone(&epochs), &text.as_bytes()[..length]).unwrap_err();
    }
}

#[tokio::test]
async fn retired_keys_prove_no_cutoff_beyond_their_epoch() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().chain.timestamp_ms = 1000;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 3));
    mock.lock_ledger().change_configuration(mock.genesis.clone());
    let epochs = mock.lock_ledger().chain.state.epochs().clone();
    let results = [(1000, 3), (1001, 3), (1000, 4), (1000, 5)].map(|cutoff| {
        is_valid(&epochs, &sign_cutoff(&epochs, cutoff, &[0, 1, 2], derive_host_key))
    });
    assert_eq!(results, [true, false, false, false]);
}

#[tokio::test]
async fn valid_cutoffs_that_contradict_each_other_fail_a_verification() {
    let mut epochs = EpochChain::clone(&MockCluster::start().await.cluster.get_epochs());
    let cutoffs = [(20, 5), (20, 5), (30, 5), (20, 6), (20, 4), (10, 6), (40, 4), (10, 4), (40, 6)];
    let lines = cutoffs.map(|cutoff| {
        let content = sign_cutoff(&epochs, cutoff, &[0, 1, 2], derive_host_key).to_string().into();
        Line { number: 1, content }
    });
    let mut tracker = CutoffTracker::default();
    let verdicts = FileVerifier::default().verify_group(&mut epochs, &lines).into_iter();
    let results = Vec::from_iter(verdicts.map(|mut verdict| {
        tracker.record_verdict(&mut verdict, &epochs);
        verdict.result.is_ok()
    }));
    assert_eq!(results, [true, true, true, false, false, false, false, true, true]);
}

#[tokio::test]
async fn a_later_line_that_proves_the_end_of_an_epoch_invalidates_a_cutoff_of_its_retired_keys() {
    let mock = MockCluster::start().await;
    let mut epochs = EpochChain::clone(&mock.cluster.get_epochs());
    let forged = sign_cutoff(&epochs, (1000, 9), &[0, 1, 2], derive_host_key).to_string();
    mock.lock_ledger().change_configuration(mock.genesis.clone());
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("late", 1));
    let (client, mut line) = (mock.build_client(), Vec::new());
    let receipt = client.get_receipt(STREAM.stream_id, 0).await.unwrap().unwrap();
    format_self_contained_line(&mut line, &receipt, &client.cluster().get_epochs()).unwrap();
    let proof = verify_cutoff(&mut epochs, forged.as_bytes()).unwrap();
    let mut tracker = CutoffTracker::default();
    let results = [forged.into_bytes(), line.clone(), line].map(|content| {
        let lines = [Line { number: 1, content: content.into() }];
        let mut verdict = FileVerifier::default().verify_group(&mut epochs, &lines).remove(0);
        (tracker.record_verdict(&mut verdict, &epochs), verdict.result.is_ok())
    });
    assert_eq!(results, [(None, true), (None, false), (None, true)]);
    proof.includes(&receipt, &epochs).unwrap_err();
}

/// Node 0 signs in the first epoch. The quorum of the second needs it again, because node 3 never answers.
#[tokio::test]
async fn a_cutoff_asks_a_node_again_after_a_change_of_the_configuration() {
    let mock = MockCluster::start().await;
    mock.lock_ledger().commit_entries(STREAM, &build_payloads("entry", 3));
    (1..4).for_each(|node_index| mock.set_behavior(node_index, Behavior::Recovering));
    let client = build_client(&mock, LONG_TIMEOUT);
    let change_configuration = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        mock.lock_ledger().change_configuration(mock.genesis.clone());
        (1..3).for_each(|node_index| mock.set_behavior(node_index, Behavior::Honest));
    };
    let proof = client.prove_cutoff(UNIX_EPOCH + Duration::from_millis(1));
    let proof = tokio::time::timeout(Duration::from_secs(60), proof);
    assert_eq!(tokio::join!(proof, change_configuration).0.unwrap().unwrap().epoch, Epoch(1));
}
