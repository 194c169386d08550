//! What a driver tells a replica.

use std::sync::Arc;

use nuvale_enclave::{Counter, Response};
use nuvale_flow::peer::Backlog;
use nuvale_types::{Block, NodeId, VerifiedBatch, VerifiedEvidence};

#[cfg(doc)]
use crate::Output;
use crate::{EnclaveChannel, Envelope, SpooledVote, StoreResponse};

#[derive(Clone, Debug)]
pub enum Input {
    Message {
        sender: NodeId,
        envelope: Envelope,
    },
    /// `sender` is this node for a batch of its own, which the replica then sends to all nodes.
    Batch {
        sender: NodeId,
        batch: VerifiedBatch,
    },
    /// A batch of this node's own, which the driver sends to all nodes itself.
    SentBatch(VerifiedBatch),
    /// Payload frames of `peer` are queued on the link to this node.
    Backlog {
        peer: NodeId,
        backlog: Backlog,
    },
    Connection {
        peer: NodeId,
        is_connected: bool,
    },
    /// This many of the records of [`Output::Append`] are durable.
    LogDurable {
        record_count: u64,
    },
    EnclaveResponse(EnclaveChannel, Response),
    /// The enclave process was replaced. Requests in flight are lost.
    EnclaveRestarted(Box<Counter>),
    /// Answers [`Output::StoreStatements`]. The first input after a start is that of [`crate::load_statement_store`].
    StatementsStored(StoreResponse),
    /// At a start: what the previous process has kept of its [`Output::SpoolVotes`].
    SpooledVotes(Vec<SpooledVote>),
    /// Evidence that was found outside the protocol.
    Evidence(VerifiedEvidence),
    /// From now on, the wall clock is this far ahead of the time that the replica is given, which is
    /// monotonic. Only the rules of `crate::time` read it.
    WallClockOffset {
        offset_ms: i64,
    },
    /// B1: the machine was suspended, which the monotonic time omits. It precedes the new `WallClockOffset`.
    HostSuspended,
    /// B6: a client waits for the next commit, or for an anchor.
    RequestBlock,
    /// T1: a client waits for a close record. It repeats the request, which holds for one round of signatures.
    RequestClose {
        until_ms: u64,
    },
    /// R5: a committed block that the log has again. The start may have replayed the log without it.
    BlockRepaired(Arc<Block>),
    /// J3: while the node expects a snapshot, the replica requests no blocks and no batches.
    SuspendFetching {
        is_suspended: bool,
    },
    /// The node is about to stop. It hands over the first view that it leads from now on.
    Shutdown,
}
