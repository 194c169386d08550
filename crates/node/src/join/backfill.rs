//! J4: fetches the history that precedes the snapshot, while the node votes.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use nuvale_consensus::{BlockPage, HistoryFetcher, Input, JoinReply, PageContent};
use nuvale_storage::{HistoryWriter, Ledger};
use nuvale_types::{Epoch, Height, NodeId};
use prometheus_client::metrics::counter::Counter;

use super::AcceptedLosses;
use super::gap::{Gap, Refusals};
use super::gap_end_probe::GapEndProbe;
use super::lost_blocks::SnapshotSearch;
use super::service::{JoinClient, ReceivedReply};
use crate::events::EventSender;

const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// A part that gains no commit for this long no longer delays the later parts.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// J6: the interval between searches starts at `STALL_TIMEOUT`, and doubles up to this.
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(300);

pub struct Backfill {
    pub client: JoinClient,
    pub ledger: Arc<Ledger>,
    pub losses: Arc<AcceptedLosses>,
    pub node_id: NodeId,
    pub data_directory: PathBuf,
    pub events: EventSender,
    pub needs_restart: Arc<AtomicBool>,
    pub bytes_per_second: u64,
    pub fetched_bytes: Counter,
}

/// The transfer of one part of the history.
struct PartFetch<'writer> {
    writer: &'writer mut HistoryWriter,
    fetcher: HistoryFetcher,
    progressed_at: Instant,
    /// The connected peers whose last answer since `progressed_at` is that they lack the next block.
    refusing_ids: BTreeSet<NodeId>,
    /// When a peer last sent data of the next block.
    served_at: Option<Instant>,
    /// The last block of which each peer has sent data, unless it has refused one since.
    served_blocks: BTreeMap<NodeId, (Epoch, Height)>,
    end_probe: GapEndProbe,
    /// The highest block that the verification of a snapshot has reached.
    max_verified_block: Cell<Option<(Epoch, u64)>>,
}

impl PartFetch<'_> {
    fn is_stalled(&self) -> bool {
        self.writer.is_gap_accepted() || self.progressed_at.elapsed() >= STALL_TIMEOUT
    }

    /// J7: the blocks exist, so the copy is incomplete without them.
    fn record_served_block(&mut self) {
        self.served_at = Some(Instant::now());
        mark_gap_served(self.writer);
    }

    /// Ignores the repeat of a failed verification, which would make the node unready at each search.
    fn record_verified_block(&self, block: (Epoch, u64)) {
        if self.max_verified_block.get() < Some(block) {
            self.max_verified_block.set(Some(block));
            mark_gap_served(self.writer);
        }
    }
}

fn mark_gap_served(writer: &HistoryWriter) {
    if writer.set_gap_refused(false) {
        tracing::warn!("a peer serves lost blocks: the copy is incomplete until it has them");
    }
}

impl Backfill {
    /// Returns only with an error, because `writers` keep the history's scrubbers and archivers running.
    pub fn run(self, mut writers: Vec<HistoryWriter>) -> anyhow::Result<()> {
        nuvale_storage::lower_thread_priority();
        self.fetch_history(&mut writers)?;
        if let Some(status) = self.ledger.find_history_status().filter(|it| it.is_complete) {
            let size = status.snapshot_size;
            tracing::info!(size, "the history is complete, and confirms the snapshot");
        }
        drop(self);
        loop {
            thread::park();
        }
    }

    /// Fetches the parts oldest first. A stalled one continues beside the next.
    fn fetch_history(&self, writers: &mut [HistoryWriter]) -> anyhow::Result<()> {
        let inserted_count = writers.iter().filter(|it| it.is_target_inserted()).count();
        let (mut waiting, mut fetches) = (writers.iter_mut(), Vec::new());
        let (mut search_interval, mut next_search_time) = (STALL_TIMEOUT, Instant::now());
        loop {
            fetches.iter().for_each(|fetch| self.accept_lost_gap(fetch, inserted_count));
            if fetches.iter().all(PartFetch::is_stalled) {
                if let Some(writer) = waiting.next() {
                    fetches.extend(start_fetch(writer)?);
                    continue;
                }
                if fetches.is_empty() {
                    return Ok(());
                }
                if fetches.iter().any(|it| !it.writer.is_gap_accepted() || it.end_probe.is_served())
                    && Instant::now() >= next_search_time
                {
                    if self.insert_part(&fetches, inserted_count, search_interval)? {
                        self.needs_restart.store(true, Ordering::SeqCst);
                        self.events.send_input(Input::Shutdown);
                        return Ok(());
                    }
                    next_search_time = Instant::now() + search_interval;
                    search_interval = MAX_SEARCH_INTERVAL.min(2 * search_interval);
                }
            }
            self.send_requests(&mut fetches);
            if let Some(ReceivedReply { sender, reply, .. }) = self.client.wait_for_reply()
                && let JoinReply::History { epoch, page } = reply
            {
                // A fetcher ignores a page that it has not requested.
                let pages = std::iter::repeat_n(page, fetches.len());
                for (mut fetch, page) in std::mem::take(&mut fetches).into_iter().zip(pages) {
                    if self.store_page(&mut fetch, sender, epoch, page)? {
                        fetches.push(fetch);
                    }
                }
            }
        }
    }

    fn describe_gap(&self, fetch: &PartFetch<'_>, inserted_part_count: usize) -> Gap {
        let (epochs, last_block) = (self.ledger.get_epochs(), fetch.writer.get_epoch_and_height());
        let (configuration, quorum) =
            (epochs.current().configuration(), epochs.current().quorums().quorum);
        let lacks_block = |id| id == self.node_id || fetch.refusing_ids.contains(&id);
        let voter_count = configuration.nodes.iter().filter(|voter| lacks_block(voter.id)).count();
        // A peer at its limit of reads refuses too.
        let is_served = fetch.served_at.is_some_and(|time| time.elapsed() < STALL_TIMEOUT);
        // A source of lost blocks that is down may have the next one too.
        let has_source = configuration.iter_all_nodes().any(|node| {
            fetch
                .served_blocks
                .get(&node.id)
                .is_some_and(|block| self.losses.contains_block(*block))
        });
        let refusals = if !fetch.is_stalled() || is_served || voter_count < quorum {
            Refusals::Few
        } else if has_source || !self.client.peers.list_connected().into_iter().all(lacks_block) {
            Refusals::Quorum
        } else {
            Refusals::Connected
        };
        Gap {
            last_block,
            size: fetch.writer.get_size(),
            last_lost_block: self.losses.skip_lost_blocks(last_block),
            refusals,
            stall_duration: fetch.progressed_at.elapsed(),
            inserted_part_count,
        }
    }

    /// J7. The transfer continues, because a restored backup may have the blocks.
    fn accept_lost_gap(&self, fetch: &PartFetch<'_>, inserted_count: usize) {
        let (writer, target) = (&fetch.writer, fetch.writer.target());
        let gap = self.describe_gap(fetch, inserted_count);
        if !gap.is_lost_until(target) {
            return;
        }
        writer.accept_gap();
        if gap.is_refused() && !writer.set_gap_refused(true) {
            let positions = writer.get_size()..target.size;
            tracing::warn!(?positions, "the copy counts as complete without lost blocks");
        }
    }

    fn send_requests(&self, fetches: &mut [PartFetch<'_>]) {
        let client = &self.client;
        let active_count = fetches.iter().filter(|it| !it.is_stalled()).count().max(1);
        let bytes_per_second = Some(self.bytes_per_second.div_ceil(active_count as u64));
        for fetch in fetches {
            while !fetch.writer.has_space() {
                tracing::warn!(
                    "the disk has no space for more history: grow it, or name an archive"
                );
                thread::sleep(SPACE_POLL_INTERVAL);
                fetch.progressed_at = Instant::now();
            }
            let (now, peers) = (client.clock.read_time(), client.peers.list_connected());
            fetch.refusing_ids.retain(|node_id| peers.contains(node_id));
            for (peer, request) in fetch.fetcher.poll_requests(now, &peers, bytes_per_second) {
                client.send_request(peer, request);
            }
            let (writer, target) = (&fetch.writer, fetch.writer.target());
            if writer.is_gap_accepted() && writer.get_size() < target.size {
                fetch.end_probe.send_requests(client, &self.ledger.get_epochs(), target);
            }
        }
    }

    /// Returns whether `fetch` continues.
    fn store_page(
        &self,
        fetch: &mut PartFetch<'_>,
        sender: NodeId,
        epoch: Epoch,
        page: BlockPage,
    ) -> anyhow::Result<bool> {
        fetch.end_probe.handle_page(sender, epoch, &page);
        if (epoch, page.page.request.first_index) == fetch.fetcher.get_next_block() {
            match page.page.content {
                PageContent::Unavailable => {
                    fetch.refusing_ids.insert(sender);
                    fetch.served_blocks.remove(&sender);
                }
                _ => {
                    let height = Height(page.page.request.first_index);
                    fetch.served_blocks.insert(sender, (epoch, height));
                    fetch.refusing_ids.remove(&sender);
                    fetch.record_served_block();
                }
            }
        }
        let result = fetch.fetcher.handle_page(self.client.clock.read_time(), sender, epoch, page);
        // J6: one faulty peer may have sent that snapshot, and must not stop this node.
        if result.is_err() && fetch.writer.is_target_inserted() {
            tracing::error!(
                "the history does not give the snapshot that a peer has sent after lost blocks, so \
                 this copy stays incomplete: empty the data directory"
            );
            return Ok(false);
        }
        let commits = result?;
        fetch.writer.append_commits(&commits)?;
        for executed in commits.iter().flat_map(|commit| &commit.blocks) {
            let block = &executed.full_block;
            let bytes = borsh::object_length(&block.block)? + block.get_batch_bytes();
            self.fetched_bytes.inc_by(bytes as u64);
            fetch.refusing_ids.clear();
            fetch.record_served_block();
            fetch.progressed_at = Instant::now();
        }
        if fetch.fetcher.is_complete() {
            fetch.writer.seal()?;
        }
        Ok(!fetch.fetcher.is_complete())
    }

    /// J6: returns whether it has added a part after one of the `stalled` ones.
    fn insert_part(
        &self,
        stalled: &[PartFetch<'_>],
        inserted_count: usize,
        timeout: Duration,
    ) -> anyhow::Result<bool> {
        let (epochs, bytes_per_second) = (self.ledger.get_epochs(), self.bytes_per_second);
        let search =
            SnapshotSearch { client: &self.client, epochs: &epochs, bytes_per_second, timeout };
        if stalled.iter().any(|it| search.has_recovery_since(it.writer.get_epoch_and_height().0)) {
            search.fetch_losses(&self.losses);
        }
        for fetch @ PartFetch { writer, .. } in stalled {
            let gap = self.describe_gap(fetch, inserted_count);
            if !gap.needs_search() {
                tracing::info!(
                    size = gap.size,
                    "the history is stalled, and no block is known to be lost"
                );
                continue;
            }
            // A peer that also has the first block needs no further part.
            let has_later_blocks = gap.is_refused() && fetch.end_probe.is_served();
            if gap.is_lost_until(writer.target()) && !has_later_blocks {
                continue;
            }
            let Some(snapshot) =
                search.find_snapshot(gap, writer.target(), |it| fetch.record_verified_block(it))
            else {
                continue;
            };
            match writer.insert_part(&self.data_directory, &snapshot) {
                Err(error) if error.is_out_of_space() => return Ok(false),
                result => result?,
            }
            let size = snapshot.state().frontier().size();
            tracing::info!(
                size,
                "restarting to fetch the history after blocks that no peer serves"
            );
            return Ok(true);
        }
        Ok(false)
    }
}

/// Returns `None` if the part is complete.
fn start_fetch(writer: &mut HistoryWriter) -> anyhow::Result<Option<PartFetch<'_>>> {
    let fetcher = HistoryFetcher::new(writer.recovered(), writer.target());
    if fetcher.is_complete() {
        writer.seal()?;
        return Ok(None);
    }
    tracing::info!(size = writer.target().size, "fetching the history before the snapshot");
    Ok(Some(PartFetch {
        writer,
        fetcher,
        progressed_at: Instant::now(),
        refusing_ids: BTreeSet::new(),
        served_at: None,
        served_blocks: BTreeMap::new(),
        end_probe: GapEndProbe::default(),
        max_verified_block: Cell::new(None),
    }))
}
