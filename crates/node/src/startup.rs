//! Opens a node's resources and starts its threads.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use nuvale_api::epoch_file::extend_from_file;
use nuvale_api::files::generate_key;
use nuvale_consensus::{Input, Replica, ReplicaOptions, StateMachine, TestSwitch};
use nuvale_flow::limits::MAX_QUEUED_COMMITS;
use nuvale_storage::{ArchiveFile, Storage};
use nuvale_types::{Committee, Digest, Epoch, EpochChain, NodeId, NodeIdentity, SigningKey};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::api::{
    Admin, ClientPort, ConnectionTable, ReadPool, ServedLedger, Service, serve_clients,
};
use crate::archive::Archiver;
use crate::clock::Clock;
use crate::committer::Committer;
use crate::descriptors::SocketLimits;
use crate::driver::Driver;
use crate::enclave::{EnclaveClient, EnclaveSession, EnclaveSource, OpenedSession, SessionOptions};
use crate::events::{Event, create_event_queue};
use crate::ingress::{Batcher, Ingress, run_batcher};
use crate::listener::{bind_listener, derive_listen_address};
use crate::membership::Membership;
use crate::metrics::Metrics;
use crate::monitor::{Monitor, SnapshotSources, serve_monitor};
use crate::peer::{Connector, Inbound, Peers, run_peers};
use crate::progress::{CommittedSize, SharedStatus};
use crate::recovery_files::{get_received_epoch_file, read_carried_blocks};
use crate::settings::NodeSettings;
use crate::stored_blocks::StoredBlocks;
use crate::threads::{DedicatedRuntime, spawn_thread};
use crate::timings::Timings;

const ENCLAVE_START_TIMEOUT: Duration = Duration::from_secs(30);

/// Wraps the replica of a test ledger so that `nuvale fault` can make it misbehave.
pub type FaultInjector = fn(Replica, TestSwitch) -> Box<dyn StateMachine>;

pub struct NodeOptions {
    /// The genesis, and any later epochs that the operator has saved. The ledger may have more.
    pub known_epochs: EpochChain,
    /// `cluster.toml`. The blocks of installed recovery plans are beside it.
    pub cluster_file: PathBuf,
    pub node_id: NodeId,
    pub host_key: SigningKey,
    pub data_directory: PathBuf,
    pub enclave: EnclaveSource,
    /// R2: the operator declares that the node's disks were restored from a copy.
    pub is_restored: bool,
    pub settings: NodeSettings,
    /// Ignored unless the ledger is a test ledger.
    pub fault_injector: Option<FaultInjector>,
}

/// Runs a node on the current Tokio runtime until it fails, or until `shutdown` completes and it has
/// handed over. The process should then exit.
pub async fn run_node(
    options: NodeOptions,
    shutdown: impl Future<Output = ()> + Send + 'static,
) -> anyhow::Result<()> {
    let NodeOptions { node_id, host_key, settings, mut known_epochs, .. } = options;
    let received_epoch_file = get_received_epoch_file(&options.data_directory);
    extend_from_file(&mut known_epochs, &received_epoch_file)?;
    let genesis = known_epochs.get_committee(Epoch(0))?;
    let fault_injector = options.fault_injector.filter(|_| genesis.configuration().test_ledger);
    let (events, event_receiver) = create_event_queue();
    let log_events = events.clone();
    let Storage { recovered, has_lost_records, log, ledger_writer, ledger, evidence } =
        nuvale_storage::open(
            &options.data_directory,
            Committee::clone(genesis),
            settings.get_storage_options(),
            move |durable| {
                let event =
                    durable.map(|record_count| Event::Input(Input::LogDurable { record_count }));
                log_events.send_event(event.unwrap_or_else(|error| Event::Failure(error.into())));
            },
        )?;
    let committee = recovered.state.committee().clone();
    let initial_committee = select_newest_committee(&known_epochs, recovered.state.epochs())?;
    let socket_limits = SocketLimits::from_process_limit(
        initial_committee.configuration().iter_all_nodes().count(),
    )?;
    tracing::info!(
        max_client_connections = socket_limits.client_connections,
        "divided the limit on open files"
    );
    let identity = initial_committee.find_node(node_id);
    let peer_listener =
        bind_node_listener(settings.peer_listen_address, identity, |node| &node.peer_address)?;
    let client_listener =
        bind_node_listener(settings.client_listen_address, identity, |node| &node.client_address)?;

    let monitor_port = client_listener.local_addr()?.port().wrapping_add(1);
    let monitor_listener = bind_listener(
        settings.monitor_listen_address.unwrap_or((Ipv4Addr::LOCALHOST, monitor_port).into()),
    )?;

    let session_options = SessionOptions {
        check_identity: &|_| Ok(()),
        declare_lost_state: options.is_restored,
        timeout: Some(ENCLAVE_START_TIMEOUT),
    };
    let OpenedSession { session, identity: enclave_identity, counter } =
        EnclaveSession::open(&options.enclave, &session_options)?;
    let enclave_events = events.clone();
    let mut enclave = EnclaveClient::new(options.enclave, enclave_identity, move |event| {
        enclave_events.send_event(Event::Enclave(event))
    });
    enclave.attach_session(session)?;
    let committed_size = recovered.state.tip().checkpoint.size;
    tracing::info!(%node_id, committed_size, has_lost_records, has_lost_state = counter.has_lost_state, "starting");

    let clock = Clock::start();
    let metrics = Arc::new(Metrics::new());
    let ingress = Arc::new(Ingress::new(node_id, &recovered.state, clock, metrics.clone()));
    let replica_options = ReplicaOptions {
        node_id,
        host_key: host_key.clone(),
        nonce_seed: Digest(*generate_key().seed()),
        overrides: settings.get_consensus_overrides(),
    };
    let mut replica =
        Replica::new(replica_options, recovered, counter, evidence.list(), clock.read_time());
    let carried_blocks =
        read_carried_blocks(&options.cluster_file, &known_epochs, committee.epoch())?;
    replica.install_recovery_plans(&known_epochs, carried_blocks);
    let status = SharedStatus::new(replica.get_status());
    let replica = match fault_injector {
        Some(inject_faults) => inject_faults(replica, enclave.build_test_switch()),
        None => Box::new(replica),
    };

    let (settings, evidence) = (Arc::new(settings), Arc::new(Mutex::new(evidence)));
    let (committee, committees) = watch::channel(committee);
    let membership = Membership::new(node_id, host_key.public_key(), committees, initial_committee);
    let committed_size = CommittedSize::new(committed_size);
    let peers = Arc::new(Peers::default());
    let stored_blocks =
        StoredBlocks { ledger: ledger.clone(), peers: peers.clone(), events: events.clone() };
    let (commits, commit_receiver) = crossbeam_channel::bounded(MAX_QUEUED_COMMITS);

    let file = ArchiveFile::new(&options.data_directory);
    let mut archiver = Archiver { file, ledger: ledger.clone(), events: events.clone() };
    archiver.load_archive()?;
    let (archive_requests, archive_receiver) = crossbeam_channel::unbounded();
    let archiver = spawn_thread("archive", move || archiver.run(&archive_receiver));

    let driver = Driver {
        replica,
        clock,
        log,
        enclave,
        peers: peers.clone(),
        commits,
        evidence: evidence.clone(),
        received_epoch_file,
        archive_requests,
        stored_blocks: stored_blocks.clone(),
        status: status.clone(),
        committed_size: committed_size.clone(),
        metrics: metrics.clone(),
        timings: Timings::new(node_id, metrics.clone()),
    };
    let consensus = spawn_thread("consensus", move || driver.run(&event_receiver));

    let committer = Committer {
        ledger_writer,
        ledger: ledger.clone(),
        ingress: ingress.clone(),
        committee,
        committed_size: committed_size.clone(),
        metrics: metrics.clone(),
    };
    let committer = spawn_thread("committer", move || committer.run(&commit_receiver));

    let batcher = Batcher {
        ingress: ingress.clone(),
        membership: membership.clone(),
        status: status.clone(),
        settings: settings.clone(),
        events: events.clone(),
    };
    let batcher = spawn_thread("batcher", move || run_batcher(&batcher));

    let inbound = Arc::new(Inbound {
        membership: membership.clone(),
        peers: peers.clone(),
        repairs: Box::new(stored_blocks.clone()),
        forwarded_frames: metrics.forwarded_frames.clone(),
        events: events.clone(),
    });
    let connector = Connector {
        host_key: host_key.clone(),
        settings: settings.clone(),
        inbound,
        metrics: metrics.clone(),
    };
    tokio::spawn(run_peers(
        connector,
        peer_listener,
        socket_limits.peer_handshakes,
        DedicatedRuntime::start("peer-handshake", 1)?,
    ));
    tokio::spawn(stored_blocks.request_repairs());

    let table = ConnectionTable::new(socket_limits.client_connections, &metrics);
    let sources = SnapshotSources {
        clock,
        membership: membership.clone(),
        status: status.clone(),
        committed_size: committed_size.clone(),
        ledger: ledger.clone(),
        evidence: evidence.clone(),
        peers: peers.clone(),
        metrics,
    };
    let segment_bytes = settings.get_storage_options().segment_bytes;
    let monitor = Monitor { sources, data_directory: options.data_directory, segment_bytes };
    tokio::spawn(serve_monitor(monitor, monitor_listener));

    let read_pool = ReadPool::start()?;
    let served = Arc::new(ServedLedger { ledger, membership, status, committed_size, read_pool });
    let admin = Admin { clock, evidence, peers, events: events.clone() };
    let handshake_runtime =
        DedicatedRuntime::start("handshake", settings.get_worker_thread_count().div_ceil(2))?;
    let port = ClientPort {
        listener: client_listener,
        host_key,
        max_handshakes: socket_limits.client_handshakes,
        handshake_runtime,
        table,
    };
    let api = tokio::spawn(serve_clients(Service { served, ingress, admin }, port));
    tokio::spawn(async move {
        shutdown.await;
        events.send_input(Input::Shutdown);
    });
    tokio::select! {
        outcome = consensus => outcome,
        Err(error) = committer => Err(error),
        Err(error) = archiver => Err(error),
        outcome = batcher => outcome,
        outcome = api => outcome?,
    }
}

fn select_newest_committee(
    saved: &EpochChain,
    logged: &EpochChain,
) -> anyhow::Result<Arc<Committee>> {
    let mut epochs = logged.clone();
    let result = saved.proofs().iter().try_for_each(|proof| epochs.extend(proof.clone()));
    result.context("cluster.epochs.json conflicts with the epochs in the data directory")?;
    Ok(epochs.current().clone())
}

fn bind_node_listener(
    setting: Option<SocketAddr>,
    identity: Option<&NodeIdentity>,
    get_advertised: fn(&NodeIdentity) -> &String,
) -> anyhow::Result<TcpListener> {
    let derive = || {
        let identity = identity.context(
            "no known configuration lists this node: add it with `nuvale configuration propose`, then run `nuvale configuration fetch`",
        )?;
        derive_listen_address(get_advertised(identity))
    };
    bind_listener(setting.map_or_else(derive, Ok)?)
}
