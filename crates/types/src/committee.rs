//! A validated configuration together with its position in the ledger's history.

use std::collections::BTreeMap;

use crate::votes::check_order;
use crate::{
    BlockRef, Checkpoint, ClientRole, CommitRule, Configuration, ConfigurationError, Digest,
    Domain, Epoch, FormatVersion, Height, LedgerId, MemberId, NodeId, NodeIdentity, NodeSignature,
    OperatorId, OperatorSignature, PublicKey, Quorums, SignatureBatch, Statement, VerifyError,
    View,
};

/// Everything that is needed to verify the signatures of one epoch.
#[derive(Clone, Debug)]
pub struct Committee {
    ledger_id: LedgerId,
    epoch: Epoch,
    configuration: Configuration,
    configuration_digest: Digest,
    genesis_block: BlockRef,
    quorums: Quorums,
    roles: BTreeMap<[u8; 32], ClientRole>,
    /// Of `configuration.members`, whose long items would cost a search several cache misses.
    member_ids: Vec<MemberId>,
}

impl Committee {
    /// The committee of epoch 0.
    pub fn from_genesis(configuration: Configuration) -> Result<Self, ConfigurationError> {
        let ledger_id = configuration.compute_digest();
        Self::new(ledger_id, Epoch(0), configuration, Checkpoint::empty())
    }

    pub(crate) fn new(
        ledger_id: LedgerId,
        epoch: Epoch,
        configuration: Configuration,
        checkpoint: Checkpoint,
    ) -> Result<Self, ConfigurationError> {
        configuration.validate()?;
        let configuration_digest = configuration.compute_digest();
        // C3: blocks and certificates of the previous epoch differ between nodes. These values do not.
        let digest = Domain::Genesis.hash(&(ledger_id, epoch, configuration_digest, checkpoint));
        Ok(Self {
            ledger_id,
            epoch,
            configuration_digest,
            genesis_block: BlockRef { height: Height(0), digest, checkpoint },
            quorums: configuration.get_quorums(),
            roles: configuration
                .iter_clients()
                .map(|(role, key)| (*key.as_bytes(), role))
                .collect(),
            member_ids: configuration.members.iter().map(|member| member.id).collect(),
            configuration,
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
            CommitRule::Hybrid => self.quorums.fast_quorum,
            CommitRule::EnclaveOnly => self.quorums.majority,
        }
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

    /// Whether `key` is that of a client, or the host key of a voting or standby node.
    pub fn is_key_listed(&self, key: &PublicKey) -> bool {
        self.find_role(key).is_some()
            || self.configuration.iter_all_nodes().any(|node| node.host_key == *key)
    }

    pub fn get_member_key(&self, member_id: MemberId) -> Result<&PublicKey, VerifyError> {
        let index = self.member_ids.binary_search(&member_id);
        Ok(&self.configuration.members[index.or(Err(VerifyError::UnknownMember(member_id)))?].key)
    }

    pub fn get_operator_key(&self, operator_id: OperatorId) -> Result<&PublicKey, VerifyError> {
        let operator = self.configuration.operators.iter().find(|it| it.id == operator_id);
        Ok(&operator.ok_or(VerifyError::UnknownOperator(operator_id))?.key)
    }

    pub fn find_role(&self, key: &PublicKey) -> Option<ClientRole> {
        self.roles.get(key.as_bytes()).copied()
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
