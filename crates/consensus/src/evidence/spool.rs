//! Selects the received votes that the driver makes durable at once, unverified, because the statement store
//! takes them only after a second. `journal/vote-spool.md` has the options.

use std::time::Duration;

use nuvale_types::{Epoch, Height, SignedStatement, Statement};

use super::inbox::MAX_PIPELINE_LEAD;
use super::record::get_slot;

/// Its signature may be invalid.
pub type SpooledVote = (Epoch, SignedStatement);

/// How long the driver keeps a spooled vote. By then it is stored, or relayed to the peers.
pub const SPOOL_RETENTION: Duration = Duration::from_secs(3);

/// Whether `signed` is a vote near or below `log_end`. The store would keep a higher one forever if it got that
/// from the spool, because a starting node does not know yet that it is behind.
pub(super) fn is_spooled((epoch, signed): &SpooledVote, log_end: (Epoch, Height)) -> bool {
    let max_slot = (log_end.0, Height(log_end.1.0 + MAX_PIPELINE_LEAD));
    matches!(signed.statement, Statement::Vote(block) if (*epoch, block.height) <= max_slot)
}

/// The distinct `votes` that [`is_spooled`] accepts. Those of one block are adjacent, so they share a read of its header.
pub(super) fn select_replayed_votes(
    mut votes: Vec<SpooledVote>,
    log_end: (Epoch, Height),
) -> Vec<SpooledVote> {
    votes.retain(|vote| is_spooled(vote, log_end));
    votes.sort_by_key(|(epoch, it)| (*epoch, get_slot(&it.statement), it.node_id));
    votes.dedup();
    votes
}
