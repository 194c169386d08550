use std::sync::Arc;
use std::time::Duration;

use nuvale_execution::fixtures::ChainBuilder;
use nuvale_flow::peer::Backlog;
use nuvale_types::fixtures::build_committee;
use nuvale_types::limits::PIPELINE_WINDOW;
use nuvale_types::{Block, Digest, Height, NodeId, View};

use super::{Availability, Demand, Source};
use crate::core::{Chain, PendingBlock};
use crate::environment::Environment;
use crate::fixtures::*;
use crate::{Message, Output};

const NODE_ID: NodeId = NodeId(0);
const PEER: NodeId = NodeId(2);
const TIMEOUT: Duration = Duration::from_millis(100);

fn start_node() -> (Availability, Environment) {
    (Availability::new(build_config(NODE_ID), View(1), START_TIME), build_environment(NODE_ID))
}

fn build_demand() -> Demand {
    Demand {
        view: View(2),
        has_view_started: false,
        leader_change_goals: Vec::new(),
        last_vote: None,
        commit_latency: Duration::ZERO,
        round_delay: Duration::ZERO,
        vote_latency: Duration::ZERO,
    }
}

fn scan_after(
    duration: Duration,
    availability: &mut Availability,
    chain: &Chain,
    environment: &mut Environment,
) {
    environment.take_outputs();
    environment.advance_time(duration);
    availability.scan_pool(TIMEOUT, false, chain, environment);
}

#[test]
fn a_source_over_its_limit_evicts_only_its_own_oldest_batches() {
    let (mut availability, mut environment) = start_node();
    let (honest, large) =
        (build_batch(PEER, 0, &sign_stream::<1>(0, 1)), sign_stream::<1>(1, 1_000_000));
    availability.handle_batch(PEER, &honest, &mut environment);
    let forged: Vec<_> = (0..40).map(|nonce| build_batch(PEER, nonce, &large)).collect();
    forged.iter().for_each(|batch| availability.handle_batch(NodeId(6), batch, &mut environment));

    let kept = availability.pool().iter_source(Source { sender: NodeId(6), origin: PEER });
    assert!(kept.map(|pooled| &pooled.batch).eq(&forged[24..]));
    assert!(availability.pool().find_uncommitted(&honest.digest()).is_some());
}

#[test]
fn a_waiting_batch_is_offered_and_counts_against_the_leader_until_its_effect_changes() {
    let ((mut availability, mut environment), [first, second]) = (start_node(), sign_stream(0, 1));
    let batch = build_batch(PEER, 0, &[first.clone(), second]);
    availability.handle_batch(PEER, &batch, &mut environment);

    scan_after(TIMEOUT / 2, &mut availability, &build_chain(&[]), &mut environment);
    assert_eq!(
        (environment.take_messages(), availability.find_oldest_offer_time()),
        (vec![], None)
    );
    for _ in 0..2 {
        scan_after(TIMEOUT, &mut availability, &build_chain(&[]), &mut environment);
        assert_eq!(environment.take_messages(), [Message::OfferBatches(vec![batch.digest()])]);
        assert_eq!(availability.find_oldest_offer_time(), Some(START_TIME + TIMEOUT * 3 / 2));
    }
    scan_after(TIMEOUT, &mut availability, &build_chain(&[first]), &mut environment);
    assert_eq!(availability.find_oldest_offer_time(), Some(environment.now()));
}

#[test]
fn the_leader_owes_an_offered_batch_only_once_a_quorum_holds_it() {
    let (mut availability, mut environment) = start_node();
    let batch = build_batch(PEER, 0, &sign_stream::<1>(0, 1));
    availability.handle_batch(PEER, &batch, &mut environment);
    scan_after(TIMEOUT, &mut availability, &build_chain(&[]), &mut environment);
    for voter_id in [2, 3, 4, 4, 5].map(NodeId) {
        assert_eq!(availability.find_oldest_confirmed_time(), None);
        environment.advance_time(TIMEOUT);
        availability.record_holder(voter_id, &[batch.digest()], environment.now());
    }
    assert_eq!(availability.find_oldest_confirmed_time(), Some(environment.now()));
}

#[test]
fn a_sample_is_offered_with_its_predecessors_and_follows_no_gap() {
    let (mut availability, mut environment) = start_node();
    let (chain, [first, second, _withheld, fourth]) = (build_chain(&[]), sign_stream(0, 1));
    let batches = [(0, first), (1, second), (2, fourth)];
    let batches = batches.map(|(nonce, submission)| build_batch(PEER, nonce, &[submission]));
    batches.iter().for_each(|batch| availability.handle_batch(PEER, batch, &mut environment));
    scan_after(TIMEOUT / 2, &mut availability, &chain, &mut environment);
    availability.start_sample(&chain, &mut environment);
    let digests = vec![batches[0].digest(), batches[1].digest()];
    assert_eq!(environment.take_messages(), [Message::OfferBatches(digests)]);
}

#[test]
fn only_the_newest_stale_rejoin_records_of_a_peer_stay_uncommitted() {
    let (mut availability, mut environment) = start_node();
    let batches = [NODE_ID, PEER].map(|origin| {
        let batches = Vec::from_iter((0..100).map(|nonce| build_rejoin_batch(origin, nonce)));
        batches.iter().for_each(|it| availability.handle_batch(origin, it, &mut environment));
        batches
    });
    for (delay, retired_count) in [(TIMEOUT, 0), (Duration::from_secs(4), 84)] {
        scan_after(delay, &mut availability, &build_chain(&[]), &mut environment);
        let iter_kept =
            |id| availability.pool().iter_source(Source::from_origin(id)).map(|it| &it.batch);
        assert!(iter_kept(NODE_ID).eq(&batches[0]));
        assert!(iter_kept(PEER).eq(&batches[1][retired_count..]));
        assert!(availability.pool().find_batch(&batches[1][0].digest()).is_some());
    }
}

#[test]
fn batches_with_entries_keep_no_stale_rejoin_record_uncommitted() {
    let ((mut availability, mut environment), submissions) = (start_node(), sign_stream::<1>(0, 1));
    let batches = Vec::from_iter((0..100).map(|nonce| match nonce % 10 {
        0 => build_batch(PEER, nonce, &submissions),
        _ => build_rejoin_batch(PEER, nonce),
    }));
    batches.iter().for_each(|it| availability.handle_batch(PEER, it, &mut environment));
    scan_after(Duration::from_secs(4), &mut availability, &build_chain(&[]), &mut environment);
    let kept = availability.pool().iter_source(Source::from_origin(PEER));
    let expected = batches[..83].iter().step_by(10).chain(&batches[83..]);
    assert!(kept.map(|it| &it.batch).eq(expected));
}

#[test]
fn a_leader_keeps_its_own_unproposable_batch_until_a_commit_makes_it_useless() {
    let ((mut availability, mut environment), submissions) = (start_node(), sign_stream::<1>(0, 1));
    for origin in [NODE_ID, PEER] {
        let batch = build_batch(origin, 0, &submissions);
        availability.handle_batch(origin, &batch, &mut environment);
        availability.discard_unproposable_batch(&batch.digest());
        let is_kept = availability.pool().find_uncommitted(&batch.digest()).is_some();
        assert_eq!(is_kept, origin == NODE_ID);
    }
    scan_after(TIMEOUT, &mut availability, &build_chain(&submissions), &mut environment);
    assert!(matches!(&environment.take_outputs()[..], [Output::DiscardBatch(_)]));
}

#[test]
fn a_useless_batch_is_discarded_and_only_an_own_one_is_reported() {
    let ((mut availability, mut environment), submissions) = (start_node(), sign_stream::<1>(0, 1));
    let own = build_batch(NODE_ID, 0, &submissions);
    availability.handle_batch(NODE_ID, &own, &mut environment);
    availability.handle_batch(PEER, &build_batch(PEER, 0, &submissions), &mut environment);

    scan_after(TIMEOUT, &mut availability, &build_chain(&submissions), &mut environment);
    assert!(
        matches!(&environment.take_outputs()[..], [Output::DiscardBatch(it)] if it.batch == own)
    );
    assert_eq!(
        (availability.pool().uncommitted_bytes(), availability.find_oldest_offer_time()),
        (0, None)
    );
}

#[test]
fn a_reconnected_peer_is_offered_the_own_batches_and_fetches_those_that_it_lacks() {
    let ((mut origin, mut environment), (mut peer, mut peer_environment)) =
        (start_node(), start_node());
    let batches = [0, 1].map(|index| build_batch(NODE_ID, 0, &sign_stream::<1>(index, 1)));
    batches.iter().for_each(|batch| origin.handle_batch(NODE_ID, batch, &mut environment));
    peer.handle_batch(PEER, &batches[0], &mut peer_environment);

    origin.handle_connection(PEER, &mut environment);
    let [Message::OfferBatches(digests)] = &environment.take_messages()[..] else {
        panic!("expected one offer")
    };
    peer.handle_offer(PEER, digests.clone());
    peer.request_missing_data(&build_demand(), &build_chain(&[]), &mut peer_environment);
    assert_eq!(
        peer_environment.take_messages(),
        [Message::FetchBatches(vec![batches[1].digest()])]
    );
}

#[test]
fn the_offer_of_a_batch_that_has_long_been_committed_is_ignored_once() {
    let ((mut availability, mut environment), large) = (start_node(), sign_stream::<1>(0, 1 << 19));
    let batches: Vec<_> = (0..60).map(|nonce| build_batch(PEER, nonce, &large)).collect();
    availability.pool.retire_batches(&batches);
    let digests = vec![batches[0].digest()];
    assert!(availability.pool().find_batch(&digests[0]).is_none());
    for expected in [vec![], vec![Message::FetchBatches(digests.clone())]] {
        availability.handle_offer(PEER, digests.clone());
        availability.request_missing_data(&build_demand(), &build_chain(&[]), &mut environment);
        assert_eq!(environment.take_messages(), expected);
    }
}

#[test]
fn one_proposed_batch_is_offered_at_a_time_and_no_certified_one() {
    for (is_certified, expected_count) in [(false, 1), (true, 0)] {
        let ((mut availability, mut environment), mut chain) = (start_node(), build_chain(&[]));
        let mut builder = ChainBuilder::new((**chain.state().committee()).clone());
        builder.state = chain.state().clone();
        availability.config.settings.vote_routing = crate::VoteRouting::Leader;
        let build_own = |id| build_batch(NodeId(id), 0, &sign_stream::<1>(id.into(), 1));
        let batches = [2, 3, 4].map(build_own);
        for batch in &batches {
            availability.handle_batch(batch.header().origin, batch, &mut environment);
        }
        let commit = builder.commit_batches(batches.into());
        let (id, block) =
            (commit.blocks[0].full_block.id, commit.blocks[0].full_block.block.clone());
        let (received_at, origins) = (START_TIME, Vec::new());
        chain.insert_pending(PendingBlock {
            id,
            block,
            source: PEER,
            received_at,
            logged: None,
            origins,
        });
        if is_certified {
            chain.set_highest_certificate(commit.certificate);
        }
        let count_offers = |duration| {
            scan_after(duration, &mut availability, &chain, &mut environment);
            environment.take_messages().len()
        };
        let counts = [TIMEOUT, TIMEOUT / 4, TIMEOUT / 4, TIMEOUT / 2].map(count_offers);
        assert_eq!(counts, [expected_count, 0, 0, expected_count]);
    }
}

/// The leader keeps an offer of another batch open, and names the victim's in a block that does not commit.
#[test]
fn another_offer_does_not_suppress_that_of_a_proposed_batch() {
    let ((mut availability, mut environment), mut chain) = (start_node(), build_chain(&[]));
    let mut builder = ChainBuilder::new((**chain.state().committee()).clone());
    builder.state = chain.state().clone();
    availability.config.settings.vote_routing = crate::VoteRouting::Leader;
    let [other, victim] =
        [2, 3].map(|id| build_batch(NodeId(id), 0, &sign_stream::<1>(id.into(), 1)));
    let full_block = builder.commit_batches(vec![victim.clone()]).blocks[0].full_block.clone();
    chain.insert_pending(PendingBlock {
        id: full_block.id,
        block: full_block.block.clone(),
        source: PEER,
        received_at: START_TIME,
        logged: None,
        origins: Vec::new(),
    });
    for batch in [other, victim] {
        availability.handle_batch(batch.header().origin, &batch, &mut environment);
        scan_after(TIMEOUT, &mut availability, &chain, &mut environment);
        assert_eq!(environment.take_messages(), [Message::OfferBatches(vec![batch.digest()])]);
    }
}

#[test]
fn a_block_beyond_the_pipeline_or_of_a_later_view_suppresses_no_offer() {
    for (view, lead, is_expected) in [(1, 0, true), (1, 1, false), (2, 0, false)] {
        let (mut chain, batch) = (build_chain(&[]), build_batch(PEER, 0, &sign_stream::<1>(0, 1)));
        let mut builder = ChainBuilder::new((**chain.state().committee()).clone());
        builder.state = chain.state().clone();
        let commit = builder.commit_batches(vec![batch.clone()]);
        let mut block = Block::clone(&commit.blocks[0].full_block.block);
        let height = chain.highest_certificate().unwrap().header.height.0 + PIPELINE_WINDOW + lead;
        (block.header.view, block.header.height) = (View(view), Height(height));
        chain.insert_pending(PendingBlock {
            id: block.header.compute_id(),
            block: Arc::new(block),
            source: PEER,
            received_at: START_TIME,
            logged: None,
            origins: Vec::new(),
        });
        assert_eq!(chain.find_proposal_height(&batch.digest()).is_some(), is_expected);
    }
}

/// Ten proposals arrive at once, and the batches of the first five follow 30 ms apart. The round delay
/// is 20 ms. Returns the time until the first request.
fn measure_first_fetch_ms(is_certified: bool) -> usize {
    let ((mut availability, mut environment), mut chain) = (start_node(), build_chain(&[]));
    let mut builder = ChainBuilder::new((**chain.state().committee()).clone());
    builder.state = chain.state().clone();
    let mut batches = Vec::new();
    for submission in sign_stream::<10>(0, 1) {
        let batch = build_batch(PEER, 0, &[submission]);
        let commit = builder.commit_batches(vec![batch.clone()]);
        let (id, block) =
            (commit.blocks[0].full_block.id, commit.blocks[0].full_block.block.clone());
        availability.record_proposal(id);
        chain.insert_pending(PendingBlock {
            id,
            block,
            source: PEER,
            received_at: START_TIME,
            logged: None,
            origins: Vec::new(),
        });
        if is_certified {
            chain.set_highest_certificate(commit.certificate);
        }
        batches.push(batch);
    }
    let demand = Demand {
        view: builder.state.certificate().unwrap().header.view,
        has_view_started: true,
        round_delay: Duration::from_millis(20),
        ..build_demand()
    };
    let is_fetched = |elapsed_ms: &usize| {
        if (30..=150).contains(elapsed_ms) && elapsed_ms.is_multiple_of(30) {
            availability.handle_batch(PEER, &batches[elapsed_ms / 30 - 1], &mut environment);
        }
        availability.request_missing_data(&demand, &chain, &mut environment);
        environment.advance_time(Duration::from_millis(1));
        environment.take_messages().iter().any(|sent| matches!(sent, Message::FetchBatches(_)))
    };
    (0..1000).find(is_fetched).expect("the withheld batches are fetched")
}

#[test]
fn batches_in_flight_are_not_fetched() {
    assert_eq!([false, true].map(measure_first_fetch_ms), [40, 150 + 40]);
}

#[test]
fn a_missing_block_is_requested_again_with_backoff() {
    let ((mut availability, mut environment), chain) = (start_node(), build_chain(&[]));
    let demand =
        Demand { leader_change_goals: vec![((Height(2), Digest::ZERO), PEER)], ..build_demand() };
    let is_requested = |_: &u32| {
        availability.request_missing_data(&demand, &chain, &mut environment);
        environment.advance_time(Duration::from_millis(1));
        !environment.take_messages().is_empty()
    };
    assert_eq!((0..300).filter(is_requested).collect::<Vec<_>>(), [0, 25, 75, 175, 275]);
}

#[test]
fn the_leader_is_offered_all_waiting_own_batches_together() {
    let (mut availability, mut environment) = start_node();
    let batches = [0, 1].map(|index| build_batch(NODE_ID, 0, &sign_stream::<1>(index, 1)));
    batches.iter().for_each(|batch| availability.handle_batch(NODE_ID, batch, &mut environment));
    scan_after(2 * TIMEOUT, &mut availability, &build_chain(&[]), &mut environment);
    let offer = Message::OfferBatches(batches.map(|batch| batch.digest()).into());
    assert!(environment.take_messages().contains(&offer));
}

#[test]
fn a_sender_that_names_many_origins_evicts_only_its_own_batches() {
    let mut availability = Availability::new(build_sized_config(NODE_ID, 31), View(1), START_TIME);
    let (mut environment, large) = (build_environment(NODE_ID), sign_stream::<1>(0, 1_000_000));
    for nonce in 0..220 {
        let (sender, origin) =
            if nonce < 12 { (PEER, PEER) } else { (NodeId(6), NodeId(nonce % 31)) };
        availability.handle_batch(
            sender,
            &build_batch(origin, nonce.into(), &large),
            &mut environment,
        );
    }
    assert!(availability.pool().uncommitted_bytes() < 210_000_000);
    assert_eq!(availability.pool().iter_source(Source::from_origin(PEER)).count(), 12);
}

#[test]
fn the_next_blocks_and_the_newest_outlast_a_flood_of_pending_blocks() {
    let mut chain = build_chain(&[]);
    let commit = ChainBuilder::new(build_committee(7, 1)).commit_batches(Vec::new());
    for height in 2..3000 {
        let mut block = Block::clone(&commit.blocks[0].full_block.block);
        block.header.height = Height(height);
        chain.insert_pending(PendingBlock {
            id: block.header.compute_id(),
            block: Arc::new(block),
            source: PEER,
            received_at: START_TIME + Duration::from_millis(height),
            origins: Vec::new(),
            logged: None,
        });
    }
    let are_kept = [2, 65, 66, 2999].map(|height| chain.has_block_of_height(Height(height)));
    assert_eq!(are_kept, [true, true, false, true]);
}

#[test]
fn an_offer_outlasts_a_lag_unless_its_batch_has_committed() {
    let submissions = sign_stream::<1>(0, 1);
    for (committed, expected) in [(&[][..], Some(START_TIME + TIMEOUT)), (&submissions, None)] {
        let ((mut availability, mut environment), chain) = (start_node(), build_chain(&[]));
        availability.handle_batch(PEER, &build_batch(PEER, 0, &submissions), &mut environment);
        scan_after(TIMEOUT, &mut availability, &chain, &mut environment);
        environment.advance_time(TIMEOUT);
        availability.scan_pool(TIMEOUT, true, &chain, &mut environment);
        assert_eq!(availability.find_oldest_offer_time(), None);
        scan_after(3 * TIMEOUT, &mut availability, &build_chain(committed), &mut environment);
        assert_eq!(availability.find_oldest_offer_time(), expected);
    }
}

#[test]
fn offers_of_a_useless_batch_exhaust_only_their_senders_budget() {
    let ((mut availability, mut environment), chain) = (start_node(), build_chain(&[]));
    let [submission] = sign_stream::<1>(0, 1);
    let useless = build_batch(PEER, 0, &vec![submission; 1000]);
    let useful = [1, 2].map(|stream_id| build_batch(PEER, 0, &sign_stream::<1>(stream_id, 1)));
    availability.pool.retire_batches(&[&useful[..], std::slice::from_ref(&useless)].concat());
    let mut is_reopened = |peer, digests: &[Digest], delay_ms| {
        environment.advance_time(Duration::from_millis(delay_ms));
        availability.reopen_batches(peer, digests, false, &chain, &mut environment);
        availability.pool().find_uncommitted(digests.last().unwrap()).is_some()
    };
    let flood = [vec![useless.digest(); 255], vec![useful[0].digest()]].concat();
    assert!(!is_reopened(PEER, &flood, 0));
    assert!(is_reopened(NodeId(3), &[useful[1].digest()], 0));
    assert!(is_reopened(PEER, &[useful[0].digest()], 20));
}

#[test]
fn a_discard_names_the_submissions_whose_keys_conflict() {
    let ((mut availability, mut environment), chain) = (start_node(), build_keyed_chain());
    let submissions = sign_keyed_chain(chain.state().committee(), 0, ["used", "a"]);
    availability.handle_batch(NODE_ID, &build_batch(NODE_ID, 0, &submissions), &mut environment);
    scan_after(TIMEOUT, &mut availability, &chain, &mut environment);
    let outputs = environment.take_outputs();
    assert!(matches!(&outputs[..], [Output::DiscardBatch(it)] if it.key_skip_indexes == [0]));
}

#[test]
fn a_batch_that_this_node_offers_does_not_count_as_a_flood_of_its_sender() {
    let ((mut availability, mut environment), chain) = (start_node(), build_chain(&[]));
    let batch = build_batch(PEER, 0, &sign_stream::<2>(0, 1_000_000));
    let backlog = Backlog { received_bytes: batch.encoded().len(), is_drained: false };
    availability.link_mut().record_backlog(PEER, backlog, environment.now());
    availability.handle_batch(PEER, &batch, &mut environment);
    scan_after(TIMEOUT, &mut availability, &chain, &mut environment);
    environment.advance_time(TIMEOUT);
    availability.link_mut().record_backlog(PEER, backlog, environment.now());
    availability.link_mut().record_backlog(
        PEER,
        Backlog { received_bytes: 1, ..backlog },
        environment.now(),
    );
    assert!(availability.link_mut().is_saturated(environment.now()));
}

#[test]
fn own_batches_of_an_earlier_view_are_offered_to_the_leader_after_its_first_commit() {
    let ((mut availability, mut environment), chain) = (start_node(), build_chain(&[]));
    let batch = build_batch(NODE_ID, 0, &sign_stream::<1>(0, 1));
    availability.handle_batch(NODE_ID, &batch, &mut environment);
    for (view, is_committed) in [(View(2), false), (View(1), true)] {
        environment.advance_time(TIMEOUT);
        availability.enter_view(view, environment.now());
        availability.scan_pool(40 * TIMEOUT, false, &chain, &mut environment);
        let is_offer =
            |it: &Message| matches!(it, Message::OfferBatches(it) if *it == [batch.digest()]);
        assert_eq!(environment.take_messages().iter().any(is_offer), is_committed);
    }
}
