use std::collections::BTreeSet;

use super::*;

const ORIGIN: NodeId = NodeId(0);
const SMALL_BATCH_BYTES: usize = 1000;
const LARGE_BATCH_BYTES: usize = 200_000;

fn build_routes(node_count: u16, own_id: NodeId) -> Routes {
    Routes::new(&Vec::from_iter((0..node_count).map(NodeId)), own_id, None)
}

/// The nodes with a role and the slow ones are every fourth.
fn build_roles() -> Roles {
    let ingress_ids = [0, 4, 8, 12].map(NodeId).into();
    let relay_ids = (3..31).rev().filter(|id| id % 4 != 0).map(NodeId).collect();
    Roles {
        leader_id: NodeId(1),
        collector_id: NodeId(2),
        ingress_ids,
        relay_ids,
        slow_ids: Vec::new(),
    }
}

/// The relays of 50 batches.
fn collect_relays(routes: &mut Routes, batch_bytes: usize) -> BTreeSet<NodeId> {
    let sent = (0..50).flat_map(|_| routes.route_batch(Digest::ZERO, batch_bytes, |_| true));
    sent.filter(|route| !route.forward_to.is_empty()).map(|route| route.node_id).collect()
}

#[test]
fn every_connected_node_receives_a_batch_once_and_the_leader_directly() {
    let (roles, is_connected) = (build_roles(), |node_id: NodeId| node_id.0 % 5 != 4);
    for node_count in [20, 31, 100, 101] {
        let connected = || (0..node_count).map(NodeId).filter(|node_id| is_connected(*node_id));
        for origin in connected() {
            let (mut routes, mut reached) = (build_routes(node_count, origin), vec![origin]);
            routes.set_roles(&roles);
            for route in routes.route_batch(Digest::ZERO, SMALL_BATCH_BYTES, is_connected) {
                assert!(route.forward_to.len() <= routes.get_max_forward_count());
                assert!(!route.forward_to.contains(&roles.leader_id));
                reached.extend(route.forward_to.into_iter().chain([route.node_id]));
            }
            reached.sort();
            assert!(reached.into_iter().eq(connected()));
        }
    }
}

#[test]
fn the_leader_gets_the_first_copy() {
    let (mut routes, roles) = (build_routes(31, ORIGIN), build_roles());
    routes.set_roles(&roles);
    assert_eq!(
        routes.route_batch(Digest::ZERO, LARGE_BATCH_BYTES, |_| true)[0].node_id,
        roles.leader_id
    );
}

#[test]
fn a_node_of_a_small_cluster_sends_to_every_peer_and_forwards_nothing() {
    for node_count in [4, 7] {
        let mut routes = build_routes(node_count, ORIGIN);
        let sent = routes.route_batch(Digest::ZERO, SMALL_BATCH_BYTES, |node_id| node_id.0 != 1);
        assert!(sent.iter().all(|route| route.forward_to.is_empty()));
        assert!(sent.iter().map(|route| route.node_id.0).eq(1..node_count));
    }
    assert_eq!(build_routes(7, ORIGIN).get_max_forward_count(), 0);
}

#[test]
fn only_large_batches_spread_over_several_relays_per_group() {
    let count_relays = |bytes| collect_relays(&mut build_routes(100, ORIGIN), bytes).len();
    assert_eq!([SMALL_BATCH_BYTES, LARGE_BATCH_BYTES].map(count_relays), [10, 99]);
}

#[test]
fn only_the_listed_relays_get_batches_and_the_fastest_get_the_small_ones() {
    let (mut routes, roles) = (build_routes(31, ORIGIN), build_roles());
    routes.set_roles(&roles);
    assert_eq!(
        collect_relays(&mut routes, LARGE_BATCH_BYTES),
        BTreeSet::from_iter(roles.relay_ids)
    );
    assert_eq!(
        collect_relays(&mut routes, SMALL_BATCH_BYTES),
        [25, 26, 27, 29, 30].map(NodeId).into()
    );
}

#[test]
fn new_roles_restart_neither_the_rotation_of_the_relays_nor_their_suspensions() {
    let [mut steady, mut reassigned] = [(); 2].map(|()| build_routes(31, ORIGIN));
    let roles = build_roles();
    for routes in [&mut steady, &mut reassigned] {
        routes.set_roles(&roles);
        assert_eq!(list_lost_batches(routes, &[roles.relay_ids[0]], 20).len(), 1);
    }
    for _ in 0..20 {
        reassigned.set_roles(&roles);
        let [expected, actual] = [&mut steady, &mut reassigned]
            .map(|routes| routes.route_batch(Digest::ZERO, LARGE_BATCH_BYTES, |_| true));
        assert_eq!(actual, expected);
    }
}

/// The indexes of the batches that a node of `silent_ids` gets. Node 4 reports every batch.
fn list_lost_batches(routes: &mut Routes, silent_ids: &[NodeId], batch_count: u32) -> Vec<u32> {
    let mut lost_indexes = Vec::new();
    for index in 0..batch_count {
        let digest = Digest::hash_parts(&[&index.to_le_bytes()]);
        for route in routes.route_batch(digest, LARGE_BATCH_BYTES, |_| true) {
            if silent_ids.contains(&route.node_id) {
                lost_indexes.push(index);
                route.forward_to.into_iter().for_each(|peer| routes.record_loss(peer, digest));
            }
        }
        routes.record_loss(NodeId(4), digest);
    }
    lost_indexes
}

#[test]
fn reports_move_an_origin_off_every_silent_relay() {
    let silent_ids = Vec::from_iter((1..100).step_by(3).map(NodeId));
    assert_eq!(list_lost_batches(&mut build_routes(100, ORIGIN), &silent_ids, 200).len(), 33);
}

#[test]
fn a_busy_origin_leaves_silent_relays_that_are_most_of_their_group() {
    let silent_ids = [3, 8, 13, 18, 23].map(NodeId);
    assert_eq!(list_lost_batches(&mut build_routes(31, NodeId(1)), &silent_ids, 200).len(), 5);
}

#[test]
fn congestion_that_delays_every_relay_leaves_most_of_them_in_use() {
    let mut routes = build_routes(31, ORIGIN);
    list_lost_batches(&mut routes, &Vec::from_iter((0..31).map(NodeId)), 100);
    assert_eq!(collect_relays(&mut routes, LARGE_BATCH_BYTES).len(), 20);
}

#[test]
fn a_relay_that_returns_from_a_suspension_gets_only_large_batches() {
    let (mut routes, roles) = (build_routes(31, ORIGIN), build_roles());
    routes.set_roles(&roles);
    list_lost_batches(&mut routes, &[roles.relay_ids[0]], 20);
    list_lost_batches(&mut routes, &[], 600);
    let is_used = |bytes| collect_relays(&mut routes, bytes).contains(&roles.relay_ids[0]);
    assert_eq!([SMALL_BATCH_BYTES, LARGE_BATCH_BYTES].map(is_used), [false, true]);
}

#[test]
fn a_silent_relay_is_tried_again_at_growing_intervals() {
    let lost_indexes = list_lost_batches(&mut build_routes(31, ORIGIN), &[NodeId(9)], 10_000);
    assert!(matches!(lost_indexes[..], [0..8, 512..530, 4608..4640]), "{lost_indexes:?}");
}
