use std::time::Duration;

use nuvale_types::fixtures::derive_host_key;
use nuvale_types::{NodeId, Timeout, View};

use super::backoff::ViewBackoff;
use super::{Pacemaker, Participation};
use crate::core::{Chain, WriteCounts};
use crate::environment::Environment;
use crate::fixtures::*;
use crate::{Acknowledgement, Message, Timestamp};

const NODE_ID: NodeId = NodeId(0);
const MILLISECOND: Duration = Duration::from_millis(1);
const NO_WRITES: WriteCounts = WriteCounts { requested: 0, completed: 0 };
const FOLLOWING: Participation = Participation {
    has_view_started: true,
    is_proposing: false,
    must_hand_over: false,
    may_report: true,
    may_join: true,
    is_behind: false,
    writes: [NO_WRITES; 2],
};

/// A follower in view 1, which has committed.
struct Follower {
    pacemaker: Pacemaker,
    chain: Chain,
    environment: Environment,
    participation: Participation,
    offered_at: Option<Timestamp>,
    /// Peer `index + 1` responds to a probe after this time, or never.
    response_delays_ms: [Option<u32>; 6],
    /// Each with its time of arrival.
    responses: Vec<(Timestamp, NodeId, u64)>,
}

impl Follower {
    fn new() -> Self {
        let pacemaker =
            Pacemaker::new(build_config(NODE_ID), derive_host_key(NODE_ID), View(1), START_TIME);
        Self {
            pacemaker,
            chain: build_chain(&[]),
            environment: build_environment(NODE_ID),
            participation: FOLLOWING,
            offered_at: None,
            response_delays_ms: [Some(0); 6],
            responses: Vec::new(),
        }
    }

    /// Runs a step, and another after the due responses. Returns whether this node has timed out.
    fn run_step(&mut self) -> bool {
        let Self { pacemaker, chain, environment, responses, .. } = self;
        let now = environment.now();
        pacemaker.check_leader(self.participation, self.offered_at, chain, environment);
        for message in environment.take_messages() {
            let Message::Probe { id, .. } = message else { continue };
            let delays = (1..).map(NodeId).zip(self.response_delays_ms);
            responses
                .extend(delays.filter_map(|(peer, ms)| Some((now + ms? * MILLISECOND, peer, id))));
        }
        for (_, peer, id) in responses.extract_if(.., |it| it.0 <= now) {
            pacemaker.handle_probe_reply(peer, id, now);
        }
        pacemaker.check_leader(self.participation, self.offered_at, chain, environment);
        pacemaker.get_requested_timeout() >= Some(pacemaker.view)
    }

    /// Lets `duration` pass under a punctual leader, and returns whether this node has timed out.
    fn has_timed_out_after(&mut self, duration: Duration) -> bool {
        self.environment.advance_time(duration);
        self.pacemaker.record_leader_message(&self.chain, self.environment.now());
        self.run_step()
    }

    /// How long this node waits for a leader that sends no heartbeat, up to 10 s.
    fn measure_timeout_ms(&mut self) -> Option<u32> {
        (1..=10_000).find(|_| {
            self.environment.advance_time(MILLISECOND);
            self.run_step()
        })
    }

    fn enter_view(&mut self, view: u64) {
        self.pacemaker.enter_view(View(view), self.environment.now());
    }

    /// Enters each of `views` after this node has timed out for the previous one.
    fn fail_views(&mut self, views: impl IntoIterator<Item = u64>) {
        for view in views {
            assert!(self.measure_timeout_ms().is_some());
            self.enter_view(view);
        }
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
        let participation = Participation { is_proposing: true, ..FOLLOWING };
        self.pacemaker.check_leader(participation, None, &self.chain, &mut self.environment);
        self.pacemaker.get_requested_timeout() >= Some(view)
    }

    fn get_view_timeout_ms(&self) -> u128 {
        self.pacemaker.get_view_timeout(self.environment.now()).as_millis()
    }
}

#[test]
fn leaders_that_catch_up_are_skipped_unless_the_quorum_needs_them() {
    for (catching_up_count, expected) in [(2, Some(View(2))), (3, None)] {
        let mut follower = Follower::new();
        (1..=catching_up_count)
            .for_each(|id| follower.environment.peers.set_catching_up(NodeId(id), true));
        follower.run_step();
        assert_eq!(follower.pacemaker.get_requested_timeout(), expected);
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
fn late_proposals_are_judged_by_their_mean_and_not_by_the_last_one() {
    // The fourth delay completes the slow time. An honest leader may need two response times, or 100 ms.
    for (delays_ms, is_expected) in [([60, 60, 60, 200], false), ([200, 200, 200, 60], true)] {
        let mut follower = Follower::new();
        follower.response_delays_ms = [Some(50); 6];
        follower.environment.advance_time(Duration::from_secs(1));
        for delay_ms in delays_ms {
            assert!(!follower.has_timed_out_after(100 * MILLISECOND));
            let now = follower.environment.now();
            follower.pacemaker.record_proposal(now - delay_ms * MILLISECOND, now, now);
        }
        let is_replaced = (0..200).any(|_| follower.has_timed_out_after(MILLISECOND));
        assert_eq!(is_replaced, is_expected, "{delays_ms:?}");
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
    let timeouts_ms = [2, 3, 4, 5].map(|view| {
        follower.fail_views([view]);
        follower.get_view_timeout_ms()
    });
    assert_eq!(timeouts_ms, [100, 100, 200, 400]);
    // Only view 1 has a commit.
    follower.pacemaker.requested_timeout = None;
    follower.enter_view(1);
    let timeouts_ms = [(); 3].map(|()| {
        assert!(!follower.has_timed_out_after(Duration::from_secs(2)));
        follower.get_view_timeout_ms()
    });
    assert_eq!(timeouts_ms, [200, 100, 100]);
}

#[test]
fn faulty_leaders_alone_raise_a_limit_at_most_eightfold_in_a_cluster_of_any_size() {
    for (node_count, max_faulty) in [(4, 1), (7, 2), (31, 10), (100, 33)] {
        let mut config = build_config(NODE_ID);
        config.committee = nuvale_types::fixtures::build_committee(node_count, max_faulty).into();
        let mut backoff = ViewBackoff::new(&config);
        (0..max_faulty).for_each(|_| backoff.record_failed_view(START_TIME));
        assert!(backoff.scale_limit(MILLISECOND) <= 8 * MILLISECOND, "node_count is {node_count}");
        (0..4 * max_faulty + 4).for_each(|_| backoff.record_failed_view(START_TIME));
        assert!(backoff.get_extension() > Duration::ZERO, "node_count is {node_count}");
    }
}

#[test]
fn the_backoff_applies_only_to_a_leader_that_responds() {
    for (leader_delay_ms, expected_ms) in [(None, 100), (Some(0), 800), (Some(500), 800)] {
        let mut follower = Follower::new();
        follower.response_delays_ms[5] = leader_delay_ms;
        follower.fail_views(2..=6);
        assert_eq!(follower.measure_timeout_ms(), Some(expected_ms));
    }
}

#[test]
fn a_view_gets_eight_response_times_of_the_fastest_quorum() {
    let cases = [
        ([Some(0), Some(0), Some(0), Some(0), None, Some(9000)], Some(100)),
        ([Some(0), Some(0), Some(0), Some(300), None, None], Some(2400)),
        ([Some(0), Some(0), Some(0), None, None, None], None),
    ];
    for (response_delays_ms, expected_ms) in cases {
        let mut follower = Follower { response_delays_ms, ..Follower::new() };
        follower.enter_view(2);
        assert_eq!(follower.measure_timeout_ms(), expected_ms);
    }
}

/// A leader that reaches a quorum may exist although the followers do not reach each other.
#[test]
fn a_node_without_connections_to_a_quorum_judges_by_the_limit_alone() {
    let response_delays_ms = [Some(0), Some(0), Some(0), None, None, None];
    let mut follower = Follower { response_delays_ms, ..Follower::new() };
    (4..7).for_each(|peer| follower.environment.peers.set_connected(NodeId(peer), false));
    follower.enter_view(2);
    assert_eq!(follower.measure_timeout_ms(), Some(100));
}

/// Node 1 reaches all voters, and the enclave of node 4 hangs.
#[test]
fn a_node_with_a_disconnected_voter_needs_no_responses_once_another_has_timed_out() {
    for is_connected in [true, false] {
        let response_delays_ms = [Some(0), Some(0), Some(0), None, None, None];
        let mut follower = Follower { response_delays_ms, ..Follower::new() };
        (5..7)
            .for_each(|peer| follower.environment.peers.set_connected(NodeId(peer), is_connected));
        follower.enter_view(2);
        assert_eq!(follower.measure_timeout_ms(), None);
        let (committee, peer) = (build_config(NODE_ID).committee, NodeId(1));
        let timeout = Timeout::sign(&committee, peer, View(2), &derive_host_key(peer));
        follower.pacemaker.handle_timeouts(peer, &[timeout], &mut follower.environment).unwrap();
        assert_eq!(follower.measure_timeout_ms().is_some(), !is_connected);
    }
}

/// Nodes 5 and 6 are down, node 2 has timed out, and node 4 responds as late as an overload lets it.
#[test]
fn a_stray_timeout_and_a_disconnected_voter_do_not_replace_the_responses_in_an_overload() {
    type RecordDelay = fn(&mut Follower, Timestamp, Timestamp);
    let record_delays: [RecordDelay; 3] = [
        |it, since, now| it.pacemaker.record_proposal(since, now, now),
        |it, since, now| it.pacemaker.record_own_commit(since, now),
        |it, since, _| it.offered_at = Some(since),
    ];
    for (index, record_delay) in record_delays.into_iter().enumerate() {
        for (delay_ms, is_expected) in [(300, false), (0, true)] {
            let response_delays_ms = [Some(0), Some(0), Some(0), Some(delay_ms), None, None];
            let mut follower = Follower { response_delays_ms, ..Follower::new() };
            (5..7).for_each(|peer| follower.environment.peers.set_connected(NodeId(peer), false));
            let (committee, peer) = (build_config(NODE_ID).committee, NodeId(2));
            let timeout = Timeout::sign(&committee, peer, View(1), &derive_host_key(peer));
            follower
                .pacemaker
                .handle_timeouts(peer, &[timeout], &mut follower.environment)
                .unwrap();
            follower.environment.advance_time(Duration::from_secs(1));
            let is_replaced = (0..200).any(|_| {
                let now = follower.environment.now();
                record_delay(&mut follower, now - 200 * MILLISECOND, now);
                follower.has_timed_out_after(10 * MILLISECOND)
            });
            assert_eq!(is_replaced, is_expected, "index is {index}, and delay_ms is {delay_ms}");
        }
    }
}

#[test]
fn a_node_responds_once_the_writes_before_the_probe_are_durable_and_it_may_join() {
    let Follower { mut pacemaker, chain, mut environment, .. } = Follower::new();
    let build_writes = |requested, completed| [NO_WRITES, WriteCounts { requested, completed }];
    let id = u64::MAX;
    for (may_join, completed, expected_count) in [(false, 2, 0), (true, 1, 0), (true, 2, 1)] {
        pacemaker.handle_probe(NodeId(1), id, build_writes(2, 1), START_TIME);
        let participation =
            Participation { may_join, writes: build_writes(3, completed), ..FOLLOWING };
        pacemaker.check_leader(participation, None, &chain, &mut environment);
        let expected = vec![Message::ProbeReply { id, padding: Vec::new() }; expected_count];
        assert_eq!(environment.take_messages(), expected);
    }
}

/// Each peer responds at once, as release 0.8.0 does.
#[test]
fn announced_writes_count_for_a_second_and_only_if_the_quorum_needs_their_voters() {
    for (announcing_count, delay_ms, expected_ms) in
        [(2, 9000, 100), (3, 100, 800), (3, 9000, 1000)]
    {
        let mut follower = Follower::new();
        follower.enter_view(2);
        for peer in (7 - announcing_count..7).map(NodeId) {
            follower.pacemaker.handle_slow_write(peer, 1000 * delay_ms, START_TIME);
        }
        assert_eq!(follower.measure_timeout_ms(), Some(expected_ms));
    }
}

#[test]
fn a_saturated_link_delays_a_response_by_at_most_500_ms_unless_the_connection_is_new() {
    let (first_id, id) = (u64::MAX, 1 << 63);
    for (id, saturated_ms, expected_ms) in
        [(id, 0, 1), (id, 40, 41), (id, 900, 500), (first_id, 900, 1)]
    {
        let Follower { mut pacemaker, chain, mut environment, .. } = Follower::new();
        pacemaker.handle_probe(NodeId(1), id, [NO_WRITES; 2], START_TIME);
        let response_ms = (1..1000).find(|elapsed_ms| {
            environment.advance_time(MILLISECOND);
            if *elapsed_ms <= saturated_ms {
                pacemaker.record_saturated_link(environment.now());
            }
            pacemaker.check_leader(FOLLOWING, None, &chain, &mut environment);
            environment.take_messages().contains(&Message::ProbeReply { id, padding: Vec::new() })
        });
        assert_eq!(response_ms, Some(expected_ms), "saturated for {saturated_ms} ms");
    }
}

#[test]
fn the_probes_of_a_wait_show_a_failing_view_and_those_of_new_connections_do_not() {
    for is_waiting in [false, true] {
        let (mut sender, mut recipient) = (Follower::new(), Follower::new());
        if is_waiting {
            sender.environment.advance_time(60 * MILLISECOND);
            sender.pacemaker.check_leader(FOLLOWING, None, &sender.chain, &mut sender.environment);
        } else {
            sender.pacemaker.handle_connection(NodeId(1), &mut sender.environment);
        }
        let [Message::Probe { id, .. }] = sender.environment.take_messages()[..] else {
            panic!("expected one probe, and is_waiting is {is_waiting}");
        };
        for peer in (1..7).map(NodeId) {
            recipient.pacemaker.handle_probe(peer, id, [NO_WRITES; 2], START_TIME);
        }
        assert_eq!(recipient.pacemaker.is_view_failing(START_TIME), is_waiting);
    }
}

/// The node is behind for one of every ten steps.
#[test]
fn a_lag_pauses_the_timer_of_an_offer_and_does_not_restart_it() {
    let mut follower = Follower { offered_at: Some(START_TIME), ..Follower::new() };
    let step_count = (1..1000).find(|index| {
        follower.participation.is_behind = index % 10 == 0;
        follower.has_timed_out_after(MILLISECOND)
    });
    assert_eq!(step_count, Some(110));
}

#[test]
fn a_view_that_is_passed_through_counts_as_no_failure() {
    let mut follower = Follower::new();
    for view in 2..=6 {
        assert!(!follower.has_timed_out_after(MILLISECOND));
        follower.enter_view(view);
    }
    follower.pacemaker.end_views(View(10), &mut follower.environment);
    assert_eq!(follower.pacemaker.get_requested_timeout(), Some(View(10)));
    assert_eq!(follower.get_view_timeout_ms(), 100);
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
fn only_a_rejoin_record_passes_over_the_last_two_failed_leaders() {
    for (has_record, expected_view) in [(true, 10), (false, 8)] {
        let mut follower = Follower::new();
        follower.fail_views([2, 3, 8]);
        match has_record {
            true => follower.pacemaker.end_views(View(8), &mut follower.environment),
            false => assert!(follower.measure_timeout_ms().is_some()),
        }
        assert_eq!(follower.pacemaker.get_requested_timeout(), Some(View(expected_view)));
    }
}

#[test]
fn a_node_does_not_pass_over_itself_after_its_view_has_failed() {
    let mut follower = Follower::new();
    follower.fail_views([7, 13]);
    follower.pacemaker.end_views(View(13), &mut follower.environment);
    assert_eq!(follower.pacemaker.get_requested_timeout(), Some(View(13)));
}

#[test]
fn a_leader_that_cannot_sign_hands_over_once_per_maximum_view_timeout() {
    let Follower { mut pacemaker, chain, mut environment, .. } = Follower::new();
    let participation = Participation {
        has_view_started: false,
        must_hand_over: true,
        may_report: false,
        ..FOLLOWING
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
