//! Nodes that have not committed the epoch that adds the client's key.

use std::sync::Arc;
use std::time::Duration;

use nuvale_client::{Client, ClientOptions, Error};
use nuvale_types::fixtures::derive_member_key;
use nuvale_types::{MemberId, NodeId, Position};

use crate::mock::{Behavior, MockCluster};

#[tokio::test]
async fn outdated_nodes_cannot_refuse_a_new_key() {
    let (mock, key) = (MockCluster::start().await, derive_member_key(MemberId(9)));
    let prefix = Arc::new(parking_lot::Mutex::new(mock.lock_ledger().clone()));
    let mut configuration = mock.genesis.clone();
    configuration.members[0].key = key.public_key();
    mock.lock_ledger().change_configuration(configuration);
    (0..2).for_each(|index| mock.set_behavior(index, Behavior::AwaitCommit(prefix.clone())));
    let read_checkpoint = async |pinned_node, timeout_s| {
        let timeout = Duration::from_secs(timeout_s);
        let options = ClientOptions { pinned_node, timeout, ..Default::default() };
        Client::new(mock.cluster.clone(), key.clone(), options).read(Position(0), 0, 0).await
    };
    read_checkpoint(None, 60).await.unwrap();
    let error = read_checkpoint(Some(NodeId(0)), 1).await.unwrap_err();
    assert!(matches!(error, Error::Timeout { .. }), "{error:?}");

    mock.lock_ledger().change_configuration(mock.genesis.clone());
    let error = read_checkpoint(Some(NodeId(0)), 60).await.unwrap_err();
    assert!(matches!(error, Error::Refused { .. }), "{error:?}");
}

#[tokio::test]
async fn the_refusal_of_removed_nodes_does_not_cancel_the_search_for_epochs() {
    let (mock, key) = (MockCluster::start().await, derive_member_key(MemberId(9)));
    let prefix = Arc::new(parking_lot::Mutex::new(mock.lock_ledger().clone()));
    let mut configuration = mock.genesis.clone();
    configuration.members[0].key = key.public_key();
    // The mock sends one epoch proof per request.
    for max_entry_bytes in 2000..2010 {
        configuration.limits.max_entry_bytes = max_entry_bytes;
        mock.lock_ledger().change_configuration(configuration.clone());
    }
    let mut listeners = Vec::new();
    for index in 0..3 {
        mock.set_behavior(index, Behavior::AwaitCommit(prefix.clone()));
        let listener = listeners.push_mut(std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        configuration.nodes[index].client_address = listener.local_addr().unwrap().to_string();
    }
    mock.lock_ledger().change_configuration(configuration);
    let options = ClientOptions { timeout: Duration::from_secs(60), ..Default::default() };
    Client::new(mock.cluster.clone(), key, options).read(Position(0), 0, 0).await.unwrap();
}
