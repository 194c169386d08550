//! Reads the receipts of one stream, page by page.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use nuvale_flow::get_queue_cost;
use nuvale_types::{MemberId, Receipt, StreamKey};

use super::page_limit::PageCountLimit;
use super::stream::CertificateChoice;
use crate::{Client, CommittedEntry, Error, TimeRange};

/// A search of a stream that takes this long may be waiting for an unreachable archive.
const SLOW_SEARCH_DURATION: Duration = Duration::from_millis(500);

impl Client {
    /// Reads the receipts of `stream` up to its head as of the first page. A member reads its own
    /// streams, and an auditor all.
    pub fn list_receipts(
        &self,
        stream: StreamKey,
        from_sequence: u64,
        times: TimeRange,
    ) -> ReceiptReader {
        ReceiptReader {
            client: self.clone(),
            stream,
            sequences: VecDeque::from_iter(Some(from_sequence..u64::MAX)),
            unresolved: Some(Selection::Times(times)),
            has_time_bound: times.is_bounded(),
            page_limit: PageCountLimit::default(),
        }
    }

    /// Returns a reader for each stream of `member_id`. Together they read one prefix of the ledger.
    pub async fn list_member_receipts(
        &self,
        member_id: MemberId,
        times: TimeRange,
    ) -> Result<Vec<ReceiptReader>, Error> {
        // In this order, the list has every stream that starts within the range.
        let positions = self.find_positions(times).await?;
        let build_reader = |stream_id| ReceiptReader {
            unresolved: Some(Selection::Positions(positions.clone())),
            ..self.list_receipts(StreamKey { member_id, stream_id }, 0, times)
        };
        Ok(self.list_streams(member_id).await?.into_iter().map(build_reader).collect())
    }
}

#[derive(Clone)]
enum Selection {
    Times(TimeRange),
    Positions(Vec<Range<u64>>),
}

pub struct ReceiptReader {
    client: Client,
    stream: StreamKey,
    /// What remains to be read. It is one range while `unresolved` is set.
    sequences: VecDeque<Range<u64>>,
    unresolved: Option<Selection>,
    has_time_bound: bool,
    page_limit: PageCountLimit,
}

impl ReceiptReader {
    /// Returns up to `max_count` receipts, and none after the last. After an error or a cancellation,
    /// the next call continues at the same entry.
    pub async fn next_page(&mut self, max_count: u64) -> Result<Vec<Receipt>, Error> {
        loop {
            let (count, start_time) = (max_count.min(self.page_limit.max_count), Instant::now());
            match self.read_entries(count, CertificateChoice::Earliest).await {
                Ok(entries) => {
                    let costs = entries.iter().map(|entry| get_queue_cost(&entry.payload));
                    self.page_limit.record_page(costs, start_time.elapsed());
                    return Ok(entries.iter().map(CommittedEntry::build_receipt).collect());
                }
                Err(error)
                    if self.unresolved.is_none()
                        && self.page_limit.handle_error(&self.client, &error) => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub(crate) async fn read_entries(
        &mut self,
        max_count: u64,
        choice: CertificateChoice,
    ) -> Result<Vec<CommittedEntry>, Error> {
        if let Some(selection) = self.unresolved.clone() {
            (self.sequences, self.unresolved) = (self.find_sequences(selection).await?, None);
        }
        while let Some(range) = self.sequences.front_mut().filter(|_| max_count > 0) {
            if range.start < range.end {
                let count = max_count.min(range.end - range.start);
                let entries = self
                    .client
                    .find_expected_entries(self.stream, range.start, count, count, choice)
                    .await?;
                range.start += entries.len() as u64;
                if !entries.is_empty() {
                    return Ok(entries);
                }
            }
            self.sequences.pop_front();
        }
        Ok(Vec::new())
    }

    /// Makes the next page start with the last `entry_count` entries of the previous one.
    pub(crate) fn rewind_entries(&mut self, entry_count: usize) {
        self.sequences[0].start -= entry_count as u64;
    }

    /// Known after the first page.
    pub(crate) fn count_remaining_entries(&self) -> u64 {
        self.sequences.iter().map(|range| range.end - range.start).sum()
    }

    async fn find_sequences(&self, selection: Selection) -> Result<VecDeque<Range<u64>>, Error> {
        let positions = match selection {
            Selection::Times(times) if !times.is_bounded() => {
                match self.client.find_stream_length(self.stream).await {
                    // C7: the stream's last entry may be the former member's.
                    Err(Error::Refused { .. }) if self.client.get_visible_start().0 > 0 => {
                        self.client.find_positions(times).await?
                    }
                    length => {
                        let start = self.sequences[0].start;
                        let end = length?.max(start);
                        let start = self.find_sequence(start..end, 0).await?;
                        return Ok(VecDeque::from_iter(Some(start..end)));
                    }
                }
            }
            Selection::Times(times) => self.client.find_positions(times).await?,
            Selection::Positions(positions) => positions,
        };
        if positions.iter().all(Range::is_empty) {
            return self.client.check_member(self.stream.member_id).await.map(|()| VecDeque::new());
        }
        let end_position = positions.last().map_or(0, |range| range.end);
        let mut remaining = self.sequences[0].start..self.find_sequence_end(end_position).await?;
        let mut sequences = VecDeque::new();
        for range in positions {
            let start = self.find_sequence(remaining.clone(), range.start).await?;
            remaining.start = self.find_sequence(start..remaining.end, range.end).await?;
            sequences.push_back(start..remaining.start);
        }
        Ok(sequences)
    }

    /// A length of the stream that includes all readable entries below `end_position`.
    async fn find_sequence_end(&self, end_position: u64) -> Result<u64, Error> {
        let (client, stream) = (&self.client, self.stream);
        let search = Box::pin(client.find_stream_length(stream));
        let member_start = client.cluster().get_epochs().get_member_start(stream.member_id).0;
        if member_start == 0 {
            return search.await;
        }
        // C7: the nodes state no head to a member with a reused ID, so its search may need the archive.
        match self.await_search_or_count(search, end_position).await {
            // They refuse the search of a stream that only the former member has used.
            Err(error @ Error::Refused { .. }) => {
                let count_entries = |size| Box::pin(client.count_stream_entries(stream, size));
                let former_count = count_entries(member_start).await?;
                if count_entries(end_position).await? <= former_count { Ok(0) } else { Err(error) }
            }
            result => result,
        }
    }

    /// The first of `sequences` whose entry is readable and at or above `position`, or their end.
    async fn find_sequence(&self, sequences: Range<u64>, position: u64) -> Result<u64, Error> {
        let visible_start = self.client.get_visible_start().0;
        let position = position.max(visible_start);
        let search = self.search_sequence(sequences.clone(), position);
        let length = match self.await_search_or_count(search, position).await {
            // C7: the search has probed an entry of the former member.
            Err(Error::Refused { .. }) if visible_start > 0 => {
                Box::pin(self.client.count_stream_entries(self.stream, position)).await?
            }
            result => result?,
        };
        Ok(length.min(sequences.end).max(sequences.start))
    }

    /// The result of `search`. If that is slow, and the reader has a time bound, it may instead be the
    /// number of the stream's entries below `position`, as the nodes state it.
    async fn await_search_or_count(
        &self,
        search: impl Future<Output = Result<u64, Error>>,
        position: u64,
    ) -> Result<u64, Error> {
        let ask_nodes = async {
            tokio::time::sleep(SLOW_SEARCH_DURATION.min(self.client.0.options.timeout / 4)).await;
            Box::pin(self.client.count_stream_entries(self.stream, position)).await
        };
        tokio::select! {
            result = search => result,
            // The same nodes decide the positions of a time range, so this needs no further trust.
            Ok(length) = ask_nodes, if self.has_time_bound => Ok(length),
        }
    }

    /// Like [`Self::find_sequence`], from proved entries alone.
    async fn search_sequence(
        &self,
        mut sequences: Range<u64>,
        position: u64,
    ) -> Result<u64, Error> {
        // Most ranges end after the stream's last entry, so that is the first probe.
        let mut first_probe = sequences.end.checked_sub(1);
        while !sequences.is_empty() && position > 0 {
            let probe = first_probe.take().unwrap_or(sequences.start.midpoint(sequences.end));
            let entries =
                self.client.find_entries(self.stream, probe, 1, CertificateChoice::Newest).await?;
            match entries.first().is_some_and(|entry| entry.position.0 < position) {
                true => sequences.start = probe + 1,
                false => sequences.end = probe,
            }
        }
        Ok(sequences.start)
    }
}
