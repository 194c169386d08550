//! Finds the history that a recovery would lose.

use std::ops::Range;

/// The positions below `size` that are in a gap of every node, as ascending, disjoint ranges. A node's
/// gaps come from its report, so they may overlap and be in any order.
pub fn find_lost_positions(
    size: u64,
    gaps_by_node: impl Iterator<Item = Vec<Range<u64>>>,
) -> Vec<Range<u64>> {
    find_common_gaps(0..size, gaps_by_node)
}

/// Like [`find_lost_positions`], for any ordered values within `bounds`.
pub fn find_common_gaps<T: Copy + Ord>(
    bounds: Range<T>,
    gaps_by_node: impl Iterator<Item = Vec<Range<T>>>,
) -> Vec<Range<T>> {
    invert_ranges(gaps_by_node.flat_map(|gaps| invert_ranges(gaps, &bounds)).collect(), &bounds)
}

/// Formats nonempty `ranges` with inclusive ends.
pub fn format_ranges(ranges: &[Range<u64>]) -> String {
    Vec::from_iter(ranges.iter().map(|it| format!("{} to {}", it.start, it.end - 1))).join(", ")
}

/// The values within `bounds` that are in none of `ranges`.
fn invert_ranges<T: Copy + Ord>(mut ranges: Vec<Range<T>>, bounds: &Range<T>) -> Vec<Range<T>> {
    ranges.retain(|range| !range.is_empty() && range.start < bounds.end);
    ranges.sort_by_key(|range| range.start);
    let (mut inverted, mut start) = (Vec::new(), bounds.start);
    for range in ranges.into_iter().chain(Some(bounds.end..bounds.end)) {
        inverted.extend((start < range.start).then_some(start..range.start));
        start = start.max(range.end);
    }
    inverted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_is_lost_only_if_every_node_lacks_it() {
        let gaps = [vec![50..200, 0..20, 10..30], vec![25..60, 90..u64::MAX]];
        assert_eq!(find_lost_positions(100, gaps.iter().cloned()), [25..30, 50..60, 90..100]);
        assert!(find_lost_positions(100, gaps.into_iter().chain([Vec::new()])).is_empty());
    }
}
