use std::sync::Arc;
use std::time::Duration;

use nuvale_types::{Batch, NodeId, Submission};

use super::selection::{BatchSelector, Selection};
use crate::Timestamp;
use crate::availability::{Pool, Source};
use crate::core::Chain;
use crate::fixtures::*;

const GAP_TIMEOUT: Duration = Duration::from_millis(5);

struct TestLeader {
    selector: BatchSelector,
    pool: Pool,
    chain: Chain,
    now: Timestamp,
}

impl TestLeader {
    fn new(committed: &[Submission]) -> Self {
        let pool = Pool::default();
        let selector =
            BatchSelector::new(build_config(NodeId(0)), std::iter::empty(), &pool, START_TIME);
        Self { selector, pool, chain: build_chain(committed), now: START_TIME }
    }

    fn deliver_batch(&mut self, sender: NodeId, batch: &Arc<Batch>) {
        self.pool.insert(
            Source::new(sender, batch, self.chain.state().committee()),
            batch.clone(),
            self.now,
        );
        self.selector.enqueue_batch(sender, batch, self.now);
    }

    /// Delivers a batch of `origin` that has `submissions`.
    fn add_batch(&mut self, origin: u16, nonce: u64, submissions: &[&Submission]) -> Arc<Batch> {
        let batch = build_batch(
            NodeId(origin),
            nonce,
            &submissions.iter().copied().cloned().collect::<Vec<_>>(),
        );
        self.deliver_batch(NodeId(origin), &batch);
        batch
    }

    fn select_batches(&mut self) -> Selection {
        let mut builder = self.chain.state().start_block(&[], self.chain.get_skip_rule());
        self.selector.take_batches(&mut builder, &self.pool, GAP_TIMEOUT, self.now)
    }

    /// Has `sender` deliver batches in the name of `origin` that every follower fetches.
    fn make_source_late(&mut self, sender: NodeId, origin: NodeId) {
        for stream_id in 100..104 {
            let batch = build_batch(origin, 0, &sign_stream::<1>(stream_id, 1));
            self.deliver_batch(sender, &batch);
            assert_eq!(self.select_batches().batches, std::slice::from_ref(&batch));
            (1..7).for_each(|fetcher| {
                self.selector.record_fetch(&batch.digest(), NodeId(fetcher), self.now)
            });
        }
    }
}

#[test]
fn batches_that_overtook_their_predecessor_follow_it_in_stream_order() {
    let ([first, second, third], mut leader) = (sign_stream(0, 1), TestLeader::new(&[]));
    let (third, second) = (leader.add_batch(1, 3, &[&third]), leader.add_batch(1, 2, &[&second]));
    assert_eq!(leader.select_batches().batches, []);
    let first = leader.add_batch(2, 9, &[&first]);
    assert_eq!(leader.select_batches().batches, [first, second, third]);
}

#[test]
fn a_gap_holds_one_source_for_the_gap_timeout_only() {
    let ([_, after_gap], [shared], [other]) =
        (sign_stream(0, 1), sign_stream(1, 1), sign_stream(2, 1));
    let mut leader = TestLeader::new(&[]);
    let (held, other) =
        (leader.add_batch(1, 0, &[&after_gap, &shared]), leader.add_batch(2, 0, &[&other]));
    assert_eq!(leader.select_batches().batches, [other]);
    assert_eq!(leader.selector.find_ready_time(leader.now), Some(START_TIME + GAP_TIMEOUT));
    leader.now += GAP_TIMEOUT;
    assert_eq!(leader.select_batches().batches, [held]);
}

#[test]
fn a_batch_that_mostly_repeats_submissions_is_dropped() {
    let ([large], [small], [equal]) =
        (sign_stream(0, 1000), sign_stream(1, 1), sign_stream(2, 1000));
    let mut leader = TestLeader::new(std::slice::from_ref(&large));
    let wasteful = leader.add_batch(1, 0, &[&large, &small]);
    let (half_new, copy) =
        (leader.add_batch(1, 1, &[&large, &equal, &small]), leader.add_batch(1, 2, &[&equal]));
    let Selection { batches, useless, .. } = leader.select_batches();
    assert_eq!((batches, useless), (vec![half_new], vec![wasteful.digest(), copy.digest()]));
}

#[test]
fn sources_share_a_full_block() {
    let mut leader = TestLeader::new(&[]);
    for (nonce, submission) in (0..).zip(sign_stream::<12>(0, 1_000_000)) {
        leader.add_batch(1, nonce, &[&submission]);
    }
    let [small] = sign_stream(1, 1_000_000);
    let newest = leader.add_batch(2, 0, &[&small]);
    let batches = leader.select_batches().batches;
    assert_eq!((batches.len(), &batches[1]), (8, &newest));
}

#[test]
fn a_late_source_waits_for_a_quorum_of_holders() {
    let ([submission], mut leader) = (sign_stream(0, 1), TestLeader::new(&[]));
    leader.make_source_late(NodeId(1), NodeId(1));
    let batch = leader.add_batch(1, 0, &[&submission]);
    assert_eq!(leader.selector.list_deferred_batches(leader.now), [batch.digest()]);
    for holder in 1..5 {
        assert_eq!(leader.select_batches().batches, []);
        leader.selector.record_holder(NodeId(holder), &[batch.digest()], leader.now);
    }
    assert_eq!(leader.selector.list_deferred_batches(leader.now), []);
    assert_eq!(leader.select_batches().batches, [batch]);
}

#[test]
fn no_node_can_make_another_origin_late_or_hold_up_its_batch() {
    let ([submission], mut leader) = (sign_stream(0, 1), TestLeader::new(&[]));
    leader.make_source_late(NodeId(6), NodeId(1));
    let batch = build_batch(NodeId(1), 0, &[submission]);
    leader.deliver_batch(NodeId(6), &batch);
    leader.deliver_batch(NodeId(1), &batch);
    assert_eq!(leader.select_batches().batches, [batch]);
}

#[test]
fn a_flood_of_rejoin_records_is_paced_and_leaves_turns_for_others() {
    let mut leader = TestLeader::new(&[]);
    (0..1000)
        .for_each(|nonce| leader.deliver_batch(NodeId(6), &build_rejoin_batch(NodeId(6), nonce)));
    assert_eq!(leader.select_batches().batches.len(), 28);
    let honest = build_rejoin_batch(NodeId(1), 0);
    leader.deliver_batch(NodeId(1), &honest);
    leader.now += Duration::from_millis(15);
    assert_eq!(leader.select_batches().batches[1..], [honest]);
}

#[test]
fn sources_take_their_first_turns_in_order_of_arrival() {
    let mut leader = TestLeader::new(&[]);
    let batches = [3, 1, 2]
        .map(|origin| leader.add_batch(origin, 0, &[&sign_stream::<1>(origin.into(), 1)[0]]));
    assert_eq!(leader.select_batches().batches, batches);
}

#[test]
fn the_successors_of_a_lost_batch_follow_it_as_soon_as_it_arrives() {
    let ([first, second, third], [other], mut leader) =
        (sign_stream(0, 1), sign_stream(1, 1), TestLeader::new(&[]));
    let (second, third) = (leader.add_batch(1, 2, &[&second]), leader.add_batch(1, 3, &[&third]));
    let unrelated = leader.add_batch(1, 4, &[&other]);
    leader.now += GAP_TIMEOUT;
    let Selection { batches, useless, .. } = leader.select_batches();
    assert_eq!((batches, useless), (vec![unrelated], vec![]));
    let first = leader.add_batch(1, 1, &[&first]);
    assert_eq!(leader.select_batches().batches, [first, second, third]);
}

#[test]
fn a_sender_gains_no_allowance_for_late_batches_by_naming_more_origins() {
    let mut leader = TestLeader::new(&[]);
    leader.make_source_late(NodeId(6), NodeId(1));
    leader.deliver_batch(NodeId(6), &build_batch(NodeId(2), 0, &sign_stream::<1>(0, 1)));
    assert_eq!(leader.select_batches().batches, []);
}

#[test]
fn a_forged_batch_with_a_gap_does_not_keep_a_true_one_parked() {
    let ([first, second], [_, after_gap], mut leader) =
        (sign_stream(0, 1), sign_stream(1, 1), TestLeader::new(&[]));
    leader.deliver_batch(NodeId(6), &build_batch(NodeId(1), 0, &[after_gap]));
    let second = leader.add_batch(1, 2, &[&second]);
    leader.now += GAP_TIMEOUT;
    assert_eq!(leader.select_batches().batches, []);
    let first = leader.add_batch(1, 1, &[&first]);
    assert_eq!(leader.select_batches().batches, [first, second]);
}

#[test]
fn a_large_cluster_proposes_a_batch_in_another_name_only_once_a_quorum_holds_it() {
    let (mut leader, config) = (TestLeader::new(&[]), build_sized_config(NodeId(0), 31));
    leader.selector = BatchSelector::new(config, std::iter::empty(), &leader.pool, START_TIME);
    let batch = build_batch(NodeId(1), 0, &sign_stream::<1>(0, 1));
    leader.deliver_batch(NodeId(6), &batch);
    for holder in 1..21 {
        assert_eq!(leader.select_batches().batches, []);
        leader.selector.record_holder(NodeId(holder), &[batch.digest()], leader.now);
    }
    assert_eq!(leader.select_batches().batches, [batch]);
}

#[test]
fn the_successors_of_a_key_conflict_delay_no_other_submission_of_their_origin() {
    let mut leader = TestLeader { chain: build_keyed_chain(), ..TestLeader::new(&[]) };
    let [conflicting, second, third, fourth] =
        sign_keyed_chain(leader.chain.state().committee(), 0, ["used", "a", "b", "c"]);
    let dropped = [leader.add_batch(1, 0, &[&conflicting]), leader.add_batch(1, 1, &[&second])];
    let shared = leader.add_batch(1, 2, &[&third, &fourth, &sign_stream::<1>(0, 1000)[0]]);
    let Selection { batches, useless, .. } = leader.select_batches();
    assert_eq!((batches, useless), (vec![shared], dropped.map(|it| it.digest()).to_vec()));

    let [_, after_gap] = sign_keyed_chain(leader.chain.state().committee(), 1, ["d", "e"]);
    leader.add_batch(1, 3, &[&after_gap, &sign_stream::<1>(1, 1000)[0]]);
    assert_eq!(leader.select_batches().batches, []);
}

#[test]
fn a_retry_with_the_head_of_a_key_conflict_is_proposed_with_its_successor() {
    let mut leader = TestLeader { chain: build_keyed_chain(), ..TestLeader::new(&[]) };
    let committee = leader.chain.state().committee().clone();
    let [conflicting, successor] = sign_keyed_chain(&committee, 0, ["used", "a"]);
    let (stream, previous) = (conflicting.stream(), conflicting.header().previous);
    let retry =
        nuvale_types::fixtures::sign_keyed_submission(&committee, stream, previous, 1, &["used"]);
    leader.add_batch(1, 0, &[&conflicting]);
    let expected = [leader.add_batch(1, 1, &[&retry]), leader.add_batch(1, 2, &[&successor])];
    assert_eq!(leader.select_batches().batches, expected);
}
