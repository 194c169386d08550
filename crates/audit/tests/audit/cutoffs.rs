//! Saved cutoffs that the ledger's block times confirm or contradict.

use nuvale_audit::{Audit, FindingKind};
use nuvale_client::TimeRange;
use nuvale_types::{
    BlockTime, Checkpoint, Cutoff, CutoffProof, Digest, Epoch, MemberId, MemberStatement,
};

use crate::harness::{Chain, ENTRIES_PER_BLOCK, build_genesis, expect_finding, run_audit};

/// Each has a block with entries. The last one has no anchor.
const TIMES_MS: [u64; 7] = [10, 20, 20, 90, 30, 40, 50];

fn build_chain() -> Chain {
    TIMES_MS.into_iter().fold(Chain::with_blocks(build_genesis(), 0), |mut chain, timestamp_ms| {
        chain.builder.timestamp_ms = timestamp_ms;
        chain.add_blocks("entry", 1)
    })
}

fn expect_cutoff(mut audit: Audit, time_ms: u64, checkpoint: Checkpoint) -> Audit {
    let cutoff = Cutoff { time: BlockTime::from_timestamp_ms(time_ms), checkpoint };
    audit.expectations.insert_cutoff(&"cutoff.json".into(), cutoff, Epoch(0)).unwrap();
    audit
}

#[test]
fn only_the_shortest_prefix_with_all_earlier_entries_is_a_cutoff_also_in_a_resumed_audit() {
    let chain = build_chain();
    let directory = chain.write_directory();
    let earlier = directory.run_audit().outcome.unwrap();
    let checkpoints = chain.commits[..6].iter().map(|commit| commit.certificate.checkpoint());
    for (block_count, checkpoint) in
        [Checkpoint::empty()].into_iter().chain(checkpoints).enumerate()
    {
        for time_ms in [10, 11, 20, 21, 30, 31, 41] {
            let audit = Audit { earlier: Some(earlier.clone()), ..directory.prepare_audit() };
            let report = run_audit(expect_cutoff(audit, time_ms, checkpoint));
            let expected_count =
                TIMES_MS.iter().rposition(|it| *it < time_ms).map_or(0, |it| it + 1);
            assert_eq!(
                report.outcome.err().map(|finding| finding.kind),
                (block_count != expected_count).then_some(FindingKind::FalseCutoff),
                "{block_count} blocks at {time_ms} ms"
            );
        }
    }
}

#[test]
fn a_cutoff_with_another_root_or_beyond_the_dated_entries_is_not_confirmed() {
    let chain = build_chain();
    let (directory, last) = (chain.write_directory(), chain.get_checkpoint());
    let run = |time_ms, checkpoint| {
        run_audit(expect_cutoff(directory.prepare_audit(), time_ms, checkpoint))
    };
    let other = Checkpoint { size: ENTRIES_PER_BLOCK, root: Digest::ZERO };
    expect_finding(run(11, other), FindingKind::FalseCutoff, ENTRIES_PER_BLOCK - 1);
    expect_finding(run(99, Checkpoint { size: 999, ..last }), FindingKind::Truncated, last.size);
    assert_eq!(run(51, last).unchecked_cutoffs, [BlockTime::from_timestamp_ms(51)]);
}

#[test]
fn a_time_range_has_the_entries_between_its_cutoffs_also_in_a_resumed_audit() {
    let directory = build_chain().write_directory();
    let earlier = directory.run_audit().outcome.ok();
    for (times_ms, blocks, is_complete) in [
        ([0, 11], 0..1, true),
        ([11, 31], 1..5, true),
        ([21, 22], 3..3, true),
        ([31, 99], 5..6, false),
    ] {
        let [since, until] = times_ms.map(|it| Some(BlockTime::from_timestamp_ms(it).into()));
        let (earlier, times) = (earlier.clone(), Some(TimeRange { since, until }));
        let range = run_audit(Audit { earlier, times, ..directory.prepare_audit() }).range.unwrap();
        let positions = blocks.start * ENTRIES_PER_BLOCK..blocks.end * ENTRIES_PER_BLOCK;
        let sent_count: u64 = range.members.values().map(|it| it.sent_count).sum();
        assert_eq!(sent_count, positions.end - positions.start);
        assert_eq!((range.positions, range.is_complete), (positions, is_complete));
    }
}

#[test]
fn the_counts_of_a_statement_are_recomputed() {
    let chain = build_chain();
    let (directory, epoch) = (chain.write_directory(), Epoch(0));
    let build_proof = |time_ms, block_index: usize| {
        let checkpoint = chain.commits[block_index].certificate.checkpoint();
        let cutoff = Cutoff { time: BlockTime::from_timestamp_ms(time_ms), checkpoint };
        CutoffProof { cutoff, epoch, signatures: Vec::new() }
    };
    let run = |sent_count, received_count| {
        let (since, until) = (Some(build_proof(11, 0)), build_proof(31, 4));
        let (member_id, signatures) = (MemberId(1), Vec::new());
        let statement = MemberStatement {
            member_id,
            sent_count,
            received_count,
            since,
            until,
            epoch,
            signatures,
        };
        let (mut audit, epochs) = (directory.prepare_audit(), chain.builder.state.epochs());
        audit.expectations.insert_statement(&"statement.jsonl".into(), &statement, epochs).unwrap();
        run_audit(audit)
    };
    let last_position = 5 * ENTRIES_PER_BLOCK - 1;
    // The member has a quarter of each of 4 blocks.
    run(ENTRIES_PER_BLOCK, 0).outcome.unwrap();
    expect_finding(run(ENTRIES_PER_BLOCK - 1, 0), FindingKind::FalseStatement, last_position);
    expect_finding(run(ENTRIES_PER_BLOCK, 1), FindingKind::FalseStatement, last_position);
}
