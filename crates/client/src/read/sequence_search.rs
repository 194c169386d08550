//! Finds the sequence numbers that a list of one stream consists of.

use std::ops::Range;
use std::time::Duration;

use nuvale_types::StreamKey;

use super::entry_query::CertificateChoice;
use super::times::TimeRange;
use crate::{Client, Error};

/// A search of a stream that takes this long may be waiting for an unreachable archive.
const SLOW_SEARCH_DURATION: Duration = Duration::from_millis(500);

pub(super) struct SequenceSearch {
    pub client: Client,
    pub stream: StreamKey,
    pub from_sequence: u64,
    pub max_count: Option<u64>,
    pub times: TimeRange,
    /// Those of `times`, if several streams share them.
    pub positions: Option<Vec<Range<u64>>>,
}

impl SequenceSearch {
    /// Returns ascending ranges with up to `max_count` sequence numbers, some of which may be empty.
    pub async fn find_sequences(&self) -> Result<Vec<Range<u64>>, Error> {
        let mut ranges = self.find_unlimited_sequences().await?;
        let mut remaining_count = self.max_count.unwrap_or(u64::MAX);
        for range in &mut ranges {
            range.end = range.end.min(range.start.saturating_add(remaining_count));
            remaining_count -= range.end.saturating_sub(range.start);
        }
        Ok(ranges)
    }

    /// The stream's length. If no quorum answers soon, it may instead be the end of the first `max_count`
    /// sequence numbers, which the last of their entries proves.
    async fn find_sufficient_length(&self) -> Result<u64, Error> {
        let (client, stream) = (&self.client, self.stream);
        let prove_end = async {
            let end = self.from_sequence.checked_add(self.max_count?)?;
            tokio::time::sleep(SLOW_SEARCH_DURATION.min(client.0.options.timeout / 4)).await;
            let entries =
                client.find_entries(stream, end.checked_sub(1)?, 1, CertificateChoice::Newest);
            Box::pin(entries).await.ok()?.pop()?;
            // C7: `max_count` does not count the entries of a former member.
            (client.get_visible_start().0 == 0).then_some(end)
        };
        tokio::select! {
            result = client.find_stream_length(stream) => result,
            Some(end) = prove_end => Ok(end),
        }
    }

    async fn find_unlimited_sequences(&self) -> Result<Vec<Range<u64>>, Error> {
        let times = self.times;
        let positions = match &self.positions {
            None if !times.is_bounded() => {
                match self.find_sufficient_length().await {
                    // C7: the stream's last entry may be the former member's.
                    Err(Error::Refused { .. }) if self.client.get_visible_start().0 > 0 => {
                        self.client.find_positions(times).await?
                    }
                    length => {
                        let start = self.from_sequence;
                        let end = length?.max(start);
                        let start = self.find_sequence(start..end, 0).await?;
                        return Ok(Vec::from_iter(Some(start..end)));
                    }
                }
            }
            None => self.client.find_positions(times).await?,
            Some(positions) => positions.clone(),
        };
        if positions.iter().all(Range::is_empty) {
            return self.client.check_member(self.stream.member_id).await.map(|()| Vec::new());
        }
        let end_position = positions.last().map_or(0, |range| range.end);
        let mut remaining = self.from_sequence..self.find_sequence_end(end_position).await?;
        let mut sequences = Vec::new();
        for range in positions {
            let start = self.find_sequence(remaining.clone(), range.start).await?;
            remaining.start = self.find_sequence(start..remaining.end, range.end).await?;
            sequences.push(start..remaining.start);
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

    /// The result of `search`. If that is slow, as at an archived or lost entry, and the reader has a time bound or
    /// reads all streams, it may instead be the number of the stream's entries below `position`, as the nodes state it.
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
            // The nodes also decide the positions of a time range and a member's streams, so this needs no further trust.
            Ok(length) = ask_nodes, if self.times.is_bounded() || self.positions.is_some() => Ok(length),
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
