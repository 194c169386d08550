use std::collections::BTreeSet;

use super::*;

const ORIGIN: NodeId = NodeId(0);
const SMALL_BATCH_BYTES: usize = 1000;
const LARGE_BATCH_BYTES: usize = 100_000;

fn build_routes(node_count: u16, own_id: NodeId) -> Routes {
    Routes::new(&Vec::from_iter((0..node_count).map(NodeId)), own_id, None)
}

/// The relays of 50 batches.
fn collect_relays(routes: &mut Routes, batch_bytes: usize) -> BTreeSet<NodeId> {
    let sent = (0..50).flat_map(|_| routes.route_batch(Digest::ZERO, batch_bytes, |_| true));
    sent.map(|route| route.node_id).collect()
}

#[test]
fn every_node_receives_a_batch_once_through_a_connected_relay_of_its_group() {
    for node_count in [4, 20, 31, 100, 101] {
        for origin in (0..node_count).map(NodeId) {
            let (mut routes, mut reached) = (build_routes(node_count, origin), vec![origin]);
            for route in routes.route_batch(Digest::ZERO, SMALL_BATCH_BYTES, |id| id.0 % 5 != 0) {
                let relay_routes = build_routes(node_count, route.node_id);
                for recipient in &route.forward_to {
                    assert!(route.node_id.0 % 5 != 0);
                    assert!(relay_routes.iter_neighbors().any(|neighbor| neighbor == *recipient));
                }
                reached.extend(route.forward_to.into_iter().chain([route.node_id]));
            }
            reached.sort();
            assert!(reached.into_iter().eq((0..node_count).map(NodeId)));
        }
    }
}

#[test]
fn a_node_of_a_small_cluster_forwards_nothing() {
    assert_eq!(build_routes(7, ORIGIN).iter_neighbors().count(), 0);
}

#[test]
fn only_large_batches_spread_over_several_relays_per_group() {
    let count_relays = |bytes| collect_relays(&mut build_routes(100, ORIGIN), bytes).len();
    assert_eq!([SMALL_BATCH_BYTES, LARGE_BATCH_BYTES].map(count_relays), [7, 50]);
}

#[test]
fn the_leader_and_lagging_and_slow_nodes_relay_nothing_until_they_recover() {
    let mut routes = build_routes(100, ORIGIN);
    let usual = collect_relays(&mut routes, LARGE_BATCH_BYTES);
    let [leader, lagging, slow] = [0, 1, 2].map(|index| *usual.iter().nth(index).unwrap());
    let record_round = |routes: &mut Routes, leader, lagging, slow| {
        routes.record_commit(leader, |node_id| node_id != lagging, Duration::ZERO);
        for peer in (1..100).map(NodeId) {
            routes.record_vote_latency(peer, if peer == slow { 10_000 } else { 5000 });
        }
    };
    (0..8).for_each(|_| record_round(&mut routes, leader, lagging, slow));
    let relays = collect_relays(&mut routes, LARGE_BATCH_BYTES);
    assert_eq!([leader, lagging, slow].map(|node_id| relays.contains(&node_id)), [false; 3]);
    (0..8).for_each(|_| record_round(&mut routes, ORIGIN, ORIGIN, ORIGIN));
    assert_eq!(collect_relays(&mut routes, LARGE_BATCH_BYTES), usual);
}

#[test]
fn fetches_move_an_origin_off_every_silent_relay() {
    let (mut routes, mut lost_count) = (build_routes(100, ORIGIN), 0);
    for digest in (0..200).map(|index| Digest([index; 32])) {
        let sent = routes.route_batch(digest, LARGE_BATCH_BYTES, |_| true);
        for route in sent.into_iter().filter(|route| route.node_id.0 % 3 == 1) {
            lost_count += 1;
            route.forward_to.into_iter().for_each(|peer| routes.record_fetch(peer, digest));
        }
    }
    assert!((1..=33).contains(&lost_count), "lost_count is {lost_count}");
}

#[test]
fn a_busy_origin_leaves_silent_relays_that_are_most_of_their_group() {
    let (silent_ids, slow_id) = ([8, 12, 16, 24, 28].map(NodeId), NodeId(4));
    let (mut routes, mut lost_count) = (build_routes(31, NodeId(1)), 0);
    for digest in (0..200).map(|index| Digest([index; 32])) {
        for route in routes.route_batch(digest, LARGE_BATCH_BYTES, |_| true) {
            if silent_ids.contains(&route.node_id) {
                lost_count += 1;
                route.forward_to.into_iter().for_each(|peer| routes.record_fetch(peer, digest));
            }
        }
        routes.record_fetch(slow_id, digest);
    }
    assert!((1..=2 * silent_ids.len()).contains(&lost_count), "lost_count is {lost_count}");
}
