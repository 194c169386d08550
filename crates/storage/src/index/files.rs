//! The table files: checksummed pages of rows.

use std::collections::BTreeSet;
use std::iter::successors;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use nuvale_types::encoding::encode;
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::{IndexState, PageRun, TableId, UnsplitTable};
use crate::StorageError;
use crate::disk::PagedFile;
use crate::file::{self, AlignedBuffer, PAGE_BYTES, compute_checksum};
use crate::file_id::{FileId, INDEX_DIRECTORY, get_file_pages, split_by_file};
use crate::log::{LogId, SegmentDirectory};
use crate::tiers::Tiers;

/// In the trailer of each page. A page of another version is rebuilt from the log.
const PAGE_VERSION: u32 = 1;
/// A page ends with the format version and a checksum.
pub(super) const PAGE_CONTENT_BYTES: usize = PAGE_BYTES - 8;
/// Short enough not to delay a log append that queues behind the write in the device.
pub(super) const MAX_WRITE_PAGES: usize = 64;
/// A start checks this many of each table's newest files, so that it takes equally long at any age.
/// The loss of an older one is damage, which reads and the scrubber find.
const CHECKED_FILE_COUNT: usize = 64;

pub(crate) struct IndexFiles {
    pub directory: PathBuf,
    /// One for each table. Most hold no page.
    pub unsplit_tables: Vec<UnsplitTable>,
    log_id: LogId,
    tiers: Arc<Tiers>,
    /// Held during a write or a sync, so that a sync misses no write that precedes it.
    unsynced_files: Mutex<BTreeSet<FileId>>,
}

/// Where `pages`, which are of one file, are within that file.
fn get_byte_range(pages: &Range<u64>) -> Range<u64> {
    let get_offset = |page| (page - get_file_pages(pages.start).start) * PAGE_BYTES as u64;
    get_offset(pages.start)..get_offset(pages.end)
}

impl IndexFiles {
    pub fn open(log: &SegmentDirectory) -> Result<Self, StorageError> {
        let (directory, tiers) = (log.tiers.get_path(INDEX_DIRECTORY), log.tiers.clone());
        file::create_directory(&directory)?;
        let unsplit_tables = TableId::iter_all().map(|id| UnsplitTable::open(id, tiers.clone()));
        let (unsplit_tables, log_id) = (unsplit_tables.collect::<Result<_, _>>()?, log.log_id);
        Ok(Self { directory, unsplit_tables, log_id, tiers, unsynced_files: Mutex::default() })
    }

    pub fn get_unsplit_table(&self, id: TableId) -> &UnsplitTable {
        &self.unsplit_tables[id.get_index()]
    }

    /// Whether either tier has the newest of the first `page_count` pages.
    fn has_newest_pages(&self, id: TableId, page_count: u64) -> Result<bool, StorageError> {
        let find_pages_before = |end: u64| Some(get_file_pages(end.checked_sub(1)?).start..end);
        let parts = successors(find_pages_before(page_count), |it| find_pages_before(it.start));
        for pages in parts.take(CHECKED_FILE_COUNT) {
            let file = FileId::from_page(id, pages.start);
            let is_stored = pages.end <= self.get_unsplit_table(id).get_page_count()
                || self.tiers.find_archive(file).is_some()
                || self.tiers.find_local_bytes(file)? >= Some(get_byte_range(&pages).end);
            if !is_stored {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Removes the local pages that were written after `state`. Returns false if one of the newest
    /// pages of `state` is in neither tier.
    pub fn truncate_to(&self, state: &IndexState) -> Result<bool, StorageError> {
        for id in TableId::iter_all() {
            if !self.has_newest_pages(id, state.get_page_count(id))? {
                return Ok(false);
            }
        }
        for id in TableId::iter_all() {
            self.get_unsplit_table(id).truncate_to(state.get_page_count(id))?;
            for Range { start, .. } in split_by_file(state.get_page_count(id)..u64::MAX) {
                let file = FileId::from_page(id, start);
                match get_byte_range(&(start..start)).start {
                    _ if self.tiers.find_local_bytes(file)?.is_none() => break,
                    0 => file::remove_file(&self.tiers.get_path(file))?,
                    length => self.tiers.open_local(file, OFlags::RDWR)?.truncate(length)?,
                }
            }
        }
        Ok(true)
    }

    pub fn remove_local_tables(&self) -> Result<(), StorageError> {
        self.unsplit_tables.iter().try_for_each(|table| table.truncate_to(0))?;
        let files = self.tiers.list_local(INDEX_DIRECTORY)?;
        files.iter().rev().try_for_each(|file| file::remove_file(&self.tiers.get_path(file)))
    }

    /// Makes the table of entry ends a hole that is as long as `state` says.
    pub fn clear_entry_ends(&self, state: &IndexState) -> Result<(), StorageError> {
        let id = TableId::EntryEnds;
        self.get_unsplit_table(id).fill_with_zeros(state.get_page_count(id))
    }

    /// Skips an evicted file: the archive has all its pages, and a partial file would hide them.
    fn change_file(
        &self,
        file: FileId,
        change: impl FnOnce(PagedFile) -> Result<(), StorageError>,
    ) -> Result<(), StorageError> {
        let mut unsynced_files = self.unsynced_files.lock();
        let is_archived = self.tiers.find_archive(file).is_some();
        let flags = if is_archived { OFlags::RDWR } else { OFlags::RDWR | OFlags::CREATE };
        match self.tiers.open_local(file, flags) {
            Err(error) if error.is_not_found() && is_archived => Ok(()),
            local => {
                let local = local?;
                unsynced_files.insert(file);
                change(local)
            }
        }
    }

    /// The checksum covers the page's address too, so that a misplaced page is invalid.
    fn compute_trailer(&self, id: TableId, page: u64, content: &[u8]) -> [u8; 8] {
        let fields = (self.log_id, id.get_index() as u32, page, compute_checksum(content));
        let checksum = compute_checksum(&encode(&fields));
        (u64::from(PAGE_VERSION) | u64::from(checksum) << 32).to_le_bytes()
    }

    pub fn write_run(&self, run: &PageRun) -> Result<(), StorageError> {
        let first_pages = (run.first_page..).step_by(MAX_WRITE_PAGES);
        first_pages
            .zip(run.pages.chunks(MAX_WRITE_PAGES))
            .try_for_each(|(first_page, pages)| self.write_pages(run.table_id, first_page, pages))
    }

    pub fn write_pages(
        &self,
        id: TableId,
        first_page: u64,
        contents: &[Arc<[u8]>],
    ) -> Result<(), StorageError> {
        for pages in split_by_file(first_page..first_page + contents.len() as u64) {
            let (file, bytes) = (FileId::from_page(id, pages.start), get_byte_range(&pages));
            let mut buffer = AlignedBuffer::from_zeros((bytes.end - bytes.start) as usize);
            for (page, target) in pages.clone().zip(buffer.chunks_mut(PAGE_BYTES)) {
                let rows = &contents[(page - first_page) as usize];
                let (content, trailer) = target.split_at_mut(PAGE_CONTENT_BYTES);
                content[..rows.len()].copy_from_slice(rows);
                trailer.copy_from_slice(&self.compute_trailer(id, page, content));
            }
            let unsplit = self.get_unsplit_table(id).access_page(pages.start, |file, offset| {
                file.write_pages(offset, &buffer).and_then(|()| file.sync())
            });
            unsplit.unwrap_or_else(|| {
                self.change_file(file, |it| it.write_pages(bytes.start, &buffer))
            })?;
        }
        Ok(())
    }

    /// Returns each page with its trailer, or `None` for a damaged one.
    pub fn read_pages(
        &self,
        id: TableId,
        pages: Range<u64>,
    ) -> Result<Vec<Option<Bytes>>, StorageError> {
        let mut checked_pages = Vec::new();
        for pages in split_by_file(pages) {
            let (file, range) = (FileId::from_page(id, pages.start), get_byte_range(&pages));
            let length = (range.end - range.start) as usize;
            let bytes = (self.get_unsplit_table(id))
                .access_page(pages.start, |file, offset| file.read(offset, length))
                .unwrap_or_else(|| self.tiers.read(file, range.start, length))?;
            let mut chunks = bytes.chunks_exact(PAGE_BYTES);
            checked_pages.extend(pages.map(|page| {
                let chunk = chunks.next()?;
                let (content, trailer) = chunk.split_at(PAGE_CONTENT_BYTES);
                let is_valid = trailer == self.compute_trailer(id, page, content)
                    || (id == TableId::EntryEnds && chunk == [0; PAGE_BYTES]);
                is_valid.then(|| bytes.slice_ref(chunk))
            }));
        }
        Ok(checked_pages)
    }

    pub fn get_path(&self, id: TableId, page: u64) -> PathBuf {
        self.tiers.get_path(FileId::from_page(id, page))
    }

    /// Makes every written page durable.
    pub fn sync(&self) -> Result<(), StorageError> {
        let mut unsynced_files = self.unsynced_files.lock();
        for file in unsynced_files.iter() {
            match self.tiers.open_local(*file, OFlags::RDWR) {
                Err(_) if self.tiers.is_evicted(*file) => {}
                local => local?.sync()?,
            }
        }
        file::sync_directory(&self.directory)?;
        unsynced_files.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::LedgerId;

    use super::*;
    use crate::StorageOptions;
    use crate::layout::LogPart;

    /// A dangling symbolic link simulates a file system without free inodes.
    #[test]
    fn a_file_whose_creation_has_failed_needs_no_sync() {
        let (root, options) = (tempfile::tempdir().unwrap(), StorageOptions::default());
        let (segments, _) =
            SegmentDirectory::open(root.path(), LogPart::First, LedgerId::ZERO, &options).unwrap();
        let files = IndexFiles::open(&segments).unwrap();
        std::os::unix::fs::symlink("absent/table", files.get_path(TableId::Blocks, 0)).unwrap();
        files.write_pages(TableId::Blocks, 0, &[Arc::from([1])]).unwrap_err();
        files.sync().unwrap();
    }
}
