//! Where the records of one copy of the ledger come from. Nothing that a source yields is trusted.

mod committed_chain;
mod directory;
mod forked_nodes;
mod node;

use std::sync::Arc;

use bytes::Bytes;
pub use directory::DirectorySource;
pub use forked_nodes::{ForkedNodes, find_forked_nodes, wait_for_forked_nodes};
pub(crate) use node::INITIAL_RATE_WINDOW;
pub use node::NodeSource;
use nuvale_storage::{Damage, DamagedBlock, LogOffset, StoredBlock};
use nuvale_types::{Certificate, NodeId, VerifyError};

use self::committed_chain::LoggedCommit;
use crate::failover::Failover;
use crate::throttle::LengthProbe;
use crate::{AuditCheckpoint, AuditError, Finding};

#[derive(Clone)]
pub enum Source {
    Directory(DirectorySource),
    Node(Box<NodeSource>),
}

pub(crate) struct Item {
    pub content: Content,
    /// Absent if the source is a node.
    pub offset: Option<LogOffset>,
    /// Absent if the source is a directory, or for the certificate at which the audit ends.
    pub sender: Option<NodeId>,
    /// The share of the source that precedes the item.
    pub fraction: f64,
}

pub(crate) enum Content {
    /// The body of a block record. A worker decodes it, because the reader is one thread.
    EncodedBlock(Bytes),
    Block(StoredBlock),
    Certificate(Arc<Certificate>),
    Malformed(VerifyError),
    /// With the block that the damaged bytes decode to, if any.
    Damage(Damage, Option<DamagedBlock>),
    TornTail,
    /// Unless another item follows, the log continues in a file that the copy lacks.
    MissingContinuation,
}

pub(crate) type Items = Box<dyn Iterator<Item = Result<Item, AuditError>> + Send>;

impl Source {
    pub(crate) fn get_name(&self) -> String {
        match self {
            Self::Directory(source) => source.get_name(),
            Self::Node(source) => source.get_name(),
        }
    }

    /// `None` if the source is one copy, whose defects are findings.
    pub(crate) fn build_failover(&self) -> Option<Failover> {
        match self {
            Self::Node(source) if !source.is_pinned() => {
                Some(Failover::new(NodeSource::clone(source)))
            }
            Self::Node(_) | Self::Directory(_) => None,
        }
    }

    /// The fork that the source's node has proved before the audit.
    pub(crate) fn find_proved_fork(&self) -> Option<Finding> {
        match self {
            Self::Directory(_) => None,
            Self::Node(source) => source.proved_fork.clone(),
        }
    }

    pub(crate) fn find_log_id(&self) -> Option<u64> {
        match self {
            Self::Directory(source) => Some(source.get_log_id()),
            Self::Node(_) => None,
        }
    }

    pub(crate) fn build_length_probe(&self) -> Result<LengthProbe, AuditError> {
        match self {
            Self::Directory(source) => source.build_length_probe(),
            Self::Node(source) => Ok(source.build_length_probe()),
        }
    }

    /// Whether the source is known to commit `expected` too.
    pub(crate) fn has_commit(&self, expected: LoggedCommit) -> Result<bool, AuditError> {
        match self {
            Self::Directory(source) => Ok(source.has_commit(expected)?),
            Self::Node(source) => source.has_block(expected.epoch, expected.block),
        }
    }

    /// The items that follow `start`, or `None` if the source lacks the last block of `start`.
    pub(crate) fn read_after(&self, start: &AuditCheckpoint) -> Result<Option<Items>, AuditError> {
        match self {
            Self::Directory(source) => source.read_after(start),
            Self::Node(source) => source.read_after(start),
        }
    }
}
