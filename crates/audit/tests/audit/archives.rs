//! Archived copies, which end at different entries.

use nuvale_audit::FindingKind::{Fork, Invalid, Truncated};
use nuvale_audit::{Audit, AuditError, DirectorySource, Report, ResumeStates, Source};
use nuvale_execution::LostRange;
use nuvale_types::Epoch;
use nuvale_types::FormatVersion;
use nuvale_types::fixtures::build_committee_with_version;

use crate::harness::{
    Chain, DataDirectory, ENTRIES_PER_BLOCK, build_genesis, edit_block, expect_checkpoint,
    expect_finding, run_audit,
};

#[test]
fn the_archive_of_a_replaced_node_is_not_truncated_if_another_copy_continues_it() {
    let prefix = Chain::with_blocks(build_genesis(), 20);
    let chain = prefix.clone().add_blocks("entry", 20);
    let [short, long] = [&prefix, &chain].map(write_archive);
    let open_both = || vec![short.open_as_archive(), long.open_as_archive()];
    let audit_receipt = |sources: Vec<Source>| -> Report {
        let mut audit = Audit::new(build_genesis(), sources);
        audit.expectations.insert(&"a bank".into(), &chain.commits[22].certificate, None).unwrap();
        run_audit(audit)
    };
    let earlier = audit_receipt(open_both()).outcome.unwrap();
    let checkpoint = earlier.totals.checkpoint;
    let resumed = Audit { earlier: Some(earlier), ..Audit::new(build_genesis(), open_both()) };
    let report = run_audit(resumed);
    expect_checkpoint(&report, checkpoint);
    assert_eq!(report.skipped.checkpoint, checkpoint);

    let report = audit_receipt(vec![short.open_as_archive()]);
    let size = report.verified.checkpoint.size;
    expect_finding(report, Truncated, size);
    let directory = prefix.write_directory();
    let report = audit_receipt(vec![directory.open_source(), long.open_as_archive()]);
    assert_eq!(report.outcome.unwrap_err().kind, Truncated);
}

#[test]
fn a_resumed_audit_compares_a_shorter_archived_copy() {
    let prefix = Chain::with_blocks(build_genesis(), 20);
    let long =
        write_archive(&prefix.clone().add_blocks("entry", 60).end_epoch().add_blocks("entry", 40));
    let earlier = run_audit(Audit::new(build_genesis(), vec![long.open_as_archive()])).outcome.ok();
    let (root, records) =
        (tempfile::tempdir().unwrap(), prefix.add_blocks("other", 20).build_records());
    DataDirectory::write_as_prefix(
        &build_genesis(),
        records,
        &root.path().join("node-0-0000000000000001"),
    );
    let url = format!("file://{}", root.path().display());
    let fork = DirectorySource::open_archive(&url, build_genesis().ledger_id()).unwrap().remove(0);
    let sources = vec![long.open_as_archive(), Source::Directory(fork)];
    let report = run_audit(Audit { earlier, ..Audit::new(build_genesis(), sources) });
    expect_finding(report, Fork, 20 * ENTRIES_PER_BLOCK);
}

#[test]
fn an_archive_that_ends_with_the_certificate_of_a_later_block_resumes_its_own_audit() {
    // Only in this version does a certificate commit an ancestor of its header.
    let genesis = build_committee_with_version(7, 4, FormatVersion::V1);
    let chain = Chain::with_blocks(genesis, 20).replace_votes(19, &[0, 1, 2, 3, 4]);
    let mut records = chain.build_records();
    records.remove(records.len() - 2);
    let root = tempfile::tempdir().unwrap();
    DataDirectory::write_as_prefix(
        &chain.genesis,
        records,
        &root.path().join("node-0-0000000000000001"),
    );
    let url = format!("file://{}", root.path().display());
    let copy = DirectorySource::open_archive(&url, chain.genesis.ledger_id()).unwrap().remove(0);
    let prepare_audit = || Audit::new(chain.genesis.clone(), vec![Source::Directory(copy.clone())]);
    let earlier = run_audit(prepare_audit()).outcome.unwrap();
    let expected = earlier.totals.checkpoint;
    let report = run_audit(Audit { earlier: Some(earlier), ..prepare_audit() });
    assert!(report.outcome.is_ok() && expected.size > 0, "{report:?}");
    assert_eq!(report.skipped.checkpoint, expected);
}

#[test]
fn the_blocks_that_a_joined_part_repeats_are_compared() {
    let prefix = Chain::with_blocks(build_genesis(), 20);
    let audit_parts = |label: &str, block_count| {
        let root = tempfile::tempdir().unwrap();
        let first = prefix.clone().add_blocks("entry", 6).build_records();
        let joined = prefix.clone().add_blocks(label, block_count).build_records().split_off(18);
        let names = ["node-0-0000000000000001", "node-0-joined-0000000000000002"];
        for (name, records) in names.into_iter().zip([first, joined]) {
            DataDirectory::write_as_prefix(&prefix.genesis, records, &root.path().join(name));
        }
        let url = format!("file://{}", root.path().display());
        let copies = DirectorySource::open_archive(&url, prefix.genesis.ledger_id()).unwrap();
        run_audit(Audit::new(build_genesis(), copies.into_iter().map(Source::Directory).collect()))
    };
    for block_count in [3, 12] {
        let report = audit_parts("entry", block_count);
        assert!(report.outcome.is_ok() && report.copies.len() == 1, "{report:?}");
        expect_finding(audit_parts("other", block_count), Fork, 20 * ENTRIES_PER_BLOCK);
    }
}

/// J7. The first part has archived the blocks before the loss, or no segment at all.
#[test]
fn the_audit_of_an_archive_continues_after_a_signed_loss() {
    let before = Chain::with_blocks(build_genesis(), 20);
    let resume = before.clone().add_blocks("lost", 5);
    let range = LostRange {
        before_epoch: Epoch(0),
        before: before.builder.state.tip(),
        resume: resume.builder.state.compute_snapshot_id(),
        is_before_confirmed: true,
        is_resume_confirmed: true,
        subtree_hashes: Vec::new(),
    };
    let losses: ResumeStates =
        [(range, resume.builder.state.clone().apply_uncertified(&[]))].into();
    let later_records = resume.add_blocks("entry", 15).build_records().split_off(25);
    for (has_first_part, is_tampered) in [(true, false), (false, false), (true, true)] {
        let (root, genesis, mut records) =
            (tempfile::tempdir().unwrap(), build_genesis(), later_records.clone());
        if has_first_part {
            let path = root.path().join("node-0-0000000000000001");
            DataDirectory::write_as_prefix(&genesis, before.build_records(), &path);
        }
        if is_tampered {
            edit_block(&mut records[5], |block| block.batches.reverse());
        }
        let path = root.path().join("node-0-joined000000e0h25-0000000000000002");
        DataDirectory::write_as_prefix(&genesis, records, &path);
        let url = format!("file://{}", root.path().display());
        assert!(DirectorySource::open_archive(&url, genesis.ledger_id()).is_err());
        let copies = DirectorySource::open_archive_with_losses(&url, genesis.ledger_id(), &losses);
        let sources = copies.unwrap().into_iter().map(Source::Directory).collect();
        match (Audit { losses: losses.clone(), ..Audit::new(genesis, sources) }).run(|_| {}) {
            Err(AuditError::MissingEntries { positions, size, .. }) if !is_tampered => {
                let start = if has_first_part { 20 * ENTRIES_PER_BLOCK } else { 0 };
                assert_eq!(positions, format!("{start}..{}", 25 * ENTRIES_PER_BLOCK));
                assert_eq!(size, 40 * ENTRIES_PER_BLOCK);
            }
            result => {
                assert!(is_tampered, "{result:?}");
                expect_finding(result.unwrap(), Invalid, 30 * ENTRIES_PER_BLOCK);
            }
        }
    }
}

/// Keeps only segments that are sealed.
fn write_archive(chain: &Chain) -> DataDirectory {
    let directory = chain.write_directory();
    let last_payload = crate::harness::format_payload("entry", chain.get_checkpoint().size - 1);
    let mut index = directory.find_bytes(last_payload.as_bytes()).0;
    while std::fs::remove_file(directory.get_segment_path(index)).is_ok() {
        index += 1;
    }
    directory
}
