//! A run of the key index: a header, pages of records in the order of their terms, and pages with the first 64 bits
//! of each record page's first term. Those *fences* stay in memory, so a search reads one page.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{Digest, MemberId};

use super::retention::Retention;
use crate::StorageError;
use crate::file::PAGE_BYTES;
use crate::ledger::pacer::Interruption;
use crate::ledger::run_file::{
    BACKGROUND_PAGE_COUNT, CONTENT_BYTES, RunFile, RunFileWriter, RunVersion, StoredRun,
};

/// A term, and a position of 48 bits.
const RECORD_BYTES: usize = 22;
const RECORDS_PER_PAGE: u64 = (CONTENT_BYTES / RECORD_BYTES) as u64;
const FENCES_PER_PAGE: usize = CONTENT_BYTES / size_of::<u64>();

/// A random secret of the node, which all of its runs share.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Seed([u128; 2]);

impl Seed {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    /// For each member, this is a permutation of the digests, so a term is as unique as its digest. Without the
    /// seed, a member can neither choose its keys' buckets in the filter, nor name a key of another member.
    pub fn compute_term(&self, member_id: MemberId, digest: &KeyDigest) -> u128 {
        let offset = (self.0[0] | 1).wrapping_mul(member_id.0.into());
        u128::from_le_bytes(digest.0).wrapping_add(offset).wrapping_mul(self.0[1] | 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Record {
    pub term: u128,
    pub position: u64,
}

impl Record {
    fn decode(bytes: &[u8; RECORD_BYTES]) -> Self {
        let term = u128::from_le_bytes(*bytes.first_chunk().expect("a record has a term"));
        let last_bytes = *bytes.last_chunk().expect("a record has over 8 bytes");
        Self { term, position: u64::from_le_bytes(last_bytes) >> 16 }
    }
}

fn get_fence(term: u128) -> u64 {
    (term >> u64::BITS) as u64
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct RunHeader {
    pub seed: Seed,
    pub root: Digest,
    pub record_count: u64,
    /// As far as the root's leaves determine it. The last run's is restored at a start.
    pub retention: Retention,
}

pub(super) struct Run {
    pub file: RunFile,
    pub header: RunHeader,
    fences: Vec<u64>,
}

impl StoredRun for Run {
    fn get_file(&self) -> &RunFile {
        &self.file
    }

    fn count_pages(&self) -> u64 {
        (1 + self.fences.len() + self.fences.len().div_ceil(FENCES_PER_PAGE)) as u64
    }

    fn get_root(&self) -> Digest {
        self.header.root
    }
}

impl Run {
    /// Returns `None` unless `path` is a run with an intact header and intact fences.
    pub fn open(path: &Path) -> Result<Option<Self>, StorageError> {
        let Some((file, header)) = RunFile::open::<RunHeader>(RunVersion::Keys, path)? else {
            return Ok(None);
        };
        let fence_count = header.record_count.div_ceil(RECORDS_PER_PAGE) as usize;
        let pages = 1 + fence_count..1 + fence_count + fence_count.div_ceil(FENCES_PER_PAGE);
        let bytes = match file.read_pages(pages.start as u64..pages.end as u64) {
            Err(StorageError::DamagedIndex { .. }) => return Ok(None),
            bytes => bytes?,
        };
        let stored = bytes.chunks(PAGE_BYTES).flat_map(|it| &it.as_chunks().0[..FENCES_PER_PAGE]);
        let mut fences = Vec::with_capacity(fence_count);
        fences.extend(stored.take(fence_count).copied().map(u64::from_le_bytes));
        Ok(Some(Self { file, header, fences }))
    }

    /// The pages that may have one of `terms`.
    fn select_pages(&self, terms: &RangeInclusive<u128>) -> Range<u64> {
        let start = self.fences.partition_point(|fence| *fence < get_fence(*terms.start()));
        let end = self.fences.partition_point(|fence| *fence <= get_fence(*terms.end()));
        start.max(1) as u64..1 + end as u64
    }

    fn slice_records<'page>(&self, page: u64, content: &'page [u8]) -> &'page [[u8; RECORD_BYTES]] {
        let count = RECORDS_PER_PAGE.min(self.header.record_count - (page - 1) * RECORDS_PER_PAGE);
        &content.as_chunks().0[..count as usize]
    }

    pub fn find_position(
        &self,
        term: u128,
        may_read_disk: &(dyn Fn() -> bool + Sync),
    ) -> Result<Option<u64>, StorageError> {
        for page in self.select_pages(&(term..=term)).rev() {
            may_read_disk().then_some(()).ok_or(StorageError::Interrupted)?;
            let content = self.file.read_pages(page..page + 1)?;
            let records = self.slice_records(page, &content);
            if let Ok(index) = records.binary_search_by_key(&term, |it| Record::decode(it).term) {
                return Ok(Some(Record::decode(&records[index]).position));
            }
        }
        Ok(None)
    }
}

pub(super) struct RunWriter {
    file: RunFileWriter,
    header: RunHeader,
    fences: Vec<u64>,
    content: Vec<u8>,
}

impl RunWriter {
    /// The record count of `header` is ignored.
    pub fn create(
        directory: &Path,
        positions: Range<u64>,
        header: RunHeader,
    ) -> Result<Self, StorageError> {
        let file = RunFileWriter::create(RunVersion::Keys, directory, positions)?;
        let header = RunHeader { record_count: 0, ..header };
        Ok(Self { file, header, fences: Vec::new(), content: Vec::with_capacity(PAGE_BYTES) })
    }

    /// Terms must increase.
    pub fn push_record(&mut self, Record { term, position }: Record) -> Result<(), StorageError> {
        if self.content.is_empty() {
            self.fences.push(get_fence(term));
        }
        self.content.extend_from_slice(&term.to_le_bytes());
        self.content.extend_from_slice(&position.to_le_bytes()[..6]);
        self.header.record_count += 1;
        if self.content.len() + RECORD_BYTES > CONTENT_BYTES {
            self.file.push_page(&self.content)?;
            self.content.clear();
        }
        Ok(())
    }

    /// The run is durable when this returns.
    pub fn finish(self) -> Result<Run, StorageError> {
        let Self { mut file, header, mut fences, content } = self;
        if !content.is_empty() {
            file.push_page(&content)?;
        }
        for fences in fences.chunks(FENCES_PER_PAGE) {
            file.push_page(&Vec::from_iter(fences.iter().flat_map(|it| it.to_le_bytes())))?;
        }
        fences.shrink_to_fit();
        Ok(Run { file: file.finish(&header)?, header, fences })
    }
}

/// Is called with the length of each read.
pub(super) type RateLimit<'limit> = &'limit mut dyn FnMut(usize) -> Result<(), Interruption>;

struct RunScanner<'run> {
    run: &'run Run,
    terms: RangeInclusive<u128>,
    unread_pages: Range<u64>,
    /// Those that were read and not returned, in descending order.
    records: Vec<Record>,
}

impl RunScanner<'_> {
    fn read_record(&mut self, limit_rate: RateLimit) -> Result<Option<Record>, Interruption> {
        while self.records.is_empty() && !self.unread_pages.is_empty() {
            let Range { start, end } = self.unread_pages;
            self.unread_pages.start = end.min(start + BACKGROUND_PAGE_COUNT);
            let bytes = self.run.file.read_pages(start..self.unread_pages.start)?;
            for (page, content) in (start..).zip(bytes.chunks(PAGE_BYTES)) {
                let records = self.run.slice_records(page, content).iter().map(Record::decode);
                self.records.extend(records.filter(|record| self.terms.contains(&record.term)));
            }
            self.records.reverse();
            limit_rate(bytes.len())?;
        }
        Ok(self.records.pop())
    }
}

/// Calls `accept` with the last record in `runs` of each of `terms`, in ascending order.
pub(super) fn visit_records(
    runs: &[Arc<Run>],
    terms: RangeInclusive<u128>,
    limit_rate: RateLimit,
    mut accept: impl FnMut(Record) -> Result<(), StorageError>,
) -> Result<(), Interruption> {
    let (mut scanners, mut heads) = (Vec::new(), BinaryHeap::new());
    let build_head = |Record { term, position }, index| (Reverse(term), position, index);
    for (index, run) in runs.iter().enumerate() {
        let (unread_pages, terms) = (run.select_pages(&terms), terms.clone());
        let scanner = scanners.push_mut(RunScanner { run, terms, unread_pages, records: vec![] });
        heads.extend(scanner.read_record(limit_rate)?.map(|record| build_head(record, index)));
    }
    let mut last_term = None;
    while let Some(mut head) = heads.peek_mut() {
        let (Reverse(term), position, index) = *head;
        if last_term.replace(term) != Some(term) {
            accept(Record { term, position })?;
        }
        match scanners[index].read_record(limit_rate)? {
            Some(record) => *head = build_head(record, index),
            None => drop(PeekMut::pop(head)),
        }
    }
    Ok(())
}
