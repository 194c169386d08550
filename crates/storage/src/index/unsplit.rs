//! Tables that version 0.1.0 stored as one file each. An archive needs them as short files.
//!
//! Such a file is renamed to `NAME.unsplit`, and holds the table's first pages until they have moved.
//! Each step moves its end, so the split needs little free space and continues after a crash.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::RwLock;
use rustix::fs::OFlags;

use super::TableId;
use super::files::MAX_WRITE_PAGES;
use crate::StorageError;
use crate::disk::PagedFile;
use crate::error::IoContext;
use crate::file::{self, PAGE_BYTES};
use crate::file_id::{FileId, INDEX_DIRECTORY, get_file_pages};
use crate::temporary_path::TemporaryPath;
use crate::tiers::Tiers;

pub(crate) struct UnsplitTable {
    id: TableId,
    path: PathBuf,
    tiers: Arc<Tiers>,
    /// The file holds the pages below it. A read lock keeps them there.
    page_count: RwLock<u64>,
}

fn get_offset(page: u64) -> u64 {
    page * PAGE_BYTES as u64
}

impl UnsplitTable {
    pub(super) fn open(id: TableId, tiers: Arc<Tiers>) -> Result<Self, StorageError> {
        let (first, path) =
            (FileId::from_page(id, 0), tiers.get_path(format!("{INDEX_DIRECTORY}/{id}.unsplit")));
        if tiers.find_local_bytes(first)? > Some(get_offset(get_file_pages(0).end)) {
            fs::rename(tiers.get_path(first), &path).context("rename to", &path)?;
            file::sync_parent(&path)?;
        }
        let page_count =
            file::find_metadata(&path)?.map_or(0, |metadata| metadata.len() / PAGE_BYTES as u64);
        Ok(Self { id, path, tiers, page_count: page_count.into() })
    }

    pub fn get_page_count(&self) -> u64 {
        *self.page_count.read()
    }

    fn open_file(&self, path: PathBuf) -> Result<PagedFile, StorageError> {
        PagedFile::open(path, OFlags::RDWR | OFlags::CREATE, &self.tiers.disk)
    }

    /// Calls `access` with the file and the offset of `page`, if the file holds that page.
    pub(super) fn access_page<T>(
        &self,
        page: u64,
        access: impl FnOnce(PagedFile, u64) -> Result<T, StorageError>,
    ) -> Option<Result<T, StorageError>> {
        let page_count = self.page_count.read();
        (page < *page_count).then(|| access(self.open_file(self.path.clone())?, get_offset(page)))
    }

    /// Makes the first `page_count` pages of the table a hole.
    pub(super) fn fill_with_zeros(&self, page_count: u64) -> Result<(), StorageError> {
        self.resize_file(0).and_then(|()| self.resize_file(page_count))?;
        file::sync_parent(&self.path)
    }

    /// Keeps at most `page_count` pages, and none of the file that gets the table's next page.
    pub(super) fn truncate_to(&self, page_count: u64) -> Result<(), StorageError> {
        if page_count < self.get_page_count() {
            self.resize_file(page_count)?;
        }
        match get_file_pages(self.get_page_count()).start < self.get_page_count() {
            true => self.move_last_file(|_| Ok(())),
            false => Ok(()),
        }
    }

    fn resize_file(&self, page_count: u64) -> Result<(), StorageError> {
        *self.page_count.write() = page_count;
        if page_count == 0 {
            return file::remove_file(&self.path);
        }
        let file = self.open_file(self.path.clone())?;
        file.truncate(get_offset(page_count)).and_then(|()| file.sync())
    }

    /// Calls `limit_rate` with the length of each read. A page that is rebuilt meanwhile may be
    /// copied in its damaged state, and is then rebuilt again.
    pub fn move_last_file<Error: From<StorageError>>(
        &self,
        mut limit_rate: impl FnMut(usize) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let end = self.get_page_count();
        let Range { start, .. } = get_file_pages(end - 1);
        let source = self.open_file(self.path.clone())?;
        let reservation = TemporaryPath::reserve(&self.path);
        let target = self.open_file(reservation.path().into())?;
        target.truncate(0).and_then(|()| target.truncate(get_offset(end - start)))?;
        for page in (start..end).step_by(MAX_WRITE_PAGES) {
            let page_count = MAX_WRITE_PAGES.min((end - page) as usize);
            let bytes = source.read(get_offset(page), page_count * PAGE_BYTES)?;
            if bytes.iter().any(|byte| *byte != 0) {
                target.write_pages(get_offset(page - start), &bytes)?;
            }
            limit_rate(bytes.len())?;
        }
        target.sync()?;
        let path = self.tiers.get_path(FileId::from_page(self.id, start));
        fs::rename(&target.path, &path).context("rename to", &path)?;
        file::sync_parent(&path)?;
        Ok(self.resize_file(start)?)
    }
}
