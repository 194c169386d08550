//! One client, and what it shares with the others of its thread and process.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use nuvale_bench::statistics::Measurements;
use nuvale_flow::{ClusterHealth, Router, Timestamp};
use nuvale_types::meter::Work;
use nuvale_types::{Height, NodeId, VerifiedCertificate, View};

use crate::costs::Costs;
use crate::timed::cluster::Cluster;
use crate::timed::executor::read_time;
use crate::timed::machine::Threads;
use crate::timed::network::{Interface, Socket, connect_tls};
use crate::timed::protocol::{Caller, ClientRequest, NodeResponse};

pub type Connection = Socket<ClientRequest, NodeResponse>;

/// Collects the outcomes of all clients.
pub struct Recorder {
    pub measurements: RefCell<Measurements>,
    /// When the first phase starts.
    pub start_time: Cell<Timestamp>,
    /// The appends and reads that have no outcome yet.
    pub pending_count: Cell<u64>,
    /// The client timeout.
    pub timeout: Duration,
}

impl Recorder {
    /// From the start of the first phase.
    pub fn get_elapsed_ns(&self) -> u64 {
        read_time().saturating_sub(self.start_time.get()).as_nanos() as u64
    }
}

/// One instance of the load generator.
pub struct ClientProcess {
    pub cluster: Rc<Cluster>,
    pub recorder: Rc<Recorder>,
    pub interface: Rc<Interface>,
    pub health: ClusterHealth,
    /// By member ID. It replaces `health` for the members that it includes.
    pub member_healths: Rc<[ClusterHealth]>,
    /// The process verifies each certificate once. Nodes that form certificates themselves choose
    /// different votes, but the cache goes by the block.
    pub verified_certificates: RefCell<BTreeSet<(View, Height)>>,
}

pub struct Session {
    pub process: Rc<ClientProcess>,
    /// The generator thread that runs all of this client's tasks.
    pub thread: Rc<Threads>,
    pub caller: Caller,
    pub health: ClusterHealth,
    pub router: Router,
    /// Of the client's highest checkpoint.
    pub known_size: Cell<u64>,
}

impl Session {
    pub fn new(process: &Rc<ClientProcess>, thread: &Rc<Threads>, caller: Caller) -> Rc<Self> {
        let own_health = match caller {
            Caller::Member(member_id) => process.member_healths.get(member_id.0 as usize),
            Caller::Auditor => None,
        };
        let health = own_health.unwrap_or(&process.health).clone();
        Rc::new(Self {
            router: Router::new(health.clone(), None, None),
            health,
            process: process.clone(),
            thread: thread.clone(),
            caller,
            known_size: Cell::new(0),
        })
    }

    pub fn get_costs(&self) -> &Costs {
        &self.process.cluster.profile.costs
    }

    pub async fn connect(&self, node_id: NodeId) -> Option<Connection> {
        let port = &self.process.cluster.get_host(node_id).client_port;
        connect_tls(port.connect_tcp(&self.process.interface, self.caller).await?, &self.thread)
            .await
    }

    pub async fn measure_round_trip(self: Rc<Self>, node_id: NodeId) {
        let (port, started_at) = (&self.process.cluster.get_host(node_id).client_port, read_time());
        if port.connect_tcp(&self.process.interface, self.caller).await.is_some() {
            self.thread.spend_time(0.0).await;
            self.process.health.record_round_trip(node_id, read_time() - started_at);
        }
    }

    /// Raises the highest checkpoint. Returns the CPU time of verifying `certificate`.
    pub fn accept_certificate(&self, certificate: Option<&VerifiedCertificate>) -> f64 {
        let Some(certificate) = certificate else { return 0.0 };
        self.known_size.update(|size| size.max(certificate.checkpoint().size));
        let key = (certificate.header.view, certificate.header.height);
        if !self.process.verified_certificates.borrow_mut().insert(key) {
            return 0.0;
        }
        let vote_count = certificate.votes.len() as u64;
        self.get_costs().get_work_ns(Work {
            verification_count: 1,
            verified_signature_count: vote_count,
            verified_key_count: vote_count,
            ..Work::default()
        })
    }
}
