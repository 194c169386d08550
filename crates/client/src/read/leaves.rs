//! Verified reads by position.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_api::{decode_hashes, proto};
use nuvale_flow::get_queue_cost;
use nuvale_flow::limits::{CATCH_UP_WAIT, LONG_POLL_WAIT};
use nuvale_types::encoding::decode;
use nuvale_types::merkle::{Frontier, RangeProof};
use nuvale_types::{
    ClientRole, ConfigurationRecord, Digest, Entry, Position, VerifiedCertificate, VerifyError,
};
use tokio::task::JoinSet;

use super::page_limit::PageCountLimit;
use super::short_pages::is_short_page;
use crate::client::Node;
use crate::clock::read_time;
use crate::{Client, Error, NodeError, TimeRange, TrustedCheckpoint};

/// How often a follower searches again while the ledger has no entry in its time range.
const TIME_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The limit for `Freshness::wait_ms`.
const MAX_BARRIER_WAIT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leaf {
    pub position: Position,
    pub leaf_hash: Digest,
    /// Present if the leaf is an entry that the client's key may see.
    pub entry: Option<Entry>,
    pub configuration_record: Option<Arc<ConfigurationRecord>>,
}

/// Consecutive leaves that are proved to be in the certificate's checkpoint.
#[derive(Clone, Debug)]
pub struct Page {
    pub leaves: Vec<Leaf>,
    pub certificate: VerifiedCertificate,
    /// Proves `leaves` from the empty frontier. It has no hashes if there is no leaf.
    pub range_proof: RangeProof,
}

impl Client {
    /// Reads up to `count` leaves from a prefix that extends the highest checkpoint and has at least
    /// `min_size` leaves. The page is shorter at about 2 MiB, or where the ledger ends according to a quorum.
    ///
    /// If a leaf arrives as a hash, `max_faulty` further nodes are asked for its content. If the
    /// highest checkpoint has the whole range, the page is proved against that checkpoint, which
    /// needs no signature check. A `count` of 0 fetches a node's newest certificate.
    pub async fn read(&self, from: Position, count: u64, min_size: u64) -> Result<Page, Error> {
        if count > 0 {
            self.raise_checkpoint(from.0.saturating_add(count), min_size).await?;
        }
        self.read_page(from, count, min_size).await
    }

    /// Makes a later read with `min_size` reach `end`, or else every entry that is acknowledged by now.
    async fn raise_checkpoint(&self, end: u64, min_size: u64) -> Result<(), Error> {
        if end > self.get_highest_checkpoint().size.max(min_size) {
            Box::pin(self.fetch_highest_certificate(end)).await?;
        }
        Ok(())
    }

    /// Leaves time for further nodes, because one that is cut off looks like an idle ledger.
    fn get_long_poll_wait(&self) -> Duration {
        LONG_POLL_WAIT.min(self.0.options.timeout / 4)
    }

    /// Like [`Client::read`], from the prefix of any one node.
    async fn read_page(&self, from: Position, count: u64, min_size: u64) -> Result<Page, Error> {
        self.limit_unlinked_checkpoints().await?;
        let is_long_poll = min_size > self.get_highest_checkpoint().size;
        let wait = if is_long_poll { self.get_long_poll_wait() } else { Duration::ZERO };
        let read =
            |node: Node| async move { Ok((node.id, node.read(from, count, min_size).await?)) };
        let (origin, page) = self.retry_with_wait(wait, read).await?;
        if is_long_poll {
            self.start_lag_check(origin);
        }
        self.confirm_page(origin, page).await
    }

    /// C7: the position below which entries with this client's member ID are a former member's.
    pub(crate) fn get_visible_start(&self) -> Position {
        match self.find_role() {
            Some(ClientRole::Member(id)) => self.cluster().get_epochs().get_member_start(id),
            _ => Position(0),
        }
    }

    /// Reads up to `count` leaves, and at most to the end of the prefix of the first page.
    pub fn read_range(&self, from: Position, count: u64, min_size: u64) -> Reader {
        Reader {
            client: self.clone(),
            position: from,
            end: Position(from.0.saturating_add(count)),
            min_size,
            is_following: false,
            search: None,
            later_ranges: VecDeque::new(),
            first_certificate: None,
            prefetch: JoinSet::new(),
            page_limit: PageCountLimit::default(),
        }
    }

    /// Reads `count` leaves, and waits for those that are not committed yet.
    pub fn follow(&self, from: Position, count: u64, min_size: u64) -> Reader {
        Reader { is_following: true, ..self.read_range(from, count, min_size) }
    }

    /// Waits without a timeout for a ledger of `min_size` leaves, and returns its size. It reads no leaf,
    /// which may be archived.
    async fn wait_for_size(&self, min_size: u64) -> Result<u64, Error> {
        loop {
            let page = match self.read_page(Position(0), 0, min_size).await {
                Err(Error::Timeout { node_id, .. }) => {
                    self.start_lag_check(node_id);
                    self.read_page(Position(0), 0, 0).await?
                }
                result => result?,
            };
            if page.certificate.checkpoint().size >= min_size {
                return Ok(page.certificate.checkpoint().size);
            }
        }
    }

    /// Waits without a timeout for a leaf at `from`, as long as the cluster answers.
    async fn wait_for_page(
        &self,
        from: Position,
        count: u64,
        min_size: u64,
    ) -> Result<Page, Error> {
        loop {
            let page = match self.read_page(from, count, min_size.max(from.next().0)).await {
                Err(Error::Timeout { node_id, .. }) => {
                    self.start_lag_check(node_id);
                    self.read_page(from, count, min_size).await?
                }
                result => result?,
            };
            if !page.leaves.is_empty() {
                return Ok(page);
            }
        }
    }
}

/// Reads a range page by page, with no gap or repeat when it changes nodes. It fetches one page
/// ahead of its caller.
pub struct Reader {
    client: Client,
    position: Position,
    end: Position,
    min_size: u64,
    is_following: bool,
    search: Option<TimeSearch>,
    /// Read after `end`.
    later_ranges: VecDeque<Range<u64>>,
    first_certificate: Option<VerifiedCertificate>,
    /// The request for the page at `position`, if it has started. It also returns its duration.
    prefetch: JoinSet<(Result<Page, Error>, Duration)>,
    page_limit: PageCountLimit,
}

/// What remains to be found of a reader's time range.
#[derive(Clone, Copy)]
struct TimeSearch {
    times: TimeRange,
    /// Earlier positions are excluded, or were searched already.
    start: u64,
    remaining_count: u64,
}

impl Reader {
    /// Skips the leaves whose blocks have a time outside `times`. They do not count toward `count`, and
    /// no node can omit others. [`TimeRange::has_ended`] tells whether the result is complete. A reader
    /// that follows ends when it is.
    #[must_use]
    pub fn restrict_to_times(self, times: TimeRange) -> Self {
        if !times.is_bounded() || self.position == self.end {
            return self;
        }
        let (start, remaining_count) = (self.position.0, self.end.0 - self.position.0);
        Self {
            search: Some(TimeSearch { times, start, remaining_count }),
            end: self.position,
            ..self
        }
    }

    /// Known after the first page.
    pub fn count_remaining_leaves(&self) -> u64 {
        let later_count: u64 = self.later_ranges.iter().map(|range| range.end - range.start).sum();
        self.end.0.saturating_sub(self.position.0) + later_count
    }

    /// Queues the next positions of the time range. A follower waits for a new leaf or the range's end.
    async fn continue_search(&mut self, mut search: TimeSearch) -> Result<(), Error> {
        let (client, times) = (&self.client, search.times);
        if self.min_size > client.get_highest_checkpoint().size {
            client.read(Position(0), 0, self.min_size).await?;
        }
        let (remaining_duration, mut searched_size) = (times.get_remaining_duration(), None);
        let ranges = if self.is_following && !remaining_duration.is_zero() {
            let wait = client.wait_for_size(search.start.saturating_add(1));
            let Ok(size) = tokio::time::timeout(remaining_duration, wait).await else {
                return Ok(());
            };
            searched_size = Some(size?);
            let ranges = client.search_positions(times, searched_size).await?;
            if ranges.is_empty() {
                tokio::time::sleep(TIME_POLL_INTERVAL).await;
            }
            ranges
        } else {
            client.find_positions(times).await?
        };
        for range in ranges {
            let start = range.start.max(search.start);
            let count = range.end.saturating_sub(start).min(search.remaining_count);
            self.later_ranges.extend((count > 0).then_some(start..start + count));
            (search.start, search.remaining_count) =
                (start + count, search.remaining_count - count);
        }
        self.search = (searched_size.filter(|_| search.remaining_count > 0))
            .map(|start| TimeSearch { start, ..search });
        Ok(())
    }

    /// Returns `None` after the last page. The first page has no leaves if the range is empty.
    /// After an error or a cancellation, the next call continues at the same position.
    pub async fn next_page(&mut self) -> Result<Option<Page>, Error> {
        while let Some(search) = self.search.filter(|_| self.count_remaining_leaves() == 0) {
            Box::pin(self.continue_search(search)).await?;
        }
        let (page, duration) = loop {
            self.start_request();
            let Some(result) = self.prefetch.join_next().await else { return Ok(None) };
            match result.map_err(|_| Error::Shutdown)? {
                (Err(error), _)
                    if self.position < self.end
                        && self.page_limit.handle_error(&self.client, &error) => {}
                (result, duration) => break (result?, duration),
            }
        };
        let get_cost = |leaf: &Leaf| {
            leaf.entry.as_ref().map_or(size_of::<Digest>(), |it| get_queue_cost(&it.payload))
        };
        self.page_limit.record_page(page.leaves.iter().map(get_cost), duration);
        self.position.0 += page.leaves.len() as u64;
        if !self.is_following {
            self.end = self.end.min(Position(page.certificate.checkpoint().size));
        }
        self.first_certificate.get_or_insert_with(|| page.certificate.clone());
        self.start_request();
        Ok(Some(page))
    }

    /// The certificate of the first page. Unless following, it commits every leaf of the range.
    pub fn first_certificate(&self) -> Option<&VerifiedCertificate> {
        self.first_certificate.as_ref()
    }

    fn start_request(&mut self) {
        if let Some(range) = self.later_ranges.pop_front_if(|_| self.position >= self.end) {
            (self.position, self.end) = (Position(range.start), Position(range.end));
        }
        let count = self.end.0.saturating_sub(self.position.0);
        if !self.prefetch.is_empty() || (count == 0 && self.first_certificate.is_some()) {
            return;
        }
        let (client, from, min_size) = (self.client.clone(), self.position, self.min_size);
        let (count, is_following) = (count.min(self.page_limit.max_count), self.is_following);
        let end = self.end.0;
        self.prefetch.spawn(async move {
            let start_time = Instant::now();
            let read_page = async {
                if is_following && count > 0 {
                    return client.wait_for_page(from, count, min_size).await;
                }
                // The page's certificate ends the range. Without leaves, it is the only result.
                if !is_following {
                    client
                        .raise_checkpoint(if count > 0 { end } else { u64::MAX }, min_size)
                        .await?;
                }
                client.read_page(from, count, min_size).await
            };
            (read_page.await, start_time.elapsed())
        });
    }
}

impl Node {
    pub fn build_freshness(&self, known: &TrustedCheckpoint, min_size: u64) -> proto::Freshness {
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

    pub async fn read(
        mut self,
        from: Position,
        max_count: u64,
        min_size: u64,
    ) -> Result<Page, NodeError> {
        let known = self.client.get_trusted_checkpoint();
        let end = from.0.saturating_add(max_count).max(min_size);
        let request = proto::ReadRequest {
            freshness: Some(self.build_freshness(&known, min_size)),
            from_position: from.0,
            max_count,
            use_known_size: known.certificate.is_some()
                && max_count > 0
                && end <= known.checkpoint.size,
            awaits_validated_blocks: self.awaits_validated_blocks,
            accepts_omitted_proof: known.can_link_later(),
        };
        let result = self.fetch_page(request, &known, min_size).await;
        if request.use_known_size && matches!(result, Err(NodeError::Invalid(_))) {
            // Only the node's own certificate tells a fork from a faulty node.
            let probe = proto::ReadRequest { max_count: 0, use_known_size: false, ..request };
            if let Err(fork @ NodeError::Fork(_)) =
                Box::pin(self.fetch_page(probe, &known, min_size)).await
            {
                return Err(fork);
            }
        }
        result
    }

    async fn fetch_page(
        &mut self,
        request: proto::ReadRequest,
        known: &TrustedCheckpoint,
        min_size: u64,
    ) -> Result<Page, NodeError> {
        let (from, max_count) = (Position(request.from_position), request.max_count);
        let response = self.send_read(request).await?;
        let certificate = match (response.prefix, &known.certificate) {
            (None, Some(certificate)) if request.use_known_size => certificate.clone(),
            (prefix, _) => {
                let base = known.get_proof_base(response.omits_consistency_proof);
                self.verify_prefix(prefix, &base, min_size.max(known.checkpoint.size)).await?
            }
        };
        if response.omits_consistency_proof {
            // A reachable archive shows a fork now. Otherwise the background task keeps asking.
            let new = certificate.clone().into();
            let proof = Box::pin(self.clone().get_consistency_proof(known, &new));
            tokio::time::timeout(CATCH_UP_WAIT, proof).await.ok();
            self.client.check_fork()?;
        }

        let available_count = certificate.checkpoint().size.saturating_sub(from.0).min(max_count);
        let leaf_count = response.leaves.len() as u64;
        if !(available_count.min(1)..=available_count).contains(&leaf_count) {
            return Err(NodeError::from_violation(format!(
                "the page has {leaf_count} leaves, and the range has {available_count}"
            )));
        }
        let is_auditor = matches!(self.client.find_role(), Some(ClientRole::Auditor(_)));
        let leaves = (response.leaves.into_iter().enumerate())
            .map(|(index, leaf)| decode_leaf(Position(from.0 + index as u64), leaf, is_auditor))
            .collect::<Result<Vec<_>, _>>()?;
        let mut range_proof = RangeProof::default();
        if !leaves.is_empty() {
            let leaf_hashes: Vec<_> = leaves.iter().map(|leaf| leaf.leaf_hash).collect();
            range_proof.hashes = decode_hashes(&response.range_proof)?;
            let runs = [(from.0, &leaf_hashes[..])];
            range_proof.verify(Frontier::default(), runs, certificate.checkpoint())?;
        }
        let entries = leaves.iter().filter_map(|leaf| leaf.entry.as_ref());
        if leaf_count < available_count
            && is_short_page(leaves.len(), entries.map(|entry| entry.payload.len()).sum())
        {
            self.client.0.router.record_slow_node(self.id, read_time());
        }
        Ok(Page { leaves, certificate, range_proof })
    }
}

fn decode_leaf(
    position: Position,
    leaf: proto::Leaf,
    requires_content: bool,
) -> Result<Leaf, VerifyError> {
    use proto::leaf::Content;
    let (leaf_hash, entry, configuration_record) = match leaf.content {
        Some(Content::LeafHash(hash)) if !requires_content => (decode(&hash)?, None, None),
        Some(Content::Entry(entry)) => {
            let entry = Entry::try_from(entry)?;
            (entry.compute_leaf_hash(), Some(entry), None)
        }
        Some(Content::ConfigurationRecord(encoded)) => {
            let record: Arc<ConfigurationRecord> = decode(&encoded)?;
            (record.compute_leaf_hash(), None, Some(record))
        }
        _ => return Err(VerifyError::Malformed(format!("leaf {position} has no content"))),
    };
    Ok(Leaf { position, leaf_hash, entry, configuration_record })
}
