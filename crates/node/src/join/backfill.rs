//! J4: fetches the history that precedes the snapshot, while the node votes.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use nuvale_consensus::{FalseSnapshotError, HistoryFetcher, Input, JoinReply};
use nuvale_execution::{Commit, ExecutedBlock, LostRange, LostRanges};
use nuvale_storage::{HistoryWriter, Ledger, StorageError};
use prometheus_client::metrics::counter::Counter;

use super::SignedLosses;
use super::service::{JoinClient, ReceivedReply};
use crate::events::EventSender;

const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// A part that gains no block for this long no longer delays the later parts.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The batches that one thread executes while another stores the previous ones.
const STEP_BYTES: usize = 4 << 20;
const MAX_PAGES_PER_STEP: usize = 32;

pub struct Backfill {
    pub client: JoinClient,
    pub ledger: Arc<Ledger>,
    pub losses: Arc<SignedLosses>,
    pub data_directory: PathBuf,
    pub events: EventSender,
    pub needs_restart: Arc<AtomicBool>,
    /// The operator's limit.
    pub bytes_per_second: Option<NonZeroU64>,
    pub fetched_bytes: Counter,
}

/// The transfer of one part of the history. It continues in a signed loss, because a restored backup may
/// have those blocks.
struct PartFetch<'writer> {
    writer: &'writer mut HistoryWriter,
    fetcher: HistoryFetcher,
    /// Of the last step. The writer does not have them yet.
    executed_commits: Vec<Commit>,
    /// `None` until the transfer starts.
    progressed_at: Option<Instant>,
    has_reported_stall: bool,
}

impl PartFetch<'_> {
    /// Stores the previous step's commits meanwhile, and returns the fetcher's result.
    fn run_step(
        &mut self,
        max_bytes: usize,
    ) -> Result<Result<Vec<Commit>, FalseSnapshotError>, StorageError> {
        let Self { writer, fetcher, executed_commits, .. } = self;
        let result = thread::scope(|scope| {
            let has_commits = !executed_commits.is_empty();
            let store_commits = || writer.queue_commits(std::mem::take(executed_commits));
            let builder = thread::Builder::new().name("history-store".into());
            let storing = has_commits.then(|| builder.spawn_scoped(scope, store_commits).ok());
            let result = fetcher.poll_commits(max_bytes);
            let stored = storing.flatten().map(|it| it.join().expect("storing has panicked"));
            stored.transpose().map(|_| result)
        })?;
        // Commits remain if the thread could not start.
        self.queue_commits().map(|()| result)
    }

    fn queue_commits(&mut self) -> Result<(), StorageError> {
        match self.executed_commits.is_empty() {
            true => Ok(()),
            false => self.writer.queue_commits(std::mem::take(&mut self.executed_commits)),
        }
    }

    /// Gives the writer the fetcher's state.
    fn flush_commits(&mut self) -> Result<(), StorageError> {
        self.queue_commits()?;
        self.writer.flush_commits()
    }

    fn is_stalled(&self, lost: &LostRanges) -> bool {
        lost.contains_blocks(&self.writer.get_missing_blocks())
            || self.progressed_at.is_some_and(|time| time.elapsed() >= STALL_TIMEOUT)
    }

    /// Whether the history after `range` needs a part between this one and its target.
    fn needs_part_after(&self, range: &LostRange) -> bool {
        let (state, target, resume) = (self.writer.state(), self.writer.target(), range.resume);
        let key = (resume.epoch, resume.height);
        state.get_epoch_and_height() < key
            && key < (target.epoch, target.height)
            && (state.frontier().size()..=target.size).contains(&resume.size)
    }

    fn report_stall(&mut self, lost: &LostRanges) {
        let blocks = self.writer.get_missing_blocks();
        let is_stalled = self.is_stalled(lost) && !lost.contains_blocks(&blocks);
        if is_stalled && !std::mem::replace(&mut self.has_reported_stall, true) {
            let (epoch, height) = blocks.start;
            tracing::info!(
                %epoch, %height,
                "the history is stalled outside the signed losses: if no node or backup has this \
                 block, run `nuvale recovery declare-loss`"
            );
        }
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

    fn fetch_history(&self, writers: &mut [HistoryWriter]) -> anyhow::Result<()> {
        let mut fetches = Vec::new();
        for writer in writers {
            fetches.extend(self.prepare_fetch(writer)?);
        }
        while !fetches.is_empty() {
            let lost = self.ledger.get_lost_ranges();
            if !lost.get_blocks().is_empty() {
                fetches.iter_mut().try_for_each(PartFetch::flush_commits)?;
            }
            if self.insert_parts(&fetches, &lost)? {
                tracing::info!("restarting to fetch the history after a signed loss");
                self.needs_restart.store(true, Ordering::SeqCst);
                self.events.send_input(Input::Shutdown);
                return Ok(());
            }
            self.send_requests(&mut fetches, &lost);
            let is_busy = fetches.iter().any(|fetch| !fetch.executed_commits.is_empty());
            self.receive_pages(&mut fetches, is_busy);
            let has_loss = !lost.get_blocks().is_empty();
            for mut fetch in std::mem::take(&mut fetches) {
                // The decisions on a loss need every received block, and the writer's state to be the fetcher's.
                let is_open =
                    self.advance_fetch(&mut fetch, if has_loss { usize::MAX } else { STEP_BYTES })?;
                let is_idle = fetch.executed_commits.is_empty() && !self.client.has_reply();
                if !is_open || is_idle || has_loss {
                    fetch.flush_commits()?;
                }
                if is_open && self.store_boundary_blocks(&mut fetch, &lost)? {
                    fetches.push(fetch);
                }
            }
        }
        Ok(())
    }

    /// Returns `None` if the part is complete.
    fn prepare_fetch<'writer>(
        &self,
        writer: &'writer mut HistoryWriter,
    ) -> anyhow::Result<Option<PartFetch<'writer>>> {
        let fetcher = HistoryFetcher::new(writer.recovered(), writer.target());
        if fetcher.is_complete() {
            writer.seal()?;
            return Ok(None);
        }
        tracing::info!(size = writer.target().size, "fetching the history before the snapshot");
        Ok(Some(PartFetch {
            writer,
            fetcher,
            executed_commits: Vec::new(),
            progressed_at: None,
            has_reported_stall: false,
        }))
    }

    /// J7: adds a part for each signed `resume` within a gap. Returns whether there was any.
    fn insert_parts(&self, fetches: &[PartFetch<'_>], lost: &LostRanges) -> anyhow::Result<bool> {
        let mut has_inserted = false;
        for fetch in fetches {
            for range in lost.get_ranges().iter().filter(|range| fetch.needs_part_after(range)) {
                let snapshot = self.losses.find_snapshot(range.resume, &self.ledger.get_epochs());
                let snapshot = snapshot.expect("a verified loss has the snapshot of each range");
                match fetch.writer.insert_part(&self.data_directory, &snapshot) {
                    Err(error) if error.is_out_of_space() => thread::sleep(SPACE_POLL_INTERVAL),
                    result => has_inserted = result.map(|()| true)?,
                }
            }
        }
        Ok(has_inserted)
    }

    /// The parts start oldest first, each once the earlier ones are stalled.
    fn send_requests(&self, fetches: &mut [PartFetch<'_>], lost: &LostRanges) {
        let client = &self.client;
        for fetch in &mut *fetches {
            fetch.progressed_at.get_or_insert_with(Instant::now);
            if !fetch.is_stalled(lost) {
                break;
            }
            fetch.report_stall(lost);
        }
        let is_active = |it: &&PartFetch<'_>| it.progressed_at.is_some() && !it.is_stalled(lost);
        let active_count = fetches.iter().filter(is_active).count().max(1);
        let bytes_per_second =
            self.bytes_per_second.map(|it| it.get().div_ceil(active_count as u64));
        for fetch in fetches.iter_mut().filter(|fetch| fetch.progressed_at.is_some()) {
            while !fetch.writer.has_space() {
                tracing::warn!(
                    "the disk has no space for more history: grow it, or name an archive"
                );
                thread::sleep(SPACE_POLL_INTERVAL);
                fetch.progressed_at = Some(Instant::now());
            }
            let (now, peers) = (client.clock.read_time(), client.peers.list_connected());
            for (peer, request) in fetch.fetcher.poll_requests(now, &peers, bytes_per_second) {
                client.send_request(peer, request);
            }
        }
    }

    /// Takes the queued replies. Unless `is_busy`, it waits briefly for the first.
    fn receive_pages(&self, fetches: &mut [PartFetch<'_>], is_busy: bool) {
        // A peer that keeps sending unrequested pages must not hold up the step.
        for index in 0..MAX_PAGES_PER_STEP {
            let should_wait = index == 0 && !is_busy;
            let reply =
                (should_wait || self.client.has_reply()).then(|| self.client.wait_for_reply());
            let Some(ReceivedReply { sender, reply, .. }) = reply.flatten() else { return };
            let JoinReply::History { epoch, page } = reply else { continue };
            // A fetcher ignores a page that it has not requested.
            let pages = std::iter::repeat_n(page, fetches.len());
            for (fetch, page) in fetches.iter_mut().zip(pages) {
                fetch.fetcher.receive_page(self.client.clock.read_time(), sender, epoch, page);
            }
        }
    }

    /// Returns whether `fetch` continues.
    fn advance_fetch(&self, fetch: &mut PartFetch<'_>, max_bytes: usize) -> anyhow::Result<bool> {
        let result = fetch.run_step(max_bytes)?;
        // J6: nothing proves the stream heads of a `resume`, so a false one must not stop this node.
        if result.is_err() && (fetch.writer.is_target_inserted() || fetch.writer.is_part_inserted())
        {
            tracing::error!(
                "the history contradicts the snapshot after a signed loss, so its transfer ends: \
                 declare the loss again without the report that has that snapshot"
            );
            return Ok(false);
        }
        let commits = result?;
        commits.iter().try_for_each(|commit| self.record_progress(fetch, &commit.blocks))?;
        fetch.executed_commits = commits;
        if fetch.fetcher.is_complete() {
            fetch.flush_commits()?;
            fetch.writer.seal()?;
        }
        Ok(!fetch.fetcher.is_complete())
    }

    /// J7: stores the blocks up to the next signed `before`. Returns whether `fetch` continues.
    fn store_boundary_blocks(
        &self,
        fetch: &mut PartFetch<'_>,
        lost: &LostRanges,
    ) -> anyhow::Result<bool> {
        let get_rank = |range: &&LostRange| (range.before.height, !range.is_before_confirmed);
        let Some(range) = fetch.writer.iter_boundaries(lost).min_by_key(get_rank) else {
            return Ok(true);
        };
        match fetch.fetcher.take_boundary_blocks(range.before) {
            Ok(None) => {}
            Ok(Some(blocks)) => {
                fetch.writer.append_boundary_blocks(&blocks)?;
                self.record_progress(fetch, &blocks)?;
            }
            Err(error) => {
                tracing::error!(%error, "the blocks before a signed loss are invalid");
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn record_progress(
        &self,
        fetch: &mut PartFetch<'_>,
        blocks: &[Arc<ExecutedBlock>],
    ) -> std::io::Result<()> {
        for block in blocks.iter().map(|executed| &executed.full_block) {
            let bytes = borsh::object_length(&block.block)? + block.get_encoded_batch_bytes();
            self.fetched_bytes.inc_by(bytes as u64);
            (fetch.progressed_at, fetch.has_reported_stall) = (Some(Instant::now()), false);
        }
        Ok(())
    }
}
