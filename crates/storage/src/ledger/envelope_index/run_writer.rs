//! Writes a run in one pass, in memory that does not grow with it.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use nuvale_types::Digest;
use nuvale_types::encoding::encode;

use super::page::{self, CONTENT_BYTES, RunHeader, RunVersion, TreePageBuilder};
use super::posting::Posting;
use super::run::{Run, get_run_path};
use crate::StorageError;
use crate::error::IoContext;
use crate::file::{self, PAGE_BYTES};

const VERSION: RunVersion = RunVersion::FullTerms;
const WRITE_PAGE_COUNT: usize = 64;
/// A longer sync would delay the log appends that queue behind it in the device.
const SYNC_PAGE_COUNT: u64 = 512;

/// Buffers consecutive pages.
struct PageSequence {
    next_page: u64,
    unwritten: Vec<u8>,
}

/// Dropping it before [`RunWriter::finish`] removes its file.
pub(super) struct RunWriter {
    file: File,
    temporary_path: PathBuf,
    positions: Range<u64>,
    header: RunHeader,
    filter_pages: PageSequence,
    /// The content of `filter_pages.next_page`.
    filter: Vec<u8>,
    tree_pages: PageSequence,
    /// The open page of each height.
    builders: Vec<TreePageBuilder>,
}

impl PageSequence {
    fn new(next_page: u64) -> Self {
        Self { next_page, unwritten: Vec::new() }
    }

    fn push_page(
        &mut self,
        file: &File,
        positions: &Range<u64>,
        mut content: Vec<u8>,
    ) -> std::io::Result<()> {
        content.resize(CONTENT_BYTES, 0);
        self.unwritten.extend(&content);
        self.unwritten.extend(page::compute_page_checksum(
            VERSION,
            positions,
            self.next_page,
            &content,
        ));
        self.next_page += 1;
        if self.unwritten.len() == WRITE_PAGE_COUNT * PAGE_BYTES {
            self.write_pages(file)?;
        }
        if self.next_page.is_multiple_of(SYNC_PAGE_COUNT) { file.sync_data() } else { Ok(()) }
    }

    fn write_pages(&mut self, file: &File) -> std::io::Result<()> {
        let offset = self.next_page * PAGE_BYTES as u64 - self.unwritten.len() as u64;
        file.write_all_at(&self.unwritten, offset).map(|()| self.unwritten.clear())
    }
}

impl RunWriter {
    /// The caller will push exactly `key_count` postings of keys.
    pub fn create(
        directory: &Path,
        positions: Range<u64>,
        root: Digest,
        key_count: u64,
    ) -> Result<Self, StorageError> {
        if !file::is_directory(directory)? {
            file::create_directory(directory)?;
        }
        let temporary_path = get_run_path(directory, &positions).with_extension("tmp");
        let filter_pages = page::get_filter_pages(key_count);
        Ok(Self {
            file: file::create_readable_file(&temporary_path)?,
            temporary_path,
            positions,
            header: RunHeader { root, posting_count: 0, key_count, page_count: 0 },
            filter_pages: PageSequence::new(filter_pages.start),
            filter: vec![0; CONTENT_BYTES],
            tree_pages: PageSequence::new(filter_pages.end),
            builders: vec![TreePageBuilder::new(0)],
        })
    }

    /// Postings must increase.
    pub fn push_posting(&mut self, posting: Posting) -> Result<(), StorageError> {
        if let Some(hash) = posting.term.find_key_hash() {
            self.advance_filter(page::get_filter_page(self.header.key_count, hash))?;
            page::iter_filter_bits(hash).for_each(|(index, mask)| self.filter[index] |= mask);
        }
        if self.builders[0].is_full() {
            self.close_tree_page(0)?;
        }
        self.builders[0].push_posting(posting, self.positions.start);
        self.header.posting_count += 1;
        Ok(())
    }

    fn advance_filter(&mut self, page: u64) -> Result<(), StorageError> {
        while self.filter_pages.next_page < page {
            let content = std::mem::replace(&mut self.filter, vec![0; CONTENT_BYTES]);
            let result = self.filter_pages.push_page(&self.file, &self.positions, content);
            result.context("write", &self.temporary_path)?;
        }
        Ok(())
    }

    /// Writes the open page of `height`, and adds it to its parent.
    fn close_tree_page(&mut self, height: usize) -> Result<(), StorageError> {
        let (first, page) = (self.builders[height].first, self.tree_pages.next_page);
        self.write_tree_page(height)?;
        match self.builders.get(height + 1) {
            None => self.builders.push(TreePageBuilder::new(height as u8 + 1)),
            Some(parent) if parent.is_full() => self.close_tree_page(height + 1)?,
            Some(_) => {}
        }
        self.builders[height + 1].push_child(first, page);
        Ok(())
    }

    fn write_tree_page(&mut self, height: usize) -> Result<(), StorageError> {
        let builder =
            std::mem::replace(&mut self.builders[height], TreePageBuilder::new(height as u8));
        let result = self.tree_pages.push_page(&self.file, &self.positions, builder.into_content());
        result.context("write", &self.temporary_path)
    }

    /// The run is durable when this returns.
    pub fn finish(mut self) -> Result<Run, StorageError> {
        self.advance_filter(page::get_filter_pages(self.header.key_count).end)?;
        let mut height = 0;
        while height + 1 < self.builders.len() {
            self.close_tree_page(height)?;
            height += 1;
        }
        if self.header.posting_count > 0 {
            self.write_tree_page(height)?;
        }
        self.header.page_count = self.tree_pages.next_page;
        let (file, mut header_page) = (&self.file, PageSequence::new(0));
        let sequences = [&mut self.filter_pages, &mut self.tree_pages];
        (header_page.push_page(file, &self.positions, encode(&self.header)))
            .and_then(|()| {
                sequences
                    .into_iter()
                    .chain([&mut header_page])
                    .try_for_each(|it| it.write_pages(file))
            })
            .and_then(|()| file.sync_data())
            .context("write", &self.temporary_path)?;
        let path = self.temporary_path.with_extension("run");
        fs::rename(&self.temporary_path, &path).context("rename", &self.temporary_path)?;
        file::sync_parent(&path)?;
        Ok(Run::new(VERSION, path, self.positions.clone(), self.header.clone()))
    }
}

impl Drop for RunWriter {
    fn drop(&mut self) {
        fs::remove_file(&self.temporary_path).ok();
    }
}
