//! Finds the sides of a fork, of which none may have the quorum that an audit of the cluster needs.

use futures::future::join_all;
use nuvale_client::{Client, ClientOptions, Cluster, Error, Signer};
use nuvale_types::{EpochChain, NodeId, Position};

/// Two voters whose certificates prove different ledgers. Takes at most twice the timeout of `options`.
pub async fn find_forked_nodes(
    epochs: &EpochChain,
    auditor_key: &Signer,
    options: ClientOptions,
) -> Option<[NodeId; 2]> {
    let fetch_checkpoint = async |node_id| {
        let options = ClientOptions { pinned_node: Some(node_id), ..options.clone() };
        let client =
            Client::new(Cluster::from_epochs(epochs.clone()), auditor_key.clone(), options);
        let page = client.read(Position(0), 0, 0).await.ok()?;
        Some((node_id, page.certificate.checkpoint(), client))
    };
    let voters = epochs.current().configuration().nodes.iter();
    let answers = join_all(voters.map(|node| fetch_checkpoint(node.id))).await;
    let (highest_id, highest, client) = answers.iter().flatten().max_by_key(|it| it.1.size)?;
    let comparisons = answers.iter().flatten().map(async |(node_id, checkpoint, _)| {
        let proof = client.get_consistency_proof(*checkpoint, *highest).await;
        matches!(proof, Err(Error::Fork(_))).then_some([*highest_id, *node_id])
    });
    join_all(comparisons).await.into_iter().flatten().next()
}
