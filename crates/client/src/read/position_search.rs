//! Finds the positions of a time range: once, or repeatedly while the ledger grows.

use std::ops::Range;
use std::time::Duration;

use super::leaf_query::LeafQuery;
use super::query::PageRequest;
use super::times::TimeRange;
use crate::{Client, Error};

/// How often a follower searches again while the ledger has no entry in its time range.
const TIME_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What remains to be found.
#[derive(Clone, Copy)]
pub(super) struct PositionSearch {
    pub times: TimeRange,
    /// Earlier positions are excluded, or were searched already.
    pub start: u64,
    /// Whether the search continues until the time range is complete.
    pub is_following: bool,
}

impl PositionSearch {
    /// Returns the next ascending ranges, none of them empty, and the search for later ones. A follower waits
    /// for a new leaf or the range's end.
    pub async fn find_ranges(
        self,
        client: &Client,
    ) -> Result<(Vec<Range<u64>>, Option<Self>), Error> {
        let remaining_duration = self.times.get_remaining_duration();
        let (mut ranges, later_search) = if self.is_following && !remaining_duration.is_zero() {
            let wait = client.wait_for_size(self.start.saturating_add(1));
            let Ok(size) = tokio::time::timeout(remaining_duration, wait).await else {
                return Ok((Vec::new(), Some(self)));
            };
            let size = size?;
            let ranges = client.search_prefix(self.times, size).await?;
            if ranges.is_empty() {
                tokio::time::sleep(TIME_POLL_INTERVAL).await;
            }
            (ranges, Some(Self { start: size, ..self }))
        } else {
            (client.find_positions(self.times).await?, None)
        };
        ranges.retain_mut(|range| {
            range.start = range.start.max(self.start);
            !range.is_empty()
        });
        Ok((ranges, later_search))
    }
}

impl Client {
    /// Waits without a timeout for a ledger of `min_size` leaves, and returns its size. It reads no leaf,
    /// which may be archived.
    async fn wait_for_size(&self, min_size: u64) -> Result<u64, Error> {
        let [long_poll, query] = [min_size, 0].map(LeafQuery::from_any_node);
        loop {
            let page = self.poll_page(&long_poll, &query, PageRequest::new(0, 0)).await?;
            if page.certificate.checkpoint().size >= min_size {
                return Ok(page.certificate.checkpoint().size);
            }
        }
    }
}
