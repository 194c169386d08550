//! J6: the snapshots after those signed losses that are damage in this node's log, and no gap in it.

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::JoinSnapshot;
use nuvale_storage::{Ledger, StorageError};
use nuvale_types::{Epoch, Height};
use parking_lot::Mutex;

use super::AcceptedLosses;

#[derive(Default)]
pub struct DerivedSnapshots {
    /// By the last lost block.
    snapshots: Mutex<BTreeMap<(Epoch, Height), Arc<JoinSnapshot>>>,
    derivation_lock: Mutex<()>,
}

impl DerivedSnapshots {
    /// Reads the disk and the archive, unless another call is running. Only the last loss gets a snapshot,
    /// because a peer confirms one by executing all later blocks.
    pub fn derive_snapshot(&self, ledger: &Ledger, losses: &AcceptedLosses) {
        let Some(_guard) = self.derivation_lock.try_lock() else { return };
        let Some(block @ (epoch, height)) = losses.find_last_lost_block() else { return };
        if self.snapshots.lock().contains_key(&block)
            || matches!(
                ledger.read_limited_blocks(epoch, height, 1, 0),
                Ok(_) | Err(StorageError::MissingHistory)
            )
        {
            return;
        }
        match ledger.derive_snapshot_after(epoch, height) {
            Ok(snapshot) => self.snapshots.lock().extend(snapshot.map(|it| (block, Arc::new(it)))),
            Err(error) => tracing::warn!(%error, "cannot derive a snapshot after the lost blocks"),
        }
    }

    pub fn list_snapshots(&self) -> Vec<Arc<JoinSnapshot>> {
        self.snapshots.lock().values().cloned().collect()
    }
}
