//! V1: a leader cannot hide an omission by committing copies of an origin's submissions.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use nuvale_consensus::{Envelope, Message, NodeState};
use nuvale_execution::LogRecord;
use nuvale_simulator::{Fault, HostIndex, Packet, Scenario, Simulation, Violation};
use nuvale_types::fixtures::sign_statement;
use nuvale_types::{Batch, BatchHeader, Block, Digest, Header, Height, NodeId, Statement, View};

const NODE_COUNT: usize = 7;

/// A cluster whose leader receives no batch of `origin`, except as the test copies it.
struct Cluster {
    simulation: Simulation,
    leader: HostIndex,
    origin: HostIndex,
    omitted_batches: mpsc::Receiver<Arc<Batch>>,
}

impl Cluster {
    fn start() -> Result<Self, Violation> {
        let faults = vec![Fault::Behaviors];
        let mut simulation =
            Simulation::new(Scenario { faults, ..Scenario::new(NODE_COUNT as u16, 0) });
        simulation.wait_for_convergence()?;
        simulation.run_for(Duration::from_secs(3))?;
        let leader = usize::from(simulation.get_status(0).leader_id.0);
        let (origin, (sender, omitted_batches)) = ((leader + 3) % NODE_COUNT, mpsc::channel());
        simulation.corrupt_host(leader)?;
        simulation.set_packet_filter(move |_, recipient, packet| match packet {
            Packet::Batch(batch)
                if recipient == leader && batch.header().origin == NodeId(origin as u16) =>
            {
                sender.send(batch.clone()).is_err()
            }
            _ => true,
        });
        Ok(Self { simulation, leader, origin, omitted_batches })
    }

    fn propose_copy(&mut self, batch: &Batch) {
        let header = BatchHeader { origin: NodeId(self.leader as u16), ..batch.header().clone() };
        let copy = Packet::Batch(Arc::new(Batch::new(header, batch.submissions().to_vec())));
        self.simulation.deliver_packet(self.leader, self.leader, copy);
    }

    /// Sends the followers a block that names `digest` and whose parent does not exist.
    fn announce_orphan_block(&mut self, digest: Digest, view_distance: u64) {
        let find_header = |record: &LogRecord| match record {
            LogRecord::Block(full_block) => Some(full_block.block.header),
            _ => None,
        };
        let mut records = self.simulation.get_log_records(self.leader).iter().rev();
        let tip = records.find_map(find_header).expect("a rejoin record has committed");
        let header = Header {
            view: View(tip.view.0 + view_distance),
            height: Height(tip.height.0 + 40),
            batch_list_digest: Header::hash_batch_list(&[digest]),
            ..tip
        };
        let (committee, leader_id) = (self.simulation.get_committee(), NodeId(self.leader as u16));
        let signed = sign_statement(committee, leader_id, Statement::Proposal(header.compute_id()));
        let block = Arc::new(Block {
            header,
            batch_digests: vec![digest],
            proposal_signature: signed.signature,
            justification: None,
            skipped_submissions: Default::default(),
        });
        let message = Message::Proposal { block, origins: Vec::new() };
        let packet = Packet::Message(Envelope { epoch: header.epoch, message });
        for follower in (0..NODE_COUNT).filter(|host| *host != self.leader) {
            self.simulation.deliver_packet(self.leader, follower, packet.clone());
        }
    }
}

#[test]
fn a_useless_batch_that_a_pending_block_names_hides_no_later_batch() -> Result<(), Violation> {
    for view_distance in [0, 1000 * NODE_COUNT as u64] {
        let mut cluster = Cluster::start()?;
        cluster.simulation.submit_entries(0, cluster.origin, 1);
        cluster.simulation.run_for(Duration::from_millis(10))?;
        let batch = cluster.omitted_batches.try_recv().unwrap();
        cluster.announce_orphan_block(batch.digest(), view_distance);
        cluster.propose_copy(&batch);
        cluster.simulation.wait_for_convergence()?;

        // The origin's rejoin record is the batch that the leader omits.
        cluster.simulation.restart_host(cluster.origin);
        cluster.simulation.run_for(Duration::from_secs(10))?;
        assert_eq!(cluster.simulation.get_status(cluster.origin).state, NodeState::Active);
    }
    Ok(())
}

#[test]
fn a_leader_that_copies_one_submission_at_a_time_is_replaced() -> Result<(), Violation> {
    let Cluster { mut simulation, leader, origin, .. } = Cluster::start()?;
    simulation.set_packet_filter(|_, _, _| true);
    simulation.set_behaviors(leader, "repackage-batches");
    for client_index in 0..420 {
        simulation.submit_entries(client_index, client_index as usize % NODE_COUNT, 1);
    }
    simulation.run_for(Duration::from_secs(1))?;
    assert_eq!(simulation.get_status(origin).committed_size, 420);
    Ok(())
}

/// The leader gets no batch of another node and no timeout, and commits a block without an entry every 20 ms.
/// The quorum of timeouts needs each restarted node, whose rejoin record the leader omits.
#[test]
fn restarted_nodes_help_to_replace_a_leader_that_commits_only_empty_blocks() -> Result<(), Violation>
{
    for restart in [Simulation::restart_host, Simulation::restart_enclave] {
        for (stopped_offsets, restarted_offsets) in [(&[6][..], &[5][..]), (&[], &[5, 6])] {
            let Cluster { mut simulation, leader, origin, .. } = Cluster::start()?;
            let get_host = |offset: &usize| (leader + offset) % NODE_COUNT;
            stopped_offsets.iter().for_each(|offset| simulation.stop_host(get_host(offset)));
            simulation.set_packet_filter(move |_, recipient, packet| {
                recipient != leader
                    || !matches!(
                        packet.find_message(),
                        None | Some(Message::Timeouts(_) | Message::OfferBatches(_))
                    )
            });
            for step_index in 0..200 {
                match step_index {
                    5 => restarted_offsets
                        .iter()
                        .for_each(|it| restart(&mut simulation, get_host(it))),
                    50 => simulation.submit_entries(0, origin, 1),
                    _ => simulation.request_block(leader),
                }
                simulation.run_for(Duration::from_millis(20))?;
            }
            let committed_size = simulation.get_status(origin).committed_size;
            assert_eq!(committed_size, 1, "restarted_offsets are {restarted_offsets:?}");
        }
    }
    Ok(())
}
