//! An open-loop load generator that drives a cluster through the SDK, the history that it records,
//! and a checker that holds histories against the ledger's promises. See
//! `docs/reference/benchmarking.md`.

pub mod check;
mod error;
pub mod faults;
pub mod generator;
pub mod history;
pub mod hostile_submissions;
pub mod payload;
mod payment_message;
pub mod schedule;
pub mod statistics;
pub mod workload;

pub use error::BenchError;
