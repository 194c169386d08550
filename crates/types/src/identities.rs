//! C7: an ID or key that a party has given up never passes to another party.
//!
//! Entries name their member by ID, and evidence and certificates name their nodes by ID. Whoever
//! took over an ID would read the former member's payloads, or carry the former node's evidence.

use std::collections::BTreeMap;
use std::fmt;

use crate::{
    ClientRole, Configuration, ConfigurationError, Epoch, EpochChain, MemberId, NodeId, Position,
    PublicKey,
};

/// Whose key a key is, and what for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum KeyHolder {
    Host(NodeId),
    Enclave(NodeId),
    Member(MemberId),
    Auditor(u32),
    Operator(u32),
}

impl fmt::Display for KeyHolder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(id) | Self::Enclave(id) => write!(formatter, "node {id}"),
            Self::Member(id) => write!(formatter, "member {id}"),
            Self::Auditor(id) => write!(formatter, "auditor {id}"),
            Self::Operator(id) => write!(formatter, "operator {id}"),
        }
    }
}

fn iter_keys(configuration: &Configuration) -> impl Iterator<Item = (KeyHolder, &PublicKey)> {
    let nodes = configuration.iter_all_nodes().flat_map(|node| {
        [
            (KeyHolder::Host(node.id), &node.host_key),
            (KeyHolder::Enclave(node.id), &node.enclave_key),
        ]
    });
    nodes.chain(configuration.iter_clients().map(|(role, key)| match role {
        ClientRole::Member(id) => (KeyHolder::Member(id), key),
        ClientRole::Auditor(id) => (KeyHolder::Auditor(id.0), key),
        ClientRole::Operator(id) => (KeyHolder::Operator(id.0), key),
    }))
}

impl EpochChain {
    /// C7: checks the parties and keys that `next` adds to the newest epoch. A party that was removed
    /// may return with the keys that it last had. Ledgers of version 0.1.0 may break this rule, so
    /// it binds proposals and new votes, and no epoch proof.
    pub fn check_identities(&self, next: &Configuration) -> Result<(), ConfigurationError> {
        let newest = self.current();
        let current: BTreeMap<_, _> = iter_keys(newest.configuration()).collect();
        let mut added: BTreeMap<_, _> =
            iter_keys(next).filter(|(holder, key)| current.get(holder) != Some(key)).collect();
        let mut added_keys: BTreeMap<_, _> =
            added.iter().map(|(holder, key)| (key.as_bytes(), *holder)).collect();
        added.retain(|holder, _| !current.contains_key(holder));
        for committee in self.iter_committees().rev() {
            let epoch = committee.epoch();
            for (holder, key) in iter_keys(committee.configuration()) {
                // The first match of a returning party has its last key.
                match (added.remove(&holder), holder) {
                    (Some(added_key), _) if added_key == key => {
                        _ = added_keys.remove(key.as_bytes())
                    }
                    (None, _) | (_, KeyHolder::Auditor(_) | KeyHolder::Operator(_)) => {}
                    _ => {
                        return Err(ConfigurationError::ReusedId {
                            party: holder.to_string(),
                            epoch,
                        });
                    }
                }
                if let Some(new_holder) = added_keys.get(key.as_bytes()) {
                    let (party, former_party) = (new_holder.to_string(), holder.to_string());
                    return Err(ConfigurationError::ReusedKey { party, former_party, epoch });
                }
            }
        }
        Ok(())
    }

    /// The position from which entries with `member_id` belong to the party that has that ID now.
    /// It is 0 unless the ledger reused the ID before C7 existed.
    pub fn get_member_start(&self, member_id: MemberId) -> Position {
        // The key and first position of the oldest epoch so far that lists the member.
        let mut oldest: Option<(&PublicKey, Epoch, u64)> = None;
        for committee in self.iter_committees().rev() {
            let Ok(key) = committee.get_member_key(member_id) else { continue };
            if let Some((later_key, later_epoch, start)) = oldest
                && later_epoch != committee.epoch().next()
                && later_key != key
            {
                return Position(start);
            }
            oldest = Some((key, committee.epoch(), committee.genesis_block().checkpoint.size));
        }
        Position(0)
    }
}
