//! Joining from a snapshot (J1 to J4): `service` answers peers, the `join` thread runs `adoption`, and
//! the `history` thread runs `backfill`. The `losses` thread runs `loss_exchange` (J7).

mod adoption;
mod backfill;
mod deferred_replay;
mod loss_exchange;
mod service;
mod signed_losses;

use nuvale_consensus::{Joiner, Timestamp, may_join};
use nuvale_enclave::Counter;
use nuvale_execution::Recovered;
use nuvale_types::EpochChain;

pub use self::adoption::{AdoptedSnapshot, Adoption};
pub use self::backfill::Backfill;
pub use self::deferred_replay::{IdleReplica, run_deferred_replays};
pub use self::loss_exchange::LossExchange;
pub use self::service::{JoinClient, JoinService, ReceivedReply};
pub use self::signed_losses::{SignedLosses, get_installed_loss_file, read_resume_states};
use crate::recovery_files::read_planned_snapshot_id;
use crate::resources::NodeOptions;
use crate::start_mode::StartMode;

/// Returns `None` if the node must catch up block by block.
pub fn build_joiner(
    options: &NodeOptions,
    epochs: &EpochChain,
    recovered: &Recovered,
    counter: &Counter,
    mode: StartMode,
    now: Timestamp,
) -> anyhow::Result<Option<Joiner>> {
    if !options.settings.join.enabled
        || !(mode.is_state_unconfirmed || may_join(recovered, counter))
    {
        return Ok(None);
    }
    let planned_id = read_planned_snapshot_id(&options.directory.get_cluster_file(), epochs)?;
    Ok(Some(Joiner::new(options.node_id, epochs.clone(), recovered, planned_id, now)))
}
