//! Writers of one process against scripted nodes, in steps of one simulated millisecond.

use std::collections::BTreeMap;

use nuvale_types::fixtures::{build_committee, sign_submission};
use nuvale_types::{Committee, MemberId, StreamId};

use super::*;
use crate::ClusterHealth;

const STEP: Duration = Duration::from_millis(1);
const TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq)]
enum Behavior {
    Honest,
    /// Handles its requests when it resumes.
    Paused,
    /// Refuses connections.
    Down,
    /// Batches nothing, and reports what commits through other nodes.
    Censoring,
    /// Claims that every submission is committed, and proves nothing.
    Lying,
    /// Answers each submission this long after it was sent.
    Delayed(Duration),
    /// Commits one submission per interval.
    Throttled(Duration),
    /// Like `Throttled` at 2 ms, and suggests the longest group interval.
    Grouping,
}

struct TestSealer(Arc<Committee>, StreamKey);

impl Sealer for TestSealer {
    fn seal_submission(&mut self, previous: StreamHead, payloads: &[&Bytes]) -> Submission {
        sign_submission(&self.0, self.1, previous, payloads)
    }
}

struct Client {
    writer: Writer<(), ()>,
    sealer: TestSealer,
    /// Each open call's node and unanswered requests.
    calls: BTreeMap<CallId, (NodeId, VecDeque<WriterAction>)>,
    committed: Vec<ProvedEntry<()>>,
    committed_at: Timestamp,
}

struct World {
    now: Timestamp,
    behaviors: [Behavior; 7],
    clients: Vec<Client>,
    open_count: usize,
    send_count: usize,
    resend_count: usize,
    failed_count: usize,
    rejected_count: usize,
}

impl Client {
    /// Returns whether the node has answered `request`.
    fn serve_request(
        &mut self,
        request: &WriterAction,
        behavior: Behavior,
        now: Timestamp,
    ) -> bool {
        match (request.clone(), behavior) {
            (_, Behavior::Paused) => return false,
            (WriterAction::Open { call_id, .. }, _) => self.writer.handle_opened(call_id, now),
            (WriterAction::Query { call_id, query }, _) => {
                let page =
                    if behavior == Behavior::Lying { Vec::new() } else { self.committed.clone() };
                self.writer.handle_page(call_id, query, page, now);
            }
            (WriterAction::Send { call_id, transmission }, _) => {
                let Some(response) = self.execute_transmission(transmission, behavior, now) else {
                    return false;
                };
                self.writer.handle_response(call_id, response, now);
            }
            (other, _) => panic!("{other:?} is no request"),
        }
        true
    }

    fn execute_transmission(
        &mut self,
        sent: Transmission,
        behavior: Behavior,
        now: Timestamp,
    ) -> Option<Response<()>> {
        let (submission, length) = (sent.submission.clone(), self.committed.len() as u64);
        let (first_sequence, mut response) =
            (submission.first_sequence(), Response::new(Duration::ZERO));
        if behavior == Behavior::Grouping {
            response.group_interval = Duration::MAX;
        }
        match behavior {
            Behavior::Grouping if now < self.committed_at + 2 * STEP => return None,
            Behavior::Censoring if first_sequence >= length => return None,
            Behavior::Delayed(latency) if now < sent.sent_at + latency => return None,
            Behavior::Throttled(interval) if now < self.committed_at + interval => return None,
            Behavior::Lying => response.refused.push((sent, RefusalReason::SequenceUsed.into())),
            _ if first_sequence > length => {
                response.refused.push((sent, RefusalReason::OutOfOrder.into()))
            }
            _ if first_sequence < length && sent.is_resend => {
                response.refused.push((sent, RefusalReason::SequenceUsed.into()))
            }
            _ => response.appended.push((sent, Position(first_sequence), ())),
        }
        if !response.appended.is_empty() && first_sequence == length {
            (self.committed_at, response.is_origin) = (now, true);
            self.committed.extend(submission.iter_entries().map(|entry| ProvedEntry {
                position: Position(entry.sequence),
                sequence: entry.sequence,
                leaf_hash: entry.compute_leaf_hash(),
                payload: entry.payload,
                salt: SaltSource::Entry(entry.salt),
                proof: (),
            }));
        }
        Some(response)
    }
}

impl World {
    /// Writer `i` prefers node `i mod 7`. Returns after each has committed an entry.
    fn new(writer_count: u32) -> Self {
        let committee = Arc::new(build_committee(7, 1));
        let router = Router::new(ClusterHealth::new(committee.clone()), None, None);
        let build_client = |index: u32| {
            let stream = StreamKey { member_id: MemberId(0), stream_id: StreamId(index) };
            let options = WriterOptions {
                has_fixed_sequences: false,
                min_group_interval: STEP,
                duplicate_fraction: 0.0,
                random_seed: index.into(),
            };
            Client {
                writer: Writer::new(
                    router.clone(),
                    stream,
                    StreamHead::EMPTY,
                    options,
                    Timestamp::ZERO,
                ),
                sealer: TestSealer(committee.clone(), stream),
                calls: BTreeMap::new(),
                committed: Vec::new(),
                committed_at: Timestamp::ZERO,
            }
        };
        let mut world = Self {
            now: Timestamp::ZERO,
            behaviors: [Behavior::Honest; 7],
            clients: (0..writer_count).map(build_client).collect(),
            open_count: 0,
            send_count: 0,
            resend_count: 0,
            failed_count: 0,
            rejected_count: 0,
        };
        world.run_load(10, 10, 1);
        (world.open_count, world.send_count) = (0, 0);
        world
    }

    /// Every `interval_ms`, each writer gets an entry of `entry_bytes`.
    fn run_load(&mut self, duration_ms: u32, interval_ms: u32, entry_bytes: usize) {
        let payload = Bytes::from(vec![0; entry_bytes]);
        for step_index in 0..duration_ms {
            for Client { writer, .. } in
                self.clients.iter_mut().filter(|_| step_index % interval_ms == 0)
            {
                match writer.get_backlog(self.now).check_space(usize::MAX) {
                    Ok(()) => writer.handle_entries(
                        [QueuedEntry::new(payload.clone(), self.now + TIMEOUT, ())],
                        self.now,
                    ),
                    Err(_) => self.rejected_count += 1,
                }
            }
            self.run_step();
        }
    }

    fn run_steps(&mut self, step_count: u32) {
        (0..step_count).for_each(|_| self.run_step());
    }

    fn run_step(&mut self) {
        self.now += STEP;
        for client in &mut self.clients {
            let mut calls = std::mem::take(&mut client.calls);
            for (call_id, (node_id, requests)) in &mut calls {
                let behavior = self.behaviors[usize::from(node_id.0)];
                if behavior == Behavior::Down {
                    client.writer.handle_failure(*call_id, Failure::Connection, self.now);
                    continue;
                }
                while requests
                    .pop_front_if(|request| client.serve_request(request, behavior, self.now))
                    .is_some()
                {}
            }
            client.writer.advance(self.now);
            while let Some(action) = client.writer.poll_action(self.now, &mut client.sealer) {
                if let WriterAction::Send { transmission, .. } = &action {
                    self.resend_count += usize::from(transmission.is_resend);
                }
                match action {
                    WriterAction::Open { call_id, node_id } => {
                        self.open_count += 1;
                        calls.insert(call_id, (node_id, [action].into()));
                    }
                    WriterAction::Send { call_id, .. } | WriterAction::Query { call_id, .. } => {
                        self.send_count += 1;
                        calls.get_mut(&call_id).unwrap().1.push_back(action);
                    }
                    WriterAction::Close { call_id } => drop(calls.remove(&call_id).unwrap()),
                    WriterAction::MeasureRoundTrip { .. }
                    | WriterAction::DropConnection { .. }
                    | WriterAction::Duplicate { .. } => {}
                }
            }
            client.calls = calls;
            assert!(
                client.writer.get_wake_time().is_none_or(|time| time > self.now),
                "a busy loop"
            );
            self.failed_count +=
                client.writer.drain_outcomes().filter(|(_, result)| result.is_err()).count();
        }
    }

    /// Returns the time until every entry has its receipt.
    fn wait_for_receipts(&mut self) -> Duration {
        let start = self.now;
        while self.clients.iter().any(|client| client.writer.is_waiting()) {
            self.run_step();
        }
        assert_eq!((self.failed_count, self.rejected_count), (0, 0));
        self.now - start
    }

    fn count_writers_on(&self, node_id: u16) -> usize {
        self.clients.iter().filter(|client| client.writer.node_id() == NodeId(node_id)).count()
    }
}

#[test]
fn writer_keeps_its_node_and_its_backlog_while_all_nodes_are_paused() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(5000, 5, 1);
    assert_eq!(
        world.open_count, 4,
        "hedges after 25 ms, and 0.25, 1.25 and 3.25 s later, with jitter"
    );
    assert_eq!(world.send_count, 6, "the entries of the hedge delay");

    world.behaviors = [Behavior::Honest; 7];
    world.run_load(20, 5, 1);
    assert!(world.wait_for_receipts() <= 2 * STEP);
    assert_eq!(world.send_count, 18, "the backlog takes two submissions per second of the pause");
    assert_eq!((world.count_writers_on(0), world.clients[0].calls.len()), (1, 1));
}

#[test]
fn writer_moves_when_a_probe_does_better_and_returns_later() {
    for behavior in [Behavior::Paused, Behavior::Censoring, Behavior::Lying] {
        let mut world = World::new(1);
        world.behaviors[0] = behavior;
        world.run_load(400, 10, 1);
        assert!(world.wait_for_receipts() <= STEP);
        assert_eq!((world.count_writers_on(0), world.open_count), (0, 1));

        world.behaviors[0] = Behavior::Honest;
        world.run_load(5000, 50, 1);
        assert_eq!((world.count_writers_on(0), world.clients[0].calls.len()), (1, 1));
    }
}

#[test]
fn return_resends_nothing() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Throttled(2 * STEP); 7];
    world.behaviors[0] = Behavior::Down;
    world.run_load(10, 10, 1);
    (world.behaviors[0], world.resend_count) = (Behavior::Honest, 0);
    world.run_load(5000, 1, 1);
    world.wait_for_receipts();
    assert_eq!((world.count_writers_on(0), world.resend_count), (1, 0));
}

#[test]
fn writer_follows_a_suggested_interval_up_to_its_hedge_delay() {
    for writer_count in [1, 7] {
        let mut world = World::new(writer_count);
        world.behaviors = [Behavior::Grouping; 7];
        world.run_load(100, 1, 1);
        world.send_count = 0;
        world.run_load(750, 1, 1);
        assert_eq!((world.send_count, world.open_count), (writer_count as usize * 750 / 25, 0));
    }
}

#[test]
fn known_issue_writer_leaves_the_only_node_that_suggests_a_long_interval() {
    let mut world = World::new(7);
    world.behaviors[0] = Behavior::Grouping;
    world.run_load(1500, 1, 1);
    nuvale_test_support::expect_failure(world.count_writers_on(0) == 0);
}

#[test]
fn writer_of_a_slow_cluster_keeps_its_node_and_rarely_races() {
    for latency_ms in [26, 40, 70, 300] {
        let mut world = World::new(1);
        world.behaviors = [Behavior::Delayed(latency_ms * STEP); 7];
        for _ in 0..6000 {
            world.run_load(10, 10, 1);
            assert_eq!(world.count_writers_on(0), 1, "latency {latency_ms} ms");
        }
        // The first submission's hedges, and two standbys per 20 s.
        assert!(world.open_count <= 8, "{} calls at {latency_ms} ms", world.open_count);
    }
}

#[test]
fn busy_writer_of_a_slow_cluster_moves_to_no_node_that_withholds_batches() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Censoring; 7];
    world.behaviors[0] = Behavior::Delayed(40 * STEP);
    for _ in 0..3000 {
        world.run_load(10, 2, 1);
        assert_eq!(world.count_writers_on(0), 1);
    }
    assert!(world.wait_for_receipts() <= 50 * STEP);
}

#[test]
fn lone_writer_leaves_a_slow_node_whichever_other_node_is_as_slow() {
    for faulty_index in 1..7 {
        let mut world = World::new(1);
        let behavior = Behavior::Delayed(100 * STEP);
        (world.behaviors[0], world.behaviors[faulty_index]) = (behavior, behavior);
        world.run_load(700, 10, 1);
        assert!(world.wait_for_receipts() <= STEP, "node {faulty_index} is faulty");
    }
}

#[test]
fn lone_writer_leaves_a_node_whose_latency_rises_gradually() {
    let mut world = World::new(1);
    for latency_ms in 1..100 {
        world.behaviors[0] = Behavior::Delayed(latency_ms * STEP);
        world.run_load(10, 10, 1);
    }
    assert_eq!(world.count_writers_on(0), 0);
}

#[test]
fn writer_whose_timers_are_late_signs_longer_groups() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Grouping; 7];
    world.run_load(100, 1, 1);
    assert_eq!(world.clients[0].writer.get_group_interval(), 25 * STEP);
    let mut longest_interval = Duration::ZERO;
    world.now += 500 * STEP;
    for _ in 0..10 {
        world.run_load(1, 1, 1);
        longest_interval = longest_interval.max(world.clients[0].writer.get_group_interval());
    }
    assert!(longest_interval > 100 * STEP, "{longest_interval:?}");
    world.run_load(1000, 1, 1);
    assert_eq!(world.clients[0].writer.get_group_interval(), 25 * STEP);
}

#[test]
fn lying_nodes_attract_no_writer() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Lying; 7];
    world.behaviors[0] = Behavior::Paused;
    world.run_load(5000, 100, 1);
    assert_eq!(world.count_writers_on(0), 1);
}

#[test]
fn probes_find_the_only_node_that_commits() {
    for honest_index in 1..7 {
        let mut world = World::new(1);
        world.behaviors = [Behavior::Paused; 7];
        world.behaviors[honest_index] = Behavior::Honest;
        world.run_load(1, 1, 1);
        world.wait_for_receipts();
    }
}

#[test]
fn failed_return_costs_one_trial_timeout_and_no_handshake() {
    let mut world = World::new(1);
    world.behaviors[0] = Behavior::Censoring;
    world.run_load(400, 10, 1);
    world.open_count = 0;
    for _ in 0..500 {
        world.run_load(10, 10, 1);
        assert!(world.wait_for_receipts() <= crate::timeouts::SLOW_LATENCY);
    }
    assert_eq!((world.open_count, world.count_writers_on(0)), (1, 0));
}

#[test]
fn one_probe_moves_all_writers_of_a_paused_node() {
    let mut world = World::new(700);
    world.behaviors[0] = Behavior::Paused;
    world.run_load(400, 100, 1);
    assert!(world.wait_for_receipts() <= 10 * STEP);
    assert_eq!(world.count_writers_on(0), 0);
}

#[test]
fn retries_have_a_budget_and_writers_spread_again_after_all_nodes_were_down() {
    let mut world = World::new(700);
    world.behaviors = [Behavior::Down; 7];
    world.run_load(3000, 3000, 1);
    // Each writer's first attempt, and 100 per node and second.
    assert!(world.open_count <= 700 + 7 * 310, "{} connections", world.open_count);

    world.behaviors = [Behavior::Honest; 7];
    assert!(world.wait_for_receipts() <= Duration::from_millis(1100));
    let counts: Vec<_> = (0..7).map(|node_id| world.count_writers_on(node_id)).collect();
    assert!(counts.iter().all(|count| *count <= 150), "{counts:?}");
    let node_ids = world.clients.iter().map(|client| client.writer.node_id().0);
    let preferred_count =
        node_ids.zip((0..7).cycle()).filter(|(id, preferred)| id == preferred).count();
    assert!(preferred_count >= 500, "{preferred_count} writers are on their preferred node");
}

/// All nodes restart without their connections, and one writer per node gets a reset.
fn end_power_loss(world: &mut World) {
    world.behaviors = [Behavior::Honest; 7];
    for (index, Client { writer, calls, .. }) in world.clients.iter_mut().enumerate() {
        calls.values_mut().for_each(|(_, requests)| requests.clear());
        if index < 7 {
            writer.handle_failure(CallId(1), Failure::Connection, world.now);
        }
    }
}

#[test]
fn one_reset_per_node_reconnects_all_writers_after_a_power_loss() {
    let mut world = World::new(2100);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(500, 500, 1);
    end_power_loss(&mut world);
    assert!(world.wait_for_receipts() <= Duration::from_millis(650));
    assert!((0..7).all(|node_id| world.count_writers_on(node_id) <= 450));
}

#[test]
fn writer_with_a_new_entry_reconnects_before_its_probe_timeout() {
    let mut world = World::new(70);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(5000, 500, 1);
    end_power_loss(&mut world);
    world.run_load(1, 1, 1);
    assert!(world.wait_for_receipts() <= Duration::from_millis(50));
}

/// A submission holds two such entries.
const LARGE_ENTRY_BYTES: usize = 100 << 10;

#[test]
fn busy_writer_leaves_a_node_that_commits_steadily_but_late() {
    let mut world = World::new(1);
    world.behaviors[0] = Behavior::Throttled(Duration::from_millis(100));
    world.run_load(1500, 40, 2 * LARGE_ENTRY_BYTES);
    assert_eq!(world.count_writers_on(0), 0);
}

#[test]
fn second_slow_receipt_moves_a_writer_that_appends_rarely() {
    let mut world = World::new(1);
    world.behaviors[0] = Behavior::Delayed(120 * STEP);
    for _ in 0..2 {
        world.run_steps(2000 - 121);
        world.run_load(1, 1, 1);
        world.run_steps(120);
    }
    assert_eq!(world.count_writers_on(0), 0);
    assert_eq!(world.wait_for_receipts(), Duration::ZERO);
}

#[test]
fn writer_moves_although_its_latency_grows_as_fast_as_time_passes() {
    let mut world = World::new(1);
    world.run_steps(1000);
    // Node 0 would answer four concurrent submissions after 150, 300, 450 and 600 ms.
    world.behaviors[0] = Behavior::Throttled(150 * STEP);
    world.clients[0].committed_at = world.now;
    world.run_load(4, 1, 2 * LARGE_ENTRY_BYTES);
    world.run_steps(6);
    assert_eq!((world.send_count, world.count_writers_on(0)), (4, 1));
    world.run_steps(590);
    assert_eq!(world.count_writers_on(0), 0);
    assert_eq!(world.wait_for_receipts(), Duration::ZERO);
}

#[test]
fn writer_leaves_a_node_that_commits_a_fraction_of_its_submissions() {
    // The first interval never lets the writer become overdue, and the second does after each receipt.
    for (interval_ms, move_time_ms) in [(10, 200), (30, 45)] {
        let mut world = World::new(1);
        world.run_steps(1000);
        world.behaviors[0] = Behavior::Throttled(interval_ms * STEP);
        world.clients[0].committed_at = world.now + STEP;
        world.run_load(move_time_ms, 1, 1);
        assert_eq!(world.count_writers_on(0), 0, "one receipt per {interval_ms} ms");
    }
}

#[test]
fn two_faulty_nodes_delay_no_writer_once_the_cluster_commits_again() {
    for faulty_index in 1..7 {
        let mut world = World::new(1);
        world.behaviors = [Behavior::Censoring; 7];
        world.run_load(500, 5, 1);
        world.behaviors = [Behavior::Honest; 7];
        (world.behaviors[0], world.behaviors[faulty_index]) =
            (Behavior::Censoring, Behavior::Censoring);
        assert!(world.wait_for_receipts() <= 10 * STEP, "node {faulty_index} is faulty");
    }
}

#[test]
fn a_stalled_writer_wakes_before_the_long_hedge_delay_of_an_earlier_stall_ends() {
    let mut world = World::new(7);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(1000, 1000, 1);
    world.behaviors = [Behavior::Honest; 7];
    // The second receipt ends the race that the first one starts.
    world.run_load(30, 20, 1);
    world.behaviors = [Behavior::Censoring; 7];
    world.run_load(2, 2, 1);
    let wake_time = world.clients[0].writer.get_wake_time().unwrap();
    assert!((50 * STEP..=100 * STEP).contains(&(wake_time - world.now)));
}

#[test]
fn backlog_of_an_outage_is_no_overload() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(5000, 200, LARGE_ENTRY_BYTES);
    // Twice the offered load.
    world.behaviors = [Behavior::Throttled(Duration::from_millis(200)); 7];
    world.run_load(10_000, 200, LARGE_ENTRY_BYTES);
    assert!(world.wait_for_receipts() < Duration::from_secs(1));
}

#[test]
fn backlog_that_drains_slowly_is_no_overload() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(9000, 120, LARGE_ENTRY_BYTES);
    // 1.2 times the offered load.
    world.behaviors = [Behavior::Throttled(Duration::from_millis(200)); 7];
    world.run_load(12_000, 120, LARGE_ENTRY_BYTES);
    assert_eq!((world.rejected_count, world.failed_count), (0, 0));
}

#[test]
fn lasting_overload_rejects_entries_before_any_times_out() {
    let mut world = World::new(1);
    // Half of the offered load.
    world.behaviors = [Behavior::Throttled(Duration::from_millis(200)); 7];
    world.run_load(5000, 50, LARGE_ENTRY_BYTES);
    assert_eq!(world.rejected_count, 0);
    world.run_load(25_000, 50, LARGE_ENTRY_BYTES);
    assert!(world.rejected_count > 200, "{} rejections", world.rejected_count);
    assert_eq!(world.failed_count, 0);
    assert!(world.clients[0].committed.len() >= 280);
}

#[test]
fn commit_latency_above_a_tenth_of_the_timeout_is_no_overload() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Delayed(Duration::from_millis(1600)); 7];
    world.run_load(40_000, 20, 1);
    world.wait_for_receipts();
}

#[test]
fn slowdown_of_half_the_timeout_is_no_overload() {
    let mut world = World::new(1);
    world.run_load(1000, 20, LARGE_ENTRY_BYTES);
    // A tenth of the offered load.
    world.behaviors = [Behavior::Throttled(Duration::from_millis(400)); 7];
    world.run_load(5000, 20, LARGE_ENTRY_BYTES);
    world.behaviors = [Behavior::Honest; 7];
    world.wait_for_receipts();
}

#[test]
fn known_issue_backlog_of_an_overload_drains_within_a_quarter_of_the_timeout() {
    let mut world = World::new(1);
    // A third of the offered load.
    world.behaviors = [Behavior::Throttled(Duration::from_millis(120)); 7];
    world.run_load(12_000, 20, LARGE_ENTRY_BYTES);
    world.run_steps(TIMEOUT.div_duration_f64(4 * STEP) as u32);
    let has_drained = !world.clients[0].writer.is_waiting();
    nuvale_test_support::expect_failure(has_drained && world.failed_count == 0);
}

#[test]
fn backlog_commits_in_submissions_of_half_a_second_each() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(4500, 5, 1);
    (world.behaviors, world.send_count) = ([Behavior::Throttled(20 * STEP); 7], 0);
    while world.send_count == world.resend_count {
        world.run_step();
    }
    assert_eq!(world.send_count - world.resend_count, 1, "the rest waits for the receipt");
    world.wait_for_receipts();
    assert_eq!((world.send_count, world.resend_count), (9, 0));
}

#[test]
fn backlog_does_not_grow_while_a_commit_takes_over_a_second() {
    let mut world = World::new(7);
    world.behaviors = [Behavior::Delayed(Duration::from_secs(2)); 7];
    world.run_load(30_000, 50, 1);
    world.wait_for_receipts();
}

#[test]
fn backlog_of_an_outage_drains_at_any_commit_latency() {
    for latency in [300, 450, 490, 500, 550, 700, 900].map(Duration::from_millis) {
        let mut world = World::new(1);
        world.behaviors = [Behavior::Paused; 7];
        world.run_load(5000, 20, 1);
        world.behaviors = [Behavior::Delayed(latency); 7];
        world.run_load(20_000, 20, 1);
        assert!(world.wait_for_receipts() <= 2 * latency, "{latency:?}");
    }
}

#[test]
fn backlog_drains_although_the_commit_latency_rises_meanwhile() {
    let (mut world, latency) = (World::new(1), Duration::from_millis(900));
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(5000, 20, 1);
    world.behaviors = [Behavior::Delayed(latency / 3); 7];
    world.run_load(1000, 20, 1);
    world.behaviors = [Behavior::Delayed(latency); 7];
    world.run_load(40_000, 20, 1);
    assert!(world.wait_for_receipts() <= 2 * latency);
}

#[test]
fn entries_near_their_deadlines_are_sent_in_one_round() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(9000, 20, 1);
    world.behaviors = [Behavior::Delayed(Duration::from_millis(400)); 7];
    world.run_load(500, 20, 1);
    assert!(world.clients[0].committed.len() > 9000 / 20 / 3);
    world.wait_for_receipts();
}

#[test]
fn writers_reconnect_without_the_backoff_of_an_outage_once_a_node_has_answered() {
    let mut world = World::new(70);
    world.behaviors = [Behavior::Down; 7];
    world.run_load(4000, 50, 1);
    world.behaviors[..2].fill(Behavior::Honest);
    // One backoff, which had begun before.
    world.run_load(1500, 50, 1);
    assert_eq!(world.clients.iter().filter(|client| client.committed.len() == 1).count(), 0);
}

#[test]
fn writers_stay_spread_while_the_backlog_of_an_outage_drains() {
    let list_nodes =
        |world: &World| Vec::from_iter(world.clients.iter().map(|it| it.writer.node_id()));
    for (outage, max_resend_count) in [(Behavior::Paused, 0), (Behavior::Down, 12)] {
        let mut world = World::new(70);
        world.behaviors = [outage; 7];
        world.run_load(4000, 50, 1);
        world.behaviors = [Behavior::Throttled(Duration::from_millis(300)); 7];
        world.run_load(4000, 50, 1);
        let node_ids = list_nodes(&world);
        world.resend_count = 0;
        for _ in 0..120 {
            world.run_load(50, 50, 1);
            assert_eq!(list_nodes(&world), node_ids);
        }
        assert!(world.resend_count <= max_resend_count, "{} resends", world.resend_count);
        assert_eq!(world.failed_count, 0);
        assert!((0..7).all(|node_id| world.count_writers_on(node_id) >= 5));
    }
}

#[test]
fn writers_leave_the_only_slow_node_after_an_outage_without_a_failure() {
    for outage in [Behavior::Paused, Behavior::Down] {
        let mut world = World::new(70);
        world.behaviors = [outage; 7];
        world.run_load(4000, 50, 1);
        world.behaviors = [Behavior::Honest; 7];
        world.behaviors[0] = Behavior::Throttled(Duration::from_millis(600));
        world.run_load(10_100, 50, 1);
        assert_eq!((world.count_writers_on(0), world.failed_count), (0, 0));
    }
}

#[test]
fn return_is_not_delayed_by_the_interval_of_the_previous_node() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Grouping; 7];
    world.behaviors[0] = Behavior::Down;
    world.run_load(1500, 1, 1);
    world.behaviors[0] = Behavior::Honest;
    world.run_load(5000, 1, 1);
    assert_eq!(world.count_writers_on(0), 1);
}

#[test]
fn writer_of_long_entries_hedges_few_of_them_while_every_node_is_slow() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Throttled(Duration::from_millis(250)); 7];
    world.run_load(12, 1, 250_000);
    world.run_steps(4000);
    assert_eq!(world.clients[0].committed.len(), 13);
    assert!(world.resend_count <= 2, "{} of 12 were resent", world.resend_count);
}

/// Every node needs 3 s for each submission, so the oldest entries stay near their deadlines.
#[test]
fn debt_delays_the_hedges_of_entries_near_their_deadlines() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Throttled(Duration::from_secs(3)); 7];
    world.run_load(12_000, 10, 1000);
    world.resend_count = 0;
    world.run_load(30_000, 10, 1000);
    assert!(world.resend_count <= 2, "{} resends", world.resend_count);
}

#[test]
fn writer_with_a_backlog_hedges_only_its_oldest_submission() {
    let mut world = World::new(1);
    world.behaviors = [Behavior::Paused; 7];
    world.run_load(1000, 1, 1);
    assert!(world.clients[0].writer.machine.has_backlog());
    world.behaviors = [Behavior::Censoring; 7];
    world.run_steps(2);
    assert_eq!(world.resend_count, 1);
}
