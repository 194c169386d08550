//! Counts the verdicts of a verification, and selects the errors to report.

use anyhow::ensure;
use serde::Serialize;

use super::Verdict;

/// Further invalid lines are only counted.
const MAX_REPORTED_ERRORS: u64 = 20;
/// An error may quote a whole field.
const MAX_ERROR_CHARACTERS: usize = 1000;

#[derive(Default, Serialize)]
pub struct VerdictTally {
    pub line_count: u64,
    invalid_count: u64,
    #[serde(skip)]
    error_count: u64,
}

#[derive(Serialize)]
pub struct InvalidLine {
    pub line_number: u64,
    pub message: String,
}

impl VerdictTally {
    /// Returns the verdict's error, if it has one that is to be reported.
    pub fn record_verdict(&mut self, verdict: Verdict) -> Option<InvalidLine> {
        let Verdict { line_number, document_count, result, .. } = verdict;
        self.line_count += document_count;
        let error = result.err()?;
        self.invalid_count += document_count;
        self.error_count += 1;
        (self.error_count <= MAX_REPORTED_ERRORS).then(|| {
            let message = format!("{:.MAX_ERROR_CHARACTERS$}", format!("{error:#}"));
            InvalidLine { line_number, message: message.replace(char::is_control, " ") }
        })
    }

    pub fn check_validity(&self) -> anyhow::Result<()> {
        let Self { line_count, invalid_count, error_count } = *self;
        ensure!(line_count > 0, "the input contains no receipt, evidence or proof");
        ensure!(invalid_count == 0, "{invalid_count} of {line_count} lines are invalid");
        ensure!(error_count == 0, "all {line_count} lines are valid, but a list is incomplete");
        Ok(())
    }
}
