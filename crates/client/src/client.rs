//! One identity's view of the ledger.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use nuvale_flow::Router;
use nuvale_types::{Checkpoint, ClientRole, MemberId, NodeId, PublicKey};
use parking_lot::Mutex;
use tokio::runtime;

use crate::checkpoints::Checkpoints;
use crate::clock::read_time;
use crate::confirmation_state::ConfirmationState;
use crate::connection::{ConnectionPool, Rpc, SilenceTimer};
use crate::lookup_delays::LookupDelays;
use crate::read_lanes::ReadLanes;
use crate::{Cluster, Error, Fork, NodeError, Signer};

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The node that receives appends and supplies data. It is retried until the timeout. Other nodes
    /// still confirm what has no proof: ends, absences, bare leaf hashes and time ranges.
    pub pinned_node: Option<NodeId>,
    /// The node to use while it is healthy. By default, the member and stream IDs select one.
    pub preferred_node: Option<NodeId>,
    /// The limit for one request or one append, retries included. At most 24 hours.
    pub timeout: Duration,
    /// [`Client::get_highest_checkpoint`] of an earlier process. Every response must extend it.
    pub known_checkpoint: Option<Checkpoint>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            pinned_node: None,
            preferred_node: None,
            timeout: Duration::from_secs(10),
            known_checkpoint: None,
        }
    }
}

/// How often, and for how long, a node that refuses service is asked for newer epochs.
const EPOCH_SEARCH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// Appends and reads with one key. Clones share their connections and their highest checkpoint.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<ClientState>);

pub(crate) struct ClientState {
    pub cluster: Cluster,
    pub key: Signer,
    pub public_key: PublicKey,
    pub options: ClientOptions,
    pub connections: ConnectionPool,
    pub checkpoints: Mutex<Checkpoints>,
    /// Whether a background task is proving the checkpoints consistent.
    pub is_linking: AtomicBool,
    pub router: Router,
    pub read_lanes: ReadLanes,
    pub confirmation: Mutex<ConfirmationState>,
    pub lookup_delays: Mutex<LookupDelays>,
    /// The open keyed writers, one per runtime. Their type depends on this one.
    pub keyed_writers: Mutex<Vec<(runtime::Id, Weak<dyn Any + Send + Sync>)>>,
    epoch_search_times: Mutex<BTreeMap<NodeId, Instant>>,
}

/// A client's connection to one node. Each of its methods is a single attempt that verifies the
/// response.
#[derive(Clone)]
pub(crate) struct Node {
    pub client: Client,
    pub id: NodeId,
    pub rpc: Rpc,
    /// Of the connection on which the attempt awaits a response. Clones share it.
    pub active_timer: Arc<Mutex<SilenceTimer>>,
    /// Whether reads pass the node's read barrier.
    pub awaits_validated_blocks: bool,
    /// Limits the pages of reads by stream.
    pub max_payload_bytes: Option<usize>,
}

impl Client {
    /// Connects to a node when a request first needs it.
    pub fn new(cluster: Cluster, key: impl Into<Signer>, mut options: ClientOptions) -> Self {
        let key = key.into();
        let checkpoint = options.known_checkpoint.unwrap_or_else(Checkpoint::empty);
        // Starts the clock on the caller's thread. In Python, no `fork` can interrupt that.
        read_time();
        options.timeout = options.timeout.min(MAX_TIMEOUT);
        Self(Arc::new(ClientState {
            router: Router::new(
                cluster.health().clone(),
                options.pinned_node,
                options.preferred_node,
            ),
            cluster,
            public_key: key.public_key(),
            key,
            options,
            connections: ConnectionPool::default(),
            checkpoints: Mutex::new(Checkpoints::new(checkpoint)),
            is_linking: AtomicBool::new(false),
            read_lanes: ReadLanes::default(),
            confirmation: Mutex::default(),
            lookup_delays: Mutex::default(),
            keyed_writers: Mutex::default(),
            epoch_search_times: Mutex::default(),
        }))
    }

    pub fn signer(&self) -> &Signer {
        &self.0.key
    }

    pub fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    /// The largest checkpoint that this client has verified. Every later read includes it (P3).
    pub fn get_highest_checkpoint(&self) -> Checkpoint {
        self.0.checkpoints.lock().get_highest().checkpoint
    }

    /// Fetches newer epochs if the known ones do not list the key.
    pub async fn get_role(&self) -> Result<ClientRole, Error> {
        self.fetch_epochs_until(|| self.find_role().is_some()).await?;
        self.find_role().ok_or(Error::UnknownKey)
    }

    pub async fn get_member_id(&self) -> Result<MemberId, Error> {
        match self.get_role().await? {
            ClientRole::Member(member_id) => Ok(member_id),
            ClientRole::Auditor(_) | ClientRole::Operator(_) => Err(Error::NotMember),
        }
    }

    /// Like [`Client::get_member_id`], and fails for a key that only reads.
    pub(crate) async fn get_appending_member_id(&self) -> Result<MemberId, Error> {
        let member_id = self.get_member_id().await?;
        let may_sign =
            || self.cluster().get_committee().is_signing_key(member_id, &self.0.public_key);
        self.fetch_epochs_until(may_sign).await?;
        may_sign().then_some(member_id).ok_or(Error::ReadOnlyKey)
    }

    pub(crate) fn is_pinned(&self) -> bool {
        self.0.options.pinned_node.is_some()
    }

    pub(crate) fn check_fork(&self) -> Result<(), Arc<Fork>> {
        self.0.checkpoints.lock().check_fork()
    }

    pub(crate) fn find_role(&self) -> Option<ClientRole> {
        self.cluster().get_committee().find_role(&self.0.public_key)
    }

    pub(crate) fn get_node(&self, id: NodeId) -> Result<Node, Error> {
        self.cluster().poll_epoch_file();
        let committee = self.cluster().get_committee();
        let identity = committee.find_node(id).ok_or(Error::UnknownNode(id))?;
        let (rpc, timer) = self.0.connections.get_connection(identity, &self.0.key);
        let active_timer = Arc::new(Mutex::new(timer));
        Ok(Node {
            client: self.clone(),
            id,
            rpc,
            active_timer,
            awaits_validated_blocks: false,
            max_payload_bytes: None,
        })
    }

    /// Records a failed attempt of which no `Writer` or `Request` knows.
    pub(crate) fn record_failure(&self, node_id: NodeId, error: &NodeError) {
        self.inspect_failure(node_id, error);
        self.cluster().health().record_failure(node_id, error.to_failure(), read_time());
        if error.to_failure().drops_connection() {
            self.0.connections.discard_connection(node_id);
        }
    }

    /// Does what every failed attempt needs besides the choice of a node.
    pub(crate) fn inspect_failure(&self, node_id: NodeId, error: &NodeError) {
        tracing::debug!(%node_id, %error, "an attempt failed");
        match error {
            NodeError::Invalid(_) => self.cluster().count_verification_error(),
            NodeError::Unavailable(_) => self.search_for_successor(node_id),
            _ => {}
        }
    }

    /// A node that an epoch has retired serves nothing but the proofs that name its successors.
    fn search_for_successor(&self, node_id: NodeId) {
        let Ok(node) = self.get_node(node_id) else { return };
        let mut searched_at = self.0.epoch_search_times.lock();
        if searched_at.get(&node_id).is_none_or(|time| time.elapsed() >= EPOCH_SEARCH_INTERVAL) {
            searched_at.insert(node_id, Instant::now());
            tokio::spawn(tokio::time::timeout(EPOCH_SEARCH_INTERVAL, node.fetch_epochs()));
        }
    }

    pub(crate) fn build_timeout_error(&self, node_id: NodeId, cause: NodeError) -> Error {
        match self.0.key.find_certificate_failure() {
            Some(error) => error.into(),
            None => {
                Error::Timeout { timeout: self.0.options.timeout, node_id, cause: Arc::new(cause) }
            }
        }
    }
}
