//! J6: finds a snapshot from which the history continues after blocks that a disaster has destroyed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nuvale_consensus::{
    HistoryFetcher, JoinReply, JoinRequest, SnapshotReply, SnapshotRequest, Transfer, TransferGoal,
};
use nuvale_execution::{JoinSnapshot, Replay, SnapshotId};
use nuvale_types::encoding::decode;
use nuvale_types::{Committee, Digest, Epoch, EpochChain, NodeId};

use super::AcceptedLosses;
use super::gap::Gap;
use super::service::{ACCEPTED_LOSSES_DIGEST, JoinClient, ReceivedReply, STORED_SNAPSHOTS_DIGEST};

/// As for an attested snapshot.
const MAX_SNAPSHOT_BYTES: usize = 512 << 20;
/// About 500,000 ranges of lost blocks.
const MAX_LOSS_BYTES: usize = 16 << 20;

pub struct SnapshotSearch<'search> {
    pub client: &'search JoinClient,
    pub epochs: &'search EpochChain,
    pub bytes_per_second: u64,
    /// For each peer's snapshots, and for each commit during a verification.
    pub timeout: Duration,
}

impl SnapshotSearch<'_> {
    /// Returns the lowest of the peers' snapshots in `gap` from which their blocks give `target`.
    /// Calls `on_commit` with the next block after each page of commits.
    pub fn find_snapshot(
        &self,
        gap: Gap,
        target: SnapshotId,
        on_commit: impl Fn((Epoch, u64)),
    ) -> Option<JoinSnapshot> {
        let peers = self.client.peers.list_connected().into_iter();
        let mut snapshots: Vec<_> = peers
            .filter_map(|peer| self.fetch_snapshot_below(peer, target))
            .filter(|snapshot| gap.accepts_snapshot(snapshot.state().compute_snapshot_id()))
            .collect();
        // In a lost gap, only entries justify a restart.
        if gap.is_lost_until(target) {
            snapshots.retain(|snapshot| snapshot.state().frontier().size() < target.size);
        }
        // Only a recovery accepts the loss of entries.
        if !self.has_recovery_since(gap.last_block.0) {
            snapshots.retain(|snapshot| snapshot.state().frontier().size() == gap.size);
        }
        snapshots.sort_by_key(|snapshot| snapshot.state().get_epoch_and_height());
        snapshots.into_iter().find(|snapshot| self.verify_snapshot(snapshot, target, &on_commit))
    }

    pub fn has_recovery_since(&self, epoch: Epoch) -> bool {
        (epoch.0..self.epochs.current().epoch().0)
            .any(|it| self.epochs.find_recovery_proof(Epoch(it)).is_some())
    }

    /// J7: adds the peers' signed losses to `losses`.
    pub fn fetch_losses(&self, losses: &AcceptedLosses) {
        for peer in self.client.peers.list_connected() {
            let bytes = self.iter_items(peer, ACCEPTED_LOSSES_DIGEST, MAX_LOSS_BYTES).next();
            let received: BTreeMap<_, _> =
                bytes.and_then(|it| decode(&it).ok()).unwrap_or_default();
            let insert_loss = |(epoch, loss)| losses.insert_loss(self.epochs, epoch, loss);
            if let Err(error) = received.into_iter().try_for_each(insert_loss) {
                tracing::warn!(%peer, %error, "cannot store a peer's list of lost blocks");
            }
        }
    }

    /// Returns the newest of the stored snapshots of `peer` that precede `target`.
    fn fetch_snapshot_below(&self, peer: NodeId, target: SnapshotId) -> Option<JoinSnapshot> {
        let genesis = self.epochs.get_committee(Epoch(0)).ok()?;
        self.iter_items(peer, STORED_SNAPSHOTS_DIGEST, MAX_SNAPSHOT_BYTES)
            .map_while(|bytes| JoinSnapshot::decode(Committee::clone(genesis), &bytes).ok())
            .find(|snapshot| {
                snapshot.state().get_epoch_and_height() < (target.epoch, target.height)
            })
    }

    /// Transfers the items of `digest` from `peer`, until the timeout.
    fn iter_items(
        &self,
        peer: NodeId,
        digest: Digest,
        max_item_bytes: usize,
    ) -> impl Iterator<Item = Vec<u8>> {
        let (client, deadline) = (self.client, Instant::now() + self.timeout);
        let mut transfer = Transfer::<Vec<u8>>::new(0..u64::MAX, max_item_bytes);
        std::iter::from_fn(move || {
            while transfer.is_serving(peer) && Instant::now() < deadline {
                let end_index = transfer.get_next_index() + 1;
                let goal = TransferGoal {
                    peers: &[peer],
                    max_faulty: 0,
                    end_index,
                    bytes_per_second: None,
                };
                for (_, request) in transfer.poll_requests(client.clock.read_time(), goal) {
                    let request = SnapshotRequest::Page { digest, request };
                    client.send_request(peer, JoinRequest::Snapshot(request));
                }
                if let Some(ReceivedReply { sender, reply, .. }) = client.wait_for_reply()
                    && let JoinReply::Snapshot(SnapshotReply::Page { digest: page_digest, page }) =
                        reply
                    && page_digest == digest
                {
                    transfer.handle_page(client.clock.read_time(), sender, page);
                }
                if let Some((_, bytes)) = transfer.take_item() {
                    return Some(bytes);
                }
            }
            None
        })
    }

    /// Executes the committed blocks after `snapshot` without storing them. Returns whether they give `target`.
    fn verify_snapshot(
        &self,
        snapshot: &JoinSnapshot,
        target: SnapshotId,
        on_commit: impl Fn((Epoch, u64)),
    ) -> bool {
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
                    Ok(_) => {
                        progressed_at = Instant::now();
                        on_commit(fetcher.get_next_block());
                    }
                    Err(_) => return false,
                }
            }
        }
        fetcher.is_complete()
    }
}
