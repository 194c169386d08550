//! Checks that a node's keys, genesis, counter and data belong together and to it.

use std::path::Path;

use nuvale_api::files::ClusterDirectory;
use nuvale_enclave::{Counter, Identity};
use nuvale_execution::Recovered;
use nuvale_storage::{LogReader, StorageError};
use nuvale_types::{Epoch, EpochChain, NodeId, NodeIdentity, PublicKey};

use crate::membership::find_outgoing_committee;

/// Files that do not belong together. A restart does not fix it.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct MismatchError(pub(crate) String);

/// Compares a node's files with the epochs that it knows.
#[derive(Clone, Copy)]
pub struct IdentityCheck<'a> {
    pub directory: &'a ClusterDirectory,
    pub node_id: NodeId,
    pub epochs: &'a EpochChain,
}

impl IdentityCheck<'_> {
    pub fn check_host_key(&self, key: PublicKey) -> Result<(), MismatchError> {
        self.check_key(&self.directory.get_host_key_file(self.node_id), key, |node| node.host_key)
    }

    /// The enclave has compared its counter with `identity` itself.
    pub fn check_enclave(&self, identity: &Identity) -> Result<(), MismatchError> {
        let expected = self.epochs.current().ledger_id();
        if identity.ledger_id != expected {
            return Err(MismatchError(format!(
                "the enclave's cluster.toml is of ledger {}, and {} is of ledger {expected}",
                identity.ledger_id,
                self.directory.get_cluster_file().display()
            )));
        }
        let file = self.directory.get_enclave_key_file(self.node_id);
        self.check_key(&file, identity.key, |node| node.enclave_key)
    }

    /// Each key may pass its own check while one is of the newest epoch and the other is retired.
    pub fn check_key_pair(
        &self,
        host_key: PublicKey,
        enclave_key: PublicKey,
    ) -> Result<(), MismatchError> {
        let newest = self.epochs.current();
        let committees = [newest].into_iter().chain(find_outgoing_committee(self.epochs));
        let nodes: Vec<_> = committees.filter_map(|it| it.find_node(self.node_id)).collect();
        if nodes.is_empty()
            || nodes.iter().any(|node| (node.host_key, node.enclave_key) == (host_key, enclave_key))
        {
            return Ok(());
        }
        Err(MismatchError(format!(
            "{} has the public key {host_key}, and the enclave has {enclave_key}. Epoch {} has retired \
             one of the two: stop the enclave, and run `nuvale keygen activate`",
            self.directory.get_host_key_file(self.node_id).display(),
            newest.epoch(),
        )))
    }

    /// The log of any node of the ledger will do. Other errors are left to the replay.
    pub fn check_data(&self, data_directory: &Path) -> Result<(), MismatchError> {
        let expected = self.epochs.current().ledger_id();
        match LogReader::open(data_directory).map(|log| log.ledger_id()) {
            Ok(actual) if actual != expected => {
                let error =
                    StorageError::WrongLedger { path: data_directory.into(), actual, expected };
                Err(MismatchError(error.to_string()))
            }
            _ => Ok(()),
        }
    }

    /// For a counter that names no owner. S3: a block is in the log before the enclave votes for it.
    /// R2 covers a counter that is behind the log, and an empty log shows nothing.
    pub fn check_unowned_counter(
        &self,
        counter: &Counter,
        recovered: &Recovered,
        data_directory: &Path,
    ) -> Result<(), MismatchError> {
        let (Some(vote), Some(certificate)) = (counter.last_vote, recovered.state.certificate())
        else {
            return Ok(());
        };
        let (vote, header) = (vote.block, &certificate.header);
        let slots =
            [(counter.epoch, vote.view, vote.height), (header.epoch, header.view, header.height)];
        if slots[0] <= slots[1]
            || counter.epoch < recovered.state.committee().epoch()
            || recovered.uncommitted_blocks.iter().any(|block| block.id == vote)
        {
            return Ok(());
        }
        let [voted, logged] = slots
            .map(|(epoch, view, height)| format!("epoch {epoch}, view {view}, height {height}"));
        Err(MismatchError(format!(
            "{}/enclave/counter has voted up to {voted}, and {} ends at {logged}. The counter is of \
             version 0.1.0, and may be another node's: check that both are this node's own. If they \
             are, keep the counter and start with --restored, while a quorum of the other nodes is ready",
            self.node_id,
            data_directory.display()
        )))
    }

    /// A node that no known epoch lists may have any key that is not in use, so that it can start
    /// before the change that adds it. C9: a key that the newest change has retired may still start.
    fn check_key(
        &self,
        file: &Path,
        key: PublicKey,
        get_key: fn(&NodeIdentity) -> PublicKey,
    ) -> Result<(), MismatchError> {
        let (node_id, newest) = (self.node_id, self.epochs.current());
        let expected = newest.find_node(node_id).map(get_key);
        let outgoing = find_outgoing_committee(self.epochs).and_then(|it| it.find_node(node_id));
        let cause = match (expected, self.find_owner(key)) {
            (Some(expected), _) if expected == key => return Ok(()),
            _ if outgoing.map(get_key) == Some(key) => return Ok(()),
            (None, None) => return Ok(()),
            (_, Some((epoch, owner))) if owner.id == node_id && get_key(owner) == key => format!(
                "The key was retired after epoch {epoch}: run `nuvale keygen activate` if it was \
                 rotated, and otherwise leave this node stopped"
            ),
            (_, Some((_, owner))) => {
                let kind = if owner.host_key == key { "host" } else { "enclave" };
                format!("It is the {kind} key of node {}", owner.id)
            }
            (_, None) => "No known epoch lists it: check that cluster.toml is of this node's \
                          ledger, and get newer epochs with `nuvale configuration fetch`"
                .to_owned(),
        };
        Err(MismatchError(format!(
            "{} has the public key {key}, and epoch {} of {} lists {} for node {node_id}. {cause}",
            file.display(),
            newest.epoch(),
            self.directory.get_cluster_file().display(),
            expected.map_or("no key".to_owned(), |expected| expected.to_string()),
        )))
    }

    /// The newest epoch in which a node has `key`, and that node.
    fn find_owner(&self, key: PublicKey) -> Option<(Epoch, &NodeIdentity)> {
        (0..=self.epochs.current().epoch().0).rev().map(Epoch).find_map(|epoch| {
            let mut nodes = self.epochs.get_committee(epoch).ok()?.configuration().iter_all_nodes();
            Some((epoch, nodes.find(|node| node.host_key == key || node.enclave_key == key)?))
        })
    }
}
