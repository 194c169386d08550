use std::time::Duration;

use nuvale_types::fixtures::derive_host_key;
use nuvale_types::{NodeId, Timeout, View};

use super::{BACKOFF_DECAY_INTERVAL, Pacemaker, Participation};
use crate::core::Chain;
use crate::environment::Environment;
use crate::fixtures::*;
use crate::{Acknowledgement, Message};

const NODE_ID: NodeId = NodeId(0);
const MILLISECOND: Duration = Duration::from_millis(1);

/// A follower in view 1, which has committed.
struct Follower {
    pacemaker: Pacemaker,
    chain: Chain,
    environment: Environment,
}

impl Follower {
    fn new() -> Self {
        let pacemaker =
            Pacemaker::new(build_config(NODE_ID), derive_host_key(NODE_ID), View(1), START_TIME);
        Self { pacemaker, chain: build_chain(&[]), environment: build_environment(NODE_ID) }
    }

    /// Lets `duration` pass under a punctual leader, and returns whether this node has timed out.
    fn has_timed_out_after(&mut self, duration: Duration) -> bool {
        self.environment.advance_time(duration);
        self.pacemaker.record_leader_message(&self.chain, self.environment.now());
        let participation = Participation {
            has_view_started: true,
            is_proposing: false,
            must_hand_over: false,
            may_report: true,
        };
        self.pacemaker.check_leader(participation, None, &self.chain, &mut self.environment);
        self.pacemaker.get_requested_timeout().is_some()
    }

    /// Sends a batch, which peer `index + 1` acknowledges with the vote latency `latencies_ms[index]`.
    fn measure_peers(&mut self, latencies_ms: [u32; 6]) {
        let (batch, now) = (
            build_batch(NODE_ID, self.environment.now().as_millis() as u64, &[]),
            self.environment.now(),
        );
        self.pacemaker.record_batch(NODE_ID, &batch, &mut self.environment);
        for (peer, latency_ms) in (1..).zip(latencies_ms) {
            let acknowledgement = Acknowledgement {
                digest: batch.digest(),
                vote_latency_us: latency_ms * 1000,
                distance_us: None,
            };
            self.pacemaker.record_acknowledgement(NodeId(peer), acknowledgement, now);
        }
    }

    /// How many own batches commit after `latency`, one per `interval`, until this node times out.
    fn count_tolerated_commits(
        &mut self,
        peer_latencies_ms: [u32; 6],
        latency: Duration,
        interval: Duration,
    ) -> Option<usize> {
        self.environment.advance_time(latency);
        (1..1000).find(|_| {
            self.measure_peers(peer_latencies_ms);
            let now = self.environment.now() + interval;
            self.pacemaker.record_commit(now - latency, now);
            self.pacemaker.record_own_commit(now - latency, now);
            self.has_timed_out_after(interval)
        })
    }

    /// Peer `index + 1` answers after `round_trips_ms[index]`, and reports `distances_ms[index]`.
    fn measure_sites(&mut self, round_trips_ms: [u32; 6], distances_ms: [u32; 6]) {
        for nonce in 0..8 {
            let (batch, sent_at) = (build_batch(NODE_ID, nonce, &[]), self.environment.now());
            self.pacemaker.record_batch(NODE_ID, &batch, &mut self.environment);
            for (index, peer) in (1..7).map(NodeId).enumerate() {
                let acknowledgement = Acknowledgement {
                    digest: batch.digest(),
                    vote_latency_us: 0,
                    distance_us: Some(distances_ms[index] * 1000),
                };
                self.pacemaker.record_acknowledgement(
                    peer,
                    acknowledgement,
                    sent_at + round_trips_ms[index] * MILLISECOND,
                );
            }
            self.environment.advance_time(50 * MILLISECOND);
        }
    }

    /// Makes this node the leader, and returns whether it hands the view over.
    fn is_view_handed_over(&mut self, view: View) -> bool {
        self.pacemaker.enter_view(view, self.environment.now());
        let participation = Participation {
            has_view_started: true,
            is_proposing: true,
            must_hand_over: false,
            may_report: true,
        };
        self.pacemaker.check_leader(participation, None, &self.chain, &mut self.environment);
        self.pacemaker.get_requested_timeout() >= Some(view)
    }

    fn get_view_timeout_ms(&self) -> u128 {
        self.pacemaker.get_view_timeout(self.environment.now()).as_millis()
    }
}

#[test]
fn a_follower_repeats_its_leaders_timeout_only_for_the_current_view() {
    let (mut follower, committee) = (Follower::new(), build_config(NODE_ID).committee);
    let (view, leader_id) = (View(8), committee.get_leader(View(8)));
    let timeout = Timeout::sign(&committee, leader_id, View(11), &derive_host_key(leader_id));
    follower.pacemaker.enter_view(view, START_TIME);
    follower.pacemaker.handle_timeouts(leader_id, &[timeout], &mut follower.environment).unwrap();
    follower.has_timed_out_after(Duration::ZERO);
    assert_eq!(follower.pacemaker.get_requested_timeout(), Some(view));
}

#[test]
fn a_slow_leader_keeps_its_view_longer_after_each_recent_view() {
    let Follower { mut pacemaker, mut environment, .. } = Follower::new();
    let mut view = View(0);
    let actual = [500, 999, 2000, 3999, 600_000, 250].map(|duration_ms| {
        view = View(view.0 + 7);
        pacemaker.enter_view(view, environment.now());
        environment.advance_time(duration_ms * MILLISECOND);
        pacemaker.hand_over_slow_view(&mut environment);
        pacemaker.get_requested_timeout() >= Some(view)
    });
    assert_eq!(actual, [true, false, true, false, true, true]);
}

#[test]
fn slow_commits_end_the_view_at_any_rate_and_do_not_raise_the_timeout() {
    for (interval_ms, expected_count) in [(10, 36), (5000, 4)] {
        let mut follower = Follower::new();
        let count =
            follower.count_tolerated_commits([2; 6], 40 * MILLISECOND, interval_ms * MILLISECOND);
        assert_eq!((count, follower.get_view_timeout_ms()), (Some(expected_count), 100));
    }
}

#[test]
fn severely_slow_commits_end_the_view_sooner_and_one_stall_does_not() {
    // The commit limit is 26 ms.
    for (delay_ms, interval_ms, expected_count) in [(100, 10, 31), (110, 10, 11), (5000, 5000, 4)] {
        let (delay, interval) = (delay_ms * MILLISECOND, interval_ms * MILLISECOND);
        let count = Follower::new().count_tolerated_commits([2; 6], delay, interval);
        assert_eq!(count, Some(expected_count), "{delay_ms} ms");
    }
}

#[test]
fn a_late_proposal_ends_the_view_although_slow_disks_excuse_the_commit() {
    for (delay_ms, is_expected) in [(15, false), (40, true)] {
        let mut follower = Follower::new();
        let is_replaced = (0..100).any(|_| {
            follower.measure_peers([30; 6]);
            let now = follower.environment.now();
            follower.pacemaker.record_vote(now - 30 * MILLISECOND, now);
            follower.pacemaker.record_proposal(now - delay_ms * MILLISECOND, now, now);
            follower.pacemaker.record_own_commit(now - 120 * MILLISECOND, now);
            follower.has_timed_out_after(10 * MILLISECOND)
        });
        assert_eq!(is_replaced, is_expected);
    }
}

#[test]
fn commits_may_be_as_slow_as_a_quorum_of_peers_makes_them() {
    let (latency, interval) = (100 * MILLISECOND, 10 * MILLISECOND);
    assert_eq!(
        Follower::new().count_tolerated_commits([2, 2, 2, 30, 30, 30], latency, interval),
        None
    );
    // Two faulty peers cannot excuse the leader.
    assert!(
        Follower::new()
            .count_tolerated_commits([2, 2, 2, 2, 999, 999], latency, interval)
            .is_some()
    );
}

#[test]
fn a_measurement_from_an_outage_expires() {
    let mut follower = Follower::new();
    follower.measure_peers([500; 6]);
    assert_eq!(follower.get_view_timeout_ms(), 2018);
    follower.environment.advance_time(Duration::from_secs(1));
    assert_eq!(follower.get_view_timeout_ms(), 100);
}

#[test]
fn limits_double_from_the_third_failed_view_on_and_decay_while_views_commit() {
    let mut follower = Follower::new();
    let timeouts_ms = [(); 4].map(|()| {
        follower.pacemaker.enter_view(View(1), START_TIME);
        follower.get_view_timeout_ms()
    });
    assert_eq!(timeouts_ms, [100, 100, 200, 400]);
    let timeouts_ms = [(); 3].map(|()| {
        assert!(!follower.has_timed_out_after(BACKOFF_DECAY_INTERVAL));
        follower.get_view_timeout_ms()
    });
    assert_eq!(timeouts_ms, [200, 100, 100]);
}

#[test]
fn the_backoff_applies_only_to_a_leader_that_has_sent_a_timeout_or_started_its_view() {
    let (leader_id, committee) = (NodeId(6), build_config(NODE_ID).committee);
    for (timeout_view, has_view_started, expected_ms) in
        [(View(0), false, 100), (View(1), false, 800), (View(0), true, 800)]
    {
        let Follower { mut pacemaker, chain, mut environment } = Follower::new();
        let timeout =
            Timeout::sign(&committee, leader_id, timeout_view, &derive_host_key(leader_id));
        pacemaker.handle_timeouts(leader_id, &[timeout], &mut environment).unwrap();
        (2..=6).for_each(|view| pacemaker.enter_view(View(view), START_TIME));
        let participation = Participation {
            has_view_started,
            is_proposing: false,
            must_hand_over: false,
            may_report: true,
        };
        let timeout_ms = (1..=4000).find(|_| {
            environment.advance_time(MILLISECOND);
            pacemaker.check_leader(participation, None, &chain, &mut environment);
            pacemaker.get_requested_timeout().is_some()
        });
        assert_eq!(timeout_ms, Some(expected_ms));
    }
}

#[test]
fn views_that_rejoin_records_end_raise_no_limit() {
    let mut follower = Follower::new();
    for view in (1..10).map(View) {
        follower.pacemaker.end_views(view, &mut follower.environment);
        follower.pacemaker.enter_view(view.next(), START_TIME);
    }
    assert_eq!(follower.get_view_timeout_ms(), 100);
}

#[test]
fn a_leader_that_floods_the_log_with_rejoin_records_is_replaced() {
    let (mut follower, batch) = (Follower::new(), build_rejoin_batch(NodeId(1), 0));
    let is_refused = |_: &u32| {
        follower.pacemaker.watchdog.overhead.record_batch(&batch);
        follower.has_timed_out_after(Duration::ZERO)
    };
    assert_eq!((1..1000).find(is_refused), Some(58));
}

#[test]
fn a_remote_leader_hands_over_past_the_other_remote_node_and_not_again_at_once() {
    let mut node = Follower::new();
    node.measure_sites([0, 10, 10, 10, 10, 10], [10, 2, 2, 2, 2, 2]);
    assert!(node.is_view_handed_over(View(7)));
    assert_eq!(node.pacemaker.get_requested_timeout(), Some(View(8)));
    assert!(!node.is_view_handed_over(View(14)));
}

#[test]
fn faulty_peers_cannot_make_a_well_placed_leader_hand_over() {
    // Nodes 1 and 2 delay their answers and claim to be next to everyone. Nodes 5 and 6 are far away.
    let mut node = Follower::new();
    node.measure_sites([40, 40, 2, 2, 10, 10], [0, 0, 2, 2, 10, 10]);
    assert!(!node.is_view_handed_over(View(7)));
}

#[test]
fn the_last_two_failed_leaders_are_passed_over_for_a_while() {
    for (elapsed_s, expected_view) in [(29, 10), (30, 8)] {
        let mut follower = Follower::new();
        [2, 3, 8]
            .into_iter()
            .for_each(|view| follower.pacemaker.enter_view(View(view), START_TIME));
        follower.environment.advance_time(Duration::from_secs(elapsed_s));
        follower.pacemaker.end_view(&mut follower.environment);
        assert_eq!(follower.pacemaker.get_requested_timeout(), Some(View(expected_view)));
    }
}

#[test]
fn a_node_does_not_pass_over_itself_after_its_view_has_failed() {
    let mut follower = Follower::new();
    [7, 13].into_iter().for_each(|view| follower.pacemaker.enter_view(View(view), START_TIME));
    follower.pacemaker.end_view(&mut follower.environment);
    assert_eq!(follower.pacemaker.get_requested_timeout(), Some(View(13)));
}

#[test]
fn a_leader_that_cannot_sign_hands_over_once_per_maximum_view_timeout() {
    let Follower { mut pacemaker, chain, mut environment } = Follower::new();
    let participation = Participation {
        has_view_started: false,
        is_proposing: false,
        must_hand_over: true,
        may_report: false,
    };
    for (view, delay_ms, should_hand_over) in
        [(View(7), 0, true), (View(14), 3999, false), (View(21), 1, true)]
    {
        environment.advance_time(delay_ms * MILLISECOND);
        pacemaker.enter_view(view, environment.now());
        pacemaker.check_leader(participation, None, &chain, &mut environment);
        assert_eq!(pacemaker.get_requested_timeout() >= Some(view), should_hand_over);
    }
}

#[test]
fn a_peer_that_repeats_a_timeout_for_an_ended_view_gets_the_quorum_of_timeouts() {
    let Follower { mut pacemaker, mut environment, .. } = Follower::new();
    let committee = build_config(NODE_ID).committee;
    let sign_timeout = |id| Timeout::sign(&committee, id, View(1), &derive_host_key(id));
    let timeouts: Vec<_> = (1..=5).map(NodeId).map(sign_timeout).collect();
    pacemaker.handle_timeouts(NodeId(2), &timeouts, &mut environment).unwrap();
    pacemaker.enter_view(View(2), environment.now());
    for _ in 0..2 {
        pacemaker.handle_timeouts(NodeId(1), &timeouts[..1], &mut environment).unwrap();
    }
    assert_eq!(environment.take_messages(), [Message::Timeouts(timeouts)]);
}
