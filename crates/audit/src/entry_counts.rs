//! Counts what each member has sent and received, in a time range and in saved statements.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use nuvale_client::TimeRange;
use nuvale_execution::ExecutedBlock;
use nuvale_types::{BlockTime, DatedBlock, EnvelopeFormat, MemberId, Position};

use crate::{Finding, FindingKind};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MemberCounts {
    pub sent_count: u64,
    pub received_count: u64,
}

impl MemberCounts {
    fn add_counts(&mut self, other: Self) {
        self.sent_count += other.sent_count;
        self.received_count += other.received_count;
    }
}

type CountsByMember = BTreeMap<MemberId, MemberCounts>;

fn merge_counts(totals: &mut CountsByMember, counts: CountsByMember) {
    for (member_id, counts) in counts {
        totals.entry(member_id).or_default().add_counts(counts);
    }
}

fn count_entries(block: &ExecutedBlock, format: EnvelopeFormat) -> CountsByMember {
    let mut counts = CountsByMember::new();
    for (first_position, submission) in block.iter_appended() {
        counts.entry(submission.stream().member_id).or_default().sent_count +=
            submission.leaf_hashes().len() as u64;
        let envelopes = ((first_position.0..).zip(submission.iter_payloads()))
            .filter_map(|(position, stored)| format.parse_entry(Position(position), stored));
        for recipient in envelopes.flat_map(|(fields, _)| fields.iter_recipients()) {
            counts.entry(recipient).or_default().received_count += 1;
        }
    }
    counts
}

/// The audited entries whose block times are in a range.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RangeSummary {
    pub positions: Range<u64>,
    /// Whether an audited block is dated after the range, and no lost entry may be in it.
    pub is_complete: bool,
    /// Without the members that have no entry.
    pub members: CountsByMember,
}

/// The signed counts of a statement. Both ends of `positions` are ends of blocks.
#[derive(Clone, Debug)]
pub(crate) struct ExpectedCounts {
    /// Names the file that supplied it.
    pub origin: Arc<str>,
    pub member_id: MemberId,
    pub positions: Range<u64>,
    pub counts: MemberCounts,
}

pub(crate) struct EntryCounter {
    /// Each with the counts of the audited blocks.
    statements: Vec<(ExpectedCounts, MemberCounts)>,
    times: Option<TimeRange>,
    /// By the ledger's size after each block that has no final time yet.
    undated: VecDeque<(u64, CountsByMember)>,
    dated_size: u64,
    /// Of the dated blocks after `summary.positions`.
    later_counts: CountsByMember,
    /// Whether leaves of an unknown time follow the last block that is dated before the range.
    has_unknown_times: bool,
    pub summary: RangeSummary,
}

impl EntryCounter {
    pub fn new(statements: Vec<ExpectedCounts>, times: Option<TimeRange>) -> Self {
        let statements = statements.into_iter().map(|it| (it, MemberCounts::default())).collect();
        let (undated, dated_size, later_counts, has_unknown_times, summary) = Default::default();
        Self { statements, times, undated, dated_size, later_counts, has_unknown_times, summary }
    }

    /// Takes the next block, and the blocks whose times that one makes final.
    pub fn check_block(
        &mut self,
        block: &ExecutedBlock,
        get_format: impl FnOnce() -> EnvelopeFormat,
        dated_blocks: &[DatedBlock],
    ) -> Result<(), Finding> {
        let size = block.execution.checkpoint.size;
        let has_block = |it: &ExpectedCounts| it.positions.start < size && size <= it.positions.end;
        if self.times.is_some() || self.statements.iter().any(|it| has_block(&it.0)) {
            let counts = count_entries(block, get_format());
            for (expected, actual) in self.statements.iter_mut().filter(|it| has_block(&it.0)) {
                actual.add_counts(counts.get(&expected.member_id).copied().unwrap_or_default());
            }
            self.undated.extend(self.times.map(|_| (size, counts)));
        }
        dated_blocks.iter().for_each(|block| self.record_time(block));
        let mut ended = self.statements.extract_if(.., |it| it.0.positions.end <= size);
        let Some((expected, actual)) = ended.find(|it| it.0.counts != it.1) else { return Ok(()) };
        let ExpectedCounts { origin, member_id, positions, counts } = expected;
        let description = format!(
            "{origin} states that member {member_id} sent {} and received {} entries at the positions \
             {positions:?}, but it sent {} and received {}",
            counts.sent_count, counts.received_count, actual.sent_count, actual.received_count
        );
        Err(Finding::new(FindingKind::FalseStatement, size.saturating_sub(1), description))
    }

    /// Call it where the audit passes the leaves before `end` that no copy has.
    pub fn skip_gap(&mut self, end: u64) {
        self.statements.retain(|it| it.0.positions.start >= end);
        self.undated.clear();
        (self.has_unknown_times, self.summary.is_complete) = (true, false);
    }

    /// Times may decrease, so each end of the range follows the last entry that is dated before it (T5).
    fn record_time(&mut self, block: &DatedBlock) {
        let Some(TimeRange { since, until }) = self.times else { return };
        let time = block.time_ms.map(|it| SystemTime::from(BlockTime::from_timestamp_ms(it)));
        let has_leaves = mem::replace(&mut self.dated_size, block.size) < block.size;
        while let Some((_, counts)) = self.undated.pop_front_if(|it| it.0 <= block.size) {
            merge_counts(&mut self.later_counts, counts);
        }
        match time {
            None => self.has_unknown_times |= has_leaves,
            Some(time) if until.is_some_and(|until| time >= until) => {
                self.summary.is_complete = !self.has_unknown_times;
            }
            Some(_) if !has_leaves => {}
            Some(time) if since.is_some_and(|since| time < since) => {
                self.summary =
                    RangeSummary { positions: block.size..block.size, ..Default::default() };
                (self.later_counts, self.has_unknown_times) = Default::default();
            }
            Some(_) => {
                (self.summary.positions.end, self.summary.is_complete) = (block.size, false);
                merge_counts(&mut self.summary.members, mem::take(&mut self.later_counts));
            }
        }
    }
}
