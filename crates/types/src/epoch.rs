//! Configuration changes (C1 to C4).

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::configuration::Signed;
use crate::encoding::encode;
use crate::leaf::hash_configuration_leaf;
use crate::merkle::verify_inclusion;
use crate::{
    Certificate, Checkpoint, Committee, Configuration, ConfigurationError, Digest, Domain, Epoch,
    LedgerId, MemberId, OperatorId, RecoveryPlan, Signature, SigningKey, VerifyError,
};

/// C12: consecutive epochs whose configurations differ only in members and auditors. A record without
/// signatures, which is that of a recovery, starts a new span too.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct CertifierSpan {
    pub first_epoch: Epoch,
    /// Of the genesis block of `first_epoch`.
    pub first_genesis_digest: Digest,
    /// Of the genesis block of the last epoch.
    pub last_genesis_digest: Digest,
}

/// What operators sign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigurationChange {
    pub ledger_id: LedgerId,
    /// The epoch that the change starts.
    pub epoch: Epoch,
    pub previous_configuration_digest: Digest,
    pub configuration: Configuration,
    /// Ends with the previous epoch. Present if that epoch's version has a member tree.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certifiers: Option<CertifierSpan>,
}

impl ConfigurationChange {
    fn serialize_with<W: Write>(
        &self,
        configuration: impl BorshSerialize,
        writer: &mut W,
    ) -> io::Result<()> {
        let fields =
            (self.ledger_id, self.epoch, self.previous_configuration_digest, configuration);
        BorshSerialize::serialize(&fields, writer)?;
        match self.configuration.format_version.has_member_tree() {
            true => BorshSerialize::serialize(&self.certifiers, writer),
            false => Ok(()),
        }
    }
}

impl BorshSerialize for ConfigurationChange {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.serialize_with(&self.configuration, writer)
    }
}

impl BorshSerialize for Signed<'_, ConfigurationChange> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.serialize_with(Signed(&self.0.configuration), writer)
    }
}

impl BorshDeserialize for ConfigurationChange {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (ledger_id, epoch, previous_configuration_digest) = <_>::deserialize_reader(reader)?;
        let configuration = Configuration::deserialize_reader(reader)?;
        let certifiers = match configuration.format_version.has_member_tree() {
            true => <_>::deserialize_reader(reader)?,
            false => None,
        };
        Ok(Self { ledger_id, epoch, previous_configuration_digest, configuration, certifiers })
    }
}

impl ConfigurationChange {
    /// The change from the epoch of `committee` to `configuration`.
    pub fn new(committee: &Committee, configuration: Configuration) -> Self {
        Self {
            ledger_id: committee.ledger_id(),
            epoch: committee.epoch().next(),
            previous_configuration_digest: committee.configuration_digest(),
            configuration,
            certifiers: committee.get_certifier_span(),
        }
    }

    pub fn sign(&self, operator_id: OperatorId, key: &SigningKey) -> OperatorSignature {
        OperatorSignature { operator_id, signature: key.sign(&self.encode_signed_bytes()) }
    }

    pub fn encode_signed_bytes(&self) -> Vec<u8> {
        Domain::ConfigurationChange.encode(&Signed(self))
    }

    /// Checks that the change may follow the epoch of `committee`.
    pub fn validate(&self, committee: &Committee) -> Result<(), VerifyError> {
        if !self.configuration.members.is_complete() {
            return Err(ConfigurationError::OmittedMembers.into());
        }
        self.validate_link(committee, false)?;
        self.configuration.validate_key_points()?;
        Ok(self.configuration.validate_proved_fields()?)
    }

    /// With `may_skip_epochs`, `committee` may be that of any epoch in `certifiers`.
    fn validate_link(
        &self,
        committee: &Committee,
        may_skip_epochs: bool,
    ) -> Result<(), VerifyError> {
        if self.ledger_id != committee.ledger_id() {
            return Err(VerifyError::WrongLedger {
                actual: self.ledger_id,
                expected: committee.ledger_id(),
            });
        }
        let expected = committee.epoch().next();
        let skips_epochs = may_skip_epochs && self.certifiers.is_some() && self.epoch > expected;
        if self.epoch != expected && !skips_epochs {
            return Err(VerifyError::WrongEpoch { actual: self.epoch, expected });
        }
        let span = committee.get_certifier_span();
        let get_start = |span: CertifierSpan| (span.first_epoch, span.first_genesis_digest);
        let is_linked = match skips_epochs {
            true => self.certifiers.map(get_start) == span.map(get_start),
            false => {
                self.certifiers == span
                    && self.previous_configuration_digest == committee.configuration_digest()
            }
        };
        if !is_linked {
            return Err(VerifyError::InvalidEpochChange(
                "it does not follow the current configuration",
            ));
        }
        let (old, new) = (committee.configuration(), &self.configuration);
        if (old.test_ledger, old.commit_rule) != (new.test_ledger, new.commit_rule) {
            return Err(VerifyError::InvalidEpochChange(
                "test_ledger and commit_rule are fixed at genesis",
            ));
        }
        if old.format_version.has_key_conflicts() && old.keyed_streams != new.keyed_streams {
            return Err(VerifyError::InvalidEpochChange(
                "keyed_streams is fixed at the activation of format_version 3",
            ));
        }
        if new.format_version < old.format_version {
            return Err(VerifyError::InvalidEpochChange("format_version never decreases"));
        }
        Ok(())
    }
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct OperatorSignature {
    pub operator_id: OperatorId,
    pub signature: Signature,
}

/// C1: a change with signatures in ascending order of operator ID.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigurationRecord {
    pub change: ConfigurationChange,
    pub signatures: Vec<OperatorSignature>,
}

impl ConfigurationRecord {
    pub fn compute_leaf_hash(&self) -> Digest {
        hash_configuration_leaf(&encode(&(Signed(&self.change), &self.signatures)))
    }

    /// Verifies that a quorum of the operators of `committee` signed a change that may follow it.
    pub fn verify(&self, committee: &Committee) -> Result<(), VerifyError> {
        self.change.validate(committee)?;
        committee.verify_operator_quorum(&self.change.encode_signed_bytes(), &self.signatures)
    }

    /// C2: verifies that the record is the last leaf of `checkpoint`, where the next epoch starts.
    pub(crate) fn derive_next_committee(
        self: &Arc<Self>,
        committee: &Committee,
        inclusion_proof: &[Digest],
        checkpoint: Checkpoint,
    ) -> Result<Committee, VerifyError> {
        if checkpoint.size <= committee.genesis_block().checkpoint.size {
            return Err(VerifyError::InvalidEpochChange("the epoch has no leaf"));
        }
        verify_inclusion(
            self.compute_leaf_hash(),
            checkpoint.size - 1,
            inclusion_proof,
            checkpoint,
        )?;
        Ok(Committee::from_record(committee, self.clone(), checkpoint))
    }
}

/// C3: shows that `record` is the last leaf of the epoch that it ends.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochProof {
    pub record: Arc<ConfigurationRecord>,
    pub inclusion_proof: Vec<Digest>,
    pub certificate: Arc<Certificate>,
}

impl EpochProof {
    /// C12: the first epoch whose committee verifies this proof. A recovery skips no epoch.
    pub fn get_first_certifying_epoch(&self) -> Epoch {
        let change = &self.record.change;
        let span = change.certifiers.filter(|_| !self.certificate.header.is_recovery());
        span.map_or(Epoch(change.epoch.0.saturating_sub(1)), |span| span.first_epoch)
    }

    /// C12: checks that a chain may have this proof directly after `committee`. Verifies no signature.
    pub(crate) fn validate_link(&self, committee: &Committee) -> Result<(), VerifyError> {
        let may_skip_epochs =
            !self.certificate.header.is_recovery() && !committee.follows_completed_change();
        self.record.change.validate_link(committee, may_skip_epochs)
    }

    /// Verifies the proof against the epoch that it ends, or an earlier one with the same certifiers (C12).
    /// Returns the next committee.
    pub fn verify(&self, committee: &Committee) -> Result<Committee, VerifyError> {
        let ConfigurationRecord { change, signatures } = &*self.record;
        self.validate_link(committee)?;
        change.configuration.validate_proved_fields()?;
        let ended = committee.copy_for_epoch(Epoch(change.epoch.0 - 1));
        let certificate = Certificate::clone(&self.certificate).verify(&ended)?;
        let checkpoint = certificate.checkpoint();
        if certificate.header.is_recovery() {
            let Self { record, inclusion_proof, .. } = self.clone();
            let plan = RecoveryPlan { record, inclusion_proof, header: certificate.header };
            return plan.derive_next_committee(&ended);
        }
        ended.verify_operator_quorum(&change.encode_signed_bytes(), signatures)?;
        self.record.derive_next_committee(&ended, &self.inclusion_proof, checkpoint)
    }

    /// An equally valid proof that proves at most the member `kept_id`. A proof of version 1 needs all
    /// members, and so does a recovery block, whose batch digest covers them.
    pub fn omit_members(self: &Arc<Self>, kept_id: Option<MemberId>) -> Arc<Self> {
        let mut proof = self.clone();
        if self.record.change.configuration.format_version.has_member_tree()
            && !self.certificate.header.is_recovery()
        {
            let record = Arc::make_mut(&mut Arc::make_mut(&mut proof).record);
            let members = &mut record.change.configuration.members;
            *members = members.omit_members(kept_id);
        }
        proof
    }
}
