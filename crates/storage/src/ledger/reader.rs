//! The handle through which entries and proofs are read, and its access to the index tables.

use std::ops::Range;
use std::sync::Arc;

use borsh::BorshDeserialize;

use super::Ledger;
use crate::StorageError;
use crate::file_id::{FileId, split_by_file};
use crate::index::TableId;

/// A read of more pages is a scan, whose pages would only displace others from the cache.
const MAX_CACHED_READ_PAGES: u64 = 4;

/// Reads a [`Ledger`] from memory where it can, and asks before each read of the disk.
#[derive(Clone, Copy)]
pub struct LedgerReader<'read> {
    pub(super) ledger: &'read Ledger,
    pub(super) may_read_disk: &'read (dyn Fn() -> bool + Sync),
    pub(super) may_read_archive: bool,
}

impl Ledger {
    /// A reader that may block on the disk.
    pub fn get_reader(&self) -> LedgerReader<'_> {
        self.get_interruptible_reader(&|| true)
    }

    /// A reader that fails with [`StorageError::Interrupted`] where it would read the disk and
    /// `may_read_disk` returns false.
    pub fn get_interruptible_reader<'read>(
        &'read self,
        may_read_disk: &'read (dyn Fn() -> bool + Sync),
    ) -> LedgerReader<'read> {
        LedgerReader { ledger: self, may_read_disk, may_read_archive: true }
    }
}

impl<'read> LedgerReader<'read> {
    pub fn ledger(self) -> &'read Ledger {
        self.ledger
    }

    /// Fails with [`StorageError::MissingHistory`] where a read of entries, hashes or headers needs the archive.
    pub fn without_archive(self) -> Self {
        Self { may_read_archive: false, ..self }
    }

    pub(super) fn check_file_access(self, file: FileId) -> Result<(), StorageError> {
        self.check_disk_access()?;
        let is_allowed = self.may_read_archive || !self.ledger.tiers().is_evicted(file);
        is_allowed.then_some(()).ok_or(StorageError::MissingHistory)
    }

    pub(super) fn check_disk_access(self) -> Result<(), StorageError> {
        (self.may_read_disk)().then_some(()).ok_or(StorageError::Interrupted)
    }

    pub(super) fn read_row<Row: BorshDeserialize>(
        self,
        id: TableId,
        row: u64,
    ) -> Result<Row, StorageError> {
        Ok(self.read_rows(id, row..row + 1)?.remove(0))
    }

    pub(super) fn read_rows<Row: BorshDeserialize>(
        self,
        id: TableId,
        rows: Range<u64>,
    ) -> Result<Vec<Row>, StorageError> {
        Ok(id.decode_rows(&self.read_encoded_rows(id, rows)?).collect())
    }

    /// The committer waits for the index's lock, so this only copies bytes while it has it.
    pub(super) fn read_encoded_rows(
        self,
        id: TableId,
        rows: Range<u64>,
    ) -> Result<Vec<u8>, StorageError> {
        let index = self.ledger.index.read();
        let table = index.get_table(id);
        assert!(rows.start >= table.first_row, "rows {rows:?} precede {id:?}");
        let rows = rows.start - table.first_row..rows.end - table.first_row;
        let recent_rows = table.copy_recent_rows(&rows);
        drop(index);
        let rows = rows.start..rows.end - (recent_rows.len() / id.get_row_bytes()) as u64;
        if rows.is_empty() {
            return Ok(recent_rows);
        }
        let pages = rows.start / id.get_rows_per_page()..rows.end.div_ceil(id.get_rows_per_page());
        let stored_bytes = (rows.end - rows.start) as usize * id.get_row_bytes();
        let mut encoded = Vec::with_capacity(stored_bytes + recent_rows.len());
        for page in pages.clone() {
            let Some(content) = self.ledger.page_cache.get(&(self.ledger.tiers().part, id, page))
            else {
                for (page, content) in (page..).zip(self.load_pages(id, page..pages.end)?) {
                    encoded.extend_from_slice(id.slice_rows(page, &content, &rows));
                }
                break;
            };
            encoded.extend_from_slice(id.slice_rows(page, &content, &rows));
        }
        encoded.extend_from_slice(&recent_rows);
        Ok(encoded)
    }

    fn load_pages(self, id: TableId, pages: Range<u64>) -> Result<Vec<Arc<[u8]>>, StorageError> {
        split_by_file(pages.clone())
            .try_for_each(|pages| self.check_file_access(FileId::from_page(id, pages.start)))?;
        let is_cached = pages.end - pages.start <= MAX_CACHED_READ_PAGES;
        let contents = self.ledger.files.read_pages(id, pages.clone())?;
        let accept_page = |(page, content): (u64, Option<bytes::Bytes>)| {
            let content = content.ok_or_else(|| self.ledger.report_damaged_page(id, page))?;
            let content = Arc::<[u8]>::from(&content[..]);
            if is_cached {
                self.ledger
                    .page_cache
                    .insert((self.ledger.tiers().part, id, page), content.clone());
            }
            Ok(content)
        };
        pages.zip(contents).map(accept_page).collect()
    }
}
