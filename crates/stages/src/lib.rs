//! The stages through which an append passes on a node. Each takes inputs and returns outputs, and has no
//! I/O, clock or thread, so the node and the simulator run the same code.
//!
//! | Stage | Takes | Returns |
//! |---|---|---|
//! | [`AppendStage`] | Clients' submissions, and commits | This node's batches, and replies |
//! | [`PayloadStage`] | Peers' batches | Verified batches |
//! | [`ConsensusStage`] | Batches, messages, and what the disk and the enclave report | Messages, writes and commits |

mod append;
mod consensus;
mod payload;

pub use append::{AppendStage, Reply, UnverifiedBatch};
pub use consensus::{ConsensusHost, ConsensusStage};
pub use payload::{Arrival, PayloadStage};
