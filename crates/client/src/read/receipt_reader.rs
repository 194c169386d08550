//! Reads the receipts of one stream, page by page.

use std::ops::Range;

use nuvale_types::{MemberId, Receipt, StreamKey};

use super::entry_query::{CertificateChoice, EntryQuery};
use super::pager::Pager;
use super::sequence_search::SequenceSearch;
use super::times::TimeRange;
use crate::{Client, CommittedEntry, Error};

impl Client {
    /// Reads the receipts of `stream` up to its head as of the first page. A member reads its own
    /// streams, and an auditor all.
    pub fn list_receipts(
        &self,
        stream: StreamKey,
        from_sequence: u64,
        times: TimeRange,
    ) -> ReceiptReader {
        let search = SequenceSearch {
            client: self.clone(),
            stream,
            from_sequence,
            max_count: None,
            times,
            positions: None,
        };
        ReceiptReader(StreamPager::new(search, CertificateChoice::Earliest))
    }

    /// Returns a reader for each stream of `member_id`. Together they read one prefix of the ledger.
    pub async fn list_member_receipts(
        &self,
        member_id: MemberId,
        times: TimeRange,
    ) -> Result<Vec<ReceiptReader>, Error> {
        let positions = self.find_positions(times).await?;
        let searches = self.list_sequence_searches(member_id, times, positions).await?;
        let pagers =
            searches.into_iter().map(|it| StreamPager::new(it, CertificateChoice::Earliest));
        Ok(pagers.map(ReceiptReader).collect())
    }

    /// `positions` are those of `times`, and are found first, so the list has every stream with an entry there.
    pub(super) async fn list_sequence_searches(
        &self,
        member_id: MemberId,
        times: TimeRange,
        positions: Vec<Range<u64>>,
    ) -> Result<Vec<SequenceSearch>, Error> {
        let build_search = |stream_id| SequenceSearch {
            client: self.clone(),
            stream: StreamKey { member_id, stream_id },
            from_sequence: 0,
            max_count: None,
            times,
            positions: Some(positions.clone()),
        };
        Ok(self.list_streams(member_id).await?.into_iter().map(build_search).collect())
    }
}

/// A pager that searches for its ranges before its first page.
pub(super) struct StreamPager {
    pub pager: Pager<EntryQuery>,
    pub stream: StreamKey,
    /// The sequence number after the ranges, once the search has finished.
    pub end_sequence: u64,
    search: Option<SequenceSearch>,
}

impl StreamPager {
    pub fn new(search: SequenceSearch, choice: CertificateChoice) -> Self {
        let query = EntryQuery { stream: search.stream, choice, is_range_committed: true };
        let (stream, end_sequence) = (search.stream, search.from_sequence);
        Self {
            pager: Pager::new(search.client.clone(), query),
            stream,
            end_sequence,
            search: Some(search),
        }
    }

    /// Cancel safe.
    pub async fn finish_search(&mut self) -> Result<(), Error> {
        if let Some(search) = &self.search {
            let ranges = Box::pin(search.find_sequences()).await?;
            self.end_sequence = ranges.last().map_or(self.end_sequence, |range| range.end);
            self.pager.push_ranges(ranges.into_iter().filter(|range| !range.is_empty()));
            self.search = None;
        }
        Ok(())
    }

    pub fn is_finished(&self) -> bool {
        self.search.is_none() && !self.pager.has_ranges()
    }
}

pub struct ReceiptReader(StreamPager);

impl ReceiptReader {
    /// Call it before the first page. If a reader of one stream has no time range, and the stream has
    /// `max_count` such receipts, it needs no quorum.
    #[must_use]
    pub fn limit_count(mut self, max_count: Option<u64>) -> Self {
        self.0.search.iter_mut().for_each(|search| search.max_count = max_count);
        self
    }

    /// Returns up to `max_count` receipts, and none after the last. After an error or a cancellation,
    /// the next call continues at the same entry.
    pub async fn next_page(&mut self, max_count: u64) -> Result<Vec<Receipt>, Error> {
        self.0.finish_search().await?;
        while max_count > 0
            && let Some(entries) = self.0.pager.next_page(max_count).await?
        {
            if !entries.is_empty() {
                return Ok(entries.iter().map(CommittedEntry::build_receipt).collect());
            }
        }
        Ok(Vec::new())
    }
}
