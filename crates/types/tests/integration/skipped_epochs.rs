//! C12: a verifier skips the epochs that change only members and auditors.

use std::sync::Arc;

use nuvale_types::encoding::{decode, encode};
use nuvale_types::fixtures::{
    EpochEnd, EpochHistory, build_committee, build_ending_proof, build_node_identity,
    derive_member_key,
};
use nuvale_types::*;
use serde_json::{Value, json};

use crate::samples::certify_leaves;

const UNPROVED_RECOVERY: EpochEnd = EpochEnd::Recovery { has_unproved_tail: true };
const UNPROVED_COMPLETION: EpochEnd = EpochEnd::Completion { has_unproved_tail: true };

fn start_history(member_count: u32) -> EpochHistory {
    EpochHistory::new(build_committee(7, member_count))
}

trait HistorySteps {
    fn rotate_keys(&mut self, rotation_count: u32);
    fn add_standby_node(&mut self);
    fn verify_json(&self, json: &str) -> Result<EpochChain, String>;
    fn verify_proofs(&self, epochs: &[usize]) -> Result<EpochChain, String>;
    /// Ends `epoch` with its keys and the true next configuration, after other leaves.
    fn forge_proof(&self, epoch: u64, end: EpochEnd) -> Arc<EpochProof>;
}

impl HistorySteps for EpochHistory {
    fn forge_proof(&self, epoch: u64, end: EpochEnd) -> Arc<EpochProof> {
        let [ended, next] =
            [epoch, epoch + 1].map(|it| self.epochs.get_committee(Epoch(it)).unwrap());
        let leaf_hashes = vec![Digest::ZERO; epoch as usize];
        build_ending_proof(ended, &leaf_hashes, next.configuration().clone(), end)
    }

    fn rotate_keys(&mut self, rotation_count: u32) {
        for _ in 0..rotation_count {
            let index = self.leaf_hashes.len();
            self.end_epoch(EpochEnd::Commit, |next| {
                let member_index = index % next.members.len();
                let member = &mut next.members[member_index];
                member.key = derive_member_key(MemberId(1000 + index as u32)).public_key();
                member.name = Some(format!("BANK{:04}", member.id.0));
            });
        }
    }

    fn add_standby_node(&mut self) {
        self.end_epoch(EpochEnd::Commit, |next| {
            next.standby_nodes.push(build_node_identity(NodeId(7)))
        });
    }

    fn verify_json(&self, json: &str) -> Result<EpochChain, String> {
        let proofs: Vec<Arc<EpochProof>> =
            serde_json::from_str(json).map_err(|it| it.to_string())?;
        let genesis = Committee::clone(self.epochs.get_committee(Epoch(0)).unwrap());
        let mut epochs = EpochChain::from_committee(genesis);
        let result = proofs.into_iter().try_for_each(|proof| epochs.extend(proof));
        result.map(|()| epochs).map_err(|error| error.to_string())
    }

    fn verify_proofs(&self, epochs: &[usize]) -> Result<EpochChain, String> {
        let proofs = Vec::from_iter(epochs.iter().map(|epoch| &self.epochs.proofs()[epoch - 1]));
        self.verify_json(&serde_json::to_string(&proofs).unwrap())
    }
}

fn list_epochs(proofs: &[Arc<EpochProof>]) -> Vec<u64> {
    proofs.iter().map(|proof| proof.record.change.epoch.0).collect()
}

#[test]
fn one_small_proof_verifies_every_certificate_of_4000_rotations_among_400_members() {
    let mut history = start_history(400);
    history.rotate_keys(4000);
    let proofs = history.epochs.list_document_proofs(Epoch(4000), Some(MemberId(17)));
    let json = serde_json::to_string(&proofs).unwrap();
    assert_eq!(list_epochs(&proofs), [4000]);
    assert!(json.len() < 8 << 10, "the proofs have {} bytes", json.len());
    let epochs = history.verify_json(&json).unwrap();
    assert_eq!(epochs.find_member_name(MemberId(17)), Some("BANK0017"));
    for proof in history.epochs.proofs().iter().step_by(97) {
        epochs.verify_certificate(Certificate::clone(&proof.certificate)).unwrap();
    }
    assert!(history.verify_json(&json.replace("BANK0017", "BANK0018")).is_err());
}

#[test]
fn no_change_of_nodes_can_be_skipped() {
    let mut history = start_history(3);
    history.rotate_keys(2);
    history.add_standby_node();
    history.rotate_keys(2);
    history.end_epoch(EpochEnd::Commit, |next| next.standby_nodes.clear());
    history.rotate_keys(2);
    assert_eq!(list_epochs(&history.epochs.list_stored_proofs()), [3, 6, 8]);
    history.verify_proofs(&[3, 6, 8]).unwrap();
    // Epochs 6 to 8 have the nodes of the genesis again.
    for incomplete in [&[8][..], &[3, 8], &[6], &[2, 4]] {
        assert!(history.verify_proofs(incomplete).is_err(), "{incomplete:?}");
    }
}

#[test]
fn skipped_epochs_can_be_added_in_any_order() {
    let mut history = start_history(3);
    history.rotate_keys(3);
    history.add_standby_node();
    let epochs = history.verify_proofs(&[4, 2]).unwrap();
    assert_eq!((epochs.get_complete_epoch(), list_epochs(epochs.proofs())), (Epoch(0), vec![2, 4]));
    assert!(epochs.get_committee(Epoch(3)).is_err());
    assert!(history.verify_proofs(&[4, 2, 3, 1]).unwrap().is_complete());
}

#[test]
fn the_keys_of_a_skipped_epoch_prove_nothing_beyond_the_next_known_one() {
    let mut history = start_history(3);
    history.rotate_keys(2);
    history.add_standby_node();
    let epochs = history.verify_proofs(&[3]).unwrap();
    let skipped = history.epochs.get_committee(Epoch(1)).unwrap();
    let (certificate, _) = certify_leaves(skipped, &[Digest::ZERO; 4], 0);
    let error = epochs.verify_certificate(Arc::unwrap_or_clone(certificate)).unwrap_err();
    assert!(error.to_string().contains("outside its epoch"), "{error}");

    let mut fork = start_history(3);
    fork.add_standby_node();
    let error = epochs.clone().extend(fork.epochs.proofs()[0].clone()).unwrap_err();
    assert!(error.to_string().contains("conflicts with a known epoch"), "{error}");
}

#[test]
fn a_node_accepts_no_record_that_omits_members_or_misstates_the_span() {
    let mut history = start_history(3);
    history.add_standby_node();
    history.rotate_keys(2);
    let (committee, proof) =
        (history.epochs.get_committee(Epoch(2)).unwrap(), &history.epochs.proofs()[2]);
    let summary = proof.omit_members(None);
    assert_eq!(summary.record.compute_leaf_hash(), proof.record.compute_leaf_hash());
    assert_eq!(summary.record.verify(committee), Err(ConfigurationError::OmittedMembers.into()));
    assert!(decode::<EpochProof>(&encode(&summary)).is_err());

    let mut change = proof.record.change.clone();
    change.certifiers.as_mut().unwrap().first_epoch = Epoch(0);
    assert!(change.validate(committee).unwrap_err().to_string().contains("does not follow"));
}

#[test]
fn retired_operators_cannot_add_a_recovery_below_a_known_epoch() {
    let mut history = start_history(3);
    history.rotate_keys(4);
    history.end_epoch(EpochEnd::Commit, |next| drop(next.operators.drain(..5)));
    let epochs = history.verify_proofs(&[1, 5]).unwrap();
    for (epoch, end) in
        [1, 2].into_iter().flat_map(|it| [(it, UNPROVED_RECOVERY), (it, UNPROVED_COMPLETION)])
    {
        let (mut epochs, forged) = (epochs.clone(), history.forge_proof(epoch, end));
        assert!(epochs.extend(forged.clone()).is_err(), "{epoch}, {end:?}");
        assert!(epochs.verify_certificate(Certificate::clone(&forged.certificate)).is_err());
    }
}

#[test]
fn no_true_epoch_follows_a_forged_recovery() {
    let mut history = start_history(3);
    history.rotate_keys(4);
    for end in [UNPROVED_RECOVERY, UNPROVED_COMPLETION] {
        let mut epochs = history.verify_proofs(&[1]).unwrap();
        epochs.extend(history.forge_proof(1, end)).unwrap();
        for proof in &history.epochs.proofs()[2..] {
            assert!(epochs.extend(proof.clone()).is_err(), "{end:?}");
        }
    }
}

#[test]
fn a_proof_with_more_members_adds_no_unproved_tail_to_a_known_epoch() {
    let mut history = start_history(3);
    history.rotate_keys(1);
    let mut epochs = history.epochs.truncate_after(Epoch(0));
    epochs.extend(history.epochs.proofs()[0].omit_members(None)).unwrap();
    epochs.extend(history.forge_proof(0, UNPROVED_COMPLETION)).unwrap();
    assert!(epochs.is_complete());
    assert_eq!(epochs.find_unproved_tail(Epoch(0)), None);
}

#[test]
fn no_change_lets_a_verifier_skip_an_unproved_tail() {
    let mut history = start_history(3);
    history.rotate_keys(1);
    let committee = history.epochs.current().clone();
    let (dropped, _) = certify_leaves(&committee, &[history.leaf_hashes[0], Digest::ZERO], 1);
    history.end_epoch(UNPROVED_RECOVERY, |_| {});
    history.rotate_keys(1);

    let mut change = history.epochs.proofs()[2].record.change.clone();
    let span = change.certifiers.as_mut().unwrap();
    let earlier = history.epochs.proofs()[1].record.change.certifiers.unwrap();
    *span = CertifierSpan { last_genesis_digest: span.last_genesis_digest, ..earlier };
    assert!(change.validate(history.epochs.get_committee(Epoch(2)).unwrap()).is_err());

    assert!(history.verify_proofs(&[3]).is_err());
    let epochs = history.verify_proofs(&[1, 2, 3]).unwrap();
    let error = epochs.verify_certificate(Arc::unwrap_or_clone(dropped)).unwrap_err();
    assert_eq!(error, VerifyError::LostTail { epoch: Epoch(1), position: 1 });
}

#[test]
fn only_a_recovery_follows_a_completed_change_of_members_with_an_unproved_tail() {
    let mut history = start_history(3);
    history.end_epoch(EpochEnd::Completion { has_unproved_tail: false }, |_| {});
    history.epochs.check_change_is_signable().unwrap();
    history.end_epoch(UNPROVED_COMPLETION, |_| {});
    assert!(history.epochs.check_change_is_signable().is_err());
    history.end_epoch(UNPROVED_RECOVERY, |_| {});
    history.epochs.check_change_is_signable().unwrap();
}

/// The independent verifier in `conformance/` must accept the same sequences of proofs.
#[test]
fn the_published_sequences_are_those_that_the_verifier_accepts() {
    let mut history =
        EpochHistory::new(fixtures::build_committee_with_version(4, 1, FormatVersion::V2));
    let genesis = history.epochs.clone();
    history.rotate_keys(3);
    history.end_epoch(UNPROVED_RECOVERY, |_| {});
    history.rotate_keys(2);
    let mut proofs = history.epochs.proofs().to_vec();
    proofs.extend([UNPROVED_RECOVERY, UNPROVED_COMPLETION].map(|end| history.forge_proof(1, end)));
    proofs.push(history.forge_proof(3, UNPROVED_RECOVERY));

    let mut accepted = vec![(Vec::new(), genesis)];
    let mut index = 0;
    while let Some((sequence, epochs)) = accepted.get(index).cloned() {
        for proof_index in
            (0..proofs.len()).filter(|it| sequence.len() < 3 && !sequence.contains(it))
        {
            let mut epochs = epochs.clone();
            if epochs.extend(proofs[proof_index].clone()).is_ok() {
                accepted.push(([&sequence[..], &[proof_index]].concat(), epochs));
            }
        }
        index += 1;
    }
    let actual = json!({
        "configuration": history.epochs.get_committee(Epoch(0)).unwrap().configuration(),
        "epoch_proofs": proofs,
        "accepted_sequences": Vec::from_iter(accepted.iter().map(|(sequence, _)| sequence)),
    });
    let expected: Value = serde_json::from_str(include_str!("../skipped_epochs.json")).unwrap();
    assert!(actual == expected, "skipped_epochs.json differs from:\n{actual}\n");
}
