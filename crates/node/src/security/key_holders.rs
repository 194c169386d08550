//! Whose a key is or was.

use std::fmt;
use std::sync::Arc;

use foldhash::HashMap;
use nuvale_storage::Ledger;
use nuvale_types::{ClientRole, Committee, Epoch, NodeId};
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug)]
pub enum KeyHolder {
    Client(ClientRole),
    Node(NodeId),
}

impl fmt::Display for KeyHolder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Client(ClientRole::Member(id)) => write!(formatter, "member:{id}"),
            Self::Client(ClientRole::Auditor(id)) => write!(formatter, "auditor:{id}"),
            Self::Client(ClientRole::Operator(id)) => write!(formatter, "operator:{id}"),
            Self::Node(id) => write!(formatter, "node:{id}"),
        }
    }
}

/// Indexes each epoch once, and only after a lookup has missed the newest one.
pub struct KeyHolders {
    ledger: Arc<Ledger>,
    index: Mutex<KeyIndex>,
}

#[derive(Default)]
struct KeyIndex {
    holders: HashMap<[u8; 32], KeyHolder>,
    /// The indexed epochs are those from this one to `newest`.
    oldest_epoch: Epoch,
    newest: Option<Arc<Committee>>,
}

impl KeyIndex {
    /// Skips the members that `indexed` shares with `committee`.
    fn add_committee(&mut self, committee: &Committee, indexed: Option<&Committee>) {
        let configuration = committee.configuration();
        let shared = indexed.map_or(&[][..], |it| it.configuration().members.as_shared());
        let members = (configuration.members.as_shared().iter().enumerate())
            .filter(|(index, member)| !shared.get(*index).is_some_and(|it| Arc::ptr_eq(it, member)))
            .flat_map(|(_, it)| it.iter_keys().map(|key| (key, ClientRole::Member(it.id))));
        let auditors =
            configuration.auditors.iter().map(|it| (&it.key, ClientRole::Auditor(it.id)));
        let operators =
            configuration.operators.iter().map(|it| (&it.key, ClientRole::Operator(it.id)));
        let clients = members
            .chain(auditors)
            .chain(operators)
            .map(|(key, role)| (key, KeyHolder::Client(role)));
        let nodes = configuration.iter_all_nodes().map(|it| (&it.host_key, KeyHolder::Node(it.id)));
        for (key, holder) in clients.chain(nodes) {
            self.holders.entry(*key.as_bytes()).or_insert(holder);
        }
    }
}

impl KeyHolders {
    pub fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, index: Mutex::default() }
    }

    pub fn find_holder(&self, key: &[u8; 32]) -> Option<KeyHolder> {
        let (epochs, mut index) = (self.ledger.get_epochs(), self.index.lock());
        let current = epochs.current();
        if index.newest.is_none() {
            index.add_committee(current, None);
            (index.oldest_epoch, index.newest) = (current.epoch(), Some(current.clone()));
        }
        while let Some(newest) = index.newest.clone()
            && let Ok(next) = epochs.get_committee(newest.epoch().next())
        {
            index.add_committee(next, Some(&newest));
            index.newest = Some(next.clone());
        }
        while !index.holders.contains_key(key) && index.oldest_epoch > Epoch(0) {
            let (indexed, epoch) =
                (epochs.get_committee(index.oldest_epoch).ok()?, Epoch(index.oldest_epoch.0 - 1));
            index.add_committee(epochs.get_committee(epoch).ok()?, Some(indexed));
            index.oldest_epoch = epoch;
        }
        index.holders.get(key).copied()
    }

    pub fn was_client_key(&self, key: &[u8; 32]) -> bool {
        matches!(self.find_holder(key), Some(KeyHolder::Client(_)))
    }
}
