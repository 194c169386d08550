//! Lists found damage in a file, so that a restarted node does not count as a complete copy.
//!
//! The list is only a hint: a start reads each listed block and page again, and the scrubber finds
//! whatever the list lacks. A failed write is therefore no error.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::encoding::encode;
use nuvale_types::{Epoch, Height};

use super::Ledger;
use crate::StorageError;
use crate::index::TableId;

const FILE_NAME: &str = "pending.repairs";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum PendingRepair {
    Block(Epoch, Height),
    Page(TableId, u64),
}

impl Ledger {
    pub(super) fn store_pending_repair(&self, repair: PendingRepair) {
        let (_guard, path) = (self.pending_repairs_lock.lock(), self.tiers().get_path(FILE_NAME));
        let file = File::options().create(true).append(true).open(&path);
        if let Err(error) = file.and_then(|mut file| file.write_all(&encode(&repair))) {
            tracing::warn!(?path, %error, "cannot list the damage for the next start");
        }
    }

    /// Removes the file once nothing awaits repair.
    pub(super) fn remove_completed_repairs(&self) {
        let _guard = self.pending_repairs_lock.lock();
        let has_damaged_blocks = !self.damaged_blocks.lock().is_empty();
        if !has_damaged_blocks && self.damaged_pages.lock().is_empty() {
            fs::remove_file(self.tiers().get_path(FILE_NAME)).ok();
        }
    }

    /// Queues the listed blocks and pages that are still damaged.
    pub(crate) fn resume_pending_repairs(&self) {
        let Ok(bytes) = fs::read(self.tiers().get_path(FILE_NAME)) else { return };
        let mut remaining = &bytes[..];
        let repairs = std::iter::from_fn(|| PendingRepair::deserialize(&mut remaining).ok());
        // The reads list them again, without duplicates or a torn record.
        self.remove_completed_repairs();
        for repair in BTreeSet::from_iter(repairs) {
            // Each further read of an unreachable archive would delay the start by a timeout.
            if let Err(StorageError::Archive(_)) = self.recheck_damage(repair) {
                break;
            }
        }
    }

    fn recheck_damage(&self, repair: PendingRepair) -> Result<(), StorageError> {
        match repair {
            PendingRepair::Block(epoch, height) => {
                self.read_limited_blocks(epoch, height, 1, 0).map(drop)
            }
            PendingRepair::Page(id, page) => {
                let is_written = TableId::iter_all().any(|known_id| known_id == id)
                    && page < self.index.read().get_table(id).written_page_count;
                if is_written && self.files.read_pages(id, page..page + 1)?.contains(&None) {
                    return Err(self.report_damaged_page(id, page));
                }
                Ok(())
            }
        }
    }
}
