//! Connects the time rules (B1, B5, B6, T1) to the rest of the replica.

use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{
    CloseRecord, NodeId, NodeSignature, Signature, VerifiedBatch, VerifyError, View,
};

use super::Replica;
use crate::availability::Source;
use crate::{Message, build_rejoin_nonce};

/// B6: a block can be dated back to its parent, so an idle ledger commits a block this often.
const IDLE_BLOCK_INTERVAL: Duration = Duration::from_secs(60);
/// Each voter waits this much longer than the previous one, so that one request usually suffices.
const IDLE_BLOCK_STAGGER: Duration = Duration::from_millis(100);

impl Replica {
    pub(super) fn advance_time_rules(&mut self) {
        let (now, clock) = (self.environment.now(), &mut self.environment.clock);
        if clock.is_announcement_due(now) {
            let announcement = clock.renew_announcement(&self.config, now);
            self.environment.outbox.broadcast(Message::Clock(announcement));
        }
        if self.core.has_committed_in_view() && !self.is_epoch_terminated() {
            self.request_idle_block();
            self.request_close_signatures();
        }
    }

    fn get_passed_time_ms(&self) -> u64 {
        self.environment.clock.get_passed_time_ms(&self.config, self.environment.now())
    }

    /// B6: a rejoin record that names no view changes nothing, and V1 makes the leader propose it.
    pub(super) fn request_block(&mut self) {
        let own_source = Source::from_origin(self.config.node_id);
        if self.availability.pool().iter_source(own_source).next().is_none() {
            let tip = self.core.chain().state().tip();
            self.submit_rejoin_record(build_rejoin_nonce(View(0), tip.digest));
        }
    }

    fn request_idle_block(&mut self) {
        let now = self.environment.now();
        if now >= self.idle_since + IDLE_BLOCK_INTERVAL
            && let voters = &self.config.committee.configuration().nodes
            && let Some(index) = voters.iter().position(|voter| voter.id == self.config.node_id)
            && now >= self.idle_since + IDLE_BLOCK_INTERVAL + IDLE_BLOCK_STAGGER * index as u32
        {
            self.idle_since = now;
            self.request_block();
        }
    }

    pub(super) fn request_close(&mut self, until_ms: u64) {
        self.close_collector.request_close(until_ms, self.get_passed_time_ms());
    }

    fn request_close_signatures(&mut self) {
        let (closed_until_ms, now) =
            (self.committed_state().close_state().until_ms, self.environment.now());
        if !self.close_collector.is_round_due(closed_until_ms, now)
            || !self.environment.clock.is_synchronized()
        {
            return;
        }
        let (clock_ms, passed_ms) =
            (self.environment.get_wall_time_ms(), self.get_passed_time_ms());
        self.close_collector.request_upgrade_close(clock_ms, passed_ms);
        let Some(until_ms) = self.close_collector.start_round(closed_until_ms, passed_ms, now)
        else {
            return;
        };
        // A leader that omits the record is replaced (V1), so a second one would only fill the pool.
        let pool = self.availability.pool();
        let has_uncommitted_close = (pool.iter_source(Source::from_origin(self.config.node_id)))
            .any(|own| own.batch.find_close_time_ms(&self.config.committee).is_some());
        if !has_uncommitted_close {
            self.environment.outbox.broadcast(Message::RequestCloseSignature { until_ms });
            if let Some(signature) = self.sign_close(until_ms) {
                // The signature is invalid if the epoch does not list this node's key.
                let _ = self.handle_close_signature(self.config.node_id, until_ms, signature);
            }
        }
    }

    /// T1: a voter signs once `until_ms` has passed.
    fn sign_close(&self, until_ms: u64) -> Option<Signature> {
        let (committee, host_key) = (&self.config.committee, &self.options.host_key);
        (self.config.is_voter && until_ms <= self.get_passed_time_ms())
            .then(|| CloseRecord::new(until_ms).sign(committee, self.config.node_id, host_key))
            .map(|signed| signed.signature)
    }

    pub(super) fn answer_close_request(&mut self, sender: NodeId, until_ms: u64) {
        if let Some(signature) = self.sign_close(until_ms) {
            self.environment.outbox.send(sender, Message::CloseSignature { until_ms, signature });
        }
    }

    pub(super) fn handle_close_signature(
        &mut self,
        node_id: NodeId,
        until_ms: u64,
        signature: Signature,
    ) -> Result<(), VerifyError> {
        let (committee, signed) = (&self.config.committee, NodeSignature { node_id, signature });
        if let Some(record) = self.close_collector.add_signature(until_ms, signed, committee)? {
            let batch = Arc::new(record.build_batch(committee, self.config.node_id));
            self.handle_batch(self.config.node_id, VerifiedBatch::verify(batch, committee)?);
        }
        Ok(())
    }
}
