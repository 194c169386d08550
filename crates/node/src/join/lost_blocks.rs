//! J6: finds a snapshot from which the history continues after blocks that a disaster has destroyed.

use std::time::{Duration, Instant};

use nuvale_consensus::{
    HistoryFetcher, JoinReply, JoinRequest, SnapshotReply, SnapshotRequest, Transfer, TransferGoal,
};
use nuvale_execution::{JoinSnapshot, Replay, SnapshotId};
use nuvale_types::{Committee, Epoch, EpochChain, Height, NodeId};

use super::service::{JoinClient, ReceivedReply, STORED_SNAPSHOTS_DIGEST};

/// As for an attested snapshot.
const MAX_SNAPSHOT_BYTES: usize = 512 << 20;

pub struct SnapshotSearch<'search> {
    pub client: &'search JoinClient,
    pub epochs: &'search EpochChain,
    pub bytes_per_second: u64,
    /// For each peer's snapshots, and for each commit during a verification.
    pub timeout: Duration,
}

impl SnapshotSearch<'_> {
    /// Returns the lowest of the peers' snapshots above `last_block` from which their blocks give `target`.
    pub fn find_snapshot(
        &self,
        last_block: (Epoch, Height),
        target: SnapshotId,
    ) -> Option<JoinSnapshot> {
        // Only a recovery accepts the loss of blocks.
        let mut later_epochs = (last_block.0.0..self.epochs.current().epoch().0).map(Epoch);
        later_epochs.find_map(|epoch| self.epochs.find_recovery_proof(epoch))?;
        let peers = self.client.peers.list_connected().into_iter();
        let mut snapshots: Vec<_> = peers
            .filter_map(|peer| self.fetch_snapshot_below(peer, target))
            .filter(|snapshot| snapshot.state().get_epoch_and_height() > last_block)
            .collect();
        snapshots.sort_by_key(|snapshot| snapshot.state().get_epoch_and_height());
        snapshots.into_iter().find(|snapshot| self.verify_snapshot(snapshot, target))
    }

    /// Returns the newest of the stored snapshots of `peer` that precede `target`.
    fn fetch_snapshot_below(&self, peer: NodeId, target: SnapshotId) -> Option<JoinSnapshot> {
        let (client, deadline) = (self.client, Instant::now() + self.timeout);
        let genesis = self.epochs.get_committee(Epoch(0)).ok()?;
        let mut transfer = Transfer::<Vec<u8>>::new(0..u64::MAX, MAX_SNAPSHOT_BYTES);
        while transfer.is_serving(peer) && Instant::now() < deadline {
            let end_index = transfer.get_next_index() + 1;
            let goal =
                TransferGoal { peers: &[peer], max_faulty: 0, end_index, bytes_per_second: None };
            for (_, request) in transfer.poll_requests(client.clock.read_time(), goal) {
                let request = SnapshotRequest::Page { digest: STORED_SNAPSHOTS_DIGEST, request };
                client.send_request(peer, JoinRequest::Snapshot(request));
            }
            if let Some(ReceivedReply { sender, reply, .. }) = client.wait_for_reply()
                && let JoinReply::Snapshot(SnapshotReply::Page { page, .. }) = reply
            {
                transfer.handle_page(client.clock.read_time(), sender, page);
            }
            let Some((_, bytes)) = transfer.take_item() else { continue };
            let snapshot = JoinSnapshot::decode(Committee::clone(genesis), &bytes).ok()?;
            if snapshot.state().get_epoch_and_height() < (target.epoch, target.height) {
                return Some(snapshot);
            }
        }
        None
    }

    /// Executes the committed blocks after `snapshot` without storing them. Returns whether they give `target`.
    fn verify_snapshot(&self, snapshot: &JoinSnapshot, target: SnapshotId) -> bool {
        let (client, size) = (self.client, snapshot.state().frontier().size());
        tracing::info!(size, "verifying a peer's snapshot that follows unavailable blocks");
        let mut recovered = Replay::new(snapshot.state().clone()).finish();
        snapshot.add_recent_blocks(&mut recovered);
        let mut fetcher = HistoryFetcher::new(&recovered, target);
        let mut progressed_at = Instant::now();
        while !fetcher.is_complete() && progressed_at.elapsed() < self.timeout {
            let (now, peers) = (client.clock.read_time(), client.peers.list_connected());
            for (peer, request) in fetcher.poll_requests(now, &peers, Some(self.bytes_per_second)) {
                client.send_request(peer, request);
            }
            if let Some(ReceivedReply { sender, reply, .. }) = client.wait_for_reply()
                && let JoinReply::History { epoch, page } = reply
            {
                match fetcher.handle_page(client.clock.read_time(), sender, epoch, page) {
                    Ok(commits) if commits.is_empty() => {}
                    Ok(_) => progressed_at = Instant::now(),
                    Err(_) => return false,
                }
            }
        }
        fetcher.is_complete()
    }
}
