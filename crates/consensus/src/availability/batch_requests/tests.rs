use nuvale_flow::peer::Backlog;
use nuvale_test_support::expect_failure;

use super::*;
use crate::fixtures::build_environment;

const FAULTY_PEER: NodeId = NodeId(1);
const SILENT_PEER: NodeId = NodeId(2);
const HONEST_PEER: NodeId = NodeId(3);

#[derive(Clone, Copy)]
struct Network {
    round_trip_ms: usize,
    link_bytes_per_ms: usize,
    /// What `FAULTY_PEER` sends without end.
    backlog_bytes_per_ms: usize,
}

const FAST_NETWORK: Network =
    Network { round_trip_ms: 1, link_bytes_per_ms: 1_000_000, backlog_bytes_per_ms: 0 };

/// `offerers` offer one batch, and `FAULTY_PEER` repeats its offer. Returns when `HONEST_PEER` is asked.
fn measure_request_ms(network: Network, offerers: &[NodeId]) -> usize {
    let (mut requests, mut environment) = (BatchRequests::default(), build_environment(NodeId(0)));
    let (pool, mut replies) = (Pool::default(), Vec::<(usize, _, _, _)>::new());
    for time_ms in 0..100_000 {
        let (now, received_bytes) = (environment.now(), network.backlog_bytes_per_ms);
        requests.link.record_backlog(
            FAULTY_PEER,
            Backlog { received_bytes, is_drained: false },
            now,
        );
        for &(_, peer, id, bytes) in replies.iter().filter(|(due_ms, ..)| *due_ms == time_ms) {
            let round_trip = Duration::from_millis(network.round_trip_ms as u64 - 1);
            requests.link.handle_probe_reply(peer, id, bytes, round_trip, now);
        }
        for peer in offerers.iter().filter(|peer| time_ms == 0 || **peer == FAULTY_PEER) {
            requests.queue_offer(*peer, Digest::ZERO);
        }
        environment.advance_time(Duration::from_micros(900));
        requests.link.measure_capacity(&mut environment);
        requests.expire_requests(&pool, &mut environment);
        requests.request_offered_batches(&pool, &mut environment);
        for output in environment.take_outputs() {
            let crate::Output::Send(crate::Recipients::One(peer), envelope) = output else {
                continue;
            };
            match envelope.message {
                Message::FetchBatches(_) if peer == HONEST_PEER => return time_ms,
                Message::Probe { id, padding_bytes } if peer > SILENT_PEER => {
                    let bytes = padding_bytes as usize;
                    // The reply gets half of the link.
                    let duration_ms = network.round_trip_ms + 2 * bytes / network.link_bytes_per_ms;
                    replies.push((time_ms + duration_ms, peer, id, bytes));
                }
                _ => {}
            }
        }
        environment.advance_time(Duration::from_micros(100));
    }
    panic!("HONEST_PEER got no request");
}

#[test]
fn an_idle_link_delays_no_request() {
    assert_eq!(measure_request_ms(FAST_NETWORK, &[HONEST_PEER]), 0);
}

#[test]
fn a_second_holder_is_asked_once_the_first_has_had_a_round_trip_and_its_jitter() {
    for (round_trip_ms, jitter_ms) in [(1, 0), (60, 40)] {
        let network = Network { round_trip_ms, ..FAST_NETWORK };
        assert_eq!(
            measure_request_ms(network, &[FAULTY_PEER, HONEST_PEER]),
            15 + round_trip_ms + jitter_ms
        );
    }
}

#[test]
fn a_slow_sender_does_not_pass_for_a_slow_link() {
    for (round_trip_ms, max_delay_ms) in [(1, 50), (60, 1000)] {
        for backlog_bytes_per_ms in [1, 60, 1000, 5000] {
            let network = Network { round_trip_ms, backlog_bytes_per_ms, ..FAST_NETWORK };
            let delay_ms = measure_request_ms(network, &[HONEST_PEER]);
            assert!(delay_ms <= max_delay_ms, "{backlog_bytes_per_ms} B/ms: {delay_ms} ms");
        }
    }
}

#[test]
fn a_saturated_link_delays_a_request_until_the_backlog_is_a_flood() {
    let network =
        Network { link_bytes_per_ms: 10_000, backlog_bytes_per_ms: 10_000, ..FAST_NETWORK };
    let delay_ms = measure_request_ms(network, &[HONEST_PEER]);
    assert!((314..420).contains(&delay_ms), "{delay_ms} ms");
}

#[test]
fn a_long_wait_does_not_delay_the_probes_for_the_next_request() {
    let (mut requests, mut environment) = (BatchRequests::default(), build_environment(NodeId(0)));
    for age in [Duration::from_millis(200), RESPONSE_DELAY] {
        requests.send_request(HONEST_PEER, vec![Digest::ZERO], RESPONSE_DELAY, &mut environment);
        environment.take_outputs();
        environment.advance_time(age);
        requests.expire_requests(&Pool::default(), &mut environment);
        assert_eq!(environment.take_outputs().len(), 3, "after {age:?}");
    }
}

/// A backlog stops, at the end of a frame if `is_drained`. Returns when its sender is asked for an
/// offered batch, if the link delivers replies to probes from `link_stall_ms` on.
fn measure_request_after_stall_ms(link_stall_ms: usize, is_drained: bool) -> usize {
    let (mut requests, mut environment) = (BatchRequests::default(), build_environment(NodeId(0)));
    for _ in 0..1000 {
        environment.advance_time(Duration::from_millis(1));
        let backlog = Backlog { received_bytes: 1000, is_drained: false };
        requests.link.record_backlog(HONEST_PEER, backlog, environment.now());
    }
    let backlog = Backlog { received_bytes: 1000, is_drained };
    requests.link.record_backlog(HONEST_PEER, backlog, environment.now());
    requests.queue_offer(HONEST_PEER, Digest::ZERO);
    let is_requested_at = |time_ms: &usize| {
        environment.advance_time(Duration::from_millis(1));
        let outputs =
            if *time_ms >= link_stall_ms { environment.take_outputs() } else { Vec::new() };
        for output in outputs {
            if let crate::Output::Send(crate::Recipients::One(peer), envelope) = output
                && let Message::Probe { id, .. } = envelope.message
            {
                requests.link.handle_probe_reply(peer, id, 0, Duration::ZERO, environment.now());
            }
        }
        requests.link.measure_capacity(&mut environment);
        requests.request_offered_batches(&Pool::default(), &mut environment);
        requests.is_requested(&Digest::ZERO)
    };
    (1..100_000).find(is_requested_at).unwrap()
}

#[test]
fn a_stall_of_a_slow_link_causes_no_request() {
    assert_eq!(
        [150, 1000, usize::MAX].map(|it| measure_request_after_stall_ms(it, false)),
        [165, 1015, 2000]
    );
}

/// Backlogs saturate the link for 1 s and drain, and a short frame follows every 10 ms. Returns when the
/// saturation ends, if the link delivers replies to probes from `reply_time_ms` on.
fn measure_saturation_after_drain_ms(reply_time_ms: usize) -> usize {
    let (mut link, mut environment) = (InboundLink::default(), build_environment(NodeId(0)));
    for index in 0..=1000 {
        environment.advance_time(Duration::from_millis(1));
        let backlog = Backlog { received_bytes: 1000, is_drained: index == 1000 };
        link.record_backlog(HONEST_PEER, backlog, environment.now());
        link.measure_capacity(&mut environment);
    }
    environment.take_outputs();
    let is_unsaturated_at = |time_ms: &usize| {
        environment.advance_time(Duration::from_millis(1));
        if time_ms.is_multiple_of(10) {
            let backlog = Backlog { received_bytes: 100, is_drained: true };
            link.record_backlog(FAULTY_PEER, backlog, environment.now());
        }
        link.measure_capacity(&mut environment);
        for output in environment.take_outputs() {
            if let crate::Output::Send(crate::Recipients::One(peer), envelope) = output
                && let Message::Probe { id, .. } = envelope.message
                && *time_ms >= reply_time_ms
            {
                link.handle_probe_reply(peer, id, 0, Duration::ZERO, environment.now());
            }
        }
        !link.is_saturated(environment.now())
    };
    (1..100_000).find(is_unsaturated_at).unwrap()
}

#[test]
fn a_long_saturation_ends_with_a_probe_reply_although_its_backlogs_have_drained() {
    for (reply_time_ms, expected_ms) in [(0, 100..150), (300, 300..400), (usize::MAX, 2000..2200)] {
        let duration_ms = measure_saturation_after_drain_ms(reply_time_ms);
        assert!(expected_ms.contains(&duration_ms), "{reply_time_ms}: {duration_ms} ms");
    }
}

#[test]
fn a_stalled_sender_does_not_pass_for_a_stalled_link() {
    assert_eq!(measure_request_after_stall_ms(0, false), 100);
}

#[test]
fn known_issue_a_stall_between_two_frames_causes_no_request() {
    expect_failure(measure_request_after_stall_ms(1000, true) > 1000);
}

/// Probes are answered after 1 s, and TCP retransmits the backlog after 0.2, 0.6 and 1.4 s.
#[test]
fn known_issue_no_request_precedes_the_retransmission_after_a_stall() {
    expect_failure(measure_request_after_stall_ms(1000, false) > 1400);
}
