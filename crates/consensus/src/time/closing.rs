//! T1: collects the signatures of a close record while a client waits for it.

use std::time::Duration;

use nuvale_execution::CommittedState;
use nuvale_types::{CloseRecord, Committee, NodeSignature, VerifyError};

use super::header_times::is_far_ahead;
use crate::Timestamp;

/// However many clients wait, a node requests signatures at most this often.
const ROUND_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub(crate) struct CloseCollector {
    /// The highest time that was requested since the last round, or 0.
    requested_ms: u64,
    /// The incomplete record. It outlasts a round, because a round trip can take longer.
    record: Option<CloseRecord>,
    next_round_at: Timestamp,
    /// The time until which an earlier release may have called ranges complete, or 0.
    upgrade_until_ms: u64,
}

impl CloseCollector {
    pub fn new(state: &CommittedState) -> Self {
        let tip_ms = state.certificate().map_or(0, |certificate| certificate.header.timestamp_ms);
        Self {
            requested_ms: 0,
            record: None,
            next_round_at: Timestamp::ZERO,
            upgrade_until_ms: state.find_legacy_time_size().map_or(tip_ms.max(1), |_| 0),
        }
    }

    /// Ignores a time that has not passed, which would otherwise displace those that have.
    pub fn request_close(&mut self, until_ms: u64, passed_ms: u64) {
        if until_ms <= passed_ms {
            self.requested_ms = self.requested_ms.max(until_ms);
        }
    }

    /// Requests the first close of a ledger of an earlier release. A tip that wrong clocks have dated ahead
    /// is replaced once by the present time.
    pub fn request_upgrade_close(&mut self, clock_ms: u64, passed_ms: u64) {
        if is_far_ahead(self.upgrade_until_ms, clock_ms) {
            self.upgrade_until_ms = clock_ms;
        }
        self.request_close(self.upgrade_until_ms, passed_ms);
    }

    pub fn is_round_due(&self, closed_until_ms: u64, now: Timestamp) -> bool {
        now >= self.next_round_at && self.requested_ms.max(self.upgrade_until_ms) > closed_until_ms
    }

    /// Returns the time for which to request signatures, if one is open and not after `passed_ms`.
    pub fn start_round(
        &mut self,
        closed_until_ms: u64,
        passed_ms: u64,
        now: Timestamp,
    ) -> Option<u64> {
        let requested_ms = std::mem::take(&mut self.requested_ms);
        let is_needed = |until_ms: u64| closed_until_ms < until_ms && until_ms <= passed_ms;
        if !is_needed(requested_ms) {
            return None;
        }
        self.next_round_at = now + ROUND_INTERVAL;
        let record = self.record.take().filter(|record| is_needed(record.until_ms));
        Some(self.record.insert(record.unwrap_or_else(|| CloseRecord::new(requested_ms))).until_ms)
    }

    /// Returns the record if `signed` completes it.
    pub fn add_signature(
        &mut self,
        until_ms: u64,
        signed: NodeSignature,
        committee: &Committee,
    ) -> Result<Option<CloseRecord>, VerifyError> {
        if let Some(record) = self.record.as_mut().filter(|record| record.until_ms == until_ms) {
            record.add_signature(committee, signed)?;
        }
        Ok(self.record.take_if(|record| record.is_complete(committee)))
    }

    /// Signatures are valid in one epoch.
    pub fn enter_epoch(&mut self) {
        self.record = None;
    }
}
