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
        leader
    }

    fn get_vote(&self) -> Vote {
        let block = BlockId { view: VIEW, height: self.height, digest: Digest::ZERO };
        let signature = nuvale_types::Signature::ZERO;
        Vote { block, signature, proposal_signature: signature }
    }

    /// Proposes at intervals. Each node votes after its latency, if it has one.
    fn run_for(&mut self, duration: Duration, get_latency_us: impl Fn(u16) -> Option<u64>) {
        for _ in 0..duration.div_duration_f64(BLOCK_INTERVAL) as u32 {
            self.height = self.height.next();
            let block = self.get_vote().block;
            self.tracker.record_proposal(block, &mut self.environment);
            for (id, latency_us) in (0..31).filter_map(|id| Some((id, get_latency_us(id)?))) {
                let arrived_at = self.environment.now() + Duration::from_micros(latency_us);
                self.tracker.record_vote(NodeId(id), block, arrived_at);
            }
            self.environment.advance_time(BLOCK_INTERVAL);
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
    let relay_ids = [0].into_iter().chain(2..24).map(NodeId);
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
fn a_disconnected_node_loses_its_role_with_the_next_proposal() {
    let mut leader = TestNode::start_leader();
    [30, 26].into_iter().for_each(|id| leader.environment.peers.set_connected(NodeId(id), false));
    leader.run_for(BLOCK_INTERVAL, get_usual_latency_us);
    assert_eq!(leader.tracker.roles.collector_id, NodeId(23));
    assert_eq!(leader.list_ingress_ids(), [29, 28, 27, 22, 25, 24]);
}

#[test]
fn a_fast_ingress_node_that_writers_avoid_loses_its_role_within_a_second() {
    let mut leader = TestNode::start_leader();
    for _ in 0..4 {
        let assigner = leader.tracker.assigner.as_mut().unwrap();
        (24..29).for_each(|id| assigner.record_batch(NodeId(id), 50_000, 100));
        leader.run_for(PERIOD, get_usual_latency_us);
    }
    assert_eq!(leader.list_ingress_ids(), [23, 28, 27, 26, 25, 24]);
}

#[test]
fn the_leader_replaces_the_collector_after_more_than_f_reports() {
    let mut leader = TestNode::start_leader();
    let echoes = [leader.get_vote()];
    for sender in (2..12).chain(2..13) {
        assert_eq!(leader.tracker.roles.collector_id, NodeId(30));
        leader.tracker.record_received_echoes(NodeId(sender), &echoes, &mut leader.environment);
    }
    assert_eq!(leader.tracker.roles.collector_id, LEADER_ID);
    leader.run_for(PERIOD, get_usual_latency_us);
    assert_eq!(leader.tracker.roles.collector_id, NodeId(23));
}

#[test]
fn a_leader_that_is_slower_than_a_majority_hands_over_once() {
    for (fast_count, expected_count) in [(10, 0), (15, 0), (16, 1)] {
        let (mut leader, mut handover_count) = (TestNode::start_leader(), 0);
        for _ in 0..20 {
            for (index, id) in [0].into_iter().chain(2..31).enumerate() {
                let latency_us = if index < fast_count { 2000 } else { 9000 };
                leader.tracker.record_reported_latency(NodeId(id), latency_us);
            }
            let now = leader.environment.now();
            leader.tracker.record_own_vote(now - Duration::from_millis(10), now);
            leader.run_for(PERIOD, get_usual_latency_us);
            handover_count += u32::from(leader.tracker.poll_handover(now));
        }
        assert_eq!(handover_count, expected_count, "fast_count is {fast_count}");
    }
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
fn only_the_current_leader_assigns_roles_and_ingress_nodes_outlast_it() {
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
        Roles { leader_id: NodeId(2), collector_id: NodeId(2), ..roles }
    );
}
