//! Key ranges in which a search has found only tombstones, so that no later search visits them again.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use super::{End, get_next_key};

/// The end of each range, by its start. No two overlap or touch.
#[derive(Default)]
pub(super) struct EmptyRanges(BTreeMap<Vec<u8>, Vec<u8>>);

impl EmptyRanges {
    fn find_preceding(&self, bound: Bound<&[u8]>) -> Option<Range<Vec<u8>>> {
        let (start, end) = self.0.range::<[u8], _>((Bound::Unbounded, bound)).next_back()?;
        Some(start.clone()..end.clone())
    }

    pub fn insert_range(&mut self, mut keys: Range<Vec<u8>>) {
        while let Some(known) = self.find_preceding(Bound::Included(&keys.end))
            && known.end >= keys.start
        {
            self.0.remove(&known.start);
            keys = keys.start.min(known.start)..keys.end.max(known.end);
        }
        self.0.insert(keys.start, keys.end);
    }

    pub fn remove_key(&mut self, key: &[u8]) {
        if let Some(known) = self.find_preceding(Bound::Included(key))
            && key < &known.end[..]
        {
            self.0.remove(&known.start);
            let parts = [(known.start, key.to_vec()), (get_next_key(key), known.end)];
            self.0.extend(parts.into_iter().filter(|(start, end)| start < end));
        }
    }

    /// Moves that `end` of `keys` past the range that contains it.
    pub fn skip_range(&self, keys: &mut Range<Vec<u8>>, end: End) {
        let bound = match end {
            End::First => Bound::Included(&keys.start[..]),
            End::Last => Bound::Excluded(&keys.end[..]),
        };
        match (end, self.find_preceding(bound)) {
            (End::First, Some(known)) if known.end > keys.start => keys.start = known.end,
            (End::Last, Some(known)) if known.end >= keys.end => keys.end = known.start,
            _ => {}
        }
    }
}
