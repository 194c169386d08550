//! The redb databases of the map: the active one, and the sealed ones that preceded it.
//!
//! A writable database loads an allocator state in proportion to its size, and each commit rewrites
//! that state. A full database is therefore sealed: renamed, and from then on only read.
//!
//! Sealed files never change, so each file remembers the [`Gap`]s that were searched in the files
//! before it. New keys fall into few gaps, so ordinary lookups open no sealed file.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, encode};
use redb::backends::InMemoryBackend;
use redb::{
    AccessGuard, Database, ReadOnlyTable, ReadableDatabase, ReadableTable, StorageBackend,
    TableDefinition, TableError,
};

use super::active_file::ActiveFile;
use super::journal::Entries;
use super::sealed_file::open_sealed_file;
use super::{End, KeyValue, get_next_key};
use crate::{StorageError, file};

/// A file of this length has 2 MB of allocator state.
pub(super) const MAX_ACTIVE_BYTES: u64 = 16 << 30;
/// A cached page would hide a cycle from the backend, which [detects](super::isolation) it.
const ACTIVE_CACHE_BYTES: usize = 0;
const MAX_GAP_COUNT: usize = 4096;
/// The name carries the version of the keys and values.
const ENTRIES: TableDefinition<Bytes, Bytes> = TableDefinition::new("statements-1");
/// Each gap under its lowest key. A file of version 0.2.0 lacks this table.
const GAPS: TableDefinition<Bytes, Bytes> = TableDefinition::new("gaps-1");

type Bytes = &'static [u8];
type Table = ReadOnlyTable<Bytes, Bytes>;
type StoredEntry<'table> = (AccessGuard<'table, Bytes>, AccessGuard<'table, Bytes>);

/// Two consecutive entries of some files. It contains the keys above `lower` and up to `upper`.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Gap {
    lower: Option<KeyValue>,
    upper: Option<KeyValue>,
}

impl Gap {
    fn get_lowest_key(&self) -> Vec<u8> {
        self.lower.as_ref().map_or_else(Vec::new, |(key, _)| get_next_key(key))
    }

    fn reaches_key(&self, key: &[u8]) -> bool {
        self.upper.as_ref().is_none_or(|(upper_key, _)| key <= &upper_key[..])
    }

    /// `older` contains a key of this gap.
    fn intersect_with(self, older: Self) -> Self {
        Self {
            lower: End::Last.select_entry(self.lower, older.lower),
            upper: End::First.select_entry(self.upper, older.upper),
        }
    }
}

pub(super) struct Generations {
    /// Oldest first.
    sealed_paths: Vec<PathBuf>,
    /// Gaps of all sealed files together, by their lowest keys.
    gaps: RefCell<BTreeMap<Vec<u8>, Gap>>,
    active_entries: Table,
    database: Database,
}

/// Oldest first.
pub(super) fn list_sealed_paths(active_path: &Path) -> Result<Vec<PathBuf>, StorageError> {
    let mut paths = file::list_directory(active_path.parent().expect("the path names a file"))?;
    paths.retain(|path| {
        parse_generation(path).is_some_and(|index| *path == get_sealed_path(active_path, index))
    });
    paths.sort_unstable();
    Ok(paths)
}

fn get_sealed_path(active_path: &Path, generation: u32) -> PathBuf {
    active_path.with_extension(format!("{generation:06}.redb"))
}

fn parse_generation(sealed_path: &Path) -> Option<u32> {
    Path::new(sealed_path.file_stem()?).extension()?.to_str()?.parse().ok()
}

impl Generations {
    /// Seals the active file, without reading it, if it is full.
    pub fn open(active_path: &Path) -> Result<Self, redb::Error> {
        let mut sealed_paths = list_sealed_paths(active_path).map_err(io::Error::other)?;
        if active_path.try_exists()? && fs::metadata(active_path)?.len() >= MAX_ACTIVE_BYTES {
            let newest = sealed_paths.last().and_then(|path| parse_generation(path));
            let sealed_path = get_sealed_path(active_path, newest.map_or(0, |newest| newest + 1));
            fs::rename(active_path, &sealed_path)?;
            sealed_paths.push(sealed_path);
        }
        Self::from_backend(ActiveFile::open(active_path)?, sealed_paths)
    }

    /// Reads the active file like a sealed one, and so writes to no file.
    pub fn open_read_only(active_path: &Path) -> Result<Self, redb::Error> {
        let mut paths = list_sealed_paths(active_path).map_err(io::Error::other)?;
        let metadata = file::find_metadata(active_path).map_err(io::Error::other)?;
        paths.extend(metadata.filter(|it| it.len() > 0).map(|_| active_path.to_owned()));
        Self::from_backend(InMemoryBackend::new(), paths)
    }

    fn from_backend(
        backend: impl StorageBackend,
        sealed_paths: Vec<PathBuf>,
    ) -> Result<Self, redb::Error> {
        let database =
            Database::builder().set_cache_size(ACTIVE_CACHE_BYTES).create_with_backend(backend)?;
        let (transaction, mut gaps) = (begin_write(&database)?, BTreeMap::new());
        transaction.open_table(ENTRIES)?;
        for stored in transaction.open_table(GAPS)?.iter()? {
            let (key, value) = decode_entry(stored?)?;
            gaps.extend(decode(&value).map(|gap| (key, gap)));
        }
        transaction.commit()?;
        Ok(Self {
            sealed_paths,
            gaps: RefCell::new(gaps),
            active_entries: database.begin_read()?.open_table(ENTRIES)?,
            database,
        })
    }

    pub fn find_entry(
        &self,
        keys: Range<&[u8]>,
        end: End,
    ) -> Result<Option<KeyValue>, redb::Error> {
        let sealed = match end {
            End::First => self.find_gap(keys.start)?.upper,
            End::Last => self.find_gap(keys.end)?.lower,
        };
        let sealed = sealed.filter(|(key, _)| keys.contains(&&key[..]));
        Ok(end.select_entry(read_entry(self.active_entries.range(keys)?, end)?, sealed))
    }

    /// The gap of all sealed files that contains `key`.
    fn find_gap(&self, key: &[u8]) -> Result<Gap, redb::Error> {
        let mut gaps = self.gaps.borrow_mut();
        let known = gaps.range::<[u8], _>((Bound::Unbounded, Bound::Included(key))).next_back();
        if let Some((_, gap)) = known.filter(|(_, gap)| gap.reaches_key(key)) {
            return Ok(gap.clone());
        }
        let gap = search_sealed_files(&self.sealed_paths, key)?;
        if gaps.len() >= MAX_GAP_COUNT {
            gaps.clear();
        }
        gaps.insert(gap.get_lowest_key(), gap.clone());
        Ok(gap)
    }

    pub fn write_entries(&mut self, entries: &Entries) -> Result<(), redb::Error> {
        let transaction = begin_write(&self.database)?;
        transaction.delete_table(GAPS)?;
        let (mut table, mut gaps) =
            (transaction.open_table(ENTRIES)?, transaction.open_table(GAPS)?);
        for (key, value) in entries {
            if value.is_empty() && self.find_gap(key)?.upper.is_none_or(|upper| upper.0 != *key) {
                table.remove(&key[..])?;
            } else {
                table.insert(&key[..], &append_checksum(key, value)[..])?;
            }
        }
        for (key, gap) in self.gaps.get_mut() {
            gaps.insert(&key[..], &append_checksum(key, &encode(gap))[..])?;
        }
        drop((table, gaps));
        transaction.commit()?;
        self.active_entries = self.database.begin_read()?.open_table(ENTRIES)?;
        Ok(())
    }
}

fn begin_write(database: &Database) -> Result<redb::WriteTransaction, redb::Error> {
    let mut transaction = database.begin_write()?;
    // A start after a crash would otherwise read the whole file.
    transaction.set_quick_repair(true);
    Ok(transaction)
}

/// Goes back from the newest of `paths` until a file remembers the gap of those before it.
fn search_sealed_files(paths: &[PathBuf], key: &[u8]) -> Result<Gap, redb::Error> {
    let mut gap = Gap::default();
    for path in paths.iter().rev() {
        let database = open_sealed_file(path)?;
        let transaction = database.begin_read()?;
        let entries = transaction.open_table(ENTRIES)?;
        gap = gap.intersect_with(Gap {
            lower: read_entry(entries.range(..key)?, End::Last)?,
            upper: read_entry(entries.range(key..)?, End::First)?,
        });
        let known = match transaction.open_table(GAPS) {
            Err(TableError::TableDoesNotExist(_)) => None,
            gaps => read_entry(gaps?.range(..=key)?, End::Last)?,
        };
        let known = known.and_then(|(_, value)| decode::<Gap>(&value).ok());
        if let Some(older) = known.filter(|older| older.reaches_key(key)) {
            return Ok(gap.intersect_with(older));
        }
    }
    Ok(gap)
}

fn read_entry<'table>(
    range: impl DoubleEndedIterator<Item = redb::Result<StoredEntry<'table>>>,
    end: End,
) -> redb::Result<Option<KeyValue>> {
    end.take_item(range).map(|stored| decode_entry(stored?)).transpose()
}

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    file::compute_checksum(&[key, value].concat()).to_le_bytes()
}

fn append_checksum(key: &[u8], value: &[u8]) -> Vec<u8> {
    [value, &compute_checksum(key, value)].concat()
}

fn decode_entry((key, stored): StoredEntry) -> redb::Result<KeyValue> {
    match stored.value().split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(key.value(), value) => {
            Ok((key.value().to_vec(), value.to_vec()))
        }
        _ => Err(redb::StorageError::Corrupted("an entry fails its checksum".to_owned())),
    }
}
