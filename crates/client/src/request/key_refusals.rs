//! An honest node refuses a key that an epoch has added while the node was cut off. Only a quorum's refusal is final.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_types::NodeId;

use crate::{Client, Error, NodeError};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    pub(crate) fn has_host_key(&self) -> bool {
        let (committee, key) = (self.cluster().get_committee(), &self.0.public_key);
        committee.is_key_listed(key) && committee.find_role(key).is_none()
    }

    /// Whether a node of an earlier epoch may not know the key. Every node refuses most requests of a host key.
    pub(crate) fn may_key_be_new(&self) -> bool {
        if self.has_host_key() {
            return false;
        }
        let epochs = self.cluster().get_epochs();
        !epochs.is_complete()
            || epochs
                .iter_committees()
                .any(|committee| !committee.is_key_listed(&self.0.public_key))
    }

    /// Whether `error` of a request is the result of [`Client::wait_for_key_refusal`], and so not one node's claim.
    /// [`Client::may_key_be_new`] must have held before that request.
    pub(crate) fn is_confirmed_key_refusal(&self, error: &Error) -> bool {
        matches!(error, Error::Refused { detail, .. } if NodeError::Refused(detail.clone()).is_key_refusal())
            && self.may_key_be_new()
    }

    /// Completes only if a quorum of the newest known epoch refuses the key.
    pub(crate) async fn wait_for_key_refusal(&self) -> Error {
        loop {
            let committee = self.cluster().get_committee();
            let voters = committee.configuration().nodes.iter();
            let refusals: FuturesUnordered<_> =
                voters.map(|voter| self.wait_for_node_refusal(voter.id)).collect();
            let last_refusal = refusals.skip(committee.quorums().quorum - 1).next().await;
            // Those nodes may have been removed, and a refusal arrives sooner than the others' epoch proofs.
            Box::pin(self.fetch_epochs_from_reachable_nodes()).await;
            if self.cluster().get_committee().epoch() == committee.epoch() {
                return last_refusal.expect("the voters include a quorum");
            }
        }
    }

    async fn wait_for_node_refusal(&self, node_id: NodeId) -> Error {
        loop {
            if let Ok(node) = self.get_node(node_id)
                && let Some(error) =
                    node.fetch_epochs().await.err().filter(NodeError::is_key_refusal)
            {
                return Error::Refused { node_id, detail: error.to_string() };
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
