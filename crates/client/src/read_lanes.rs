//! Spreads a client's concurrent reads over the `max_faulty + 1` nodes to which it keeps connections.

use parking_lot::Mutex;

/// One thread of a node sends a connection's pages, and this many keep it busy.
const READS_PER_LANE: usize = 4;

/// The reads in progress. Those of lane `n` start at the `n`-th node after the client's default one.
#[derive(Default)]
pub(crate) struct ReadLanes(Mutex<Vec<usize>>);

/// One read in progress.
pub(crate) struct LaneGuard<'lanes> {
    lanes: &'lanes ReadLanes,
    pub index: usize,
}

impl ReadLanes {
    /// Selects the first lane that is not busy, or else the least busy one. A slow node so gets fewer reads.
    pub fn enter_lane(&self, lane_count: usize) -> LaneGuard<'_> {
        let mut read_counts = self.0.lock();
        if read_counts.len() < lane_count {
            read_counts.resize(lane_count, 0);
        }
        let index = (0..lane_count).min_by_key(|index| read_counts[*index].max(READS_PER_LANE - 1));
        let index = index.expect("lane_count is positive");
        read_counts[index] += 1;
        LaneGuard { lanes: self, index }
    }
}

impl Drop for LaneGuard<'_> {
    fn drop(&mut self) {
        self.lanes.0.lock()[self.index] -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_leave_the_first_lane_only_while_it_is_busy() {
        let lanes = ReadLanes::default();
        let mut guards = Vec::from_iter((0..15).map(|_| lanes.enter_lane(3)));
        let indexes = Vec::from_iter(guards.iter().map(|guard| guard.index));
        assert_eq!(indexes, [0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 0, 1, 2]);
        guards.retain(|guard| guard.index != 1);
        assert_eq!(lanes.enter_lane(3).index, 1);
        guards.clear();
        assert_eq!(lanes.enter_lane(3).index, 0);
    }
}
