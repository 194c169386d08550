//! The steps that every page takes: fetch, `verify_page` and `check_completeness`.

use std::time::{Duration, Instant};

use nuvale_api::proto;
use nuvale_flow::limits::{CATCH_UP_WAIT, LONG_POLL_WAIT};
use nuvale_types::NodeId;

use crate::client::Node;
use crate::{Client, Error, NodeError, TrustedCheckpoint};

/// The limit for `Freshness::wait_ms`.
const MAX_BARRIER_WAIT: Duration = Duration::from_secs(10);

/// The indexes of one page.
#[derive(Clone, Copy)]
pub(super) struct PageRequest {
    pub start: u64,
    pub max_count: u64,
    /// The end of the range that this page and later ones cover.
    pub range_end: u64,
}

impl PageRequest {
    /// For a range of one page.
    pub fn new(start: u64, max_count: u64) -> Self {
        Self { start, max_count, range_end: start.saturating_add(max_count) }
    }
}

/// A page of one node. Its items are proved, and that node may have withheld others.
pub(super) struct VerifiedPage<Page> {
    pub page: Page,
    pub origin: NodeId,
    pub started_at: Instant,
    /// Whether the node could hold the request until the ledger had grown.
    pub is_long_poll: bool,
}

/// One kind of read, of items with consecutive indexes. An implementation states its completeness guarantee.
pub(super) trait Query: Clone + Send + Sync + 'static {
    /// What a node sends, with whatever its verification needs of the request.
    type Response: Send;
    type Page: Send + 'static;

    /// Establishes what the request presupposes, such as a checkpoint that a quorum has raised.
    fn prepare_request(
        &self,
        client: &Client,
        request: PageRequest,
    ) -> impl Future<Output = Result<(), Error>> + Send;

    /// `known` is the client's highest checkpoint.
    fn fetch_response(
        &self,
        node: &mut Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
    ) -> impl Future<Output = Result<Self::Response, NodeError>> + Send;

    /// Proves that the items are the first of `request`, in a committed prefix that extends `known`.
    fn verify_page(
        &self,
        node: &mut Node,
        known: &TrustedCheckpoint,
        request: PageRequest,
        response: Self::Response,
    ) -> impl Future<Output = Result<Self::Page, NodeError>> + Send;

    /// Has other nodes confirm what no proof shows. The result may be a shorter page, or another node's.
    fn check_completeness(
        &self,
        client: &Client,
        request: PageRequest,
        page: VerifiedPage<Self::Page>,
    ) -> impl Future<Output = Result<Self::Page, Error>> + Send;

    /// One per item, as [`nuvale_flow::get_queue_cost`] counts them.
    fn iter_item_costs(page: &Self::Page) -> impl ExactSizeIterator<Item = usize>;

    /// The ledger size that a node must have to answer.
    fn get_min_size(&self) -> u64 {
        0
    }

    /// The index up to which the range is known to have items, so that its pages can be fetched concurrently.
    fn get_committed_end(&self, _client: &Client, _range_end: u64) -> u64 {
        0
    }

    /// An index that `page` shows to be at or beyond the end of the read.
    fn find_end(&self, _page: &Self::Page) -> Option<u64> {
        None
    }

    /// If the read waits for its items: the query that a node holds until it has the first of `request`.
    fn build_long_poll(&self, _request: PageRequest) -> Option<Self> {
        None
    }
}

impl Client {
    /// A page without items ends the range of `request`. A query with a long poll has none: it waits without a
    /// timeout, as long as the cluster answers.
    pub(super) async fn read_page<Q: Query>(
        &self,
        query: &Q,
        request: PageRequest,
    ) -> Result<Q::Page, Error> {
        query.prepare_request(self, request).await?;
        let Some(long_poll) = query.build_long_poll(request) else {
            return self.read_complete_page(query, request).await;
        };
        loop {
            let page = self.poll_page(&long_poll, query, request).await?;
            if Q::iter_item_costs(&page).len() > 0 {
                return Ok(page);
            }
        }
    }

    /// A timeout of `long_poll` is no failure if the cluster answers `query`.
    pub(super) async fn poll_page<Q: Query>(
        &self,
        long_poll: &Q,
        query: &Q,
        request: PageRequest,
    ) -> Result<Q::Page, Error> {
        match self.read_complete_page(long_poll, request).await {
            Err(Error::Timeout { node_id, .. }) => {
                // A pinned node that is cut off looks like an idle ledger.
                self.start_lag_check(node_id);
                Box::pin(self.read_complete_page(query, request)).await
            }
            result => result,
        }
    }

    async fn read_complete_page<Q: Query>(
        &self,
        query: &Q,
        request: PageRequest,
    ) -> Result<Q::Page, Error> {
        self.limit_unlinked_checkpoints().await?;
        let is_long_poll = query.get_min_size() > self.get_highest_checkpoint().size;
        let read = |node: Node| async move { Ok((node.id, node.read_page(query, request).await?)) };
        loop {
            let (committee, started_at) = (self.cluster().get_committee(), Instant::now());
            let (origin, page) = match is_long_poll {
                true => self.retry_with_wait(self.get_long_poll_wait(), read).await?,
                false => self.retry_on_free_node(read).await?,
            };
            let page = VerifiedPage { page, origin, started_at, is_long_poll };
            let page = query.check_completeness(self, request, page).await?;
            if !self.has_replaced_host_key(&committee, origin) {
                return Ok(page);
            }
        }
    }

    /// Leaves time for further nodes, because one that is cut off looks like an idle ledger.
    pub(super) fn get_long_poll_wait(&self) -> Duration {
        LONG_POLL_WAIT.min(self.0.options.timeout / 4)
    }
}

impl Node {
    /// Every item of the result is proved. That the node has withheld nothing is not.
    pub(super) async fn read_page<Q: Query>(
        mut self,
        query: &Q,
        request: PageRequest,
    ) -> Result<Q::Page, NodeError> {
        let known = self.client.get_trusted_checkpoint();
        let response = query.fetch_response(&mut self, &known, request).await?;
        query.verify_page(&mut self, &known, request, response).await
    }

    pub(super) fn build_freshness(
        &self,
        known: &TrustedCheckpoint,
        min_size: u64,
    ) -> proto::Freshness {
        let known_size = known.checkpoint.size;
        let wait = if self.awaits_validated_blocks {
            // On a busy ledger, a retry would have to wait for later blocks.
            self.client.0.options.timeout.min(MAX_BARRIER_WAIT)
        } else if min_size > known_size {
            self.client.get_long_poll_wait()
        } else {
            CATCH_UP_WAIT
        };
        proto::Freshness { known_size, min_size, wait_ms: wait.as_millis() as u32 }
    }
}
