//! S1: a node keeps and fetches no block of a view that no quorum has entered.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use nuvale_consensus::{Envelope, Message};
use nuvale_simulator::{Packet, Scenario, Simulation, Violation};
use nuvale_types::fixtures::sign_statement;
use nuvale_types::{
    Block, Digest, Header, Justification, NodeId, NodeSignature, Signature, Statement, View,
};

use crate::block_times::find_last_header;

#[test]
fn a_proposal_of_a_later_view_without_a_valid_justification_causes_no_work() -> Result<(), Violation>
{
    let mut simulation = Simulation::new(Scenario::new(7, 0));
    simulation.run_for(Duration::from_secs(3))?;
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let (faulty, host) = ((leader + 2) % 7, (leader + 3) % 7);
    simulation.corrupt_host(faulty)?;
    let (record_fetch, fetches) = mpsc::channel();
    simulation.set_packet_filter(move |_, _, packet| match packet.find_message() {
        Some(Message::FetchBlocks { .. } | Message::FetchBatches(_)) => {
            record_fetch.send(()).is_ok()
        }
        _ => true,
    });
    let tip = find_last_header(&simulation, host).expect("the view has a block");
    let forge = |id| NodeSignature { node_id: NodeId(id), signature: Signature::ZERO };
    let forged = Vec::from_iter((0..5).map(forge));
    let justifications =
        [None, Some(Justification::ViewStarts(forged.clone())), Some(Justification::Votes(forged))];
    for (rotation_count, justification) in (0..).zip(justifications) {
        let batch_digests = vec![Digest::ZERO];
        let header = Header {
            view: View(tip.view.0 + 2 + 7 * rotation_count),
            height: tip.height.next(),
            parent: tip.compute_digest(),
            prepared: tip.compute_ref(),
            batch_list_digest: Header::hash_batch_list(&batch_digests),
            ..tip
        };
        let (proposal, node_id) = (header.compute_id(), NodeId(faulty as u16));
        let proposal_signature =
            sign_statement(simulation.get_committee(), node_id, Statement::Proposal(proposal))
                .signature;
        let block = Arc::new(Block {
            header,
            batch_digests,
            proposal_signature,
            justification,
            skipped_submissions: Default::default(),
        });
        for message in [
            Message::Proposal { block, origins: Vec::new() },
            Message::Heartbeat { proposal, needs_votes: true, certificate: None },
        ] {
            let envelope = Envelope { epoch: tip.epoch, message };
            simulation.deliver_packet(faulty, host, Packet::Message(envelope));
        }
        simulation.run_for(Duration::from_millis(200))?;
        let status = simulation.get_status(host);
        assert_eq!((status.view, status.has_pending_blocks), (tip.view, false));
        assert_eq!(fetches.try_iter().count(), 0);
    }
    Ok(())
}

#[test]
fn a_node_that_misses_a_leader_change_enters_the_view_on_its_first_proposal()
-> Result<(), Violation> {
    let mut simulation = Simulation::new(Scenario::new(7, 0));
    simulation.run_for(Duration::from_secs(3))?;
    let status = simulation.get_status(0);
    let leader = usize::from(status.leader_id.0);
    let host = (leader + 3) % 7;
    simulation.set_packet_filter(move |_, recipient, packet| {
        recipient != host || matches!(packet.find_message(), Some(Message::Proposal { .. }))
    });
    simulation.stop_host(leader);
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_status(host).view, status.view.next());
    assert_eq!(find_last_header(&simulation, host).map(|it| it.view), Some(status.view.next()));
    Ok(())
}
