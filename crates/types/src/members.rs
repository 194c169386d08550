//! The members of a configuration, with their names and keys.
//!
//! From format version 2 on, digests and signatures cover only the Merkle root of the list. An epoch proof
//! can therefore omit the members, or prove single ones.

use std::convert::Infallible;
use std::io::{self, Read, Write};
use std::ops::{Index, IndexMut};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::de::value::{MapAccessDeserializer, SeqAccessDeserializer};
use serde::de::{self, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::encode;
use crate::limits::MAX_CLIENTS;
use crate::merkle::{
    Frontier, LEAF_PREFIX, Subtree, SubtreeSource, prove_inclusion, verify_inclusion,
};
use crate::{Checkpoint, ConfigurationError, Digest, MemberId, PublicKey, VerifyError};

/// Two, so that such a key can be rotated too.
const MAX_READ_KEYS: usize = 2;
/// The length of a party's name in ISO 20022.
const MAX_NAME_BYTES: usize = 140;
/// Follows the leaf prefix. The ledger's leaves have the types 0 and 1.
const MEMBER_LEAF_TAG: [u8; 2] = [1, 2];

/// Format version 1 has only `id` and `key`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: MemberId,
    /// Such as the member's BIC.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Signs submissions, and reads the member's payloads.
    pub key: PublicKey,
    /// Has the rights of `key`, so that a rotation interrupts no append.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_key: Option<PublicKey>,
    /// Read the member's payloads, and sign no submission.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub read_keys: Vec<PublicKey>,
    /// Those of the member's keys that have no rights in this epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended_keys: Vec<PublicKey>,
}

impl Member {
    pub fn new(id: MemberId, key: PublicKey) -> Self {
        Self {
            id,
            name: None,
            key,
            second_key: None,
            read_keys: Vec::new(),
            suspended_keys: Vec::new(),
        }
    }

    /// Includes the suspended keys.
    pub fn iter_keys(&self) -> impl Iterator<Item = &PublicKey> {
        [&self.key].into_iter().chain(&self.second_key).chain(&self.read_keys)
    }

    /// The keys that may sign a submission, the newer one first.
    pub fn iter_signing_keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.second_key.iter().chain([&self.key]).filter(|key| !self.suspended_keys.contains(key))
    }

    /// Whether the member has a field that format version 1 lacks.
    pub(crate) fn has_extensions(&self) -> bool {
        self.name.is_some() || self.iter_keys().count() > 1 || !self.suspended_keys.is_empty()
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigurationError> {
        let is_valid_name = |name: &String| {
            (1..=MAX_NAME_BYTES).contains(&name.len())
                && name.trim() == name
                && !name.chars().any(char::is_control)
        };
        let suspended_count =
            self.iter_keys().filter(|key| self.suspended_keys.contains(key)).count();
        let problem = if !self.name.iter().all(is_valid_name) {
            "name must have 1 to 140 bytes, without control characters or surrounding spaces"
        } else if self.read_keys.len() > MAX_READ_KEYS {
            "read_keys has more than 2 keys"
        } else if suspended_count < self.suspended_keys.len() {
            "suspended_keys must list distinct keys of this member"
        } else {
            return Ok(());
        };
        Err(ConfigurationError::InvalidMember { member_id: self.id, problem })
    }

    fn compute_leaf_hash(&self) -> Digest {
        Digest::hash_parts(&[&[LEAF_PREFIX], &MEMBER_LEAF_TAG, &encode(self)])
    }
}

/// Cheap to clone. A list that is not [complete](Self::is_complete) has only the members that it proves.
#[derive(Clone, Debug, Default)]
pub struct MemberList(Arc<ListContent>);

#[derive(Clone, Debug, Default)]
struct ListContent {
    members: Vec<Arc<Member>>,
    checkpoint: OnceLock<Checkpoint>,
    summary: Option<ListSummary>,
}

/// The JSON form of a list that omits members.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ListSummary {
    size: u64,
    root: Digest,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    proved: Vec<ProvedMember>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProvedMember {
    index: u64,
    member: Arc<Member>,
    inclusion_proof: Vec<Digest>,
}

impl MemberList {
    pub fn is_complete(&self) -> bool {
        self.0.summary.is_none()
    }

    pub fn len(&self) -> usize {
        self.0.members.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.members.is_empty()
    }

    pub fn iter(&self) -> <&Self as IntoIterator>::IntoIter {
        self.0.members.iter().map(Arc::as_ref)
    }

    /// `checkpoint` must be that of `members`.
    pub(crate) fn from_stored(members: Vec<Arc<Member>>, checkpoint: Option<Checkpoint>) -> Self {
        let checkpoint = checkpoint.map_or_else(OnceLock::new, OnceLock::from);
        Self(Arc::new(ListContent { members, checkpoint, summary: None }))
    }

    /// The members as lists share them.
    pub fn as_shared(&self) -> &[Arc<Member>] {
        &self.0.members
    }

    /// The list must be in ascending order of ID.
    pub fn find_member(&self, member_id: MemberId) -> Option<&Member> {
        self.find_index(member_id).map(|index| &self[index])
    }

    fn find_index(&self, member_id: MemberId) -> Option<usize> {
        self.0.members.binary_search_by_key(&member_id, |member| member.id).ok()
    }

    /// Panics unless the list is complete.
    pub fn get_members_mut(&mut self) -> &mut Vec<Arc<Member>> {
        assert!(self.is_complete(), "a list that omits members cannot be edited");
        let content = Arc::make_mut(&mut self.0);
        content.checkpoint.take();
        &mut content.members
    }

    pub fn push(&mut self, member: Member) {
        self.get_members_mut().push(Arc::new(member));
    }

    pub fn pop(&mut self) -> Option<Member> {
        self.get_members_mut().pop().map(Arc::unwrap_or_clone)
    }

    pub fn remove(&mut self, index: usize) -> Member {
        Arc::unwrap_or_clone(self.get_members_mut().remove(index))
    }

    /// The number of all members, omitted ones included, and their Merkle root.
    pub fn get_checkpoint(&self) -> Checkpoint {
        *self.0.checkpoint.get_or_init(|| build_frontier(&self.0.members).compute_checkpoint())
    }

    /// Frees each member that `previous` has too, so that an epoch takes 8 bytes per unchanged member.
    pub fn share_members(&mut self, previous: &Self) {
        for member in &mut Arc::make_mut(&mut self.0).members {
            let shared = previous.find_index(member.id).map(|index| &previous.0.members[index]);
            if let Some(shared) = shared.filter(|shared| *shared == member) {
                *member = shared.clone();
            }
        }
    }

    /// A list with the same root that proves `kept_id`, if this list has that member, and omits the others.
    pub fn omit_members(&self, kept_id: Option<MemberId>) -> Self {
        let Checkpoint { size, root } = self.get_checkpoint();
        let prove_member = |index: usize| match &self.0.summary {
            Some(summary) => summary.proved[index].clone(),
            None => {
                let Ok(inclusion_proof) = prove_inclusion(self, index as u64, size);
                let member = self.0.members[index].clone();
                ProvedMember { index: index as u64, member, inclusion_proof }
            }
        };
        let proved = Vec::from_iter(kept_id.and_then(|id| self.find_index(id)).map(prove_member));
        Self::from_summary(ListSummary { size, root, proved })
    }

    fn from_summary(summary: ListSummary) -> Self {
        Self(Arc::new(ListContent {
            members: summary.proved.iter().map(|proved| proved.member.clone()).collect(),
            checkpoint: Checkpoint { size: summary.size, root: summary.root }.into(),
            summary: Some(summary),
        }))
    }

    fn verify_summary(summary: ListSummary) -> Result<Self, VerifyError> {
        VerifyError::check_limit("the number of members", summary.size as usize, MAX_CLIENTS)?;
        let checkpoint = Checkpoint { size: summary.size, root: summary.root };
        for ProvedMember { index, member, inclusion_proof } in &summary.proved {
            verify_inclusion(member.compute_leaf_hash(), *index, inclusion_proof, checkpoint)?;
        }
        Ok(Self::from_summary(summary))
    }
}

fn build_frontier(members: &[Arc<Member>]) -> Frontier {
    let mut frontier = Frontier::default();
    frontier.push_leaves(&Vec::from_iter(members.iter().map(|it| it.compute_leaf_hash())));
    frontier
}

impl SubtreeSource for MemberList {
    type Error = Infallible;

    fn get_subtree_hash(&self, subtree: Subtree) -> Result<Digest, Infallible> {
        let range = subtree.get_leaf_range();
        let members = &self.0.members[range.start as usize..range.end as usize];
        Ok(build_frontier(members).compute_checkpoint().root)
    }
}

/// A list equals its summary.
impl PartialEq for MemberList {
    fn eq(&self, other: &Self) -> bool {
        self.get_checkpoint() == other.get_checkpoint()
    }
}

impl Eq for MemberList {}

impl Index<usize> for MemberList {
    type Output = Member;

    fn index(&self, index: usize) -> &Member {
        &self.0.members[index]
    }
}

impl IndexMut<usize> for MemberList {
    fn index_mut(&mut self, index: usize) -> &mut Member {
        Arc::make_mut(&mut self.get_members_mut()[index])
    }
}

impl<M: Into<Arc<Member>>> FromIterator<M> for MemberList {
    fn from_iter<I: IntoIterator<Item = M>>(members: I) -> Self {
        let members = members.into_iter().map(Into::into).collect();
        Self(Arc::new(ListContent { members, ..ListContent::default() }))
    }
}

impl<'list> IntoIterator for &'list MemberList {
    type Item = &'list Member;
    type IntoIter =
        std::iter::Map<std::slice::Iter<'list, Arc<Member>>, fn(&Arc<Member>) -> &Member>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

/// Only a complete list can be decoded, so no peer and no client can give a node another.
impl BorshSerialize for MemberList {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(self.is_complete(), &self.0.members), writer)
    }
}

impl BorshDeserialize for MemberList {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        match <(bool, Vec<Member>)>::deserialize_reader(reader)? {
            (true, members) => Ok(Self::from_iter(members)),
            (false, _) => Err(io::Error::other(ConfigurationError::OmittedMembers)),
        }
    }
}

impl Serialize for MemberList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.0.summary {
            Some(summary) => Serialize::serialize(summary, serializer),
            None => serializer.collect_seq(self),
        }
    }
}

impl<'de> Deserialize<'de> for MemberList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ListVisitor)
    }
}

struct ListVisitor;

impl<'de> Visitor<'de> for ListVisitor {
    type Value = MemberList;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("a list of members, or its size and root")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, members: A) -> Result<MemberList, A::Error> {
        <Vec<Member> as Deserialize>::deserialize(SeqAccessDeserializer::new(members))
            .map(MemberList::from_iter)
    }

    fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<MemberList, A::Error> {
        MemberList::verify_summary(ListSummary::deserialize(MapAccessDeserializer::new(fields))?)
            .map_err(de::Error::custom)
    }
}
