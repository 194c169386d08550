//! The table files: checksummed pages of rows.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use nuvale_types::encoding::encode;
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::{IndexState, PageRun, TableId};
use crate::disk::PagedFile;
use crate::file::{self, AlignedBuffer, PAGE_BYTES, compute_checksum};
use crate::file_id::{FileId, INDEX_DIRECTORY, get_file_pages, split_by_file};
use crate::log::{LogId, SegmentDirectory};
use crate::tiers::Tiers;
use crate::{STORAGE_VERSION, StorageError};

/// A page ends with the format version and a checksum.
pub(super) const PAGE_CONTENT_BYTES: usize = PAGE_BYTES - 8;
/// Short enough not to delay a log append that queues behind the write in the device.
const MAX_WRITE_PAGES: usize = 64;

pub(crate) struct IndexFiles {
    pub directory: PathBuf,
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
        let files = Self { directory, log_id: log.log_id, tiers, unsynced_files: Mutex::default() };
        TableId::iter_all().try_for_each(|id| files.split_first_file(id))?;
        Ok(files)
    }

    /// Converts a table that is stored as one file. Each step moves the end of that file, so the
    /// conversion needs little free space and continues after a crash.
    fn split_first_file(&self, id: TableId) -> Result<(), StorageError> {
        let first = FileId::from_page(id, 0);
        let page_count = self.tiers.find_local_bytes(first).unwrap_or(0) / PAGE_BYTES as u64;
        for pages in split_by_file(0..page_count).skip(1).collect::<Vec<_>>().into_iter().rev() {
            let source = self.tiers.open_local(first, OFlags::RDWR)?;
            let offset = pages.start * PAGE_BYTES as u64;
            let bytes = source.read(offset, get_byte_range(&pages).end as usize)?;
            file::write_atomically(&self.get_path(id, pages.start), &bytes)?;
            source.truncate(offset)?;
            source.sync()?;
        }
        Ok(())
    }

    /// Removes the local pages that were written after `state`. Returns false if a page of `state`
    /// is in neither tier.
    pub fn truncate_to(&self, state: &IndexState) -> Result<bool, StorageError> {
        let is_stored = |id, pages: Range<u64>| {
            let file = FileId::from_page(id, pages.start);
            self.tiers.find_archive(file).is_some()
                || self.tiers.find_local_bytes(file) >= Some(get_byte_range(&pages).end)
        };
        let is_complete =
            |id| split_by_file(0..state.get_page_count(id)).all(|pages| is_stored(id, pages));
        if !TableId::iter_all().all(is_complete) {
            return Ok(false);
        }
        for file in self.tiers.list_local(INDEX_DIRECTORY)? {
            let FileId::Table { id, first_page } = file else { continue };
            let kept_pages = first_page..state.get_page_count(id);
            if kept_pages.end >= get_file_pages(first_page).end {
                continue;
            }
            match kept_pages.is_empty() {
                true => file::remove_file(&self.tiers.get_path(file))?,
                false => (self.tiers.open_local(file, OFlags::RDWR)?)
                    .truncate(get_byte_range(&kept_pages).end)?,
            }
        }
        Ok(true)
    }

    /// Makes the files of entry ends holes that are as long as `state` says.
    pub fn clear_entry_ends(&self, state: &IndexState) -> Result<(), StorageError> {
        split_by_file(0..state.get_page_count(TableId::EntryEnds)).try_for_each(|pages| {
            self.change_file(FileId::from_page(TableId::EntryEnds, pages.start), |file| {
                file.truncate(0)?;
                file.truncate(get_byte_range(&pages).end)
            })
        })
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
                unsynced_files.insert(file);
                change(local?)
            }
        }
    }

    /// The checksum covers the page's address too, so that a misplaced page is invalid.
    fn compute_trailer(&self, id: TableId, page: u64, content: &[u8]) -> [u8; 8] {
        let fields = (self.log_id, id.get_index() as u32, page, compute_checksum(content));
        let checksum = compute_checksum(&encode(&fields));
        (u64::from(STORAGE_VERSION) | u64::from(checksum) << 32).to_le_bytes()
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
            for (page, target) in pages.zip(buffer.chunks_mut(PAGE_BYTES)) {
                let rows = &contents[(page - first_page) as usize];
                let (content, trailer) = target.split_at_mut(PAGE_CONTENT_BYTES);
                content[..rows.len()].copy_from_slice(rows);
                trailer.copy_from_slice(&self.compute_trailer(id, page, content));
            }
            self.change_file(file, |file| file.write_pages(bytes.start, &buffer))?;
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
            let bytes = self.tiers.read(file, range.start, (range.end - range.start) as usize)?;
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
