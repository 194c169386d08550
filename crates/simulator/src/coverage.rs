//! Counts rare events, which shows what the runs have exercised.

use std::collections::BTreeMap;
use std::fmt;

use nuvale_consensus::{Message, Output};
use nuvale_enclave::Request;
use nuvale_execution::LogRecord;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    counts: BTreeMap<String, u64>,
}

impl Coverage {
    pub fn get_count(&self, event: &str) -> u64 {
        self.counts.get(event).copied().unwrap_or(0)
    }

    pub(crate) fn record_event(&mut self, event: impl Into<String>) {
        *self.counts.entry(event.into()).or_default() += 1;
    }

    pub(crate) fn add_counts(&mut self, other: Self) {
        for (event, count) in other.counts {
            *self.counts.entry(event).or_default() += count;
        }
    }

    /// Records the branch of an honest replica that `output` shows.
    pub(crate) fn record_output(&mut self, output: &Output) {
        if let Output::Commit(commit) = output
            && commit.blocks.iter().any(|block| !block.execution.skipped_submissions.is_empty())
        {
            self.record_event("keys: a committed block lists a skip");
        }
        let event = match output {
            Output::DiscardBatch(discarded) if !discarded.key_skip_indexes.is_empty() => {
                "keys: a discard for a conflict"
            }
            Output::Commit(commit) if commit.ends_epoch() => "commit: ends an epoch",
            Output::Commit(commit) => {
                return self.record_event(format!("commit: {:?}", commit.certificate.path()));
            }
            Output::StoreEpochs(_) => "disaster: proof from a peer",
            Output::StoreEvidence(evidence) => {
                return self.record_event(format!("evidence: {:?}", evidence.kind));
            }
            Output::Append(LogRecord::LastVote(_)) => "rejoin: last vote logged",
            Output::CallEnclave(_, Request::DeclareLostState) => "rejoin: lost state detected",
            Output::CallEnclave(_, Request::Vote { headers, vote_count, .. })
                if headers.len() > *vote_count as usize =>
            {
                "vote: linking headers"
            }
            Output::Send(_, envelope) => match &envelope.message {
                Message::Echoes(_) => "sent: Echoes",
                Message::Lock(_) => "sent: Lock",
                Message::NewView { .. } => "sent: NewView",
                Message::Timeouts(timeouts) if timeouts.len() > 1 => "sent: forwarded Timeouts",
                Message::FetchBlocks { .. } => "sent: FetchBlocks",
                Message::FetchBatches(_) => "sent: FetchBatches",
                Message::QueryBatches(_) => "sent: QueryBatches",
                Message::FetchCommitted { .. } => "sent: FetchCommitted",
                Message::EpochEnded => "sent: EpochEnded",
                Message::Statements(page) if !page.records.is_empty() => "sent: Statements",
                Message::FetchEvidence => "sent: FetchEvidence",
                _ => return,
            },
            _ => return,
        };
        self.record_event(event);
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts
            .iter()
            .try_for_each(|(event, count)| writeln!(formatter, "{count:>12}  {event}"))
    }
}
