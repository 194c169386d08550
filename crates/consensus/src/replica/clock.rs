//! Connects the clock (B1, B6) and the closing of time ranges (B7) to the rest of the replica.

use nuvale_types::{Header, View};

use super::Replica;
use crate::availability::Source;
use crate::core::get_parent_key;
use crate::{Message, WaiverRequest, build_rejoin_nonce};

impl Replica {
    pub(super) fn announce_clock(&mut self) {
        let (now, clock) = (self.environment.now(), &mut self.environment.clock);
        // A node that has voted again no longer counts as a fault, so it withdraws that request at once.
        let has_voted = clock.waiver_request() == Some(WaiverRequest::LostVote)
            && !self.core.has_lost_last_vote();
        if clock.is_announcement_due(now) || has_voted {
            let is_holder = clock.is_synchronized()
                && self
                    .core
                    .chain()
                    .needs_waiver(clock.get_time_ms(now), clock.get_max_plausible_time_ms(now));
            let request = is_holder
                .then_some(WaiverRequest::LoggedBlock)
                .or(self.core.has_lost_last_vote().then_some(WaiverRequest::LostVote));
            let announcement = clock.renew_announcement(request, &self.config, now);
            self.environment.outbox.broadcast(Message::Clock(announcement));
        }
    }

    /// B6: a verified proposal shows its leader's time, also while that node is down.
    pub(super) fn record_proposed_time(&mut self, header: &Header) {
        let parent = self.core.chain().find_valid_block(get_parent_key(header));
        // A time before the parent's stays wrong, so it counts like one that no clock reaches.
        let is_backdated = parent.is_some_and(|it| header.timestamp_ms < it.header.timestamp_ms);
        let time_ms = if is_backdated { u64::MAX } else { header.timestamp_ms };
        let (leader_id, now) =
            (self.config.committee.get_leader(header.view), self.environment.now());
        self.environment.clock.record_time(leader_id, time_ms, now);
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
