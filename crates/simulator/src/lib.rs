//! A deterministic simulator: the production stages, signer and log replay on a simulated network,
//! clock and disk. See `docs/internals/simulation.md`.
//!
//! [`run_scenario`] injects random faults, and a scripted test drives a [`Simulation`] itself.
//! [`timed`] runs the same hosts over a model of cores, links and disks.

mod byzantine;
mod checker;
mod clients;
mod clocks;
mod conflicts;
mod costs;
mod coverage;
mod disaster;
mod exact_quorum;
mod faults;
mod forger;
mod host;
mod identity;
mod lagging_quorum;
mod liveness;
mod long_faults;
mod maintenance;
mod members;
mod network;
mod operators;
mod random;
mod reads;
mod runner;
mod scenario;
mod simulation;
mod state_loss;
pub mod timed;
mod withheld_keys;

pub use checker::Violation;
pub use clients::Acknowledgement;
pub use coverage::Coverage;
pub use disaster::RecoveryOutcome;
pub use faults::Fault;
pub use host::Hang;
pub use network::{HostIndex, Packet};
pub use operators::Change;
pub use runner::{Summary, run_scenario, run_scenarios};
pub use scenario::{Defect, Scenario};
pub use simulation::Simulation;
pub use state_loss::StatePart;
