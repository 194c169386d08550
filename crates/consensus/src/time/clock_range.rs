//! B1: the times that a node cannot rule out. Nodes that hear different clocks can have different medians,
//! so a voter accepts its whole range, and a leader selects a time in the ranges of a quorum.

use std::cmp::Reverse;

use super::MAX_CLOCK_OFFSET_MS;

/// Below the 2 s by which a header may be ahead of a range (B3).
const TOLERANCE_MS: i64 = 2 * MAX_CLOCK_OFFSET_MS as i64;

/// In milliseconds since 1970. With at most `f` wrong clocks, both ends are correct times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ClockRange {
    pub min_ms: u64,
    pub max_ms: u64,
}

impl From<u64> for ClockRange {
    fn from(time_ms: u64) -> Self {
        Self { min_ms: time_ms, max_ms: time_ms }
    }
}

/// A [`ClockRange`] minus a monotonic time.
#[derive(Clone, Copy, Debug)]
pub(super) struct OffsetRange {
    pub min_ms: i64,
    pub max_ms: i64,
}

impl OffsetRange {
    pub fn add_offset(self, offset_ms: i64) -> Self {
        let [min_ms, max_ms] = [self.min_ms, self.max_ms].map(|it| it.saturating_add(offset_ms));
        Self { min_ms, max_ms }
    }

    fn accepts_offset(self, offset_ms: i64) -> bool {
        (self.min_ms.saturating_sub(TOLERANCE_MS)..=self.max_ms.saturating_add(TOLERANCE_MS))
            .contains(&offset_ms)
    }
}

/// An offset in `own_range` that `quorum` of `voter_ranges` accept, or else `median_ms`. A voter without a
/// known range accepts any.
///
/// It is the closest to `median_ms` if `failed_view_count` is 0. A range does not show whether its node
/// can vote, so higher counts cycle through offsets that cover every quorum with a common offset.
pub(super) fn select_common_offset(
    median_ms: i64,
    own_range: OffsetRange,
    voter_ranges: &[Option<OffsetRange>],
    quorum: usize,
    failed_view_count: usize,
) -> i64 {
    let iter_acceptances = |offset_ms: i64| {
        voter_ranges.iter().map(move |range| range.is_none_or(|it| it.accepts_offset(offset_ms)))
    };
    let count_acceptances = |offset_ms: i64| iter_acceptances(offset_ms).filter(|it| *it).count();
    let required_count = if failed_view_count == 0 { quorum } else { voter_ranges.len() };
    if count_acceptances(median_ms) >= required_count {
        return median_ms;
    }
    let ends_ms = voter_ranges.iter().flatten().flat_map(|range| [range.min_ms, range.max_ms]);
    let ends_ms = ends_ms.map(|end_ms| end_ms.clamp(own_range.min_ms, own_range.max_ms));
    let mut candidates_ms = Vec::from_iter(ends_ms.chain([median_ms]));
    candidates_ms.retain(|it| count_acceptances(*it) >= quorum);
    candidates_ms.sort_by_key(|it| it.abs_diff(median_ms));
    let Some((closest_ms, alternatives_ms)) = candidates_ms.split_first_mut() else {
        return median_ms;
    };
    alternatives_ms.sort_by_cached_key(|it| Reverse(count_acceptances(*it)));
    let mut cycle_ms = vec![*closest_ms];
    for &mut offset_ms in alternatives_ms {
        let has_further_voter = |earlier_ms: &i64| {
            let mut pairs = iter_acceptances(offset_ms).zip(iter_acceptances(*earlier_ms));
            pairs.any(|(accepts_offset, accepts_earlier)| accepts_offset && !accepts_earlier)
        };
        if cycle_ms.iter().all(has_further_voter) {
            cycle_ms.push(offset_ms);
        }
    }
    cycle_ms[failed_view_count % cycle_ms.len()]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_range((min_s, max_s): (i64, i64)) -> OffsetRange {
        OffsetRange { min_ms: min_s * 1000, max_ms: max_s * 1000 }
    }

    /// The own range is 10 to 50 s with the median 30 s, and three of four voters are a quorum.
    #[test]
    fn the_offset_leaves_the_median_only_for_a_quorum_and_never_leaves_the_own_range() {
        for (peer_ranges_s, expected_s) in [
            ([(30, 30), (10, 30), (50, 50)], 30),
            ([(10, 20), (0, 20), (50, 50)], 20),
            ([(10, 20), (40, 60), (45, 90)], 45),
            ([(90, 90), (90, 90), (90, 90)], 30),
        ] {
            let ranges = peer_ranges_s.map(|range| Some(build_range(range)));
            let ranges = [&ranges[..], &[None]].concat();
            let actual_ms = select_common_offset(30_000, build_range((10, 50)), &ranges, 3, 0);
            assert_eq!(actual_ms, expected_s * 1000, "{peer_ranges_s:?}");
        }
    }

    /// The own range is 10 to 50 s with the median 30 s, and three of five voters are a quorum.
    #[test]
    fn failed_views_cycle_through_the_offsets_that_further_voters_accept() {
        for (peer_ranges_s, expected_s) in [
            ([(10, 50), (10, 50), (10, 50), (10, 50)], [30, 30, 30, 30]),
            ([(10, 50), (10, 50), (10, 50), (90, 90)], [30, 30, 30, 30]),
            ([(10, 50), (10, 50), (10, 20), (10, 10)], [30, 10, 30, 10]),
            ([(10, 50), (30, 30), (30, 30), (10, 10)], [30, 10, 30, 10]),
            ([(10, 50), (30, 30), (45, 45), (10, 10)], [30, 45, 10, 30]),
        ] {
            let ranges = peer_ranges_s.map(|range| Some(build_range(range)));
            let ranges = [&ranges[..], &[None]].concat();
            let actual_s = [0, 1, 2, 3].map(|failed_view_count| {
                select_common_offset(30_000, build_range((10, 50)), &ranges, 3, failed_view_count)
                    / 1000
            });
            assert_eq!(actual_s, expected_s, "{peer_ranges_s:?}");
        }
    }
}
