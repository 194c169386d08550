//! Models of rules R1 to R4: what a node with a current, old or empty disk may sign and serve.
//! `journal/model-check.md` argues their reductions.

mod epochs;
mod later_epochs;
mod own_statements;
mod serving;
mod signing;

pub use epochs::{EpochMutation, EpochScope, NO_FORGOTTEN_EPOCH, READY_NODE_CAN_REPORT};
pub use later_epochs::{LaterEpochMutation, LaterEpochScope, NO_IGNORED_REPLY};
pub use own_statements::{NO_FALSE_LOSS, NO_UNDETECTED_ROLLBACK, RollbackMutation, RollbackScope};
pub use serving::{NO_STALE_READ, ServingMutation, ServingScope};
pub use signing::{NO_CONFLICT, RESUMED_NODE_IS_NAMED, SigningMutation, SigningScope};
