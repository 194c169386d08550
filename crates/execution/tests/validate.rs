//! S2.

use std::sync::Arc;

use nuvale_execution::fixtures::Branch;
use nuvale_execution::{Ancestry, FullBlock, LogRecord, check_vote_rules, validate_block};
use nuvale_types::fixtures::*;
use nuvale_types::limits::MAX_BLOCK_BYTES;
use nuvale_types::*;

/// The ancestry of the last block of `branch`.
fn build_ancestry(branch: &Branch) -> Ancestry<'_> {
    let uncommitted = branch.blocks.iter().rev().skip(1).map(|block| &**block).collect();
    Ancestry {
        key_table: None,
        state: &branch.state,
        uncommitted,
        find_committed: &|_, _| None,
        is_certified: false,
    }
}

fn validate_edited(
    branch: &Branch,
    edit: impl FnOnce(&mut Block, &mut Vec<Arc<Batch>>),
) -> Result<(), VerifyError> {
    let mut last = FullBlock::clone(&branch.iter_full_blocks().last().unwrap());
    edit(Arc::make_mut(&mut last.block), &mut last.batches);
    last.id = last.block.header.compute_id();
    validate_block(&build_ancestry(branch), Arc::new(last)).map(drop)
}

#[test]
fn each_rule_refuses_its_violation() {
    let branch = Branch::new(build_committee(7, 1)).add_entries(&["a", "b", "c"]);
    assert_eq!(validate_edited(&branch, |_, _| {}), Ok(()));
    type Edit = fn(&mut Block, &mut Vec<Arc<Batch>>);
    let cases: [(Edit, &str); 8] = [
        (|block, _| block.header.checkpoint.size += 1, "checkpoint"),
        (|block, _| block.header.height.0 += 1, "does not continue"),
        (|block, _| block.header.prepared.checkpoint.size += 1, "prepared does not follow"),
        (|block, _| block.header.view.0 += 1, "justification does not match"),
        (|block, _| block.justification = None, "justification does not match"),
        (|block, _| block.justification = Some(Justification::Votes(Vec::new())), "0 signatures"),
        (|_, batches| batches.clear(), "batches do not match"),
        (
            |_, batches| {
                let (committee, payloads) =
                    (build_committee(7, 1), [vec![0; MAX_BLOCK_BYTES / 250]]);
                let submission =
                    sign_submission(&committee, Branch::STREAM, StreamHead::EMPTY, &payloads);
                let batch = Arc::new(Batch::new(batches[0].header().clone(), vec![submission]));
                *batches = vec![batch; 250];
            },
            "the block's length",
        ),
    ];
    for (edit, expected) in cases {
        let message = validate_edited(&branch, edit).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn only_a_certified_block_may_have_an_unknown_parent() {
    let full = Branch::new(build_committee(7, 1)).add_entries(&["a", "b"]);
    let state = full.replay_log().state;
    let block = full.blocks[1].full_block.clone();
    let validate = |is_certified| {
        let ancestry = Ancestry {
            key_table: None,
            state: &state,
            uncommitted: Vec::new(),
            find_committed: &|_, _| None,
            is_certified,
        };
        validate_block(&ancestry, block.clone()).map(drop)
    };
    assert_eq!(
        [validate(true), validate(false)],
        [Ok(()), Err(VerifyError::UnknownAncestor(Height(1)))]
    );
}

#[test]
fn a_rule_for_new_votes_leaves_history_valid() {
    let add_change = |branch: &Branch, configuration| {
        let record = sign_configuration_record(branch.state.committee(), configuration);
        branch.add_control_record(ControlRecord::Configuration(record.into()))
    };
    let commit_branch = |branch: &Branch| {
        let certificate =
            build_certificate(branch.state.committee(), *branch.find_tip_header().unwrap(), 7);
        let mut replay = branch.start_replay();
        replay.push_record(LogRecord::Certificate(certificate.into())).unwrap().unwrap();
        replay.finish().state
    };
    let mut branch = Branch::new(build_committee(7, 2));
    branch.state = commit_branch(&add_change(&branch, build_configuration(7, 1)));
    let mut reused = build_configuration(7, 2);
    reused.members[1].key = derive_member_key(MemberId(9)).public_key();
    let branch = add_change(&branch, reused);

    let error = check_vote_rules(&build_ancestry(&branch), &branch.blocks[0]).unwrap_err();
    assert!(error.to_string().contains("member 1 was removed"), "{error}");
    assert_eq!(commit_branch(&branch).committee().epoch(), Epoch(2));
}
