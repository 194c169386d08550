//! S2, S8: what a faulty leader can make one follower of seven nodes execute, keep and echo.

use std::sync::Arc;

use nuvale_enclave::{Counter, Request};
use nuvale_execution::FullBlock;
use nuvale_execution::fixtures::{Branch, ChainBuilder};
use nuvale_types::fixtures::{build_committee, build_keyed_committee};
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{
    Block, Digest, Epoch, Height, Justification, NodeId, Signature, SkipList, VerifyError, View,
};

use super::tests::PERMISSION;
use super::{Chain, Core, PendingBlock, Requirement, get_key};
use crate::Output;
use crate::epoch_config::EpochConfig;
use crate::fixtures::{START_TIME, build_config, sign_keyed_chain};
use crate::output::Outbox;

const DISCREDITED: VerifyError =
    VerifyError::InvalidBlock("its leader has proposed an invalid block");
const WRONG_CHECKPOINT: VerifyError =
    VerifyError::InvalidBlock("execution does not give the header's checkpoint");

/// Node 0 at the genesis, and a valid first block of view 1.
fn start_follower() -> (Core, Arc<FullBlock>) {
    let branch = Branch::new(build_committee(7, 1)).add_entries(&["a"]);
    let chain = Chain::new(branch.state.clone(), Vec::new());
    let core = Core::new(build_config(NodeId(0)), chain, Counter::default(), Default::default());
    (core, branch.blocks[0].full_block.clone())
}

fn edit_block(template: &FullBlock, edit: impl FnOnce(&mut Block)) -> Arc<FullBlock> {
    let mut block = Block::clone(&template.block);
    edit(&mut block);
    Arc::new(FullBlock { id: block.header.compute_id(), block: block.into(), ..template.clone() })
}

fn set_wrong_checkpoint(template: &FullBlock, root_byte: u8) -> Arc<FullBlock> {
    edit_block(template, |block| block.header.checkpoint.root = Digest([root_byte; 32]))
}

fn find_refusal(core: &mut Core, block: &Arc<FullBlock>) -> Option<VerifyError> {
    core.accept_block(block.clone(), false, false, &mut Outbox::new(Epoch(0))).err()
}

fn insert_pending_block(core: &mut Core, full_block: &FullBlock) {
    core.insert_pending_block(PendingBlock {
        id: full_block.id,
        block: full_block.block.clone(),
        source: NodeId(1),
        received_at: START_TIME,
        origins: Vec::new(),
        logged: None,
    });
}

#[test]
fn a_false_justification_is_refused_before_the_execution_and_discredits_no_leader() {
    let (mut core, valid) = start_follower();
    let forged = edit_block(&set_wrong_checkpoint(&valid, 0), |block| {
        let Some(Justification::ViewStarts(signers)) = &mut block.justification else {
            panic!("the first block of a view has the view certificate");
        };
        signers[0].signature = Signature::ZERO;
    });
    assert_eq!(find_refusal(&mut core, &forged), Some(VerifyError::InvalidSignature));
    let stripped = edit_block(&valid, |block| block.justification = None);
    assert!(find_refusal(&mut core, &stripped).is_some());
    assert_eq!(find_refusal(&mut core, &valid), None);
}

#[test]
fn after_an_invalid_block_its_view_is_executed_only_for_a_leader_change_or_a_certificate() {
    for requirement in [Requirement::Reported, Requirement::Certified] {
        let (mut core, valid) = start_follower();
        let [first, second] = [0, 1].map(|root_byte| set_wrong_checkpoint(&valid, root_byte));
        assert_eq!(find_refusal(&mut core, &first), Some(WRONG_CHECKPOINT));
        core.chain.require_chain(get_key(first.id), Requirement::Reported);
        for block in [&first, &second, &valid] {
            assert_eq!(find_refusal(&mut core, block), Some(DISCREDITED));
        }
        core.chain.require_chain(get_key(valid.id), requirement);
        assert_eq!(find_refusal(&mut core, &valid), None);
    }
}

#[test]
fn a_commit_discards_the_pending_blocks_of_earlier_views() {
    let (mut core, template) = start_follower();
    for view in [0, 1].map(View) {
        let distant = edit_block(&template, |block| {
            (block.header.view, block.header.height) = (view, Height(5000));
        });
        insert_pending_block(&mut core, &distant);
    }
    let commit = ChainBuilder::new(build_committee(7, 1)).commit_batches(Vec::new());
    core.chain.insert_validated(commit.blocks[0].clone());
    core.chain.commit(commit.certificate);
    assert_eq!(Vec::from_iter(core.chain.iter_pending().map(|it| it.id.view)), [View(1)]);
}

#[test]
fn echoes_stop_one_pipeline_window_above_the_validated_blocks() {
    let (mut core, mut block) = start_follower();
    core.set_base((Height(0), block.block.header.parent));
    for _ in 0..2 * PIPELINE_WINDOW {
        insert_pending_block(&mut core, &block);
        let parent = block.id;
        block = edit_block(&block, |child| {
            (child.header.height, child.header.parent) = (parent.height.next(), parent.digest);
        });
    }
    let mut outbox = Outbox::new(Epoch(0));
    core.queue_pending_echoes(block.block.header.timestamp_ms.into());
    core.request_echoes(PERMISSION, &mut outbox);
    let Some(Output::CallEnclave(_, Request::Echo { headers, .. })) = outbox.pop() else {
        panic!("expected a request for echoes");
    };
    assert_eq!(headers.len() as u64, PIPELINE_WINDOW);
}

/// Like [`start_follower`]. The block has one key twice, and claims `skip_list`.
fn start_keyed_follower(skip_list: &SkipList, has_window: bool) -> (Core, Arc<FullBlock>) {
    let branch = Branch::new(build_keyed_committee(7, 1, 8));
    let committee = branch.state.committee().clone();
    let submissions = [0, 1].map(|index| sign_keyed_chain(&committee, index, ["a"])).concat();
    let block = branch.add_listed_submissions(submissions, skip_list).blocks[0].full_block.clone();
    let chain =
        Chain::new(branch.state.with_key_window(has_window.then(Default::default)), Vec::new());
    let config = EpochConfig { committee, ..build_config(NodeId(0)) };
    (Core::new(config, chain, Counter::default(), Default::default()), block)
}

#[test]
fn a_reported_base_with_an_omitted_skip_is_refused_before_the_log() {
    let (mut core, exact) = start_keyed_follower(&SkipList::from_iter([1]), true);
    assert_eq!(find_refusal(&mut core, &exact), None);

    let (mut core, forged) = start_keyed_follower(SkipList::EMPTY, true);
    core.chain.require_chain(get_key(forged.id), Requirement::Reported);
    let mut outbox = Outbox::new(Epoch(0));
    let error = core.accept_block(forged.clone(), false, false, &mut outbox).err();
    assert_eq!(error, Some(VerifyError::WrongSkipList));
    assert!(outbox.pop().is_none() && core.chain.find_extendable(get_key(forged.id)).is_none());
    assert_eq!(find_refusal(&mut core, &forged), Some(DISCREDITED));

    core.chain.require_chain(get_key(forged.id), Requirement::Certified);
    assert_eq!(find_refusal(&mut core, &forged), None);
}

#[test]
fn a_node_without_a_key_window_accepts_only_a_certified_block_and_blames_no_leader() {
    let (mut core, exact) = start_keyed_follower(&SkipList::from_iter([1]), false);
    assert_eq!(find_refusal(&mut core, &exact), Some(VerifyError::UnknownKeyWindow));
    assert!(!core.chain.is_discredited(exact.id));
    core.chain.require_chain(get_key(exact.id), Requirement::Certified);
    assert_eq!(find_refusal(&mut core, &exact), None);
}
