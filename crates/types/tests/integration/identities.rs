//! C7.

use std::sync::Arc;

use nuvale_types::fixtures::*;
use nuvale_types::*;

use crate::samples::*;

type Edit = fn(&mut Configuration);

/// The epochs after each edit, which no rule refuses in an epoch proof. Epoch `e` starts at size `e`.
fn apply_edits(edits: &[Edit]) -> EpochChain {
    let (mut epochs, mut leaf_hashes) = (build_epochs(), Vec::new());
    for edit in edits {
        let committee = epochs.current().clone();
        let mut configuration = committee.configuration().clone();
        edit(&mut configuration);
        let record = Arc::new(sign_configuration_record(&committee, configuration));
        leaf_hashes.push(record.compute_leaf_hash());
        let (certificate, inclusion_proof) =
            certify_leaves(&committee, &leaf_hashes, committee.epoch().0);
        epochs.extend(Arc::new(EpochProof { record, inclusion_proof, certificate })).unwrap();
    }
    epochs
}

fn check_edit(history: &[Edit], edit: Edit) -> Result<(), String> {
    let epochs = apply_edits(history);
    let mut configuration = epochs.current().configuration().clone();
    edit(&mut configuration);
    epochs.check_identities(&configuration).map_err(|error| error.to_string())
}

fn build_member(id: u32, key_id: u32) -> Member {
    Member::new(MemberId(id), derive_member_key(MemberId(key_id)).public_key())
}

const REVOKE: Edit = |next| _ = next.members.pop();
const REINSTATE: Edit = |next| next.members.push(build_member(2, 2));
const REUSE_ID: Edit = |next| next.members.push(build_member(2, 99));
const REKEY: Edit = |next| next.members[2] = build_member(2, 98);
const ADD_STANDBY: Edit = |next| next.standby_nodes.push(build_node_identity(NodeId(7)));
const REMOVE_STANDBY: Edit = |next| next.standby_nodes.clear();

#[test]
fn an_id_or_key_never_passes_to_another_party() {
    let reuse_node_id: Edit = |next| {
        next.standby_nodes.push(NodeIdentity { id: NodeId(7), ..build_node_identity(NodeId(8)) });
    };
    let cases: [(&[Edit], Edit, &str); 6] = [
        (&[REVOKE], REUSE_ID, "member 2 was removed after epoch 0"),
        (&[REVOKE, ADD_STANDBY], REUSE_ID, "member 2 was removed after epoch 0"),
        (&[REKEY, REVOKE], REINSTATE, "member 2 was removed after epoch 1"),
        (&[ADD_STANDBY, REMOVE_STANDBY], reuse_node_id, "node 7 was removed after epoch 1"),
        (
            &[REVOKE],
            |next| next.members.push(build_member(3, 2)),
            "belonged to member 2 in epoch 0",
        ),
        (&[REKEY], |next| next.members[2] = build_member(2, 2), "belonged to member 2 in epoch 0"),
    ];
    for (history, edit, expected) in cases {
        let message = check_edit(history, edit).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn a_party_may_change_its_key_and_return_with_its_last_one() {
    let cases: [(&[Edit], Edit); 5] = [
        (&[], REKEY),
        (&[REVOKE], REINSTATE),
        (&[REVOKE, REINSTATE, REVOKE], REINSTATE),
        (&[ADD_STANDBY, REMOVE_STANDBY], ADD_STANDBY),
        (&[REVOKE, REUSE_ID], ADD_STANDBY),
    ];
    for (history, edit) in cases {
        assert_eq!(check_edit(history, edit), Ok(()));
    }
}

#[test]
fn a_member_starts_where_its_id_was_last_reused() {
    let get_start = |history: &[Edit]| apply_edits(history).get_member_start(MemberId(2)).0;
    assert_eq!(get_start(&[REKEY]), 0);
    assert_eq!(get_start(&[REVOKE, REINSTATE, REKEY]), 0);
    assert_eq!(get_start(&[REVOKE, REUSE_ID, REKEY]), 2);
    assert_eq!(get_start(&[REVOKE, REUSE_ID, REVOKE, REINSTATE]), 4);
}
