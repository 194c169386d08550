//! Saved cutoffs that the ledger's block times confirm or contradict.

use nuvale_audit::{Audit, FindingKind};
use nuvale_types::{BlockTime, Checkpoint, Cutoff, Digest, Epoch};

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
