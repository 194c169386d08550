//! Runs the production writer, read retry policy, ingress, peer routes and replica in simulated
//! time, over models of threads, cores, links, handshakes and disks. See `docs/simulation.md`.
//!
//! `node` and `client` have one task for each thread or task of the real programs. They decide
//! nothing: they call the state machines, charge CPU time, and move messages.

mod client;
mod cluster;
mod costs;
mod executor;
mod history;
mod machine;
mod network;
mod node;
mod profile;
mod protocol;
mod report;
pub mod search;
mod simulation;
mod steps;

pub use costs::Costs;
pub use profile::Profile;
pub use report::{ClusterFigures, LeaderChange, NodeFigures, NodeSecond, SimulationReport};
pub use simulation::Simulation;
