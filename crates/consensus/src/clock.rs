//! B1: the time for headers, which `f` wrong clocks do not disturb. No timer reads it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use nuvale_types::{Committee, NodeId};

use crate::{Message, Timestamp};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A delay makes a peer's clock look slow, so the highest of this many samples counts.
const SAMPLE_COUNT: usize = 8;
/// Within this distance of the others, the node's own clock is the better estimate.
const MAX_OWN_ERROR_MS: u64 = 500;

/// Every offset is a wall-clock time minus a monotonic one.
#[derive(Clone, Debug, Default)]
pub(crate) struct ClusterClock {
    own_offset_ms: i64,
    peers: BTreeMap<NodeId, PeerClock>,
    adopted_offset_ms: i64,
    announce_at: Timestamp,
}

#[derive(Clone, Debug, Default)]
struct PeerClock {
    /// Against the peer's own monotonic time. It changes when its clock is set.
    correction_ms: i64,
    /// Against this node's monotonic time, newest first.
    offsets_ms: VecDeque<i64>,
}

impl ClusterClock {
    /// Milliseconds since 1970.
    pub fn get_time_ms(&self, now: Timestamp) -> u64 {
        (now.as_millis() as u64).saturating_add_signed(self.adopted_offset_ms)
    }

    pub fn set_own_offset(&mut self, offset_ms: i64, committee: &Committee) {
        self.own_offset_ms = offset_ms;
        self.announce_at = Timestamp::ZERO;
        self.adopt_offset(committee);
    }

    pub fn poll_announcement(&mut self, now: Timestamp) -> Option<Message> {
        (now >= self.announce_at).then(|| {
            self.announce_at = now + ANNOUNCEMENT_INTERVAL;
            self.build_announcement(now)
        })
    }

    pub fn build_announcement(&self, now: Timestamp) -> Message {
        Message::Clock { monotonic_ms: now.as_millis() as i64, offset_ms: self.own_offset_ms }
    }

    pub fn handle_announcement(
        &mut self,
        sender: NodeId,
        (monotonic_ms, offset_ms): (i64, i64),
        committee: &Committee,
        now: Timestamp,
    ) {
        let peer = self.peers.entry(sender).or_default();
        if std::mem::replace(&mut peer.correction_ms, offset_ms).abs_diff(offset_ms)
            > MAX_OWN_ERROR_MS
        {
            peer.offsets_ms.clear();
        }
        let wall_time_ms = monotonic_ms.saturating_add(offset_ms);
        peer.offsets_ms.push_front(wall_time_ms.saturating_sub(now.as_millis() as i64));
        peer.offsets_ms.truncate(SAMPLE_COUNT);
        self.adopt_offset(committee);
    }

    /// Without the `f` lowest and the `f` highest clocks, all lie between two correct ones.
    fn adopt_offset(&mut self, committee: &Committee) {
        self.peers.retain(|node_id, _| committee.get_voter(*node_id).is_ok());
        let peer_offsets = self.peers.values().filter_map(|peer| peer.offsets_ms.iter().max());
        let mut offsets: Vec<_> = peer_offsets.copied().chain([self.own_offset_ms]).collect();
        offsets.sort_unstable();
        let (own, max_faulty) = (self.own_offset_ms, committee.quorums().max_faulty);
        let nearest = match offsets.len() > 2 * max_faulty {
            true => own.clamp(offsets[max_faulty], offsets[offsets.len() - 1 - max_faulty]),
            false => own,
        };
        let adopted = if nearest.abs_diff(own) > MAX_OWN_ERROR_MS { nearest } else { own };
        if adopted != own && adopted.abs_diff(self.adopted_offset_ms) > MAX_OWN_ERROR_MS {
            let ahead_ms = own.saturating_sub(adopted);
            tracing::warn!(
                ahead_ms,
                "the clock differs from those of the other nodes: using theirs"
            );
        }
        self.adopted_offset_ms = adopted;
    }
}

#[cfg(test)]
mod tests {
    use nuvale_types::fixtures::build_committee;

    use super::*;

    const NOW: Timestamp = Duration::from_secs(100);

    fn measure_time_ms(own_offset_ms: i64, peer_offsets_ms: &[i64]) -> u64 {
        let (mut clock, committee) = (ClusterClock::default(), build_committee(7, 1));
        clock.set_own_offset(own_offset_ms, &committee);
        for (peer, offset_ms) in (1..).map(NodeId).zip(peer_offsets_ms) {
            clock.handle_announcement(peer, (100_000, i64::MAX), &committee, NOW);
            clock.handle_announcement(peer, (100_000, *offset_ms), &committee, NOW);
            // This one was delayed.
            clock.handle_announcement(peer, (90_000, *offset_ms), &committee, NOW);
        }
        clock.get_time_ms(NOW)
    }

    #[test]
    fn the_clock_is_announced_once_per_interval_and_after_a_correction() {
        let mut clock = ClusterClock::default();
        let times = (0..30).map(|step| NOW + step * ANNOUNCEMENT_INTERVAL / 10);
        assert_eq!(times.filter_map(|now| clock.poll_announcement(now)).count(), 3);
        clock.set_own_offset(1000, &build_committee(7, 1));
        assert!(clock.poll_announcement(NOW).is_some());
    }

    #[test]
    fn two_wrong_clocks_change_nothing_even_if_one_is_the_own() {
        assert_eq!(measure_time_ms(0, &[i64::MAX, i64::MAX, 3, 3]), 100_000);
        assert_eq!(measure_time_ms(0, &[i64::MIN, i64::MIN, -3]), 100_000);
        assert_eq!(measure_time_ms(-50_000, &[-50_000, 0, 0, 0]), 100_000);
        assert_eq!(measure_time_ms(50_000, &[i64::MIN, 0, 0, 0, 0, 0]), 100_000);
    }
}
