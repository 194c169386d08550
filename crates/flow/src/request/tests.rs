use std::sync::Arc;

use nuvale_types::fixtures::build_committee;

use super::*;
use crate::ClusterHealth;

const TIMEOUT: Duration = Duration::from_secs(10);

fn build_router(pinned_node: Option<NodeId>) -> Router {
    Router::new(ClusterHealth::new(Arc::new(build_committee(7, 1))), pinned_node, None)
}

fn start_request(router: &Router, now: Timestamp) -> Request {
    let options =
        RequestOptions { client_id: 0, timeout: TIMEOUT, wait: Duration::ZERO, random_seed: 0 };
    Request::new(router, Target::Default, options, now)
}

/// The actions up to `end` if no node answers.
fn collect_actions(request: &mut Request, end: Timestamp) -> Vec<RequestAction> {
    let mut actions = Vec::new();
    while request.get_wake_time() <= end && !matches!(actions.last(), Some(RequestAction::Fail(_)))
    {
        let now = request.get_wake_time();
        while let Some(action) = request.poll_action(now) {
            actions.push(action);
            if matches!(action, RequestAction::Fail(_)) {
                break;
            }
        }
    }
    actions
}

#[test]
fn pause_of_all_nodes_keeps_the_first_attempt_and_every_connection() {
    let (router, end) = (build_router(None), Timestamp::from_secs(5));
    let mut request = start_request(&router, Timestamp::ZERO);
    let actions = collect_actions(&mut request, end);
    assert!(!actions.contains(&RequestAction::Cancel(NodeId(0))));
    assert!(!actions.iter().any(|action| matches!(action, RequestAction::DropConnection(_))));
    assert_eq!(request.handle_success(NodeId(0), end), []);
    assert_eq!(start_request(&router, end).poll_action(end), Some(RequestAction::Start(NodeId(0))));
}

#[test]
fn request_starts_at_the_node_of_the_newest_writer() {
    let router = build_router(None);
    router.set_newest_stream(StreamId(3));
    let action = start_request(&router, Timestamp::ZERO).poll_action(Timestamp::ZERO);
    assert_eq!(action, Some(RequestAction::Start(NodeId(3))));
}

#[test]
fn probes_of_many_requests_share_one_budget() {
    let router = build_router(None);
    let mut requests: Vec<_> = (0..1000).map(|_| start_request(&router, Timestamp::ZERO)).collect();
    let end = Timestamp::from_millis(400);
    let start_count: usize =
        requests.iter_mut().map(|request| collect_actions(request, end).len()).sum();
    assert_eq!(start_count, 1000 + 8);
}

#[test]
fn later_requests_avoid_a_node_that_a_probe_has_outrun() {
    let router = build_router(None);
    let mut request = start_request(&router, Timestamp::ZERO);
    request.poll_action(Timestamp::ZERO);
    let now = request.get_wake_time();
    let Some(RequestAction::Start(probed)) = request.poll_action(now) else { panic!("no probe") };
    assert_eq!(request.handle_success(probed, now), [NodeId(0)]);
    let now = now + Duration::from_secs(5);
    assert_eq!(start_request(&router, now).poll_action(now), Some(RequestAction::Start(probed)));
}

#[test]
fn later_requests_start_at_the_fallback_node_for_a_limited_time() {
    let (router, now) = (build_router(None), Timestamp::ZERO);
    let mut request = start_request(&router, now);
    request.poll_action(now);
    request.handle_failure(NodeId(0), Failure::Unavailable, now);
    let Some(RequestAction::Start(fallback)) = request.poll_action(now) else { panic!("no retry") };
    request.handle_success(fallback, now);
    for (time_s, expected) in [(9, fallback), (10, NodeId(0))] {
        let now = Timestamp::from_secs(time_s);
        assert_eq!(
            start_request(&router, now).poll_action(now),
            Some(RequestAction::Start(expected))
        );
    }
}

#[test]
fn pinned_request_waits_for_its_only_attempt() {
    let node_id = NodeId(3);
    let mut request = start_request(&build_router(Some(node_id)), Timestamp::ZERO);
    let expected = [
        RequestAction::Start(node_id),
        RequestAction::DropConnection(node_id),
        RequestAction::Fail(RequestError::Timeout(node_id)),
    ];
    assert_eq!(collect_actions(&mut request, TIMEOUT), expected);
}

#[test]
fn refusal_needs_more_than_max_faulty_nodes() {
    let mut request = start_request(&build_router(None), Timestamp::ZERO);
    for _ in 0..3 {
        let Some(RequestAction::Start(node_id)) = request.poll_action(Timestamp::ZERO) else {
            panic!("no attempt")
        };
        request.handle_failure(node_id, Failure::Refused, Timestamp::ZERO);
    }
    let action = request.poll_action(Timestamp::ZERO);
    assert!(matches!(action, Some(RequestAction::Fail(RequestError::Refused(_)))));
}

#[test]
fn request_reaches_a_far_node_while_a_near_site_is_silent() {
    for (node_count, has_preferred_fault) in [(31, false), (100, false), (100, true)] {
        let health = ClusterHealth::new(Arc::new(build_committee(node_count, 1)));
        let is_near = |node_id: NodeId| node_id.0 >= node_count - (node_count - 1) / 3;
        let rotation = Rotation::new(Router::new(health.clone(), None, None), 0);
        for now in (0..4000).map(Timestamp::from_millis) {
            let Some(node_id) = rotation.poll_round_trip_sample(now) else { continue };
            let round_trip_ms = if is_near(node_id) { 1 } else { 10 };
            health.record_round_trip(node_id, Duration::from_millis(round_trip_ms));
        }
        let now = Timestamp::from_secs(4);
        if has_preferred_fault {
            let preferred = rotation.get_preferred_node();
            health.lock_nodes().record_fault(preferred, Fault::Unresponsive, now);
        }
        let actions = collect_actions(&mut start_request(&rotation.router, now), now + TIMEOUT);
        let near_flags = actions.into_iter().filter_map(|action| match action {
            RequestAction::Start(node_id) => Some(is_near(node_id)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(near_flags.take(6)), [true, true, true, false, true, false]);
    }
}
