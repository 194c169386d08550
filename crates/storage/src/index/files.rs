//! The table files: checksummed pages of rows.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use nuvale_types::encoding::encode;
use rustix::fs::OFlags;

use super::{IndexState, PageRun, TableId};
use crate::disk::PagedFile;
use crate::file::{self, AlignedBuffer, PAGE_BYTES, compute_checksum};
use crate::log::{LogId, SegmentDirectory};
use crate::{STORAGE_VERSION, StorageError};

/// A page ends with the format version and a checksum.
pub(super) const PAGE_CONTENT_BYTES: usize = PAGE_BYTES - 8;
/// Short enough not to delay a log append that queues behind the write in the device.
const MAX_WRITE_PAGES: usize = 64;

pub(crate) struct IndexFiles {
    pub directory: PathBuf,
    log_id: LogId,
    files: Vec<PagedFile>,
}

impl IndexFiles {
    pub fn open(data_directory: &Path, log: &SegmentDirectory) -> Result<Self, StorageError> {
        let directory = data_directory.join("index");
        file::create_directory(&directory)?;
        let open_file = |id: TableId| {
            let path = directory.join(id.get_file_name());
            PagedFile::open(path, OFlags::RDWR | OFlags::CREATE, &log.disk)
        };
        let files = TableId::iter_all().map(open_file).collect::<Result<_, _>>()?;
        Ok(Self { directory, log_id: log.log_id, files })
    }

    /// Removes the pages that were written after `state`. Returns false if a file is too short.
    pub fn truncate_to(&self, state: &IndexState) -> Result<bool, StorageError> {
        for (file, table) in self.files.iter().zip(&state.tables) {
            let length = table.full_page_count * PAGE_BYTES as u64;
            if file.get_length()? < length {
                return Ok(false);
            }
            file.truncate(length)?;
        }
        Ok(true)
    }

    /// Makes the file of entry ends a hole that is as long as `state` says.
    pub fn clear_entry_ends(&self, state: &IndexState) -> Result<(), StorageError> {
        let index = TableId::EntryEnds.get_index();
        self.files[index].truncate(0)?;
        self.files[index].truncate(state.tables[index].full_page_count * PAGE_BYTES as u64)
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
        pages: &[Arc<[u8]>],
    ) -> Result<(), StorageError> {
        let mut buffer = AlignedBuffer::from_zeros(pages.len() * PAGE_BYTES);
        for ((page, rows), target) in (first_page..).zip(pages).zip(buffer.chunks_mut(PAGE_BYTES)) {
            let (content, trailer) = target.split_at_mut(PAGE_CONTENT_BYTES);
            content[..rows.len()].copy_from_slice(rows);
            trailer.copy_from_slice(&self.compute_trailer(id, page, content));
        }
        self.files[id.get_index()].write_pages(first_page * PAGE_BYTES as u64, &buffer)
    }

    /// Returns the content of each page, or `None` for a damaged one.
    pub fn read_pages(
        &self,
        id: TableId,
        pages: Range<u64>,
    ) -> Result<Vec<Option<Bytes>>, StorageError> {
        let length = (pages.end - pages.start) as usize * PAGE_BYTES;
        let bytes = self.files[id.get_index()].read(pages.start * PAGE_BYTES as u64, length)?;
        let mut chunks = bytes.chunks_exact(PAGE_BYTES);
        let check_page = |page| {
            let chunk = chunks.next()?;
            let (content, trailer) = chunk.split_at(PAGE_CONTENT_BYTES);
            let is_valid = trailer == self.compute_trailer(id, page, content)
                || (id == TableId::EntryEnds && chunk == [0; PAGE_BYTES]);
            is_valid.then(|| bytes.slice_ref(content))
        };
        Ok(pages.map(check_page).collect())
    }

    pub fn get_path(&self, id: TableId) -> &Path {
        &self.files[id.get_index()].path
    }

    pub fn sync(&self, id: TableId) -> Result<(), StorageError> {
        self.files[id.get_index()].sync()
    }
}
