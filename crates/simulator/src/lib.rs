//! A deterministic simulator: the production replica, signer and log replay on a simulated network,
//! clock and disk. `docs/testing.md` lists the faults and the invariants.
//!
//! [`run_scenario`] injects random faults. A scripted test drives a [`Simulation`] itself.

mod byzantine;
mod checker;
mod clients;
mod clocks;
mod conflicts;
mod coverage;
mod disaster;
mod faults;
mod forger;
mod host;
mod identity;
mod lagging_quorum;
mod liveness;
mod maintenance;
mod network;
mod operators;
mod random;
mod reads;
mod runner;
mod scenario;
mod simulation;
mod state_loss;

pub use checker::Violation;
pub use clients::Acknowledgement;
pub use coverage::Coverage;
pub use disaster::RecoveryOutcome;
pub use faults::Fault;
pub use network::{HostIndex, Packet};
pub use operators::Change;
pub use runner::{Summary, run_scenario, run_scenarios};
pub use scenario::{Defect, Scenario};
pub use simulation::Simulation;
pub use state_loss::StatePart;
