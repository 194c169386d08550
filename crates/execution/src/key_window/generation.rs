//! The keys of consecutive blocks, in ledger order.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Digest, Domain, Position};

/// The number of records in a complete chunk.
const CHUNK_LENGTH: usize = 4096;

/// One use of a key. Its encoding has 24 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRecord {
    pub digest: KeyDigest,
    pub position: Position,
}

#[derive(Debug)]
struct Chunk {
    records: Vec<KeyRecord>,
    /// Computed by the first thread that needs it, for all clones.
    digest: OnceLock<Digest>,
}

impl PartialEq for Chunk {
    fn eq(&self, other: &Self) -> bool {
        self.records == other.records
    }
}

impl Eq for Chunk {}

/// Append-only. A clone shares the complete chunks, and copies less than one chunk.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct KeyGeneration {
    start: u64,
    chunks: Vec<Arc<Chunk>>,
    /// Shorter than a chunk.
    last_records: Vec<KeyRecord>,
}

impl KeyGeneration {
    pub fn new(start: u64) -> Self {
        Self { start, ..Self::default() }
    }

    /// The ledger's size after the block that completed the generation before this one, or else 0.
    pub fn start(&self) -> u64 {
        self.start
    }

    pub fn count_keys(&self) -> usize {
        self.chunks.len() * CHUNK_LENGTH + self.last_records.len()
    }

    pub fn push(&mut self, record: KeyRecord) {
        self.last_records.push(record);
        if self.last_records.len() == CHUNK_LENGTH {
            let mut records =
                std::mem::replace(&mut self.last_records, Vec::with_capacity(CHUNK_LENGTH));
            records.shrink_to_fit();
            self.chunks.push(Arc::new(Chunk { records, digest: OnceLock::new() }));
        }
    }

    /// `index` is below [`KeyGeneration::count_keys`].
    pub fn get_record(&self, index: usize) -> &KeyRecord {
        let chunk = self.chunks.get(index / CHUNK_LENGTH);
        &chunk.map_or(&self.last_records, |chunk| &chunk.records)[index % CHUNK_LENGTH]
    }

    /// The records from `first_index` on.
    pub fn iter_records(&self, first_index: usize) -> impl Iterator<Item = &KeyRecord> {
        (first_index..self.count_keys()).map(|index| self.get_record(index))
    }

    /// Covers the start and the records. It hashes each complete chunk once.
    pub fn compute_digest(&self) -> Digest {
        let hash_records = |records: &[KeyRecord]| Domain::KeyChunk.hash(&records);
        let complete =
            self.chunks.iter().map(|it| *it.digest.get_or_init(|| hash_records(&it.records)));
        let digests = Vec::from_iter(complete.chain([hash_records(&self.last_records)]));
        Domain::KeyGeneration.hash(&(self.start, digests))
    }
}

impl std::fmt::Debug for KeyGeneration {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} keys from position {}", self.count_keys(), self.start)
    }
}
