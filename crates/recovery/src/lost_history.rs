//! Finds the history that a recovery would lose.

use std::ops::Range;

use nuvale_types::{Configuration, Epoch, Header, Height, NodeId};

use crate::survivors::Survivors;

pub(crate) struct LostHistory {
    pub description: String,
    pub blocks: Vec<Range<(Epoch, Height)>>,
}

/// What no node of `next` has, or gets from the plan with `header`.
pub(crate) fn find_lost_history(
    survivors: &Survivors<'_>,
    next: &Configuration,
    lagging_ids: &[NodeId],
    header: &Header,
) -> Option<LostHistory> {
    let get_next = |(epoch, height): (Epoch, Height)| (epoch, height.next());
    let (size, end) = (header.prepared.checkpoint.size, (header.epoch, header.height));
    let (mut position_gaps, mut block_gaps) = (Vec::new(), Vec::new());
    for report in next.iter_all_nodes().filter_map(|node| survivors.reports.get(&node.id)) {
        let (mut missing, state) =
            (report.value.missing_history.clone(), &report.value.recovered.state);
        if lagging_ids.contains(&report.value.node_id) {
            missing.positions.push(state.tip().checkpoint.size..size);
            missing.blocks.push(get_next(state.get_epoch_and_height())..end);
        }
        position_gaps.push(missing.positions);
        block_gaps.push(missing.blocks);
    }
    let positions = find_common_gaps(0..size, position_gaps.into_iter());
    let blocks = find_common_gaps((Epoch(0), Height(1))..end, block_gaps.into_iter());
    let description = match positions.is_empty() {
        false => format!("no remaining node holds positions {}", format_ranges(&positions)),
        true => {
            let (epoch, height) = blocks.first()?.start;
            format!(
                "no remaining node holds block {height} of epoch {epoch}, without which no copy is \
                 complete and no audit passes, although no entry is lost"
            )
        }
    };
    Some(LostHistory { description, blocks })
}

/// The values within `bounds` that are in a gap of every node, as ascending, disjoint ranges. A node's
/// gaps come from its report, so they may overlap and be in any order.
fn find_common_gaps<T: Copy + Ord>(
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
        assert_eq!(find_common_gaps(0..100, gaps.iter().cloned()), [25..30, 50..60, 90..100]);
        assert!(find_common_gaps(0..100, gaps.into_iter().chain([Vec::new()])).is_empty());
    }
}
