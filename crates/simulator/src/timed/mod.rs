//! The optional model of time: runs the simulated hosts and the production writer, read retry policy and
//! peer routes over modeled threads, cores, links, handshakes and disks. It finds collapses, and its
//! figures are estimates. See `docs/internals/simulation.md`.
//!
//! `node` and `client` decide nothing: they call the state machines, charge CPU time, and move messages.

mod client;
mod cluster;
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

pub use profile::Profile;
pub use report::{ClusterFigures, LeaderChange, NodeFigures, NodeSecond, SimulationReport};
pub use simulation::Simulation;
