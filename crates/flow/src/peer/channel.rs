//! The classes of traffic between two nodes.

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
