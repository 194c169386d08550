//! A validated configuration together with its position in the ledger's history.

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use crate::identities::HeldKey;
use crate::votes::check_order;
use crate::{
    BlockRef, CertifierSpan, Checkpoint, ClientRole, CommitRule, Configuration, ConfigurationError,
    ConfigurationRecord, Digest, Domain, Epoch, FormatVersion, Height, LedgerId, Member, MemberId,
    NodeId, NodeIdentity, NodeSignature, OperatorId, OperatorSignature, PublicKey, Quorums,
    SignatureBatch, Statement, VerifyError, View,
};

/// Everything that is needed to verify the signatures of one epoch.
#[derive(Clone, Debug)]
pub struct Committee {
    ledger_id: LedgerId,
    epoch: Epoch,
    configuration: SharedConfiguration,
    configuration_digest: Digest,
    genesis_block: BlockRef,
    quorums: Quorums,
    /// Depends only on the configuration records, so that all nodes agree on it.
    certifier_span: CertifierSpan,
    /// Differs between nodes if a recovery has completed a change that also has an ordinary proof.
    follows_recovery: bool,
    /// Built at the first lookup, which most ended epochs never get.
    clients: OnceLock<ClientIndex>,
    /// C7: those that the previous epoch lists, and this one does not.
    pub(crate) retired_keys: Arc<OnceLock<Vec<HeldKey>>>,
}

/// A node keeps every epoch's record, so its committee has no second copy of the configuration.
#[derive(Clone, Debug)]
enum SharedConfiguration {
    Genesis(Arc<Configuration>),
    Record(Arc<ConfigurationRecord>),
}

impl Deref for SharedConfiguration {
    type Target = Configuration;

    fn deref(&self) -> &Configuration {
        match self {
            Self::Genesis(configuration) => configuration,
            Self::Record(record) => &record.change.configuration,
        }
    }
}

#[derive(Clone, Debug)]
struct ClientIndex {
    /// Omits the suspended keys.
    roles: BTreeMap<[u8; 32], ClientRole>,
    /// Of `configuration.members`, whose long items would cost a search several cache misses.
    member_ids: Vec<MemberId>,
    /// In the same order, from [`Member::iter_signing_keys`].
    signing_keys: Vec<[Option<PublicKey>; 2]>,
}

impl Committee {
    /// The committee of epoch 0.
    pub fn from_genesis(configuration: Configuration) -> Result<Self, ConfigurationError> {
        configuration.validate()?;
        let ledger_id = configuration.compute_digest();
        let configuration = SharedConfiguration::Genesis(configuration.into());
        Ok(Self::new(ledger_id, Epoch(0), configuration, Checkpoint::empty(), None))
    }

    /// Of the epoch that the valid `record` starts at `checkpoint`. `previous` has the certifiers that it ends.
    pub(crate) fn from_record(
        previous: &Self,
        record: Arc<ConfigurationRecord>,
        checkpoint: Checkpoint,
    ) -> Self {
        let change = &record.change;
        let continues_span = !record.signatures.is_empty()
            && change.configuration.has_same_certifiers(previous.configuration());
        let (ledger_id, epoch) = (change.ledger_id, change.epoch);
        let span = change.certifiers.filter(|_| continues_span);
        Self::new(ledger_id, epoch, SharedConfiguration::Record(record), checkpoint, span)
    }

    /// `configuration` must be valid. The epoch continues `previous_span`, or else starts a span.
    fn new(
        ledger_id: LedgerId,
        epoch: Epoch,
        configuration: SharedConfiguration,
        checkpoint: Checkpoint,
        previous_span: Option<CertifierSpan>,
    ) -> Self {
        let configuration_digest = configuration.compute_digest();
        // C3: blocks and certificates of the previous epoch differ between nodes. These values do not.
        let digest = Domain::Genesis.hash(&(ledger_id, epoch, configuration_digest, checkpoint));
        Self {
            ledger_id,
            epoch,
            configuration_digest,
            genesis_block: BlockRef { height: Height(0), digest, checkpoint },
            quorums: configuration.get_quorums(),
            certifier_span: CertifierSpan {
                first_epoch: previous_span.map_or(epoch, |span| span.first_epoch),
                first_genesis_digest: previous_span
                    .map_or(digest, |span| span.first_genesis_digest),
                last_genesis_digest: digest,
            },
            follows_recovery: false,
            clients: OnceLock::new(),
            retired_keys: Arc::default(),
            configuration,
        }
    }

    /// C12: a copy for `epoch`, which has the same certifiers. For another epoch than this one, its clients
    /// and its genesis block are unknown, so it serves only to verify signatures of nodes and operators.
    pub(crate) fn copy_for_epoch(&self, epoch: Epoch) -> Self {
        let (configuration, retired_keys) = (self.configuration.clone(), self.retired_keys.clone());
        Self { epoch, configuration, clients: OnceLock::new(), retired_keys, ..*self }
    }

    pub(crate) fn mark_recovery(self) -> Self {
        Self { follows_recovery: true, ..self }
    }

    /// C12: what the change that ends this epoch states.
    pub(crate) fn get_certifier_span(&self) -> Option<CertifierSpan> {
        self.format_version().has_member_tree().then_some(self.certifier_span)
    }

    /// C12: whether a recovery has started this epoch within a span, by completing a change of members.
    /// Only the proof of the epoch's end then confirms its genesis block.
    pub fn follows_completed_change(&self) -> bool {
        self.follows_recovery && self.certifier_span.first_epoch < self.epoch
    }

    fn get_clients(&self) -> &ClientIndex {
        self.clients.get_or_init(|| {
            let Configuration { members, .. } = &*self.configuration;
            let keys = self.configuration.iter_clients();
            let mut roles = BTreeMap::from_iter(keys.map(|(role, key)| (*key.as_bytes(), role)));
            for key in members.iter().flat_map(|member| &member.suspended_keys) {
                roles.remove(key.as_bytes());
            }
            let member_ids = members.iter().map(|member| member.id).collect();
            let get_keys =
                |it: &Member| [0, 1].map(|index| it.iter_signing_keys().nth(index).copied());
            ClientIndex { roles, member_ids, signing_keys: members.iter().map(get_keys).collect() }
        })
    }

    /// Replaces the thresholds, so that tests can show that the correct ones are necessary.
    #[cfg(feature = "fixtures")]
    #[must_use]
    pub fn with_quorums(self, quorums: Quorums) -> Self {
        Self { quorums, ..self }
    }

    pub fn ledger_id(&self) -> LedgerId {
        self.ledger_id
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn configuration(&self) -> &Configuration {
        &self.configuration
    }

    /// Selects the encodings and the rules of this epoch.
    pub fn format_version(&self) -> FormatVersion {
        self.configuration.format_version
    }

    pub fn configuration_digest(&self) -> Digest {
        self.configuration_digest
    }

    /// The block at height 0. It has no header, and its checkpoint ends the previous epoch.
    pub fn genesis_block(&self) -> BlockRef {
        self.genesis_block
    }

    pub fn quorums(&self) -> Quorums {
        self.quorums
    }

    /// The number of votes that commit a header's own checkpoint.
    pub fn get_one_round_threshold(&self) -> usize {
        match self.configuration.commit_rule {
            CommitRule::Hybrid if self.has_echo_round() => self.quorums.quorum,
            CommitRule::Hybrid => self.quorums.fast_quorum,
            CommitRule::EnclaveOnly => self.quorums.majority,
        }
    }

    /// S8: whether a vote needs a lock. Where `fast_quorum` is `quorum`, only block times need it.
    pub fn has_echo_round(&self) -> bool {
        self.format_version().commits_in_one_round()
            && self.configuration.commit_rule == CommitRule::Hybrid
            && (self.quorums.fast_quorum > self.quorums.quorum
                || self.format_version().has_echoes_at_every_size())
    }

    /// V4: among any `quorum` reports, this many contain each block that has committed in one round.
    pub fn get_min_report_count(&self) -> usize {
        let Quorums { node_count, max_faulty, quorum, .. } = self.quorums;
        (self.get_one_round_threshold() + quorum).saturating_sub(node_count + max_faulty).max(1)
    }

    /// S1: voting nodes lead in turn.
    pub fn get_leader(&self, view: View) -> NodeId {
        let nodes = &self.configuration.nodes;
        nodes[(view.0 % nodes.len() as u64) as usize].id
    }

    pub fn get_voter(&self, node_id: NodeId) -> Result<&NodeIdentity, VerifyError> {
        let nodes = &self.configuration.nodes;
        let index = nodes.binary_search_by_key(&node_id, |node| node.id);
        index.map(|index| &nodes[index]).map_err(|_| VerifyError::UnknownNode(node_id))
    }

    /// Finds a voting or standby node.
    pub fn find_node(&self, node_id: NodeId) -> Option<&NodeIdentity> {
        self.configuration.iter_all_nodes().find(|node| node.id == node_id)
    }

    /// Whether `key` is that of a client and not suspended, or the host key of a voting or standby node.
    pub fn is_key_listed(&self, key: &PublicKey) -> bool {
        self.find_role(key).is_some()
            || self.configuration.iter_all_nodes().any(|node| node.host_key == *key)
    }

    fn get_member_index(&self, member_id: MemberId) -> Result<usize, VerifyError> {
        let index = self.get_clients().member_ids.binary_search(&member_id);
        index.or(Err(VerifyError::UnknownMember(member_id)))
    }

    pub fn get_member(&self, member_id: MemberId) -> Result<&Member, VerifyError> {
        Ok(&self.configuration.members[self.get_member_index(member_id)?])
    }

    /// A member of this epoch that `later` lacks.
    pub fn find_removed_member(&self, later: &Self) -> Option<MemberId> {
        let (member_ids, later_ids) =
            (&self.get_clients().member_ids, &later.get_clients().member_ids);
        // Every open call of a node compares each epoch, and most keep all members.
        if member_ids == later_ids {
            return None;
        }
        member_ids.iter().copied().find(|id| later_ids.binary_search(id).is_err())
    }

    /// The key that signs the member's submissions, and during a rotation the other one.
    pub fn get_signing_keys(
        &self,
        member_id: MemberId,
    ) -> Result<(&PublicKey, Option<&PublicKey>), VerifyError> {
        let [key, other_key] =
            &self.get_clients().signing_keys[self.get_member_index(member_id)?];
        Ok((key.as_ref().ok_or(VerifyError::UnknownMember(member_id))?, other_key.as_ref()))
    }

    /// Whether `key` may sign submissions of the member.
    pub fn is_signing_key(&self, member_id: MemberId, key: &PublicKey) -> bool {
        self.get_member(member_id).is_ok_and(|it| it.iter_signing_keys().any(|it| it == key))
    }

    pub fn get_operator_key(&self, operator_id: OperatorId) -> Result<&PublicKey, VerifyError> {
        let operator = self.configuration.operators.iter().find(|it| it.id == operator_id);
        Ok(&operator.ok_or(VerifyError::UnknownOperator(operator_id))?.key)
    }

    pub fn find_role(&self, key: &PublicKey) -> Option<ClientRole> {
        self.get_clients().roles.get(key.as_bytes()).copied()
    }

    pub fn check_epoch(&self, epoch: Epoch) -> Result<(), VerifyError> {
        if epoch != self.epoch {
            return Err(VerifyError::WrongEpoch { actual: epoch, expected: self.epoch });
        }
        Ok(())
    }

    /// Verifies that distinct voting nodes, in ascending order, signed `statement`.
    pub fn verify_signatures(
        &self,
        statement: &Statement,
        signatures: &[NodeSignature],
    ) -> Result<(), VerifyError> {
        let mut batch = SignatureBatch::default();
        self.queue_signatures(statement, signatures, &mut batch)?;
        batch.verify()
    }

    /// Like [`Committee::verify_signatures`], and leaves the verification to `batch`.
    pub(crate) fn queue_signatures<'key>(
        &'key self,
        statement: &Statement,
        signatures: &[NodeSignature],
        batch: &mut SignatureBatch<'key>,
    ) -> Result<(), VerifyError> {
        check_order(signatures)?;
        let message = statement.encode_signed_bytes(self.ledger_id, self.epoch);
        signatures.iter().try_for_each(|signed| {
            batch.push(&self.get_voter(signed.node_id)?.enclave_key, &message, &signed.signature)
        })
    }

    /// C1: verifies that a quorum of distinct operators, in ascending order, signed `message`.
    pub fn verify_operator_quorum(
        &self,
        message: &[u8],
        signatures: &[OperatorSignature],
    ) -> Result<(), VerifyError> {
        let (actual, required) = (signatures.len(), self.configuration.get_operator_quorum());
        if actual < required {
            return Err(VerifyError::WrongSignatureCount { actual, required });
        }
        self.verify_operator_signatures(message, signatures)
    }

    /// Verifies that distinct operators, in ascending order, signed `message`.
    pub fn verify_operator_signatures(
        &self,
        message: &[u8],
        signatures: &[OperatorSignature],
    ) -> Result<(), VerifyError> {
        if !signatures.is_sorted_by(|left, right| left.operator_id < right.operator_id) {
            return Err(VerifyError::UnorderedSigners);
        }
        signatures.iter().try_for_each(|signed| {
            self.get_operator_key(signed.operator_id)?.verify(message, &signed.signature)
        })
    }
}
