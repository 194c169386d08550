//! P5: a listed pair of distant votes that is no proof names no node, and withholds no other proof.

use nuvale_client::read_key_file;
use nuvale_storage::StorageOptions;
use nuvale_testkit::local_cluster::StatePart;
use nuvale_types::{
    BlockId, Committee, Digest, Epoch, Evidence, EvidenceKind, Header, Height, NodeId,
    SignedStatement, Statement,
};

use crate::support::TestCluster;

/// Restarts the nodes of `host_ids` with the votes of `node_id` for `blocks` in their evidence directories.
async fn store_pair(
    cluster: &mut TestCluster,
    host_ids: &[NodeId],
    node_id: NodeId,
    blocks: [BlockId; 2],
) {
    let committee = Committee::from_genesis(cluster.get_genesis().clone()).unwrap();
    let key = read_key_file(cluster.get_directory().get_enclave_key_file(node_id)).unwrap();
    let [first, second] = blocks.map(Statement::Vote).map(|statement| {
        let signature = key.sign(&statement.encode_signed_bytes(committee.ledger_id(), Epoch(0)));
        SignedStatement { node_id, statement, signature }
    });
    let kind = EvidenceKind::ConflictingVotes;
    let pair = Evidence { node_id, kind, epoch: Epoch(0), first, second, headers: Vec::new() };
    let pair = pair.start_verification(&committee).unwrap().finish_stored().unwrap();
    cluster.stop_nodes(host_ids).await.unwrap();
    for &host_id in host_ids {
        let path = cluster.get_state_path(host_id, StatePart::Data);
        let storage =
            nuvale_storage::open(&path, committee.clone(), StorageOptions::default(), drop);
        assert!(storage.unwrap().evidence.insert(&pair).unwrap());
    }
    host_ids.iter().for_each(|host_id| cluster.start_node(*host_id).unwrap());
    cluster.append_lines(0, "an entry after the restart").await;
}

async fn append_block(cluster: &TestCluster) -> BlockId {
    let receipt = cluster.append_lines(0, "entry").await.remove(0);
    serde_json::from_value::<Header>(receipt["certificate"]["header"].clone()).unwrap().compute_id()
}

#[tokio::test]
async fn a_pair_that_is_no_proof_names_no_node_and_withholds_no_other_proof() {
    let mut cluster = TestCluster::start(4).await;
    let mut blocks = [append_block(&cluster).await, append_block(&cluster).await];
    while blocks[0].view != blocks[1].view {
        blocks = [blocks[1], append_block(&cluster).await];
    }
    store_pair(&mut cluster, &[NodeId(3)], NodeId(0), blocks).await;
    assert!(cluster.invoke_as_auditor("evidence").read_json().await.is_empty());
    let outcome = cluster.invoke_as_auditor("evidence --node 3 --timeout 10s").run().await;
    assert!(outcome.stdout.is_empty() && outcome.stderr.contains("is not printed"));

    // Every quorum lists this pair, and no node has its linking headers.
    let (node_ids, lower) = (cluster.list_nodes(), blocks[0]);
    let unreadable = [lower, BlockId { height: Height(1 << 30), ..lower }];
    store_pair(&mut cluster, &node_ids, NodeId(2), unreadable).await;
    let conflicting = [lower, BlockId { digest: Digest::ZERO, ..lower }];
    store_pair(&mut cluster, &node_ids, NodeId(3), conflicting).await;
    let outcome = cluster.invoke_as_auditor("evidence --timeout 10s").run().await;
    assert!(outcome.stderr.contains("is not printed"), "{}", outcome.stderr);
    let lines = outcome.expect_exit_code(3).parse_lines();
    assert_eq!(Vec::from_iter(lines.iter().map(|line| &line["node_id"])), [3]);
    cluster.verify_lines(&lines).await;
}
