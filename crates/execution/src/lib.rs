//! Validation and deterministic execution of blocks, and replay of a node's log. Nothing here performs I/O.
//!
//! Consensus, storage, the audit and the simulator all derive the ledger with this code.

mod attachment;
mod block_builder;
mod close_state;
mod committed;
mod dropped_state;
mod encoding;
mod execute;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod history_report;
mod join_snapshot;
mod key_window;
mod loss;
mod replay;
mod stream_map;
mod validate;

pub use attachment::Attachment;
pub use block_builder::{
    BatchEffect, BatchSkips, BlockBuilder, MAX_SKIPPED_BYTES_PER_APPENDED_BYTE, SkipRule,
};
pub use close_state::CloseState;
pub use committed::{Commit, CommittedState, StreamTable};
pub use dropped_state::{BranchTip, have_conflicting_epochs};
pub use execute::{AppendedSubmission, ExecutedBlock, Execution, FullBlock, Seal};
pub use history_report::{Boundary, BoundaryProof, HistoryReport};
pub use join_snapshot::{JoinSnapshot, SnapshotId};
pub use key_window::{AppendedKeys, KeyGeneration, KeyRecord, KeyTable, KeyWindow};
pub use loss::{
    BlockKey, LossDeclaration, LostRange, LostRanges, MAX_LOSS_BYTES, SignedLoss, get_next_key,
    merge_ranges,
};
pub use replay::{Forecast, LogRecord, LoggedVotes, RECENT_BLOCK_COUNT, Recovered, Replay};
pub use stream_map::StreamMap;
pub use validate::{
    Ancestry, check_batch_vote_rules, check_justification_kind, check_vote_rules, validate_block,
    validate_executed_block, verify_block_signatures,
};
