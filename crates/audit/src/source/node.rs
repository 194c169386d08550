//! The committed blocks that running nodes serve.

use std::array;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use nuvale_client::{BlockPage, Client, ClientOptions, Cluster, Error as ClientError, Signer};
use nuvale_execution::CommittedState;
use nuvale_storage::{MAX_READ_BLOCKS, StoredBlock};
use nuvale_types::{
    BlockRef, Epoch, EpochChain, Height, NodeId, Position, VerifiedCertificate, VerifiedEvidence,
    VerifyError,
};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::forked_nodes::{ForkSide, find_conflicting_node};
use super::{Content, Item, Items};
use crate::pipeline::get_item_bytes;
use crate::throttle::LengthProbe;
use crate::{AuditCheckpoint, AuditError, Finding};

/// A node that stands in for another may lag by a few blocks. It is asked this often.
const MAX_PAGE_ATTEMPTS: usize = 30;
const PAGE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Reading the disk, encryption and decoding overlap across this many requests.
const MAX_PENDING_PAGES: usize = 8;
/// The size that requests aim for. A node sends no receipt on the thread that encodes a page.
const PAGE_BYTES: usize = 2 << 20;
const TYPICAL_ENTRY_BYTES: u64 = 500;

/// An audit of the cluster leaves a node that sends less, per second in which the audit waits for it.
const MIN_BYTES_PER_SECOND: f64 = 16e6;
/// The waiting time over which that rate is first measured.
pub(crate) const INITIAL_RATE_WINDOW: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct NodeSource {
    /// Each has its own connections, because one thread decrypts all that a connection receives.
    clients: [Client; MAX_PENDING_PAGES],
    auditor_key: Signer,
    options: ClientOptions,
    /// The audit ends here, however fast the ledger grows.
    target: VerifiedCertificate,
    /// `None` if the audit is of one node's copy, at any rate.
    rate_window: Option<Duration>,
    pub(super) proved_fork: Option<Finding>,
    runtime: Handle,
}

impl NodeSource {
    /// Fixes the prefix to audit. A node with fewer than `min_size` entries gets the timeout of
    /// `options` to catch up. Sources share no state, so each can follow its own side of a fork.
    ///
    /// If a node proves a ledger that contradicts `epochs`, the source is that node with its own epochs.
    /// Unless `options` pin that node, a ledger that one of their recoveries has dropped does not count.
    pub async fn connect(
        epochs: EpochChain,
        auditor_key: &Signer,
        options: ClientOptions,
        min_size: u64,
    ) -> Result<Self, ClientError> {
        let (cancel_search, cancellation) = oneshot::channel();
        let search = async {
            tokio::select! {
                conflict = find_conflicting_node(&epochs, auditor_key, &options) => conflict.map_or(Ok(()), Err),
                Ok(()) = cancellation => Ok(()),
            }
        };
        let connection = async {
            let source =
                Self::fetch_target(epochs.clone(), auditor_key, options.clone(), min_size).await;
            // A later epoch extends `epochs`, whose voters may be gone.
            if source.as_ref().is_ok_and(|it| it.target.header.epoch > epochs.current().epoch()) {
                cancel_search.send(()).ok();
            }
            Ok(source)
        };
        match tokio::try_join!(search, connection) {
            Ok(((), source)) => source,
            Err(side) => {
                let proved_fork = side.build_finding(&epochs);
                Ok(Self::connect_to_side(side, proved_fork, auditor_key, &options).await)
            }
        }
    }

    /// The target is at least the certificate of `side`, whatever its node answers now.
    pub(super) async fn connect_to_side(
        ForkSide { node_id, epochs, certificate }: ForkSide,
        proved_fork: Option<Finding>,
        auditor_key: &Signer,
        options: &ClientOptions,
    ) -> Self {
        let options = ClientOptions { pinned_node: Some(node_id), ..options.clone() };
        let newest = Self::fetch_target(epochs.clone(), auditor_key, options.clone(), 0).await;
        let min_size = certificate.checkpoint().size;
        let newest = newest.ok().filter(|source| source.target.checkpoint().size >= min_size);
        let source = newest.unwrap_or_else(|| {
            let clients = build_clients(&Cluster::from_epochs(epochs), auditor_key, &options);
            Self::new(clients, auditor_key, options, certificate)
        });
        Self { proved_fork, ..source }
    }

    fn new(
        clients: [Client; MAX_PENDING_PAGES],
        auditor_key: &Signer,
        options: ClientOptions,
        target: VerifiedCertificate,
    ) -> Self {
        let rate_window = options.pinned_node.is_none().then_some(INITIAL_RATE_WINDOW);
        let (auditor_key, runtime) = (auditor_key.clone(), Handle::current());
        Self { clients, auditor_key, options, target, rate_window, proved_fork: None, runtime }
    }

    async fn fetch_target(
        epochs: EpochChain,
        auditor_key: &Signer,
        options: ClientOptions,
        min_size: u64,
    ) -> Result<Self, ClientError> {
        let clients = build_clients(&Cluster::from_epochs(epochs), auditor_key, &options);
        let client = &clients[0];
        client.get_role().await?;
        // A pinned audit describes one copy. Any other ends at the highest certificate of a quorum.
        let page = match options.pinned_node {
            Some(_) => Some(client.read(Position(0), 0, 0).await?),
            None => client.read_range(Position(0), 0, 0).next_page().await?,
        };
        let mut target = page.expect("a range has a first page").certificate;
        if target.checkpoint().size < min_size {
            match client.read(Position(0), 0, min_size).await {
                Err(ClientError::Timeout { .. }) => {}
                page => target = page?.certificate,
            }
        }
        // The audit verifies each signature with the member keys of its epoch.
        client.fetch_skipped_epochs().await?;
        Ok(Self::new(clients, auditor_key, options, target))
    }

    pub(crate) fn is_pinned(&self) -> bool {
        self.options.pinned_node.is_some()
    }

    /// The same prefix, from `node_id` alone.
    pub(crate) fn pin_node(&self, node_id: NodeId, rate_window: Duration) -> Self {
        let options = ClientOptions { pinned_node: Some(node_id), ..self.options.clone() };
        let clients = build_clients(self.clients[0].cluster(), &self.auditor_key, &options);
        Self { clients, options, rate_window: Some(rate_window), ..self.clone() }
    }

    /// The voters that serve the block at `height` of `epoch`, unverified. It takes at most one timeout.
    pub(crate) fn list_block_holders(&self, epoch: Epoch, height: Height) -> Vec<NodeId> {
        let cluster = self.clients[0].cluster();
        let request_block = async |node_id| {
            let options = ClientOptions { pinned_node: Some(node_id), ..self.options.clone() };
            let client = Client::new(cluster.clone(), self.auditor_key.clone(), options);
            let page = client.read_blocks(epoch, height, 1).await;
            page.is_ok_and(|page| !page.blocks.is_empty()).then_some(node_id)
        };
        let committee = cluster.get_committee();
        let requests = committee.configuration().nodes.iter().map(|node| request_block(node.id));
        self.runtime.block_on(join_all(requests)).into_iter().flatten().collect()
    }

    pub(crate) fn get_epochs(&self) -> Arc<EpochChain> {
        self.clients[0].cluster().get_epochs()
    }

    /// C13: an audit can outlast the epoch in which it started. Returns `None` if too few nodes answer.
    pub(crate) fn confirm_committee(&self) -> Option<Arc<nuvale_types::Committee>> {
        self.runtime.block_on(self.clients[0].confirm_epochs()).ok()?;
        Some(self.clients[0].cluster().get_committee())
    }

    /// The items that follow the last block of `state`.
    pub(crate) fn read_from(self, state: &CommittedState) -> Items {
        Box::new(BlockReader::new(self, state.committee().epoch(), state.tip().height.next()))
    }

    /// P5: gives `evidence` to the pinned node, or else to a quorum. They store and gossip it.
    pub async fn submit_evidence(&self, evidence: &[VerifiedEvidence]) -> Result<(), ClientError> {
        for proof in evidence {
            self.clients[0].submit_evidence(proof).await?;
        }
        Ok(())
    }

    pub(crate) fn get_name(&self) -> String {
        self.options
            .pinned_node
            .map_or_else(|| "the cluster".into(), |node_id| format!("node {node_id}"))
    }

    pub(super) fn build_length_probe(&self) -> LengthProbe {
        let (client, runtime) = (self.clients[0].clone(), self.runtime.clone());
        Box::new(move || {
            let page = runtime.block_on(client.read(Position(0), 0, 0)).ok()?;
            Some(page.certificate.checkpoint().size.saturating_mul(TYPICAL_ENTRY_BYTES))
        })
    }

    pub(super) fn read_after(&self, start: &AuditCheckpoint) -> Result<Option<Items>, AuditError> {
        let has_tip = self.has_block(start.state.committee().epoch(), start.state.tip())?;
        Ok(has_tip.then(|| self.clone().read_from(&start.state)))
    }

    /// Whether the node itself shows that `expected` is committed, whatever the known epochs say.
    pub(super) fn has_block(&self, epoch: Epoch, expected: BlockRef) -> Result<bool, AuditError> {
        let is_genesis = expected.height == Height(0);
        if is_genesis && (epoch == Epoch(0) || self.target.checkpoint() == expected.checkpoint) {
            return Ok(true);
        }
        if self.target.header.epoch < epoch {
            return Ok(false);
        }
        let height = expected.height.max(Height(1));
        let page = self.runtime.block_on(self.clients[0].read_blocks(epoch, height, 1))?;
        Ok(page.blocks.first().is_some_and(|(block, _)| match is_genesis {
            true => block.header.parent == expected.digest,
            false => block.header.compute_ref() == expected,
        }))
    }

    /// The size of the ledger where the audit of `epoch` ends.
    fn get_end_size(&self, epoch: Epoch) -> u64 {
        let epochs = self.get_epochs();
        let epoch_end = epochs.get_committee(epoch.next()).map(|next| next.genesis_block());
        self.target.checkpoint().size.min(epoch_end.map_or(u64::MAX, |end| end.checkpoint.size))
    }

    /// Returns a page that has a block, or a certificate for the end of the audit of `epoch`.
    async fn fetch_page(
        self,
        client_index: usize,
        epoch: Epoch,
        heights: Range<u64>,
    ) -> Result<BlockPage, AuditError> {
        let (end_size, height) = (self.get_end_size(epoch), Height(heights.start));
        let max_block_count = (heights.end - heights.start) as u32;
        for _ in 0..MAX_PAGE_ATTEMPTS {
            let mut page =
                self.clients[client_index].read_blocks(epoch, height, max_block_count).await?;
            if page.blocks.len() > max_block_count as usize {
                page.blocks.truncate(max_block_count as usize);
                (page.certificate, page.certificate_before_loss) = (None, None);
            }
            page.certificate.take_if(|certificate| certificate.checkpoint().size < end_size);
            if !page.blocks.is_empty() || page.certificate.is_some() {
                return Ok(page);
            }
            tokio::time::sleep(PAGE_RETRY_DELAY).await;
        }
        Err(AuditError::MissingBlock { name: self.get_name(), epoch, height })
    }
}

fn build_clients(
    cluster: &Cluster,
    key: &Signer,
    options: &ClientOptions,
) -> [Client; MAX_PENDING_PAGES] {
    array::from_fn(|_| Client::new(cluster.clone(), key.clone(), options.clone()))
}

struct PendingPage {
    heights: Range<u64>,
    task: JoinHandle<Result<BlockPage, AuditError>>,
}

impl Drop for PendingPage {
    fn drop(&mut self) {
        self.task.abort();
    }
}

struct BlockReader {
    source: NodeSource,
    epoch: Epoch,
    /// The lowest height that is not requested yet.
    next_height: u64,
    blocks_per_page: u64,
    client_index: usize,
    pending_pages: VecDeque<PendingPage>,
    items: VecDeque<Item>,
    /// Both count from the start of the source's `rate_window`.
    wait_duration: Duration,
    received_bytes: usize,
}

impl BlockReader {
    fn new(source: NodeSource, epoch: Epoch, Height(next_height): Height) -> Self {
        let (pending_pages, items) = Default::default();
        Self {
            source,
            epoch,
            next_height,
            blocks_per_page: 1,
            client_index: 0,
            pending_pages,
            items,
            wait_duration: Duration::ZERO,
            received_bytes: 0,
        }
    }

    fn request_page(&mut self, heights: Range<u64>) -> PendingPage {
        self.client_index = (self.client_index + 1) % MAX_PENDING_PAGES;
        let fetch = self.source.clone().fetch_page(self.client_index, self.epoch, heights.clone());
        PendingPage { heights, task: self.source.runtime.spawn(fetch) }
    }

    /// Requests nothing above the target. An earlier epoch ends with the page that has a
    /// certificate, because its last height differs between nodes (C3).
    fn request_pages(&mut self) {
        let target = &self.source.target;
        let is_last_epoch = self.epoch == target.header.epoch;
        let end = if is_last_epoch { target.committed_block().height.next().0 } else { u64::MAX };
        while self.pending_pages.len() < MAX_PENDING_PAGES && self.next_height < end {
            let heights = self.next_height..end.min(self.next_height + self.blocks_per_page);
            self.next_height = heights.end;
            let page = self.request_page(heights);
            self.pending_pages.push_back(page);
        }
    }

    fn check_rate(&mut self) -> Result<(), AuditError> {
        if self.source.rate_window.is_some_and(|window| self.wait_duration >= window) {
            let seconds = std::mem::take(&mut self.wait_duration).as_secs_f64();
            if (std::mem::take(&mut self.received_bytes) as f64) < MIN_BYTES_PER_SECOND * seconds {
                return Err(AuditError::SlowNode { name: self.source.get_name() });
            }
        }
        Ok(())
    }

    fn read_page(&mut self) -> Result<(), AuditError> {
        self.check_rate()?;
        self.request_pages();
        let Some(mut pending) = self.pending_pages.pop_front() else {
            self.end_epoch(&self.source.target.clone(), None);
            return Ok(());
        };
        let start = Instant::now();
        let page = self.source.runtime.block_on(&mut pending.task).expect("a request panicked")?;
        self.wait_duration += start.elapsed();
        let remaining = pending.heights.start + page.blocks.len() as u64..pending.heights.end;
        for ((block, batches), height) in page.blocks.into_iter().zip(pending.heights.clone()) {
            // A replay ignores repeated blocks, and an ended epoch has no known last height.
            if (block.header.epoch, block.header.height) != (self.epoch, Height(height)) {
                let error =
                    VerifyError::InvalidBlock("its epoch or height is not the requested one");
                self.push_item(0, Content::Malformed(error), Some(page.node_id));
                return Ok(());
            }
            self.push_item(
                block.header.checkpoint.size,
                Content::Block(StoredBlock { block, batches }),
                Some(page.node_id),
            );
        }
        if let Some(certificate) = page.certificate_before_loss {
            let size = certificate.header.checkpoint.size;
            self.push_item(size, Content::Certificate(certificate), Some(page.node_id));
        }
        let page_bytes: usize = self.items.iter().map(get_item_bytes).sum();
        self.received_bytes += page_bytes;
        let block_count = (self.items.len() * PAGE_BYTES / page_bytes.max(1)) as u64;
        self.blocks_per_page = block_count.clamp(1, MAX_READ_BLOCKS.min(2 * self.blocks_per_page));
        match page.certificate {
            Some(certificate) => self.end_epoch(&certificate, Some(page.node_id)),
            None if remaining.is_empty() => {}
            None => {
                let page = self.request_page(remaining);
                self.pending_pages.push_front(page);
            }
        }
        Ok(())
    }

    fn end_epoch(&mut self, certificate: &VerifiedCertificate, sender: Option<NodeId>) {
        self.push_item(
            certificate.checkpoint().size,
            Content::Certificate(certificate.as_shared().clone()),
            sender,
        );
        self.pending_pages.clear();
        (self.epoch, self.next_height) = (self.epoch.next(), 1);
    }

    fn push_item(&mut self, size: u64, content: Content, sender: Option<NodeId>) {
        let fraction = size as f64 / self.source.target.checkpoint().size.max(1) as f64;
        self.items.push_back(Item { content, offset: None, sender, fraction });
    }
}

impl Iterator for BlockReader {
    type Item = Result<Item, AuditError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.items.is_empty()
            && self.epoch <= self.source.target.header.epoch
            && let Err(error) = self.read_page()
        {
            return Some(Err(error));
        }
        self.items.pop_front().map(Ok)
    }
}
