//! Selects entries by the times of the blocks that appended them.
//!
//! No proof shows that a time range has no further entry. Honest nodes give equal answers, so the
//! client accepts the one that `max_faulty + 1` nodes give.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use nuvale_api::proto;
use nuvale_flow::limits::CATCH_UP_WAIT;
use nuvale_types::limits::MAX_READ_LEAVES;
use nuvale_types::{BlockTime, Position, Receipt, StreamKey};

use crate::client::Node;
use crate::{Client, Error, NodeError};

/// A read waits for a range that ends this soon, which has ended by another machine's clock.
const MAX_END_WAIT: Duration = Duration::from_secs(5);
/// A request for block times has positions within `MAX_READ_LEAVES` of each other, or else this many,
/// each of which may cost the node a search.
const MAX_SPARSE_POSITIONS: usize = 512;

/// An absent bound leaves that side open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeRange {
    /// Inclusive.
    pub since: Option<SystemTime>,
    /// Exclusive.
    pub until: Option<SystemTime>,
}

impl TimeRange {
    /// Whether `until` is at most 5 s ahead of this machine's clock. A read of such a range that starts
    /// now returns every entry that the range will ever have, or fails. A read of any other range
    /// returns the entries so far.
    pub fn has_ended(&self) -> bool {
        self.get_remaining_duration() <= MAX_END_WAIT
    }

    /// `Duration::MAX` without `until`.
    pub(crate) fn get_remaining_duration(&self) -> Duration {
        let measure = |until: SystemTime| until.duration_since(SystemTime::now());
        self.until.map_or(Duration::MAX, |until| measure(until).unwrap_or_default())
    }

    pub(crate) fn is_bounded(&self) -> bool {
        self.since.is_some() || self.until.is_some()
    }
}

/// The first timestamp that is not before `time`.
pub(super) fn convert_to_timestamp_ms(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    elapsed.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

/// The request is about exactly `size` leaves.
pub(super) fn require_size(size: u64) -> Option<proto::Freshness> {
    Some(proto::Freshness {
        known_size: 0,
        min_size: size,
        wait_ms: CATCH_UP_WAIT.as_millis() as u32,
    })
}

impl Client {
    /// Returns the ascending ranges of the positions within `times`, which every later read of this
    /// client includes. It searches at least the largest ledger of a quorum, so that no node can omit
    /// the newest entries.
    pub(crate) async fn find_positions(&self, times: TimeRange) -> Result<Vec<Range<u64>>, Error> {
        if times.has_ended() {
            return self.find_complete_positions(times).await;
        }
        let size = self.fetch_highest_certificate(u64::MAX).await?.checkpoint().size;
        self.search_prefix(times, size).await
    }

    /// The positions within `times` among the first `size`.
    pub(super) async fn search_prefix(
        &self,
        times: TimeRange,
        size: u64,
    ) -> Result<Vec<Range<u64>>, Error> {
        match times.is_bounded() {
            true => self.search_positions(times, Some(size)).await,
            false => Ok(Vec::from_iter(Some(0..size))),
        }
    }

    /// The search is first, because only its error says that the range is open. Its result counts once a
    /// quorum has confirmed that the answering nodes are of the newest epoch.
    async fn find_complete_positions(&self, times: TimeRange) -> Result<Vec<Range<u64>>, Error> {
        tokio::time::sleep(times.get_remaining_duration()).await;
        loop {
            let epoch = self.cluster().get_committee().epoch();
            let ranges = self.search_positions(times, None).await?;
            let size = self.fetch_highest_certificate(u64::MAX).await?.checkpoint().size;
            if self.cluster().get_committee().epoch() == epoch {
                if let Some(range) = ranges.last().filter(|range| range.end > size) {
                    self.read(Position(0), 0, range.end).await?;
                }
                return Ok(ranges);
            }
        }
    }

    /// Searches the first `size` leaves. Without a `size`, it waits until the range is complete.
    pub(crate) async fn search_positions(
        &self,
        times: TimeRange,
        size: Option<u64>,
    ) -> Result<Vec<Range<u64>>, Error> {
        let request = proto::FindPositionsRequest {
            freshness: require_size(size.unwrap_or(0)),
            since_ms: times.since.map_or(0, convert_to_timestamp_ms),
            until_ms: times.until.map_or(u64::MAX, convert_to_timestamp_ms),
            require_complete: size.is_none(),
        };
        let ask_node = |mut node: Node| async move {
            let response = node.rpc.find_positions(request).await?.into_inner();
            if request.require_complete && !response.is_complete {
                let detail = "the node's version cannot tell whether a time range is complete";
                return Err(NodeError::Refused(detail.into()));
            }
            Ok(response.ranges)
        };
        let ranges = self.ask_until_agreement(ask_node).await?;
        let size = size.unwrap_or(u64::MAX);
        Ok(ranges.into_iter().map(|range| range.start..range.end.min(size)).collect())
    }

    /// How many of the first `size` leaves are of `stream`. The nodes read no entry for that.
    pub(crate) async fn count_stream_entries(
        &self,
        stream: StreamKey,
        size: u64,
    ) -> Result<u64, Error> {
        let request = proto::ReadStreamRequest {
            freshness: require_size(size),
            member_id: stream.member_id.0,
            stream_id: stream.stream_id.0,
            accepts_head: true,
            requests_length: true,
            ..Default::default()
        };
        let ask_node = |mut node: Node| async move {
            let length = node.send_read_stream(request).await?.length;
            length.ok_or_else(|| NodeError::Refused("the node's version states no length".into()))
        };
        self.ask_until_agreement(ask_node).await
    }

    /// Returns the block time of each of `positions`, which decides the time ranges that it is in. A
    /// receipt's `recorded_at` is the time of a certificate, and may be later.
    pub async fn get_block_times(&self, positions: &[Position]) -> Result<Vec<BlockTime>, Error> {
        let mut ascending = Vec::from_iter(positions.iter().map(|position| position.0));
        ascending.sort_unstable();
        ascending.dedup();
        let (mut remaining, mut blocks) = (&ascending[..], Vec::new());
        while let Some(first) = remaining.first() {
            let close_count = remaining.partition_point(|it| it - first < MAX_READ_LEAVES);
            let count = close_count.max(MAX_SPARSE_POSITIONS).min(remaining.len());
            blocks.extend(self.fetch_block_spans(&remaining[..count]).await?);
            remaining = &remaining[count..];
        }
        let find_time = |position: &Position| {
            let index = blocks.partition_point(|block| block.end_position <= position.0);
            BlockTime::from_timestamp_ms(blocks[index].timestamp_ms)
        };
        Ok(positions.iter().map(find_time).collect())
    }

    /// Pairs each receipt with the block time of its entry.
    pub async fn date_receipts(
        &self,
        receipts: Vec<Receipt>,
    ) -> Result<Vec<(BlockTime, Receipt)>, Error> {
        let positions = Vec::from_iter(receipts.iter().map(|receipt| receipt.position));
        Ok(self.get_block_times(&positions).await?.into_iter().zip(receipts).collect())
    }

    /// `positions` are ascending, and at least one.
    async fn fetch_block_spans(&self, positions: &[u64]) -> Result<Vec<proto::BlockSpan>, Error> {
        let last = positions[positions.len() - 1];
        let request = &proto::GetBlockTimesRequest {
            freshness: require_size(last.saturating_add(1)),
            from_position: positions[0],
            positions: positions.to_vec(),
        };
        let ask_node = |mut node: Node| async move {
            let blocks = node.rpc.get_block_times(request.clone()).await?.into_inner().blocks;
            let is_complete = blocks.is_sorted_by_key(|block| block.end_position)
                && blocks.last().is_some_and(|block| block.end_position > last);
            is_complete
                .then_some(blocks)
                .ok_or_else(|| NodeError::from_violation("a block is missing"))
        };
        self.ask_until_agreement(ask_node).await
    }
}
