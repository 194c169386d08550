//! Merges adjacent runs of similar length, so that their number grows with the logarithm of the ledger.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use super::page;
use super::posting::Posting;
use super::run::Run;
use super::run_writer::RunWriter;
use crate::StorageError;
use crate::file::PAGE_BYTES;

/// A posting is written once more each time that its run becomes this many times longer.
const MERGED_RUN_COUNT: usize = 8;
/// Shorter runs count as equally long.
const MIN_POSTING_COUNT: u64 = 1 << 12;
/// A run of this many postings, about 1 GB, is final. That bounds the disk space of a merge, and the part of
/// the log that the repair of one run reads.
pub(super) const FINAL_POSTING_COUNT: u64 = 1 << 27;
const READ_PAGE_COUNT: u64 = 32;

/// The indexes of the runs to merge next, given the posting counts of adjacent runs. A *tier* reaches to the
/// last run that is within a factor of 4 of the longest remaining one, so no short run stays between long ones.
pub(super) fn select_merged_runs(posting_counts: &[u64]) -> Option<Range<usize>> {
    let mut start = 0;
    while let Some(longest) = posting_counts[start..].iter().max() {
        let is_in_tier = |count: &u64| 4 * MIN_POSTING_COUNT.max(*count) > *longest;
        let end = 1 + posting_counts.iter().rposition(is_in_tier).expect("the longest is in it");
        if end - start >= MERGED_RUN_COUNT {
            return Some(start..start + MERGED_RUN_COUNT);
        }
        start = end;
    }
    None
}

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
            let bytes = self.run.read_pages(start..self.unread_pages.start)?;
            let decode_page =
                |content| page::iter_postings(self.run.version, content, self.run.positions.start);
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
        let positions = first.positions.start..last.positions.end;
        let key_count = runs.iter().map(|run| run.header.key_count).sum();
        let writer = RunWriter::create(directory, positions.clone(), last.header.root, key_count)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_run_count_and_the_rewrites_stay_logarithmic() {
        let patterns: [fn(u64) -> u64; 3] =
            [|_| 1 << 19, |index| index % 2 * 500_000, |index| (index * 7919 % 1000).pow(2)];
        for get_count in patterns {
            let (mut counts, mut rewritten_count, mut max_run_count) = (Vec::new(), 0, 0);
            for index in 0..4096 {
                counts.push(get_count(index));
                while let Some(indexes) = select_merged_runs(&counts) {
                    let sum: u64 = counts[indexes.clone()].iter().sum();
                    counts.splice(indexes, [sum]);
                    rewritten_count += sum;
                }
                max_run_count = max_run_count.max(counts.len());
            }
            assert!(max_run_count <= 42, "{max_run_count}");
            assert!(rewritten_count <= 7 * counts.iter().sum::<u64>(), "{rewritten_count}");
        }
    }
}
