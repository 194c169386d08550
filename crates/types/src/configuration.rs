//! The configuration of one epoch: who takes part, with which keys, under which limits.

mod addresses;
mod encoding;

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::addresses::validate_new_address;
pub(crate) use self::encoding::Signed;
use crate::limits::{MAX_ADDRESS_BYTES, MAX_CLIENTS, MAX_ENTRY_BYTES, MAX_NODES, MIN_NODES};
use crate::{
    AuditorId, Digest, Domain, Epoch, FormatVersion, KeyedStreams, MemberId, MemberList, NodeId,
    OperatorId, PublicKey, Quorums,
};

/// The longest encoded member list. A configuration record with it fits into a batch.
const MAX_MEMBER_LIST_BYTES: usize = 1 << 20;

/// The content of `cluster.toml` for epoch 0, and of a configuration record for later epochs.
/// Every list is in ascending order of ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    /// Selects the encoding of the other fields, and the rules of the epoch.
    pub format_version: FormatVersion,
    /// Enables the enclave's test switch (E6), with which `nuvale fault` breaks enclaves. It is off
    /// because any host could then sign anything. Turn it on only for a ledger that tests faults: see
    /// `journal/fault-injection.md`.
    pub test_ledger: bool,
    pub commit_rule: CommitRule,
    /// The number of broken enclaves that the ledger tolerates.
    pub max_faulty: u16,
    pub limits: Limits,
    /// It has its default before format version 3, and is fixed from then on.
    #[serde(default, skip_serializing_if = "KeyedStreams::is_default")]
    pub keyed_streams: KeyedStreams,
    pub nodes: Vec<NodeIdentity>,
    /// Nodes that copy the ledger and do not vote.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub standby_nodes: Vec<NodeIdentity>,
    pub operators: Vec<ClientIdentity<OperatorId>>,
    #[serde(default)]
    pub auditors: Vec<ClientIdentity<AuditorId>>,
    #[serde(default)]
    pub members: MemberList,
}

/// Which certificates commit a block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "kebab-case")]
pub enum CommitRule {
    /// Rule S4.
    Hybrid,
    /// A majority of votes, which commits 1 to 2 ms sooner at the peak. It is off because one broken
    /// enclave can fork such a ledger. Use it only as the baseline of a measurement or to show that
    /// fork: see `journal/latency.md`.
    EnclaveOnly,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub max_entry_bytes: u32,
    pub max_streams_per_member: u32,
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_entry_bytes: 64 << 10, max_streams_per_member: 1024 }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeIdentity {
    pub id: NodeId,
    /// `host:port` for other nodes.
    pub peer_address: String,
    /// `host:port` of the gRPC API.
    pub client_address: String,
    /// Signs proposals, votes, reports and view starts.
    pub enclave_key: PublicKey,
    /// Authenticates TLS connections, and signs timeouts and rejoin records.
    pub host_key: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientIdentity<Id> {
    pub id: Id,
    pub key: PublicKey,
}

/// What a client's key entitles it to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ClientRole {
    /// Reads its own payloads, and appends unless the key is one of its `read_keys`.
    Member(MemberId),
    /// Reads every payload.
    Auditor(AuditorId),
    /// Signs configuration changes, and reads no payload.
    Operator(OperatorId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigurationError {
    #[error("format_version is {0}, and this program supports 1 to {latest}: upgrade it", latest = FormatVersion::LATEST)]
    UnsupportedVersion(FormatVersion),
    #[error("{setting} is {actual}, expected {min} to {max}")]
    OutOfRange { setting: &'static str, actual: usize, min: usize, max: usize },
    #[error("max_faulty = {max_faulty} needs at least {} nodes, and there are {node_count}", 3 * max_faulty + 1)]
    TooFewNodes { node_count: usize, max_faulty: usize },
    #[error("the IDs of {0} must be distinct and in ascending order")]
    UnorderedIds(&'static str),
    #[error("node {0} is listed both in nodes and in standby_nodes")]
    DuplicateNode(NodeId),
    #[error("key {0} is listed twice")]
    DuplicateKey(String),
    #[error("key {0} is no Ed25519 public key")]
    InvalidKey(PublicKey),
    #[error("member {member_id}: {problem}")]
    InvalidMember { member_id: MemberId, problem: &'static str },
    #[error("two members have the name {0:?}")]
    DuplicateName(String),
    #[error("members has only the root of the list, expected all members")]
    OmittedMembers,
    #[error("address {0:?} is listed twice")]
    DuplicateAddress(String),
    #[error("address {0:?} is not of the form host:port")]
    InvalidAddress(String),
    #[error("no host can dial the address {address:?}: {problem}")]
    UnusableAddress { address: String, problem: &'static str },
    #[error("commit_rule = \"enclave-only\" needs test_ledger = true")]
    UnsafeCommitRule,
    #[error("keyed_streams needs format_version = 3")]
    InactiveKeyedStreams,
    #[error(
        "{party} was removed after epoch {epoch}, and the ledger's history still names it by that \
         ID; give the new party an unused ID"
    )]
    ReusedId { party: String, epoch: Epoch },
    #[error("a key of {party} belonged to {former_party} in epoch {epoch}; generate a new key")]
    ReusedKey { party: String, former_party: String, epoch: Epoch },
}

impl Configuration {
    pub fn compute_digest(&self) -> Digest {
        Domain::Configuration.hash(&Signed(self))
    }

    pub fn get_quorums(&self) -> Quorums {
        Quorums::new(self.nodes.len(), self.max_faulty.into())
    }

    /// The signatures that a configuration change needs (C1): a quorum of the operators.
    pub fn get_operator_quorum(&self) -> usize {
        let operator_count = self.operators.len();
        let max_faulty =
            Quorums::get_highest_max_faulty(operator_count).min(self.max_faulty.into());
        Quorums::new(operator_count, max_faulty).quorum
    }

    /// Voting nodes, then standby nodes.
    pub fn iter_all_nodes(&self) -> impl Iterator<Item = &NodeIdentity> {
        self.nodes.iter().chain(&self.standby_nodes)
    }

    /// Includes the suspended keys.
    pub fn iter_clients(&self) -> impl Iterator<Item = (ClientRole, &PublicKey)> {
        let members = (self.members.iter())
            .flat_map(|member| member.iter_keys().map(|key| (ClientRole::Member(member.id), key)));
        let auditors =
            self.auditors.iter().map(|auditor| (ClientRole::Auditor(auditor.id), &auditor.key));
        let operators = self
            .operators
            .iter()
            .map(|operator| (ClientRole::Operator(operator.id), &operator.key));
        members.chain(auditors).chain(operators)
    }

    pub fn validate(&self) -> Result<(), ConfigurationError> {
        if !self.members.is_complete() {
            return Err(ConfigurationError::OmittedMembers);
        }
        self.validate_proved_fields()
    }

    /// Like [`Configuration::validate`], and accepts omitted members if the digest covers their root.
    pub(crate) fn validate_proved_fields(&self) -> Result<(), ConfigurationError> {
        if !self.format_version.is_supported() {
            return Err(ConfigurationError::UnsupportedVersion(self.format_version));
        }
        if self.commit_rule == CommitRule::EnclaveOnly && !self.test_ledger {
            return Err(ConfigurationError::UnsafeCommitRule);
        }
        if !self.format_version.has_key_conflicts() && !self.keyed_streams.is_default() {
            return Err(ConfigurationError::InactiveKeyedStreams);
        }
        self.validate_counts()?;
        self.validate_ids()?;
        self.validate_members()?;
        self.validate_addresses()?;
        match find_duplicate(self.iter_keys().map(PublicKey::as_bytes)) {
            Some(key) => Err(ConfigurationError::DuplicateKey(const_hex::encode(key))),
            None => Ok(()),
        }
    }

    fn iter_keys(&self) -> impl Iterator<Item = &PublicKey> {
        let node_keys = self.iter_all_nodes().flat_map(|node| [&node.enclave_key, &node.host_key]);
        node_keys.chain(self.iter_clients().map(|(_, key)| key))
    }

    /// The check that [`PublicKey`] defers, for a configuration that is to enter a ledger.
    pub fn validate_key_points(&self) -> Result<(), ConfigurationError> {
        let invalid = self.iter_keys().find(|key| key.validate_point().is_err());
        invalid.map_or(Ok(()), |key| Err(ConfigurationError::InvalidKey(*key)))
    }

    fn validate_counts(&self) -> Result<(), ConfigurationError> {
        let (node_count, max_faulty) = (self.nodes.len(), usize::from(self.max_faulty));
        let client_count = self.operators.len() + self.auditors.len() + self.members.len();
        let member_list_bytes = borsh::object_length(&self.members).unwrap_or(usize::MAX);
        let KeyedStreams { first_stream_id, generation_length } = self.keyed_streams;
        let highest_stream_id = KeyedStreams::DEFAULT.first_stream_id.0 as usize;
        let default_length = KeyedStreams::DEFAULT.generation_length as usize;
        let min_length = if self.test_ledger { 1 } else { default_length };
        let ranges = [
            ("the number of nodes", node_count, MIN_NODES, MAX_NODES),
            (
                "the number of nodes and standby nodes",
                self.iter_all_nodes().count(),
                MIN_NODES,
                MAX_NODES,
            ),
            // With one operator, that operator alone could replace every key.
            ("the number of operators", self.operators.len(), 2, MAX_NODES),
            ("the number of client identities", client_count, 2, MAX_CLIENTS),
            ("the encoded length of members", member_list_bytes, 0, MAX_MEMBER_LIST_BYTES),
            ("max_entry_bytes", self.limits.max_entry_bytes as usize, 1, MAX_ENTRY_BYTES),
            ("max_streams_per_member", self.limits.max_streams_per_member as usize, 1, 1 << 16),
            ("first_stream_id", first_stream_id.0 as usize, 0, highest_stream_id),
            ("generation_length", generation_length as usize, min_length, default_length),
        ];
        for (setting, actual, min, max) in ranges {
            if !(min..=max).contains(&actual) {
                return Err(ConfigurationError::OutOfRange { setting, actual, min, max });
            }
        }
        if max_faulty > Quorums::get_highest_max_faulty(node_count) {
            return Err(ConfigurationError::TooFewNodes { node_count, max_faulty });
        }
        Ok(())
    }

    fn validate_ids(&self) -> Result<(), ConfigurationError> {
        let lists = [
            ("nodes", self.nodes.is_sorted_by(|left, right| left.id < right.id)),
            ("standby_nodes", self.standby_nodes.is_sorted_by(|left, right| left.id < right.id)),
            ("operators", self.operators.is_sorted_by(|left, right| left.id < right.id)),
            ("auditors", self.auditors.is_sorted_by(|left, right| left.id < right.id)),
            ("members", self.members.iter().is_sorted_by(|left, right| left.id < right.id)),
        ];
        if let Some((list, _)) = lists.iter().find(|(_, is_ascending)| !is_ascending) {
            return Err(ConfigurationError::UnorderedIds(list));
        }
        find_duplicate(self.iter_all_nodes().map(|node| node.id))
            .map_or(Ok(()), |node_id| Err(ConfigurationError::DuplicateNode(node_id)))
    }

    fn validate_members(&self) -> Result<(), ConfigurationError> {
        let has_member_tree = self.format_version.has_member_tree();
        if !has_member_tree && !self.members.is_complete() {
            return Err(ConfigurationError::OmittedMembers);
        }
        for member in &self.members {
            if !has_member_tree && member.has_extensions() {
                let problem = "a name, a further key or a suspension needs format_version = 2";
                return Err(ConfigurationError::InvalidMember { member_id: member.id, problem });
            }
            member.validate()?;
        }
        find_duplicate(self.members.iter().filter_map(|member| member.name.as_ref()))
            .map_or(Ok(()), |name| Err(ConfigurationError::DuplicateName(name.clone())))
    }

    fn validate_addresses(&self) -> Result<(), ConfigurationError> {
        self.iter_addresses().try_for_each(|address| validate_address(address))?;
        find_duplicate(self.iter_addresses())
            .map_or(Ok(()), |address| Err(ConfigurationError::DuplicateAddress(address.clone())))
    }
}

/// Checks that `address` has the form `host:port`.
fn validate_address(address: &str) -> Result<(), ConfigurationError> {
    let is_host_character =
        |character: char| character.is_ascii_alphanumeric() || ".-_:[]".contains(character);
    let is_valid = address.len() <= MAX_ADDRESS_BYTES
        && address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty()
                && host.chars().all(is_host_character)
                && port.parse::<u16>().is_ok_and(|port| port != 0)
        });
    is_valid.then_some(()).ok_or_else(|| ConfigurationError::InvalidAddress(address.to_owned()))
}

fn find_duplicate<T: Ord + Copy>(mut values: impl Iterator<Item = T>) -> Option<T> {
    let mut seen = BTreeSet::new();
    values.find(|value| !seen.insert(*value))
}
