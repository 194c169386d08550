//! The times of the blocks that no certificate covers.

use nuvale_execution::fixtures::Branch;
use nuvale_execution::{FullBlock, LogRecord};
use nuvale_types::fixtures::*;
use nuvale_types::{ControlRecord, Height, NodeId};

use crate::{build_branch, rebuild_chain, sign_plan};

const OPERATOR_TIME_MS: u64 = 1_000_000;

/// Node 3 alone reports blocks with `times_ms`, above three blocks with `base_time_ms`.
fn find_misdated_height(base_time_ms: u64, times_ms: &[u64]) -> Option<Height> {
    let base = build_branch(&[]).set_timestamp(base_time_ms).add_entries(&["a", "b", "c"]);
    let extended = times_ms.iter().fold(base.clone(), |branch, time_ms| {
        branch.set_timestamp(*time_ms).add_pipelined_entry("later")
    });
    let chain = rebuild_chain([&base, &base, &base, &extended].map(Branch::replay_log)).unwrap();
    let misdated = chain.check_block_times(OPERATOR_TIME_MS).err()?;
    assert_eq!(misdated.holder_ids, [NodeId(3)]);
    Some(misdated.height)
}

#[test]
fn a_block_that_is_ahead_or_precedes_its_parent_is_misdated() {
    assert_eq!(find_misdated_height(500, &[500, 1_005_000]), None);
    assert_eq!(find_misdated_height(500, &[1_005_001, u64::MAX]), Some(Height(4)));
    assert_eq!(find_misdated_height(500, &[1_004_000, 1_008_000]), Some(Height(5)));
    assert_eq!(find_misdated_height(500, &[499]), Some(Height(4)));
    assert_eq!(find_misdated_height(500, &[600, 599]), Some(Height(5)));
}

#[test]
fn blocks_may_continue_a_certified_time_that_is_ahead() {
    assert_eq!(find_misdated_height(9_000_000, &[9_000_100]), None);
    assert_eq!(find_misdated_height(9_000_000, &[9_005_001]), Some(Height(4)));
}

#[test]
fn the_first_block_of_an_epoch_precedes_its_start_only_as_far_as_nodes_allow() {
    let committee = build_committee(7, 1);
    let record = sign_configuration_record(&committee, build_configuration(7, 2));
    let record = ControlRecord::Configuration(record.into());
    let sealed = build_branch(&[]).set_timestamp(900_000).add_control_record(record);
    let certificate = build_certificate(&committee, *sealed.find_tip_header().unwrap(), 6);
    let mut replay = sealed.start_replay();
    replay.push_record(LogRecord::Certificate(certificate.into())).unwrap();
    let mut next_epoch = build_branch(&[]);
    next_epoch.state = replay.finish().state;
    for (time_ms, is_valid) in [(790_000, true), (789_999, false)] {
        let first = next_epoch.set_timestamp(time_ms).add_entries(&["first"]);
        let chain = rebuild_chain([&first; 3].map(Branch::replay_log)).unwrap();
        assert_eq!(chain.check_block_times(OPERATOR_TIME_MS).is_ok(), is_valid, "{time_ms}");
    }
}

#[test]
fn the_first_block_after_a_recovery_is_bounded_by_the_last_recovered_block() {
    let old_epoch = build_branch(&[]).set_timestamp(900_000).add_entries(&["last"]);
    let chain = rebuild_chain([&old_epoch; 3].map(Branch::replay_log)).unwrap();
    let proof = sign_plan(&chain.build_plan(build_configuration(7, 2)), 0..5);
    let mut replay = old_epoch.start_replay();
    replay.push_record(LogRecord::Block(FullBlock::from_recovery_proof(&proof).into())).unwrap();
    replay.push_record(LogRecord::Certificate(proof.certificate.clone())).unwrap();
    let recovered = replay.finish();
    let mut next_epoch = build_branch(&[]);
    next_epoch.state = recovered.state;
    for (time_ms, is_valid) in [(790_000, true), (789_999, false)] {
        let mut report = next_epoch.set_timestamp(time_ms).add_entries(&["first"]).replay_log();
        // An export includes the last committed blocks of earlier epochs.
        report.uncommitted_blocks.splice(0..0, old_epoch.iter_full_blocks());
        let chain = rebuild_chain([(); 3].map(|()| report.clone())).unwrap();
        assert_eq!(chain.check_block_times(OPERATOR_TIME_MS).is_ok(), is_valid, "{time_ms}");
    }
}
