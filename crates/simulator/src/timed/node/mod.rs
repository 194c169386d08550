//! The threads and connections of `nuvale-node`, around one simulated host.

mod api;
mod driver;
mod inbound;
mod ingress;
mod links;
mod peers;
mod resources;

use std::rc::Rc;

use self::api::Api;
use self::driver::Driver;
use self::ingress::Ingress;
use self::links::Links;
use self::peers::Peers;
use self::resources::Resources;
pub use self::resources::{Event, Events};
use crate::host::Host;
use crate::timed::cluster::{Cluster, TimedHost};
use crate::timed::executor::spawn_task;

/// Replays the log, and then runs until the process is killed.
pub async fn run_node(cluster: Rc<Cluster>, host: Rc<TimedHost>, events: Events) {
    cluster.update_node(&host, Host::start_process);
    host.status.replace(host.node.borrow().find_status());
    let resources = Rc::new(Resources::new(cluster, host, events));
    let (peers, ingress) =
        (Rc::new(Peers::new(resources.clone())), Ingress::new(resources.clone()));
    let driver = Driver::new(resources.clone(), peers.clone(), ingress.clone());
    spawn_task(Links::new(resources.clone(), peers).maintain_connections()).detach();
    spawn_task(Api::new(resources, driver.clone(), ingress).serve_clients()).detach();
    spawn_task(driver.clone().run_batcher()).detach();
    spawn_task(driver.clone().run_committer()).detach();
    driver.run_consensus_thread().await;
}
