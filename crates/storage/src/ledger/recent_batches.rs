//! The newest committed batches, from which subscribers and reads after an append are served.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{Extent, LogOffset};

/// About 0.3 s of the peak. The pool of consensus holds the same buffers.
const MAX_TOTAL_BYTES: usize = 24 << 20;
/// What a batch costs besides its encoding.
const BATCH_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
pub(super) struct RecentBatches {
    /// Each encoding with its offset in the log, in ascending order.
    batches: VecDeque<(LogOffset, Bytes)>,
    total_bytes: usize,
}

impl RecentBatches {
    /// `encoded` must have a buffer of its own, or the limit would not bound the memory. Batches
    /// from `durable_end` on stay regardless, because a full disk may never get them.
    pub fn push(&mut self, offset: LogOffset, encoded: Bytes, durable_end: LogOffset) {
        self.total_bytes += BATCH_OVERHEAD_BYTES + encoded.len();
        self.batches.push_back((offset, encoded));
        while self.total_bytes > MAX_TOTAL_BYTES
            && let Some((_, oldest)) = self.batches.pop_front_if(|(start, _)| *start < durable_end)
        {
            self.total_bytes -= BATCH_OVERHEAD_BYTES + oldest.len();
        }
    }

    /// The bytes of `extent`, if one batch holds all of them.
    pub fn find_bytes(&self, extent: Extent) -> Option<Bytes> {
        let count = self.batches.partition_point(|(offset, _)| *offset <= extent.offset);
        let (offset, encoded) = &self.batches[count.checked_sub(1)?];
        let batch = Extent { offset: *offset, length: encoded.len() as u32 };
        (extent.get_end() <= batch.get_end()).then(|| batch.slice_bytes(encoded, extent))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_stays_until_it_is_durable() {
        let mut recent = RecentBatches::default();
        for segment in 0..40 {
            recent.push(
                LogOffset::from_segment(segment),
                vec![0; 1 << 20].into(),
                LogOffset::START,
            );
        }
        assert!(recent.find_bytes(Extent { offset: LogOffset::START, length: 1 }).is_some());
    }

    #[test]
    fn only_extents_within_a_retained_batch_are_found() {
        let mut recent = RecentBatches::default();
        for segment in 0..40 {
            let offset = LogOffset { segment, byte: 100 };
            recent.push(offset, vec![segment as u8; 1 << 20].into(), offset);
        }
        let find = |segment, byte, length| {
            recent.find_bytes(Extent { offset: LogOffset { segment, byte }, length })
        };
        assert_eq!(find(39, 100 + (1 << 20) - 2, 2).unwrap(), [39, 39][..]);
        assert_eq!(find(17, 100, 1).unwrap(), [17][..]);
        for (segment, byte, length) in [(16, 100, 1), (39, 99, 2), (39, 101, 1 << 20), (40, 100, 1)]
        {
            assert_eq!(find(segment, byte, length), None, "byte {byte} of segment {segment}");
        }
    }
}
