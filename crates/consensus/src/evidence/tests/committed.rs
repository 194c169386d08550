//! Committed statements: their space, their exchange, and conflicts with them at any distance.

use super::*;

impl Node {
    fn list_distances(&self) -> Vec<u64> {
        self.evidence.iter().map(|evidence| evidence.get_distance()).collect()
    }

    /// Verifies the last evidence as a client does, from all its linking headers.
    fn verify_last_evidence(&self) {
        let evidence = Evidence::clone(self.evidence.last().unwrap());
        let mut verifier = evidence.start_verification(self.epochs.current()).unwrap();
        while let Some(heights) = verifier.find_missing_heights() {
            verifier.push_headers(&[self.ledger.0[heights.end().0 as usize - 1].header]).unwrap();
        }
        verifier.finish_verification().unwrap();
    }
}

#[test]
fn committed_votes_take_constant_space_per_view_on_both_sides_of_an_exchange() {
    // The peer commits each block late, so it gets votes for blocks that it has not committed.
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(0));
    node.witness.handle_connection(PEER_ID, true);
    let mut row_counts = Vec::new();
    for blocks in build_chain(node.epochs.current(), None, 3000, 0).chunks(100) {
        for block in blocks {
            node.commit_block(block);
            node.receive_vote(block.header.compute_id());
        }
        node.exchange_messages(&mut peer);
        blocks.iter().for_each(|block| peer.commit_block(block));
        node.exchange_messages(&mut peer);
        assert_eq!(peer.list_newest(), [Statement::Vote(blocks[99].header.compute_id())]);
        row_counts.push([node.store.len(), peer.store.len()]);
    }
    assert!(row_counts[1..].iter().all(|counts| *counts == row_counts[1]), "{row_counts:?}");
}

#[test]
fn committed_votes_go_to_one_peer_per_second_and_other_statements_to_all() {
    let mut node = Node::new(0);
    (1..100).for_each(|peer| node.witness.handle_connection(NodeId(peer), true));
    let chain = build_chain(node.epochs.current(), None, 2000, 0);
    let run_blocks = |node: &mut Node, blocks: &[Arc<Block>]| {
        let mut page_count = 0;
        for block in blocks {
            node.commit_block(block);
            node.receive_vote(block.header.compute_id());
            node.run_interval(Duration::from_millis(10));
            for (peer, message) in node.recipients.drain(..).zip(node.sent.drain(..)) {
                let (Recipients::One(peer), Message::Statements(page)) = (peer, message) else {
                    unreachable!()
                };
                node.witness.sharing.handle_cursor(peer, page.records.last().unwrap().cursor);
                page_count += 1;
            }
        }
        page_count
    };
    // The first record of a list is permanent.
    assert!(run_blocks(&mut node, &chain[..500]) >= 99);
    assert!((9..=11).contains(&run_blocks(&mut node, &chain[500..1500])));
    node.receive_vote(invent_block(7, 1));
    assert!((99..110).contains(&run_blocks(&mut node, &chain[1500..])));
}

#[test]
fn a_peer_gets_the_votes_of_a_new_list_that_is_as_long_as_the_lost_one() {
    let [mut node, mut peer] = [(); 2].map(|()| Node::new(5));
    for heights in [[1, 2], [3, 4]] {
        for height in heights {
            node.receive_vote(node.get_committed_id(height));
            node.store_statements();
        }
        node.share_with(&mut peer);
        assert_eq!(peer.list_newest(), [Statement::Vote(node.get_committed_id(heights[1]))]);
        node = Node::new(5);
    }
}

#[test]
fn the_highest_committed_vote_conflicts_with_every_lower_fork_in_either_order() {
    let committed = Node::new(3000).ledger.0;
    for fork_height in [0, 1, 75, 1100, 1871, 1872, 2900, 2901] {
        for fork_index in [0, 2, 5] {
            let mut node = Node { ledger: Ledger(committed.clone(), 0..0), ..Node::new(0) };
            let mut votes =
                [2896, 2897, 2900, 2898, 2899].map(|it| node.get_committed_id(it)).to_vec();
            votes.insert(
                fork_index,
                BlockId { digest: Digest([1; 32]), ..invent_block(1, fork_height) },
            );
            for vote in votes {
                node.receive_vote(vote);
                node.store_statements();
            }
            // No header shows that the last one is a fork.
            assert_eq!(node.evidence.len(), usize::from(fork_height <= 2900), "{fork_height}");
            if fork_height <= 2900 {
                node.verify_last_evidence();
            }
        }
    }
}

#[test]
fn a_distant_vote_on_a_branch_is_linked_by_its_own_headers_and_the_log() {
    let mut node = Node::new(2000);
    let branch = build_chain(node.epochs.current(), Some(&node.ledger.0[1989]), 3, 1);
    node.receive_vote(invent_block(1, 10));
    let signed = node.sign_statement(Statement::Vote(branch[2].header.compute_id()));
    let headers = branch.iter().map(|block| block.header).collect();
    let records = build_shared_records([StatementRecord { epoch: Epoch(0), signed, headers }]);
    let page = StatementPage {
        start: ShareCursor::START,
        records,
        sender_progress: node.witness.progress,
    };
    node.receive_message(PEER_ID, Message::Statements(page));
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
    assert_eq!((node.list_distances(), node.evidence[0].headers.len()), (vec![1983], 3));
    node.verify_last_evidence();
}

#[test]
fn a_peer_checks_a_distant_pair_against_its_own_log() {
    for is_fork in [false, true] {
        for unreadable_heights in [0..0, 1..2001, 11..12, 2000..2001] {
            let mut node = Node::new(2000);
            let lower = if is_fork { invent_block(1, 10) } else { node.get_committed_id(10) };
            let [first, second] = [lower, node.get_committed_id(2000)]
                .map(|it| node.sign_statement(Statement::Vote(it)));
            let (node_id, kind) = (SIGNER_ID, EvidenceKind::ConflictingVotes);
            let pair =
                Evidence { node_id, kind, epoch: Epoch(0), first, second, headers: Vec::new() };
            node.ledger.1 = unreadable_heights.clone();
            node.receive_message(PEER_ID, Message::Evidence(Box::new(pair)));
            assert_eq!(
                node.store_statements().len(),
                usize::from(is_fork && unreadable_heights.is_empty())
            );
            node.restart();
            node.ledger.1 = 0..0;
            node.now += Duration::from_secs(5);
            node.receive_signed_vote(PEER_ID, lower, INVALID_SIGNATURE);
            assert_eq!(
                node.store_statements().len(),
                usize::from(is_fork),
                "{unreadable_heights:?}"
            );
        }
    }
}

#[test]
fn a_short_proof_supersedes_a_distant_pair() {
    let mut node = Node::new(3000);
    let signed = node.sign_statement(Statement::Vote(node.get_committed_id(20)));
    let vote = NodeSignature { node_id: SIGNER_ID, signature: signed.signature };
    Arc::make_mut(&mut node.ledger.0[20]).justification = Some(Justification::Votes(vec![vote]));
    node.ledger.1 = 21..22;
    node.receive_vote(node.get_committed_id(3000));
    node.receive_vote(invent_block(1, 10));
    node.store_statements();
    node.ledger.1 = 0..0;
    node.now += Duration::from_secs(5);
    node.store_statements();
    assert_eq!(node.list_distances(), [2990, 10]);
    node.restart();
    node.store_statements();
    assert_eq!(node.list_distances(), [10]);
}

#[test]
fn a_replaced_vote_leaves_its_neighbors_compared() {
    let mut node = Node::new(30);
    node.receive_vote(node.get_committed_id(20));
    node.store_statements();
    // The store takes the vote at height 25 for an uncommitted one, and cannot link the fork.
    node.ledger.1 = 1..26;
    [invent_block(1, 10), node.get_committed_id(25)]
        .into_iter()
        .for_each(|it| node.receive_vote(it));
    assert_eq!(node.store_statements(), []);
    node.receive_vote(node.get_committed_id(30));
    assert_eq!(node.store_statements(), []);
    node.ledger.1 = 0..0;
    node.now += Duration::from_secs(5);
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn a_vote_beyond_the_quota_is_kept_during_an_archive_outage() {
    let mut node = Node::new(600);
    node.exhaust_quota();
    node.ledger.1 = 1..300;
    node.receive_vote(invent_block(1, 100));
    assert_eq!(node.store_statements(), []);
    node.ledger.1 = 0..0;
    node.restart();
    node.store_statements();
    node.receive_vote(node.get_committed_id(100));
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
}

#[test]
fn an_archive_outage_reserves_no_slot_outside_the_heights_of_a_view() {
    let mut node = Node::new(900);
    node.ledger.0[..100].iter_mut().for_each(|block| Arc::make_mut(block).header.view = View(0));
    node.exhaust_quota();
    [100, 101].into_iter().for_each(|height| node.receive_vote(node.get_committed_id(height)));
    node.store_statements();
    node.ledger.1 = 1..800;
    for (view, height, is_stored) in
        [(0, 356, true), (0, 357, false), (1, 100, false), (1, 102, true)]
    {
        let expected_count = node.witness.sharing.end.record_count + u64::from(is_stored);
        node.receive_vote(invent_block(view, height));
        node.store_statements();
        assert_eq!(node.witness.sharing.end.record_count, expected_count, "{view}, {height}");
    }
}

#[test]
fn own_statements_survive_a_restart_and_are_not_shared() {
    let mut node = Node::new(5);
    let statements = [
        Statement::Vote(invent_block(1, 9)),
        Statement::Report { view: View(2), last_vote: Some(invent_block(1, 9)) },
    ];
    for statement in statements.into_iter().chain([Statement::Vote(invent_block(1, 8))]) {
        node.witness.record_own_statement(Epoch(0), node.sign_statement(statement));
        node.store_statements();
    }
    node.restart();
    assert_eq!(node.list_newest(), statements);
    assert_eq!(node.witness.sharing.end, ShareCursor::START);
}

/// Beyond the fault bounds, or under the `enclave-only` rule, each node has committed one of the two votes.
#[test]
fn votes_that_are_committed_in_two_forked_logs_become_evidence() {
    for (peer_height, unreadable_heights) in [(2000, 0..0), (1990, 0..0), (20, 0..0), (20, 1..100)]
    {
        let [mut node, mut peer] = [2000, 10].map(Node::new);
        let branch = build_chain(peer.epochs.current(), Some(&peer.ledger.0[9]), 1990, 1);
        peer.ledger.0.extend(branch);
        for (host, height) in [(&mut node, 2000), (&mut peer, peer_height)] {
            host.receive_vote(host.get_committed_id(height));
            assert_eq!(host.store_statements(), []);
        }
        node.ledger.1 = unreadable_heights;
        peer.share_with(&mut node);
        node.ledger.1 = 0..0;
        node.now += Duration::from_secs(5);
        assert_eq!(node.store_statements(), CONFLICTING_VOTES, "{peer_height}");
        node.verify_last_evidence();
    }
}

#[test]
fn a_shared_vote_for_a_block_that_the_store_cannot_read_yet_takes_no_space() {
    let [mut node, mut peer] = [0, 5].map(Node::new);
    peer.ledger.0.iter().for_each(|block| node.commit_block(block));
    node.ledger.1 = 1..6;
    for (host, height) in [(&mut node, 5), (&mut peer, 4)] {
        host.receive_vote(host.get_committed_id(height));
        host.store_statements();
    }
    let shared_end = node.witness.sharing.end;
    peer.share_with(&mut node);
    assert_eq!(node.witness.sharing.end, shared_end);
}

#[test]
fn a_distant_pair_that_release_0_7_0_has_stored_becomes_evidence() {
    let mut node = Node::new(2000);
    (0..1500).for_each(|height| node.receive_vote(invent_block(9, 10_000 + height)));
    node.receive_vote(invent_block(1, 10));
    (0..1500).for_each(|height| node.receive_vote(invent_block(9, 20_000 + height)));
    node.store_statements();
    // That release had the tables up to 13, and kept a committed vote in table 0 alone.
    node.store.retain(|key, _| key[0] <= 13);
    let block = node.get_committed_id(2000);
    let (kind, signed) = (StatementKind::Vote, node.sign_statement(Statement::Vote(block)));
    let numbers = [0, SIGNER_ID.0.into(), kind as u64, VIEW.0, 2000].map(u64::to_be_bytes);
    let key = [&[0], numbers.as_flattened(), &block.digest.0].concat();
    node.store.insert(key, nuvale_types::encoding::encode(&(signed, true)));
    node.restart();
    assert_eq!(node.store_statements(), CONFLICTING_VOTES);
    node.verify_last_evidence();
}

/// Faulty voters can let only some nodes commit the last empty block of an idle ledger.
#[test]
fn the_exchange_ends_although_a_peer_never_commits_its_last_logged_block() {
    let [mut node, mut peer] = [5, 4].map(Node::new);
    let committee = peer.epochs.current().clone();
    peer.witness.observe_logged_block(peer.now, &node.ledger.0[4], &committee);
    node.receive_vote(node.get_committed_id(5));
    node.store_statements();
    node.share_with(&mut peer);
    node.exchange_messages(&mut peer);
    assert_eq!(peer.list_newest(), [Statement::Vote(node.get_committed_id(5))]);
    assert!(!node.run_interval(Duration::from_secs(2)));
}

/// The log has lost the end of epoch 0, and the store has not.
#[test]
fn an_own_statement_of_a_later_epoch_hides_none_of_the_current_one() {
    let mut node = Node::new(5);
    let signed = node.sign_statement(Statement::Vote(invent_block(1, 1)));
    node.witness.record_own_statement(Epoch(1), signed);
    node.store_statements();
    node.restart();
    assert_eq!(node.witness.get_signed_epoch(), Epoch(1));
    let vote = node.sign_statement(Statement::Vote(node.get_committed_id(5)));
    node.witness.record_verified(Epoch(0), vote);
    assert_eq!(node.list_newest(), [vote.statement]);
}

/// A recovery has dropped the statement's epoch and reuses its number. A wipe keeps the store.
#[test]
fn an_own_statement_with_a_replaced_key_is_not_compared_with_the_counter() {
    let mut node = Node::new(5);
    let signed = node.sign_statement(Statement::Vote(invent_block(1000, 1)));
    let signed = SignedStatement { signature: INVALID_SIGNATURE, ..signed };
    node.witness.record_own_statement(Epoch(0), signed);
    node.store_statements();
    node.restart();
    assert_eq!(node.list_newest(), []);
}

#[test]
fn own_statements_of_a_dropped_epoch_are_replaced_by_the_next_one() {
    for dropped_epoch in [Epoch(0), Epoch(1)] {
        let mut node = Node::new(5);
        let report = Statement::Report { view: View(1000), last_vote: None };
        for statement in [report, Statement::Vote(invent_block(1000, 1))] {
            let signed = node.sign_statement(statement);
            let signed = SignedStatement { signature: INVALID_SIGNATURE, ..signed };
            node.witness.record_own_statement(dropped_epoch, signed);
        }
        node.store_statements();
        node.restart();
        let vote = node.sign_statement(Statement::Vote(node.get_committed_id(5)));
        node.witness.record_own_statement(Epoch(0), vote);
        node.store_statements();
        node.restart();
        assert_eq!(node.list_newest(), [vote.statement], "{dropped_epoch}");
        assert_eq!(node.witness.get_signed_epoch(), Epoch(0));
    }
}

#[test]
fn shared_votes_below_the_stored_committed_one_take_no_space_and_leave_no_work() {
    let mut node = Node::new(1000);
    node.receive_vote(node.get_committed_id(1000));
    node.store_statements();
    let (row_count, shared_end) = (node.store.len(), node.witness.sharing.end);
    for is_committed in [true, false] {
        let mut records = build_shared_records((1..1000).map(|height| {
            let signed = node.sign_statement(Statement::Vote(node.get_committed_id(height)));
            StatementRecord { epoch: Epoch(0), signed, headers: Vec::new() }
        }));
        records.iter_mut().for_each(|shared| shared.is_committed = is_committed);
        let sender_progress = node.witness.progress;
        let page = StatementPage { start: ShareCursor::START, records, sender_progress };
        node.receive_message(PEER_ID, Message::Statements(page));
        assert!(node.run_interval(Duration::from_secs(2)));
        assert!(!node.run_interval(Duration::from_secs(2)));
        // The new row is the peer's cursor.
        assert_eq!((node.store.len(), node.witness.sharing.end), (row_count + 1, shared_end));
    }
}
