//! Counts the verdicts of a verification, and selects the errors to report.

use anyhow::ensure;
use nuvale_types::StreamKey;
use serde::Serialize;

use super::coverage::{Coverage, Omissions};
use super::{ProvedFact, Verdict};
use crate::display_controls::is_display_control;

/// Further invalid lines are only counted.
const MAX_REPORTED_ERRORS: u64 = 20;
/// An error may quote a whole field.
const MAX_ERROR_CHARACTERS: usize = 1000;

#[derive(Default, Serialize)]
pub struct VerdictTally {
    pub line_count: u64,
    invalid_count: u64,
    /// Without a statement, valid receipts do not show that none is missing.
    pub statement_count: u64,
    #[serde(skip)]
    error_count: u64,
    #[serde(skip)]
    coverage: Coverage,
    /// The receipts that a statement still expects. It proves that their gaps are no omissions.
    #[serde(skip)]
    statement_entry_count: u64,
}

#[derive(Serialize)]
pub struct InvalidLine {
    pub line_number: u64,
    pub message: String,
}

impl VerdictTally {
    /// Returns the verdict's error, if it has one that is to be reported.
    pub fn record_verdict(&mut self, verdict: Verdict) -> Option<InvalidLine> {
        let Verdict { line_number, document_count, result, fact } = verdict;
        self.line_count += document_count;
        match fact {
            Some(ProvedFact::Statement(statement)) => {
                let start = statement.since.as_ref().map_or(0, |it| it.cutoff.checkpoint.size);
                let end = statement.until.cutoff.checkpoint.size;
                self.coverage.record_run(None, start.min(end)..end);
                self.statement_count += 1;
                self.statement_entry_count =
                    statement.sent_count.saturating_add(statement.received_count);
            }
            Some(ProvedFact::Leaf { .. }) if self.statement_entry_count > 0 => {
                self.statement_entry_count -= 1
            }
            Some(ProvedFact::Leaf { entry: Some(entry), .. }) => {
                let stream = StreamKey { member_id: entry.member_id, stream_id: entry.stream_id };
                self.coverage
                    .record_run(Some(stream), entry.sequence..entry.sequence.saturating_add(1));
            }
            Some(ProvedFact::Leaf { entry: None, .. }) => self.coverage.hash_only_count += 1,
            Some(ProvedFact::Leaves { start, count, coverage }) => {
                self.coverage.record_run(None, start.0..start.0 + count);
                self.coverage.merge_coverage(coverage);
            }
            _ => {}
        }
        let error = result.err()?;
        self.statement_entry_count = 0;
        self.invalid_count += document_count;
        self.error_count += 1;
        (self.error_count <= MAX_REPORTED_ERRORS).then(|| {
            let message = format!("{:.MAX_ERROR_CHARACTERS$}", format!("{error:#}"));
            InvalidLine { line_number, message: message.replace(is_display_control, " ") }
        })
    }

    /// What the valid documents so far leave unproved.
    pub fn find_omissions(&self) -> Omissions {
        self.coverage.find_omissions()
    }

    pub fn check_validity(&self) -> anyhow::Result<()> {
        let Self { line_count, invalid_count, error_count, .. } = *self;
        ensure!(line_count > 0, "the input contains no receipt, evidence or proof");
        ensure!(invalid_count == 0, "{invalid_count} of {line_count} lines are invalid");
        ensure!(error_count == 0, "all {line_count} lines are valid, but a list is incomplete");
        Ok(())
    }
}
