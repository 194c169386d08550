//! One node's process, with the threads of `nuvale-node`.

mod api;
mod consensus;
mod enclave;
mod events;
mod inbound;
mod ingress;
mod ledger;
mod links;
mod log;
mod peers;
mod resources;
mod statements;

use std::rc::Rc;

use nuvale_consensus::{
    Input, Replica, ReplicaOptions, Settings, StateMachine, load_statement_store,
};
use nuvale_flow::limits::MAX_DEFAULT_WORKER_THREADS;
use nuvale_flow::peer::count_control_threads;
use nuvale_testkit::faults::FaultyReplica;
use nuvale_types::Digest;
use nuvale_types::fixtures::{derive_enclave_key, derive_host_key};

use self::api::Api;
use self::consensus::Driver;
use self::enclave::Enclave;
pub use self::events::{Event, Events};
use self::ingress::Ingress;
use self::ledger::Ledger;
use self::links::Links;
use self::log::Log;
use self::peers::Peers;
use self::resources::Resources;
use crate::cluster::{Cluster, Host};
use crate::executor::{draw_random, read_time, spawn_task};
use crate::machine::Threads;

/// Tokio's limit.
const MAX_BLOCKING_THREADS: usize = 512;
const READ_NETWORK_THREAD_COUNT: usize = 4;

/// Replays the log, and then runs until the process is killed.
pub async fn run_node(cluster: Rc<Cluster>, host: Rc<Host>, events: Events) {
    let (machine, node_id) = (&host.interface.machine, host.node_id);
    let worker_count = cluster.profile.cpu.core_count.min(MAX_DEFAULT_WORKER_THREADS);
    let control_count = count_control_threads(cluster.hosts.len(), worker_count).max(1);
    let resources = Rc::new(Resources {
        settings: Settings::derive(cluster.hosts.len(), &cluster.overrides),
        workers: Rc::new(Threads::new(machine, "workers", worker_count)),
        handshakes: Rc::new(Threads::new(machine, "handshake", worker_count.div_ceil(2))),
        read_network: Threads::new(machine, "read-network", READ_NETWORK_THREAD_COUNT),
        consensus: Threads::new(machine, "consensus", 1),
        control: Threads::new(machine, "control", control_count),
        catch_up: Threads::new(machine, "catch-up", 1),
        blocking: Threads::new(machine, "blocking", MAX_BLOCKING_THREADS),
        cluster: cluster.clone(),
        host: host.clone(),
        events,
    });
    let recovered = host.disk.borrow().replay_log();
    let stored = load_statement_store(&mut host.disk.borrow_mut().store, recovered.state.epochs());
    resources.send_input(Input::StatementsStored(stored));
    let ledger = Rc::new(Ledger::new(resources.clone(), recovered.state.clone()));
    let ingress = Ingress::start(resources.clone(), &recovered.state);
    let options = ReplicaOptions {
        node_id,
        host_key: derive_host_key(node_id),
        nonce_seed: Digest(draw_random()),
        overrides: cluster.overrides,
    };
    let replica = {
        let disk = host.disk.borrow();
        Replica::new(options, recovered, disk.counter, &disk.evidence, read_time())
    };
    let enclave_key = derive_enclave_key(node_id);
    let replica = FaultyReplica::new(replica, Box::new(move |bytes| Some(enclave_key.sign(bytes))));
    host.status.replace(Some(replica.get_status()));

    let (log, enclave) = (Log::start(resources.clone()), Enclave::start(resources.clone()));
    let peers = Rc::new(Peers::new(resources.clone()));
    spawn_task(Links::new(resources.clone(), peers.clone()).maintain_connections()).detach();
    spawn_task(Api::new(resources.clone(), ledger.clone(), ingress.clone()).serve_clients())
        .detach();
    spawn_task(ledger.clone().run_committer(ingress, log.clone())).detach();
    Driver { resources, replica, peer_inputs: Default::default(), peers, ledger, log, enclave }
        .run_steps()
        .await;
}
