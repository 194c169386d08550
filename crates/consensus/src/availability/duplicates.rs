//! Limits the copies that early fetches cause.
//!
//! A follower cannot tell a batch that a relay has dropped from one that waits in a queue. Fetching the
//! second kind adds a copy to the congestion that delays it, until every batch arrives twice. So a
//! fetched batch that also arrives by itself is a *debt*, which the other batches repay.

use std::collections::VecDeque;

use nuvale_types::{Batch, Digest};

const BYTES_PER_DUPLICATE_BYTE: usize = 32;
/// Enough for the batches that slow relays hold while their origins leave them.
const FREE_DEBT_BYTES: usize = 256 << 10;
const MAX_DEBT_BYTES: usize = 1 << 20;
const MAX_TRACKED_DIGESTS: usize = 256;

#[derive(Clone, Debug, Default)]
pub(crate) struct DuplicateDebt {
    /// Newest first.
    requested_digests: VecDeque<Digest>,
    debt_bytes: usize,
}

impl DuplicateDebt {
    pub fn record_request(&mut self, digests: &[Digest]) {
        digests.iter().for_each(|digest| self.requested_digests.push_front(*digest));
        self.requested_digests.truncate(MAX_TRACKED_DIGESTS);
    }

    /// Only a requested batch counts as a duplicate, so a faulty peer cannot cause a debt by itself.
    pub fn record_batch(&mut self, batch: &Batch, is_duplicate: bool) {
        let bytes = batch.encoded().len();
        if !is_duplicate {
            self.debt_bytes = self.debt_bytes.saturating_sub(bytes / BYTES_PER_DUPLICATE_BYTE);
        } else if self.requested_digests.contains(&batch.digest()) {
            self.debt_bytes = (self.debt_bytes + bytes).min(MAX_DEBT_BYTES);
        }
    }

    pub fn is_exceeded(&self) -> bool {
        self.debt_bytes > FREE_DEBT_BYTES
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::NodeId;

    use super::*;
    use crate::fixtures::{build_batch, sign_stream};

    #[test]
    fn only_requested_duplicates_are_a_debt_and_new_batches_repay_it() {
        let batch = build_batch(NodeId(1), 0, &sign_stream::<1>(0, 100_000));
        let (mut debt, count) =
            (DuplicateDebt::default(), FREE_DEBT_BYTES / batch.encoded().len() + 1);
        for is_requested in [false, true] {
            (0..count).for_each(|_| debt.record_batch(&batch, true));
            assert_eq!(debt.is_exceeded(), is_requested);
            debt.record_request(&[batch.digest()]);
        }
        (0..=BYTES_PER_DUPLICATE_BYTE).for_each(|_| debt.record_batch(&batch, false));
        assert!(!debt.is_exceeded());
    }
}
