//! R5: the repair of the parts of the log whose replay has stopped for lack of damaged blocks.

use std::sync::Arc;

use nuvale_types::Certificate;

use super::Ledger;
use crate::StorageError;

impl Ledger {
    /// Whether the last part of the log takes no appends until the next start. See
    /// [`crate::StorageOptions::repairs_log_gaps`].
    pub fn has_gap_in_last_part(&self) -> bool {
        self.log_gap.is_some()
    }

    /// The same for any part.
    pub fn has_log_gaps(&self) -> bool {
        self.iter_stores().any(Self::has_gap_in_last_part)
    }

    /// The bytes that [`Ledger::repair_block`] has received for the gaps, or `None` if none awaits more.
    pub fn find_gap_progress(&self) -> Option<usize> {
        let iter_gaps = || self.iter_stores().filter_map(|store| store.log_gap.as_ref());
        let is_awaiting_blocks = iter_gaps().any(|gap| gap.lock().is_awaiting_blocks());
        is_awaiting_blocks.then(|| iter_gaps().map(|gap| gap.lock().get_received_bytes()).sum())
    }

    /// The size of the ledger after the highest known block of the last part's gap, or 0 without one.
    pub fn get_gap_end_size(&self) -> u64 {
        self.log_gap.as_ref().map_or(0, |gap| gap.lock().last_size)
    }

    /// Offers a peer's unverified `certificate` to each gap that includes the end of an epoch.
    pub fn accept_gap_certificate(&self, certificate: &Arc<Certificate>) {
        let gaps = self.iter_stores().filter_map(|store| store.log_gap.as_ref());
        gaps.for_each(|gap| gap.lock().accept_certificate(certificate));
    }

    /// Fills each gap whose blocks have all arrived, and moves the log after any other to `damaged/`.
    /// The next [`crate::open`] continues the replay.
    pub fn close_log_gaps(&self) -> Result<(), StorageError> {
        for store in self.iter_stores() {
            let Some(gap) = store.log_gap.as_ref().map(|gap| gap.lock()) else { continue };
            let offset = gap.replay_end;
            if store.space().retry_write(|| gap.write_blocks(&store.log))? {
                tracing::info!(%offset, "repaired the blocks that the replay lacked");
            } else {
                tracing::error!(%offset, "moving the rest of the log to damaged/");
                store.space().retry_write(|| store.log.segments.set_aside_from(offset))?;
            }
        }
        Ok(())
    }
}
