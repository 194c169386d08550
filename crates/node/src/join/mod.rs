//! Joining from a snapshot (J1 to J4): `service` answers peers, and the `join` thread runs `adoption`
//! before the node has joined and `backfill` afterward.

mod adoption;
mod backfill;
mod service;

use nuvale_consensus::{Joiner, Timestamp, may_join};
use nuvale_enclave::Counter;
use nuvale_execution::Recovered;
use nuvale_storage::HistoryWriter;
use nuvale_types::EpochChain;

pub use self::adoption::{AdoptedSnapshot, Adoption};
pub use self::backfill::Backfill;
pub use self::service::{JoinClient, JoinService, ReceivedReply};
use crate::recovery_files::read_planned_snapshot_id;
use crate::resources::NodeOptions;

/// The work of the `join` thread in one run of the node.
pub enum JoinStep {
    Adopt(Box<Joiner>),
    Backfill(Box<HistoryWriter>),
}

impl JoinStep {
    pub fn select(
        options: &NodeOptions,
        epochs: &EpochChain,
        recovered: &Recovered,
        counter: &Counter,
        history: Option<HistoryWriter>,
        now: Timestamp,
    ) -> anyhow::Result<Option<Self>> {
        if history.is_some() || !options.settings.join.enabled || !may_join(recovered, counter) {
            return Ok(history.map(|writer| Self::Backfill(writer.into())));
        }
        let planned_id = read_planned_snapshot_id(&options.directory.get_cluster_file(), epochs)?;
        Ok(Some(Self::Adopt(Joiner::new(options.node_id, epochs.clone(), planned_id, now).into())))
    }
}
