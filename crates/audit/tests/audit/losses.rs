//! J7: a signed loss excuses absent blocks, and nothing else.

use nuvale_audit::FindingKind::{Fork, Invalid};
use nuvale_audit::{Audit, AuditError, Report};
use nuvale_execution::{LogRecord, LostRange};
use nuvale_types::{BlockTime, Checkpoint, Cutoff, Epoch};

use crate::harness::{Chain, DataDirectory, ENTRIES_PER_BLOCK, build_genesis, expect_finding};

/// The loss has the blocks after the last of `before`, up to the last of `resume`.
fn prepare_audit(directory: &DataDirectory, before: &Chain, resume: &Chain) -> Audit {
    let range = LostRange {
        before_epoch: Epoch(0),
        before: before.builder.state.tip(),
        resume: resume.builder.state.compute_snapshot_id(),
        is_before_confirmed: true,
        is_resume_confirmed: true,
        subtree_hashes: Vec::new(),
    };
    let losses = [(range, resume.builder.state.clone().apply_uncertified(&[]))].into();
    Audit { losses, ..directory.prepare_audit() }
}

fn audit_records(
    records: Vec<LogRecord>,
    before: &Chain,
    resume: &Chain,
) -> Result<Report, AuditError> {
    let directory = DataDirectory::write(&build_genesis(), records);
    prepare_audit(&directory, before, resume).run(|_| {})
}

/// A loss has all blocks of a damaged object, and a survivor keeps the intact ones.
#[test]
fn the_absence_of_any_one_lost_block_is_a_gap_and_that_of_another_block_is_a_finding() {
    let before = Chain::with_blocks(build_genesis(), 10);
    let resume = before.clone().add_blocks("lost", 10);
    let chain = resume.clone().add_blocks("entry", 10);
    for index in 5..25 {
        let mut records = chain.build_records();
        records.remove(index);
        match audit_records(records, &before, &resume) {
            Err(AuditError::MissingEntries { size, .. }) if (10..20).contains(&index) => {
                assert_eq!(size, chain.get_checkpoint().size);
            }
            result => {
                assert!(!(10..20).contains(&index), "block {index}: {result:?}");
                assert_eq!(result.unwrap().outcome.unwrap_err().kind, Invalid, "block {index}");
            }
        }
    }
}

#[test]
fn a_first_lost_block_with_invalid_votes_is_a_finding() {
    let before = Chain::with_blocks(build_genesis(), 10);
    let resume = before.clone().add_blocks("lost", 5);
    let chain = resume.clone().add_blocks("entry", 10);
    let mut records = chain.build_records();
    let mut certificate = (**chain.commits[10].certificate.as_shared()).clone();
    certificate.votes = chain.commits[9].certificate.votes.clone();
    records.insert(11, LogRecord::Certificate(certificate.into()));
    let report = audit_records(records, &before, &resume).unwrap();
    assert_eq!(report.outcome.unwrap_err().kind, Invalid);
}

/// Only the signed `before` links the blocks on the two sides of a gap.
#[test]
fn another_history_before_a_loss_is_a_fork() {
    let prefix = Chain::with_blocks(build_genesis(), 5);
    let before = prefix.clone().add_blocks("entry", 5);
    let resume = before.clone().add_blocks("lost", 5);
    let mut records = prefix.add_blocks("other", 5).build_records();
    records.extend(resume.clone().add_blocks("entry", 10).build_records().split_off(15));
    expect_finding(audit_records(records, &before, &resume).unwrap(), Fork, 9 * ENTRIES_PER_BLOCK);
}

/// The lost block has made the time 30 ms final. The next anchor would cap it at 20 ms.
#[test]
fn a_cutoff_whose_anchor_is_in_a_loss_without_entries_is_unchecked() {
    let mut before = Chain::with_blocks(build_genesis(), 0);
    before.builder.timestamp_ms = 30;
    let before = before.add_blocks("entry", 1);
    let mut resume = before.clone();
    resume.commits.push(resume.builder.commit_batches(Vec::new()));
    let mut chain = resume.clone();
    chain.builder.timestamp_ms = 20;
    (0..5).for_each(|_| chain.commits.push(chain.builder.commit_batches(Vec::new())));
    let mut records = chain.build_records();
    records.remove(1);
    let directory = DataDirectory::write(&build_genesis(), records);
    let mut audit = prepare_audit(&directory, &before, &resume);
    let cutoff = Cutoff { time: BlockTime::from_timestamp_ms(21), checkpoint: Checkpoint::empty() };
    audit.expectations.insert_cutoff(&"cutoff.json".into(), cutoff, Epoch(0)).unwrap();
    let report = audit.run(|_| {}).unwrap();
    assert!(report.outcome.is_ok(), "{report:?}");
    assert_eq!(report.unchecked_cutoffs, [cutoff.time], "{report:?}");
}
