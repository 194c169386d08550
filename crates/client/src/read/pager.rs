//! Reads ranges of indexes page by page, with no gap or repeat when it changes nodes.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::page_limit::PageCountLimit;
use super::prefetch::{Prefetch, read_timed_page};
use super::query::{PageRequest, Query};
use crate::{Client, Error};

/// After an error or a cancellation, the next call continues at the same index.
pub(super) struct Pager<Q: Query> {
    pub client: Client,
    query: Q,
    /// What remains to be read, ascending.
    ranges: VecDeque<Range<u64>>,
    /// The index after the last item that was returned.
    next_index: u64,
    page_limit: PageCountLimit,
    /// Present if the pager reads ahead of its caller.
    prefetch: Option<Prefetch<Q>>,
}

impl<Q: Query> Pager<Q> {
    pub fn new(client: Client, query: Q) -> Self {
        let (ranges, next_index, page_limit, prefetch) = Default::default();
        Self { client, query, ranges, next_index, page_limit, prefetch }
    }

    /// From now on, a changed `max_count` does not apply to the pages that are requested already.
    pub fn enable_prefetch(&mut self) {
        self.prefetch = Some(Prefetch::default());
    }

    /// Each range yields at least one page, which has no item if the range is empty.
    pub fn push_ranges(&mut self, ranges: impl IntoIterator<Item = Range<u64>>) {
        self.ranges.extend(ranges);
    }

    /// Removes the ranges, and cancels the requests for their pages.
    pub fn take_ranges(&mut self) -> VecDeque<Range<u64>> {
        self.prefetch.iter_mut().for_each(Prefetch::cancel_requests);
        std::mem::take(&mut self.ranges)
    }

    pub fn has_ranges(&self) -> bool {
        !self.ranges.is_empty()
    }

    pub fn count_remaining_items(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    /// Makes the next page start with the last `item_count` items of the previous one.
    pub fn rewind_items(&mut self, item_count: u64) {
        let mut ranges = self.take_ranges();
        let continuation = ranges.pop_front_if(|range| range.start == self.next_index);
        let end = continuation.map_or(self.next_index, |range| range.end);
        self.next_index -= item_count;
        ranges.push_front(self.next_index..end);
        self.ranges = ranges;
    }

    /// Returns `None` after the last page. Requests shorter pages once the link has been too slow for one.
    pub async fn next_page(&mut self, max_count: u64) -> Result<Option<Q::Page>, Error> {
        loop {
            match self.try_next_page(max_count).await {
                Err(error)
                    if self.count_remaining_items() > 0
                        && self.page_limit.handle_error(&self.client, &error) => {}
                result => return result,
            }
        }
    }

    /// Like [`Pager::next_page`], for a caller that divides the link among several pagers itself.
    pub async fn try_next_page(&mut self, max_count: u64) -> Result<Option<Q::Page>, Error> {
        let Some(request) = self.build_request(max_count) else { return Ok(None) };
        self.start_prefetch(max_count);
        let (page, duration) = match &mut self.prefetch {
            Some(prefetch) => prefetch.take_page().await,
            None => read_timed_page(&self.client, &self.query, request).await,
        };
        let page = page?;
        self.record_page(&page, duration);
        self.start_prefetch(max_count);
        Ok(Some(page))
    }

    fn build_request(&self, max_count: u64) -> Option<PageRequest> {
        let &Range { start, end } = self.ranges.front()?;
        let max_count = max_count.min(end - start).min(self.page_limit.max_count);
        Some(PageRequest { start, max_count, range_end: end })
    }

    fn start_prefetch(&mut self, max_count: u64) {
        if let Some(request) = self.build_request(max_count)
            && let Some(prefetch) = &mut self.prefetch
        {
            prefetch.start_requests(&self.client, &self.query, request);
        }
    }

    fn record_page(&mut self, page: &Q::Page, duration: Duration) {
        let item_count = Q::iter_item_costs(page).len() as u64;
        self.page_limit.record_page(Q::iter_item_costs(page), duration);
        let range = &mut self.ranges[0];
        range.start += item_count;
        range.end = range.end.min(self.query.find_end(page).unwrap_or(u64::MAX));
        self.next_index = range.start;
        if item_count == 0 || range.is_empty() {
            self.ranges.pop_front();
            self.prefetch.iter_mut().for_each(Prefetch::cancel_requests);
        }
    }
}
