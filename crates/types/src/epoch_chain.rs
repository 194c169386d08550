//! The epochs that a party has verified (C4, C12).

mod encoding;

use std::sync::Arc;

pub use self::encoding::ProofOrigin;
use crate::{
    BlockRef, Certificate, Checkpoint, Committee, Configuration, ConfigurationError, Epoch,
    EpochProof, Height, LedgerId, MemberId, PossiblyDroppedEpoch, VerifiedCertificate, VerifyError,
};

/// C4: the committees of the known epochs, verified in order from genesis. A client's chain may skip the
/// epochs that change only members and auditors (C12). That of a ledger's state [is complete](Self::is_complete).
#[derive(Clone, Debug)]
pub struct EpochChain {
    /// Both are shared, so that a clone costs the same at any age.
    committees: Arc<Vec<Arc<Committee>>>,
    proofs: Arc<Vec<Arc<EpochProof>>>,
}

impl EpochChain {
    pub fn new(genesis: Configuration) -> Result<Self, ConfigurationError> {
        Committee::from_genesis(genesis).map(Self::from_committee)
    }

    /// Starts a chain at `committee`, which must be that of epoch 0.
    pub fn from_committee(committee: Committee) -> Self {
        assert_eq!(committee.epoch(), Epoch(0));
        Self { committees: vec![Arc::new(committee)].into(), proofs: Arc::default() }
    }

    /// The chain without the epochs after `epoch`.
    #[must_use]
    pub fn truncate_after(&self, epoch: Epoch) -> Self {
        let index = self.find_index(epoch);
        let (committees, proofs) =
            (self.committees[..=index].to_vec(), self.proofs[..index].to_vec());
        Self { committees: committees.into(), proofs: proofs.into() }
    }

    pub fn ledger_id(&self) -> LedgerId {
        self.committees[0].ledger_id()
    }

    /// The committee of the newest known epoch.
    pub fn current(&self) -> &Arc<Committee> {
        self.committees.last().expect("the chain starts at genesis")
    }

    /// Oldest first.
    pub fn iter_committees(&self) -> impl DoubleEndedIterator<Item = &Arc<Committee>> {
        self.committees.iter()
    }

    /// In ascending order. In a complete chain, the proof at index `e` ends epoch `e`.
    pub fn proofs(&self) -> &[Arc<EpochProof>] {
        &self.proofs
    }

    /// Whether the chain skips no epoch and omits no member.
    pub fn is_complete(&self) -> bool {
        self.get_complete_epoch() == self.current().epoch()
    }

    /// The last epoch up to which the chain is complete.
    pub fn get_complete_epoch(&self) -> Epoch {
        let is_complete = |(committee, epoch): &(&Arc<Committee>, u64)| {
            committee.epoch().0 == *epoch && committee.configuration().members.is_complete()
        };
        Epoch(self.committees.iter().zip(0..).take_while(is_complete).count() as u64 - 1)
    }

    /// The index of the last known committee whose epoch is at most `epoch`.
    fn find_index(&self, epoch: Epoch) -> usize {
        self.committees.partition_point(|committee| committee.epoch() <= epoch) - 1
    }

    /// The proof that starts the first known epoch after `epoch`.
    pub fn find_next_proof(&self, epoch: Epoch) -> Option<&Arc<EpochProof>> {
        self.proofs.get(self.find_index(epoch))
    }

    /// The proofs of the known epochs after `epoch`.
    pub fn get_proofs_after(&self, epoch: Epoch) -> &[Arc<EpochProof>] {
        &self.proofs[self.find_index(epoch)..]
    }

    /// The proof that ends `epoch`, if that is known.
    pub fn find_ending_proof(&self, epoch: Epoch) -> Option<&Arc<EpochProof>> {
        self.find_next_proof(epoch).filter(|proof| proof.certificate.header.epoch == epoch)
    }

    /// The proof that ends `epoch`, if that is known and was signed by operators (C5).
    pub fn find_recovery_proof(&self, epoch: Epoch) -> Option<&Arc<EpochProof>> {
        self.find_ending_proof(epoch).filter(|proof| proof.certificate.header.is_recovery())
    }

    /// C12: the fewest proofs with which a party that knows `known_epoch` verifies the certificates of
    /// every epoch up to `last_epoch`. They include each recovery.
    pub fn list_required_proofs(
        &self,
        known_epoch: Epoch,
        last_epoch: Epoch,
    ) -> Vec<Arc<EpochProof>> {
        let mut index = self.find_index(last_epoch);
        if self.committees[index].epoch() < last_epoch {
            index = self.proofs.len().min(index + 1);
        }
        let (mut proofs, mut first_epoch) = (Vec::<Arc<EpochProof>>::new(), Epoch(u64::MAX));
        for index in (self.find_index(known_epoch) + 1..=index).rev() {
            if self.committees[index].epoch() <= first_epoch
                || self.committees[index - 1..=index].iter().any(|it| it.follows_completed_change())
            {
                first_epoch = self.proofs[index - 1].get_first_certifying_epoch();
                proofs.push(self.proofs[index - 1].clone());
            }
        }
        proofs.reverse();
        proofs
    }

    /// The proofs that a party stores: the required ones, as far as they list all members.
    pub fn list_stored_proofs(&self) -> Vec<Arc<EpochProof>> {
        let is_complete =
            |it: &Arc<EpochProof>| it.record.change.configuration.members.is_complete();
        let newest = self.proofs.iter().rfind(|proof| is_complete(proof));
        let newest_epoch = newest.map_or(Epoch(0), |proof| proof.record.change.epoch);
        self.list_required_proofs(Epoch(0), newest_epoch)
            .into_iter()
            .take_while(is_complete)
            .collect()
    }

    /// The proofs that a document of `epoch` carries. Of the members, they prove only `member_id`.
    pub fn list_document_proofs(
        &self,
        epoch: Epoch,
        member_id: Option<MemberId>,
    ) -> Vec<Arc<EpochProof>> {
        let mut proofs = self.list_required_proofs(Epoch(0), epoch);
        for (index, proof) in proofs.iter_mut().rev().enumerate() {
            *proof = proof.omit_members(member_id.filter(|_| index == 0));
        }
        proofs
    }

    /// The position from which a recovery may have dropped or replaced acknowledged entries of `epoch` (C6).
    pub fn find_unproved_tail(&self, epoch: Epoch) -> Option<u64> {
        let proof = self.find_recovery_proof(epoch).filter(|proof| proof.has_unproved_tail())?;
        Some(proof.certificate.header.get_certified_size())
    }

    /// C12: fails if operators must not sign a change of the newest epoch, with whose proof verifiers could skip an unproved tail.
    pub fn check_change_is_signable(&self) -> Result<(), VerifyError> {
        let has_unproved_tail = self.proofs.last().is_some_and(|proof| proof.has_unproved_tail());
        match has_unproved_tail && self.current().follows_completed_change() {
            true => Err(VerifyError::InvalidEpochChange(
                "a plan with an unproved tail has completed the last change, so only a second \
                 `recovery plan` may end this epoch",
            )),
            false => Ok(()),
        }
    }

    /// Each epoch for which [`Self::find_unproved_tail`] has a position, with that position.
    pub fn iter_unproved_tails(&self) -> impl Iterator<Item = (Epoch, u64)> {
        let epochs = self.proofs.iter().map(|proof| proof.certificate.header.epoch);
        epochs.filter_map(|epoch| Some((epoch, self.find_unproved_tail(epoch)?)))
    }

    /// The last committed block of `epoch` apart from a recovery block, if the epoch has ended.
    pub fn find_last_proposed_block(&self, epoch: Epoch) -> Option<BlockRef> {
        let certificate = &self.find_ending_proof(epoch)?.certificate;
        let index = self.find_index(epoch);
        Some(match certificate.header.is_recovery() {
            true => certificate.header.prepared,
            false => certificate.get_claim(&self.committees[index]).expect("it is verified").1,
        })
    }

    /// Fails for a skipped epoch.
    pub fn get_committee(&self, epoch: Epoch) -> Result<&Arc<Committee>, VerifyError> {
        let committee = &self.committees[self.find_index(epoch)];
        (committee.epoch() == epoch).then_some(committee).ok_or(VerifyError::UnknownEpoch(epoch))
    }

    /// C12: verifies the signatures of the nodes and operators of `epoch`, which may be skipped.
    pub fn get_certifiers(&self, epoch: Epoch) -> Result<Arc<Committee>, VerifyError> {
        match self.get_committee(epoch) {
            Err(_) if epoch < self.current().epoch() => {
                Ok(Arc::new(self.committees[self.find_index(epoch)].copy_for_epoch(epoch)))
            }
            result => result.cloned(),
        }
    }

    /// The member's name in the newest epoch that lists or proves the member.
    pub fn find_member_name(&self, member_id: MemberId) -> Option<&str> {
        let mut lists = self.committees.iter().rev().map(|it| &it.configuration().members);
        lists.find_map(|members| members.find_member(member_id))?.name.as_deref()
    }

    /// Verifies `proof` and adds the epoch that it starts, unless that epoch is already known.
    pub fn extend(&mut self, mut proof: Arc<EpochProof>) -> Result<(), VerifyError> {
        let conflict = VerifyError::InvalidEpochChange("it conflicts with a known epoch");
        let epoch = proof.record.change.epoch;
        let previous_epoch =
            epoch.0.checked_sub(1).ok_or(VerifyError::InvalidEpochChange("it starts epoch 0"))?;
        let index = self.find_index(Epoch(previous_epoch));
        let previous = self.committees[index].clone();
        if previous.epoch() < proof.get_first_certifying_epoch() {
            return Err(VerifyError::UnknownEpoch(Epoch(previous_epoch)));
        }
        let record = Arc::make_mut(&mut Arc::make_mut(&mut proof).record);
        record.change.configuration.members.share_members(&previous.configuration().members);
        let committee = Arc::new(proof.verify(&previous)?);
        let start = committee.genesis_block();
        match self.committees.get(index + 1) {
            Some(known) if known.epoch() == epoch => {
                if known.genesis_block() != start {
                    return Err(conflict);
                }
                let [old, new] = [known, &committee].map(|it| &it.configuration().members);
                if !old.is_complete() && (new.is_complete() || !new.is_empty()) {
                    // The certificate stays, so that retired operators cannot add an unproved tail.
                    let record = proof.record.clone();
                    let proof =
                        Arc::new(EpochProof { record, ..EpochProof::clone(&self.proofs[index]) });
                    let committee = proof.verify(&previous)?.into();
                    Arc::make_mut(&mut self.committees)[index + 1] = committee;
                    Arc::make_mut(&mut self.proofs)[index] = proof;
                }
                return Ok(());
            }
            // C12: a later epoch shows that the operators of this one may be retired.
            Some(next)
                if proof.certificate.header.is_recovery()
                    || self.proofs[index].validate_link(&committee).is_err()
                    || start.checkpoint.size >= next.genesis_block().checkpoint.size =>
            {
                return Err(conflict);
            }
            Some(_) => {}
            // Frees the ended epoch's index of clients.
            None => {
                Arc::make_mut(&mut self.committees)[index] =
                    Arc::new(previous.copy_for_epoch(previous.epoch()))
            }
        }
        Arc::make_mut(&mut self.committees).insert(index + 1, committee);
        Arc::make_mut(&mut self.proofs).insert(index, proof);
        Ok(())
    }

    /// Adds the epochs of `other` that this chain lacks. Fails if the two conflict.
    pub fn merge(&mut self, other: &Self) -> Result<(), VerifyError> {
        for (proof, committee) in other.proofs.iter().zip(&other.committees[1..]) {
            let is_known = self.get_committee(committee.epoch()).is_ok_and(|known| {
                let [old, new] = [known, committee].map(|it| &it.configuration().members);
                known.genesis_block() == committee.genesis_block() && old.len() >= new.len()
            });
            if !is_known {
                self.extend(proof.clone())?;
            }
        }
        Ok(())
    }

    /// Verifies a certificate of any known epoch, and that it lies within that epoch's positions.
    pub fn verify_certificate(
        &self,
        certificate: Certificate,
    ) -> Result<VerifiedCertificate, VerifyError> {
        let epoch = certificate.header.epoch;
        let committee = self.get_certifiers(epoch)?;
        let verified =
            certificate.verify(&committee).map_err(|error| self.add_earlier_loss(epoch, error))?;
        // C5: operators certify the end of an epoch and nothing else.
        if verified.header.is_recovery()
            && self.get_committee(epoch.next())?.genesis_block().checkpoint != verified.checkpoint()
        {
            return Err(VerifyError::InvalidEpochChange("it conflicts with a known epoch"));
        }
        self.check_position(&verified).map(|()| verified)
    }

    /// C6: fails if `checkpoint` of `epoch` ends in an unproved tail, where the epoch's proof shows only
    /// two checkpoints to be in the ledger: those of the recovery block and of its parent. Any other
    /// passes if the first `required_size` leaves are certified.
    pub fn check_unproved_tail(
        &self,
        epoch: Epoch,
        checkpoint: Checkpoint,
        required_size: u64,
    ) -> Result<(), VerifyError> {
        let Some(position) = self.find_unproved_tail(epoch) else { return Ok(()) };
        let end = &self.proofs[self.find_index(epoch)].certificate.header;
        if [end.prepared.checkpoint, end.checkpoint].contains(&checkpoint) {
            return Ok(());
        }
        if required_size > position {
            return Err(VerifyError::LostTail { epoch, position });
        }
        // An epoch without a proposed block may share its number and its keys with a dropped one.
        let previous_epoch = epoch.0.checked_sub(1).filter(|_| end.prepared.height == Height(0));
        previous_epoch
            .map_or(Ok(()), |it| self.check_unproved_tail(Epoch(it), checkpoint, required_size))
    }

    /// C6: the newest unproved tail before `epoch`, whose recovery may have dropped an epoch with that number.
    /// This chain has no key of a dropped epoch, so it cannot distinguish its signatures from invalid ones.
    pub fn find_earlier_loss(&self, epoch: Epoch) -> Option<PossiblyDroppedEpoch> {
        let (epoch, position) = self.iter_unproved_tails().filter(|it| it.0 < epoch).last()?;
        Some(PossiblyDroppedEpoch { epoch, position })
    }

    /// Adds [`Self::find_earlier_loss`] to `cause`, with which a statement of `epoch` has failed.
    pub(crate) fn add_earlier_loss(&self, epoch: Epoch, cause: VerifyError) -> VerifyError {
        match self.find_earlier_loss(epoch) {
            Some(loss) => VerifyError::InvalidOrDropped { cause: cause.into(), loss },
            None => cause,
        }
    }

    /// The checkpoint at which the next known epoch starts. The certifiers of `epoch` prove nothing beyond it.
    pub fn find_end_bound(&self, epoch: Epoch) -> Option<Checkpoint> {
        Some(self.committees.get(self.find_index(epoch) + 1)?.genesis_block().checkpoint)
    }

    /// C4: checks that `verified` lies within the positions of its epoch.
    pub fn check_position(&self, verified: &VerifiedCertificate) -> Result<(), VerifyError> {
        let epoch = verified.header.epoch;
        if epoch > self.current().epoch() {
            return Err(VerifyError::UnknownEpoch(epoch));
        }
        let start = self.committees[self.find_index(epoch)].genesis_block().checkpoint.size;
        let end = self.find_end_bound(epoch);
        let checkpoint = verified.checkpoint();
        let is_beyond_end = end.is_some_and(|end| checkpoint.size >= end.size && checkpoint != end);
        self.check_unproved_tail(epoch, checkpoint, checkpoint.size)?;
        if checkpoint.size < start || is_beyond_end {
            return Err(VerifyError::InvalidEpochChange(
                "the certificate's size lies outside its epoch",
            ));
        }
        Ok(())
    }
}
