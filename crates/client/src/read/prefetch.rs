//! Fetches and verifies the next pages of a range concurrently, while the caller processes earlier ones.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use nuvale_flow::MIN_PROBE_TIMEOUT;
use nuvale_types::limits::MAX_READ_LEAVES;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::task::AbortOnDropHandle;

use super::query::{PageRequest, Query};
use crate::{Client, Error};

/// A node runs this many reads of one key at a time.
const MAX_WINDOW: usize = 8;
/// Three quarters of a node's limit, so that few pages end before the next request's start.
const TARGET_PAGE_BYTES: usize = 3 << 19;

/// Bounds the memory of a process with many readers. A reader's next page needs no permit.
static LATER_PAGE_PERMITS: Semaphore = Semaphore::const_new(32);

/// A result of [`Client::read_page`], with its duration.
pub(super) type TimedPage<Q> = (Result<<Q as Query>::Page, Error>, Duration);

pub(super) async fn read_timed_page<Q: Query>(
    client: &Client,
    query: &Q,
    request: PageRequest,
) -> TimedPage<Q> {
    let start_time = Instant::now();
    (client.read_page(query, request).await, start_time.elapsed())
}

struct PendingPage<Q: Query> {
    start: u64,
    end: u64,
    task: AbortOnDropHandle<TimedPage<Q>>,
    _permit: Option<SemaphorePermit<'static>>,
}

/// Dropping it cancels its requests.
pub(super) struct Prefetch<Q: Query> {
    /// Ascending and disjoint. A short page leaves a gap before the first.
    pages: VecDeque<PendingPage<Q>>,
    /// The limit for the length of `pages`.
    window: usize,
    /// How many items fill a page, if they are as long as those of the last one.
    page_item_count: u64,
}

impl<Q: Query> Default for Prefetch<Q> {
    fn default() -> Self {
        Self { pages: VecDeque::new(), window: 1, page_item_count: u64::MAX }
    }
}

impl<Q: Query> Prefetch<Q> {
    /// Ensures a request that starts where `next` does, and fills the window with committed pages after it.
    pub fn start_requests(&mut self, client: &Client, query: &Q, next: PageRequest) {
        let committed_end = query.get_committed_end(client, next.range_end);
        let is_concurrent = self.window > 1 && self.page_item_count < next.max_count;
        let start_page = |start: u64, limit: u64, _permit| {
            let estimated_end = start.saturating_add(self.page_item_count);
            let end = match is_concurrent && estimated_end < committed_end {
                true => limit.min(estimated_end),
                false => limit.min(start.saturating_add(next.max_count)),
            };
            let request = PageRequest { start, max_count: end - start, ..next };
            let (client, query) = (client.clone(), query.clone());
            let task = tokio::spawn(async move { read_timed_page(&client, &query, request).await });
            PendingPage { start, end, task: AbortOnDropHandle::new(task), _permit }
        };
        let first_start = self.pages.front().map(|page| page.start);
        if first_start != Some(next.start) {
            let page = start_page(next.start, first_start.unwrap_or(next.range_end), None);
            self.pages.push_front(page);
        }
        while is_concurrent
            && self.pages.len() < self.window
            && let Some(start) = self.pages.back().map(|page| page.end)
            && start < committed_end
            && let Ok(permit) = LATER_PAGE_PERMITS.try_acquire()
        {
            self.pages.push_back(start_page(start, next.range_end, Some(permit)));
        }
    }

    /// Waits for the first request. Cancel safe.
    pub async fn take_page(&mut self) -> TimedPage<Q> {
        let result = (&mut self.pages[0].task).await;
        self.pages.pop_front();
        let (page, duration) = result.unwrap_or((Err(Error::Shutdown), Duration::ZERO));
        match &page {
            Ok(page) => self.record_page(Q::iter_item_costs(page), duration),
            Err(_) => *self = Self::default(),
        }
        (page, duration)
    }

    pub fn cancel_requests(&mut self) {
        self.pages.clear();
    }

    /// The pages share the link, so the window stays where none is slow enough to probe another node.
    fn record_page(&mut self, costs: impl ExactSizeIterator<Item = usize>, duration: Duration) {
        let item_count = costs.len();
        let item_bytes = costs.sum::<usize>().div_ceil(item_count.max(1)).max(1);
        self.page_item_count = ((TARGET_PAGE_BYTES / item_bytes) as u64).clamp(1, MAX_READ_LEAVES);
        let is_fast = duration < MIN_PROBE_TIMEOUT / 2;
        self.window = if is_fast { self.window + 1 } else { self.window / 2 }.clamp(1, MAX_WINDOW);
    }
}
