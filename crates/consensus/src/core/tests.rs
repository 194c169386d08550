use std::sync::Arc;

use nuvale_enclave::{Counter, Request, Response};
use nuvale_execution::fixtures::{Branch, ChainBuilder};
use nuvale_execution::{FullBlock, LogRecord};
use nuvale_types::fixtures::{
    build_committee, build_committee_with_version, build_configuration, collect_signatures,
    sign_configuration_record, sign_statement,
};
use nuvale_types::{
    Batch, BlockId, CommitPath, Committee, ControlRecord, Digest, Epoch, FormatVersion, Height,
    Lock, LockKind, NodeId, Signature, Statement, View,
};

use super::{Chain, Core, PendingBlock, Requirement, SigningPermission, ValidatedBlock, get_key};
use crate::epoch_config::EpochConfig;
use crate::fixtures::*;
use crate::output::Outbox;
use crate::{EnclaveChannel, Output, Vote};

pub(super) const PERMISSION: SigningPermission =
    SigningPermission { must_declare_loss: false, may_sign: true, may_report: true };

/// A follower at the genesis, and the first block of view 1, which is pending.
fn receive_first_block(batches: Vec<Arc<Batch>>) -> (Core, Arc<FullBlock>) {
    receive_first_block_in(FormatVersion::LATEST, batches)
}

fn receive_first_block_in(
    format_version: FormatVersion,
    batches: Vec<Arc<Batch>>,
) -> (Core, Arc<FullBlock>) {
    let committee = Arc::new(build_committee_with_version(7, 1, format_version));
    let config = EpochConfig { committee, ..build_config(NodeId(0)) };
    let mut builder = ChainBuilder::new((*config.committee).clone());
    let mut core = Core::new(
        config,
        Chain::new(builder.state.clone(), Vec::new()),
        Counter::default(),
        Default::default(),
    );
    let full_block = builder.commit_batches(batches).blocks[0].full_block.clone();
    let (id, block) = (full_block.id, full_block.block.clone());
    core.insert_pending_block(PendingBlock {
        id,
        block,
        source: NodeId(1),
        received_at: START_TIME,
        origins: Vec::new(),
        logged: None,
    });
    (core, full_block)
}

pub(super) fn build_lock(committee: &Committee, block: BlockId) -> Arc<Lock> {
    let signatures = collect_signatures(committee, Statement::Proposal(block), 5);
    Arc::new(Lock { block, kind: LockKind::Echoes, signatures })
}

/// Also gives `core` the block's lock.
fn validate_block(
    core: &mut Core,
    block: &FullBlock,
    is_waste_tolerated: bool,
    outbox: &mut Outbox,
) -> Option<ValidatedBlock> {
    core.insert_lock(build_lock(&core.config.committee, block.id), START_TIME).unwrap();
    let find_batch = |digest: &Digest| block.batches.iter().find(|batch| batch.digest() == *digest);
    core.validate_next_block(
        &mut (Height(0), Digest::ZERO),
        find_batch,
        is_waste_tolerated.then_some(block.id.height),
        outbox,
    )
}

#[test]
fn a_vote_waits_until_its_block_is_durable_in_the_log() {
    let ((mut core, block), mut outbox) = (receive_first_block(Vec::new()), Outbox::new(Epoch(0)));
    validate_block(&mut core, &block, false, &mut outbox).unwrap();
    assert!(core.queue_vote(&block, START_TIME, 0.into()));
    core.request_signatures(PERMISSION, &mut outbox);
    assert!(matches!(
        [outbox.pop(), outbox.pop()],
        [Some(Output::Append(LogRecord::Block(_))), None]
    ));

    core.set_durable_record_count(1);
    core.request_signatures(SigningPermission { may_sign: false, ..PERMISSION }, &mut outbox);
    assert!(outbox.pop().is_none());
    core.request_signatures(PERMISSION, &mut outbox);
    assert!(matches!(
        outbox.pop(),
        Some(Output::CallEnclave(_, Request::Vote { vote_count: 1, .. }))
    ));
}

#[test]
fn a_vote_that_a_proposal_of_the_next_epoch_overtakes_is_not_that_epochs_last_vote() {
    let ((mut core, block), mut outbox) = (receive_first_block(Vec::new()), Outbox::new(Epoch(0)));
    validate_block(&mut core, &block, false, &mut outbox).unwrap();
    core.queue_vote(&block, START_TIME, 0.into());
    core.set_durable_record_count(1);
    core.request_signatures(PERMISSION, &mut outbox);
    for (channel, epoch, statement) in [
        (EnclaveChannel::Proposal, Epoch(1), Statement::Proposal(block.id)),
        (EnclaveChannel::Counter, Epoch(0), Statement::Vote(block.id)),
    ] {
        let statements = vec![(statement, Signature::ZERO)];
        core.handle_enclave_response(channel, Response::Signed { epoch, statements });
    }
    assert_eq!((core.counter().epoch, core.counter().last_vote), (Epoch(1), None));
}

#[test]
fn a_block_that_repeats_a_batch_is_logged_only_where_that_is_tolerated() {
    let batch = build_batch(NodeId(1), 0, &sign_stream::<1>(0, 1));
    for is_tolerated in [false, true] {
        let ((mut core, block), mut outbox) =
            (receive_first_block(vec![batch.clone(); 2]), Outbox::new(Epoch(0)));
        let is_valid = validate_block(&mut core, &block, is_tolerated, &mut outbox).is_some();
        assert_eq!((is_valid, outbox.pop().is_some()), (is_tolerated, is_tolerated));
    }
}

#[test]
fn an_invalid_vote_does_not_count_toward_a_certificate() {
    use CommitPath::{OneRound, TwoRounds};
    assert_eq!(list_commit_paths(FormatVersion::V1)[4..], [None, Some(TwoRounds), Some(OneRound)]);
    assert_eq!(list_commit_paths(FormatVersion::V2)[4..6], [None, Some(OneRound)]);
}

/// The certificate after each vote, of which the first is invalid.
fn list_commit_paths(format_version: FormatVersion) -> [Option<CommitPath>; 7] {
    let (mut core, block) = receive_first_block_in(format_version, Vec::new());
    [0, 1, 2, 3, 4, 5, 6].map(|index| {
        let signed =
            sign_statement(&core.config.committee, NodeId(index), Statement::Vote(block.id));
        let signature = if index == 0 { Signature::ZERO } else { signed.signature };
        let vote =
            Vote { block: block.id, signature, proposal_signature: block.block.proposal_signature };
        core.insert_votes(NodeId(index), &[vote]).unwrap();
        core.form_certificate(block.id).map(|certificate| certificate.path())
    })
}

/// The heights of the blocks of `branch` that node 0 votes for.
fn list_votes(branch: &Branch) -> Vec<Height> {
    list_votes_at(branch, |block| block.block.header.timestamp_ms)
}

/// Like `list_votes`, with the node's time at the validation of each block.
fn list_votes_at(branch: &Branch, get_clock_ms: impl Fn(&FullBlock) -> u64) -> Vec<Height> {
    let config =
        EpochConfig { committee: branch.state.committee().clone(), ..build_config(NodeId(0)) };
    let chain = Chain::new(branch.state.clone(), Vec::new());
    let (mut core, mut outbox) =
        (Core::new(config, chain, Counter::default(), Default::default()), Outbox::new(Epoch(0)));
    for block in branch.iter_full_blocks() {
        core.validate_carried_block(block.clone(), &mut outbox).unwrap();
        core.queue_vote(&block, START_TIME, get_clock_ms(&block).into());
        core.insert_lock(build_lock(&core.config.committee, block.id), START_TIME).unwrap();
    }
    core.set_durable_record_count(branch.blocks.len() as u64);
    core.request_signatures(PERMISSION, &mut outbox);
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

#[test]
fn a_stale_block_gets_no_vote() {
    for (clock_ms, expected_count) in [(10_000, 1), (10_001, 0)] {
        let ((mut core, block), mut outbox) =
            (receive_first_block(Vec::new()), Outbox::new(Epoch(0)));
        validate_block(&mut core, &block, false, &mut outbox).unwrap();
        let time_ms = block.block.header.timestamp_ms;
        core.queue_vote(&block, START_TIME, (time_ms + clock_ms).into());
        core.set_durable_record_count(1);
        core.request_signatures(PERMISSION, &mut outbox);
        let statements = vec![(Statement::Vote(block.id), Signature::ZERO)];
        let response = Response::Signed { epoch: Epoch(0), statements };
        let event = core.handle_enclave_response(EnclaveChannel::Counter, response);
        assert!(
            matches!(event, Some(super::EnclaveEvent::Voted { votes, .. }) if votes.len() == expected_count)
        );
    }
}

#[test]
fn no_descendant_of_a_stale_entry_is_signed_until_a_quorum_has_certified_it() {
    let first = Branch::new(build_committee(7, 1)).add_entries(&["a"]);
    let get_clock_ms = |block: &FullBlock| {
        block.block.header.timestamp_ms + if block.id.height == Height(1) { 10_001 } else { 0 }
    };
    assert_eq!(list_votes_at(&first.add_pipelined_entry("b"), get_clock_ms), []);
    assert_eq!(list_votes_at(&first.add_entries(&["b"]), get_clock_ms), [Height(1), Height(2)]);
}

#[test]
fn a_replayed_block_that_continues_the_tip_is_not_discarded() {
    let (mut core, block) = receive_first_block(Vec::new());
    core.discard_pending_block(block.id);
    assert!(validate_block(&mut core, &block, false, &mut Outbox::new(Epoch(0))).is_some());
}

#[test]
fn replayed_blocks_that_lose_to_a_fork_while_pending_still_prove_their_votes() {
    let [mut losing, mut winning] = [(); 2].map(|()| ChainBuilder::new(build_committee(4, 1)));
    let mut chain = Chain::new(losing.state.clone(), Vec::new());
    let replayed = [(); 2].map(|()| losing.commit_batches(Vec::new()).blocks[0].full_block.clone());
    for full_block in &replayed {
        chain.insert_pending(PendingBlock {
            id: full_block.id,
            block: full_block.block.clone(),
            source: NodeId(0),
            received_at: START_TIME,
            origins: Vec::new(),
            logged: Some(full_block.clone()),
        });
    }
    winning.timestamp_ms += 1;
    let commit = winning.commit_batches(Vec::new());
    commit.blocks.into_iter().for_each(|block| chain.insert_validated(block));
    chain.commit(commit.certificate);
    assert!(replayed.iter().all(|full_block| chain.build_vote_proof(full_block.id).is_some()));
}

#[test]
fn a_view_start_waits_until_its_base_is_durable_in_the_log() {
    let ((mut core, block), mut outbox) = (receive_first_block(Vec::new()), Outbox::new(Epoch(0)));
    core.enter_view(View(2));
    core.set_base(get_key(block.id));
    validate_block(&mut core, &block, false, &mut outbox).unwrap();
    core.request_signatures(PERMISSION, &mut outbox);
    assert!(matches!([outbox.pop(), outbox.pop()], [Some(Output::Append(_)), None]));

    core.set_durable_record_count(1);
    core.request_signatures(PERMISSION, &mut outbox);
    assert!(matches!(outbox.pop(), Some(Output::CallEnclave(_, Request::StartView { .. }))));
}

fn build_repeated_batches() -> Vec<Arc<Batch>> {
    vec![build_batch(NodeId(1), 0, &sign_stream::<1>(0, 1)); 2]
}

#[test]
fn a_base_with_a_useless_batch_or_a_reused_key_is_logged_only_if_a_quorum_has_certified_it() {
    let mut configuration = build_configuration(7, 1);
    configuration.members[0].id.0 += 1;
    let genesis = Branch::new(build_committee(7, 1));
    let record = sign_configuration_record(genesis.state.committee(), configuration);
    let branch = genesis.add_control_record(ControlRecord::Configuration(record.into()));
    for batches in [build_repeated_batches(), branch.blocks[0].full_block.batches.clone()] {
        for is_certified in [false, true] {
            let (mut core, block) = receive_first_block(batches.clone());
            core.enter_view(View(2));
            core.set_base(get_key(block.id));
            if is_certified {
                core.chain.require_chain(get_key(block.id), Requirement::Certified);
            }
            let validated = validate_block(&mut core, &block, false, &mut Outbox::new(Epoch(0)));
            assert_eq!(validated.is_some(), is_certified);
        }
    }
}

#[test]
fn a_certificate_exempts_only_its_own_chain_from_the_logging_rules() {
    for (certified_batches, is_logged) in [(build_repeated_batches(), true), (Vec::new(), false)] {
        let (mut core, block) = receive_first_block(build_repeated_batches());
        let commit = ChainBuilder::new(build_committee(7, 1)).commit_batches(certified_batches);
        core.set_highest_certificate(commit.certificate);
        let validated = validate_block(&mut core, &block, false, &mut Outbox::new(Epoch(0)));
        assert_eq!(validated.is_some(), is_logged);
    }
}

#[test]
fn distant_proposals_keep_few_batch_digests_pending_and_evict_no_other_source() {
    let (mut core, honest) = receive_first_block(Vec::new());
    let template = core.chain.find_pending(get_key(honest.id)).unwrap().clone();
    let build_digest = |height: u64| Digest::hash_parts(&[&height.to_le_bytes()]);
    for height in 5000..6000 {
        let mut pending = PendingBlock { source: NodeId(6), ..template.clone() };
        pending.id.height = Height(height);
        Arc::make_mut(&mut pending.block).batch_digests = vec![build_digest(height); 1024];
        core.insert_pending_block(pending);
    }
    assert!(core.chain.iter_pending().count() <= 64);
    assert!(core.chain.find_pending(get_key(honest.id)).is_some());
    for height in 5000..6000 {
        let is_pending = core.chain.has_block_of_height(Height(height));
        assert_eq!(core.chain.is_batch_awaited(&build_digest(height)), is_pending);
    }
}
