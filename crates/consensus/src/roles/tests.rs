use nuvale_types::{Digest, Epoch};

use super::assigner::PERIOD;
use super::*;
use crate::Recipients;
use crate::fixtures::{START_TIME, build_sized_config};

const VIEW: View = View(1);
const LEADER_ID: NodeId = NodeId(1);
const BLOCK_INTERVAL: Duration = Duration::from_millis(50);

/// One of 31 nodes.
struct TestNode {
    tracker: RoleTracker,
    environment: Environment,
    height: Height,
}

impl TestNode {
    fn new(node_id: NodeId) -> Self {
        let mut environment = Environment::new(node_id, Epoch(0), START_TIME);
        (0..31).for_each(|peer| environment.peers.set_connected(NodeId(peer), true));
        let config = build_sized_config(node_id, 31);
        let tracker = RoleTracker::new(config, VIEW, &mut environment.outbox);
        Self { tracker, environment, height: Height(0) }
    }

    /// Its collector is node 30, and its ingress nodes are 29 to 24.
    fn start_leader() -> Self {
        let mut leader = Self::new(LEADER_ID);
        leader.run_for(2 * PERIOD, get_usual_latency_us);
        leader.environment.take_outputs();
        leader
    }

    fn get_vote(&self) -> Vote {
        let block = BlockId { view: VIEW, height: self.height, digest: Digest::ZERO };
        let signature = nuvale_types::Signature::ZERO;
        Vote { block, signature, proposal_signature: signature }
    }

    /// Proposes at intervals. Each node votes after its latency, if it has one, and reports that.
    fn run_for(&mut self, duration: Duration, get_latency_us: impl Fn(u16) -> Option<u64>) {
        self.run_with_round_trips(duration, &get_latency_us, &get_latency_us);
    }

    fn run_with_round_trips(
        &mut self,
        duration: Duration,
        get_latency_us: impl Fn(u16) -> Option<u64>,
        get_round_trip_us: impl Fn(u16) -> Option<u64>,
    ) {
        for _ in 0..duration.div_duration_f64(BLOCK_INTERVAL) as u32 {
            self.height = self.height.next();
            let block = self.get_vote().block;
            self.tracker.record_proposal(block, &mut self.environment);
            for id in 0..31 {
                let Some((latency_us, round_trip_us)) =
                    get_latency_us(id).zip(get_round_trip_us(id))
                else {
                    continue;
                };
                let arrived_at = self.environment.now() + Duration::from_micros(round_trip_us);
                self.tracker.record_vote(NodeId(id), block, arrived_at);
                self.tracker.record_reported_latency(NodeId(id), latency_us as u32);
            }
            self.environment.advance_time(BLOCK_INTERVAL);
        }
    }

    /// `senders` report their echo of the last proposal.
    fn report_collector(&mut self, senders: impl Iterator<Item = u16>, has_completed_lock: bool) {
        let (echoes, environment) = ([self.get_vote()], &mut self.environment);
        for sender in senders.map(NodeId) {
            self.tracker.record_received_echoes(sender, &echoes, has_completed_lock, environment);
        }
    }

    fn list_ingress_ids(&self) -> Vec<u16> {
        self.tracker.roles.ingress_ids.iter().map(|node_id| node_id.0).collect()
    }

    fn handle_assignment(&mut self, sender: NodeId, view: View, roles: Roles) -> Option<Vote> {
        self.tracker.handle_assignment(sender, view, roles, &mut self.environment.outbox).unwrap()
    }
}

/// Higher IDs are a little faster, and the leader's own vote is first.
fn get_usual_latency_us(id: u16) -> Option<u64> {
    Some(if id == LEADER_ID.0 { 3000 } else { 5000 - 10 * u64::from(id) })
}

#[test]
fn the_fastest_followers_get_the_roles_and_keep_them_while_others_are_a_little_faster() {
    let mut leader = TestNode::start_leader();
    leader.run_for(8 * PERIOD, |id| Some(4000 + 30 * u64::from(id)));
    assert_eq!(leader.tracker.roles.collector_id, NodeId(30));
    assert_eq!(leader.list_ingress_ids(), [29, 28, 27, 26, 25, 24]);
    let relay_ids = (2..24).rev().chain([0]).map(NodeId);
    assert_eq!(leader.tracker.roles.relay_ids, Vec::from_iter(relay_ids));
}

#[test]
fn a_slow_or_silent_node_loses_its_role_within_a_second_and_the_others_keep_their_indexes() {
    for latency_us in [Some(20_000), None] {
        let mut leader = TestNode::start_leader();
        leader
            .run_for(4 * PERIOD, |id| if id == 27 { latency_us } else { get_usual_latency_us(id) });
        assert_eq!(leader.list_ingress_ids(), [29, 28, 23, 26, 25, 24]);
        assert_eq!(leader.tracker.roles.relay_ids.len(), 22);
        assert!(!leader.tracker.roles.relay_ids.contains(&NodeId(27)));
        leader.run_for(24 * PERIOD, get_usual_latency_us);
        assert!(leader.tracker.roles.relay_ids.contains(&NodeId(27)));
    }
}

#[test]
fn a_slow_node_relays_nothing_while_f_others_are_down() {
    let mut leader = TestNode::start_leader();
    (2..12).for_each(|id| leader.environment.peers.set_connected(NodeId(id), false));
    leader.run_for(4 * PERIOD, |id| if id == 12 { Some(20_000) } else { get_usual_latency_us(id) });
    let expected = (13..24).rev().chain([0]).map(NodeId);
    assert_eq!(leader.tracker.roles.relay_ids, Vec::from_iter(expected));
}

#[test]
fn a_node_that_returns_has_no_role_until_it_has_caught_up_and_voted() {
    let (mut leader, returning_ids) = (TestNode::start_leader(), [20, 27, 30].map(NodeId));
    let get_latency_us =
        |id| get_usual_latency_us(id).filter(|_| !returning_ids.contains(&NodeId(id)));
    let count_roles = |leader: &TestNode| {
        let roles = &leader.tracker.roles;
        returning_ids
            .iter()
            .filter(|id| roles.has_role(**id) || roles.relay_ids.contains(id))
            .count()
    };
    for is_catching_up in [true, false] {
        returning_ids
            .iter()
            .for_each(|id| leader.environment.peers.set_catching_up(*id, is_catching_up));
        leader.run_for(PERIOD, get_latency_us);
        assert_eq!(count_roles(&leader), 0, "is_catching_up is {is_catching_up}");
    }
    leader.run_for(2 * PERIOD, get_usual_latency_us);
    assert_eq!(count_roles(&leader), 3);
}

#[test]
fn a_disconnected_node_loses_its_role_with_the_next_proposal() {
    let mut leader = TestNode::start_leader();
    [30, 26].into_iter().for_each(|id| leader.environment.peers.set_connected(NodeId(id), false));
    leader.run_for(BLOCK_INTERVAL, get_usual_latency_us);
    assert_eq!(leader.tracker.roles.collector_id, NodeId(23));
    assert_eq!(leader.list_ingress_ids(), [29, 28, 27, 22, 25, 24]);
}

/// For a second, `get_origin` serves each of `member_count` members.
fn run_members(leader: &mut TestNode, member_count: u32, get_origin: impl Fn(u32) -> u16) {
    for _ in 0..4 {
        let assigner = leader.tracker.assigner.as_mut().unwrap();
        for id in 0..member_count {
            assigner.record_batch(
                NodeId(get_origin(id)),
                [nuvale_types::MemberId(id); 100].into_iter(),
            );
        }
        leader.run_for(PERIOD, get_usual_latency_us);
    }
}

#[test]
fn an_ingress_node_that_is_idle_under_a_skewed_load_keeps_its_role() {
    let mut leader = TestNode::start_leader();
    run_members(&mut leader, 2, |id| 29 - id as u16);
    run_members(&mut leader, 400, |id| 28 - id as u16 % 5);
    assert_eq!(leader.list_ingress_ids(), [29, 28, 27, 26, 25, 24]);
}

#[test]
fn a_fast_ingress_node_that_writers_avoid_loses_its_role_within_a_second() {
    let mut leader = TestNode::start_leader();
    run_members(&mut leader, 40, |id| if id % 6 == 0 { 5 } else { 29 - id as u16 % 6 });
    assert_eq!(leader.list_ingress_ids(), [23, 28, 27, 26, 25, 24]);
}

#[test]
fn reported_latencies_rank_the_nodes_that_wait_for_one_lock_and_a_slow_link_counts_too() {
    let mut leader = TestNode::new(LEADER_ID);
    let get_round_trip_us =
        |id| Some(if id == 29 { 150_000 } else { 100_000 + 100 * u64::from(id) });
    leader.run_with_round_trips(2 * PERIOD, get_usual_latency_us, get_round_trip_us);
    assert_eq!(leader.list_ingress_ids(), [28, 27, 26, 25, 24, 23]);
}

#[test]
fn the_collector_keeps_its_role_while_the_echoes_are_late() {
    let mut leader = TestNode::start_leader();
    leader.report_collector(2..15, false);
    // The lock and the other reports cross.
    leader.tracker.check_collector(leader.height, Duration::ZERO, &mut leader.environment);
    leader.report_collector(15..30, false);
    assert_eq!(leader.tracker.roles.collector_id, NodeId(30));
}

#[test]
fn the_leader_replaces_a_collector_that_withholds_its_lock_from_more_than_f_nodes() {
    let mut leader = TestNode::start_leader();
    for _ in 0..2 {
        leader.tracker.check_collector(leader.height, Duration::ZERO, &mut leader.environment);
        leader.environment.advance_time(BLOCK_INTERVAL);
    }
    leader.report_collector((2..12).chain(2..12), false);
    assert_eq!(leader.tracker.roles.collector_id, NodeId(30));
    leader.report_collector(12..13, false);
    assert_eq!(leader.tracker.roles.collector_id, LEADER_ID);
    leader.run_for(PERIOD, get_usual_latency_us);
    assert_eq!(leader.tracker.roles.collector_id, NodeId(23));
}

#[test]
fn the_leader_replaces_the_collector_if_it_completes_a_lock_first() {
    let mut leader = TestNode::start_leader();
    leader.report_collector(2..3, true);
    assert_eq!(leader.tracker.roles.collector_id, LEADER_ID);
}

#[test]
fn a_leader_is_slow_only_beside_a_majority_of_faster_nodes() {
    for (fast_count, is_expected) in [(15, false), (16, true)] {
        let mut leader = TestNode::new(LEADER_ID);
        leader.run_for(8 * PERIOD, |id| match NodeId(id) {
            LEADER_ID => Some(10_000),
            _ => Some(if id > 30 - fast_count { 2000 } else { 9000 } - u64::from(id)),
        });
        assert_eq!(leader.tracker.is_leader_slow(), is_expected, "fast_count is {fast_count}");
    }
}

#[test]
fn a_leader_is_slow_after_three_periods_even_if_its_average_follows_later() {
    let mut leader = TestNode::start_leader();
    let get_latency_us =
        |id| if id == LEADER_ID.0 { Some(18_000) } else { get_usual_latency_us(id) };
    // A period ends at the first proposal of the next one.
    leader.run_for(3 * PERIOD, get_latency_us);
    assert!(!leader.tracker.is_leader_slow());
    leader.run_for(BLOCK_INTERVAL, get_latency_us);
    assert!(leader.tracker.is_leader_slow());
}

#[test]
fn one_stall_ends_no_role_and_no_view() {
    let mut leader = TestNode::start_leader();
    let is_stalled = |id| [LEADER_ID.0, 27].contains(&id);
    leader.run_for(
        PERIOD,
        |id| if is_stalled(id) { Some(200_000) } else { get_usual_latency_us(id) },
    );
    for _ in 0..8 {
        leader.run_for(PERIOD, get_usual_latency_us);
        assert!(!leader.tracker.is_leader_slow());
    }
    assert_eq!(leader.list_ingress_ids(), [29, 28, 27, 26, 25, 24]);
}

#[test]
fn a_new_leader_passes_its_role_to_the_fastest_relay_with_its_first_proposal() {
    let roles = Roles::clone(&TestNode::start_leader().tracker.roles);
    let mut successor = TestNode::new(NodeId(27));
    successor.handle_assignment(LEADER_ID, VIEW, roles);
    successor.tracker.enter_view(View(27), &mut successor.environment.outbox);
    successor.run_for(BLOCK_INTERVAL, |_| None);
    assert_eq!(successor.tracker.roles.collector_id, NodeId(30));
    assert_eq!(successor.list_ingress_ids(), [29, 28, 23, 26, 25, 24]);
}

#[test]
fn roles_that_list_a_node_twice_are_refused() {
    let mut follower = TestNode::new(NodeId(0));
    let roles = Roles { collector_id: NodeId(5), ..Roles::from_leader(LEADER_ID) };
    for [first, second, relay] in
        [[7, 7, 8], [7, 1, 8], [7, 5, 8], [7, 8, 8]].map(|it| it.map(NodeId))
    {
        let roles =
            Roles { ingress_ids: vec![first, second], relay_ids: vec![relay], ..roles.clone() };
        let outbox = &mut follower.environment.outbox;
        assert!(follower.tracker.handle_assignment(LEADER_ID, VIEW, roles, outbox).is_err());
    }
    assert_eq!(*follower.tracker.roles, Roles::from_leader(LEADER_ID));
}

#[test]
fn a_follower_reports_an_overdue_lock_once_and_repeats_its_echo_to_the_next_collector() {
    let (mut follower, roles) = (TestNode::new(NodeId(0)), Roles::from_leader(LEADER_ID));
    follower.handle_assignment(LEADER_ID, VIEW, Roles { collector_id: NodeId(5), ..roles.clone() });
    for (height, expected_count) in [(1, 0), (2, 1)] {
        follower.height = Height(height);
        follower.tracker.record_echo(follower.get_vote(), follower.environment.now());
        for _ in 0..10 {
            follower.environment.advance_time(Duration::from_millis(10));
            follower.tracker.check_collector(Height(1), Duration::ZERO, &mut follower.environment);
        }
        let mut outputs = follower.environment.take_outputs();
        outputs.retain(|output| matches!(output, Output::Send(Recipients::One(LEADER_ID), _)));
        assert_eq!(outputs.len(), expected_count);
    }
    assert_eq!(follower.handle_assignment(LEADER_ID, VIEW, roles), Some(follower.get_vote()));
}

#[test]
fn only_the_current_leader_assigns_roles_and_they_outlast_it() {
    let mut follower = TestNode::new(NodeId(0));
    let roles = Roles { ingress_ids: vec![NodeId(9)], ..Roles::from_leader(LEADER_ID) };
    follower.handle_assignment(NodeId(2), VIEW, roles.clone());
    follower.handle_assignment(LEADER_ID, View(32), roles.clone());
    follower.handle_assignment(LEADER_ID, VIEW, Roles { leader_id: NodeId(2), ..roles.clone() });
    assert_eq!(*follower.tracker.roles, Roles::from_leader(LEADER_ID));

    let outbox = &mut follower.environment.outbox;
    let excessive = Roles { ingress_ids: (0..7).map(NodeId).collect(), ..roles.clone() };
    assert!(follower.tracker.handle_assignment(LEADER_ID, VIEW, excessive, outbox).is_err());
    follower.handle_assignment(LEADER_ID, VIEW, Roles { collector_id: NodeId(5), ..roles.clone() });
    follower.tracker.enter_view(View(2), &mut follower.environment.outbox);
    assert_eq!(
        *follower.tracker.roles,
        Roles { leader_id: NodeId(2), collector_id: NodeId(5), ..roles }
    );
}
