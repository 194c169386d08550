//! Reads one member's entries in the order of their positions, and none of the other members'.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use nuvale_types::{Entry, MemberId, Position, StreamId};
use tokio::time::Instant;

use super::entry_query::CertificateChoice;
use super::position_search::PositionSearch;
use super::receipt_reader::StreamPager;
use super::sequence_search::SequenceSearch;
use super::times::TimeRange;
use crate::{Client, Error};

/// The streams share this many buffered entries...
const TOTAL_PAGE_ENTRIES: usize = 8192;
/// ...and each reads at least this many at once.
const MIN_PAGE_ENTRIES: usize = 32;
/// The streams with unread entries also share this many payload bytes per page...
const TOTAL_PAGE_BYTES: usize = 32 << 20;
/// ...and each gets room for several entries. With one, the merge would take a round trip per entry.
const MIN_PAGE_BYTES: usize = 256 << 10;
const MAX_CONCURRENT_STREAMS: usize = 16;
/// Each search of a follower asks a quorum about every stream.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(100);

impl Client {
    /// Merges the streams of `member_id`. A member reads its own entries, and an auditor anyone's.
    pub async fn read_member(
        &self,
        member_id: MemberId,
        times: TimeRange,
    ) -> Result<MemberReader, Error> {
        self.search_member(member_id, PositionSearch { times, start: 0, is_following: false }).await
    }

    pub(super) async fn search_member(
        &self,
        member_id: MemberId,
        search: PositionSearch,
    ) -> Result<MemberReader, Error> {
        self.check_member(member_id).await?;
        let mut reader = MemberReader {
            client: self.clone(),
            member_id,
            search: None,
            next_search_time: Instant::now(),
            end_sequences: HashMap::new(),
            streams: Vec::new(),
            max_concurrent_streams: MAX_CONCURRENT_STREAMS,
            has_short_pages: false,
        };
        reader.continue_search(search).await?;
        Ok(reader)
    }
}

pub struct MemberReader {
    client: Client,
    member_id: MemberId,
    /// For the positions after those of `streams`.
    search: Option<PositionSearch>,
    next_search_time: Instant,
    /// Where the next search of each stream starts.
    end_sequences: HashMap<StreamId, u64>,
    streams: Vec<BufferedStream>,
    max_concurrent_streams: usize,
    /// Whether pages are limited to [`MIN_PAGE_BYTES`], because a longer one has timed out alone.
    has_short_pages: bool,
}

struct BufferedStream {
    reader: StreamPager,
    /// The entries that are read and not returned yet.
    buffer: VecDeque<(Position, Entry)>,
    /// Estimated from the last page.
    average_payload_bytes: usize,
}

impl BufferedStream {
    fn needs_refill(&self, max_count: usize, max_bytes: usize) -> bool {
        self.buffer.len() < max_count / 2 && self.count_buffered_bytes() <= max_bytes / 2
    }

    fn count_buffered_bytes(&self) -> usize {
        self.buffer.iter().map(|(_, entry)| entry.payload.len()).sum()
    }

    /// Adds up to `max_count` entries with up to `max_bytes` of payloads, or one longer entry. Cancel safe.
    /// If `is_growth_limited`, the next page has at most twice as many entries.
    async fn refill_buffer(
        &mut self,
        max_count: usize,
        max_bytes: usize,
        is_growth_limited: bool,
    ) -> Result<(), Error> {
        let count = (max_bytes / self.average_payload_bytes).clamp(1, max_count);
        self.reader.finish_search().await?;
        let mut entries = Vec::new();
        while entries.is_empty()
            && let Some(page) = self.reader.pager.try_next_page(count as u64).await?
        {
            entries = page;
        }
        let mut page_bytes: usize = entries.iter().map(|entry| entry.payload.len()).sum();
        let min_average = if is_growth_limited { self.average_payload_bytes / 2 } else { 0 };
        self.average_payload_bytes = (page_bytes / entries.len().max(1)).max(min_average).max(1);
        if page_bytes > max_bytes {
            while page_bytes > max_bytes && entries.len() > 1 {
                page_bytes -= entries.pop().map_or(0, |entry| entry.payload.len());
                self.reader.pager.rewind_items(1);
            }
            // Each payload would keep the whole response in memory.
            entries.iter_mut().for_each(|entry| entry.payload = entry.payload.to_vec().into());
        }
        self.buffer.extend(entries.iter().map(|entry| (entry.position, entry.build_entry())));
        Ok(())
    }
}

impl MemberReader {
    /// Returns no entries after the last. After an error, the next call continues at the same entry.
    pub async fn next_page(&mut self) -> Result<Vec<(Position, Entry)>, Error> {
        loop {
            self.refill_buffers().await?;
            for BufferedStream { reader, .. } in
                self.streams.extract_if(.., |it| it.buffer.is_empty())
            {
                self.end_sequences.insert(reader.stream.stream_id, reader.end_sequence);
            }
            let Some(search) = self.search.filter(|_| self.streams.is_empty()) else { break };
            self.continue_search(search).await?;
        }

        // A stream's unread entries may precede anything above its last buffered one.
        let unfinished = self.streams.iter().filter(|it| !it.reader.is_finished());
        let limit = unfinished.filter_map(|it| Some(it.buffer.back()?.0)).min();
        let mut page = Vec::new();
        for BufferedStream { buffer, .. } in &mut self.streams {
            let end = buffer.partition_point(|it| limit.is_none_or(|limit| it.0 <= limit));
            page.extend(buffer.drain(..end));
        }
        page.sort_by_key(|(position, _)| *position);
        Ok(page)
    }

    async fn continue_search(&mut self, search: PositionSearch) -> Result<(), Error> {
        if search.is_following {
            tokio::time::sleep_until(self.next_search_time).await;
            self.next_search_time = Instant::now() + MIN_SEARCH_INTERVAL;
        }
        let (client, member_id) = (&self.client, self.member_id);
        let (positions, later_search) = search.find_ranges(client).await?;
        let searches = client.list_sequence_searches(member_id, search.times, positions).await?;
        let build_stream = |mut search: SequenceSearch| {
            search.from_sequence = *self.end_sequences.get(&search.stream.stream_id).unwrap_or(&0);
            let reader = StreamPager::new(search, CertificateChoice::Newest);
            BufferedStream { reader, buffer: VecDeque::new(), average_payload_bytes: 1 }
        };
        self.streams = searches.into_iter().map(build_stream).collect();
        self.search = later_search;
        // Several streams are read concurrently already.
        if let [stream] = &mut self.streams[..] {
            stream.reader.pager.enable_prefetch();
        }
        Ok(())
    }

    /// Divides the bytes that the completely read streams do not hold among the others.
    fn compute_page_bytes(&self) -> usize {
        let (finished, unfinished): (Vec<_>, Vec<_>) =
            (self.streams.iter()).partition(|it| !it.buffer.is_empty() && it.reader.is_finished());
        let held_bytes = finished.iter().map(|it| it.count_buffered_bytes()).sum();
        (TOTAL_PAGE_BYTES.saturating_sub(held_bytes) / unfinished.len().max(1)).max(MIN_PAGE_BYTES)
    }

    /// Concurrent pages share the client's link, so all can time out although each would arrive alone.
    /// The reader then continues with one at a time, and after another timeout with short pages.
    async fn refill_buffers(&mut self) -> Result<(), Error> {
        let stream_count = self.streams.len().max(1);
        let max_count = (TOTAL_PAGE_ENTRIES / stream_count).max(MIN_PAGE_ENTRIES);
        let state = &self.client.0;
        // A short page is sized by the previous one, so it can time out too.
        let mut has_reset_sizes = false;
        loop {
            let max_bytes =
                if self.has_short_pages { MIN_PAGE_BYTES } else { self.compute_page_bytes() };
            let low_streams =
                self.streams.iter_mut().filter(|it| it.needs_refill(max_count, max_bytes));
            let refills = Vec::from_iter(
                low_streams.map(|it| it.refill_buffer(max_count, max_bytes, self.has_short_pages)),
            );
            let concurrency = refills.len().clamp(1, self.max_concurrent_streams);
            let result = stream::iter(refills).buffer_unordered(concurrency).try_collect().await;
            match result {
                Err(Error::Timeout { .. })
                    if (concurrency > 1 || !has_reset_sizes)
                        && state.connections.has_received_within(state.options.timeout / 2) =>
                {
                    self.max_concurrent_streams = 1;
                    if concurrency == 1 {
                        (self.has_short_pages, has_reset_sizes) = (true, true);
                        // The entries' sizes are unknown, so each stream starts with one.
                        self.streams
                            .iter_mut()
                            .for_each(|it| it.average_payload_bytes = MIN_PAGE_BYTES);
                    }
                    state.connections.discard_read_channels();
                }
                result => return result,
            }
        }
    }

    /// Known after the first page.
    pub fn count_remaining_entries(&self) -> u64 {
        let streams = self.streams.iter();
        streams.map(|it| it.reader.pager.count_remaining_items() + it.buffer.len() as u64).sum()
    }
}
