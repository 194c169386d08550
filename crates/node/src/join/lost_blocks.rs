//! J6: finds a snapshot from which the history continues after blocks that a disaster has destroyed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nuvale_consensus::{
    HistoryFetcher, JoinReply, JoinRequest, PageContent, SnapshotReply, SnapshotRequest, Transfer,
    TransferGoal,
};
use nuvale_execution::{JoinSnapshot, Replay, SnapshotId};
use nuvale_types::encoding::decode;
use nuvale_types::{Committee, Digest, Epoch, EpochChain, Height, NodeId};

use super::AcceptedLosses;
use super::gap::{Gap, STALL_TIMEOUT};
use super::gap_query::GapQuery;
use super::lost_block_sources::LostBlockSources;
use super::service::{ACCEPTED_LOSSES_DIGEST, JoinClient, ReceivedReply, STORED_SNAPSHOTS_DIGEST};

/// As for an attested snapshot.
const MAX_SNAPSHOT_BYTES: usize = 512 << 20;
/// About 500,000 ranges of lost blocks.
const MAX_LOSS_BYTES: usize = 16 << 20;
/// Bounds the time that a faulty peer adds to a search.
const MAX_SNAPSHOTS_PER_PEER: usize = 8;

/// What the peers' blocks show of a snapshot.
#[derive(Clone, Copy)]
enum Verification {
    /// They give the target, or at least one commit and then a signed loss.
    Passed,
    /// This lost block follows before any certificate.
    Uncertified((Epoch, Height)),
    Failed,
}

pub struct SnapshotSearch<'search> {
    pub client: &'search JoinClient,
    pub epochs: &'search EpochChain,
    pub losses: &'search AcceptedLosses,
    /// Called at each step of a verification, which can take days.
    pub check_sources: &'search dyn Fn(&LostBlockSources),
    pub bytes_per_second: u64,
    /// For each peer's snapshots, and for each commit during a verification.
    pub timeout: Duration,
}

impl SnapshotSearch<'_> {
    /// Returns the lowest of the peers' snapshots in `gap` that passes the verification. No peer has sent
    /// `first_block`. Extends `gap.last_lost_block` over blocks whose certificates are lost, and calls
    /// `on_commit` with the next block after each page of commits.
    pub fn find_snapshot(
        &self,
        gap: &mut Gap,
        first_block: (Epoch, Height),
        target: SnapshotId,
        sources: &mut LostBlockSources,
        on_commit: impl Fn((Epoch, u64)),
    ) -> Option<JoinSnapshot> {
        // In a lost gap, only entries justify a restart.
        let mut end_size = target.size + u64::from(!gap.is_lost_until(target));
        // Only a recovery accepts the loss of entries.
        if !self.has_recovery_since(gap.last_block.0) {
            end_size = end_size.min(gap.size + 1);
        }
        let sizes = gap.size..end_size;
        let fetch_candidate = |peer, first_block, index: usize| {
            let snapshot = self.fetch_snapshot(peer, GapQuery { first_block, end_size });
            let snapshot = match index {
                0 => snapshot.or_else(|| self.fetch_snapshot_below(peer, target)),
                _ => snapshot,
            }?;
            let id = snapshot.state().compute_snapshot_id();
            ((id.epoch, id.height) < (target.epoch, target.height) && sizes.contains(&id.size))
                .then_some(((id, peer), (snapshot, index)))
        };
        let peers = self.client.peers.list_connected().into_iter();
        let mut candidates =
            BTreeMap::from_iter(peers.filter_map(|peer| fetch_candidate(peer, first_block, 0)));
        let mut results = BTreeMap::new();
        while let Some(((id, peer), (snapshot, index))) = candidates.pop_first() {
            let verify = || match gap.accepts_snapshot(id) {
                true => self.verify_snapshot(&snapshot, target, sources, &on_commit),
                false => Verification::Failed,
            };
            match *results.entry(id).or_insert_with(verify) {
                Verification::Passed => return Some(snapshot),
                Verification::Uncertified(lost_block) => {
                    if (id.epoch, id.height) <= gap.last_lost_block {
                        let last_block = self.losses.skip_lost_blocks(lost_block);
                        gap.last_lost_block = gap.last_lost_block.max(last_block);
                    }
                    if index + 1 < MAX_SNAPSHOTS_PER_PEER {
                        candidates.extend(fetch_candidate(peer, lost_block, index + 1));
                    }
                }
                Verification::Failed => {}
            }
        }
        None
    }

    pub fn has_recovery_since(&self, epoch: Epoch) -> bool {
        (epoch.0..self.epochs.current().epoch().0)
            .any(|it| self.epochs.find_recovery_proof(Epoch(it)).is_some())
    }

    /// J7: adds the peers' signed losses to `losses`.
    pub fn fetch_losses(&self) {
        for peer in self.client.peers.list_connected() {
            let bytes = self.iter_items(peer, ACCEPTED_LOSSES_DIGEST, MAX_LOSS_BYTES).next();
            let received: BTreeMap<_, _> =
                bytes.and_then(|it| decode(&it).ok()).unwrap_or_default();
            let insert_loss = |(epoch, loss)| self.losses.insert_loss(self.epochs, epoch, loss);
            if let Err(error) = received.into_iter().try_for_each(insert_loss) {
                tracing::warn!(%peer, %error, "cannot store a peer's list of lost blocks");
            }
        }
    }

    fn fetch_snapshot(&self, peer: NodeId, query: GapQuery) -> Option<JoinSnapshot> {
        let genesis = self.epochs.get_committee(Epoch(0)).ok()?;
        let bytes = self.iter_items(peer, query.encode_digest(), MAX_SNAPSHOT_BYTES).next()?;
        JoinSnapshot::decode_for_history(Committee::clone(genesis), &bytes).ok()
    }

    /// Returns the newest of the stored snapshots of `peer` that precede `target`. Releases up to 0.6.0
    /// answer no [`GapQuery`].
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

    /// Executes the committed blocks after `snapshot` without storing them.
    fn verify_snapshot(
        &self,
        snapshot: &JoinSnapshot,
        target: SnapshotId,
        sources: &mut LostBlockSources,
        on_commit: impl Fn((Epoch, u64)),
    ) -> Verification {
        let (client, size) = (self.client, snapshot.state().frontier().size());
        tracing::info!(size, "verifying a peer's snapshot that follows unavailable blocks");
        let mut recovered = Replay::new(snapshot.state().clone()).finish();
        snapshot.add_recent_blocks(&mut recovered);
        let mut fetcher = HistoryFetcher::new(&recovered, target);
        let (mut progressed_at, mut has_commit) = (Instant::now(), false);
        // The last block that each peer has refused, unless it has sent data since.
        let mut refused_blocks = BTreeMap::new();
        while !fetcher.is_complete() {
            (self.check_sources)(sources);
            let (now, peers) = (client.clock.read_time(), client.peers.list_connected());
            let (epoch, height) = fetcher.get_next_block();
            let (next_block, stall_duration) = ((epoch, Height(height)), progressed_at.elapsed());
            if stall_duration >= STALL_TIMEOUT
                && self.losses.contains_block(next_block)
                && !peers.is_empty()
                && peers.iter().all(|peer| refused_blocks.get(peer) == Some(&next_block))
            {
                return match has_commit {
                    true => Verification::Passed,
                    false => Verification::Uncertified(next_block),
                };
            }
            if stall_duration >= self.timeout {
                return Verification::Failed;
            }
            for (peer, request) in fetcher.poll_requests(now, &peers, Some(self.bytes_per_second)) {
                client.send_request(peer, request);
            }
            if let Some(ReceivedReply { sender, reply, .. }) = client.wait_for_reply()
                && let JoinReply::History { epoch, page } = reply
            {
                if (epoch, Height(page.page.request.first_index)) == next_block {
                    match page.page.content {
                        PageContent::Unavailable => refused_blocks.insert(sender, next_block),
                        _ => refused_blocks.remove(&sender),
                    };
                }
                sources.record_page(self.losses, sender, epoch, &page);
                match fetcher.handle_page(client.clock.read_time(), sender, epoch, page) {
                    Ok(commits) if commits.is_empty() => {}
                    Ok(_) => {
                        (progressed_at, has_commit) = (Instant::now(), true);
                        on_commit(fetcher.get_next_block());
                    }
                    Err(_) => return Verification::Failed,
                }
            }
        }
        Verification::Passed
    }
}
