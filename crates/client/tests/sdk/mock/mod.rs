//! Four nodes that serve one in-memory ledger, without consensus.

mod envelopes;
mod framed_reads;
mod keys;
mod ledger;
mod link;
mod service;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use nuvale_api::framing::{FRAMED_READ_PROTOCOL, GRPC_PROTOCOL};
use nuvale_api::proto::RefusalReason;
use nuvale_api::proto::ledger_server::LedgerServer;
use nuvale_api::tls::build_server_config;
use nuvale_client::{Client, ClientOptions, Cluster};
use nuvale_types::fixtures::{build_configuration, derive_host_key, derive_member_key};
use nuvale_types::{
    Configuration, Evidence, Header, MemberId, NodeId, PublicKey, StreamId, StreamKey,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::net::TcpListener;
use tokio::sync::{Notify, mpsc};
use tokio::task::AbortHandle;
use tokio_rustls::TlsAcceptor;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::io::InspectReader;

pub use self::keys::KEYED_VERSIONS;
pub use self::ledger::MockLedger;

/// Its writer prefers node 0.
pub const STREAM: StreamKey = StreamKey { member_id: MemberId(0), stream_id: StreamId(0) };

#[derive(Clone)]
pub enum Behavior {
    Honest,
    Recovering,
    /// Commits an empty block with the present time for each request that awaits a commit.
    CommitOnRequest,
    /// Answers each nonce with this encoded proof.
    ReplayCommitProof(bytes::Bytes),
    /// Commits submissions and never answers them.
    WithholdReceipts,
    /// Commits a submission and ends the call.
    CrashAfterCommit,
    DelayReceipts(Duration),
    Refuse(RefusalReason),
    /// Applies the rules of admission, as a real node does.
    RefuseInadmissibleEntries,
    /// Changes positions and payloads.
    Corrupt,
    OmitConsistencyProofs,
    /// Sends each leaf of a read as its hash.
    HideContent,
    /// Sends the leaves at these positions as their hashes.
    HidePositions(Vec<u64>),
    /// Like `HidePositions`, and refuses reads by stream, as if their entries were in an unreachable archive.
    HidePositionsWithoutArchive(Vec<u64>),
    /// Like `HidePositions`, and delays each read by stream.
    HidePositionsWithDelay(Vec<u64>, Duration),
    /// Never answers a read by stream at its barrier while it has had at most this many gRPC connections.
    HangUntilReconnect(usize),
    /// Ignores `with_earliest_certificates`.
    PostdateReceipts,
    /// Certifies each page of a stream with the newest certificate, and sends these as its ancestors.
    SendAncestorHeaders(Vec<Header>),
    IgnoreEvidenceRequests,
    /// Selects the entries at these positions exactly if they do not match.
    InvertSelection(Vec<u64>),
    /// The same, only in the responses to a request that repeats.
    InvertPushes(Vec<u64>),
    /// Never answers a request that repeats.
    WithholdPushes,
    /// Answers with an ordinary page despite `requests_positions`, like release 0.8.0.
    IgnorePositionRequests,
    /// Adds a MiB to each true list of positions.
    PadPositions,
    /// Claims that every idempotency key is absent, and that no writer has requested a turn.
    HideKeys,
    /// Looks up keys in the shortest prefix of their stream that the request allows.
    OutdateKeys,
    /// Claims that every key is absent, up to a size beyond the ledger's.
    InflateKeySize,
    /// Claims that the last entry has every key.
    InventKeyUses,
    /// Names each key's first use, even an expired one.
    NameFirstKeyUses,
    /// Never answers a lookup of keys.
    WithholdKeyAnswers,
    /// Cannot tell whether any key has a use.
    LackKeyIndex,
    /// Refuses to read own entries below this position, as if they were in an unreachable archive.
    LackEntriesBelow(u64),
    /// Commits each submission, and claims that it has a key conflict.
    CommitAndRefuse,
    IgnoreSubmissions,
    /// Lists this evidence without checking it.
    ListEvidence(Box<Evidence>),
    /// Sends one leaf or entry per page.
    ShortenPages,
    /// Sends one entry per page, and none in every eighth.
    ShortenAndOmitPages,
    /// Sends this many entries per page: the last under the newest certificate, the others under their earliest.
    ShortenAndPostdatePages(u64),
    /// Leaves out the second block of the ledger.
    OmitBlock,
    /// Answers each request for blocks with the first block.
    RepeatFirstBlock,
    /// Sends one block per page, after 100 ms.
    TrickleBlocks,
    /// Claims that every stream is empty.
    HideStreams,
    /// Answers a request for a stream's last entry with a head at this sequence number.
    ClaimLength(u64),
    /// Serves this ledger, and ignores the size that the client requires.
    Serve(Arc<Mutex<MockLedger>>),
    /// Like `Serve`, and neither commits nor answers a submission, as a node that is cut off.
    ServeWithoutCommits(Arc<Mutex<MockLedger>>),
    /// Like `Serve`, and hides every key, the entry at position 0 and its block time.
    ServeWithOmissions(Arc<Mutex<MockLedger>>),
    /// Answers a read after 100 ms from the shortest prefix that it allows. The index is the prefix's size.
    ServeShortestPrefix(Arc<Vec<MockLedger>>),
    /// Has voted for the whole ledger and committed only this prefix, as during a leader change.
    AwaitCommit(Arc<Mutex<MockLedger>>),
}

pub struct MockNode {
    id: NodeId,
    ledger: Arc<Mutex<MockLedger>>,
    behavior: Mutex<Behavior>,
    submission_count: AtomicUsize,
    /// The leaves that reads by position have returned.
    leaf_count: AtomicUsize,
    /// The payloads of those leaves.
    payload_bytes: AtomicUsize,
    short_page_count: AtomicUsize,
    /// The `from_sequence` of each read by stream.
    queried_sequences: Mutex<Vec<u64>>,
    append_call_count: AtomicUsize,
    barrier_count: AtomicUsize,
    grpc_connection_count: AtomicUsize,
    serves_framed_reads: AtomicBool,
    /// On framed connections, apart from those that repeat.
    selection_request_count: AtomicUsize,
    key_lookup_count: AtomicUsize,
    turn_request_id: Mutex<Option<u64>>,
    stall_signal: Notify,
    status_delay: Mutex<Duration>,
    link: Arc<link::SharedLink>,
}

pub struct MockCluster {
    pub genesis: Configuration,
    pub cluster: Cluster,
    nodes: Vec<Arc<MockNode>>,
    listener_tasks: Vec<AbortHandle>,
}

impl MockCluster {
    pub async fn start() -> Self {
        Self::start_from(build_configuration(4, 2)).await
    }

    pub async fn start_from(mut genesis: Configuration) -> Self {
        genesis.limits.max_streams_per_member = 4;
        let mut listeners = Vec::new();
        for node in &mut genesis.nodes {
            let (listener, address) = bind_free_port().await;
            node.client_address = address;
            listeners.push(listener);
        }
        let cluster = Cluster::new(genesis.clone()).unwrap();
        let ledger = Arc::new(Mutex::new(MockLedger::new(&cluster.get_committee())));
        let link = Arc::<link::SharedLink>::default();
        let mut listener_tasks = Vec::new();
        let start_node = |(id, listener)| {
            let (behavior, submission_count) = (Mutex::new(Behavior::Honest), AtomicUsize::new(0));
            let node = Arc::new(MockNode {
                id,
                ledger: ledger.clone(),
                behavior,
                submission_count,
                leaf_count: 0.into(),
                payload_bytes: 0.into(),
                short_page_count: 0.into(),
                queried_sequences: Mutex::default(),
                append_call_count: 0.into(),
                barrier_count: 0.into(),
                grpc_connection_count: 0.into(),
                serves_framed_reads: false.into(),
                selection_request_count: 0.into(),
                key_lookup_count: 0.into(),
                status_delay: Mutex::default(),
                turn_request_id: Mutex::default(),
                stall_signal: Notify::new(),
                link: link.clone(),
            });
            listener_tasks.push(tokio::spawn(serve_node(node.clone(), listener)).abort_handle());
            node
        };
        let nodes = (0..).map(NodeId).zip(listeners).map(start_node).collect();
        Self { genesis, cluster, nodes, listener_tasks }
    }

    /// Serves a node on a second port, and returns that address.
    pub async fn add_listener(&self, node_index: usize) -> String {
        let (listener, address) = bind_free_port().await;
        tokio::spawn(serve_node(self.nodes[node_index].clone(), listener));
        address
    }

    pub async fn close_genesis_listeners(&self, node_indexes: std::ops::Range<usize>) {
        for task in &self.listener_tasks[node_indexes] {
            task.abort();
            while !task.is_finished() {
                tokio::task::yield_now().await;
            }
        }
    }

    /// The node's open connections carry no more bytes, and stay open.
    pub fn stall_connections(&self, node_index: usize) {
        self.nodes[node_index].stall_signal.notify_waiters();
    }

    pub fn delay_status(&self, node_index: usize, delay: Duration) {
        *self.nodes[node_index].status_delay.lock() = delay;
    }

    pub fn lock_ledger(&self) -> MutexGuard<'_, MockLedger> {
        self.nodes[0].ledger.lock()
    }

    pub fn set_behavior(&self, node_index: usize, behavior: Behavior) {
        *self.nodes[node_index].behavior.lock() = behavior;
    }

    pub fn set_all_behaviors(&self, behavior: &Behavior) {
        (0..self.nodes.len()).for_each(|index| self.set_behavior(index, behavior.clone()));
    }

    pub fn count_served_leaves(&self) -> usize {
        self.nodes.iter().map(|node| node.leaf_count.load(Ordering::Relaxed)).sum()
    }

    pub fn count_served_payload_bytes(&self) -> usize {
        self.nodes.iter().map(|node| node.payload_bytes.load(Ordering::Relaxed)).sum()
    }

    /// For later connections, and only the methods that a follower of an inbox calls.
    pub fn enable_framed_reads(&self) {
        self.nodes.iter().for_each(|node| node.serves_framed_reads.store(true, Ordering::Relaxed));
    }

    pub fn count_selection_requests(&self) -> usize {
        self.nodes.iter().map(|node| node.selection_request_count.load(Ordering::Relaxed)).sum()
    }

    pub fn count_key_lookups(&self) -> usize {
        self.nodes.iter().map(|node| node.key_lookup_count.load(Ordering::Relaxed)).sum()
    }

    pub fn count_short_pages(&self) -> usize {
        self.nodes.iter().map(|node| node.short_page_count.load(Ordering::Relaxed)).sum()
    }

    pub fn count_append_calls(&self, node_index: usize) -> usize {
        self.nodes[node_index].append_call_count.load(Ordering::Relaxed)
    }

    pub fn count_grpc_connections(&self, node_index: usize) -> usize {
        self.nodes[node_index].grpc_connection_count.load(Ordering::Relaxed)
    }

    pub fn list_queried_sequences(&self, node_index: usize) -> Vec<u64> {
        self.nodes[node_index].queried_sequences.lock().clone()
    }

    /// The requests that have asked a node for its read barrier.
    pub fn count_barrier_requests(&self) -> usize {
        self.nodes.iter().map(|node| node.barrier_count.load(Ordering::Relaxed)).sum()
    }

    pub fn get_link(&self) -> &link::SharedLink {
        &self.nodes[0].link
    }

    pub fn get_submission_count(&self, node_index: usize) -> usize {
        self.nodes[node_index].submission_count.load(Ordering::Relaxed)
    }

    /// A client of member 0.
    pub fn build_client(&self) -> Client {
        self.build_client_with(ClientOptions::default())
    }

    pub fn build_client_with(&self, options: ClientOptions) -> Client {
        Client::new(self.cluster.clone(), derive_member_key(STREAM.member_id), options)
    }
}

async fn bind_free_port() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Terminates TLS, and hands the plain bytes to the gRPC server.
async fn serve_node(node: Arc<MockNode>, listener: TcpListener) {
    let (owner, link) = (node.clone(), node.link.clone());
    let is_allowed = move |key: &PublicKey| {
        let ledger = match owner.behavior.lock().clone() {
            Behavior::AwaitCommit(prefix) => prefix,
            _ => owner.ledger.clone(),
        };
        ledger.lock().get_committee().find_role(key).is_some()
    };
    let (host_key, is_allowed) = (derive_host_key(node.id), Arc::new(is_allowed));
    let configs = [&[GRPC_PROTOCOL][..], &[FRAMED_READ_PROTOCOL, GRPC_PROTOCOL]]
        .map(|protocols| build_server_config(&host_key, is_allowed.clone(), protocols));
    let (connections, incoming) = mpsc::unbounded_channel::<std::io::Result<_>>();
    let server = tonic::transport::Server::builder().serve_with_incoming(
        LedgerServer::new(service::MockService(node.clone())),
        UnboundedReceiverStream::new(incoming),
    );
    tokio::spawn(server);
    while let Ok((stream, _)) = listener.accept().await {
        let config = &configs[usize::from(node.serves_framed_reads.load(Ordering::Relaxed))];
        let (acceptor, connections) = (TlsAcceptor::from(config.clone()), connections.clone());
        let (link, node) = (link.clone(), node.clone());
        tokio::spawn(async move {
            stream.set_nodelay(true)?;
            let stream = acceptor.accept(stream).await?;
            if stream.get_ref().1.alpn_protocol() == Some(FRAMED_READ_PROTOCOL) {
                return framed_reads::serve_framed_reads(service::MockService(node), stream).await;
            }
            // A client that requested a framed protocol closes its connection unused.
            let mut is_counted = false;
            let stream = InspectReader::new(stream, |bytes: &[u8]| {
                if !bytes.is_empty() && !std::mem::replace(&mut is_counted, true) {
                    node.grpc_connection_count.fetch_add(1, Ordering::Relaxed);
                }
            });
            let (near_end, far_end) = tokio::io::duplex(1 << 20);
            connections.send(Ok(far_end)).ok();
            let mut relay = std::pin::pin!(link.relay_bytes(stream, near_end));
            tokio::select! {
                result = &mut relay => result,
                () = node.stall_signal.notified() => std::future::pending().await,
            }
        });
    }
}

pub fn build_payloads(prefix: &str, count: usize) -> Vec<Bytes> {
    (0..count).map(|index| format!("{prefix} {index}").into()).collect()
}
