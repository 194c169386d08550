//! Archived copies, which end at different entries.

use nuvale_audit::FindingKind::Truncated;
use nuvale_audit::{Audit, Report, Source};

use crate::harness::{
    Chain, DataDirectory, build_genesis, expect_checkpoint, expect_finding, run_audit,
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
