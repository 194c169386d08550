//! J4: fetches the history that precedes the snapshot, while the node votes.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use nuvale_consensus::{BlockPage, HistoryFetcher, Input, JoinReply, PageContent, SnapshotReply};
use nuvale_storage::{HistoryWriter, Ledger};
use nuvale_types::{Epoch, Height, NodeId};
use prometheus_client::metrics::counter::Counter;

use super::AcceptedLosses;
use super::gap::{Gap, MAX_STALL_DURATION, Refusals, STALL_TIMEOUT};
use super::gap_end_probe::GapEndProbe;
use super::gap_query::GapQuery;
use super::lost_block_sources::LostBlockSources;
use super::lost_blocks::SnapshotSearch;
use super::service::{HISTORY_GAPS_DIGEST, JoinClient, ReceivedReply};
use crate::events::EventSender;
use crate::recovery_files::is_block_voided;

const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(10);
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
    /// The connected peers whose last answer since `progressed_at` is that they lack the next block,
    /// with the time of the first such answer.
    refusal_times: BTreeMap<NodeId, Instant>,
    /// When a peer last sent data of the next block.
    served_at: Option<Instant>,
    /// The highest [`Gap::last_lost_block`] that a search has found.
    last_lost_block: Cell<Option<(Epoch, Height)>>,
    end_probe: GapEndProbe,
    /// The highest block that the verification of a snapshot has reached.
    max_verified_block: Cell<Option<(Epoch, u64)>>,
}

impl PartFetch<'_> {
    fn is_stalled(&self) -> bool {
        self.writer.is_gap_accepted() || self.progressed_at.elapsed() >= STALL_TIMEOUT
    }

    /// The first block that no peer has sent.
    fn get_next_block(&self) -> (Epoch, Height) {
        let (epoch, height) = self.fetcher.get_next_block();
        (epoch, Height(height))
    }

    /// J7: whether `node_id`, which lacks the positions `gaps`, can add no entry to this part.
    fn is_source_exhausted(&self, node_id: NodeId, gaps: &[Range<u64>]) -> bool {
        let positions = self.writer.get_size()..self.writer.target().size;
        let skip_gap = |position, gap: &Range<u64>| {
            if gap.contains(&position) { gap.end } else { position }
        };
        gaps.iter().rev().fold(positions.start, skip_gap) >= positions.end
            || !self.end_probe.is_served_by(node_id)
                && (self.refusal_times.get(&node_id))
                    .is_some_and(|time| time.elapsed() >= MAX_STALL_DURATION)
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
        let epochs = self.ledger.get_epochs();
        let configuration = epochs.current().configuration();
        let mut sources =
            LostBlockSources::load_file(&self.data_directory, configuration, self.node_id);
        loop {
            let are_sources_connected = self.check_sources(&fetches, &sources);
            fetches.iter().for_each(|fetch| {
                self.accept_lost_gap(fetch, are_sources_connected, inserted_count)
            });
            if fetches.iter().all(PartFetch::is_stalled) {
                if let Some(writer) = waiting.next() {
                    if is_block_voided(&self.ledger.get_epochs(), writer.get_epoch_and_height()) {
                        tracing::error!(
                            "the history has blocks that a recovery has voided, so it stays \
                             incomplete: once the other copies are complete, empty the data directory"
                        );
                    }
                    fetches.extend(start_fetch(writer)?);
                    continue;
                }
                if fetches.is_empty() {
                    return Ok(());
                }
                sources.remove_sources(|node_id, gaps| {
                    fetches.iter().all(|fetch| fetch.is_source_exhausted(node_id, gaps))
                });
                if fetches.iter().any(|it| !it.writer.is_gap_accepted() || it.end_probe.is_served())
                    && Instant::now() >= next_search_time
                {
                    if self.insert_part(&fetches, &mut sources, inserted_count, search_interval)? {
                        self.needs_restart.store(true, Ordering::SeqCst);
                        self.events.send_input(Input::Shutdown);
                        return Ok(());
                    }
                    next_search_time = Instant::now() + search_interval;
                    search_interval = MAX_SEARCH_INTERVAL.min(2 * search_interval);
                }
            }
            self.send_requests(&mut fetches);
            sources.send_requests(&self.client);
            let Some(ReceivedReply { sender, reply, .. }) = self.client.wait_for_reply() else {
                continue;
            };
            match reply {
                JoinReply::History { epoch, page } => {
                    sources.record_page(&self.losses, sender, epoch, &page);
                    // A fetcher ignores a page that it has not requested.
                    let pages = std::iter::repeat_n(page, fetches.len());
                    for (mut fetch, page) in std::mem::take(&mut fetches).into_iter().zip(pages) {
                        if self.store_page(&mut fetch, sender, epoch, page)? {
                            fetches.push(fetch);
                        }
                    }
                }
                JoinReply::Snapshot(SnapshotReply::Page { digest: HISTORY_GAPS_DIGEST, page }) => {
                    sources.handle_page(sender, &page)
                }
                JoinReply::Snapshot(SnapshotReply::Page { digest, page }) => fetches
                    .iter_mut()
                    .for_each(|it| it.end_probe.handle_page(sender, digest, &page)),
                _ => {}
            }
        }
    }

    /// J7: makes the copy incomplete, and returns false, if a configured source is not connected.
    fn check_sources(&self, fetches: &[PartFetch<'_>], sources: &LostBlockSources) -> bool {
        let (epochs, peers) = (self.ledger.get_epochs(), self.client.peers.list_connected());
        let node_ids = epochs.current().configuration().iter_all_nodes().map(|node| node.id);
        let mut absent_ids = node_ids.filter(|id| *id != self.node_id && !peers.contains(id));
        let Some(node_id) = absent_ids.find(|id| sources.contains_node(*id)) else { return true };
        for fetch in fetches {
            if fetch.writer.set_gap_refused(false) {
                tracing::warn!(%node_id, "the copy is incomplete while a source of lost blocks is down");
            }
        }
        false
    }

    fn describe_gap(&self, fetch: &PartFetch<'_>, inserted_count: usize) -> Gap {
        let (epochs, last_block) = (self.ledger.get_epochs(), fetch.writer.get_epoch_and_height());
        let (configuration, quorum) =
            (epochs.current().configuration(), epochs.current().quorums().quorum);
        let lacks_block = |id| id == self.node_id || fetch.refusal_times.contains_key(&id);
        let voter_count = configuration.nodes.iter().filter(|voter| lacks_block(voter.id)).count();
        // A peer at its limit of reads refuses too.
        let is_served = fetch.served_at.is_some_and(|time| time.elapsed() < STALL_TIMEOUT);
        let refusals = if !fetch.is_stalled() || is_served || voter_count < quorum {
            Refusals::Few
        } else if !self.client.peers.list_connected().into_iter().all(lacks_block) {
            Refusals::Quorum
        } else {
            Refusals::Connected
        };
        // The lost blocks may have held the certificates of the last blocks before them.
        let next_block = Some(fetch.get_next_block()).filter(|it| self.losses.contains_block(*it));
        let lost_block =
            next_block.max(fetch.last_lost_block.get()).map_or(last_block, |it| it.max(last_block));
        Gap {
            last_block,
            size: fetch.writer.get_size(),
            last_lost_block: self.losses.skip_lost_blocks(lost_block),
            refusals,
            stall_duration: fetch.progressed_at.elapsed(),
            inserted_part_count: inserted_count.saturating_sub(self.losses.count_ranges()),
        }
    }

    /// J7. The transfer continues, because a restored backup may have the blocks.
    fn accept_lost_gap(
        &self,
        fetch: &PartFetch<'_>,
        are_sources_connected: bool,
        inserted_count: usize,
    ) {
        let (writer, target) = (&fetch.writer, fetch.writer.target());
        let gap = self.describe_gap(fetch, inserted_count);
        if !gap.is_lost_until(target) {
            return;
        }
        writer.accept_gap();
        if are_sources_connected && gap.is_refused() && !writer.set_gap_refused(true) {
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
            fetch.refusal_times.retain(|node_id, _| peers.contains(node_id));
            for (peer, request) in fetch.fetcher.poll_requests(now, &peers, bytes_per_second) {
                client.send_request(peer, request);
            }
            let (writer, target) = (&fetch.writer, fetch.writer.target());
            if writer.is_gap_accepted() && writer.get_size() < target.size {
                let query = GapQuery { first_block: fetch.get_next_block(), end_size: target.size };
                fetch.end_probe.send_requests(client, query);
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
        if (epoch, page.page.request.first_index) == fetch.fetcher.get_next_block() {
            match page.page.content {
                PageContent::Unavailable => {
                    fetch.refusal_times.entry(sender).or_insert_with(Instant::now);
                }
                _ => {
                    fetch.refusal_times.remove(&sender);
                    fetch.record_served_block();
                }
            }
        }
        let result = fetch.fetcher.handle_page(self.client.clock.read_time(), sender, epoch, page);
        // J6: one faulty peer may have sent that snapshot, and must not stop this node.
        if result.is_err() && (fetch.writer.is_target_inserted() || fetch.writer.is_part_inserted())
        {
            fetch.writer.set_gap_refused(false);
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
            fetch.refusal_times.clear();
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
        sources: &mut LostBlockSources,
        inserted_count: usize,
        timeout: Duration,
    ) -> anyhow::Result<bool> {
        let (epochs, bytes_per_second) = (self.ledger.get_epochs(), self.bytes_per_second);
        let search = SnapshotSearch {
            client: &self.client,
            epochs: &epochs,
            losses: &self.losses,
            check_sources: &|sources| _ = self.check_sources(stalled, sources),
            bytes_per_second,
            timeout,
        };
        if stalled.iter().any(|it| search.has_recovery_since(it.writer.get_epoch_and_height().0)) {
            search.fetch_losses();
        }
        for fetch in stalled {
            let target = fetch.writer.target();
            let mut gap = self.describe_gap(fetch, inserted_count);
            if !gap.needs_search() {
                tracing::info!(
                    size = gap.size,
                    "the history is stalled, and no block is known to be lost"
                );
                continue;
            }
            // A peer that also has the first block needs no further part.
            let has_later_blocks = gap.is_refused() && fetch.end_probe.is_served();
            if gap.is_lost_until(target) && !has_later_blocks {
                continue;
            }
            let on_commit = |block| fetch.record_verified_block(block);
            let snapshot =
                search.find_snapshot(&mut gap, fetch.get_next_block(), target, sources, on_commit);
            fetch.last_lost_block.set(Some(gap.last_lost_block));
            let Some(snapshot) = snapshot else { continue };
            match fetch.writer.insert_part(&self.data_directory, &snapshot) {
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
        refusal_times: BTreeMap::new(),
        served_at: None,
        last_lost_block: Cell::new(None),
        end_probe: GapEndProbe::default(),
        max_verified_block: Cell::new(None),
    }))
}
