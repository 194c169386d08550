//! The progress and the result of `nuvale audit`.

use std::collections::BTreeSet;
use std::time::Duration;

use indicatif::{DecimalBytes, HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use nuvale_audit::{
    CopySummary, Finding, MemberCounts, NodeDefect, Progress, RangeSummary, Report,
};
use serde_json::{Value, json};

use crate::output::{print_json, print_line, print_progress};

const PROGRESS_STEPS: u64 = 10_000;
const INCOMPLETE_COPY_REMEDY: &str = "the copy may be incomplete: a node acknowledges entries before \
    it logs their certificate. To include them, pass each bank's newest receipt with --receipts, \
    or start the nodes and audit again";
const MISSING_SEGMENTS_REMEDY: &str = "the copy may be incomplete: its log continues in segments \
    or records that it lacks. To include them, copy every file of the node's log/";
const ARCHIVE_REMEDY: &str = "the copy may be incomplete: an archive lacks the newest segments. \
    To include them, save a checkpoint with --resume, and continue from it with --key or --data-dir";

/// A bar on stderr, if that is a terminal, until the value is dropped.
pub struct ProgressDisplay(ProgressBar);

impl ProgressDisplay {
    pub fn start() -> Self {
        let style = ProgressStyle::with_template("{wide_bar} {percent}% {msg} ({eta} left)")
            .expect("the template is valid");
        Self(
            ProgressBar::new(PROGRESS_STEPS)
                .with_style(style)
                .with_finish(ProgressFinish::AndClear),
        )
    }

    pub fn update(&self, Progress { totals, fraction }: Progress) {
        let step = (fraction * PROGRESS_STEPS as f64) as u64;
        if step != self.0.position() {
            let (entries, bytes) = (totals.checkpoint.size, totals.payload_byte_count);
            self.0.set_message(format!("{} entries, {}", HumanCount(entries), DecimalBytes(bytes)));
            self.0.set_position(step);
        }
    }
}

pub fn print_summary(report: &Report, duration: Duration, is_json: bool) -> anyhow::Result<()> {
    for NodeDefect { finding, .. } in &report.node_defects {
        print_progress(format_args!("warning: a bad response from {}", finding.description));
    }
    if let positions @ [_, ..] = &report.backward_time_positions[..] {
        print_progress(format_args!(
            "warning: block times go backward at the positions {positions:?}"
        ));
    }
    if let Some(time) = report.unchecked_cutoffs.first().filter(|_| report.outcome.is_ok()) {
        print_progress(format_args!(
            "warning: {} cutoffs from {time} on are unchecked, because their last entries have no \
             block time in the audited blocks",
            report.unchecked_cutoffs.len()
        ));
    }
    if report.range.as_ref().is_some_and(|range| !range.is_complete) {
        print_progress(
            "warning: the time range may have further entries: no audited block is dated after it, \
             or lost blocks may be in it",
        );
    }
    for (epoch, position) in report.epochs.iter_unproved_tails() {
        print_progress(format_args!(
            "warning: a recovery has ended epoch {epoch} at position {position}, and its operators \
             have signed that later acknowledged entries of that epoch may be lost"
        ));
    }
    if is_json { print_json(&build_json(report, duration)) } else { print_text(report, duration) }
}

fn find_remedy(report: &Report) -> Option<&'static str> {
    let is_archive = report.copies.iter().all(|copy| copy.is_archive);
    let remedy = match report.copies.iter().all(|copy| copy.lacks_later_segments) {
        _ if is_archive => ARCHIVE_REMEDY,
        true => MISSING_SEGMENTS_REMEDY,
        false => INCOMPLETE_COPY_REMEDY,
    };
    report.may_be_incomplete().then_some(remedy)
}

fn build_json(report: &Report, duration: Duration) -> Value {
    let describe_copy = |copy: &CopySummary| {
        json!({
            "name": copy.name,
            "entry_count": copy.entry_count,
            "uncertified_entry_count": copy.uncertified_entry_count,
            "has_torn_tail": copy.has_torn_tail,
        })
    };
    let describe_finding = |finding: &Finding| {
        let node_ids: BTreeSet<_> = finding.evidence.iter().map(|proof| proof.node_id).collect();
        json!({
            "kind": finding.kind.to_string(),
            "description": finding.description,
            "named_node_ids": node_ids,
        })
    };
    let describe_tail = |(epoch, position)| json!({ "epoch": epoch, "position": position });
    let describe_range = |RangeSummary { positions, is_complete, members }: &RangeSummary| {
        let members = Vec::from_iter(members.iter().map(|(member_id, counts)| {
            let MemberCounts { sent_count, received_count } = counts;
            json!({ "member_id": member_id, "sent_count": sent_count, "received_count": received_count })
        }));
        let (start, end) = (positions.start, positions.end);
        json!({ "start": start, "end": end, "is_complete": is_complete, "members": members })
    };
    let finding = report.outcome.as_ref().err();
    json!({
        "entry_count": report.verified.checkpoint.size,
        "root": report.verified.checkpoint.root,
        "payload_byte_count": report.verified.payload_byte_count,
        "duration_s": duration.as_secs_f64(),
        "epoch": report.epochs.current().epoch(),
        "skipped_entry_count": report.skipped.checkpoint.size,
        "uncertified_entry_count": report.count_uncertified_entries(),
        "may_be_incomplete": report.may_be_incomplete(),
        "remedy": find_remedy(report),
        "bad_responses": Vec::from_iter(report.node_defects.iter().map(|defect| &defect.finding.description)),
        "backward_time_positions": report.backward_time_positions,
        "unchecked_cutoffs": report.unchecked_cutoffs,
        "unproved_tails": Vec::from_iter(report.epochs.iter_unproved_tails().map(describe_tail)),
        "range": report.range.as_ref().map(describe_range),
        "copies": Vec::from_iter(report.copies.iter().map(describe_copy)),
        "first_bad_position": finding.map(|finding| finding.position),
        "finding": finding.map(describe_finding),
    })
}

fn print_text(report: &Report, duration: Duration) -> anyhow::Result<()> {
    let Report { verified, skipped, .. } = report;
    if skipped.checkpoint.size > 0 {
        let count = HumanCount(skipped.checkpoint.size);
        print_line(format_args!("resumed after the {count} entries of the earlier audit"))?;
    }
    let byte_count = verified.payload_byte_count - skipped.payload_byte_count;
    print_line(format_args!(
        "verified {} entries with {} of payload in {duration:.2?} ({}/s)",
        HumanCount(verified.checkpoint.size - skipped.checkpoint.size),
        DecimalBytes(byte_count),
        DecimalBytes((byte_count as f64 / duration.as_secs_f64()) as u64),
    ))?;
    print_line(format_args!(
        "size {}, root {}",
        verified.checkpoint.size, verified.checkpoint.root
    ))?;
    if report.outcome.is_err() {
        return Ok(());
    }
    if let Some(RangeSummary { positions, members, .. }) = &report.range {
        print_line(format_args!("the time range has the positions {positions:?}"))?;
        for (member_id, MemberCounts { sent_count, received_count }) in members {
            print_line(format_args!(
                "member {member_id} sent {sent_count} and received {received_count} entries"
            ))?;
        }
    }
    for copy in &report.copies {
        let CopySummary { name, entry_count, uncertified_entry_count, has_torn_tail, .. } = copy;
        if *entry_count < verified.checkpoint.size {
            print_line(format_args!("{name} ends at size {entry_count}"))?;
        }
        if *uncertified_entry_count > 0 {
            print_line(format_args!(
                "{name} ends with {uncertified_entry_count} uncertified entries, which pass every other check"
            ))?;
        }
        if *has_torn_tail {
            print_line(format_args!("{name} ends with an incomplete write"))?;
        }
    }
    find_remedy(report).map_or(Ok(()), print_line)
}
