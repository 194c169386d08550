//! One node of seven, with `f = 2`.

use std::sync::Arc;
use std::time::Duration;

use nuvale_enclave::LastVote;
use nuvale_types::fixtures::{
    build_committee, derive_enclave_key, derive_host_key, sign_statement,
};
use nuvale_types::{BlockId, RejoinRecord, Signature};

use super::record::{VIEW_END_BURST_COUNT, VIEW_END_INTERVAL};
use super::*;
use crate::environment::Environment;
use crate::{ReplicaOptions, SettingsOverrides};

const NODE_ID: NodeId = NodeId(0);
const STANDBY_ID: NodeId = NodeId(9);
/// Node 3 leads it, and node 4 the next.
const VIEW: View = View(10);

struct TestNode {
    rejoin: Rejoin,
    surroundings: Surroundings,
    poll_nonce: Digest,
    record_nonce: Option<Digest>,
}

struct Surroundings {
    committed_height: Height,
    is_view_failing: bool,
    is_lagging: bool,
    config: EpochConfig,
    environment: Environment,
    view: View,
    counter: Counter,
    signed_epoch: Epoch,
    own_statements: Vec<SignedStatement>,
}

impl Surroundings {
    fn build_context(&self) -> Context<'_> {
        Context {
            now: self.environment.now(),
            config: &self.config,
            view: self.view,
            counter: &self.counter,
            signed_epoch: self.signed_epoch,
            peers: &self.environment.peers,
            committed_height: self.committed_height,
            certified_height: Height(1),
            is_far_behind: false,
            is_lagging: self.is_lagging,
            is_view_failing: self.is_view_failing,
            has_committed_in_view: true,
            is_counter_busy: false,
        }
    }
}

fn build_block_id(view: View, height: u64) -> BlockId {
    BlockId { view, height: Height(height), digest: Digest::ZERO }
}

impl TestNode {
    /// A node that last voted at height 5 of [`VIEW`], and has polled nodes 1 to 6.
    fn start(node_id: NodeId) -> Self {
        let options = ReplicaOptions {
            node_id,
            host_key: derive_host_key(node_id),
            enclave_key: derive_enclave_key(node_id).public_key(),
            nonce_seed: Digest::ZERO,
            overrides: SettingsOverrides::default(),
        };
        let mut environment = Environment::new(node_id, Epoch(0), Duration::from_secs(1000));
        (1..7).for_each(|peer| environment.peers.set_connected(NodeId(peer), true));
        let last_vote = LastVote { block: build_block_id(VIEW, 5), prepared_height: Height(0) };
        let surroundings = Surroundings {
            config: EpochConfig::new(Arc::new(build_committee(7, 1)), &options),
            environment,
            view: VIEW,
            counter: Counter { view: VIEW, last_vote: Some(last_vote), ..Counter::default() },
            signed_epoch: Epoch(0),
            own_statements: Vec::new(),
            committed_height: Height(1),
            is_view_failing: false,
            is_lagging: false,
        };
        let rejoin = Rejoin::new(options.nonce_seed);
        let mut node = Self { rejoin, surroundings, poll_nonce: Digest::ZERO, record_nonce: None };
        assert_eq!(node.advance(Duration::ZERO).len(), 6);
        node
    }

    fn start_with_replies() -> Self {
        let mut node = Self::start(NODE_ID);
        (1..5).for_each(|peer| node.deliver_reply(NodeId(peer), VIEW, false));
        node
    }

    fn advance(&mut self, elapsed: Duration) -> Vec<Event> {
        let Surroundings { environment, .. } = &mut self.surroundings;
        environment.timers.set_time(environment.now() + elapsed);
        let list_own_statements = || self.surroundings.own_statements.clone();
        let events = self.rejoin.advance(&self.surroundings.build_context(), list_own_statements);
        for event in &events {
            match *event {
                Event::SendPoll { nonce, .. } => self.poll_nonce = nonce,
                Event::SubmitRecord { nonce } => self.record_nonce = Some(nonce),
            }
        }
        events
    }

    fn deliver_reply(&mut self, sender: NodeId, view: View, is_starting: bool) {
        let reply = PollReply { nonce: self.poll_nonce, highest_view: Some(view), is_starting };
        self.rejoin.handle_poll_reply(&self.surroundings.build_context(), sender, reply);
        self.advance(Duration::ZERO);
    }

    fn commit_record(&mut self, node_id: NodeId, nonce: Digest) -> Option<View> {
        let record =
            ControlRecord::Rejoin(RejoinRecord { node_id, nonce, signature: Signature::ZERO });
        self.rejoin.handle_commit(&self.surroundings.build_context(), std::iter::once(&record))
    }

    fn commit_own_record(&mut self) -> Option<View> {
        self.commit_record(NODE_ID, self.record_nonce.expect("the node has sent a record"))
    }

    fn sign_vote(&mut self, view: View) {
        let statements = vec![(Statement::Vote(build_block_id(view, 9)), Signature::ZERO)];
        self.rejoin
            .handle_enclave_response(Epoch(0), &Response::Signed { epoch: Epoch(0), statements });
    }

    fn show_lost_vote(&mut self, view: View) {
        let statement = Statement::Vote(build_block_id(view, 6));
        let signed = sign_statement(&self.surroundings.config.committee, NODE_ID, statement);
        self.surroundings.own_statements = vec![signed];
        self.advance(Duration::ZERO);
    }

    fn find_lowest_signing_view(&self) -> Option<u64> {
        (1..100).find(|view| self.rejoin.may_sign_in(View(*view)))
    }

    fn get_state(&self) -> NodeState {
        let Surroundings { config, counter, .. } = &self.surroundings;
        self.rejoin.get_node_state(config.is_voter, counter)
    }

    fn get_rejoin_timeout(&self) -> Duration {
        self.surroundings.config.settings.rejoin_timeout
    }
}

#[test]
fn the_view_bound_is_the_fourth_lowest_reply() {
    let mut node = TestNode::start(NODE_ID);
    let replies =
        [(10, None), (12, None), (u64::MAX, None), (10, None), (10, Some(13)), (0, Some(11))];
    for (peer, (view, expected)) in (1..).zip(replies) {
        node.deliver_reply(NodeId(peer), View(view), false);
        assert_eq!(node.find_lowest_signing_view(), expected, "after the reply of node {peer}");
    }
}

#[test]
fn replies_count_once_and_only_from_voters_with_this_nonce() {
    let mut node = TestNode::start(NODE_ID);
    for sender in [NodeId(1), NodeId(2), NodeId(3), NodeId(3), STANDBY_ID] {
        node.deliver_reply(sender, VIEW, false);
    }
    let nonce = std::mem::replace(&mut node.poll_nonce, Digest::ZERO);
    node.deliver_reply(NodeId(4), VIEW, false);
    assert_eq!(node.find_lowest_signing_view(), None);
    node.poll_nonce = nonce;
    node.deliver_reply(NodeId(4), VIEW, false);
    assert_eq!(node.find_lowest_signing_view(), Some(11));
}

#[test]
fn a_standby_node_does_not_count_itself() {
    let mut node = TestNode::start(STANDBY_ID);
    (1..5).for_each(|peer| node.deliver_reply(NodeId(peer), VIEW, false));
    assert_eq!(node.record_nonce, None);
    node.deliver_reply(NodeId(5), VIEW, false);
    assert_eq!(node.commit_record(STANDBY_ID, node.record_nonce.unwrap()), None);
    assert_eq!(node.get_state(), NodeState::Standby);
}

#[test]
fn lost_state_is_cleared_after_the_record_of_a_standby_node_or_of_an_earlier_epoch() {
    let mut standby = TestNode::start(STANDBY_ID);
    standby.surroundings.counter.has_lost_state = true;
    (1..6).for_each(|peer| standby.deliver_reply(NodeId(peer), VIEW, false));
    assert!(!standby.rejoin.may_clear_lost_state());
    standby.commit_record(STANDBY_ID, standby.record_nonce.unwrap());
    assert!(standby.rejoin.may_clear_lost_state());
    assert_eq!(standby.get_state(), NodeState::Rejoining);

    for is_committed in [false, true] {
        let mut voter = TestNode::start_with_replies();
        voter.surroundings.counter.has_lost_state = true;
        if is_committed {
            voter.commit_own_record();
        }
        assert!(!voter.rejoin.may_clear_lost_state());
        voter.rejoin.enter_epoch();
        assert_eq!(voter.rejoin.may_clear_lost_state(), is_committed);
    }
}

#[test]
fn a_reply_covers_the_durable_timeout_unless_state_is_lost() {
    let mut node = TestNode::start(NODE_ID);
    let cases = [
        ((0, 9), false, Some(10)),
        ((0, 12), false, Some(13)),
        ((0, 12), true, None),
        ((1, 1), false, None),
    ];
    for ((epoch, view), has_lost_state, expected) in cases {
        let counter = &mut node.surroundings.counter;
        (counter.timeout, counter.has_lost_state) = ((Epoch(epoch), View(view)), has_lost_state);
        let reply = node.rejoin.answer_poll(&node.surroundings.build_context(), Digest::ZERO);
        assert_eq!(reply.highest_view, expected.map(View));
    }
}

#[test]
fn a_node_serves_after_its_record_and_reports_after_its_vote() {
    let mut node = TestNode::start_with_replies();
    node.commit_record(NODE_ID, build_rejoin_nonce(View(0), Digest::ZERO));
    node.commit_record(NodeId(1), build_rejoin_nonce(View(0), node.record_nonce.unwrap()));
    assert_eq!(node.get_state(), NodeState::CatchingUp);
    assert_eq!(node.commit_own_record(), Some(VIEW));
    assert_eq!((node.get_state(), node.rejoin.may_report()), (NodeState::Rejoining, false));

    node.surroundings.view = VIEW.next();
    node.sign_vote(VIEW.next());
    assert_eq!(node.advance(Duration::from_secs(5)), []);
    assert_eq!((node.get_state(), node.rejoin.may_report()), (NodeState::Active, true));

    node.rejoin.restart_signing();
    assert_eq!((node.get_state(), node.find_lowest_signing_view()), (NodeState::Rejoining, None));
}

#[test]
fn a_node_becomes_active_in_a_view_that_it_alone_has_ended() {
    let mut node = TestNode::start_with_replies();
    node.commit_own_record();
    node.surroundings.view = VIEW.next();
    node.sign_vote(VIEW.next());
    assert!(node.commit_record(NodeId(1), build_rejoin_nonce(VIEW.next(), Digest::ZERO)).is_some());
    node.advance(Duration::ZERO);
    assert_eq!(node.get_state(), NodeState::Rejoining);
    node.advance(node.get_rejoin_timeout());
    assert_eq!(node.get_state(), NodeState::Active);
}

#[test]
fn a_node_resumes_only_while_the_others_commit_nothing() {
    let mut node = TestNode::start_with_replies();
    let timeout = node.get_rejoin_timeout();
    for _ in 0..5 {
        node.advance(timeout / 2);
        node.commit_own_record();
    }
    assert!(!node.rejoin.may_report());
    node.advance(timeout);
    assert_eq!((node.rejoin.may_report(), node.find_lowest_signing_view()), (true, Some(1)));
}

#[test]
fn the_rejoin_timeout_runs_during_catch_up_only_while_the_view_is_failing() {
    for is_view_failing in [false, true] {
        let mut node = TestNode::start(NODE_ID);
        node.surroundings.is_view_failing = is_view_failing;
        node.surroundings.committed_height = Height(0);
        (1..5).for_each(|peer| node.deliver_reply(NodeId(peer), VIEW, false));
        node.advance(Duration::ZERO);
        node.surroundings.committed_height = Height(1);
        node.advance(node.get_rejoin_timeout());
        assert_eq!(node.rejoin.may_report(), is_view_failing);
    }
}

#[test]
fn a_node_resumes_at_once_if_the_others_are_starting_too() {
    for (starting_count, expected) in [(1, false), (2, true)] {
        let mut node = TestNode::start(NODE_ID);
        for peer in 1..7 {
            assert!(!node.rejoin.may_report(), "node {peer} is connected and has not replied");
            node.deliver_reply(NodeId(peer), VIEW, peer <= starting_count);
        }
        assert_eq!(node.rejoin.may_report(), expected, "starting_count {starting_count}");
    }
}

#[test]
fn a_node_with_lost_state_needs_a_fifth_reply_and_its_record_and_never_resumes() {
    let mut wiped = TestNode::start_with_replies();
    wiped.surroundings.counter.has_lost_state = true;
    wiped.commit_own_record();
    wiped.advance(10 * wiped.get_rejoin_timeout());
    assert_eq!((wiped.rejoin.may_report(), wiped.find_lowest_signing_view()), (false, None));
    wiped.deliver_reply(NodeId(5), View(11), false);
    assert_eq!((wiped.rejoin.may_report(), wiped.find_lowest_signing_view()), (false, Some(12)));

    let mut restored = TestNode::start_with_replies();
    restored.advance(restored.get_rejoin_timeout());
    restored.show_lost_vote(View(12));
    restored.deliver_reply(NodeId(5), VIEW, false);
    restored.advance(10 * restored.get_rejoin_timeout());
    assert!(restored.rejoin.has_detected_lost_state() && !restored.rejoin.may_report());
    assert_eq!(restored.find_lowest_signing_view(), None);
    restored.commit_own_record();
    restored.advance(Duration::ZERO);
    assert_eq!(restored.find_lowest_signing_view(), Some(13));
}

#[test]
fn a_new_epoch_needs_a_new_poll_unless_the_record_committed_before() {
    for (is_committed, expected) in [(false, None), (true, Some(1))] {
        let mut node = TestNode::start_with_replies();
        node.sign_vote(VIEW.next());
        if is_committed {
            node.commit_own_record();
        }
        node.rejoin.enter_epoch();
        assert_eq!(node.find_lowest_signing_view(), expected);
    }
}

#[test]
fn a_record_ends_only_the_view_that_it_names_and_skips_its_signer() {
    let mut node = TestNode::start_with_replies();
    let build_nonce = |view| build_rejoin_nonce(View(view), Digest::ZERO);
    for (signer, view) in [(NodeId(4), 9), (NodeId(4), 11), (STANDBY_ID, 10)] {
        assert_eq!(node.commit_record(signer, build_nonce(view)), None);
    }
    assert_eq!(node.commit_record(NodeId(4), build_nonce(10)), Some(View(11)));
    for view in [10, 12] {
        node.surroundings.view = View(view);
        assert_eq!(node.commit_record(NodeId(4), build_nonce(10)), None);
    }
}

#[test]
fn each_node_has_its_own_budget_of_views() {
    let mut node = TestNode::start_with_replies();
    let count_ended_views = |node: &mut TestNode, signer| {
        let is_view_ended = |_: &u32| {
            let view = node.surroundings.view.next();
            node.surroundings.view = view;
            node.commit_record(signer, build_rejoin_nonce(view, Digest::ZERO)).is_some()
        };
        (0..100).filter(is_view_ended).count() as u32
    };
    assert_eq!(count_ended_views(&mut node, NodeId(1)), VIEW_END_BURST_COUNT);
    assert_eq!(count_ended_views(&mut node, NodeId(2)), VIEW_END_BURST_COUNT);
    node.advance(2 * VIEW_END_INTERVAL);
    assert_eq!(count_ended_views(&mut node, NodeId(1)), 1);
}

#[test]
fn a_vote_from_before_an_overflow_of_the_queue_does_not_end_the_request_for_a_new_view() {
    let (mut node, overflowed_view) = (TestNode::start_with_replies(), VIEW.next());
    node.sign_vote(overflowed_view);
    node.rejoin.request_new_view(overflowed_view);
    node.sign_vote(overflowed_view);
    assert!(node.rejoin.needs_vote);
    node.sign_vote(overflowed_view.next());
    assert!(!node.rejoin.needs_vote);
}

#[test]
fn a_node_that_lags_ends_no_further_view() {
    let mut node = TestNode::start_with_replies();
    node.commit_own_record();
    (node.surroundings.view, node.surroundings.is_lagging) = (VIEW.next(), true);
    let has_record =
        |events: Vec<Event>| events.iter().any(|it| matches!(it, Event::SubmitRecord { .. }));
    assert!(!has_record(node.advance(Duration::from_secs(10))));
    node.surroundings.is_lagging = false;
    assert!(has_record(node.advance(Duration::ZERO)));
}

#[test]
fn a_resumed_node_counts_as_voting_although_its_record_ends_no_view() {
    let mut node = TestNode::start_with_replies();
    node.advance(node.get_rejoin_timeout());
    node.sign_vote(VIEW);
    node.advance(Duration::ZERO);
    assert!(!node.rejoin.has_resumed_voting_by(Timestamp::MAX));
    node.commit_own_record();
    node.advance(Duration::ZERO);
    assert_eq!(node.get_state(), NodeState::Rejoining);
    let times = [Timestamp::ZERO, node.surroundings.environment.now()];
    assert_eq!(times.map(|time| node.rejoin.has_resumed_voting_by(time)), [false, true]);
}

#[test]
fn a_stored_statement_of_a_later_epoch_is_lost_state_only_if_the_counter_lacks_that_epoch() {
    for (counter_epoch, has_lost_state) in [(Epoch(0), true), (Epoch(1), false)] {
        let mut node = TestNode::start(NODE_ID);
        node.surroundings.counter.epoch = counter_epoch;
        node.surroundings.signed_epoch = Epoch(1);
        (1..6).for_each(|peer| node.deliver_reply(NodeId(peer), VIEW, true));
        node.advance(node.get_rejoin_timeout());
        assert_eq!(node.find_lowest_signing_view(), None);
        assert_eq!(node.rejoin.has_detected_lost_state(), has_lost_state);
    }
}

/// A recovery has dropped the later epoch, so the ledger never reaches it.
#[test]
fn lost_state_from_a_statement_of_a_later_epoch_is_cleared_by_a_vote() {
    let mut node = TestNode::start(NODE_ID);
    node.surroundings.signed_epoch = Epoch(1);
    (1..6).for_each(|peer| node.deliver_reply(NodeId(peer), VIEW, false));
    assert!(node.rejoin.has_detected_lost_state());
    node.commit_own_record();
    node.advance(Duration::ZERO);
    assert_eq!(node.find_lowest_signing_view(), Some(VIEW.next().0));
    node.sign_vote(VIEW.next());
    node.advance(Duration::ZERO);
    assert!(!node.rejoin.has_detected_lost_state() && node.rejoin.may_report());
}
