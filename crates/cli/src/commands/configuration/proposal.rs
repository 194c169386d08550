//! The file that carries a change, a recovery plan or a loss from operator to operator.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use nuvale_api::files::{create_file, read_json_file, replace_file_with_mode};
use nuvale_client::Signer;
use nuvale_execution::{FullBlock, SignedLoss};
use nuvale_types::{
    ClientRole, Committee, ConfigurationChange, ConfigurationError, Digest, Domain, Epoch,
    EpochChain, EpochProof, OperatorSignature, PlannedSnapshot, RecoveryPlan, VerifyError,
};
use serde::{Deserialize, Serialize};

use super::carried_blocks::CarriedBlocks;
use super::diff::diff_configurations;
use crate::exit::ClassifyError;

const PROPOSAL_FILE_VERSION: u8 = 1;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// C1.
    Change(Box<ConfigurationChange>),
    /// C5.
    Recovery(Box<RecoveryPlan>),
    /// J6: the digest of the proposal's loss. It starts no epoch.
    Loss(Digest),
}

impl Action {
    fn find_change(&self) -> Option<&ConfigurationChange> {
        match self {
            Self::Change(change) => Some(change),
            Self::Recovery(plan) => Some(&plan.record.change),
            Self::Loss(_) => None,
        }
    }

    fn validate(&self, epochs: &EpochChain) -> Result<(), VerifyError> {
        let committee = epochs.current();
        match self {
            Self::Change(change) => {
                change.validate(committee).and(epochs.check_change_is_signable())
            }
            // A plan that completes a change has that change's record, with its signatures.
            Self::Recovery(plan) if !plan.record.signatures.is_empty() => {
                plan.record.verify(committee).and_then(|()| plan.validate(committee).map(drop))
            }
            Self::Recovery(plan) => plan.validate(committee).map(drop),
            Self::Loss(_) => Ok(()),
        }
    }

    /// A plan that completes a signed change has no choice of configuration.
    fn find_identity_error(&self, epochs: &EpochChain) -> Option<ConfigurationError> {
        let is_fixed = matches!(self, Self::Recovery(plan) if !plan.record.signatures.is_empty());
        let change = self.find_change()?;
        let is_open = !is_fixed && change.epoch == epochs.current().epoch().next();
        epochs.check_identities(&change.configuration).err().filter(|_| is_open)
    }

    pub fn compute_digest(&self) -> Digest {
        Digest::hash_parts(&[&self.encode_signed_bytes()])
    }

    fn encode_signed_bytes(&self) -> Vec<u8> {
        match self {
            Self::Change(change) => change.encode_signed_bytes(),
            Self::Recovery(plan) => plan.encode_signed_bytes(),
            Self::Loss(digest) => Domain::Loss.encode(digest),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ProposalFile {
    format_version: u8,
    action: Action,
    signatures: Vec<OperatorSignature>,
    /// Lead from the genesis to the epoch that the action ends, so that signing needs no network.
    epoch_proofs: Vec<Arc<EpochProof>>,
    #[serde(default, skip_serializing_if = "CarriedBlocks::is_empty")]
    blocks: CarriedBlocks,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    snapshot: Option<PlannedSnapshot>,
    #[serde(default, skip_serializing_if = "Option::is_none", with = "super::base64_field")]
    loss: Option<SignedLoss>,
}

/// A valid action with valid signatures, which may be fewer than a quorum.
pub struct Proposal {
    file: ProposalFile,
    /// From the file's own proofs, up to the epoch that the action ends.
    epochs: EpochChain,
    /// C7: why operators must not sign. An older version may have written the proposal.
    identity_error: Option<ConfigurationError>,
}

impl Proposal {
    /// An unsigned proposal that ends the newest of `epochs`.
    pub fn new(
        epochs: &EpochChain,
        action: Action,
        blocks: Vec<Arc<FullBlock>>,
    ) -> anyhow::Result<Self> {
        action.validate(epochs).context("the change is refused")?;
        let identity_error = action.find_identity_error(epochs);
        // The carried blocks need the member keys and the end of each of their epochs.
        let first_epoch =
            blocks.first().map_or(epochs.current().epoch(), |it| it.block.header.epoch);
        let mut epoch_proofs = epochs.list_required_proofs(Epoch(0), first_epoch);
        epoch_proofs.extend_from_slice(epochs.get_proofs_after(first_epoch));
        let file = ProposalFile {
            format_version: PROPOSAL_FILE_VERSION,
            action,
            signatures: Vec::new(),
            epoch_proofs,
            blocks: CarriedBlocks(blocks),
            snapshot: None,
            loss: None,
        };
        let proposal = Self { file, epochs: epochs.clone(), identity_error };
        proposal.check_identities().map(|()| proposal)
    }

    pub fn with_snapshot(mut self, digest: Digest) -> Self {
        self.file.snapshot = Some(PlannedSnapshot { digest, signatures: Vec::new() });
        self
    }

    pub fn with_loss(mut self, loss: Option<SignedLoss>) -> Self {
        // Its ranges can be of any epoch.
        if loss.is_some() {
            self.file.epoch_proofs = self.epochs.proofs().to_vec();
        }
        self.file.loss = loss;
        self
    }

    /// An unsigned proposal of `loss` alone, whose epoch is the newest of `epochs`.
    pub fn from_loss(epochs: &EpochChain, loss: SignedLoss) -> anyhow::Result<Self> {
        let action = Action::Loss(loss.declaration.compute_digest());
        Ok(Self::new(epochs, action, Vec::new())?.with_loss(Some(loss)))
    }

    /// The loss of a recovery plan or of a declaration. Fails unless a quorum has signed it.
    pub fn find_signed_loss(&self) -> anyhow::Result<Option<&SignedLoss>> {
        let Some(loss) = &self.file.loss else { return Ok(None) };
        let (count, required) =
            (loss.signatures.len(), self.committee().configuration().get_operator_quorum());
        ensure!(
            count >= required,
            "the lost blocks are signed by {count} of the {required} operators that they need"
        );
        Ok(Some(loss))
    }

    /// The snapshot of a recovery plan, if a quorum has signed it.
    pub fn find_signed_snapshot(&self) -> Option<&PlannedSnapshot> {
        let required = self.committee().configuration().get_operator_quorum();
        self.file.snapshot.as_ref().filter(|snapshot| snapshot.signatures.len() >= required)
    }

    /// Verifies the file against `epochs`, and adds its epoch proofs to them.
    pub fn read(path: &Path, epochs: &mut EpochChain) -> anyhow::Result<Self> {
        let file = read_json_file(path).context("cannot load the proposal").or_usage_error()?;
        Self::verify(file, epochs).with_context(|| format!("the proposal {path:?} is invalid"))
    }

    fn verify(file: ProposalFile, known_epochs: &mut EpochChain) -> Result<Self, VerifyError> {
        if file.format_version != PROPOSAL_FILE_VERSION {
            return Err(VerifyError::UnsupportedVersion(file.format_version));
        }
        let genesis = Committee::clone(known_epochs.get_committee(Epoch(0))?);
        let mut epochs = EpochChain::from_committee(genesis);
        for proof in &file.epoch_proofs {
            epochs.extend(proof.clone())?;
            known_epochs.extend(proof.clone())?;
        }
        let committee = epochs.current();
        committee.configuration().validate()?;
        file.action.validate(&epochs)?;
        committee
            .verify_operator_signatures(&file.action.encode_signed_bytes(), &file.signatures)?;
        match &file.action {
            Action::Recovery(plan) => {
                file.blocks.verify(plan, &epochs)?;
                if let Some(snapshot) = &file.snapshot {
                    let signed_bytes = snapshot.encode_signed_bytes(&plan.header);
                    committee.verify_operator_signatures(&signed_bytes, &snapshot.signatures)?;
                }
            }
            Action::Change(_) | Action::Loss(_) => {
                VerifyError::check_limit("the snapshot count", file.snapshot.iter().len(), 0)?;
                VerifyError::check_limit("the block count", file.blocks.0.len(), 0)?
            }
        }
        let loss_digest = file.loss.as_ref().map(|loss| loss.declaration.compute_digest());
        let has_expected_loss = match file.action {
            Action::Change(_) => loss_digest.is_none(),
            Action::Recovery(_) => true,
            Action::Loss(digest) => loss_digest == Some(digest),
        };
        if !has_expected_loss {
            return Err(VerifyError::Malformed("the loss does not match the action".into()));
        }
        if let Some(loss) = &file.loss {
            committee.check_epoch(loss.declaration.epoch)?;
            loss.verify_content(&epochs)?;
            let signed_bytes = loss.declaration.encode_signed_bytes();
            committee.verify_operator_signatures(&signed_bytes, &loss.signatures)?;
        }
        Ok(Self { identity_error: file.action.find_identity_error(known_epochs), file, epochs })
    }

    pub fn check_identities(&self) -> anyhow::Result<()> {
        self.identity_error.clone().map_or(Ok(()), Err).context("the change is refused")
    }

    /// Only its owner can read a file with payloads.
    fn get_file_mode(&self) -> u32 {
        if self.file.blocks.is_empty() { 0o644 } else { 0o600 }
    }

    /// Fails if the file exists, because it may hold signatures.
    pub fn create(&self, path: &Path) -> anyhow::Result<()> {
        let result = create_file(path, self.get_file_mode(), &serde_json::to_vec(&self.file)?);
        let describe = || format!("cannot create {path:?}; --output must name a new file");
        result.with_context(describe).or_usage_error()
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let result =
            replace_file_with_mode(path, self.get_file_mode(), &serde_json::to_vec(&self.file)?);
        result.with_context(|| format!("cannot write {path:?}"))
    }

    pub fn action(&self) -> &Action {
        &self.file.action
    }

    /// Lowest first.
    pub fn carried_blocks(&self) -> &[Arc<FullBlock>] {
        &self.file.blocks.0
    }

    pub fn committee(&self) -> &Committee {
        self.epochs.current()
    }

    pub fn epochs(&self) -> &EpochChain {
        &self.epochs
    }

    /// Identifies what operators sign.
    fn compute_digest(&self) -> Digest {
        let digest = self.action().compute_digest();
        let digest = (self.file.snapshot.as_ref())
            .map_or(digest, |it| Digest::hash_parts(&[&digest.0, &it.digest.0]));
        (self.file.loss.as_ref()).map_or(digest, |it| {
            Digest::hash_parts(&[&digest.0, &it.declaration.compute_digest().0])
        })
    }

    pub async fn sign(&mut self, key: &Signer) -> anyhow::Result<()> {
        let Some(ClientRole::Operator(operator_id)) = self.committee().find_role(&key.public_key())
        else {
            bail!("the key is not that of an operator of epoch {}", self.committee().epoch());
        };
        self.check_identities()?;
        let sign =
            async |message| key.sign_message(message).await.map_err(nuvale_client::Error::from);
        let signature = sign(self.action().encode_signed_bytes()).await?;
        add_signatures(&mut self.file.signatures, &[OperatorSignature { operator_id, signature }]);
        if let (Action::Recovery(plan), Some(snapshot)) =
            (&self.file.action, &mut self.file.snapshot)
        {
            let signature = sign(snapshot.encode_signed_bytes(&plan.header)).await?;
            add_signatures(
                &mut snapshot.signatures,
                &[OperatorSignature { operator_id, signature }],
            );
        }
        if let Some(loss) = &mut self.file.loss {
            let signature = sign(loss.declaration.encode_signed_bytes()).await?;
            add_signatures(&mut loss.signatures, &[OperatorSignature { operator_id, signature }]);
        }
        Ok(())
    }

    pub fn merge(&mut self, other: &Self) -> anyhow::Result<()> {
        // A plan of version 0.1.0 has no snapshot.
        let has_snapshots = self.file.snapshot.is_some() && other.file.snapshot.is_some();
        let [actual, expected] = [other, self].map(|proposal| match has_snapshots {
            true => proposal.compute_digest(),
            false => proposal.action().compute_digest(),
        });
        ensure!(actual == expected, "it is proposal {actual}, expected {expected}");
        add_signatures(&mut self.file.signatures, &other.file.signatures);
        if let Some(added) = &other.file.snapshot {
            let snapshot = self.file.snapshot.get_or_insert_with(|| added.clone());
            add_signatures(&mut snapshot.signatures, &added.signatures);
        }
        if let Some(added) = &other.file.loss {
            let loss = self.file.loss.get_or_insert_with(|| added.clone());
            ensure!(loss.declaration == added.declaration, "it accepts the loss of other blocks");
            add_signatures(&mut loss.signatures, &added.signatures);
        }
        if other.carried_blocks().len() > self.carried_blocks().len() {
            self.file.blocks = other.file.blocks.clone();
        }
        Ok(())
    }

    /// Fails unless a quorum of operators has signed.
    pub fn get_quorum_signatures(&self) -> anyhow::Result<&[OperatorSignature]> {
        let required = self.committee().configuration().get_operator_quorum();
        let signatures = &self.file.signatures;
        ensure!(signatures.len() >= required, "the proposal is {}", self.describe_signatures());
        Ok(signatures)
    }

    pub fn describe_signatures(&self) -> String {
        let signers: Vec<_> =
            self.file.signatures.iter().map(|signed| signed.operator_id.0).collect();
        let (count, required) =
            (signers.len(), self.committee().configuration().get_operator_quorum());
        format!("signed by {count} of the {required} operators that it needs: {signers:?}")
    }
}

fn add_signatures(signatures: &mut Vec<OperatorSignature>, added: &[OperatorSignature]) {
    signatures.extend(added);
    signatures.sort_by_key(|signed| signed.operator_id);
    signatures.dedup_by_key(|signed| signed.operator_id);
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (change, epoch) = (self.action().find_change(), self.committee().epoch());
        writeln!(formatter, "proposal {}", self.compute_digest())?;
        let next_epoch = change.map(|change| format!(" to {}", change.epoch)).unwrap_or_default();
        writeln!(formatter, "ledger {}, epoch {epoch}{next_epoch}", self.epochs.ledger_id())?;
        if let Action::Recovery(plan) = self.action() {
            let checkpoint = plan.header.prepared.checkpoint;
            writeln!(
                formatter,
                "DISASTER RECOVERY: keeps {} entries with root {}, and voids every certificate of \
                 epoch {epoch} beyond them",
                checkpoint.size, checkpoint.root
            )?;
            if plan.has_unproved_tail() {
                let position = plan.header.get_certified_size();
                writeln!(
                    formatter,
                    "UNPROVED TAIL: acknowledged entries from position {position} on may be lost"
                )?;
            }
            writeln!(formatter, "carries the last {} blocks", self.carried_blocks().len())?;
        }
        for range in self.file.loss.iter().flat_map(|loss| &loss.declaration.ranges) {
            let (blocks, positions) = (range.get_blocks(), range.get_positions());
            writeln!(
                formatter,
                "LOST HISTORY: {} entries from position {}, from block {} of epoch {} until before \
                 block {} of epoch {}",
                positions.end - positions.start,
                positions.start,
                blocks.start.1,
                blocks.start.0,
                blocks.end.1,
                blocks.end.0
            )?;
        }
        let first_lost = self.file.loss.as_ref().and_then(|loss| loss.declaration.ranges.first());
        for (node_id, (last_epoch, _)) in self.epochs.list_removed_nodes() {
            if first_lost.is_some_and(|range| range.get_blocks().start.0 <= last_epoch) {
                writeln!(
                    formatter,
                    "REMOVED NODE: node {node_id} may hold lost blocks. Unless it was wiped or destroyed, \
                     return it with `--readd {node_id}`"
                )?;
            }
        }
        let current = self.committee().configuration();
        for line in change.iter().flat_map(|it| diff_configurations(current, &it.configuration)) {
            writeln!(formatter, "{line}")?;
        }
        formatter.write_str(&self.describe_signatures())
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::Signature;
    use nuvale_types::fixtures::{build_configuration, sign_configuration_record};
    use nuvale_types::merkle::Frontier;

    use super::*;

    #[test]
    fn a_plan_with_a_false_signature_or_an_ignored_field_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("plan.json");
        let mut epochs = EpochChain::new(build_configuration(4, 1)).unwrap();
        let committee = epochs.current().clone();
        let save_plan = |epochs: &EpochChain, record: nuvale_types::ConfigurationRecord| {
            let mut frontier = Frontier::default();
            frontier.push_leaves(&[record.compute_leaf_hash()]);
            let (parent, checkpoint) = (committee.genesis_block(), frontier.compute_checkpoint());
            let plan = RecoveryPlan::new(&committee, parent, record.into(), Vec::new(), checkpoint);
            Proposal::new(epochs, Action::Recovery(plan.into()), Vec::new())
                .unwrap()
                .save(&path)
                .unwrap();
        };
        let record = sign_configuration_record(&committee, build_configuration(4, 2));
        save_plan(&epochs, record.clone());
        Proposal::read(&path, &mut epochs).unwrap();

        let text = std::fs::read_to_string(&path).unwrap();
        let [valid, zero] = [record.signatures[0].signature, Signature::ZERO]
            .map(|signature| serde_json::to_string(&signature).unwrap());
        for altered in [
            text.replacen(&valid, &zero, 1),
            text.replacen('{', r#"{"format_version":2,"#, 1),
            text.replacen(r#""hybrid""#, r#"{"hybrid":null}"#, 1),
        ] {
            std::fs::write(&path, altered).unwrap();
            assert!(Proposal::read(&path, &mut epochs).is_err());
        }
    }
}
