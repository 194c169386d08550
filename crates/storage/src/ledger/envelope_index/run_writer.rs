//! Writes a run in one pass, in memory that does not grow with it.

use std::ops::Range;
use std::path::Path;

use nuvale_types::Digest;

use super::page::{RunHeader, TreePageBuilder};
use super::posting::Posting;
use super::run::Run;
use crate::StorageError;
use crate::ledger::run_file::{RunFileWriter, RunVersion};

pub(super) struct RunWriter {
    file: RunFileWriter,
    first_position: u64,
    header: RunHeader,
    /// The open page of each height.
    builders: Vec<TreePageBuilder>,
}

impl RunWriter {
    pub fn create(
        directory: &Path,
        positions: Range<u64>,
        root: Digest,
    ) -> Result<Self, StorageError> {
        Ok(Self {
            first_position: positions.start,
            file: RunFileWriter::create(RunVersion::FullTerms, directory, positions)?,
            header: RunHeader { root, posting_count: 0, key_count: 0, page_count: 0 },
            builders: vec![TreePageBuilder::new(0)],
        })
    }

    /// Postings must increase.
    pub fn push_posting(&mut self, posting: Posting) -> Result<(), StorageError> {
        if self.builders[0].is_full() {
            self.close_tree_page(0)?;
        }
        self.builders[0].push_posting(posting, self.first_position);
        self.header.posting_count += 1;
        Ok(())
    }

    /// Writes the open page of `height`, and adds it to its parent.
    fn close_tree_page(&mut self, height: usize) -> Result<(), StorageError> {
        let (first, page) = (self.builders[height].first, self.file.next_page);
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
        self.file.push_page(&builder.into_content())
    }

    /// The run is durable when this returns.
    pub fn finish(mut self) -> Result<Run, StorageError> {
        let mut height = 0;
        while height + 1 < self.builders.len() {
            self.close_tree_page(height)?;
            height += 1;
        }
        if self.header.posting_count > 0 {
            self.write_tree_page(height)?;
        }
        self.header.page_count = self.file.next_page;
        Ok(Run::new(self.file.finish(&self.header)?, self.header))
    }
}
