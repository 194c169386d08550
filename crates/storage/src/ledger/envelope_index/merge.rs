//! Merges adjacent runs of similar length, so that their number grows with the logarithm of the ledger.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use super::posting::Posting;
use super::run::Run;
use super::run_writer::RunWriter;
use crate::StorageError;
use crate::file::PAGE_BYTES;

/// A run of this many postings, about 1 GB, is final. That bounds the disk space of a merge, and the part of
/// the log that the repair of one run reads.
pub(super) const FINAL_POSTING_COUNT: u64 = 1 << 27;
const READ_PAGE_COUNT: u64 = 32;

struct RunScanner {
    run: Arc<Run>,
    unread_pages: Range<u64>,
    postings: std::vec::IntoIter<Posting>,
}

impl RunScanner {
    fn read_posting(&mut self) -> Result<Option<Posting>, StorageError> {
        while self.postings.len() == 0 && !self.unread_pages.is_empty() {
            let Range { start, end } = self.unread_pages;
            self.unread_pages.start = end.min(start + READ_PAGE_COUNT);
            let bytes = self.run.file.read_pages(start..self.unread_pages.start)?;
            let decode_page = |content| self.run.iter_postings(content);
            self.postings =
                Vec::from_iter(bytes.chunks(PAGE_BYTES).flat_map(decode_page)).into_iter();
        }
        Ok(self.postings.next())
    }
}

/// Proceeds in steps, between which more urgent work runs.
pub(super) struct Merge {
    pub positions: Range<u64>,
    scanners: Vec<RunScanner>,
    /// The next posting of each scanner that has one, with that scanner's index.
    heads: BinaryHeap<Reverse<(Posting, usize)>>,
    writer: RunWriter,
}

impl Merge {
    /// `runs` are adjacent, and have full terms.
    pub fn start(directory: &Path, runs: &[Arc<Run>]) -> Result<Self, StorageError> {
        let (first, last) = (&runs[0], &runs[runs.len() - 1]);
        let positions = first.file.positions.start..last.file.positions.end;
        let writer = RunWriter::create(directory, positions.clone(), last.header.root)?;
        let (mut scanners, mut heads) = (Vec::new(), BinaryHeap::new());
        for (index, run) in runs.iter().cloned().enumerate() {
            let (unread_pages, postings) = (run.get_tree_pages(), Default::default());
            let scanner = scanners.push_mut(RunScanner { run, unread_pages, postings });
            heads.extend(scanner.read_posting()?.map(|posting| Reverse((posting, index))));
        }
        Ok(Self { positions, scanners, heads, writer })
    }

    /// Returns whether all postings are written.
    pub fn merge_postings(&mut self, max_count: usize) -> Result<bool, StorageError> {
        for _ in 0..max_count {
            let Some(mut head) = self.heads.peek_mut() else { break };
            let Reverse((posting, index)) = *head;
            self.writer.push_posting(posting)?;
            match self.scanners[index].read_posting()? {
                Some(next) => head.0.0 = next,
                None => drop(PeekMut::pop(head)),
            }
        }
        Ok(self.heads.is_empty())
    }

    pub fn finish(self) -> Result<Run, StorageError> {
        self.writer.finish()
    }
}
