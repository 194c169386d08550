//! What a replica does with a recovery proof (C5).

use std::sync::Arc;

use nuvale_consensus::{
    Envelope, Input, Message, Output, Replica, ReplicaOptions, SettingsOverrides, Timestamp,
};
use nuvale_execution::LogRecord;
use nuvale_execution::fixtures::Branch;
use nuvale_types::fixtures::*;
use nuvale_types::*;

use crate::{build_branch, rebuild_chain, sign_plan};

fn start_replica(log: &Branch) -> Replica {
    let options = ReplicaOptions {
        node_id: NodeId(0),
        host_key: derive_host_key(NodeId(0)),
        enclave_key: derive_enclave_key(NodeId(0)).public_key(),
        nonce_seed: Digest::ZERO,
        overrides: SettingsOverrides::default(),
    };
    Replica::new(options, log.replay_log(), Default::default(), &[], Timestamp::ZERO)
}

fn build_epochs(proof: Arc<EpochProof>) -> EpochChain {
    let mut epochs = EpochChain::from_committee(build_committee(7, 1));
    epochs.extend(proof).unwrap();
    epochs
}

fn sign_recovery(log: &Branch) -> Arc<EpochProof> {
    let chain = rebuild_chain([(); 3].map(|()| log.replay_log())).unwrap();
    sign_plan(&chain.build_plan(build_configuration(4, 1)), 0..5)
}

#[test]
fn a_replica_ends_the_epoch_with_the_carried_blocks_unless_one_is_forged() {
    let complete = build_branch(&["a", "b", "c", "d"]);
    let epochs = build_epochs(sign_recovery(&complete));
    for is_forged in [false, true] {
        let mut blocks: Vec<_> = complete.iter_full_blocks().collect();
        if is_forged {
            Arc::make_mut(&mut Arc::make_mut(&mut blocks[3]).block).proposal_signature =
                Signature::ZERO;
        }
        let mut replica = start_replica(&build_branch(&["a", "x"]));
        replica.install_recovery_plans(&epochs, blocks);
        replica.advance(Timestamp::ZERO);
        assert_eq!(replica.get_status().epoch, Epoch((!is_forged).into()));
    }
}

#[test]
fn a_replica_ends_an_epoch_with_a_saved_certificate_that_no_peer_has() {
    let committee = build_committee(7, 1);
    let record = sign_configuration_record(&committee, build_configuration(7, 2));
    let sealed =
        build_branch(&["a"]).add_control_record(ControlRecord::Configuration(record.into()));
    let certificate = build_certificate(&committee, *sealed.find_tip_header().unwrap(), 6);
    let commit = sealed.start_replay().push_record(LogRecord::Certificate(certificate.into()));
    let proof = commit.unwrap().unwrap().build_epoch_proof().unwrap();

    let mut replica = start_replica(&sealed);
    replica.install_recovery_plans(&build_epochs(proof.into()), Vec::new());
    replica.advance(Timestamp::ZERO);
    assert_eq!(replica.get_status().epoch, Epoch(1));
}

#[test]
fn a_proof_from_a_peer_is_stored_before_any_other_output() {
    let log = build_branch(&["a", "b"]);
    let (proof, mut replica) = (sign_recovery(&log), start_replica(&log));
    while replica.poll_output().is_some() {}
    let envelope = Envelope { epoch: Epoch(0), message: Message::RecoveryProof(proof.clone()) };
    replica.handle_input(Timestamp::ZERO, Input::Message { sender: NodeId(2), envelope });
    replica.advance(Timestamp::ZERO);
    let output = replica.poll_output();
    assert!(
        matches!(&output, Some(Output::StoreEpochs(epochs)) if epochs.proofs() == [proof]),
        "{output:?}"
    );
}
