//! Invalid votes, a long shared list and a stalled store neither delay nor lose a proof.

use super::*;

impl Node {
    /// Runs with a store that never responds, and returns the messages for `PEER_ID`, which answers each page.
    fn run_stalled(&mut self, second_count: usize) -> Vec<Message> {
        let mut messages = Vec::new();
        for _ in 0..second_count {
            for message in self.run_unanswered(1) {
                self.receive_message(PEER_ID, Message::HaveStatements(RELAY_CURSOR));
                messages.push(message);
            }
        }
        messages
    }

    fn run_unanswered(&mut self, second_count: usize) -> Vec<Message> {
        let mut messages = Vec::new();
        for _ in 0..second_count {
            self.now += Duration::from_secs(1);
            let committed_height = Height(self.ledger.0.len() as u64);
            self.witness.advance(self.now, &self.epochs, VIEW, committed_height, NodeId(0));
            while let Some(event) = self.witness.poll_event() {
                if let WitnessEvent::Send(Recipients::One(PEER_ID), message) = event {
                    messages.push(message);
                }
            }
        }
        messages
    }
}

fn list_statements(messages: &[Message]) -> Vec<Statement> {
    let records = messages.iter().flat_map(|message| match message {
        Message::Statements(page) => &page.records[..],
        _ => &[],
    });
    records.map(|shared| shared.record.signed.statement).collect()
}

#[test]
fn an_invalid_vote_between_two_votes_of_a_slot_delays_no_evidence() {
    let first = Node::new(5).get_committed_id(5);
    let (second, other) = (invent_block(1, 5), BlockId { digest: Digest([1; 32]), ..first });
    for invalid in [first, second, other] {
        let mut node = Node::new(5);
        for (block, is_valid) in [(invalid, false), (first, true), (invalid, false), (second, true)]
        {
            assert!(node.witness.poll_event().is_none());
            node.try_receive_vote(block, is_valid).unwrap();
        }
        assert!(node.has_immediate_evidence(), "the invalid vote is for {invalid:?}");
    }
}

#[test]
fn a_vote_that_is_not_checked_at_once_is_refused_and_stored() {
    let mut node = Node::new(5);
    node.receive_vote(node.get_committed_id(5));
    for _ in 0..MAX_CHECKED_VOTES {
        node.try_receive_vote(invent_block(1, 5), false).unwrap();
    }
    assert!(node.try_receive_vote(invent_block(1, 5), true).is_err());
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn reached_slots_overtake_the_padding_in_a_shared_list() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(1200));
    node.exhaust_quota();
    // They take three pages, and no header links any two.
    (1..=1200).for_each(|height| node.receive_vote(invent_block(1, height)));
    node.store_statements();
    let conflicting = BlockId { digest: Digest([1; 32]), ..invent_block(1, 1200) };
    peer.receive_vote(conflicting);
    node.share_with(&mut peer);
    assert_eq!(peer.store_statements(), CONFLICTING_VOTES);
}

/// The padding takes 20 pages, and `share_with` exchanges at most 8.
#[test]
fn known_issue_padding_in_reached_slots_delays_no_evidence() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(10_000));
    (1..=10_000).for_each(|height| node.receive_vote(invent_block(1, height)));
    node.store_statements();
    peer.receive_vote(BlockId { digest: Digest([1; 32]), ..invent_block(1, 10_000) });
    node.share_with(&mut peer);
    nuvale_test_support::expect_failure(peer.store_statements() == CONFLICTING_VOTES);
}

#[test]
fn a_repeated_page_with_priority_records_pauses_no_peer() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(100));
    node.exhaust_quota();
    node.witness.handle_connection(PEER_ID, true);
    node.witness.sharing.handle_cursor(PEER_ID, ShareCursor::START);
    for height in (1..).take(2 * MAX_QUEUED_PAGES) {
        node.receive_vote(invent_block(1, height));
        assert!(node.run_interval(Duration::from_secs(2)));
        node.sent.drain(..).for_each(|message| peer.receive_message(NodeId(0), message));
    }
    assert_eq!(peer.witness.count_queued_pages(NodeId(0)), 1);
}

#[test]
fn a_stalled_store_relays_each_valid_statement_once_and_again_for_a_new_peer() {
    let mut node = Node::new(0);
    let chain = build_chain(node.epochs.current(), None, 2000, 0);
    let expected = [
        invent_block(5, 1),
        invent_block(6, 1),
        chain[1999].header.compute_id(),
        invent_block(7, 1),
    ];
    node.witness.handle_connection(PEER_ID, true);
    // The first is in the request that stalls, and the second in a queued page.
    node.receive_vote(expected[0]);
    assert_eq!(node.run_stalled(1).len(), 0);
    node.receive_message(PEER_ID, build_page(&node, [expected[1]]));
    node.receive_vote(expected[3]);
    node.try_receive_vote(invent_block(8, 1), false).unwrap();
    for block in &chain {
        node.commit_block(block);
        node.receive_vote(block.header.compute_id());
    }
    for _ in 0..2 {
        let messages = node.run_stalled(10);
        let statements = list_statements(&messages);
        assert_eq!(statements.len(), expected.len(), "{statements:?}");
        assert!(expected.iter().all(|block| statements.contains(&Statement::Vote(*block))));
        // Another stalled node relays them back.
        messages.into_iter().for_each(|message| node.receive_message(LEADER_ID, message));
        assert_eq!(node.run_stalled(3).len(), 0);
        node.witness.handle_connection(PEER_ID, true);
    }
}

/// Release 0.8.0 passes a relayed page to its store, like any other.
#[test]
fn a_relayed_page_gives_evidence_and_moves_no_cursor_in_the_store() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(5));
    node.witness.handle_connection(PEER_ID, true);
    node.receive_vote(invent_block(1, 5));
    peer.receive_vote(peer.get_committed_id(5));
    let [Message::Statements(page)] = &node.run_stalled(2)[..] else { panic!("expected one page") };
    peer.witness.received_pages.insert(NodeId(0), [page.clone()].into());
    assert_eq!(peer.store_statements(), CONFLICTING_VOTES);
    assert!(peer.sent.iter().any(|it| matches!(it, Message::HaveStatements(ShareCursor::START))));
}

/// Release 0.8.0 answers only once its store has handled the page, and pauses the sender of eight pages.
#[test]
fn a_peer_gets_no_relayed_page_until_it_has_answered_the_previous_one() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(5));
    node.witness.handle_connection(PEER_ID, true);
    let blocks = Vec::from_iter((5..25).map(|view| invent_block(view, 1)));
    let mut messages = Vec::new();
    for block in &blocks {
        node.receive_vote(*block);
        messages.extend(node.run_unanswered(1));
    }
    assert_eq!(messages.len(), 1);
    peer.receive_message(NodeId(0), messages[0].clone());
    let Some(WitnessEvent::Send(_, answer)) = peer.witness.poll_event() else {
        panic!("expected an answer")
    };
    node.receive_message(PEER_ID, answer);
    messages.extend(node.run_unanswered(1));
    let statements = list_statements(&messages);
    assert_eq!((messages.len(), statements.len()), (2, blocks.len()));
    assert!(blocks.iter().all(|block| statements.contains(&Statement::Vote(*block))));
    let cursors = node.witness.sharing.list_ready_peers(node.now, NodeId(0));
    assert_eq!(cursors, [(PEER_ID, Some(ShareCursor::START))]);
}

#[test]
fn a_long_stall_keeps_one_committed_vote_per_view_for_a_new_peer() {
    let mut node = Node::new(0);
    let chain = build_chain(node.epochs.current(), None, 20, 0);
    for block in &chain {
        node.commit_block(block);
        node.receive_vote(block.header.compute_id());
        node.run_stalled(1);
    }
    node.witness.handle_connection(PEER_ID, true);
    let expected = Statement::Vote(chain[19].header.compute_id());
    assert_eq!(list_statements(&node.run_stalled(3)), [expected]);
}

impl Node {
    /// Returns what the next turn spools, and drops its other events.
    fn take_spooled_votes(&mut self) -> Vec<SpooledVote> {
        let committed_height = Height(self.ledger.0.len() as u64);
        self.witness.advance(self.now, &self.epochs, VIEW, committed_height, NodeId(0));
        let find_votes = |event| match event {
            WitnessEvent::SpoolVotes(votes) => votes,
            _ => Vec::new(),
        };
        std::iter::from_fn(|| self.witness.poll_event()).flat_map(find_votes).collect()
    }
}

#[test]
fn a_spooled_vote_survives_two_crashes_that_precede_the_store() {
    let mut node = Node::new(5);
    node.receive_vote(node.get_committed_id(5));
    node.receive_vote(invent_block(2, 6 + MAX_PIPELINE_LEAD));
    for _ in 0..2 {
        let votes = node.take_spooled_votes();
        assert_eq!(
            votes,
            [(Epoch(0), node.sign_statement(Statement::Vote(node.get_committed_id(5))))]
        );
        node.restart();
        node.witness.replay_votes(node.now, [votes.clone(), votes].concat(), &node.epochs);
    }
    node.receive_vote(invent_block(1, 5));
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn replayed_committed_votes_take_one_record() {
    let mut node = Node::new(3000);
    node.witness.highest_logged = (Epoch(0), Height(3000));
    let sign_vote = |height| node.sign_statement(Statement::Vote(node.get_committed_id(height)));
    let votes = Vec::from_iter((1..=3000).rev().map(|height| (Epoch(0), sign_vote(height))));
    node.witness.replay_votes(node.now, votes, &node.epochs);
    assert_eq!(node.store_statements(), []);
    assert_eq!(node.store.range(..vec![1]).count(), 1);
}
