//! J5: shows an operator that this node can read its whole history, and where it keeps it.

use std::time::{Duration, Instant};

use nuvale_types::{ArchiveId, Digest, Domain};

use super::{Holding, Leaf, Ledger, LedgerReader};
use crate::StorageError;
use crate::archive::{Archive, ArchiveFault};

/// A node that has lost a quarter of its entries passes once in 10,000 challenges.
const SAMPLE_COUNT: u64 = 32;
/// After this, a repeated challenge reads no further archived sample, so that it ends within one request.
const MAX_ARCHIVE_SAMPLING_DURATION: Duration = Duration::from_secs(1);

/// The answer to a challenge, with the positions of its samples.
#[derive(Clone, Debug)]
pub struct SampledAnswer {
    pub(super) digest: Digest,
    pub(super) positions: Vec<u64>,
}

impl LedgerReader<'_> {
    /// Hashes `nonce` with entries below `size` that it selects. Complete copies give one result,
    /// leaf hashes alone cannot give it, and the entries' salts keep it from revealing a payload.
    pub fn answer_challenge(self, nonce: Digest, size: u64) -> Result<Digest, StorageError> {
        self.hash_samples(nonce, size, |_| Ok(())).map(|answer| answer.digest)
    }

    /// Returns the digest of `answer` if its samples are still readable. A read checks the leaf hash.
    pub fn repeat_challenge(self, answer: &SampledAnswer) -> Result<Digest, StorageError> {
        self.answer_challenge(answer.digest, 0)?;
        let read_sample =
            |reader: Self, position| reader.read_leaves(position..position + 1, 0, |_, _| true);
        let mut archived_positions = Vec::new();
        for &position in &answer.positions {
            match read_sample(self.without_archive(), position) {
                Err(StorageError::MissingHistory) => archived_positions.push(position),
                result => drop(result?),
            }
        }
        let deadline = Instant::now() + MAX_ARCHIVE_SAMPLING_DURATION;
        for position in archived_positions.into_iter().take_while(|_| Instant::now() < deadline) {
            read_sample(self, position)?;
        }
        Ok(answer.digest)
    }

    /// Like [`Self::answer_challenge`]. `record_read` takes the number of hashed bytes of each sample.
    pub(super) fn hash_samples<E: From<StorageError>>(
        self,
        nonce: Digest,
        size: u64,
        mut record_read: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<SampledAnswer, E> {
        if self.ledger.find_history_status().is_some_and(|history| !history.is_complete) {
            return Err(StorageError::MissingHistory.into());
        }
        // The samples would miss a small archived share of the entries.
        let mut archives = self.ledger.iter_stores().filter_map(|it| it.tiers().archive.as_ref());
        archives.try_for_each(|archive| archive.check_readable()).map_err(StorageError::from)?;
        let (lost, holdings) = (self.ledger.get_lost_ranges(), self.ledger.get_holdings());
        let (mut digest, mut positions) = (nonce, Vec::new());
        for _ in 0..SAMPLE_COUNT.min(size) {
            let position = u64::from_le_bytes(digest.0.as_chunks().0[0]) % size;
            // Nodes differ in which lost entries they hold, and must give one answer.
            let is_lost = lost.contains_position(position)
                || holdings
                    .iter_ranges(Holding::AcceptedLoss)
                    .any(|it| it.positions.contains(&position));
            let leaf = match is_lost {
                true => None,
                false => self.read_leaves(position..position + 1, 0, |_, _| true)?.pop(),
            };
            positions.extend(leaf.is_some().then_some(position));
            let content = match leaf {
                Some(Leaf::Entry(entry)) => Some((entry.salt, entry.payload.to_vec())),
                _ => None,
            };
            record_read(digest.0.len() + content.as_ref().map_or(0, |(_, payload)| payload.len()))?;
            digest = Domain::Challenge.hash(&(digest, content));
        }
        Ok(SampledAnswer { digest, positions })
    }
}

impl Ledger {
    /// From a new request. `None` if no segment is archived.
    pub fn find_archive_id(&self) -> Result<Option<ArchiveId>, StorageError> {
        let mut archives = self.iter_stores().filter_map(|ledger| ledger.tiers().archive.as_ref());
        match archives.find(|archive| archive.has_segments()).map(Archive::check_owner) {
            // Its objects may be readable nevertheless.
            Some(Err(error)) if error.fault == ArchiveFault::Foreign => {
                Ok(Some(ArchiveId::default()))
            }
            result => Ok(result.transpose()?),
        }
    }
}
