//! Audits that continue an earlier one.

use nuvale_audit::FindingKind::{Damaged, Fork, Truncated};
use nuvale_audit::{Audit, AuditCheckpoint};
use nuvale_execution::LogRecord;
use nuvale_types::fixtures::build_committee;

use crate::harness::{
    Chain, DataDirectory, ENTRIES_PER_BLOCK, build_genesis, expect_checkpoint, expect_finding,
    format_payload, run_audit,
};

fn save_checkpoint(directory: &DataDirectory) -> Vec<u8> {
    directory.run_audit().outcome.unwrap().encode()
}

fn prepare_resumption(directory: &DataDirectory, checkpoint: &[u8]) -> Audit {
    let earlier = AuditCheckpoint::decode(build_genesis(), checkpoint).unwrap();
    Audit { earlier: Some(earlier), ..directory.prepare_audit() }
}

#[test]
fn a_resumed_audit_equals_a_full_one_within_and_at_the_end_of_an_epoch() {
    let chain = Chain::with_blocks(build_genesis(), 30);
    for earlier in [chain.clone(), chain.end_epoch()] {
        let checkpoint = save_checkpoint(&earlier.write_directory());
        let later = earlier.clone().add_blocks("entry", 5).end_epoch().add_blocks("entry", 5);
        let directory = later.write_directory();
        let report = run_audit(prepare_resumption(&directory, &checkpoint));
        expect_checkpoint(&report, later.get_checkpoint());
        assert_eq!(report.skipped.checkpoint, earlier.get_checkpoint());
        assert_eq!(report.verified, directory.run_audit().verified);
    }
}

#[test]
fn only_a_full_audit_reads_the_earlier_prefix_again() {
    let chain = Chain::with_blocks(build_genesis(), 30);
    let directory = chain.write_directory();
    let checkpoint = save_checkpoint(&directory);
    directory.flip_bit(format_payload("entry", 16).as_bytes());
    let resumed = run_audit(prepare_resumption(&directory, &checkpoint));
    expect_checkpoint(&resumed, chain.get_checkpoint());
    assert_eq!(resumed.outcome.unwrap().encode(), checkpoint);
    let full = Audit { is_full: true, ..prepare_resumption(&directory, &checkpoint) };
    expect_finding(run_audit(full), Damaged, 16);
}

#[test]
fn a_truncated_or_rewritten_ledger_does_not_extend_the_earlier_audit() {
    let prefix = Chain::with_blocks(build_genesis(), 20);
    let checkpoint = save_checkpoint(&prefix.clone().add_blocks("entry", 1).write_directory());
    let audit_chain =
        |chain: &Chain| run_audit(prepare_resumption(&chain.write_directory(), &checkpoint));
    expect_finding(audit_chain(&prefix), Truncated, 20 * ENTRIES_PER_BLOCK);
    let rewritten = prefix.add_blocks("rewritten", 9);
    let finding = expect_finding(audit_chain(&rewritten), Fork, 20 * ENTRIES_PER_BLOCK);
    assert!(!finding.evidence.is_empty());
}

#[test]
fn a_receipt_older_than_the_earlier_audit_is_still_compared() {
    let prefix = Chain::with_blocks(build_genesis(), 5);
    let other = prefix.clone().add_blocks("other", 1);
    let directory = prefix.add_blocks("entry", 10).write_directory();
    let mut audit = prepare_resumption(&directory, &save_checkpoint(&directory));
    audit.expectations.insert(&"a bank".into(), &other.commits[5].certificate, None).unwrap();
    expect_finding(run_audit(audit), Fork, 5 * ENTRIES_PER_BLOCK);
}

#[test]
fn a_damaged_or_foreign_checkpoint_is_refused() {
    let mut checkpoint = save_checkpoint(&Chain::with_blocks(build_genesis(), 3).write_directory());
    assert!(AuditCheckpoint::decode(build_committee(4, 4), &checkpoint).is_err());
    *checkpoint.last_mut().unwrap() ^= 1;
    assert!(AuditCheckpoint::decode(build_genesis(), &checkpoint).is_err());
    assert!(AuditCheckpoint::decode(build_genesis(), b"").is_err());
}

#[test]
fn an_audit_that_a_read_error_ends_saves_what_it_has_verified() {
    let chain = Chain::with_blocks(build_genesis(), 40);
    let directory = chain.write_directory();
    let (path, mut saved) = (directory.get_segment_path(3), None);
    let (audit, content) = (directory.prepare_audit(), std::fs::read(&path).unwrap());
    std::fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(audit.run_resumably(|_| {}, |checkpoint| saved = Some(checkpoint.encode())).is_err());

    std::fs::remove_file(&path).unwrap();
    std::fs::write(path, content).unwrap();
    let report = run_audit(prepare_resumption(&directory, &saved.unwrap()));
    expect_checkpoint(&report, chain.get_checkpoint());
    assert!(report.skipped.checkpoint.size > 10 * ENTRIES_PER_BLOCK);
    assert_eq!(report.verified, directory.run_audit().verified);
}

#[test]
fn a_copy_that_has_discarded_the_last_block_of_the_earlier_audit_is_a_fork() {
    let prefix = Chain::with_blocks(build_genesis(), 20);
    for earlier in [prefix.clone().add_blocks("entry", 1), prefix.clone().end_epoch()] {
        let checkpoint = save_checkpoint(&earlier.write_directory());
        for block_count in [1, 9] {
            let mut records = prefix.clone().add_blocks("other", block_count).build_records();
            records.insert(20, LogRecord::Block(earlier.commits[20].blocks[0].full_block.clone()));
            let directory = DataDirectory::write(&prefix.genesis, records);
            let report = run_audit(prepare_resumption(&directory, &checkpoint));
            expect_finding(report, Fork, 20 * ENTRIES_PER_BLOCK);
        }
    }
}
