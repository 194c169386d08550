//! Checks that the receipts after a statement's first line are all that it counts, and that the statements of a
//! file count no entry twice.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{anyhow, ensure};
use nuvale_types::{BlockTime, Entry, EpochChain, MemberId, MemberStatement, Position};
use serde::Serialize;

use crate::format_self_contained_line;

/// Appends the first line of a statement to `buffer`.
pub fn format_statement_line(
    buffer: &mut Vec<u8>,
    statement: &MemberStatement,
    epochs: &EpochChain,
) -> serde_json::Result<()> {
    #[derive(Serialize)]
    struct StatementLine<'line> {
        statement: &'line MemberStatement,
    }
    format_self_contained_line(buffer, &StatementLine { statement }, epochs)
}

/// A valid statement that waits for its receipts. Their order shows that they are distinct.
#[derive(Clone)]
pub(super) struct OpenStatement {
    pub line_number: u64,
    member_id: MemberId,
    positions: Range<u64>,
    missing_sent_count: u64,
    missing_received_count: u64,
    /// Whether the previous receipt is a received one, its stream if it is not, and its position.
    last_key: Option<(bool, u32, Position)>,
}

impl OpenStatement {
    pub fn new(line_number: u64, statement: &MemberStatement, positions: Range<u64>) -> Self {
        Self {
            line_number,
            member_id: statement.member_id,
            positions,
            missing_sent_count: statement.sent_count,
            missing_received_count: statement.received_count,
            last_key: None,
        }
    }

    pub fn is_complete(&self) -> bool {
        (self.missing_sent_count, self.missing_received_count) == (0, 0)
    }

    /// `entry` is proved to be at `position`. Fails unless it may be the statement's next one.
    pub fn push_entry(&mut self, position: Position, entry: &Entry) -> anyhow::Result<()> {
        let (member_id, is_received) = (self.member_id, self.missing_sent_count == 0);
        let (stream_id, is_of_member, missing_count) = match is_received {
            true => {
                let is_recipient =
                    entry.get_envelope().is_some_and(|it| it.has_recipient(member_id));
                (0, is_recipient, &mut self.missing_received_count)
            }
            false => {
                (entry.stream_id.0, entry.member_id == member_id, &mut self.missing_sent_count)
            }
        };
        let key = Some((is_received, stream_id, position));
        ensure!(
            is_of_member && self.positions.contains(&position.0) && self.last_key < key,
            "position {position} is not its next entry"
        );
        (*missing_count, self.last_key) = (*missing_count - 1, key);
        Ok(())
    }

    pub fn build_error(&self, cause: impl std::fmt::Display) -> anyhow::Error {
        anyhow!(
            "the statement that starts on this line is incomplete: {cause}, with {} sent and {} received entries still expected",
            self.missing_sent_count,
            self.missing_received_count
        )
    }
}

/// The statements of one file so far.
#[derive(Clone, Default)]
pub(super) struct StatementRanges {
    member_id: Option<MemberId>,
    /// The end of each range, by its start. `None` is the ledger's start.
    times: BTreeMap<Option<BlockTime>, Option<BlockTime>>,
    /// The same for positions, because cutoffs from both sides of a recovery may contradict each other.
    positions: BTreeMap<u64, u64>,
}

impl StatementRanges {
    /// Fails if `statement`, which covers `positions`, is of another member or overlaps an earlier one.
    pub fn record_statement(
        &mut self,
        statement: &MemberStatement,
        positions: Range<u64>,
    ) -> anyhow::Result<()> {
        let MemberStatement { member_id, since, until, .. } = statement;
        let expected_id = *self.member_id.get_or_insert(*member_id);
        ensure!(
            *member_id == expected_id,
            "this statement is of member {member_id}, and the file's first one of member {expected_id}: keep them in separate files"
        );
        let times = since.as_ref().map(|it| it.cutoff.time)..Some(until.cutoff.time);
        ensure!(
            insert_disjoint_range(&mut self.times, times)
                && insert_disjoint_range(&mut self.positions, positions),
            "this statement overlaps an earlier one of the file, so entries would count twice"
        );
        Ok(())
    }
}

/// Returns false if `range` overlaps one of `ranges`.
fn insert_disjoint_range<T: Ord + Copy>(ranges: &mut BTreeMap<T, T>, range: Range<T>) -> bool {
    range.is_empty()
        || ranges.range(..range.end).next_back().is_none_or(|(_, end)| *end <= range.start)
            && ranges.insert(range.start, range.end).is_none()
}
