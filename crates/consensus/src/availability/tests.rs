use std::time::Duration;

use nuvale_types::{Digest, Height, NodeId, View};

use super::{Availability, Demand, Source};
use crate::core::Chain;
use crate::environment::Environment;
use crate::fixtures::*;
use crate::{Message, Output};

const NODE_ID: NodeId = NodeId(0);
const PEER: NodeId = NodeId(2);
const TIMEOUT: Duration = Duration::from_millis(100);

fn start_node() -> (Availability, Environment) {
    (Availability::new(build_config(NODE_ID), View(1), START_TIME), build_environment(NODE_ID))
}

fn scan_after(
    duration: Duration,
    availability: &mut Availability,
    chain: &Chain,
    environment: &mut Environment,
) {
    environment.take_outputs();
    environment.advance_time(duration);
    availability.scan_pool(TIMEOUT, chain, environment);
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
fn a_useless_batch_is_discarded_and_only_an_own_one_is_reported() {
    let ((mut availability, mut environment), submissions) = (start_node(), sign_stream::<1>(0, 1));
    let own = build_batch(NODE_ID, 0, &submissions);
    availability.handle_batch(NODE_ID, &own, &mut environment);
    availability.handle_batch(PEER, &build_batch(PEER, 0, &submissions), &mut environment);

    scan_after(TIMEOUT, &mut availability, &build_chain(&submissions), &mut environment);
    assert!(
        matches!(&environment.take_outputs()[..], [Output::DiscardBatch(batch)] if *batch == own)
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
    peer.handle_offer(PEER, digests.clone(), &build_chain(&[]), &mut peer_environment.outbox);
    assert_eq!(
        peer_environment.take_messages(),
        [Message::FetchBatches(vec![batches[1].digest()])]
    );
}

#[test]
fn a_missing_block_is_requested_again_with_backoff() {
    let ((mut availability, mut environment), chain) = (start_node(), build_chain(&[]));
    let demand = Demand {
        view: View(2),
        has_view_started: false,
        leader_change_goals: vec![((Height(2), Digest::ZERO), PEER)],
        last_vote: None,
        recovered_height: None,
        is_log_full: false,
        is_cut_off_from_leader: false,
        commit_latency: Duration::ZERO,
    };
    let is_requested = |_: &u32| {
        availability.request_missing_data(&demand, &chain, &mut environment);
        environment.advance_time(Duration::from_millis(1));
        !environment.take_messages().is_empty()
    };
    assert_eq!((0..300).filter(is_requested).collect::<Vec<_>>(), [0, 25, 75, 175, 275]);
}
