//! The proofs of a complete chain, in snapshots and reports. The *compact* form has only the members that each
//! epoch changes. See `journal/ledger-age.md`.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::EpochChain;
use crate::encoding::{decode_prefix, encode, encode_into};
use crate::{Checkpoint, Committee, EpochProof, Member, MemberId, MemberList, VerifyError};

/// Replaces the length with which a plain list of proofs starts.
const COMPACT_MARKER: u32 = u32::MAX;

#[derive(Clone, Copy)]
pub enum ProofOrigin<'known> {
    Untrusted,
    /// This node has verified the proofs before it stored them, and a checksum has covered them since. The result
    /// shares the memory of the equal proofs of this chain.
    Stored(&'known EpochChain),
}

#[derive(BorshSerialize, BorshDeserialize)]
struct MemberChanges {
    removed_ids: Vec<MemberId>,
    /// New or changed.
    members: Vec<Arc<Member>>,
    /// Of the resulting list, if the format version needs it. It spares a stored chain the hashing.
    checkpoint: Option<Checkpoint>,
}

impl MemberChanges {
    fn compute(old: &MemberList, new: &MemberList, checkpoint: Option<Checkpoint>) -> Self {
        let (mut removed_ids, mut members) = (Vec::new(), Vec::new());
        let mut old_members = old.as_shared().iter().peekable();
        for member in new.as_shared() {
            let removed = std::iter::from_fn(|| old_members.next_if(|it| it.id < member.id));
            removed_ids.extend(removed.map(|it| it.id));
            // The comparison of two `Arc`s starts with their addresses.
            if old_members.next_if(|it| it.id == member.id) != Some(member) {
                members.push(member.clone());
            }
        }
        removed_ids.extend(old_members.map(|it| it.id));
        Self { removed_ids, members, checkpoint }
    }

    fn apply_to(self, old: &MemberList) -> Vec<Arc<Member>> {
        let mut members = old.as_shared().to_vec();
        members.retain(|it| {
            self.removed_ids.is_empty() || self.removed_ids.binary_search(&it.id).is_err()
        });
        let mut added = Vec::new();
        for member in self.members {
            match members.binary_search_by_key(&member.id, |it| it.id) {
                Ok(index) => members[index] = member,
                Err(_) => added.push(member),
            }
        }
        if !added.is_empty() {
            members.append(&mut added);
            members.sort_by_key(|it| it.id);
        }
        members
    }
}

fn get_members_mut(proof: &mut EpochProof) -> &mut MemberList {
    &mut Arc::make_mut(&mut proof.record).change.configuration.members
}

impl EpochChain {
    /// Compact unless a reader of format version 1 must be able to decode it.
    pub fn encode_proofs(&self) -> Vec<u8> {
        match self.current().format_version().has_member_tree() && !self.proofs.is_empty() {
            true => self.encode_compact_proofs(),
            false => encode(&*self.proofs),
        }
    }

    pub fn encode_compact_proofs(&self) -> Vec<u8> {
        let mut bytes = encode(&(COMPACT_MARKER, self.proofs.len() as u32));
        for (proof, previous) in self.proofs.iter().zip(&*self.committees) {
            let mut proof = EpochProof::clone(proof);
            let members = std::mem::take(get_members_mut(&mut proof));
            let has_root = proof.record.change.configuration.format_version.has_member_tree();
            let checkpoint = has_root.then(|| members.get_checkpoint());
            let changes =
                MemberChanges::compute(&previous.configuration().members, &members, checkpoint);
            encode_into(&mut bytes, &(proof, changes));
        }
        bytes
    }

    /// Adds the proofs of either form at the start of `bytes`, which follow the newest epoch, and advances `bytes`.
    pub fn decode_proofs(
        &mut self,
        bytes: &mut &[u8],
        origin: ProofOrigin<'_>,
    ) -> Result<(), VerifyError> {
        let first_word: u32 = decode_prefix(bytes)?;
        let is_compact = first_word == COMPACT_MARKER;
        for _ in 0..if is_compact { decode_prefix(bytes)? } else { first_word } {
            let mut proof: EpochProof = decode_prefix(bytes)?;
            let changes: Option<MemberChanges> =
                is_compact.then(|| decode_prefix(bytes)).transpose()?;
            let previous = self.current().clone();
            if proof.record.change.epoch != previous.epoch().next() {
                return Err(VerifyError::InvalidEpochChange("the epochs are not consecutive"));
            }
            let known = match origin {
                ProofOrigin::Untrusted => None,
                ProofOrigin::Stored(known) => Some(known),
            };
            if known.is_some_and(|known| self.share_next_epoch(known, &proof)) {
                continue;
            }
            let (members, old_members) =
                (get_members_mut(&mut proof), &previous.configuration().members);
            match changes {
                Some(changes) => {
                    let stated = changes.checkpoint;
                    *members =
                        MemberList::from_stored(changes.apply_to(old_members), known.and(stated));
                    if stated.is_some_and(|it| it != members.get_checkpoint()) {
                        return Err(VerifyError::InvalidEpochChange(
                            "the members have another root",
                        ));
                    }
                }
                None => members.share_members(old_members),
            }
            match origin {
                ProofOrigin::Untrusted => self.extend(proof.into())?,
                ProofOrigin::Stored(_) => {
                    self.push_epoch(derive_committee(&proof, &previous)?.into(), proof.into())
                }
            }
        }
        Ok(())
    }

    /// Adds the next epoch of `known`, if its proof has the signatures of `proof` and follows this chain.
    fn share_next_epoch(&mut self, known: &Self, proof: &EpochProof) -> bool {
        let index = self.proofs.len();
        let is_equal = known.proofs.get(index).is_some_and(|it| {
            it.certificate == proof.certificate
                && it.record.signatures == proof.record.signatures
                && it.record.change.configuration.members.is_complete()
                && known.committees[index].genesis_block() == self.current().genesis_block()
        });
        if is_equal {
            self.push_epoch(known.committees[index + 1].clone(), known.proofs[index].clone());
        }
        is_equal
    }

    fn push_epoch(&mut self, committee: Arc<Committee>, proof: Arc<EpochProof>) {
        Arc::make_mut(&mut self.committees).push(committee);
        Arc::make_mut(&mut self.proofs).push(proof);
    }
}

/// Like [`EpochProof::verify`] for a proof that has passed it. It checks only that the proof follows `previous`.
fn derive_committee(proof: &EpochProof, previous: &Committee) -> Result<Committee, VerifyError> {
    proof.validate_link(previous)?;
    let checkpoint = proof.certificate.get_claim(previous)?.1.checkpoint;
    let committee = Committee::from_record(previous, proof.record.clone(), checkpoint);
    Ok(if proof.certificate.header.is_recovery() { committee.mark_recovery() } else { committee })
}
