//! Records the outcomes of one `nuvale append`, and turns them into its error and exit code.

use anyhow::anyhow;
use nuvale_client::{AppendError, Rejection};
use nuvale_types::StreamId;

use crate::exit::UnavailableError;

/// The most ranges of entries that the error lists.
const MAX_LISTED_RANGES: usize = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Committed,
    /// By this command. With `--first-sequence`, an earlier one may have committed the entry.
    NotAppended,
    Unknown,
}

pub struct Tally {
    stream_id: StreamId,
    /// Where the writer started. With `--node`, only the first commit shows that.
    first_sequence: Option<u64>,
    has_fixed_sequences: bool,
    is_keyed: bool,
    /// Whether the committed entries are the first of the input and are numbered consecutively
    /// from `first_sequence`. Otherwise the stream may have another writer.
    is_repeatable: bool,
    /// A committed entry may lack its receipt, or its checkpoint in the checkpoint file.
    has_output_failed: bool,
    entry_count: u64,
    /// Consecutive entries with one outcome, and their count.
    ranges: Vec<(Outcome, u64)>,
    /// Later errors mostly follow from the first.
    first_error: Option<anyhow::Error>,
}

impl Tally {
    /// `has_fixed_sequences` tells whether `first_sequence` is the value of `--first-sequence`.
    pub fn new(
        stream_id: StreamId,
        first_sequence: Option<u64>,
        has_fixed_sequences: bool,
    ) -> Self {
        Self {
            stream_id,
            first_sequence,
            has_fixed_sequences,
            is_keyed: false,
            is_repeatable: true,
            has_output_failed: false,
            entry_count: 0,
            ranges: Vec::new(),
            first_error: None,
        }
    }

    pub fn for_keyed_entries() -> Self {
        // No hint names the stream.
        Self { is_keyed: true, ..Self::new(StreamId(0), None, true) }
    }

    pub fn record_commit(&mut self, sequence: u64) {
        self.is_repeatable &= self.ranges.iter().all(|range| range.0 == Outcome::Committed)
            && sequence == *self.first_sequence.get_or_insert(sequence) + self.entry_count;
        self.push_outcome(Outcome::Committed);
    }

    pub fn record_failure(&mut self, error: AppendError) {
        self.push_outcome(match error {
            AppendError::Rejected(_) => Outcome::NotAppended,
            AppendError::Unknown(_) => Outcome::Unknown,
        });
        let entry = format_args!("entry {} of the input", self.entry_count);
        self.first_error.get_or_insert_with(|| match error {
            AppendError::Rejected(Rejection::NotSent(cause)) => {
                anyhow!(cause).context(format!("{entry} was not sent"))
            }
            AppendError::Rejected(cause) => anyhow!(cause).context(entry.to_string()),
            AppendError::Unknown(cause) => anyhow!("the outcome of {entry} is unknown: {cause}"),
        });
    }

    /// Records a failure to print receipts or save the checkpoint.
    pub fn record_output_error(&mut self, error: anyhow::Error) {
        self.has_output_failed = true;
        self.record_local_error(error);
    }

    /// Records a failure to read the input.
    pub fn record_local_error(&mut self, error: anyhow::Error) {
        self.first_error.get_or_insert(error);
    }

    pub fn has_failed(&self) -> bool {
        self.first_error.is_some()
    }

    pub fn into_result(mut self) -> anyhow::Result<()> {
        let Some(error) = self.first_error.take() else { return Ok(()) };
        let hint = self.build_hint(&error).map(|hint| format!(" ({hint})")).unwrap_or_default();
        let error = error.context(self.describe_outcomes() + &hint);
        Err(if self.count_entries(Outcome::Unknown) > 0 || self.has_output_failed {
            UnavailableError(error).into()
        } else {
            error
        })
    }

    fn push_outcome(&mut self, outcome: Outcome) {
        self.entry_count += 1;
        match self.ranges.last_mut() {
            Some((last, count)) if *last == outcome => *count += 1,
            _ => self.ranges.push((outcome, 1)),
        }
    }

    fn count_entries(&self, outcome: Outcome) -> u64 {
        self.ranges.iter().filter(|range| range.0 == outcome).map(|range| range.1).sum()
    }

    fn get_label(&self, outcome: Outcome) -> &'static str {
        match outcome {
            Outcome::Committed => "committed",
            Outcome::NotAppended if self.has_fixed_sequences => "not appended by this command",
            Outcome::NotAppended => "rejected",
            Outcome::Unknown => "unknown",
        }
    }

    fn describe_outcomes(&self) -> String {
        let [committed, not_appended, unknown] =
            [Outcome::Committed, Outcome::NotAppended, Outcome::Unknown]
                .map(|outcome| self.count_entries(outcome));
        let label = self.get_label(Outcome::NotAppended);
        let mut text = format!(
            "stopped with {committed} entries committed, {not_appended} {label} and {unknown} unknown"
        );
        let mut last_number = 0;
        for &(outcome, count) in self.ranges.iter().take(MAX_LISTED_RANGES) {
            let (first_number, label) = (last_number + 1, self.get_label(outcome));
            last_number += count;
            text += &format!("; entries {first_number} to {last_number}: {label}");
        }
        text
    }

    /// How to finish the input without appending an entry twice.
    fn build_hint(&self, error: &anyhow::Error) -> Option<String> {
        if self.is_keyed {
            return (self.count_entries(Outcome::Unknown) > 0)
                .then(|| "it is safe to repeat the command".into());
        }
        let Self { stream_id, first_sequence, .. } = self;
        let list = format!("`nuvale list --stream {stream_id}`");
        if matches!(error.downcast_ref(), Some(Rejection::SequenceConflict { .. })) {
            return Some(format!(
                "an earlier command may have committed the remaining entries under other sequence \
                 numbers: look for them with {list} before you append them again"
            ));
        }
        if let Some(first_sequence) = first_sequence.filter(|_| self.has_fixed_sequences) {
            return Some(format!(
                "an earlier command may have committed the remaining entries: append them only by \
                 repeating the input with --first-sequence {first_sequence}"
            ));
        }
        let has_unknown = self.count_entries(Outcome::Unknown) > 0;
        let remedy = match has_unknown {
            true => format!(
                "the unknown entries may commit until the stream has a later entry: after that, \
                 append only those that {list} lacks"
            ),
            false if self.count_entries(Outcome::Committed) == 0 => return None,
            false => "append only the entries that are not committed".to_owned(),
        };
        Some(match first_sequence {
            None => {
                format!("the node may be behind, so no sequence number is safe to repeat; {remedy}")
            }
            Some(first_sequence) if self.is_repeatable => format!(
                "to resume, repeat the input with --first-sequence {first_sequence}, provided that \
                 no other writer uses stream {stream_id}; otherwise {remedy}"
            ),
            Some(first_sequence) => format!(
                "do not repeat the input, because its entries are not numbered consecutively from \
                 sequence {first_sequence}; {remedy}"
            ),
        })
    }
}

#[cfg(test)]
mod tests {
    use nuvale_client::Error;
    use nuvale_types::Position;

    use super::*;

    /// `None` stands for an unknown outcome.
    fn describe_sequences(sequences: &[Option<u64>]) -> String {
        let mut tally = Tally::new(StreamId(7), Some(10), false);
        for sequence in sequences {
            match sequence {
                Some(sequence) => tally.record_commit(*sequence),
                None => tally.record_failure(AppendError::Unknown(Error::Shutdown)),
            }
        }
        let error = tally.into_result().unwrap_err();
        assert!(error.is::<UnavailableError>());
        format!("{error:#}")
    }

    #[test]
    fn a_repeat_is_suggested_only_if_it_gives_each_committed_entry_its_number() {
        let message = describe_sequences(&[Some(10), Some(11), None]);
        assert!(
            message.contains("entries 1 to 2: committed; entries 3 to 3: unknown"),
            "{message}"
        );
        assert!(message.contains("--first-sequence 10, provided that no other"), "{message}");
        for sequences in
            [[Some(12), Some(13), None], [Some(10), Some(15), None], [Some(10), None, Some(11)]]
        {
            let message = describe_sequences(&sequences);
            assert!(!message.contains("--first-sequence"), "{message}");
            assert!(message.contains("nuvale list --stream 7"), "{message}");
        }
    }

    #[test]
    fn a_repeat_reports_no_entry_as_rejected() {
        let conflict = Rejection::SequenceConflict { sequence: 10, position: Position(3) };
        for rejection in [conflict, Rejection::NotSent(Error::Shutdown), Rejection::Overloaded] {
            let mut tally = Tally::new(StreamId(7), Some(10), true);
            tally.record_failure(rejection.into());
            let message = format!("{:#}", tally.into_result().unwrap_err());
            assert!(!message.contains("rejected"), "{message}");
            assert!(message.contains("an earlier command may have committed"), "{message}");
        }
    }
}
