//! A [Stateright](https://www.stateright.rs) model of rules S1 to S4, S8, V2 to V5, E1, E2 and E4.
//!
//! The adversary controls the network, every timer, the leader schedule, `quorum - 1` hosts and
//! `max_faulty` of their enclaves. The model explores every execution with a bounded number of
//! proposed blocks. Three reductions, argued in `journal/model-check.md`, make that feasible:
//!
//! - A signature depends only on lower views and on ancestors in its own view. So views run one
//!   after another, and one step proposes a block and casts all its votes.
//! - An echo that completes no lock only restricts its enclave, so a block has a quorum of echoes or none.
//! - A broken enclave has no state: it votes for every block and reports any block.
//! - Nodes with the same kind of host and the same last vote are interchangeable.
//!
//! [`rejoin`] has the models of R1 to R4, and [`vote_writes`] that of the writes before a vote (S3).
//! [`counter_slots`] has the model of the counter file's slots and mirrors (R2).
//! [`recovery_tail`] has the model of the reports that prove the tail of a recovery (C6).
//! [`time_ranges`] has the model of block times and complete ranges (B3, T2 to T4).
//! [`cutoff_proofs`] has the model of the signatures on a cutoff and of their verifier (T5).
//! [`vote_exchange`] has the model of the committed votes that forked logs exchange (P5).
//! [`wipes`] has the model of concurrent wipes (J5).
//! [`close_signatures`] has the model of the clocks that can close a future time (T1).
//! [`history_close_state`] has the model of the close state in a copied history (J4).
//! [`format_activation`] has the model of the nodes that must support a format version (C11).
//! [`epoch_spans`] has the model of the epochs that a verifier skips (C12).
//! [`epoch_leases`] has the model of a client that has missed an epoch's end (C13).
//! [`log_split`] has the model of a split at a signed loss (J7).
//! [`key_conflicts`] has the model of conflicts by idempotency key (I1 to I3), and [`skip_lists`] that of their check (I4).
//! [`key_expiry`] has the model of the retention period (I7).

pub mod close_signatures;
pub mod counter_slots;
pub mod cutoff_proofs;
pub mod epoch_leases;
pub mod epoch_spans;
pub mod format_activation;
pub mod history_close_state;
pub mod key_conflicts;
pub mod key_expiry;
mod leader_change;
pub mod log_split;
mod model;
mod normal_case;
pub mod recovery_tail;
pub mod rejoin;
mod scope;
pub mod skip_lists;
mod state;
pub mod time_ranges;
pub mod vote_exchange;
pub mod vote_writes;
pub mod wipes;

pub use leader_change::{Report, Selection};
pub use model::{Action, BASE_EXTENDS_COMMITS, NO_FORK};
pub use scope::{Mutation, Scope};
pub use state::{Block, BlockIndex, BlockSet, GENESIS, Leader, State};
