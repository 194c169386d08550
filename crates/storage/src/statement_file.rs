//! The file of the statement store: an ordered map in a redb database.

use std::cell::RefCell;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::{fs, io};

use redb::{AccessGuard, Database, ReadableTable, Table, TableDefinition};

use crate::error::IoContext;
use crate::{StorageError, file};

const FILE_NAME: &str = "statements.redb";
/// The name carries the version of the keys and values.
const TABLE: TableDefinition<Bytes, Bytes> = TableDefinition::new("statements-1");
const CACHE_BYTES: usize = 16 << 20;

type Bytes = &'static [u8];
type KeyValue = (Vec<u8>, Vec<u8>);

/// The ledger needs nothing in this file, so a damaged one is set aside and the node carries on.
/// Peers then send their shared statements again.
pub struct StatementFile {
    path: PathBuf,
    /// `None` until the first transaction, and after damage.
    database: Option<Database>,
}

/// The map within one transaction. After an error, reads find nothing and the transaction aborts.
pub struct StatementTable<'transaction> {
    table: Table<'transaction, Bytes, Bytes>,
    error: RefCell<Option<redb::Error>>,
    has_changed: bool,
}

impl StatementFile {
    /// The caller holds the lock of `data_directory`.
    pub fn new(data_directory: &Path) -> Self {
        Self { path: data_directory.join(FILE_NAME), database: None }
    }

    /// Runs `body`, and makes its changes durable together. If the file turns out to be damaged, runs
    /// `body` again on an empty one.
    pub fn run_transaction<T>(
        &mut self,
        mut body: impl FnMut(&mut StatementTable) -> T,
    ) -> Result<T, StorageError> {
        // redb verifies its checksums only in a repair, and may otherwise panic on a damaged page.
        let cause = match catch_unwind(AssertUnwindSafe(|| self.try_transaction(&mut body))) {
            Ok(Ok(output)) => return Ok(output),
            Ok(Err(error)) if !is_damage(&error) => {
                // redb refuses every transaction after an I/O error until it is opened again.
                self.database = None;
                return self.convert_error(Err(error));
            }
            Ok(Err(error)) => error.to_string(),
            Err(_) => "a page is invalid".to_owned(),
        };
        let damaged_path = self.path.with_extension("damaged");
        tracing::error!(
            ?damaged_path,
            cause,
            "the statement store is damaged: starting an empty one"
        );
        let _ = catch_unwind(AssertUnwindSafe(|| self.database = None));
        self.database = None;
        fs::rename(&self.path, &damaged_path).context("rename", &self.path)?;
        let result = self.try_transaction(&mut body);
        self.convert_error(result)
    }

    fn try_transaction<T>(
        &mut self,
        body: &mut impl FnMut(&mut StatementTable) -> T,
    ) -> Result<T, redb::Error> {
        let database = match &mut self.database {
            Some(database) => database,
            closed => {
                let database =
                    Database::builder().set_cache_size(CACHE_BYTES).create(&self.path)?;
                file::sync_parent(&self.path).map_err(io::Error::other)?;
                closed.insert(database)
            }
        };
        let mut transaction = database.begin_write()?;
        // A start after a crash would otherwise read the whole file.
        transaction.set_quick_repair(true);
        let table = transaction.open_table(TABLE)?;
        let mut table = StatementTable { table, error: RefCell::new(None), has_changed: false };
        let output = body(&mut table);
        let (error, has_changed) = (table.error.take(), table.has_changed);
        drop(table);
        match error {
            Some(error) => return Err(error),
            None if has_changed => transaction.commit()?,
            None => transaction.abort()?,
        }
        Ok(output)
    }

    fn convert_error<T>(&self, result: Result<T, redb::Error>) -> Result<T, StorageError> {
        let convert = |error| match error {
            redb::Error::Io(error) => error,
            error => io::Error::other(error),
        };
        result.map_err(convert).context("write", &self.path)
    }
}

/// Any other error is a failed write, which the caller handles (R5).
fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(error) => {
            matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
                || file::is_media_error(error)
        }
        redb::Error::Corrupted(_)
        | redb::Error::UpgradeRequired(_)
        | redb::Error::TableTypeMismatch(_)
        | redb::Error::TypeDefinitionChanged(_) => true,
        _ => false,
    }
}

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; 4] {
    file::compute_checksum(&[key, value].concat()).to_le_bytes()
}

fn decode_entry(key: &[u8], stored: &AccessGuard<Bytes>) -> Result<KeyValue, redb::StorageError> {
    match stored.value().split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(key, value) => {
            Ok((key.to_vec(), value.to_vec()))
        }
        _ => Err(redb::StorageError::Corrupted("an entry fails its checksum".to_owned())),
    }
}

impl StatementTable<'_> {
    pub fn get_value(&self, key: &[u8]) -> Option<Vec<u8>> {
        let found = self.keep_error(self.table.get(key))??;
        self.keep_error(decode_entry(key, &found)).map(|(_, value)| value)
    }

    /// `None` removes the key.
    pub fn set_value(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.has_changed = true;
        let stored = value.map(|value| [value, &compute_checksum(key, value)].concat());
        let result = match &stored {
            Some(stored) => self.table.insert(key, &stored[..]).map(drop),
            None => self.table.remove(key).map(drop),
        };
        self.keep_error(result);
    }

    pub fn find_first(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        let (key, stored) = self.keep_error(self.keep_error(self.table.range(keys))?.next()?)?;
        self.keep_error(decode_entry(key.value(), &stored))
    }

    pub fn find_last(&self, keys: Range<&[u8]>) -> Option<KeyValue> {
        let (key, stored) =
            self.keep_error(self.keep_error(self.table.range(keys))?.next_back()?)?;
        self.keep_error(decode_entry(key.value(), &stored))
    }

    fn keep_error<T>(&self, result: Result<T, redb::StorageError>) -> Option<T> {
        let mut first_error = self.error.borrow_mut();
        match result {
            Ok(value) => first_error.is_none().then_some(value),
            Err(error) => {
                first_error.get_or_insert(error.into());
                None
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VALUE: &[u8] = b"a value that occurs nowhere else in the file";

    fn create_file(directory: &Path) {
        let insert_values = |table: &mut StatementTable| {
            (0..200).for_each(|key| table.set_value(&[key], Some(VALUE)));
            table.set_value(&[4], None);
        };
        StatementFile::new(directory).run_transaction(insert_values).unwrap();
    }

    fn count_values(directory: &Path) -> usize {
        let count = |table: &mut StatementTable| {
            let values = (0..200).filter_map(|key| table.get_value(&[key]));
            values.inspect(|value| assert_eq!(value, VALUE)).count()
        };
        StatementFile::new(directory).run_transaction(count).unwrap()
    }

    #[test]
    fn values_are_ordered_and_survive_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        create_file(directory.path());
        let find_keys = |table: &mut StatementTable| {
            let entries = [table.find_first(&[4][..]..&[9]), table.find_last(&[0][..]..&[5])];
            entries.map(|entry| entry.unwrap().0)
        };
        let keys = StatementFile::new(directory.path()).run_transaction(find_keys).unwrap();
        assert_eq!(keys, [[5], [3]]);
    }

    #[test]
    fn a_damaged_page_gives_every_value_or_an_empty_file() {
        let directory = tempfile::tempdir().unwrap();
        create_file(directory.path());
        let path = directory.path().join(FILE_NAME);
        let intact = fs::read(&path).unwrap();
        let used_pages =
            intact.chunks(4096).enumerate().filter(|(_, page)| page.iter().any(|byte| *byte != 0));
        let mut counts = std::collections::BTreeSet::new();
        for (page_index, _) in used_pages {
            for offset in [0, 2000] {
                let mut damaged = intact.clone();
                damaged[page_index * 4096 + offset..][..64].fill(0x55);
                fs::write(&path, damaged).unwrap();
                counts.insert(count_values(directory.path()));
            }
        }
        assert_eq!(counts, [0, 199].into());
        assert!(path.with_extension("damaged").exists());
    }
}
