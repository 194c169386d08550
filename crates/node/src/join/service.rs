//! Answers the requests of peers that join or repair, and queues the replies to this node's own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use nuvale_consensus::{
    JoinReply, JoinRequest, Page, PageRequest, SnapshotProvider, SnapshotRecorder,
};
use nuvale_flow::limits::MAX_READS_PER_PEER;
use nuvale_flow::peer::Channel;
use nuvale_types::encoding::encode;
use nuvale_types::{Digest, Height, NodeId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::SignedLosses;
use crate::clock::Clock;
use crate::peer::{Frame, JoinHandler, Peers, RequestedPages};
use crate::stored_blocks::{PageCertificates, StoredBlocks};

/// One peer's snapshot requests that may be in progress, or its replies in one queue. Further ones are dropped.
const MAX_MESSAGES_PER_PEER: usize = MAX_READS_PER_PEER;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct ReceivedReply {
    pub sender: NodeId,
    pub host_key: PublicKey,
    pub reply: JoinReply,
}

#[derive(Default)]
struct PeerPermits(Mutex<BTreeMap<NodeId, Arc<Semaphore>>>);

impl PeerPermits {
    fn try_acquire_permit(&self, peer: NodeId) -> Option<OwnedSemaphorePermit> {
        let create_semaphore = || Arc::new(Semaphore::new(MAX_MESSAGES_PER_PEER));
        let semaphore = self.0.lock().entry(peer).or_insert_with(create_semaphore).clone();
        semaphore.try_acquire_owned().ok()
    }
}

struct ReplyQueue {
    permits: PeerPermits,
    sender: Sender<(ReceivedReply, OwnedSemaphorePermit)>,
}

pub struct JoinService {
    clock: Clock,
    stored_blocks: StoredBlocks,
    peers: Arc<Peers>,
    recorder: Arc<Mutex<SnapshotRecorder>>,
    provider: Mutex<SnapshotProvider>,
    losses: Arc<SignedLosses>,
    /// The loss that was requested last, encoded as the item of a page.
    encoded_loss: Mutex<Option<(Digest, Vec<u8>)>>,
    permits: PeerPermits,
    requested_pages: Arc<RequestedPages>,
    snapshot_replies: ReplyQueue,
    history_replies: ReplyQueue,
    repair_replies: ReplyQueue,
    loss_replies: ReplyQueue,
}

/// The access of the `join`, `history`, `repair` or `losses` thread to the peers.
pub struct JoinClient {
    pub clock: Clock,
    pub peers: Arc<Peers>,
    requested_pages: Arc<RequestedPages>,
    replies: Receiver<(ReceivedReply, OwnedSemaphorePermit)>,
}

impl JoinClient {
    pub fn send_request(&self, peer: NodeId, request: JoinRequest) {
        if let JoinRequest::History { epoch, request } = request {
            self.requested_pages.record_request(peer, epoch, request);
        }
        self.peers.send_frame(peer, Channel::CatchUp, Frame::JoinRequest(encode(&request).into()));
    }

    pub fn has_reply(&self) -> bool {
        !self.replies.is_empty()
    }

    /// Returns `None` after a short timeout, so that the caller can run its timers.
    pub fn wait_for_reply(&self) -> Option<ReceivedReply> {
        self.replies.recv_timeout(REPLY_POLL_INTERVAL).ok().map(|(reply, _permit)| reply)
    }
}

fn send_reply(peers: &Peers, peer: NodeId, reply: &JoinReply) {
    peers.send_frame(peer, Channel::CatchUp, Frame::JoinReply(encode(reply).into()));
}

impl JoinService {
    /// Also returns the clients of the `join`, `history`, `repair` and `losses` threads.
    pub fn start(
        clock: Clock,
        stored_blocks: StoredBlocks,
        peers: Arc<Peers>,
        recorder: Arc<Mutex<SnapshotRecorder>>,
        losses: Arc<SignedLosses>,
    ) -> (Arc<Self>, [JoinClient; 4]) {
        let requested_pages = Arc::<RequestedPages>::default();
        let [snapshot, history, repair, loss] = [(); 4].map(|()| {
            let (sender, replies) = crossbeam_channel::unbounded();
            let queue = ReplyQueue { permits: PeerPermits::default(), sender };
            let requested_pages = requested_pages.clone();
            (queue, JoinClient { clock, peers: peers.clone(), requested_pages, replies })
        });
        let service = Arc::new(Self {
            clock,
            stored_blocks,
            peers,
            recorder,
            losses,
            encoded_loss: Mutex::default(),
            provider: Mutex::default(),
            permits: PeerPermits::default(),
            requested_pages,
            snapshot_replies: snapshot.0,
            history_replies: history.0,
            repair_replies: repair.0,
            loss_replies: loss.0,
        });
        tokio::spawn(service.clone().remove_expired_snapshots());
        (service, [snapshot.1, history.1, repair.1, loss.1])
    }

    async fn remove_expired_snapshots(self: Arc<Self>) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            if let Some(mut provider) = self.provider.try_lock() {
                provider.remove_expired(self.clock.read_time(), || self.recorder.lock());
            }
        }
    }
}

impl JoinHandler for Arc<JoinService> {
    fn serve_request(&self, peer: NodeId, request: JoinRequest) {
        match request {
            JoinRequest::History { epoch, request } => {
                let send = move |peers: &_, page| {
                    send_reply(peers, peer, &JoinReply::History { epoch, page })
                };
                let next_block = (epoch, Height(request.first_index.saturating_add(1)));
                let certificates = match self.losses.get_ranges().contains_block(next_block) {
                    true => PageCertificates::Undamaged,
                    false => PageCertificates::Logged,
                };
                self.stored_blocks.spawn_read(peer, epoch, request, certificates, send);
            }
            JoinRequest::Repair { epoch, request } => {
                let send = move |peers: &_, page| {
                    send_reply(peers, peer, &JoinReply::Repair { epoch, page })
                };
                self.stored_blocks.spawn_read(
                    peer,
                    epoch,
                    request,
                    PageCertificates::Unneeded,
                    send,
                );
            }
            JoinRequest::Snapshot(request) => self.spawn_reply(peer, move |service| {
                let (mut provider, now) = (service.provider.lock(), service.clock.read_time());
                let lock_recorder = || service.recorder.lock();
                JoinReply::Snapshot(provider.handle_request(now, peer, request, lock_recorder))
            }),
            JoinRequest::LossDigests => {
                let digests = self.losses.list_losses().into_keys().collect();
                send_reply(&self.peers, peer, &JoinReply::LossDigests(digests));
            }
            JoinRequest::Loss { digest, request } => self.spawn_reply(peer, move |service| {
                JoinReply::Loss { digest, page: service.read_loss_page(digest, request) }
            }),
        }
    }

    fn queue_reply(&self, sender: NodeId, host_key: PublicKey, mut reply: JoinReply) {
        let queue = match reply {
            JoinReply::Repair { .. } => &self.repair_replies,
            JoinReply::LossDigests(_) | JoinReply::Loss { .. } => &self.loss_replies,
            JoinReply::History { .. } => &self.history_replies,
            JoinReply::Snapshot(_) => &self.snapshot_replies,
        };
        if let Some(permit) = queue.permits.try_acquire_permit(sender) {
            if let JoinReply::History { epoch, page } = &mut reply {
                let epochs = self.stored_blocks.ledger.get_epochs();
                self.requested_pages.verify_requested_page(sender, *epoch, page, &epochs);
            }
            // This fails once the node has nothing more to fetch.
            queue.sender.send((ReceivedReply { sender, host_key, reply }, permit)).ok();
        }
    }
}

impl JoinService {
    fn spawn_reply(
        self: &Arc<Self>,
        peer: NodeId,
        build_reply: impl FnOnce(&Self) -> JoinReply + Send + 'static,
    ) {
        let Some(permit) = self.permits.try_acquire_permit(peer) else { return };
        let service = self.clone();
        tokio::task::spawn_blocking(move || {
            let reply = build_reply(&service);
            drop(permit);
            send_reply(&service.peers, peer, &reply);
        });
    }

    fn read_loss_page(&self, digest: Digest, request: PageRequest) -> Page<Vec<u8>> {
        let Some(loss) = self.losses.list_losses().remove(&digest) else {
            return Page::from_items(request, []);
        };
        let mut cached = self.encoded_loss.lock();
        cached.take_if(|(cached_digest, _)| *cached_digest != digest);
        let (_, encoded) = cached.get_or_insert_with(|| (digest, encode(&encode(&loss))));
        Page::from_encoded_item(request, encoded)
    }
}
