//! The part of an append-only table that is in memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::{decode, encode_into};
use smallvec::SmallVec;

use super::TableId;
use super::files::PAGE_CONTENT_BYTES;

/// How many pages of a table stay in memory after they are written.
const CACHED_PAGE_COUNT: u64 = 256;

/// Consecutive full pages of one table, without their trailers.
pub(crate) struct PageRun {
    pub table_id: TableId,
    pub first_page: u64,
    pub pages: Vec<Arc<[u8]>>,
}

/// What a snapshot holds of a table. Only full pages go to its file, so no page is ever rewritten.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct TableState {
    pub full_page_count: u64,
    partial_page: Vec<u8>,
}

impl TableState {
    pub fn from_zero_rows(id: TableId, row_count: u64) -> Self {
        let partial_row_count = (row_count % id.get_rows_per_page()) as usize;
        Self {
            full_page_count: row_count / id.get_rows_per_page(),
            partial_page: vec![0; partial_row_count * id.get_row_bytes()],
        }
    }
}

pub(crate) struct Table {
    id: TableId,
    /// The number of the row at the start of page 0.
    pub first_row: u64,
    pub state: TableState,
    pub written_page_count: u64,
    /// The last full pages, which include all that are not yet written.
    recent_pages: VecDeque<Arc<[u8]>>,
}

impl TableId {
    pub fn get_rows_per_page(self) -> u64 {
        (PAGE_CONTENT_BYTES / self.get_row_bytes()) as u64
    }

    /// Returns the encodings of those of `rows` that lie in `content`, the start of page number `page`.
    pub fn slice_rows<'page>(
        self,
        page: u64,
        content: &'page [u8],
        rows: &Range<u64>,
    ) -> &'page [u8] {
        let (first_row, row_bytes) = (page * self.get_rows_per_page(), self.get_row_bytes());
        let row_count = (content.len().min(PAGE_CONTENT_BYTES) / row_bytes) as u64;
        let get_offset =
            |row: u64| row.saturating_sub(first_row).min(row_count) as usize * row_bytes;
        &content[get_offset(rows.start)..get_offset(rows.end)]
    }

    pub fn decode_rows<Row: BorshDeserialize>(self, encoded: &[u8]) -> impl Iterator<Item = Row> {
        encoded
            .chunks_exact(self.get_row_bytes())
            .map(|row| decode(row).expect("every byte string of the row's length is a row"))
    }
}

impl Table {
    pub fn new(id: TableId, state: TableState, first_row: u64) -> Self {
        Self {
            id,
            first_row,
            written_page_count: state.full_page_count,
            state,
            recent_pages: VecDeque::new(),
        }
    }

    /// With the rows below `first_row`.
    pub fn get_row_count(&self) -> u64 {
        let partial_row_count = self.state.partial_page.len() / self.id.get_row_bytes();
        self.first_row
            + self.state.full_page_count * self.id.get_rows_per_page()
            + partial_row_count as u64
    }

    pub fn push(&mut self, row: &impl BorshSerialize) {
        let page = &mut self.state.partial_page;
        encode_into(page, row);
        debug_assert!(page.len().is_multiple_of(self.id.get_row_bytes()));
        if page.len() + self.id.get_row_bytes() > PAGE_CONTENT_BYTES {
            self.recent_pages.push_back(Arc::from(&page[..]));
            self.state.full_page_count += 1;
            page.clear();
        }
    }

    fn get_first_recent_page(&self) -> u64 {
        self.state.full_page_count - self.recent_pages.len() as u64
    }

    /// Returns the encoded suffix of `rows`, which count from `first_row`, that is in memory.
    pub fn copy_recent_rows(&self, rows: &Range<u64>) -> Vec<u8> {
        assert!(
            self.first_row + rows.end <= self.get_row_count(),
            "rows {rows:?} exceed {:?}",
            self.id
        );
        let (rows_per_page, first_page) =
            (self.id.get_rows_per_page(), self.get_first_recent_page());
        let pages = first_page.max(rows.start / rows_per_page)..rows.end.div_ceil(rows_per_page);
        let get_content = |page: u64| match self.recent_pages.get((page - first_page) as usize) {
            Some(content) => &content[..],
            None => &self.state.partial_page,
        };
        let slices = pages.map(|page| self.id.slice_rows(page, get_content(page), rows));
        SmallVec::<[_; 4]>::from_iter(slices).concat()
    }

    pub fn get_unwritten_page_count(&self) -> u64 {
        self.state.full_page_count - self.written_page_count
    }

    pub fn get_unwritten_pages(&self) -> PageRun {
        let start = (self.written_page_count - self.get_first_recent_page()) as usize;
        let pages = self.recent_pages.range(start..).cloned().collect();
        PageRun { table_id: self.id, first_page: self.written_page_count, pages }
    }

    pub fn mark_written(&mut self, page_count: usize) {
        self.written_page_count += page_count as u64;
        let cached_page_count = self.written_page_count - self.get_first_recent_page();
        self.recent_pages.drain(..cached_page_count.saturating_sub(CACHED_PAGE_COUNT) as usize);
    }
}
