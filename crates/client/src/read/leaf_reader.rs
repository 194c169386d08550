//! Reads by position: one page, a range, or the leaves of a time range.

use nuvale_types::{Position, VerifiedCertificate};

use super::leaf_query::{LeafQuery, LedgerEnd, Page};
use super::pager::Pager;
use super::position_search::PositionSearch;
use super::query::PageRequest;
use super::times::TimeRange;
use crate::{Client, Error};

impl Client {
    /// Reads up to `count` leaves from a prefix that extends the highest checkpoint and has at least
    /// `min_size` leaves. The page is shorter at about 2 MiB, or where the ledger ends according to a quorum.
    ///
    /// If a leaf arrives as a hash, `max_faulty` further nodes are asked for its content. If the
    /// highest checkpoint has the whole range, the page is proved against that checkpoint, which
    /// needs no signature check. A `count` of 0 fetches a node's newest certificate.
    pub async fn read(&self, from: Position, count: u64, min_size: u64) -> Result<Page, Error> {
        let end = if count > 0 { LedgerEnd::Quorum } else { LedgerEnd::AnyNode };
        self.read_page(&LeafQuery { min_size, end }, PageRequest::new(from.0, count)).await
    }

    /// Reads up to `count` leaves, and at most to the end of the prefix of the first page.
    pub fn read_range(&self, from: Position, count: u64, min_size: u64) -> Reader {
        Reader::new(self, from, count, LeafQuery { min_size, end: LedgerEnd::Quorum })
    }

    /// Reads `count` leaves, and waits for those that are not committed yet.
    pub fn follow(&self, from: Position, count: u64, min_size: u64) -> Reader {
        Reader::new(self, from, count, LeafQuery { min_size, end: LedgerEnd::Follow })
    }
}

/// Reads a range page by page, with no gap or repeat when it changes nodes. It fetches up to 8
/// pages ahead of its caller.
pub struct Reader {
    pager: Pager<LeafQuery>,
    query: LeafQuery,
    /// With the number of leaves that it may still find.
    search: Option<(PositionSearch, u64)>,
    first_certificate: Option<VerifiedCertificate>,
}

impl Reader {
    fn new(client: &Client, from: Position, count: u64, query: LeafQuery) -> Self {
        let mut pager = Pager::new(client.clone(), query);
        pager.enable_prefetch();
        pager.push_ranges(Some(from.0..from.0.saturating_add(count)));
        Self { pager, query, search: None, first_certificate: None }
    }

    /// Skips the leaves whose blocks have a time outside `times`. They do not count toward `count`, and
    /// no node can omit others. [`TimeRange::has_ended`] tells whether the result is complete. A reader
    /// that follows ends when it is.
    #[must_use]
    pub fn restrict_to_times(mut self, times: TimeRange) -> Self {
        let remaining_count = self.count_remaining_leaves();
        if times.is_bounded() && remaining_count > 0 {
            let start = self.pager.take_ranges()[0].start;
            let is_following = self.query.end == LedgerEnd::Follow;
            self.search = Some((PositionSearch { times, start, is_following }, remaining_count));
        }
        self
    }

    /// Known after the first page.
    pub fn count_remaining_leaves(&self) -> u64 {
        self.pager.count_remaining_items()
    }

    /// Queues the next positions of the time range.
    async fn continue_search(
        &mut self,
        (search, mut remaining_count): (PositionSearch, u64),
    ) -> Result<(), Error> {
        let client = &self.pager.client;
        if self.query.min_size > client.get_highest_checkpoint().size {
            client.read(Position(0), 0, self.query.min_size).await?;
        }
        let (ranges, later_search) = search.find_ranges(client).await?;
        for range in ranges {
            let count = (range.end - range.start).min(remaining_count);
            self.pager.push_ranges((count > 0).then_some(range.start..range.start + count));
            remaining_count -= count;
        }
        self.search = later_search.filter(|_| remaining_count > 0).zip(Some(remaining_count));
        Ok(())
    }

    /// Returns `None` after the last page. The first page has no leaves if the range is empty.
    /// After an error or a cancellation, the next call continues at the same position.
    pub async fn next_page(&mut self) -> Result<Option<Page>, Error> {
        while let Some(search) = self.search.filter(|_| !self.pager.has_ranges()) {
            Box::pin(self.continue_search(search)).await?;
        }
        if self.first_certificate.is_none() && !self.pager.has_ranges() {
            self.pager.push_ranges(Some(0..0));
        }
        let Some(page) = self.pager.next_page(u64::MAX).await? else { return Ok(None) };
        self.first_certificate.get_or_insert_with(|| page.certificate.clone());
        Ok(Some(page))
    }

    /// The certificate of the first page. Unless following, it commits every leaf of the range.
    pub fn first_certificate(&self) -> Option<&VerifiedCertificate> {
        self.first_certificate.as_ref()
    }
}
