//! What keeps the entries of a list under their keys.

use std::time::Duration;

use bytes::Bytes;
use nuvale_client::{KeyComparison, Position};
use nuvale_types::{Configuration, FormatVersion};

use crate::keyed_requests::*;
use crate::mock::{Behavior, KEYED_VERSIONS, MockCluster};

#[tokio::test]
async fn a_comparison_appends_nothing_under_an_unused_key() {
    for version in KEYED_VERSIONS {
        let mock = MockCluster::start_with_version(version, 4).await;
        let payloads = [(3, PAYLOAD), (9, PAYLOAD), (0, b"other"), (2, PAYLOAD)];
        let originals = payloads.map(|(key, payload)| encode_entry(&mock, key, payload));
        mock.lock_ledger().commit_keyed_entries(&originals);
        mock.lock_ledger().page_length = 1;
        let entries = [0, 1, 2, 3].map(|key| (build_envelope(key), Bytes::from(PAYLOAD)));
        let client = build_client(&mock, LONG_TIMEOUT);
        let different = KeyComparison::Different { position: Position(2) };
        assert_eq!(
            client.compare_keyed_entries(&entries).await.unwrap(),
            [different, KeyComparison::Unused, KeyComparison::Equal, KeyComparison::Equal]
        );
        assert!((0..4).all(|node_index| mock.get_submission_count(node_index) == 0));
    }
}

#[tokio::test]
async fn a_list_continues_if_the_activation_falls_into_the_comparison_of_a_repeat() {
    let mock = start_version_2().await;
    commit_keys(&mock, 0..1);
    mock.set_all_behaviors(&Behavior::HidePositionsWithDelay(vec![], Duration::from_secs(2)));
    let client = build_client(&mock, LONG_TIMEOUT);
    let writer = client.open_key_list_writer().await.unwrap();
    let repeat = writer.append_when_ready(&build_envelope(0), PAYLOAD).await;
    let new_entry = writer.append_when_ready(&build_envelope(1), PAYLOAD).await;
    while list_read_sequences(&mock).is_empty() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    let configuration = Configuration { format_version: FormatVersion::V3, ..mock.genesis.clone() };
    mock.lock_ledger().change_configuration(configuration);
    client.refresh_epochs().await.unwrap();
    assert!(repeat.await.unwrap().is_repeat);
    assert!(!new_entry.await.unwrap().is_repeat);
}
