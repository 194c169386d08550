//! C12: a verifier skips the epochs that change only members and auditors.

use std::sync::Arc;

use nuvale_types::encoding::{decode, encode};
use nuvale_types::fixtures::{
    build_committee, build_node_identity, derive_member_key, sign_configuration_record,
};
use nuvale_types::*;

use crate::samples::certify_leaves;

/// Each epoch has one leaf, its configuration record.
struct History {
    epochs: EpochChain,
    leaf_hashes: Vec<Digest>,
}

impl History {
    fn new(member_count: u32) -> Self {
        let epochs = EpochChain::from_committee(build_committee(7, member_count));
        Self { epochs, leaf_hashes: Vec::new() }
    }

    fn apply_change(&mut self, edit: impl FnOnce(&mut Configuration)) {
        let committee = self.epochs.current().clone();
        let mut configuration = committee.configuration().clone();
        edit(&mut configuration);
        let record = Arc::new(sign_configuration_record(&committee, configuration));
        record.verify(&committee).unwrap();
        self.leaf_hashes.push(record.compute_leaf_hash());
        let (certificate, inclusion_proof) =
            certify_leaves(&committee, &self.leaf_hashes, committee.epoch().0);
        self.epochs.extend(Arc::new(EpochProof { record, inclusion_proof, certificate })).unwrap();
    }

    fn rotate_keys(&mut self, rotation_count: u32) {
        for _ in 0..rotation_count {
            let index = self.leaf_hashes.len();
            self.apply_change(|next| {
                let member_index = index % next.members.len();
                let member = &mut next.members[member_index];
                member.key = derive_member_key(MemberId(1000 + index as u32)).public_key();
                member.name = Some(format!("BANK{:04}", member.id.0));
            });
        }
    }

    fn add_standby_node(&mut self) {
        self.apply_change(|next| next.standby_nodes.push(build_node_identity(NodeId(7))));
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
    let mut history = History::new(400);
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
    let mut history = History::new(3);
    history.rotate_keys(2);
    history.add_standby_node();
    history.rotate_keys(2);
    history.apply_change(|next| next.standby_nodes.clear());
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
    let mut history = History::new(3);
    history.rotate_keys(3);
    history.add_standby_node();
    let epochs = history.verify_proofs(&[4, 2]).unwrap();
    assert_eq!((epochs.get_complete_epoch(), list_epochs(epochs.proofs())), (Epoch(0), vec![2, 4]));
    assert!(epochs.get_committee(Epoch(3)).is_err());
    assert!(history.verify_proofs(&[4, 2, 3, 1]).unwrap().is_complete());
}

#[test]
fn the_keys_of_a_skipped_epoch_prove_nothing_beyond_the_next_known_one() {
    let mut history = History::new(3);
    history.rotate_keys(2);
    history.add_standby_node();
    let epochs = history.verify_proofs(&[3]).unwrap();
    let skipped = history.epochs.get_committee(Epoch(1)).unwrap();
    let (certificate, _) = certify_leaves(skipped, &[Digest::ZERO; 4], 0);
    let error = epochs.verify_certificate(Arc::unwrap_or_clone(certificate)).unwrap_err();
    assert!(error.to_string().contains("outside its epoch"), "{error}");

    let mut fork = History::new(3);
    fork.add_standby_node();
    let error = epochs.clone().extend(fork.epochs.proofs()[0].clone()).unwrap_err();
    assert!(error.to_string().contains("conflicts with a known epoch"), "{error}");
}

#[test]
fn a_node_accepts_no_record_that_omits_members_or_misstates_the_span() {
    let mut history = History::new(3);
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
    assert!(change.validate(committee).unwrap_err().to_string().contains("first_epoch"));
}
