//! Reads the receipts of one stream, page by page.

use std::collections::VecDeque;
use std::ops::Range;

use nuvale_types::{Receipt, StreamKey};

use crate::read_stream::CertificateChoice;
use crate::{Client, Error, TimeRange};

impl Client {
    /// Reads the receipts of `stream` up to its head. A member reads its own streams, and an auditor all.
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
            unresolved_times: times.is_bounded().then_some(times),
        }
    }
}

pub struct ReceiptReader {
    client: Client,
    stream: StreamKey,
    /// What remains to be read. It is one range while `unresolved_times` is set.
    sequences: VecDeque<Range<u64>>,
    unresolved_times: Option<TimeRange>,
}

impl ReceiptReader {
    /// Returns up to `max_count` receipts, and none after the last. After an error or a cancellation,
    /// the next call continues at the same entry.
    pub async fn next_page(&mut self, max_count: u64) -> Result<Vec<Receipt>, Error> {
        if let Some(times) = self.unresolved_times {
            (self.sequences, self.unresolved_times) = (self.find_sequences(times).await?, None);
        }
        while let Some(range) = self.sequences.front_mut().filter(|_| max_count > 0) {
            if range.start < range.end {
                let count = max_count.min(range.end - range.start);
                let receipts = self.client.read_stream(self.stream, range.start, count).await?;
                range.start += receipts.len() as u64;
                if !receipts.is_empty() {
                    return Ok(receipts);
                }
            }
            self.sequences.pop_front();
        }
        Ok(Vec::new())
    }

    async fn find_sequences(&self, times: TimeRange) -> Result<VecDeque<Range<u64>>, Error> {
        let (positions, _) = self.client.find_positions(times).await?;
        let mut remaining =
            self.sequences[0].start..self.client.get_next_sequence(self.stream).await?;
        let mut sequences = VecDeque::new();
        for range in positions {
            let start = self.find_sequence(remaining.clone(), range.start).await?;
            remaining.start = self.find_sequence(start..remaining.end, range.end).await?;
            sequences.push_back(start..remaining.start);
        }
        Ok(sequences)
    }

    /// The first of `sequences` whose entry is at or above `position`, or their end.
    async fn find_sequence(&self, mut sequences: Range<u64>, position: u64) -> Result<u64, Error> {
        while !sequences.is_empty() {
            let middle = sequences.start.midpoint(sequences.end);
            let entries =
                self.client.find_entries(self.stream, middle, 1, CertificateChoice::Newest).await?;
            match entries.first().is_some_and(|entry| entry.position.0 < position) {
                true => sequences.start = middle + 1,
                false => sequences.end = middle,
            }
        }
        Ok(sequences.start)
    }
}
