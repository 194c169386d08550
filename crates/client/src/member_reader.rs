//! Reads one member's entries in the order of their positions, and none of the other members'.

use std::collections::VecDeque;

use futures::{StreamExt, TryStreamExt, stream};
use nuvale_types::{Entry, MemberId, Position};

use crate::read_stream::CertificateChoice;
use crate::{Client, Error, ReceiptReader, TimeRange};

/// The streams share this many buffered entries...
const TOTAL_PAGE_ENTRIES: usize = 8192;
/// ...and each reads at least this many at once.
const MIN_PAGE_ENTRIES: usize = 32;
const MAX_CONCURRENT_STREAMS: usize = 16;

impl Client {
    /// Merges the streams of `member_id`. A member reads its own entries, and an auditor anyone's.
    pub async fn read_member(
        &self,
        member_id: MemberId,
        times: TimeRange,
    ) -> Result<MemberReader, Error> {
        let readers = self.list_member_receipts(member_id, times).await?;
        let streams = readers.into_iter().map(|reader| (reader, VecDeque::new()));
        Ok(MemberReader { streams: streams.collect() })
    }
}

pub struct MemberReader {
    /// Each stream, with the entries that are read and not returned yet.
    streams: Vec<(ReceiptReader, VecDeque<(Position, Entry)>)>,
}

impl MemberReader {
    /// Returns no entries after the last. After an error, the next call continues at the same entry.
    pub async fn next_page(&mut self) -> Result<Vec<(Position, Entry)>, Error> {
        let count = (TOTAL_PAGE_ENTRIES / self.streams.len().max(1)).max(MIN_PAGE_ENTRIES);
        let low_streams = self.streams.iter_mut().filter(|(_, buffer)| buffer.len() < count / 2);
        let refills = Vec::from_iter(low_streams.map(|(reader, buffer)| async move {
            let entries = reader.read_entries(count as u64, CertificateChoice::Newest).await?;
            buffer.extend(entries.iter().map(|entry| (entry.position, entry.build_entry())));
            Ok::<_, Error>(())
        }));
        stream::iter(refills).buffer_unordered(MAX_CONCURRENT_STREAMS).try_collect::<()>().await?;
        self.streams.retain(|(_, buffer)| !buffer.is_empty());

        // A stream's unread entries may precede anything above its last buffered one.
        let unfinished = self.streams.iter().filter(|(it, _)| it.count_remaining_entries() > 0);
        let limit = unfinished.filter_map(|(_, buffer)| Some(buffer.back()?.0)).min();
        let mut page = Vec::new();
        for (_, buffer) in &mut self.streams {
            let end = buffer.partition_point(|it| limit.is_none_or(|limit| it.0 <= limit));
            page.extend(buffer.drain(..end));
        }
        page.sort_by_key(|(position, _)| *position);
        Ok(page)
    }

    /// Known after the first page.
    pub fn count_remaining_entries(&self) -> u64 {
        let streams = self.streams.iter();
        streams.map(|(reader, buffer)| reader.count_remaining_entries() + buffer.len() as u64).sum()
    }
}
