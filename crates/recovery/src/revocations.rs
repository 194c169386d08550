//! C6: a plan that drops a configuration change gives no key a right that the change has revoked.

use std::collections::{BTreeMap, BTreeSet};

use nuvale_types::{Committee, Configuration, ControlRecord, EpochChain, MemberId, PublicKey};

use crate::{Named, Refusal, SurvivorReport};

/// In ascending order. A suspended key has none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum KeyRights {
    ReadOnly,
    Full,
}

struct ListedKey<'key> {
    key: &'key PublicKey,
    /// Such as `operator 3`.
    party: String,
    member_id: Option<MemberId>,
    rights: Option<KeyRights>,
}

/// Lacks the keys of the members that `configuration` omits.
fn list_keys(configuration: &Configuration) -> Vec<ListedKey<'_>> {
    let Configuration { operators, auditors, members, .. } = configuration;
    let nodes = configuration.iter_all_nodes().flat_map(|node| {
        [&node.host_key, &node.enclave_key].map(|key| (key, format!("node {}", node.id)))
    });
    let others = nodes
        .chain(operators.iter().map(|it| (&it.key, format!("operator {}", it.id))))
        .chain(auditors.iter().map(|it| (&it.key, format!("auditor {}", it.id))))
        .map(|(key, party)| ListedKey {
            key,
            party,
            member_id: None,
            rights: Some(KeyRights::Full),
        });
    let members = members.iter().flat_map(|member| {
        member.iter_keys().map(|key| {
            let is_read_key = member.read_keys.contains(key);
            let rights = if is_read_key { KeyRights::ReadOnly } else { KeyRights::Full };
            let rights = (!member.suspended_keys.contains(key)).then_some(rights);
            ListedKey {
                key,
                party: format!("member {}", member.id),
                member_id: Some(member.id),
                rights,
            }
        })
    });
    others.chain(members).collect()
}

/// Checks `next`, with which a plan ends the epoch of `current`, against the newest of `known_epochs`. If that
/// is `current` and the tail is unproved, any signed change in a block of `reports` may have committed.
pub(crate) fn check_revocations(
    current: &Committee,
    next: &Configuration,
    known_epochs: &EpochChain,
    reports: &[Named<SurvivorReport>],
    has_unproved_tail: bool,
) -> Result<(), Refusal> {
    let mut earlier = vec![current.configuration()];
    let later = known_epochs.iter_committees().filter(|it| it.epoch() > current.epoch());
    earlier.extend(later.map(|committee| committee.configuration()));
    match earlier[..] {
        [_, .., newest] => check_rights(&earlier, newest, next),
        _ if has_unproved_tail => iter_signed_changes(current, reports)
            .try_for_each(|changed| check_rights(&earlier, changed, next)),
        _ => Ok(()),
    }
}

fn iter_signed_changes<'report>(
    current: &Committee,
    reports: &'report [Named<SurvivorReport>],
) -> impl Iterator<Item = &'report Configuration> {
    let blocks = reports.iter().flat_map(|report| &report.value.recovered.uncommitted_blocks);
    let batches = blocks.flat_map(|block| &block.batches);
    batches.flat_map(|batch| &batch.header().control_records).filter_map(|record| match record {
        ControlRecord::Configuration(record) if record.verify(current).is_ok() => {
            Some(&record.change.configuration)
        }
        _ => None,
    })
}

/// No key of `earlier` may have more rights in `next` than it provably has in `newest`.
fn check_rights(
    earlier: &[&Configuration],
    newest: &Configuration,
    next: &Configuration,
) -> Result<(), Refusal> {
    // An epoch proof may have only the root of its members, which identifies a complete list.
    let mut lists = earlier.iter().chain([&next]).map(|configuration| &configuration.members);
    let members = lists.find(|list| list.is_complete() && **list == newest.members);
    let newest =
        Configuration { members: members.unwrap_or(&newest.members).clone(), ..newest.clone() };
    let newest_rights =
        BTreeMap::from_iter(list_keys(&newest).iter().map(|it| (it.key.as_bytes(), it.rights)));
    let earlier_keys = earlier.iter().flat_map(|configuration| list_keys(configuration));
    let earlier_keys = BTreeSet::from_iter(earlier_keys.map(|listed| listed.key.as_bytes()));
    let (unknown, revoked): (Vec<_>, Vec<_>) = (list_keys(next).into_iter())
        .filter(|listed| earlier_keys.contains(listed.key.as_bytes()))
        .filter(|it| it.rights > newest_rights.get(it.key.as_bytes()).copied().flatten())
        .partition(|listed| {
            let is_omitted = |member_id| newest.members.find_member(member_id).is_none();
            !newest.members.is_complete() && listed.member_id.is_some_and(is_omitted)
        });
    if !revoked.is_empty() {
        let keys = revoked.iter().map(|it| format!("\n  key {} of {}", it.key, it.party));
        return Err(Refusal::RevokedKeys(keys.collect()));
    }
    let member_ids = BTreeSet::from_iter(unknown.iter().filter_map(|it| Some(it.member_id?.0)));
    match member_ids.is_empty() {
        true => Ok(()),
        false => Err(Refusal::UnknownMemberChanges(Vec::from_iter(member_ids))),
    }
}
