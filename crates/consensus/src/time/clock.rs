//! B1: the time for headers, and the range of times that a node accepts. The ranges of nodes that hear
//! each other overlap, and `f` wrong clocks disturb neither. No timer reads them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_types::NodeId;

use super::clock_range::{ClockRange, OffsetRange, select_common_offset};
use crate::Timestamp;
use crate::epoch_config::EpochConfig;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(1);
/// A silent peer stops counting, because a node that starts later does not know its clock.
const ANNOUNCEMENT_LIFETIME: Duration = Duration::from_millis(3500);
/// A delay makes a peer's clock look slow, so the highest of this many samples counts.
const SAMPLE_COUNT: usize = 8;
/// B1: the most by which delays can lower a node's time. It allows an echo one interval and a round trip.
const MAX_DELAY_MS: i64 = 2_000;
/// B1: a clock within this distance of the median is correct.
pub const MAX_CLOCK_OFFSET_MS: u64 = 500;

/// How many milliseconds each known voter's clock is ahead of their median.
pub type ClockOffsets = Arc<BTreeMap<NodeId, i64>>;

/// B1: the sender's clock is the sum of `monotonic_ms` and `offset_ms`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClockAnnouncement {
    pub monotonic_ms: i64,
    pub offset_ms: i64,
    /// The last announced time of each peer whose clock is ahead of the sender's. It shows that peer
    /// that no delay explains the difference. Two further items have the sender's own ID and the ends of its
    /// range. Release 0.8.0 neither sends nor reads them.
    pub echoed_times_ms: Vec<(NodeId, i64)>,
}

/// Every offset is a wall-clock time minus a monotonic one.
#[derive(Clone, Debug, Default)]
pub(crate) struct ClusterClock {
    own_offset_ms: i64,
    peers: BTreeMap<NodeId, PeerClock>,
    /// From when this node last knew `2f + 1` clocks.
    adopted_offset_ms: Option<i64>,
    /// From the same moment. It contains `adopted_offset_ms`.
    range: Option<OffsetRange>,
    /// The consecutive views before the current one that this node has left without their certificate.
    failed_view_count: usize,
    offsets_from_median: ClockOffsets,
    announce_at: Timestamp,
}

#[derive(Clone, Debug, Default)]
struct PeerClock {
    /// Against the peer's own monotonic time. It changes when its clock is set. It is `None` if the peer
    /// may have restarted, because each process has its own monotonic time.
    correction_ms: Option<i64>,
    announced_ms: i64,
    /// Against this node's monotonic time, newest first.
    offsets_ms: VecDeque<i64>,
    /// The peer's range, relative to its own clock.
    relative_range: Option<OffsetRange>,
    expires_at: Timestamp,
}

impl PeerClock {
    fn find_offset_ms(&self) -> Option<i64> {
        self.offsets_ms.iter().copied().max()
    }

    fn find_range(&self) -> Option<OffsetRange> {
        Some(self.relative_range?.add_offset(self.find_offset_ms()?))
    }
}

impl ClusterClock {
    /// Milliseconds since 1970.
    pub fn get_time_ms(&self, now: Timestamp) -> u64 {
        (now.as_millis() as u64)
            .saturating_add_signed(self.adopted_offset_ms.unwrap_or(self.own_offset_ms))
    }

    /// B3, B4: the range without what delayed announcements may have taken off a correct clock.
    pub fn get_undelayed_range(&self, now: Timestamp) -> ClockRange {
        let own_ms = self.get_own_time_ms(now);
        let remove_delay = |offset_ms| {
            let time_ms = (now.as_millis() as u64).saturating_add_signed(offset_ms);
            own_ms.clamp(time_ms, time_ms.saturating_add_signed(MAX_DELAY_MS))
        };
        self.range.map_or(own_ms.into(), |range| ClockRange {
            min_ms: remove_delay(range.min_ms),
            max_ms: remove_delay(range.max_ms),
        })
    }

    fn get_own_time_ms(&self, now: Timestamp) -> u64 {
        (now.as_millis() as u64).saturating_add_signed(self.own_offset_ms)
    }

    /// Whether the time rests on more than this node's own clock.
    pub fn is_synchronized(&self) -> bool {
        self.adopted_offset_ms.is_some()
    }

    /// T1: the highest time that has *passed*, or 0. It is this node's time, unless the clocks of a majority of
    /// all voters have not reached that, apart from delays. A median can rest on only `f + 1` clocks.
    pub fn get_passed_time_ms(&self, config: &EpochConfig, now: Timestamp) -> u64 {
        let mut voters = Vec::from_iter(self.iter_voter_offsets(config, now));
        voters.sort_unstable();
        let majority_clock = voters.into_iter().nth_back(config.quorums().majority - 1);
        majority_clock.filter(|_| self.is_synchronized()).map_or(0, |(offset_ms, _)| {
            let time_ms = (now.as_millis() as u64).saturating_add_signed(offset_ms);
            self.get_time_ms(now).min(time_ms.saturating_add_signed(MAX_DELAY_MS))
        })
    }

    pub fn get_offsets(&self) -> ClockOffsets {
        self.offsets_from_median.clone()
    }

    pub fn set_own_offset(&mut self, offset_ms: i64, config: &EpochConfig, now: Timestamp) {
        self.own_offset_ms = offset_ms;
        self.announce_at = Timestamp::ZERO;
        self.adopt_median(config, now);
    }

    /// After a suspension, all offsets from the monotonic time are outdated. The node needs a new median, as at its start.
    pub fn discard_peer_clocks(&mut self) {
        *self = Self { own_offset_ms: self.own_offset_ms, ..Self::default() };
    }

    /// B1: selects the time for the next view. It does not change when that view succeeds.
    pub fn handle_view_end(&mut self, has_certificate: bool, config: &EpochConfig, now: Timestamp) {
        self.failed_view_count = if has_certificate { 0 } else { self.failed_view_count + 1 };
        self.adopt_median(config, now);
    }

    pub fn is_announcement_due(&self, now: Timestamp) -> bool {
        now >= self.announce_at
    }

    /// Returns the announcement for all peers, and schedules the next one.
    pub fn renew_announcement(
        &mut self,
        config: &EpochConfig,
        now: Timestamp,
    ) -> ClockAnnouncement {
        self.announce_at = now + ANNOUNCEMENT_INTERVAL;
        self.adopt_median(config, now);
        self.build_announcement(config.node_id, now)
    }

    pub fn build_announcement(&self, node_id: NodeId, now: Timestamp) -> ClockAnnouncement {
        let max_offset_ms = self.own_offset_ms.saturating_add_unsigned(MAX_CLOCK_OFFSET_MS);
        let ahead =
            self.peers.iter().filter(|(_, peer)| peer.find_offset_ms() > Some(max_offset_ms));
        let monotonic_ms = now.as_millis() as i64;
        let range = self.range.map(|range| range.add_offset(monotonic_ms));
        let ends = range.into_iter().flat_map(|it| [(node_id, it.min_ms), (node_id, it.max_ms)]);
        let echoes = ahead.map(|(id, peer)| (*id, peer.announced_ms));
        let echoed_times_ms = echoes.chain(ends).collect();
        ClockAnnouncement { monotonic_ms, offset_ms: self.own_offset_ms, echoed_times_ms }
    }

    /// The connection to `node_id` has begun or ended, so its next announcement replaces its samples.
    pub fn handle_connection(&mut self, node_id: NodeId) {
        self.peers.entry(node_id).and_modify(|peer| peer.correction_ms = None);
    }

    pub fn handle_announcement(
        &mut self,
        sender: NodeId,
        announcement: ClockAnnouncement,
        config: &EpochConfig,
        now: Timestamp,
    ) {
        let ClockAnnouncement { monotonic_ms, offset_ms, echoed_times_ms } = announcement;
        let wall_time_ms = monotonic_ms.saturating_add(offset_ms);
        let own_time_ms = (now.as_millis() as i64).saturating_add(self.own_offset_ms);
        let is_recent = |time_ms: i64| time_ms >= own_time_ms.saturating_sub(MAX_DELAY_MS);
        let echo = echoed_times_ms.iter().find(|(node_id, _)| *node_id == config.node_id);
        if !is_recent(wall_time_ms) && !echo.is_some_and(|(_, time_ms)| is_recent(*time_ms)) {
            return;
        }
        // A new peer that is far ahead counts this node's clock only once it has an echo.
        if !self.peers.contains_key(&sender)
            && config.committee.find_node(sender).is_some()
            && wall_time_ms > own_time_ms.saturating_add(MAX_DELAY_MS)
        {
            self.announce_at = Timestamp::ZERO;
        }
        let peer = self.peers.entry(sender).or_default();
        let previous_ms = peer.correction_ms.replace(offset_ms);
        if previous_ms.is_none_or(|it| it.abs_diff(offset_ms) > MAX_CLOCK_OFFSET_MS) {
            peer.offsets_ms.clear();
        }
        peer.announced_ms = wall_time_ms;
        let mut ends_ms = (echoed_times_ms.iter().filter(|(node_id, _)| *node_id == sender))
            .map(|(_, time_ms)| time_ms.saturating_sub(wall_time_ms));
        peer.relative_range = ends_ms
            .next()
            .zip(ends_ms.next())
            .map(|(min_ms, max_ms)| OffsetRange { min_ms, max_ms });
        peer.offsets_ms.push_front(wall_time_ms.saturating_sub(now.as_millis() as i64));
        peer.offsets_ms.truncate(SAMPLE_COUNT);
        peer.expires_at = now + ANNOUNCEMENT_LIFETIME;
        self.adopt_median(config, now);
    }

    /// The offset of each voter whose clock this node knows.
    fn iter_voter_offsets(
        &self,
        config: &EpochConfig,
        now: Timestamp,
    ) -> impl Iterator<Item = (i64, NodeId)> {
        let peers = self.peers.iter().filter(move |(_, peer)| now < peer.expires_at);
        peers
            .filter_map(|(id, it)| Some((it.find_offset_ms()?, *id)))
            .chain([(self.own_offset_ms, config.node_id)])
            .filter(|(_, node_id)| config.committee.get_voter(*node_id).is_ok())
    }

    /// The range omits the `f` lowest and the `f` highest clocks, so it lies between two correct ones. It
    /// contains the median of any `2f + 1` of them.
    fn adopt_median(&mut self, config: &EpochConfig, now: Timestamp) {
        self.peers.retain(|node_id, _| config.committee.find_node(*node_id).is_some());
        let mut voters = Vec::from_iter(self.iter_voter_offsets(config, now));
        let max_faulty = config.quorums().max_faulty;
        if voters.len() <= 2 * max_faulty {
            self.offsets_from_median = ClockOffsets::default();
            return;
        }
        voters.sort_unstable();
        let (median_ms, ..) = voters[(voters.len() - 1) / 2];
        let (min_ms, max_ms) = (voters[max_faulty].0, voters[voters.len() - 1 - max_faulty].0);
        let find_range = |(_, node_id): &(i64, NodeId)| self.peers.get(node_id)?.find_range();
        let common_ms = select_common_offset(
            median_ms,
            OffsetRange { min_ms, max_ms },
            &Vec::from_iter(voters.iter().map(find_range)),
            config.quorums().quorum,
            self.failed_view_count,
        );
        // The own clock has no error from a message's delay.
        let own_ms = self.own_offset_ms;
        let prefer_own = |offset_ms: i64| match own_ms.abs_diff(offset_ms) <= MAX_CLOCK_OFFSET_MS {
            true => own_ms,
            false => offset_ms,
        };
        self.adopted_offset_ms = Some(prefer_own(common_ms));
        self.range = Some(OffsetRange { min_ms: prefer_own(min_ms), max_ms: prefer_own(max_ms) });
        let offsets = (voters.into_iter())
            .map(|(offset_ms, node_id)| (node_id, offset_ms.saturating_sub(median_ms)));
        self.offsets_from_median = Arc::new(offsets.collect());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::build_config;

    const NOW: Timestamp = Duration::from_secs(100);

    fn announce_clock(clock: &mut ClusterClock, peer: u16, times_ms: (i64, i64), now: Timestamp) {
        let (monotonic_ms, offset_ms) = times_ms;
        let echoed_times_ms = vec![(NodeId(0), clock.get_own_time_ms(now) as i64)];
        let announcement = ClockAnnouncement { monotonic_ms, offset_ms, echoed_times_ms };
        clock.handle_announcement(NodeId(peer), announcement, &build_config(NodeId(0)), now);
    }

    fn build_clock(own_offset_ms: i64, peer_offsets_ms: &[i64]) -> ClusterClock {
        let mut clock = ClusterClock::default();
        clock.set_own_offset(own_offset_ms, &build_config(NodeId(0)), NOW);
        for (peer, &offset_ms) in (1..).zip(peer_offsets_ms) {
            // The last one was delayed.
            for times_ms in [(100_000, i64::MAX), (100_000, offset_ms), (90_000, offset_ms)] {
                announce_clock(&mut clock, peer, times_ms, NOW);
            }
        }
        clock
    }

    #[test]
    fn the_clock_is_announced_once_per_interval_and_after_a_correction() {
        let (mut clock, config) = (ClusterClock::default(), build_config(NodeId(0)));
        clock.renew_announcement(&config, NOW);
        assert!(!clock.is_announcement_due(NOW + ANNOUNCEMENT_INTERVAL / 2));
        assert!(clock.is_announcement_due(NOW + ANNOUNCEMENT_INTERVAL));
        clock.set_own_offset(1000, &config, NOW);
        assert!(clock.is_announcement_due(NOW));
    }

    #[test]
    fn a_clock_far_behind_counts_only_with_a_recent_echo() {
        let [ahead_config, behind_config] = [0, 1].map(|id| build_config(NodeId(id)));
        for (is_echoed, delay_ms, is_counted) in
            [(false, 0, false), (true, 2000, true), (true, 2001, false)]
        {
            let (mut ahead, mut behind) = (build_clock(50_000, &[]), ClusterClock::default());
            behind.renew_announcement(&behind_config, NOW);
            if is_echoed {
                behind.handle_announcement(
                    NodeId(0),
                    ahead.build_announcement(NodeId(0), NOW),
                    &behind_config,
                    NOW,
                );
            }
            assert_eq!(behind.is_announcement_due(NOW), is_echoed);
            let received_at = NOW + Duration::from_millis(delay_ms);
            ahead.handle_announcement(
                NodeId(1),
                behind.build_announcement(NodeId(1), NOW),
                &ahead_config,
                received_at,
            );
            assert_eq!(ahead.peers.contains_key(&NodeId(1)), is_counted);
        }
    }

    #[test]
    fn two_wrong_clocks_change_nothing_even_if_one_is_the_own() {
        for clock in [
            build_clock(0, &[i64::MAX, i64::MAX, 3, 3]),
            build_clock(0, &[i64::MIN, i64::MIN, -3]),
            build_clock(-50_000, &[-50_000, 0, 0, 0]),
            build_clock(50_000, &[i64::MIN, 0, 0, 0, 0, 0]),
        ] {
            assert_eq!(clock.get_time_ms(NOW), 100_000);
        }
    }

    /// Each peer's clock is unknown, correct or a minute ahead, and the own one is correct or ahead.
    #[test]
    fn a_future_time_passes_exactly_if_a_majority_of_all_clocks_is_ahead() {
        let config = build_config(NodeId(0));
        for combination in 0..2 * 3u32.pow(6) {
            let states = (0..7).map(|index| combination / 3u32.pow(6 - index) % 3);
            let offsets_ms =
                Vec::from_iter(states.map(|it| [Some(0), Some(60_000), None][it as usize]));
            let mut clock = build_clock(offsets_ms[0].unwrap(), &[]);
            for (peer, offset_ms) in (0..).zip(&offsets_ms).skip(1) {
                if let Some(offset_ms) = offset_ms {
                    announce_clock(&mut clock, peer, (100_000, *offset_ms), NOW);
                }
            }
            let known_count = offsets_ms.iter().flatten().count();
            let ahead_count = offsets_ms.iter().filter(|it| **it == Some(60_000)).count();
            let has_passed = |time_ms, now| clock.get_passed_time_ms(&config, now) >= time_ms;
            assert_eq!(has_passed(100_000, NOW), known_count >= 5, "{offsets_ms:?}");
            assert_eq!(
                has_passed(160_000, NOW),
                known_count >= 5 && ahead_count >= 4,
                "{offsets_ms:?}"
            );
            assert!(!has_passed(160_000, NOW + ANNOUNCEMENT_LIFETIME), "{offsets_ms:?}");
        }
    }

    /// Two peers announce any clocks and ranges, and the own clock and the others that it hears are correct.
    #[test]
    fn two_faulty_nodes_move_neither_the_time_nor_the_range() {
        let values_ms = [i64::MIN, 40_000, 160_000, i64::MAX];
        for correct_count in 2..=4 {
            for (clock_ms, end_ms) in values_ms.into_iter().flat_map(|a| values_ms.map(|b| (a, b)))
            {
                let mut clock = build_clock(0, &vec![0; correct_count]);
                for peer in [5, 6].map(NodeId) {
                    let announcement = ClockAnnouncement {
                        monotonic_ms: clock_ms,
                        offset_ms: 0,
                        echoed_times_ms: vec![(NodeId(0), 100_000), (peer, end_ms), (peer, end_ms)],
                    };
                    clock.handle_announcement(peer, announcement, &build_config(NodeId(0)), NOW);
                }
                assert!(clock.is_synchronized());
                assert_eq!(clock.get_time_ms(NOW), 100_000);
                assert_eq!(clock.get_undelayed_range(NOW), 100_000.into());
            }
        }
    }

    #[test]
    fn all_nodes_adopt_the_median_of_any_clocks() {
        let mut offsets_ms = [-90_000, -18_000, -18_000, 7_000, 18_000, 50_000, 90_000];
        for _ in 0..offsets_ms.len() {
            let clock = build_clock(offsets_ms[0], &offsets_ms[1..]);
            assert_eq!(clock.get_time_ms(NOW), 107_000);
            assert!(clock.get_offsets().values().copied().eq(offsets_ms.map(|it| it - 7_000)));
            offsets_ms.rotate_left(1);
        }
    }

    #[test]
    fn silent_peers_stop_counting_and_an_isolated_node_keeps_the_adopted_time() {
        let mut clock = build_clock(50_000, &[9_000, 9_000, 0, 0, 0, 0]);
        let later = NOW + ANNOUNCEMENT_LIFETIME;
        clock.renew_announcement(&build_config(NodeId(0)), later);
        assert_eq!(clock.get_time_ms(NOW), 100_000);
        for (peer, offset_ms) in (1..).zip([9_000, 9_000, 0, 0]) {
            announce_clock(&mut clock, peer, (later.as_millis() as i64, offset_ms), later);
        }
        assert_eq!(clock.get_time_ms(NOW), 109_000);
    }

    /// A process's monotonic time starts at its wall time, so it announces the offset 0 with any clock.
    #[test]
    fn a_clock_that_was_corrected_during_a_restart_no_longer_counts_as_ahead() {
        let mut clock = build_clock(0, &[0; 6]);
        for peer in 5..7 {
            announce_clock(&mut clock, peer, (900_000, 0), NOW);
            clock.handle_connection(NodeId(peer));
            announce_clock(&mut clock, peer, (100_000, 0), NOW);
        }
        (3..5).for_each(|peer| announce_clock(&mut clock, peer, (100_000, 800_000), NOW));
        assert_eq!(clock.get_time_ms(NOW), 100_000);
    }
}
