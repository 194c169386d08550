//! Starts a node's threads and tasks, and gives each the handles that it uses.

use std::sync::Arc;

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender};
use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use nuvale_api::files::generate_key;
use nuvale_consensus::{ArchiveRequest, Input, Replica, ReplicaOptions, StateMachine};
use nuvale_enclave::Counter;
use nuvale_execution::Recovered;
use nuvale_flow::limits::MAX_QUEUED_COMMITS;
use nuvale_flow::peer::count_control_threads;
use nuvale_storage::{ArchiveFile, EvidenceStore, Ledger, LedgerWriter, LogWriter, Storage};
use nuvale_types::{Committee, Digest};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::api::{
    Admin, ClientPort, ConnectionTable, ReadPool, ServedLedger, Service, serve_clients,
};
use crate::archive::Archiver;
use crate::clock::Clock;
use crate::committer::{BatchOutcome, Committer};
use crate::descriptors::SocketLimits;
use crate::driver::Driver;
use crate::enclave::EnclaveClient;
use crate::events::{Event, EventSender, create_event_queue};
use crate::ingress::{Batcher, Ingress, run_batcher};
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::monitor::{Monitor, SnapshotSources, serve_monitor};
use crate::peer::{Connector, Inbound, Peers, run_peers};
use crate::progress::{CommittedSize, SharedStatus};
use crate::recovery_files::{get_received_epoch_file, read_carried_blocks};
use crate::resources::{NodeOptions, Resources};
use crate::settings::NodeSettings;
use crate::stored_blocks::StoredBlocks;
use crate::threads::{DedicatedRuntime, spawn_thread};
use crate::timings::Timings;

/// Runs a node on the current Tokio runtime until it fails, or until `shutdown` completes and it has
/// handed over. The process should then exit.
pub async fn run_node(
    mut options: NodeOptions,
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> anyhow::Result<()> {
    let (events, event_receiver) = create_event_queue();
    let Resources { storage, epochs, listeners, enclave, counter } =
        Resources::open(&mut options, &events)?;
    let Storage { recovered, has_lost_records, log, ledger_writer, ledger, evidence } = storage;
    let (node_id, committed_size) = (options.node_id, recovered.state.tip().checkpoint.size);
    let (has_lost_state, max_client_connections) =
        (counter.has_lost_state, listeners.limits.client_connections);
    tracing::info!(%node_id, committed_size, has_lost_records, has_lost_state, max_client_connections, "starting");

    let (clock, metrics) = (Clock::start(), Arc::new(Metrics::new()));
    metrics.enclave_key_exposed.set(options.check_enclave_key_exposure().into());
    let (committee, committees) = watch::channel(recovered.state.committee().clone());
    let ingress = Arc::new(Ingress::new(node_id, &recovered.state, clock, metrics.clone()));
    let replica = build_replica(&options, recovered, counter, &evidence, &enclave, clock)?;
    let mut wiring = Wiring {
        membership: Membership::new(
            node_id,
            options.host_key.public_key(),
            committees,
            epochs.current().clone(),
        ),
        settings: Arc::new(options.settings.clone()),
        status: SharedStatus::new(replica.get_status()),
        committed_size: CommittedSize::new(committed_size),
        evidence: Arc::new(Mutex::new(evidence)),
        peers: Arc::default(),
        events: events.clone(),
        outcomes: Vec::new(),
        options,
        clock,
        metrics,
        ledger,
        ingress,
    };
    let (archive_requests, commits) =
        (wiring.start_archiver()?, wiring.start_committer(ledger_writer, committee));
    wiring.start_consensus(replica, log, enclave, commits, archive_requests, event_receiver);
    wiring.start_batcher();
    wiring.start_peers(listeners.peers, listeners.limits)?;
    wiring.start_monitor(listeners.monitor);
    wiring.start_api(listeners.clients, listeners.limits)?;
    tokio::spawn(shutdown.map(move |()| events.send_input(Input::Shutdown)));
    select_all(wiring.outcomes).await.0
}

fn build_replica(
    options: &NodeOptions,
    recovered: Recovered,
    counter: Counter,
    evidence: &EvidenceStore,
    enclave: &EnclaveClient,
    clock: Clock,
) -> anyhow::Result<Box<dyn StateMachine>> {
    let replica_options = ReplicaOptions {
        node_id: options.node_id,
        host_key: options.host_key.clone(),
        nonce_seed: Digest(*generate_key().seed()),
        overrides: options.settings.get_consensus_overrides(),
    };
    let (epochs, committee) = (&options.known_epochs, recovered.state.committee().clone());
    let mut replica =
        Replica::new(replica_options, recovered, counter, evidence.list(), clock.read_time());
    let carried_blocks =
        read_carried_blocks(&options.directory.get_cluster_file(), epochs, committee.epoch())?;
    replica.install_recovery_plans(epochs, carried_blocks);
    Ok(match options.fault_injector.filter(|_| committee.configuration().test_ledger) {
        Some(inject_faults) => inject_faults(replica, enclave.build_test_switch()),
        None => Box::new(replica),
    })
}

/// The handles that are shared. It exists only during the start, and no task receives it.
struct Wiring {
    options: NodeOptions,
    settings: Arc<NodeSettings>,
    clock: Clock,
    metrics: Arc<Metrics>,
    membership: Membership,
    status: SharedStatus,
    committed_size: CommittedSize,
    ledger: Arc<Ledger>,
    evidence: Arc<Mutex<EvidenceStore>>,
    ingress: Arc<Ingress>,
    peers: Arc<Peers>,
    events: EventSender,
    /// The first of these to complete ends the node.
    outcomes: Vec<BoxFuture<'static, anyhow::Result<()>>>,
}

impl Wiring {
    /// For a thread that ends without an error once the consensus thread has, whose outcome counts.
    fn start_worker(
        &mut self,
        name: &'static str,
        body: impl FnOnce() -> anyhow::Result<()> + Send + 'static,
    ) {
        let outcome = spawn_thread(name, body);
        let failure = async {
            outcome.await?;
            std::future::pending().await
        };
        self.outcomes.push(failure.boxed());
    }

    fn build_stored_blocks(&self) -> StoredBlocks {
        StoredBlocks {
            ledger: self.ledger.clone(),
            peers: self.peers.clone(),
            events: self.events.clone(),
        }
    }

    fn start_archiver(&mut self) -> anyhow::Result<Sender<ArchiveRequest>> {
        let file = ArchiveFile::new(&self.options.data_directory);
        let mut archiver =
            Archiver { file, ledger: self.ledger.clone(), events: self.events.clone() };
        archiver.load_archive()?;
        let (requests, receiver) = crossbeam_channel::unbounded();
        self.start_worker("archive", move || archiver.run(&receiver));
        Ok(requests)
    }

    fn start_committer(
        &mut self,
        ledger_writer: LedgerWriter,
        committee: watch::Sender<Arc<Committee>>,
    ) -> Sender<BatchOutcome> {
        let committer = Committer {
            ledger_writer,
            ledger: self.ledger.clone(),
            ingress: self.ingress.clone(),
            committee,
            committed_size: self.committed_size.clone(),
            metrics: self.metrics.clone(),
        };
        let (commits, receiver) = crossbeam_channel::bounded(MAX_QUEUED_COMMITS);
        self.start_worker("committer", move || committer.run(&receiver));
        commits
    }

    fn start_consensus(
        &mut self,
        replica: Box<dyn StateMachine>,
        log: LogWriter,
        enclave: EnclaveClient,
        commits: Sender<BatchOutcome>,
        archive_requests: Sender<ArchiveRequest>,
        events: Receiver<Event>,
    ) {
        let driver = Driver {
            replica,
            clock: self.clock,
            log,
            enclave,
            peers: self.peers.clone(),
            commits,
            evidence: self.evidence.clone(),
            received_epoch_file: get_received_epoch_file(&self.options.data_directory),
            archive_requests,
            stored_blocks: self.build_stored_blocks(),
            status: self.status.clone(),
            committed_size: self.committed_size.clone(),
            metrics: self.metrics.clone(),
            timings: Timings::new(self.options.node_id, self.metrics.clone()),
        };
        self.outcomes.push(spawn_thread("consensus", move || driver.run(&events)).boxed());
    }

    fn start_batcher(&mut self) {
        let batcher = Batcher {
            ingress: self.ingress.clone(),
            membership: self.membership.clone(),
            settings: self.settings.clone(),
            events: self.events.clone(),
        };
        self.start_worker("batcher", move || run_batcher(&batcher));
    }

    fn start_peers(&self, listener: TcpListener, limits: SocketLimits) -> anyhow::Result<()> {
        let inbound = Arc::new(Inbound {
            membership: self.membership.clone(),
            peers: self.peers.clone(),
            repairs: Box::new(self.build_stored_blocks()),
            forwarded_frames: self.metrics.forwarded_frames.clone(),
            events: self.events.clone(),
        });
        let node_count = self.membership.get_newest_committee().quorums().node_count;
        let control_thread_count =
            count_control_threads(node_count, self.settings.get_worker_thread_count());
        let connector = Connector {
            host_key: self.options.host_key.clone(),
            settings: self.settings.clone(),
            inbound,
            control_runtime: DedicatedRuntime::start("control", control_thread_count)?,
            catch_up_runtime: DedicatedRuntime::start("catch-up", 1)?,
            metrics: self.metrics.clone(),
        };
        let handshake_runtime = DedicatedRuntime::start("peer-handshake", 1)?;
        tokio::spawn(run_peers(connector, listener, limits.peer_handshakes, handshake_runtime));
        tokio::spawn(self.build_stored_blocks().request_repairs());
        Ok(())
    }

    fn start_monitor(&self, listener: TcpListener) {
        let sources = SnapshotSources {
            clock: self.clock,
            membership: self.membership.clone(),
            status: self.status.clone(),
            committed_size: self.committed_size.clone(),
            ledger: self.ledger.clone(),
            evidence: self.evidence.clone(),
            peers: self.peers.clone(),
            metrics: self.metrics.clone(),
        };
        let data_directory = self.options.data_directory.clone();
        let segment_bytes = self.settings.get_storage_options(self.options.node_id).segment_bytes;
        tokio::spawn(serve_monitor(Monitor { sources, data_directory, segment_bytes }, listener));
    }

    fn start_api(&mut self, listener: TcpListener, limits: SocketLimits) -> anyhow::Result<()> {
        let served = Arc::new(ServedLedger {
            ledger: self.ledger.clone(),
            membership: self.membership.clone(),
            status: self.status.clone(),
            committed_size: self.committed_size.clone(),
            read_pool: ReadPool::start()?,
        });
        let admin = Admin {
            clock: self.clock,
            evidence: self.evidence.clone(),
            peers: self.peers.clone(),
            events: self.events.clone(),
        };
        let handshake_thread_count = self.settings.get_worker_thread_count().div_ceil(2);
        let port = ClientPort {
            listener,
            host_key: self.options.host_key.clone(),
            max_handshakes: limits.client_handshakes,
            handshake_runtime: DedicatedRuntime::start("handshake", handshake_thread_count)?,
            table: ConnectionTable::new(limits.client_connections, &self.metrics),
        };
        let task = tokio::spawn(serve_clients(
            Service { served, ingress: self.ingress.clone(), admin },
            port,
        ));
        self.outcomes.push(async { task.await.context("the API stopped")? }.boxed());
        Ok(())
    }
}
