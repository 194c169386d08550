//! This node's identity and its view of the committee. The committer publishes each new epoch.

use std::sync::Arc;

use nuvale_types::{Committee, Epoch, EpochChain, NodeId, NodeIdentity, PublicKey};
use tokio::sync::watch;

/// C9: the committee that the newest configuration change has replaced. Its nodes may be the only
/// holders of the epoch's end. A recovery plan carries that end itself, and its lost nodes must not run.
pub fn find_outgoing_committee(epochs: &EpochChain) -> Option<&Arc<Committee>> {
    let epoch = Epoch(epochs.current().epoch().0.checked_sub(1)?);
    // A skipped epoch has the nodes of the last known one.
    let outgoing = epochs.iter_committees().rev().nth(1);
    outgoing.filter(|_| epochs.find_recovery_proof(epoch).is_none())
}

#[derive(Clone)]
pub struct Membership {
    pub node_id: NodeId,
    host_key: PublicKey,
    enclave_key: PublicKey,
    committee: watch::Receiver<Arc<Committee>>,
    /// All that epoch proofs have shown, which the readable ledger may not have reached.
    known_epochs: (watch::Sender<EpochChain>, watch::Receiver<EpochChain>),
}

impl Membership {
    /// `committee` follows the readable ledger's epoch.
    pub fn new(
        node_id: NodeId,
        host_key: PublicKey,
        enclave_key: PublicKey,
        committee: watch::Receiver<Arc<Committee>>,
        known_epochs: EpochChain,
    ) -> Self {
        Self {
            node_id,
            host_key,
            enclave_key,
            committee,
            known_epochs: watch::channel(known_epochs),
        }
    }

    /// The committee of the readable ledger's epoch.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.committee.borrow().clone()
    }

    /// The committee that tells which peers exist and where they are.
    pub fn get_newest_committee(&self) -> Arc<Committee> {
        std::cmp::max_by_key(
            self.known_epochs.1.borrow().current().clone(),
            self.get_committee(),
            |committee| committee.epoch(),
        )
    }

    /// The nodes of the newest committee. Until the readable ledger has reached its epoch, also the
    /// nodes that it has removed (C9).
    pub fn list_linked_nodes(&self) -> Vec<NodeIdentity> {
        let (logged, known) = (self.get_committee(), self.known_epochs.1.borrow());
        if logged.epoch() >= known.current().epoch() {
            return logged.configuration().iter_all_nodes().cloned().collect();
        }
        let removed = (find_outgoing_committee(&known).into_iter())
            .flat_map(|outgoing| outgoing.configuration().iter_all_nodes())
            .filter(|node| known.current().find_node(node.id).is_none());
        known.current().configuration().iter_all_nodes().chain(removed).cloned().collect()
    }

    /// The longer of `logged` and the chain that epoch proofs have shown.
    pub fn select_newest_epochs(&self, logged: &EpochChain) -> EpochChain {
        std::cmp::max_by_key(logged, &self.known_epochs.1.borrow(), |it| it.current().epoch())
            .clone()
    }

    pub fn publish_known_epochs(&self, epochs: &EpochChain) {
        self.known_epochs.0.send_if_modified(|known| {
            let is_newer = epochs.current().epoch() > known.current().epoch();
            if is_newer {
                known.clone_from(epochs);
            }
            is_newer
        });
    }

    /// Completes when either committee has changed since the previous call.
    pub async fn wait_for_epoch_change(&mut self) {
        tokio::select! {
            biased;
            Ok(()) = self.committee.changed() => {}
            _ = self.known_epochs.1.changed() => {}
        }
    }

    /// Whether the readable ledger's epoch has removed this node or replaced its keys.
    pub fn is_retired(&self) -> bool {
        !self.is_listed_in(&self.committee.borrow())
    }

    pub fn is_listed_in(&self, committee: &Committee) -> bool {
        committee.find_node(self.node_id).is_some_and(|node| {
            (node.host_key, node.enclave_key) == (self.host_key, self.enclave_key)
        })
    }
}
