//! Answers the requests of peers that join or repair, and queues the replies to this node's own.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use nuvale_consensus::{
    JoinReply, JoinRequest, Page, PageRequest, SnapshotProvider, SnapshotRecorder, SnapshotReply,
    SnapshotRequest,
};
use nuvale_flow::limits::MAX_READS_PER_PEER;
use nuvale_flow::peer::Channel;
use nuvale_storage::Ledger;
use nuvale_types::encoding::encode;
use nuvale_types::{Digest, NodeId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::AcceptedLosses;
use super::derived_snapshots::DerivedSnapshots;
use crate::clock::Clock;
use crate::peer::{Frame, JoinHandler, Peers};
use crate::stored_blocks::{PageCertificates, StoredBlocks};

/// The items of this digest are [`Ledger::iter_snapshots_after_gaps`] and [`DerivedSnapshots`], newest first.
/// Earlier releases answer that it is unavailable, as for any unknown digest.
pub const STORED_SNAPSHOTS_DIGEST: Digest = Digest::ZERO;
/// The only item of this digest is [`AcceptedLosses::list_losses`].
pub const ACCEPTED_LOSSES_DIGEST: Digest = Digest([1; 32]);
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
    losses: Arc<AcceptedLosses>,
    derived_snapshots: DerivedSnapshots,
    permits: PeerPermits,
    snapshot_replies: ReplyQueue,
    history_replies: ReplyQueue,
    repair_replies: ReplyQueue,
}

/// The access of the `join`, the `history` or the `repair` thread to the peers.
pub struct JoinClient {
    pub clock: Clock,
    pub peers: Arc<Peers>,
    replies: Receiver<(ReceivedReply, OwnedSemaphorePermit)>,
}

impl JoinClient {
    pub fn send_request(&self, peer: NodeId, request: JoinRequest) {
        self.peers.send_frame(peer, Channel::CatchUp, Frame::JoinRequest(encode(&request).into()));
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
    /// Also returns the clients of the `join`, the `history` and the `repair` thread.
    pub fn start(
        clock: Clock,
        ledger: Arc<Ledger>,
        peers: Arc<Peers>,
        recorder: Arc<Mutex<SnapshotRecorder>>,
        losses: Arc<AcceptedLosses>,
    ) -> (Arc<Self>, [JoinClient; 3]) {
        let [snapshot, history, repair] = [(); 3].map(|()| {
            let (sender, replies) = crossbeam_channel::unbounded();
            let queue = ReplyQueue { permits: PeerPermits::default(), sender };
            (queue, JoinClient { clock, peers: peers.clone(), replies })
        });
        let service = Arc::new(Self {
            clock,
            stored_blocks: StoredBlocks::new(ledger, peers.clone()),
            peers,
            recorder,
            losses,
            derived_snapshots: DerivedSnapshots::default(),
            provider: Mutex::default(),
            permits: PeerPermits::default(),
            snapshot_replies: snapshot.0,
            history_replies: history.0,
            repair_replies: repair.0,
        });
        tokio::spawn(service.clone().remove_expired_snapshots());
        (service, [snapshot.1, history.1, repair.1])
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
                self.stored_blocks.spawn_read(peer, epoch, request, PageCertificates::Logged, send);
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
            JoinRequest::Snapshot(request) => {
                let Some(permit) = self.permits.try_acquire_permit(peer) else { return };
                let service = self.clone();
                tokio::task::spawn_blocking(move || {
                    let (mut provider, now) = (service.provider.lock(), service.clock.read_time());
                    let reply = match request {
                        SnapshotRequest::Page { digest: STORED_SNAPSHOTS_DIGEST, request } => {
                            read_snapshot_page(
                                &service.stored_blocks.ledger,
                                &service.derived_snapshots,
                                request,
                            )
                        }
                        SnapshotRequest::Page { digest: ACCEPTED_LOSSES_DIGEST, request } => {
                            let item = (request.first_index == 0)
                                .then(|| encode(&service.losses.list_losses()));
                            SnapshotReply::Page {
                                digest: ACCEPTED_LOSSES_DIGEST,
                                page: Page::from_items(request, item),
                            }
                        }
                        _ => {
                            provider.handle_request(now, peer, request, || service.recorder.lock())
                        }
                    };
                    drop((provider, permit));
                    send_reply(&service.peers, peer, &JoinReply::Snapshot(reply));
                    // It may outlast the peer's timeout, so the peer's next search gets the result.
                    if let SnapshotRequest::Page { digest: STORED_SNAPSHOTS_DIGEST, .. } = request {
                        service
                            .derived_snapshots
                            .derive_snapshot(&service.stored_blocks.ledger, &service.losses);
                    }
                });
            }
        }
    }

    fn queue_reply(&self, sender: NodeId, host_key: PublicKey, reply: JoinReply) {
        let queue = match reply {
            JoinReply::Repair { .. } => &self.repair_replies,
            JoinReply::Snapshot(SnapshotReply::Page {
                digest: STORED_SNAPSHOTS_DIGEST | ACCEPTED_LOSSES_DIGEST,
                ..
            })
            | JoinReply::History { .. } => &self.history_replies,
            JoinReply::Snapshot(_) => &self.snapshot_replies,
        };
        if let Some(permit) = queue.permits.try_acquire_permit(sender) {
            // This fails once the node has nothing more to fetch.
            queue.sender.send((ReceivedReply { sender, host_key, reply }, permit)).ok();
        }
    }
}

fn read_snapshot_page(
    ledger: &Ledger,
    derived: &DerivedSnapshots,
    request: PageRequest,
) -> SnapshotReply {
    let derived = derived.list_snapshots();
    let mut snapshots =
        Vec::from_iter(ledger.iter_snapshots_after_gaps().chain(derived.iter().map(Arc::as_ref)));
    snapshots.sort_by_key(|snapshot| Reverse(snapshot.state().get_epoch_and_height()));
    let page = match snapshots.get(request.first_index as usize) {
        Some(snapshot) => Page::from_encoded_item(request, &encode(&snapshot.encode())),
        None => Page::from_items(request, []),
    };
    SnapshotReply::Page { digest: STORED_SNAPSHOTS_DIGEST, page }
}
