//! J4: fetches the history that precedes the snapshot, while the node votes.

use std::thread;
use std::time::Duration;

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
    /// Returns only with an error, because `writers` keep the history's scrubbers and archivers running.
    pub fn run(self, mut writers: Vec<HistoryWriter>) -> anyhow::Result<()> {
        nuvale_storage::lower_thread_priority();
        writers.iter_mut().try_for_each(|writer| self.fetch_history(writer))?;
        let size = writers.last().map(|writer| writer.target().size);
        tracing::info!(size, "the history is complete, and confirms the snapshot");
        drop(self);
        loop {
            thread::park();
        }
    }

    fn fetch_history(&self, writer: &mut HistoryWriter) -> anyhow::Result<()> {
        let (client, mut fetcher) =
            (&self.client, HistoryFetcher::new(writer.recovered(), writer.target()));
        if !fetcher.is_complete() {
            tracing::info!(size = writer.target().size, "fetching the history before the snapshot");
        }
        while !fetcher.is_complete() {
            while !writer.has_space() {
                tracing::warn!(
                    "the disk has no space for more history: grow it, or name an archive"
                );
                thread::sleep(SPACE_POLL_INTERVAL);
            }
            let (now, peers) = (client.clock.read_time(), client.peers.list_connected());
            for (peer, request) in fetcher.poll_requests(now, &peers, Some(self.bytes_per_second)) {
                client.send_request(peer, request);
            }
            if let Some(ReceivedReply { sender, reply, .. }) = client.wait_for_reply()
                && let JoinReply::History { epoch, page } = reply
            {
                let commits = fetcher.handle_page(client.clock.read_time(), sender, epoch, page)?;
                writer.append_commits(&commits)?;
                for executed in commits.iter().flat_map(|commit| &commit.blocks) {
                    let block = &executed.full_block;
                    let bytes = borsh::object_length(&block.block)? + block.get_batch_bytes();
                    self.fetched_bytes.inc_by(bytes as u64);
                }
            }
        }
        Ok(writer.seal()?)
    }
}
