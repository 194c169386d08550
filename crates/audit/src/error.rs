use std::io;

use nuvale_storage::StorageError;
use nuvale_types::{Epoch, Height, VerifyError};

/// Why an audit could not finish. It says nothing about the ledger, unlike a [`crate::Finding`].
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Client(#[from] nuvale_client::Error),
    #[error("{name} does not serve block {height} of epoch {epoch}: audit another node")]
    MissingBlock { name: String, epoch: Epoch, height: Height },
    #[error("{name} sends blocks slowly")]
    SlowNode { name: String },
    #[error(
        "{name} ends before a receipt or an earlier audit, and has log.dirty, so its last blocks may \
         be in a counter file that the audit cannot read, also if another node's is beside it: \
         start its node, and audit again"
    )]
    MissingAttachments { name: String },
    #[error(
        "{name} is incomplete, because its log continues in segments or records that it lacks: copy \
         every file of the node's log/ again"
    )]
    MissingSegments { name: String },
    #[error(
        "{name} lacks positions {positions}, and its other entries below {size} are valid: its node has \
         not yet fetched this part of the history, or a recovery has lost it"
    )]
    MissingEntries { name: String, positions: String, size: u64 },
    #[error("the audit checkpoint is invalid: {0}")]
    InvalidCheckpoint(VerifyError),
    #[error("the receipts have more than {limit} {what}: supply the newest receipt of each bank")]
    TooManyReceipts { what: &'static str, limit: usize },
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}
