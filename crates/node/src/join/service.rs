//! Answers the requests of peers that join or repair, and queues the replies to this node's own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use nuvale_consensus::{
    JoinReply, JoinRequest, Page, PageRequest, SnapshotProvider, SnapshotRecorder, SnapshotReply,
    SnapshotRequest,
};
use nuvale_execution::JoinSnapshot;
use nuvale_flow::limits::MAX_READS_PER_PEER;
use nuvale_flow::peer::Channel;
use nuvale_storage::Ledger;
use nuvale_types::encoding::encode;
use nuvale_types::{Digest, Height, NodeId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::AcceptedLosses;
use super::derived_snapshots::DerivedSnapshots;
use super::gap_query::GapQuery;
use crate::clock::Clock;
use crate::peer::{Frame, JoinHandler, Peers};
use crate::stored_blocks::{PageCertificates, StoredBlocks};

/// The items of this digest are [`Ledger::iter_snapshots_after_gaps`], for releases without [`GapQuery`].
pub const STORED_SNAPSHOTS_DIGEST: Digest = Digest::ZERO;
/// The only item of this digest is [`AcceptedLosses::list_losses`].
pub const ACCEPTED_LOSSES_DIGEST: Digest = Digest([1; 32]);
/// The only item of this digest is [`Ledger::list_history_gaps`]. It is unavailable during an outage of the
/// archive, and while the node has not replayed its whole log.
pub const HISTORY_GAPS_DIGEST: Digest = Digest([2; 32]);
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
    has_deferred_replay: bool,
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
        has_deferred_replay: bool,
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
            has_deferred_replay,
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
                let next_block = (epoch, Height(request.first_index.saturating_add(1)));
                let certificates = match self.losses.contains_block(next_block) {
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
            JoinRequest::Snapshot(request) => {
                let Some(permit) = self.permits.try_acquire_permit(peer) else { return };
                let service = self.clone();
                tokio::task::spawn_blocking(move || {
                    let reply = match request {
                        SnapshotRequest::Page { digest, request } if is_history_digest(digest) => {
                            SnapshotReply::Page { digest, page: service.read_page(digest, request) }
                        }
                        _ => {
                            let mut provider = service.provider.lock();
                            let now = service.clock.read_time();
                            provider.handle_request(now, peer, request, || service.recorder.lock())
                        }
                    };
                    drop(permit);
                    send_reply(&service.peers, peer, &JoinReply::Snapshot(reply));
                });
            }
        }
    }

    fn queue_reply(&self, sender: NodeId, host_key: PublicKey, reply: JoinReply) {
        let queue = match reply {
            JoinReply::Repair { .. } => &self.repair_replies,
            JoinReply::Snapshot(SnapshotReply::Page { digest, .. })
                if is_history_digest(digest) =>
            {
                &self.history_replies
            }
            JoinReply::History { .. } => &self.history_replies,
            JoinReply::Snapshot(_) => &self.snapshot_replies,
        };
        if let Some(permit) = queue.permits.try_acquire_permit(sender) {
            // This fails once the node has nothing more to fetch.
            queue.sender.send((ReceivedReply { sender, host_key, reply }, permit)).ok();
        }
    }
}

/// Whether the `history` thread requests `digest`, which then names no attested snapshot.
fn is_history_digest(digest: Digest) -> bool {
    [STORED_SNAPSHOTS_DIGEST, ACCEPTED_LOSSES_DIGEST, HISTORY_GAPS_DIGEST].contains(&digest)
        || GapQuery::decode_digest(digest).is_some()
}

impl JoinService {
    /// Answers a request for which [`is_history_digest`] holds.
    fn read_page(&self, digest: Digest, request: PageRequest) -> Page<Vec<u8>> {
        let ledger = &self.stored_blocks.ledger;
        let item = match (digest, request.first_index) {
            (STORED_SNAPSHOTS_DIGEST, index) => {
                let mut stored =
                    ledger.iter_snapshots_after_gaps().filter(|it| it.has_recent_blocks());
                stored.nth(index as usize).map(JoinSnapshot::encode)
            }
            (ACCEPTED_LOSSES_DIGEST, 0) => Some(encode(&self.losses.list_losses())),
            (HISTORY_GAPS_DIGEST, 0) => {
                let may_hide_blocks = self.has_deferred_replay
                    || ledger.has_log_gaps()
                    || ledger.get_status().archive.is_some_and(|it| it.unreachable_since.is_some());
                (!may_hide_blocks).then(|| encode(&ledger.list_history_gaps()))
            }
            (_, 0) => GapQuery::decode_digest(digest).and_then(|it| self.encode_gap_end(it)),
            _ => None,
        };
        Page::from_items(request, item)
    }

    fn encode_gap_end(&self, GapQuery { first_block, end_size }: GapQuery) -> Option<Vec<u8>> {
        let ledger = &self.stored_blocks.ledger;
        let derived = self.derived_snapshots.derive_snapshot(ledger, &self.losses, first_block);
        (ledger.iter_snapshots_after_gaps().chain(derived.as_deref()))
            .filter(|snapshot| snapshot.state().get_epoch_and_height() >= first_block)
            .min_by_key(|snapshot| snapshot.state().get_epoch_and_height())
            .filter(|snapshot| snapshot.state().frontier().size() < end_size)
            .map(JoinSnapshot::encode)
    }
}
