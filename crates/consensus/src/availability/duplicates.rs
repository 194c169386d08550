//! Learns from the copies of a fetched batch whether its relay had lost it, or it was only late.
//!
//! A follower cannot tell which when it fetches. Fetching a late batch adds a copy to the congestion that
//! delays it, and so does suspending its relay, whose load then moves to the others. So a fetched batch
//! that also arrives by itself is a *debt*, which the other batches repay, and only one that does not soon is
//! reported to its origin. See `journal/large-cluster-tails.md`.

use std::collections::VecDeque;
use std::time::Duration;

use nuvale_types::{Batch, Digest, NodeId};

use crate::Timestamp;

const BYTES_PER_DUPLICATE_BYTE: usize = 32;
/// Enough for the batches that slow relays hold while their origins leave them.
const FREE_DEBT_BYTES: usize = 256 << 10;
const MAX_DEBT_BYTES: usize = 1 << 20;
const MAX_TRACKED_DIGESTS: usize = 256;

#[derive(Clone, Copy, Debug)]
struct RequestedBatch {
    digest: Digest,
    /// When the first copy arrived, and the batch's origin, until a second copy or the report.
    only_copy: Option<(Timestamp, NodeId)>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct DuplicateTracker {
    /// Newest first.
    requested: VecDeque<RequestedBatch>,
    debt_bytes: usize,
}

impl DuplicateTracker {
    pub fn record_request(&mut self, digests: &[Digest]) {
        for &digest in digests {
            self.requested.push_front(RequestedBatch { digest, only_copy: None });
        }
        self.requested.truncate(MAX_TRACKED_DIGESTS);
    }

    /// Only a requested batch counts as a duplicate, so a faulty peer cannot cause a debt by itself.
    pub fn record_batch(&mut self, batch: &Batch, is_duplicate: bool, now: Timestamp) {
        let (bytes, digest) = (batch.encoded().len(), batch.digest());
        let requested = self.requested.iter_mut().find(|it| it.digest == digest);
        if !is_duplicate {
            self.debt_bytes = self.debt_bytes.saturating_sub(bytes / BYTES_PER_DUPLICATE_BYTE);
        } else if requested.is_some() {
            self.debt_bytes = (self.debt_bytes + bytes).min(MAX_DEBT_BYTES);
        }
        if let Some(requested) = requested {
            requested.only_copy = (!is_duplicate).then_some((now, batch.header().origin));
        }
    }

    pub fn is_debt_exceeded(&self) -> bool {
        self.debt_bytes > FREE_DEBT_BYTES
    }

    /// The fetched batches that have had no second copy for `timeout`, each once and with its origin.
    pub fn take_lost_batches(
        &mut self,
        timeout: Duration,
        now: Timestamp,
    ) -> Vec<(NodeId, Digest)> {
        let take_loss = |requested: &mut RequestedBatch| {
            let (_, origin) = requested.only_copy.take_if(|(time, _)| now >= *time + timeout)?;
            Some((origin, requested.digest))
        };
        self.requested.iter_mut().filter_map(take_loss).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{START_TIME, build_batch, sign_stream};

    #[test]
    fn only_requested_duplicates_are_a_debt_and_new_batches_repay_it() {
        let batch = build_batch(NodeId(1), 0, &sign_stream::<1>(0, 100_000));
        let (mut tracker, count) =
            (DuplicateTracker::default(), FREE_DEBT_BYTES / batch.encoded().len() + 1);
        for is_requested in [false, true] {
            (0..count).for_each(|_| tracker.record_batch(&batch, true, START_TIME));
            assert_eq!(tracker.is_debt_exceeded(), is_requested);
            tracker.record_request(&[batch.digest()]);
        }
        (0..=BYTES_PER_DUPLICATE_BYTE)
            .for_each(|_| tracker.record_batch(&batch, false, START_TIME));
        assert!(!tracker.is_debt_exceeded());
    }

    #[test]
    fn only_a_fetched_batch_without_a_second_copy_is_lost() {
        let [lost, late, unrequested] = [1, 2, 3].map(|id| build_batch(NodeId(id), 0, &[]));
        let (mut tracker, timeout) = (DuplicateTracker::default(), Duration::from_millis(50));
        tracker.record_request(&[lost.digest(), late.digest()]);
        for batch in [&lost, &late, &unrequested] {
            tracker.record_batch(batch, false, START_TIME);
        }
        assert_eq!(tracker.take_lost_batches(timeout, START_TIME + timeout / 2), []);
        tracker.record_batch(&late, true, START_TIME + timeout / 2);
        let losses = [(); 2].map(|()| tracker.take_lost_batches(timeout, START_TIME + timeout));
        assert_eq!(losses, [vec![(NodeId(1), lost.digest())], vec![]]);
    }
}
