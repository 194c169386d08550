//! J4: fetches the history that precedes the snapshot, while the node votes.

use std::thread;
use std::time::{Duration, Instant};

use nuvale_consensus::{HistoryFetcher, JoinReply};
use nuvale_storage::HistoryWriter;
use prometheus_client::metrics::counter::Counter;

use super::service::{JoinClient, ReceivedReply};

const SPACE_POLL_INTERVAL: Duration = Duration::from_secs(10);

pub struct Backfill {
    pub client: JoinClient,
    pub bytes_per_second: u64,
    pub fetched_bytes: Counter,
}

impl Backfill {
    /// Returns only with an error, because `writer` keeps the history's scrubber and archiver running.
    pub fn run(self, mut writer: HistoryWriter) -> anyhow::Result<()> {
        nuvale_storage::lower_thread_priority();
        self.fetch_history(&mut writer)?;
        loop {
            thread::park();
        }
    }

    fn fetch_history(self, writer: &mut HistoryWriter) -> anyhow::Result<()> {
        let (client, mut fetcher) =
            (&self.client, HistoryFetcher::new(writer.recovered(), writer.target()));
        if !fetcher.is_complete() {
            tracing::info!(size = writer.target().size, "fetching the history before the snapshot");
        }
        let mut page_started_at = Instant::now();
        while !fetcher.is_complete() {
            while !writer.has_space() {
                tracing::warn!(
                    "the disk has no space for more history: grow it, or name an archive"
                );
                thread::sleep(SPACE_POLL_INTERVAL);
            }
            let (now, peers) = (client.clock.read_time(), client.peers.list_connected());
            if let Some((peer, request)) = fetcher.poll_request(now, &peers) {
                client.send_request(peer, request);
                page_started_at = Instant::now();
            }
            let Some(ReceivedReply { sender, reply: JoinReply::History(page), .. }) =
                client.wait_for_reply()
            else {
                continue;
            };
            let page_bytes = borsh::object_length(&page)?;
            let Some(commits) = fetcher.handle_page(client.clock.read_time(), sender, page)? else {
                continue;
            };
            writer.append_commits(&commits)?;
            self.fetched_bytes.inc_by(page_bytes as u64);
            let page_duration =
                Duration::from_secs_f64(page_bytes as f64 / self.bytes_per_second as f64);
            thread::sleep(page_duration.saturating_sub(page_started_at.elapsed()));
        }
        writer.seal()?;
        tracing::info!(
            size = writer.target().size,
            "the history is complete, and confirms the snapshot"
        );
        Ok(())
    }
}
