//! Answers the requests of joining peers, and queues the replies to this node's own.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender};
use nuvale_consensus::{HistoryPage, JoinReply, JoinRequest, SnapshotProvider, SnapshotRecorder};
use nuvale_flow::peer::Channel;
use nuvale_storage::{BlockPage, Ledger, StoredBlock};
use nuvale_types::encoding::encode;
use nuvale_types::{Epoch, Height, NodeId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::clock::Clock;
use crate::peer::{Frame, JoinHandler, Peers};

const MAX_HISTORY_PAGE_BYTES: usize = 4 << 20;
/// One peer's requests and replies that may be in progress or queued. Further ones are dropped.
const MAX_MESSAGES_PER_PEER: usize = 4;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
const REPLY_POLL_INTERVAL: Duration = Duration::from_millis(50);

pub struct ReceivedReply {
    pub sender: NodeId,
    pub host_key: PublicKey,
    pub reply: JoinReply,
}

pub struct JoinService {
    clock: Clock,
    ledger: Arc<Ledger>,
    peers: Arc<Peers>,
    recorder: Arc<Mutex<SnapshotRecorder>>,
    provider: Mutex<SnapshotProvider>,
    permits: Mutex<BTreeMap<NodeId, Arc<Semaphore>>>,
    replies: Sender<(ReceivedReply, OwnedSemaphorePermit)>,
}

/// The `join` thread's access to the peers.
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

impl JoinService {
    pub fn start(
        clock: Clock,
        ledger: Arc<Ledger>,
        peers: Arc<Peers>,
        recorder: Arc<Mutex<SnapshotRecorder>>,
    ) -> (Arc<Self>, JoinClient) {
        let (replies, receiver) = crossbeam_channel::unbounded();
        let client = JoinClient { clock, peers: peers.clone(), replies: receiver };
        let (provider, permits) = Default::default();
        let service = Arc::new(Self { clock, ledger, peers, recorder, provider, permits, replies });
        tokio::spawn(service.clone().remove_expired_snapshots());
        (service, client)
    }

    async fn remove_expired_snapshots(self: Arc<Self>) {
        loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            if let Some(mut provider) = self.provider.try_lock() {
                provider.remove_expired(self.clock.read_time(), || self.recorder.lock());
            }
        }
    }

    fn try_acquire_permit(&self, peer: NodeId) -> Option<OwnedSemaphorePermit> {
        let create_semaphore = || Arc::new(Semaphore::new(MAX_MESSAGES_PER_PEER));
        let semaphore = self.permits.lock().entry(peer).or_insert_with(create_semaphore).clone();
        semaphore.try_acquire_owned().ok()
    }

    fn build_reply(&self, peer: NodeId, request: JoinRequest) -> JoinReply {
        match request {
            JoinRequest::Snapshot(request) => {
                let (mut provider, now) = (self.provider.lock(), self.clock.read_time());
                JoinReply::Snapshot(
                    provider.handle_request(now, peer, request, || self.recorder.lock()),
                )
            }
            JoinRequest::History { epoch, from_height } => {
                JoinReply::History(self.read_history_page(epoch, from_height))
            }
        }
    }

    /// Storage logs the damage that it finds. After an empty page the peer asks another node.
    fn read_history_page(&self, epoch: Epoch, from_height: Height) -> HistoryPage {
        let BlockPage { blocks, certificate } =
            self.ledger.read_blocks(epoch, from_height, MAX_HISTORY_PAGE_BYTES).unwrap_or_default();
        // These give the peer's later receipts the time of their entries.
        let read_logged = |stored: &StoredBlock| {
            self.ledger
                .get_reader()
                .read_certificates_after(&stored.block.header)
                .unwrap_or_default()
        };
        let certificates = blocks.iter().flat_map(read_logged).chain(certificate).collect();
        let blocks = blocks.into_iter().map(|StoredBlock { block, batches }| {
            (block, batches.into_iter().map(Vec::from).collect())
        });
        HistoryPage { epoch, from_height, blocks: blocks.collect(), certificates }
    }
}

impl JoinHandler for Arc<JoinService> {
    fn serve_request(&self, peer: NodeId, request: JoinRequest) {
        let Some(permit) = self.try_acquire_permit(peer) else { return };
        let service = self.clone();
        tokio::task::spawn_blocking(move || {
            let frame = Frame::JoinReply(encode(&service.build_reply(peer, request)).into());
            service.peers.send_frame(peer, Channel::CatchUp, frame);
            drop(permit);
        });
    }

    fn queue_reply(&self, sender: NodeId, host_key: PublicKey, reply: JoinReply) {
        if let Some(permit) = self.try_acquire_permit(sender) {
            // This fails once the node has nothing more to fetch.
            self.replies.send((ReceivedReply { sender, host_key, reply }, permit)).ok();
        }
    }
}
