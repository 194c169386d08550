//! C7: an ID or key that a party has given up never passes to another party.
//!
//! Entries name their member by ID, and evidence and certificates name their nodes by ID. Whoever
//! took over an ID would read the former member's payloads, or carry the former node's evidence.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use crate::{
    Committee, Configuration, ConfigurationError, Epoch, EpochChain, Member, MemberId, NodeId,
    NodeIdentity, Position,
};

/// Whose key a key is, and what for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum KeyHolder {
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

pub(crate) type HeldKey = (KeyHolder, [u8; 32]);

/// Omits the members that `checked` has at the same index.
fn list_keys(configuration: &Configuration, checked: &[Arc<Member>]) -> BTreeSet<HeldKey> {
    let nodes = configuration.iter_all_nodes().flat_map(|node| {
        [
            (KeyHolder::Host(node.id), &node.host_key),
            (KeyHolder::Enclave(node.id), &node.enclave_key),
        ]
    });
    let auditors = configuration.auditors.iter().map(|it| (KeyHolder::Auditor(it.id.0), &it.key));
    let operators =
        configuration.operators.iter().map(|it| (KeyHolder::Operator(it.id.0), &it.key));
    let members = (configuration.members.as_shared().iter().enumerate())
        .filter(|(index, member)| !checked.get(*index).is_some_and(|it| Arc::ptr_eq(it, member)))
        .flat_map(|(_, it)| it.iter_keys().map(|key| (KeyHolder::Member(it.id), key)));
    let keys = nodes.chain(auditors).chain(operators).chain(members);
    keys.map(|(holder, key)| (holder, *key.as_bytes())).collect()
}

/// The keys that `old` lists and `new` does not. Two complete and consecutive epochs are compared only once.
fn list_retired_keys<'new>(old: &Committee, new: &'new Committee) -> Cow<'new, [HeldKey]> {
    let [old_members, new_members] = [old, new].map(|it| &it.configuration().members);
    let compare_keys = || {
        let kept = list_keys(new.configuration(), old_members.as_shared());
        Vec::from_iter(&list_keys(old.configuration(), new_members.as_shared()) - &kept)
    };
    match old.epoch().next() == new.epoch()
        && old_members.is_complete()
        && new_members.is_complete()
    {
        true => new.retired_keys.get_or_init(compare_keys).into(),
        false => compare_keys().into(),
    }
}

impl EpochChain {
    /// C7: checks the parties and keys that `next` adds to the newest epoch. A party that was removed
    /// may return with the keys that it last had. Ledgers of version 0.1.0 may break this rule, so
    /// it binds proposals and new votes, and no epoch proof.
    ///
    /// A chain that is not complete reports only the violations that its epochs prove.
    pub fn check_identities(&self, next: &Configuration) -> Result<(), ConfigurationError> {
        let current = list_keys(self.current().configuration(), &[]);
        let added = &list_keys(next, &[]) - &current;
        let mut added_keys = BTreeMap::from_iter(added.iter().map(|(holder, key)| (*key, *holder)));
        let list_holders = |keys: &BTreeSet<_>| BTreeSet::from_iter(keys.iter().map(|(it, _)| *it));
        let mut added_holders: BTreeSet<KeyHolder> =
            &list_holders(&added) - &list_holders(&current);
        let (mut later, mut has_gap) = (None, false);
        for (age, committee) in self.iter_committees().rev().enumerate() {
            let (epoch, configuration) = (committee.epoch(), committee.configuration());
            has_gap |= epoch.0 + age as u64 != self.current().epoch().0;
            // A later epoch has covered the other keys.
            let keys = match later.replace(committee) {
                Some(later) => list_retired_keys(committee, later),
                None => current.iter().copied().collect(),
            };
            // The first epoch with a returning party has its last keys.
            for holder in
                added_holders.extract_if(.., |holder| keys.iter().any(|it| it.0 == *holder))
            {
                for pair @ (_, key) in added.iter().filter(|it| it.0 == holder) {
                    if keys.contains(pair) || has_gap {
                        added_keys.remove(key);
                    } else if !matches!(holder, KeyHolder::Auditor(_) | KeyHolder::Operator(_)) {
                        return Err(ConfigurationError::ReusedId {
                            party: holder.to_string(),
                            epoch,
                        });
                    }
                }
            }
            for (holder, key) in keys.iter() {
                if let Some(new_holder) = added_keys.get(key) {
                    let (party, former_party) = (new_holder.to_string(), holder.to_string());
                    return Err(ConfigurationError::ReusedKey { party, former_party, epoch });
                }
            }
            has_gap |= !configuration.members.is_complete();
        }
        Ok(())
    }

    /// The nodes that the newest epoch no longer lists, each with its last known epoch and its identity there.
    pub fn list_removed_nodes(&self) -> BTreeMap<NodeId, (Epoch, &NodeIdentity)> {
        let nodes = self.iter_committees().flat_map(|committee| {
            committee.configuration().iter_all_nodes().map(|it| (it.id, (committee.epoch(), it)))
        });
        nodes.filter(|(node_id, _)| self.current().find_node(*node_id).is_none()).collect()
    }

    /// The position from which entries with `member_id` belong to the party that has that ID now.
    /// It is 0 unless the ledger reused the ID before C7 existed, and so in format version 1.
    pub fn get_member_start(&self, member_id: MemberId) -> Position {
        let (mut start, mut previous) = (0, None::<(&Member, Epoch)>);
        for committee in
            self.iter_committees().take_while(|it| !it.format_version().has_member_tree())
        {
            let Some(member) = committee.configuration().members.find_member(member_id) else {
                continue;
            };
            if previous.is_some_and(|(it, epoch)| {
                epoch.next() != committee.epoch() && it.key != member.key
            }) {
                start = committee.genesis_block().checkpoint.size;
            }
            previous = Some((member, committee.epoch()));
        }
        Position(start)
    }
}
