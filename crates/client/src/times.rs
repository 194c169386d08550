//! Selects entries by the times of the blocks that appended them.
//!
//! No proof shows that a time range has no further entry. Honest nodes give equal answers, so the
//! client accepts the one that `max_faulty + 1` nodes give.

use std::ops::Range;
use std::time::SystemTime;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nuvale_api::proto;
use nuvale_flow::limits::CATCH_UP_WAIT;
use nuvale_types::{BlockTime, NodeId};

use crate::client::Node;
use crate::read_confirmation::CONFIRMATION_TIMEOUT;
use crate::{Client, Error, Leaf, NodeError};

/// An absent bound leaves that side open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeRange {
    /// Inclusive.
    pub since: Option<SystemTime>,
    /// Exclusive.
    pub until: Option<SystemTime>,
}

impl TimeRange {
    pub(crate) fn is_bounded(&self) -> bool {
        self.since.is_some() || self.until.is_some()
    }
}

/// The first timestamp that is not before `time`.
fn convert_to_timestamp_ms(time: SystemTime) -> u64 {
    let elapsed = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    elapsed.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u64::MAX)
}

/// The request is about exactly `size` leaves.
fn require_size(size: u64) -> Option<proto::Freshness> {
    Some(proto::Freshness {
        known_size: 0,
        min_size: size,
        wait_ms: CATCH_UP_WAIT.as_millis() as u32,
    })
}

impl Client {
    /// Returns the ascending ranges of the positions within `times`, and the size of the ledger that
    /// was searched. That is the largest of a quorum, so that no node can omit the newest entries.
    pub(crate) async fn find_positions(
        &self,
        times: TimeRange,
    ) -> Result<(Vec<Range<u64>>, u64), Error> {
        let size = self.fetch_highest_certificate(u64::MAX).await?.checkpoint().size;
        let request = proto::FindPositionsRequest {
            freshness: require_size(size),
            since_ms: times.since.map_or(0, convert_to_timestamp_ms),
            until_ms: times.until.map_or(u64::MAX, convert_to_timestamp_ms),
        };
        let ask_node = |mut node: Node| async move {
            Ok(node.rpc.find_positions(request).await?.into_inner().ranges)
        };
        let ranges = self.ask_until_agreement(ask_node).await?;
        Ok((ranges.into_iter().map(|range| range.start..range.end.min(size)).collect(), size))
    }

    /// Returns, for each of a page's `leaves` that has an entry, the time of the block that appended it.
    pub async fn get_block_times(&self, leaves: &[Leaf]) -> Result<Vec<BlockTime>, Error> {
        let positions =
            leaves.iter().filter(|leaf| leaf.entry.is_some()).map(|leaf| leaf.position.0);
        let Some((first, last)) = positions.clone().next().zip(positions.clone().next_back())
        else {
            return Ok(Vec::new());
        };
        let request =
            proto::GetBlockTimesRequest { freshness: require_size(last + 1), from_position: first };
        let ask_node = |mut node: Node| async move {
            let blocks = node.rpc.get_block_times(request).await?.into_inner().blocks;
            let is_complete = blocks.is_sorted_by_key(|block| block.end_position)
                && blocks.last().is_some_and(|block| block.end_position > last);
            is_complete
                .then_some(blocks)
                .ok_or_else(|| NodeError::from_violation("a block is missing"))
        };
        let positions: Vec<_> = positions.collect();
        let blocks = self.ask_until_agreement(ask_node).await?;
        let find_time = |position| {
            let index = blocks.partition_point(|block| block.end_position <= position);
            BlockTime::from_timestamp_ms(blocks[index].timestamp_ms)
        };
        Ok(positions.into_iter().map(find_time).collect())
    }

    /// Returns the first answer that `max_faulty + 1` voting nodes, or the pinned node, have given.
    async fn ask_until_agreement<T: PartialEq, Attempt: Future<Output = Result<T, NodeError>>>(
        &self,
        attempt: impl Fn(Node) -> Attempt,
    ) -> Result<T, Error> {
        if self.0.options.pinned_node.is_some() {
            return self.retry(attempt).await;
        }
        let required_count = self.cluster().get_committee().quorums().max_faulty + 1;
        let attempt = &attempt;
        let ask_node = |(index, node_id): (usize, NodeId)| async move {
            if index >= required_count {
                tokio::time::sleep(CONFIRMATION_TIMEOUT).await;
            }
            self.retry_on_node(node_id, attempt).await.map(|answer| (node_id, answer))
        };
        let mut requests: FuturesUnordered<_> =
            self.list_confirming_nodes(None).into_iter().enumerate().map(ask_node).collect();
        let (mut answers, mut last_error) = (Vec::new(), Error::NoAgreement);
        while let Some(result) = requests.next().await {
            match result {
                Ok((node_id, answer)) => {
                    let equal = answers.iter().filter(|(_, other)| *other == answer);
                    let node_ids: Vec<_> = equal.map(|(id, _)| *id).chain([node_id]).collect();
                    if node_ids.len() == required_count {
                        for (node_id, _) in answers.iter().filter(|(_, other)| *other != answer) {
                            tracing::warn!(%node_id, "the node's block times differ from the others'");
                            self.cluster().count_verification_error();
                        }
                        self.record_responsive_nodes(node_ids);
                        return Ok(answer);
                    }
                    answers.push((node_id, answer));
                }
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }
}
