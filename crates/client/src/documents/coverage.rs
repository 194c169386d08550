//! What valid documents leave unproved: the content of bare leaf hashes, and the entries between them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use nuvale_types::{MemberId, StreamId, StreamKey};
use serde::Serialize;

/// Further gaps are only counted.
const MAX_REPORTED_GAPS: usize = 20;

/// What a file of valid documents does not prove.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Omissions {
    /// The leaves that are proved by their hash alone, without a payload or a configuration record.
    pub hash_only_count: u64,
    pub gap_count: u64,
    /// The first 20.
    pub gaps: Vec<Gap>,
}

/// The sequence numbers that are missing between two entries of a stream, or without a stream, the
/// positions that are missing between two reads or statements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Gap {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub member_id: Option<MemberId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub stream_id: Option<StreamId>,
    pub first: u64,
    pub last: u64,
}

impl fmt::Display for Gap {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { member_id, stream_id, first, last } = self;
        match member_id.zip(*stream_id) {
            Some((member_id, stream_id)) => write!(
                formatter,
                "sequence numbers {first} to {last} of member {member_id}, stream {stream_id}"
            ),
            None => write!(formatter, "positions {first} to {last}"),
        }
    }
}

/// The positions and sequence numbers that documents prove. Takes memory per run of consecutive entries, and none per entry.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    /// The leaves without an entry or a configuration record.
    pub hash_only_count: u64,
    /// The end of each run, by its stream and its start. No two runs of a stream are adjacent.
    run_ends: BTreeMap<(Option<StreamKey>, u64), u64>,
}

impl Coverage {
    /// `indexes` are sequence numbers of `stream`, or else positions.
    pub(super) fn record_run(&mut self, stream: Option<StreamKey>, indexes: Range<u64>) {
        let Range { mut start, mut end } = indexes;
        if start == end {
            return;
        }
        // Most calls extend the stream's last run, which then needs no removal or insertion.
        let last_run = self.run_ends.range_mut(..=(stream, u64::MAX)).next_back();
        if let Some((_, run_end)) = last_run.filter(|(key, it)| key.0 == stream && **it == start) {
            *run_end = end;
            return;
        }
        while let Some((&key, &run_end)) = (self.run_ends.range((stream, 0)..=(stream, end)))
            .next_back()
            .filter(|(_, run_end)| **run_end >= start)
        {
            (start, end) = (start.min(key.1), end.max(run_end));
            self.run_ends.remove(&key);
        }
        self.run_ends.insert((stream, start), end);
    }

    pub(super) fn merge_coverage(&mut self, other: Self) {
        self.hash_only_count += other.hash_only_count;
        other
            .run_ends
            .into_iter()
            .for_each(|((stream, start), end)| self.record_run(stream, start..end));
    }

    pub(super) fn find_omissions(&self) -> Omissions {
        let pairs = self.run_ends.iter().zip(self.run_ends.keys().skip(1));
        let gaps = pairs.filter(|((left, _), right)| left.0 == right.0).map(
            |((_, &first), &(stream, next_start))| Gap {
                member_id: stream.map(|it| it.member_id),
                stream_id: stream.map(|it| it.stream_id),
                first,
                last: next_start - 1,
            },
        );
        Omissions {
            hash_only_count: self.hash_only_count,
            gap_count: gaps.clone().count() as u64,
            gaps: gaps.take(MAX_REPORTED_GAPS).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_depend_on_neither_order_nor_repeats() {
        let stream = StreamKey { member_id: MemberId(1), stream_id: StreamId(2) };
        let mut coverage = Coverage::default();
        for indexes in [20..30, 5..6, 8..9, 3..5, 40..41, 4..10, 35..35, 30..31, 20..21] {
            coverage.record_run(None, indexes);
        }
        coverage.record_run(Some(stream), 12..13);
        coverage.record_run(Some(stream), 50..51);
        let gaps = Vec::from_iter(coverage.find_omissions().gaps.iter().map(Gap::to_string));
        let stream_gap = "sequence numbers 13 to 49 of member 1, stream 2";
        assert_eq!(gaps, ["positions 10 to 19", "positions 31 to 39", stream_gap]);
    }
}
