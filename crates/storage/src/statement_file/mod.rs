//! The files of the statement store: an ordered map whose cost does not depend on its size.
//!
//! A transaction is one append to the [`journal`]. A full journal is merged into the newest of the
//! [`generations`], which are redb databases of bounded size. See `journal/evidence.md`.

mod active_file;
mod empty_ranges;
mod generations;
mod isolation;
mod journal;
mod sealed_file;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use self::empty_ranges::EmptyRanges;
use self::generations::Generations;
pub use self::isolation::install_statement_panic_hook;
use self::isolation::{Isolated, build_panic_error};
use self::journal::Journal;
use crate::directory_guard::check_data_directory;
use crate::error::IoContext;
use crate::{StorageError, file};

const ACTIVE_FILE_NAME: &str = "statements.redb";
/// Bounds what a start replays.
const MAX_JOURNAL_BYTES: u64 = 4 << 20;

/// An empty value is a tombstone, which hides the key's value in the older files.
type KeyValue = (Vec<u8>, Vec<u8>);

/// The end of a key range at which a search starts.
#[derive(Clone, Copy)]
enum End {
    First,
    Last,
}

impl End {
    fn take_item<T>(self, mut items: impl DoubleEndedIterator<Item = T>) -> Option<T> {
        match self {
            Self::First => items.next(),
            Self::Last => items.next_back(),
        }
    }

    /// The entry that is nearer to this end, or `newer` if the keys are equal.
    fn select_entry(self, newer: Option<KeyValue>, older: Option<KeyValue>) -> Option<KeyValue> {
        newer.into_iter().chain(older).min_by(|left, right| match self {
            Self::First => left.0.cmp(&right.0),
            Self::Last => right.0.cmp(&left.0),
        })
    }
}

/// The ledger needs nothing in these files. A damaged one is set aside with all newer ones, which
/// returns the map to an earlier state. Peers then send their shared statements again.
pub struct StatementFile {
    active_path: PathBuf,
    /// `None` until the first transaction, and after a failed one.
    table: Option<StatementTable>,
}

/// The map. After an error, reads find nothing and the transaction aborts.
pub struct StatementTable {
    journal: Journal,
    generations: Isolated<Generations>,
    empty_ranges: RefCell<EmptyRanges>,
    error: RefCell<Option<redb::Error>>,
}

impl StatementFile {
    /// The caller holds the lock of `data_directory`.
    pub fn new(data_directory: &Path) -> Self {
        Self { active_path: data_directory.join(ACTIVE_FILE_NAME), table: None }
    }

    /// Runs `body`, and makes its changes durable together. If a file turns out to be damaged, runs
    /// `body` again without that file.
    pub fn run_transaction<T>(
        &mut self,
        mut body: impl FnMut(&mut StatementTable) -> T,
    ) -> Result<T, StorageError> {
        let mut is_active_file_new = false;
        loop {
            let error = match self.try_transaction(&mut body) {
                Ok(output) => return Ok(output),
                Err(error) => error,
            };
            let newest_path = match std::mem::replace(&mut is_active_file_new, true) {
                false => Some(self.active_path.clone()),
                true => generations::list_sealed_paths(&self.active_path)?.pop(),
            };
            let Some(path) = newest_path.filter(|_| is_damage(&error)) else {
                return Err(convert_error(error)).context("write", &self.active_path);
            };
            let damaged_path = path.with_extension("damaged");
            tracing::error!(?damaged_path, %error, "the statement store is damaged: setting its newest file aside");
            std::fs::rename(&path, &damaged_path).context("rename", &path)?;
        }
    }

    /// Like [`StatementFile::run_transaction`] for a `body` that changes nothing. Needs no free space.
    pub fn run_read_transaction<T>(
        &mut self,
        mut body: impl FnMut(&mut StatementTable) -> T,
    ) -> Result<T, StorageError> {
        match self.run_transaction(&mut body) {
            Err(error) if error.is_out_of_space() => self.read_without_writes(body).ok_or(error),
            result => result,
        }
    }

    fn read_without_writes<T>(&self, body: impl FnOnce(&mut StatementTable) -> T) -> Option<T> {
        let mut table = self.open_table(Generations::open_read_only).ok()?;
        let output = body(&mut table);
        table.error.take().is_none().then_some(output)
    }

    fn try_transaction<T>(
        &mut self,
        body: &mut impl FnMut(&mut StatementTable) -> T,
    ) -> Result<T, redb::Error> {
        let mut table = self.table.take().map_or_else(|| self.open_table(Generations::open), Ok)?;
        if table.journal.get_length() >= MAX_JOURNAL_BYTES {
            table.merge_journal()?;
            // Opening seals the active file if it is now full.
            drop(table);
            table = self.open_table(Generations::open)?;
        }
        let output = body(&mut table);
        table.error.take().map_or(Ok(()), Err)?;
        table.journal.commit_changes()?;
        self.table = Some(table);
        Ok(output)
    }

    fn open_table(
        &self,
        open_generations: fn(&Path) -> Result<Generations, redb::Error>,
    ) -> Result<StatementTable, redb::Error> {
        check_data_directory();
        let mut journal = Journal::open(&self.active_path.with_extension("journal"))?;
        // The journal continues the active file, and is inconsistent with any earlier state.
        if !self.active_path.try_exists()? {
            journal.remove_entries()?;
        }
        let active_path = self.active_path.clone();
        let generations = Isolated::create(move || open_generations(&active_path))?;
        file::sync_parent(&self.active_path).map_err(io::Error::other)?;
        Ok(StatementTable {
            journal,
            generations,
            empty_ranges: RefCell::default(),
            error: RefCell::new(None),
        })
    }
}

fn convert_error(error: redb::Error) -> io::Error {
    match error {
        redb::Error::Io(error) => error,
        error => io::Error::other(error),
    }
}

/// Any other error is a failed write, which the caller handles (R5).
fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(error) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
        }
        redb::Error::Corrupted(_)
        | redb::Error::TableIsMultimap(_)
        | redb::Error::UpgradeRequired(_)
        | redb::Error::TableDoesNotExist(_)
        | redb::Error::TableTypeMismatch(_)
        | redb::Error::TypeDefinitionChanged(_) => true,
        _ => false,
    }
}

/// The lowest key above `key`.
fn get_next_key(key: &[u8]) -> Vec<u8> {
    [key, &[0]].concat()
}

impl StatementTable {
    pub fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.find_first(key..&get_next_key(key)).map(|(_, value)| value)
    }

    /// `None` removes the key, and so does an empty value.
    pub fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        if value.is_some() {
            self.empty_ranges.get_mut().remove_key(key);
        }
        let build_tombstone = || {
            let merged = self.find_merged_entry(key..&get_next_key(key), End::First);
            self.keep_error(merged).map(|_| Vec::new())
        };
        let value = value.map(<[u8]>::to_vec).or_else(build_tombstone);
        self.journal.set_value(key.to_vec(), value);
    }

    pub fn find_first(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        self.find_entry(keys, End::First)
    }

    pub fn find_last(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        self.find_entry(keys, End::Last)
    }

    fn find_entry(&self, keys: Range<&[u8]>, end: End) -> Option<KeyValue> {
        let mut remaining = keys.start.to_vec()..keys.end.to_vec();
        let mut empty_ranges = self.empty_ranges.borrow_mut();
        empty_ranges.skip_range(&mut remaining, end);
        while !remaining.is_empty() {
            let keys = &remaining.start[..]..&remaining.end[..];
            let recent = self.journal.find_entry(keys.clone(), end);
            let merged = self.find_merged_entry(keys, end);
            let (key, value) =
                self.keep_error(merged.map(|merged| end.select_entry(recent, merged)))?;
            empty_ranges.insert_range(match end {
                _ if !value.is_empty() => return Some((key, value)),
                End::First => remaining.start.clone()..get_next_key(&key),
                End::Last => key..remaining.end.clone(),
            });
            empty_ranges.skip_range(&mut remaining, end);
        }
        None
    }

    /// Unlike a write, a read that panics on a damaged page unwinds safely.
    fn find_merged_entry(
        &self,
        keys: Range<&[u8]>,
        end: End,
    ) -> Result<Option<KeyValue>, redb::Error> {
        if self.error.borrow().is_some() {
            return Ok(None);
        }
        catch_unwind(AssertUnwindSafe(|| self.generations.find_entry(keys, end)))
            .unwrap_or_else(|_| Err(build_panic_error()))
    }

    /// A crash between the two steps is harmless, because the journal then repeats merged values.
    fn merge_journal(&mut self) -> Result<(), redb::Error> {
        let entries = self.journal.get_entries().clone();
        self.generations.update_value(move |generations| generations.write_entries(&entries))?;
        Ok(self.journal.remove_entries()?)
    }

    fn keep_error(&self, result: Result<Option<KeyValue>, redb::Error>) -> Option<KeyValue> {
        let mut first_error = self.error.borrow_mut();
        match result {
            Ok(entry) => entry.filter(|_| first_error.is_none()),
            Err(error) => {
                first_error.get_or_insert(error);
                None
            }
        }
    }
}
