//! Connects the clock (B1, B6) and the closing of time ranges (B7) to the rest of the replica.

use nuvale_types::View;

use super::Replica;
use crate::availability::Source;
use crate::{Message, build_rejoin_nonce};

impl Replica {
    pub(super) fn announce_clock(&mut self) {
        let (now, clock) = (self.environment.now(), &mut self.environment.clock);
        if clock.is_announcement_due(now) {
            let needs_waiver = self.core.chain().needs_waiver(clock.get_time_ms(now));
            let announcement = clock.renew_announcement(needs_waiver, &self.config, now);
            self.environment.outbox.broadcast(Message::Clock(announcement));
        }
    }

    /// B7: a rejoin record that names no view changes nothing, and V1 makes the leader propose it.
    pub(super) fn request_block(&mut self) {
        let own_source = Source::from_origin(self.config.node_id);
        if self.availability.pool().iter_source(own_source).next().is_none() {
            let tip = self.core.chain().state().tip();
            self.submit_rejoin_record(build_rejoin_nonce(View(0), tip.digest));
        }
    }
}
