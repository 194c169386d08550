use nuvale_enclave::Request;
use nuvale_execution::fixtures::Branch;
use nuvale_types::fixtures::*;
use nuvale_types::{ControlRecord, Digest, Epoch, Height};

use super::*;
use crate::output::Outbox;
use crate::{Output, ReplicaOptions, SettingsOverrides, Timestamp};

/// The heights of the blocks of `branch` that node 0 votes for.
fn list_votes(branch: &Branch) -> Vec<Height> {
    let options = ReplicaOptions {
        node_id: NodeId(0),
        host_key: derive_host_key(NodeId(0)),
        nonce_seed: Digest::ZERO,
        overrides: SettingsOverrides::default(),
    };
    let config = EpochConfig::new(branch.state.committee().clone(), &options);
    let chain = Chain::new(branch.state.clone(), Vec::new());
    let (mut core, mut outbox) =
        (Core::new(config, chain, Counter::default(), None), Outbox::new(Epoch(0)));
    for block in branch.iter_full_blocks() {
        core.validate_carried_block(block.clone(), Timestamp::ZERO, &mut outbox).unwrap();
        core.queue_vote(&block, Timestamp::ZERO);
    }
    core.set_durable_record_count(branch.blocks.len() as u64);
    let permission =
        SigningPermission { must_declare_loss: false, may_sign: true, may_report: true };
    core.request_signatures(permission, &mut outbox);
    let headers = std::iter::from_fn(|| outbox.pop()).flat_map(|output| match output {
        Output::CallEnclave(_, Request::Vote { headers, .. }) => headers,
        _ => Vec::new(),
    });
    headers.map(|header| header.height).collect()
}

#[test]
fn a_valid_block_that_breaks_a_vote_rule_gets_no_vote_until_a_quorum_has_certified_it() {
    let genesis = Branch::new(build_committee(7, 2));
    let mut configuration = build_configuration(7, 2);
    configuration.members[0].key = configuration.members.pop().unwrap().key;
    let record = sign_configuration_record(genesis.state.committee(), configuration);
    let add_record = |branch: &Branch| {
        branch.add_control_record(ControlRecord::Configuration(record.clone().into()))
    };

    let after_a_vote = add_record(&genesis.add_entries(&["a"])).add_pipelined_entry("b");
    assert_eq!(list_votes(&after_a_vote), [Height(1)]);
    assert_eq!(list_votes(&add_record(&genesis).add_pipelined_entry("b")), []);
    assert_eq!(list_votes(&add_record(&genesis).add_entries(&["b"])), [Height(2)]);
}
