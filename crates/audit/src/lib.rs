//! Verifies every entry of a ledger against the genesis configuration alone, and compares copies of
//! the ledger with each other, with saved receipts and with an earlier audit.
//!
//! Each [`Source`] has a reader thread. A thread pool hashes its records, verifies their
//! signatures and replays them. The calling thread steps through all copies together.

mod audit;
mod block_times;
mod chunk;
mod copy;
mod cutoffs;
mod entry_counts;
mod error;
mod evidence;
mod expectations;
mod failover;
mod pipeline;
mod report;
mod resume;
mod source;
mod throttle;
mod uncommitted_bytes;
mod verify;

pub use audit::{Audit, ResumeStates};
pub use entry_counts::{MemberCounts, RangeSummary};
pub use error::AuditError;
pub use expectations::{Expectations, MAX_EXPECTED_CHECKPOINTS, MAX_EXPECTED_LEAVES};
pub use report::{CopySummary, Finding, FindingKind, NodeDefect, Progress, Report, Totals};
pub use resume::AuditCheckpoint;
pub use source::{
    DirectorySource, ForkedNodes, NodeSource, Source, find_forked_nodes, wait_for_forked_nodes,
};
