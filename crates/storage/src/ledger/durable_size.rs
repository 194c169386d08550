//! How much of the committed ledger is on the disk. A commit is readable before it is written.

use super::Ledger;
use crate::LogOffset;

pub(super) struct DurableSize {
    size: u64,
    /// It is durable once the log is durable up to `pending_end`.
    pending_size: u64,
    pending_end: LogOffset,
}

impl DurableSize {
    pub fn new(recovered_size: u64) -> Self {
        Self { size: recovered_size, pending_size: recovered_size, pending_end: LogOffset::START }
    }
}

impl Ledger {
    /// Returns a number of leaves that a restart would recover, without I/O. Call it periodically:
    /// while writes are in progress, the result is the committed size at an earlier call.
    pub fn sample_durable_size(&self) -> u64 {
        let mut state = self.durable_size.lock();
        // Records are appended before their commit is applied, so `log_end` covers `size`.
        let size = self.index.read().size();
        let log_end = self.log.catalog.lock().log_end;
        let durable_end = self.log.get_durable_end();
        if state.pending_end <= durable_end {
            state.size = if log_end <= durable_end { size } else { state.pending_size };
            (state.pending_size, state.pending_end) = (size, log_end);
        }
        state.size
    }
}
