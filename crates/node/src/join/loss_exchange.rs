//! J7: gets the signed losses that operators install while the node runs, and those that its peers have.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use nuvale_consensus::{JoinReply, JoinRequest, Transfer, TransferGoal};
use nuvale_execution::MAX_LOSS_BYTES;
use nuvale_storage::Ledger;
use nuvale_types::encoding::decode;
use nuvale_types::{Digest, NodeId};

use super::SignedLosses;
use super::service::{JoinClient, ReceivedReply};

/// Each round asks one peer, so the messages of a node do not grow with the cluster.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the delay that a faulty peer causes in its round.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);

pub struct LossExchange {
    pub client: JoinClient,
    pub ledger: Arc<Ledger>,
    pub losses: Arc<SignedLosses>,
}

impl LossExchange {
    pub fn run(self) -> Infallible {
        let mut last_peer = None;
        loop {
            let epochs = self.ledger.get_epochs();
            self.losses.update_epochs(&epochs);
            self.losses.load_installed_files(&epochs);
            self.ledger.set_lost_ranges(&self.losses.get_ranges());
            if let Err(error) = self.losses.save_files() {
                tracing::warn!(%error, "cannot yet save a signed loss");
            }
            let peers = self.client.peers.list_connected().into_iter();
            last_peer = peers.min_by_key(|peer| (Some(*peer) <= last_peer, *peer));
            last_peer.inspect(|peer| self.client.send_request(*peer, JoinRequest::LossDigests));
            if let Some((peer, digest)) = self.wait_for_unknown_digest(last_peer)
                && let Err(error) = self.fetch_loss(peer, digest)
            {
                tracing::warn!(%peer, %digest, %error, "cannot get a peer's signed loss");
            }
        }
    }

    /// Ignores all replies but that of `peer`. Returns `None` at the end of the round.
    fn wait_for_unknown_digest(&self, peer: Option<NodeId>) -> Option<(NodeId, Digest)> {
        let deadline = Instant::now() + ROUND_INTERVAL;
        while Instant::now() < deadline {
            if let Some(ReceivedReply { sender, reply, .. }) = self.client.wait_for_reply()
                && let JoinReply::LossDigests(digests) = reply
                && Some(sender) == peer
                && let Some(digest) = digests.into_iter().find(|it| !self.losses.contains_loss(*it))
            {
                return Some((sender, digest));
            }
        }
        None
    }

    fn fetch_loss(&self, peer: NodeId, digest: Digest) -> anyhow::Result<()> {
        let bytes = self.transfer_loss(peer, digest).context("the transfer has ended early")?;
        self.losses.insert_loss(decode(&bytes)?, &self.ledger.get_epochs()).map(drop)
    }

    fn transfer_loss(&self, peer: NodeId, digest: Digest) -> Option<Vec<u8>> {
        let (client, deadline) = (&self.client, Instant::now() + TRANSFER_TIMEOUT);
        let mut transfer = Transfer::<Vec<u8>>::new(0..1, MAX_LOSS_BYTES + size_of::<u32>());
        while transfer.is_serving(peer) && Instant::now() < deadline {
            let goal = TransferGoal {
                peers: &[peer],
                max_faulty: 0,
                end_index: 1,
                bytes_per_second: None,
            };
            for (_, request) in transfer.poll_requests(client.clock.read_time(), goal) {
                client.send_request(peer, JoinRequest::Loss { digest, request });
            }
            if let Some(ReceivedReply { sender, reply, .. }) = client.wait_for_reply()
                && let JoinReply::Loss { digest: page_digest, page } = reply
                && page_digest == digest
            {
                transfer.handle_page(client.clock.read_time(), sender, page);
            }
            if let Some((_, bytes)) = transfer.take_item() {
                return Some(bytes);
            }
        }
        None
    }
}
