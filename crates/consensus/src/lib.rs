//! The protocol of `docs/internals/protocol.md` as a synchronous state machine: no I/O, clock,
//! threads or randomness. The node and the simulator drive the same [`Replica`].
//!
//! Each component owns its state and calls no other. It may read the chain and the pool, and it
//! returns what has happened to the replica, which routes that to the other components.

mod availability;
mod catch_up;
mod certificate_records;
mod core;
mod environment;
mod epoch_config;
mod evidence;
#[cfg(test)]
mod fixtures;
mod input;
mod join;
mod message;
mod output;
mod overhead;
mod pacemaker;
mod proposer;
mod ranking;
mod rejoin;
mod repeater;
mod replica;
mod roles;
mod settings;
mod state_machine;
mod status;
mod time;
mod timers;
mod transfer;

pub use self::core::{BlockKey, Report, ReportedChain, Selection, select_base};
pub use evidence::{
    CommittedBlocks, KeyValue, MemoryStore, OrderedMap, SPOOL_RETENTION, ShareCursor, SpooledVote,
    StatementPage, StatementRecord, StoreRequest, StoreResponse, handle_store_request,
    load_statement_store,
};
pub use input::Input;
pub use join::{
    FalseSnapshotError, HistoryFetcher, JoinReply, JoinRequest, Joiner, SnapshotProvider,
    SnapshotRecorder, SnapshotReply, SnapshotRequest, lacks_last_vote, may_join,
};
pub use message::{Acknowledgement, Envelope, Message, Vote};
pub use output::{EnclaveChannel, Output, Recipients};
pub use rejoin::{CounterWitness, PollReply, build_rejoin_nonce};
pub use replica::{Replica, ReplicaOptions};
pub use settings::{HeightWindows, Settings, SettingsOverrides, VoteRouting};
pub use state_machine::{StateMachine, TestSwitch};
pub use status::{NodeState, Status};
pub use time::{ClockAnnouncement, ClockOffsets, MAX_CLOCK_OFFSET_MS};
pub use transfer::{
    BlockPage, Page, PageBatch, PageBlock, PageContent, PageRequest, Transfer, TransferGoal,
};

/// The time since 1970 on a clock that never goes back. Safety does not depend on it.
pub type Timestamp = std::time::Duration;
