//! The classes of traffic between two nodes.

/// One more thread serves [`Channel::Control`] for each this many nodes.
const NODES_PER_CONTROL_THREAD: usize = 16;

/// Each has its own connection, outbox and threads, so none waits behind another. Frames keep their
/// order only within a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// Proposals, votes, heartbeats, leader changes and requests.
    Control,
    /// Batches that are not committed yet.
    Payload,
    /// Whatever is read from a disk: committed blocks with their batches, repairs and statements.
    CatchUp,
}

impl Channel {
    /// In the order of their numeric values.
    pub const ALL: [Self; 3] = [Self::Control, Self::Payload, Self::CatchUp];
}

/// A leader writes each proposal to every node, which takes one thread too long in a large cluster.
/// In a small one the count is 0: the consensus thread serves the connections, which saves wake-ups.
pub fn count_control_threads(node_count: usize, worker_count: usize) -> usize {
    match node_count.div_ceil(NODES_PER_CONTROL_THREAD) {
        1 => 0,
        thread_count => thread_count.min(worker_count),
    }
}
