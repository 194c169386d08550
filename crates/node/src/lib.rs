//! A ledger node. It connects the consensus state machine to sockets, disks and the enclave.
//!
//! | Thread | Job | Module |
//! |---|---|---|
//! | `append` | Reads clients' submissions, verifies them, and forms and sends batches | `api::intake` |
//! | `payload`, `catch-up` | Read, hash and verify peers' batches, and at a lower priority committed blocks | `payload` |
//! | `network` | gRPC, and the start and end of every connection | `peer`, `api` |
//! | `handshake`, `peer-handshake` | TLS handshakes of new connections | `listener` |
//! | `read`, `read-network` | Clients' reads, at a lower priority | `api` |
//! | `page-read` | Peers' reads of committed blocks, at a lower priority | `stored_blocks` |
//! | `consensus` | Owns the replica and performs its outputs. At a light load it also verifies the batches | `driver` |
//! | `committer` | Indexes commits and resolves the submissions that wait for them | `committer` |
//! | `statements` | Compares and stores the statements of enclaves | `statements` |
//! | `monitor` | Samples the node's health, and serves the HTTP endpoints | `health`, `monitor` |
//! | `join`, `history` | Adopt an attested snapshot, and fetch the history that precedes it | `join` |
//!
//! Storage, the enclave connections and the probes of both have threads of their own. `startup` gives
//! each thread and task the handles that it uses, and no two modules import each other.

mod api;
mod batch_demand;
mod budget;
mod clock;
mod committer;
mod descriptors;
mod dirty_marker;
mod driver;
mod enclave;
mod epoch_discovery;
mod events;
mod full_disk;
mod handshakes;
mod health;
mod identity;
mod ingress;
mod join;
mod listener;
mod log_gaps;
mod membership;
mod metrics;
mod monitor;
mod opening;
mod payload;
mod peer;
mod progress;
mod recovery_files;
mod repair;
mod resources;
mod security;
mod settings;
mod start_mode;
mod startup;
mod statements;
mod stored_blocks;
mod threads;
mod timings;
mod trace;
mod vote_spool;

pub use self::dirty_marker::{get_last_restore_file, has_unrecorded_restore};
pub use self::enclave::{EnclaveSource, StoredWitness};
pub use self::identity::MismatchError;
pub use self::join::{SignedLosses, get_installed_loss_file, read_resume_states};
pub use self::resources::{FaultInjector, NodeOptions, fetch_counter, get_restore_marker_file};
pub use self::security::{format_blocked_keys, get_blocked_key_file, read_blocked_keys};
pub use self::settings::NodeSettings;
pub use self::startup::{NodeExit, run_node};
pub use crate::recovery_files::{
    check_history_is_kept, get_received_epoch_file, read_carried_blocks,
};
