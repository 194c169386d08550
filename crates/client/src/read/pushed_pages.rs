//! Combines what the nodes of a subscription push into complete pages. Performs no I/O.
//!
//! One node, the *origin*, sends the entries. The *witnesses* send only their positions. Of all these nodes one is
//! honest. So a range is complete if each of them has covered it, and no witness has a position that the origin lacks.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_flow::get_queue_cost;
use nuvale_types::Receipt;

/// A node that has this much pending is not read, so TCP's flow control bounds the memory.
const MAX_PENDING_BYTES: usize = 4 << 20;

/// A time that excludes the waits for the consumer.
pub(super) type ActiveTime = Duration;

/// What one node has sent, and no page has yet.
struct Pending<Item> {
    /// With their positions, their costs in bytes and their times of arrival.
    items: VecDeque<(u64, usize, ActiveTime, Item)>,
    cost_bytes: usize,
    /// The node claims to have sent every matching entry below it.
    end_position: u64,
}

impl<Item> Pending<Item> {
    fn new(start: u64) -> Self {
        Self { items: VecDeque::new(), cost_bytes: 0, end_position: start }
    }

    fn push_items(
        &mut self,
        items: impl Iterator<Item = (u64, usize, Item)>,
        end_position: u64,
        now: ActiveTime,
    ) {
        for (position, cost_bytes, item) in items {
            self.cost_bytes += cost_bytes;
            self.items.push_back((position, cost_bytes, now, item));
        }
        self.end_position = self.end_position.max(end_position);
    }

    fn pop_item_below(&mut self, end: u64) -> Option<(u64, Item)> {
        let (position, cost_bytes, _, item) = self.items.pop_front_if(|it| it.0 < end)?;
        self.cost_bytes -= cost_bytes;
        Some((position, item))
    }

    fn find_oldest_time(&self) -> Option<ActiveTime> {
        self.items.front().map(|(_, _, time, _)| *time)
    }
}

/// A witness has a position that the origin has omitted. Either of them is faulty.
#[derive(Debug, PartialEq)]
pub(super) struct Dispute {
    pub position: u64,
}

/// Node index 0 is the origin.
pub(super) struct PushedPages<Item = Receipt> {
    origin: Pending<Item>,
    witnesses: Vec<Pending<()>>,
}

impl PushedPages {
    /// `receipts` are verified, and continue the origin's earlier ones in ascending order.
    pub fn push_receipts(&mut self, receipts: Vec<Receipt>, end_position: u64, now: ActiveTime) {
        let items =
            receipts.into_iter().map(|it| (it.position.0, get_queue_cost(&it.entry.payload), it));
        self.origin.push_items(items, end_position, now);
    }
}

impl<Item> PushedPages<Item> {
    pub fn new(start: u64, witness_count: usize) -> Self {
        let witnesses = (0..witness_count).map(|_| Pending::new(start)).collect();
        Self { origin: Pending::new(start), witnesses }
    }

    pub fn get_origin_end(&self) -> u64 {
        self.origin.end_position
    }

    pub fn has_space(&self, node_index: usize) -> bool {
        let witness = node_index.checked_sub(1).map(|index| &self.witnesses[index]);
        witness.map_or(self.origin.cost_bytes, |it| it.cost_bytes) < MAX_PENDING_BYTES
    }

    /// The positions of a faulty witness may be any numbers.
    pub fn push_positions(
        &mut self,
        node_index: usize,
        positions: &[u64],
        end_position: u64,
        now: ActiveTime,
    ) {
        let cost_bytes = size_of::<(u64, usize, ActiveTime)>();
        let items = positions.iter().map(|position| (*position, cost_bytes, ()));
        self.witnesses[node_index - 1].push_items(items, end_position, now);
    }

    /// Removes the entries that all nodes have covered. Returns them, and the position up to which they are complete.
    pub fn take_complete_page(&mut self) -> Result<(Vec<Item>, u64), Dispute> {
        let witness_ends = self.witnesses.iter().map(|witness| witness.end_position);
        let end = witness_ends.fold(self.origin.end_position, u64::min);
        let entry_count = self.origin.items.partition_point(|it| it.0 < end);
        for witness in &mut self.witnesses {
            let mut positions = self.origin.items.range(..entry_count).map(|it| it.0);
            while let Some((position, ())) = witness.pop_item_below(end) {
                positions.find(|it| *it == position).ok_or(Dispute { position })?;
            }
        }
        let mut items = Vec::with_capacity(entry_count);
        items.extend(std::iter::from_fn(|| self.origin.pop_item_below(end)).map(|(_, item)| item));
        Ok((items, end))
    }

    /// When the oldest entry or position arrived that waits for another node.
    pub fn find_oldest_time(&self) -> Option<ActiveTime> {
        let witness_times = self.witnesses.iter().filter_map(Pending::find_oldest_time);
        witness_times.chain(self.origin.find_oldest_time()).min()
    }

    /// The indexes of the witnesses that have not covered the oldest proved entry.
    pub fn iter_late_witnesses(&self) -> impl Iterator<Item = usize> {
        let position = self.origin.items.front().map(|it| it.0);
        (1..).zip(&self.witnesses).filter_map(move |(node_index, witness)| {
            (Some(witness.end_position) <= position).then_some(node_index)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SIZE: u64 = 12;

    fn push_update(pages: &mut PushedPages<u64>, node_index: usize, positions: &[u64], end: u64) {
        match node_index {
            0 => pages.origin.push_items(
                positions.iter().map(|it| (*it, 1, *it)),
                end,
                Duration::ZERO,
            ),
            _ => pages.push_positions(node_index, positions, end, Duration::ZERO),
        }
    }

    #[test]
    fn an_entry_waits_until_every_witness_has_covered_it() {
        let mut pages = PushedPages::new(0, 2);
        push_update(&mut pages, 0, &[3, 7], 9);
        push_update(&mut pages, 1, &[3, 7, 9], 10);
        assert_eq!(pages.take_complete_page(), Ok((vec![], 0)));
        assert_eq!(Vec::from_iter(pages.iter_late_witnesses()), [2]);
        push_update(&mut pages, 2, &[3], 7);
        assert_eq!(pages.take_complete_page(), Ok((vec![3], 7)));
        push_update(&mut pages, 2, &[7], 12);
        assert_eq!(pages.take_complete_page(), Ok((vec![7], 9)));
        push_update(&mut pages, 0, &[], 12);
        assert_eq!(pages.take_complete_page(), Err(Dispute { position: 9 }));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        /// The origin's entries have proofs, so it can only omit them. A faulty witness sends anything.
        #[test]
        fn two_faulty_nodes_of_three_cause_no_omission(
            inbox in prop::collection::btree_set(0..SIZE, 0..6),
            honest_index in 0..3_usize,
            updates in prop::collection::vec(
                (0..3_usize, 0..=SIZE, prop::collection::vec(0..SIZE, 0..3)), 0..16
            ),
        ) {
            let (mut pages, mut ends, mut delivered) = (PushedPages::new(0, 2), [0; 3], Vec::new());
            for (node_index, end, lies) in updates {
                let range = ends[node_index]..end.max(ends[node_index]);
                ends[node_index] = range.end;
                let mut positions = Vec::from_iter(inbox.range(range).copied());
                match node_index {
                    _ if node_index == honest_index => {}
                    0 => positions.retain(|position| !lies.contains(position)),
                    _ => positions = lies,
                }
                push_update(&mut pages, node_index, &positions, end);
                let Ok((page, complete_end)) = pages.take_complete_page() else { break };
                delivered.extend(page);
                prop_assert_eq!(&delivered, &Vec::from_iter(inbox.range(..complete_end).copied()));
            }
        }
    }
}
