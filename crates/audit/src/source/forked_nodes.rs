//! Finds the nodes that prove a fork. The proof is a finding, whatever those nodes send afterward.

use std::cmp::Reverse;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use nuvale_client::{Client, ClientOptions, Cluster, Error, Signer};
use nuvale_types::{Epoch, EpochChain, NodeId, Position, VerifiedCertificate};

use crate::{Finding, FindingKind, NodeSource};

/// A node with a certificate that is valid under its own `epochs`.
#[derive(Clone)]
pub(super) struct ForkSide {
    pub node_id: NodeId,
    pub epochs: EpochChain,
    pub certificate: VerifiedCertificate,
}

impl ForkSide {
    /// C6: whether a recovery of `known_epochs` is signed as possibly dropping the certificate. Every node of
    /// the dropped branch has such a certificate, so it proves no fork.
    fn may_be_dropped(&self, known_epochs: &EpochChain) -> bool {
        let (header, size) = (&self.certificate.header, self.certificate.checkpoint().size);
        known_epochs.iter_unproved_tails().any(|(epoch, position): (Epoch, u64)| {
            let [own_start, known_start] = [&self.epochs, known_epochs]
                .map(|epochs| epochs.get_committee(epoch.next()).ok().map(|it| it.genesis_block()));
            epoch <= header.epoch
                && own_start != known_start
                && (size > position || header.is_recovery())
        })
    }

    /// For a side that contradicts the end of one of `known_epochs`.
    pub fn build_finding(&self, known_epochs: &EpochChain) -> Option<Finding> {
        let (epoch, size) = (self.certificate.header.epoch, self.certificate.checkpoint().size);
        let known_size = known_epochs.find_end_bound(epoch).map_or(size, |end| end.size);
        let kind = match self.epochs.find_unproved_tail(epoch) {
            Some(_) => FindingKind::LostTail,
            None => FindingKind::Fork,
        };
        let description = format!(
            "node {} has a valid certificate of size {size} that contradicts the known end of epoch {epoch}",
            self.node_id
        );
        let position = size.min(known_size).saturating_sub(1);
        (!self.may_be_dropped(known_epochs)).then(|| Finding::new(kind, position, description))
    }
}

/// Asks the pinned node, or else the voters until a quorum proves no fork.
pub(super) async fn find_conflicting_node(
    epochs: &EpochChain,
    auditor_key: &Signer,
    options: &ClientOptions,
) -> Option<ForkSide> {
    epochs.proofs().first()?;
    let cluster = Cluster::from_epochs(epochs.clone());
    let (client, committee) =
        (&Client::new(cluster, auditor_key.clone(), options.clone()), epochs.current());
    let node_ids = match options.pinned_node {
        Some(node_id) => vec![node_id],
        None => committee.configuration().nodes.iter().map(|node| node.id).collect(),
    };
    let send_request = async |node_id| {
        let conflict = client.find_conflicting_epochs(node_id).await?;
        let side = conflict.map(|(epochs, certificate)| ForkSide { node_id, epochs, certificate });
        Ok::<_, Error>(
            side.filter(|it| options.pinned_node.is_some() || !it.may_be_dropped(epochs)),
        )
    };
    let mut requests: FuturesUnordered<_> = node_ids.into_iter().map(send_request).collect();
    let mut agreeing_count = 0;
    while agreeing_count < committee.quorums().quorum {
        match requests.next().await? {
            Ok(Some(side)) => return Some(side),
            result => agreeing_count += usize::from(result.is_ok()),
        }
    }
    None
}

/// Two voters whose certificates prove different ledgers, of which none may have the quorum that an audit of
/// the cluster needs.
pub struct ForkedNodes([ForkSide; 2]);

impl ForkedNodes {
    /// One source for each side.
    pub async fn connect_nodes(
        self,
        auditor_key: &Signer,
        options: &ClientOptions,
    ) -> Vec<NodeSource> {
        let [higher, lower] = &self.0;
        let size = lower.certificate.checkpoint().size;
        let description = format!(
            "valid certificates of node {} and node {} prove different roots at size {size}",
            higher.node_id, lower.node_id
        );
        let finding = Finding::new(FindingKind::Fork, size.saturating_sub(1), description);
        let connect_side =
            |side| NodeSource::connect_to_side(side, Some(finding.clone()), auditor_key, options);
        join_all(self.0.map(connect_side)).await
    }
}

/// Searches until it finds a fork, because the nodes of one side may be unreachable at first. Each search follows a
/// pause of half the timeout of `options`.
pub async fn wait_for_forked_nodes(
    epochs: &EpochChain,
    auditor_key: &Signer,
    options: ClientOptions,
) -> ForkedNodes {
    loop {
        tokio::time::sleep(options.timeout / 2).await;
        if let Some(nodes) = find_forked_nodes(epochs, auditor_key, options.clone()).await {
            return nodes;
        }
    }
}

/// Takes at most twice the timeout of `options`.
pub async fn find_forked_nodes(
    epochs: &EpochChain,
    auditor_key: &Signer,
    options: ClientOptions,
) -> Option<ForkedNodes> {
    let fetch_side = async |node_id| {
        let options = ClientOptions { pinned_node: Some(node_id), ..options.clone() };
        let client =
            Client::new(Cluster::from_epochs(epochs.clone()), auditor_key.clone(), options);
        let certificate = client.read(Position(0), 0, 0).await.ok()?.certificate;
        let epochs = EpochChain::clone(&client.cluster().get_epochs());
        Some((ForkSide { node_id, epochs, certificate }, client))
    };
    let voters = epochs.current().configuration().nodes.iter();
    let answers = join_all(voters.map(|node| fetch_side(node.id))).await;
    let is_dropped = |side: &ForkSide| {
        answers.iter().flatten().any(|other| side.may_be_dropped(&other.0.epochs))
    };
    let mut sides = Vec::from_iter(answers.iter().flatten().filter(|it| !is_dropped(&it.0)));
    sides.sort_by_key(|(side, _)| Reverse(side.certificate.checkpoint().size));
    // The `max_faulty` highest nodes may withhold their proofs.
    let mut comparisons = FuturesUnordered::new();
    for (index, (higher, client)) in
        sides.iter().enumerate().take(epochs.current().quorums().max_faulty + 1)
    {
        for (lower, _) in &sides[index + 1..] {
            comparisons.push(async move {
                let [old, new] = [lower, higher].map(|side| side.certificate.checkpoint());
                let result = client.get_consistency_proof(old, new).await;
                matches!(result, Err(Error::Fork(_)))
                    .then(|| ForkedNodes([higher.clone(), lower.clone()]))
            });
        }
    }
    while let Some(result) = comparisons.next().await {
        if result.is_some() {
            return result;
        }
    }
    None
}
