//! C1 to C4, and the validation of configurations.

use std::sync::Arc;

use nuvale_types::fixtures::*;
use nuvale_types::*;

use crate::samples::*;

fn extend_from_genesis(proof: EpochProof) -> Result<EpochChain, VerifyError> {
    let mut epochs = build_epochs();
    epochs.extend(Arc::new(proof)).map(|()| epochs)
}

#[test]
fn certificates_hold_only_within_the_positions_of_their_epoch() {
    let epochs = extend_from_genesis(build_epoch_proof(build_record(), 2)).unwrap();
    assert_eq!((epochs.current().epoch(), epochs.current().quorums().node_count), (Epoch(1), 4));
    let certify = |committee, size| {
        Arc::unwrap_or_clone(certify_leaves(committee, &vec![Digest::ZERO; size], 0).0)
    };
    for size in 1..6 {
        assert_eq!(epochs.verify_certificate(certify(&COMMITTEE, size)).is_ok(), size < 3);
        assert_eq!(epochs.verify_certificate(certify(epochs.current(), size)).is_ok(), size >= 3);
    }
    // At the size where an epoch ends, only the root with its configuration record holds.
    epochs.verify_certificate(Certificate::clone(&epochs.proofs()[0].certificate)).unwrap();
    let result = build_epochs().verify_certificate(certify(epochs.current(), 4));
    assert_eq!(result, Err(VerifyError::UnknownEpoch(Epoch(1))));
}

#[test]
fn a_header_needs_the_format_version_of_its_epoch() {
    for epoch_version in [FormatVersion::V1, FormatVersion::V2] {
        let committee = build_committee_with_version(4, 1, epoch_version);
        for format_version in (0..4).map(FormatVersion) {
            let header = build_header(&committee, committee.genesis_block(), 0);
            let certificate = build_certificate(&committee, Header { format_version, ..header }, 4);
            assert_eq!(certificate.verify(&committee).is_ok(), format_version == epoch_version);
        }
    }
}

#[test]
fn the_format_version_never_decreases() {
    for (old, new) in [(1, 1), (1, 2), (2, 2), (2, 1), (1, 3), (2, 3), (3, 3), (3, 2), (3, 4)] {
        let committee = build_committee_with_version(4, 1, FormatVersion(old));
        let next =
            Configuration { format_version: FormatVersion(new), ..build_configuration(4, 2) };
        let result = sign_configuration_record(&committee, next).verify(&committee);
        assert_eq!(result.is_ok(), (old..=3).contains(&new), "{old} to {new}");
    }
}

#[test]
fn a_configuration_of_a_later_version_is_refused_before_its_fields() {
    let error = encoding::decode::<Configuration>(&[4, 0xff]).unwrap_err().to_string();
    assert!(error.contains("format_version is 4, and this program supports 1 to 3"), "{error}");
}

#[test]
fn a_known_epoch_accepts_only_the_same_genesis() {
    let mut epochs = extend_from_genesis(build_epoch_proof(build_record(), 2)).unwrap();
    let mut same_checkpoint = build_epoch_proof(build_record(), 2);
    let child = build_header(&COMMITTEE, same_checkpoint.certificate.header.compute_ref(), 0);
    same_checkpoint.certificate = Arc::new(build_certificate(&COMMITTEE, child, 5));
    epochs.extend(Arc::new(same_checkpoint)).unwrap();
    assert!(epochs.extend(Arc::new(build_epoch_proof(build_record(), 3))).is_err());
    assert_eq!(epochs.proofs().len(), 1);
}

#[test]
fn the_record_must_be_the_last_committed_leaf() {
    let record = Arc::new(build_record());
    let (certificate, inclusion_proof) =
        certify_leaves(&COMMITTEE, &[record.compute_leaf_hash(), Digest::ZERO], 0);
    assert!(extend_from_genesis(EpochProof { record, inclusion_proof, certificate }).is_err());

    let mut uncommitted = build_epoch_proof(build_record(), 2);
    Arc::make_mut(&mut uncommitted.certificate).votes.truncate(5);
    assert!(extend_from_genesis(uncommitted).is_err());
}

#[test]
fn nodes_cannot_commit_a_change_without_a_quorum_of_operators() {
    let signed_by = |operator_indexes: &[usize]| {
        let mut record = build_record();
        record.signatures =
            operator_indexes.iter().map(|index| record.signatures[*index]).collect();
        extend_from_genesis(build_epoch_proof(record, 2)).map(drop)
    };
    assert_eq!(signed_by(&[0, 2, 3, 5, 6]), Ok(()));
    let too_few = VerifyError::WrongSignatureCount { actual: 4, required: 5 };
    assert_eq!(signed_by(&[0, 1, 2, 3]), Err(too_few));
    assert_eq!(signed_by(&[0, 1, 2, 3, 3]), Err(VerifyError::UnorderedSigners));

    let mut record = build_record();
    record.change.configuration.limits.max_entry_bytes += 1;
    let result = extend_from_genesis(build_epoch_proof(record, 2));
    assert_eq!(result.err(), Some(VerifyError::InvalidSignature));
}

#[test]
fn operators_cannot_change_the_test_switch_or_commit_rule() {
    let configuration = build_configuration(4, 1);
    for configuration in [
        Configuration { test_ledger: false, ..configuration.clone() },
        Configuration { commit_rule: CommitRule::EnclaveOnly, ..configuration },
    ] {
        let result = sign_configuration_record(&COMMITTEE, configuration).verify(&COMMITTEE);
        assert!(matches!(result, Err(VerifyError::InvalidEpochChange(_))));
    }
}

#[test]
fn an_invalid_configuration_names_the_cause() {
    type Edit = fn(&mut Configuration);
    let cases: [(Edit, &str); 8] = [
        (|edited| edited.format_version = FormatVersion(4), "format_version is 4"),
        (|edited| edited.max_faulty = 3, "needs at least 10 nodes"),
        (|edited| edited.nodes.truncate(3), "the number of nodes is 3"),
        (|edited| edited.members.get_members_mut().swap(0, 1), "the IDs of members"),
        (|edited| edited.standby_nodes = edited.nodes[..1].to_vec(), "node 0 is listed both"),
        (|edited| edited.nodes[1].enclave_key = edited.nodes[0].enclave_key, "listed twice"),
        (|edited| edited.nodes[1].peer_address = "<b>:1".into(), "host:port"),
        (|edited| edited.limits.max_entry_bytes = 0, "max_entry_bytes is 0"),
    ];
    for (edit, expected) in cases {
        let mut configuration = COMMITTEE.configuration().clone();
        edit(&mut configuration);
        let message = configuration.validate().unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
