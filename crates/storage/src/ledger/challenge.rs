//! J5: shows an operator that this node can read its whole history, and where it keeps it.

use std::sync::Arc;

use nuvale_types::{Digest, Domain};

use super::{Leaf, Ledger, LedgerReader};
use crate::StorageError;
use crate::archive::Archive;

/// A node that has lost a quarter of its entries passes once in 10,000 challenges.
const SAMPLE_COUNT: u64 = 32;

impl LedgerReader<'_> {
    /// Hashes `nonce` with entries below `size` that it selects. Complete copies give one result,
    /// leaf hashes alone cannot give it, and the entries' salts keep it from revealing a payload.
    pub fn answer_challenge(self, nonce: Digest, size: u64) -> Result<Digest, StorageError> {
        self.hash_samples(nonce, size, |_| Ok(()))
    }

    /// Like [`Self::answer_challenge`]. `record_read` takes the number of hashed bytes of each sample.
    pub(super) fn hash_samples<E: From<StorageError>>(
        self,
        nonce: Digest,
        size: u64,
        mut record_read: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<Digest, E> {
        if self.ledger.find_history_status().is_some_and(|history| !history.is_complete) {
            return Err(StorageError::MissingHistory.into());
        }
        // The samples would miss a small archived share of the entries.
        let mut archives = self.ledger.iter_stores().filter_map(|it| it.tiers().archive.as_ref());
        archives.try_for_each(|archive| archive.check_readable()).map_err(StorageError::from)?;
        let mut digest = nonce;
        for _ in 0..SAMPLE_COUNT.min(size) {
            let position = u64::from_le_bytes(digest.0.as_chunks().0[0]) % size;
            let leaf = match self
                .ledger
                .iter_lost_gaps()
                .any(|it| it.get_gap_positions().contains(&position))
            {
                true => None,
                false => self.read_leaves(position..position + 1, 0, |_, _| true)?.pop(),
            };
            let content = match leaf {
                Some(Leaf::Entry(entry)) => Some((entry.salt, entry.payload.to_vec())),
                _ => None,
            };
            record_read(digest.0.len() + content.as_ref().map_or(0, |(_, payload)| payload.len()))?;
            digest = Domain::Challenge.hash(&(digest, content));
        }
        Ok(digest)
    }
}

impl Ledger {
    /// Equal for nodes that archive to one bucket or directory. `None` if nothing is archived.
    pub fn find_archive_id(&self) -> Result<Option<Digest>, StorageError> {
        Ok(self.find_used_archive().map(|archive| archive.compute_store_id()).transpose()?)
    }

    /// Like [`crate::ArchiveStatus::instance_id`], from a new request. An error gives `None`, so that
    /// fewer copies count.
    pub fn read_archive_instance_id(&self) -> Option<(Digest, Digest)> {
        self.find_used_archive()?.read_instance_id()
    }

    fn find_used_archive(&self) -> Option<&Arc<Archive>> {
        let mut archives = self.iter_stores().filter_map(|ledger| ledger.tiers().archive.as_ref());
        archives.find(|archive| archive.get_files().get_segment_end() > 0)
    }
}
