//! What the store needs from storage, and the layout of its keys.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, encode};
use nuvale_types::{Block, Digest, Epoch, Header, Height};

pub type KeyValue = (Vec<u8>, Vec<u8>);

/// An ordered map. The driver makes all changes of one request durable together, before it passes
/// on the response. If an operation fails, it discards both.
pub trait OrderedMap {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>>;
    /// `None` removes the key.
    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>);
    fn find_first(&self, keys: Range<&[u8]>) -> Option<KeyValue>;
    fn find_last(&self, keys: Range<&[u8]>) -> Option<KeyValue>;
}

/// The committed blocks on disk, which may trail the replica's.
pub trait CommittedBlocks {
    fn find_block(&self, epoch: Epoch, height: Height) -> Option<Arc<Block>>;

    /// A faulty peer can cause many of these calls, so a driver should not read the whole block.
    fn find_header(&self, epoch: Epoch, height: Height) -> Option<Header> {
        self.find_block(epoch, height).map(|block| block.header)
    }
}

/// The store of simulations and tests.
pub type MemoryStore = BTreeMap<Vec<u8>, Vec<u8>>;

impl OrderedMap for MemoryStore {
    fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.get(key).cloned()
    }

    fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(value) => self.insert(key.to_vec(), value.to_vec()),
            None => self.remove(key),
        };
    }

    fn find_first(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        let found = self.range(keys.start.to_vec()..keys.end.to_vec()).next();
        found.map(|(key, value)| (key.clone(), value.clone()))
    }

    fn find_last(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        let found = self.range(keys.start.to_vec()..keys.end.to_vec()).next_back();
        found.map(|(key, value)| (key.clone(), value.clone()))
    }
}

/// The first byte of a key. Each comment gives the rest of the key, then the value.
#[derive(Clone, Copy, Debug)]
pub(super) enum Table {
    /// Epoch, signer, kind, view, height, digest: a verified `StoredStatement`.
    Statements = 0,
    // Version 0.2.0 wrote copies of some of those to table 1, which nothing reads.
    /// Epoch, signer, view: a report, unless one for a later view hides every vote that it hides. A
    /// second one for that view has a zero byte appended.
    HidingReports = 2,
    /// Epoch, height, digest: a header that was not committed when it arrived.
    Headers = 3,
    /// The key of a missing header, then that of a statement that it may link to a lower one: both.
    AwaitedHeaders = 4,
    /// Epoch: the committed height up to which `AwaitedHeaders` was searched.
    SearchedHeights = 5,
    /// The record count: the `ShareCursor` of that count, and the last record that it covers, unless a
    /// higher committed statement has replaced that record.
    SharedRecords = 6,
    /// Peer: the `ShareCursor` up to which its shared list is stored here.
    PeerCursors = 7,
    /// Epoch, signer: the weight that counts against its quota.
    QuotaUsage = 8,
    /// Epoch, signer, kind: the evidence that was found here, without omitted headers.
    Evidence = 9,
    /// Signer, epoch, kind, height: the epoch and a statement for which the log is not searched yet. The
    /// key ends with the view if the statement must then be compared again.
    PendingSearches = 10,
    /// Signer: the key of its last search that could not read a block.
    FailedSearches = 11,
    /// Signer, the key of a statement that is not compared with its neighbors yet: its epoch and itself.
    DeferredComparisons = 12,
    // Version 0.7.0 wrote one row to table 13, which nothing reads.
    /// Epoch, signer, kind, view: the highest committed statement, and its count in `SharedRecords` unless
    /// that record is permanent.
    HighestCommitted = 14,
    /// Like `Evidence`, with omitted headers.
    DistantEvidence = 15,
    /// Epoch, view: the lowest and the highest height at which a statement has named a committed block.
    ViewHeights = 16,
    /// Signer, kind: the epoch and the highest statement that this node's enclave has released (R2).
    OwnStatements = 17,
    /// Nothing: the length of the prefix of `SharedRecords` that was compared only within 1,024 heights,
    /// as releases up to 0.7.0 did. Without the row, that is the whole list.
    UncomparedRecords = 18,
    /// The record count of a permanent record whose slot was reached when it arrived: that count.
    PriorityRecords = 19,
}

/// Numbers are big-endian, so that keys sort as their parts do.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Key(pub Vec<u8>);

impl Key {
    pub fn new(table: Table, numbers: &[u64]) -> Self {
        Self(vec![table as u8]).with_numbers(numbers)
    }

    pub fn with_numbers(&self, numbers: &[u64]) -> Self {
        let bytes = numbers.iter().flat_map(|number| number.to_be_bytes());
        Self(self.0.iter().copied().chain(bytes).collect())
    }

    pub fn with_digest(&self, digest: Digest) -> Self {
        self.with_bytes(&digest.0)
    }

    pub fn with_bytes(&self, bytes: &[u8]) -> Self {
        Self([&self.0, bytes].concat())
    }

    /// For the tables whose keys start with an epoch.
    pub fn get_epoch(&self) -> Epoch {
        Epoch(u64::from_be_bytes(*self.0[1..].first_chunk().expect("the key has an epoch")))
    }

    /// The lowest key above all keys that start with this one.
    pub fn get_end(&self) -> Self {
        let last_index = self.0.iter().rposition(|byte| *byte < u8::MAX);
        let mut bytes = self.0[..=last_index.expect("no table has the number 255")].to_vec();
        *bytes.last_mut().expect("the key is not empty") += 1;
        Self(bytes)
    }

    /// All keys that start with this one.
    pub fn get_range(&self) -> Range<Self> {
        self.clone()..self.get_end()
    }
}

/// Typed access to a store. A value that does not decode is damaged, and counts as absent.
pub(super) struct Tables<'store>(pub &'store mut dyn OrderedMap);

fn decode_entry<T: BorshDeserialize>((key, value): KeyValue) -> Option<(Key, T)> {
    Some((Key(key), decode(&value).ok()?))
}

impl Tables<'_> {
    pub fn get_value<T: BorshDeserialize>(&self, key: &Key) -> Option<T> {
        decode(&self.0.get_value(&key.0)?).ok()
    }

    pub fn insert_value(&mut self, key: &Key, value: &impl BorshSerialize) {
        self.0.set_value(&key.0, Some(&encode(value)));
    }

    pub fn remove_value(&mut self, key: &Key) {
        self.0.set_value(&key.0, None);
    }

    pub fn find_first<T: BorshDeserialize>(&self, keys: Range<Key>) -> Option<(Key, T)> {
        decode_entry(self.0.find_first(&keys.start.0[..]..&keys.end.0[..])?)
    }

    pub fn find_last<T: BorshDeserialize>(&self, keys: Range<Key>) -> Option<(Key, T)> {
        decode_entry(self.0.find_last(&keys.start.0[..]..&keys.end.0[..])?)
    }

    /// In ascending order.
    pub fn iter_range<T: BorshDeserialize>(
        &self,
        keys: Range<Key>,
    ) -> impl Iterator<Item = (Key, T)> {
        let mut start = keys.start;
        std::iter::from_fn(move || {
            let (key, value) = self.find_first(start.clone()..keys.end.clone())?;
            start = key.with_bytes(&[0]);
            Some((key, value))
        })
    }

    /// In descending order.
    pub fn iter_range_backward<T: BorshDeserialize>(
        &self,
        keys: Range<Key>,
    ) -> impl Iterator<Item = (Key, T)> {
        let mut end = keys.end;
        std::iter::from_fn(move || {
            let (key, value) = self.find_last(keys.start.clone()..end.clone())?;
            end = key.clone();
            Some((key, value))
        })
    }
}
