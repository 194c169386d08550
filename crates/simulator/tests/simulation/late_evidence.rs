//! P5: a conflict becomes evidence whatever separates its two statements.
//!
//! The signer is down from the start, so no certificate has its vote and it never reports itself.

use std::time::Duration;

use nuvale_consensus::{Envelope, Message, Report, VoteRouting};
use nuvale_simulator::{Change, Hang, HostIndex, Packet, Scenario, Simulation, Violation};
use nuvale_test_support::expect_failure;
use nuvale_types::fixtures::sign_statement;
use nuvale_types::{
    BlockId, Committee, Digest, EvidenceKind, Header, Height, NodeId, Signature, SignedStatement,
    Statement, View, VoteProof,
};

const SIGNER: HostIndex = 3;
const SIGNER_ID: NodeId = NodeId(SIGNER as u16);
const HONEST_HOSTS: [HostIndex; 3] = [0, 1, 2];
const PADDING_COUNT: u64 = 3000;

struct Cluster {
    simulation: Simulation,
    /// The committee of the epoch in which the signer signs.
    committee: Committee,
}

impl Cluster {
    fn start(vote_routing: VoteRouting) -> Result<Self, Violation> {
        let mut simulation = Simulation::new(Scenario { vote_routing, ..Scenario::new(4, 0) });
        simulation.corrupt_host(SIGNER)?;
        simulation.stop_host(SIGNER);
        simulation.run_for(Duration::from_secs(6))?;
        Ok(Self { committee: simulation.get_committee().clone(), simulation })
    }

    /// Returns the newest committed block.
    fn commit_blocks(&mut self, block_count: usize) -> Result<BlockId, Violation> {
        for _ in 0..block_count {
            self.simulation.submit_entries(0, 0, 1);
            self.simulation.run_for(Duration::from_millis(4))?;
        }
        self.simulation.wait_for_convergence()?;
        let certificate = &self.simulation.get_acknowledgements().last().unwrap().certificate;
        let committed = certificate.committed_block();
        Ok(BlockId {
            view: certificate.header.view,
            height: committed.height,
            digest: committed.digest,
        })
    }

    fn change_configuration(&mut self) -> Result<(), Violation> {
        self.simulation.submit_change(Change::AddStandby, 0);
        self.simulation.wait_for_convergence()
    }

    fn send_statement(&mut self, recipient: HostIndex, statement: Statement, is_valid: bool) {
        let mut signed = sign_statement(&self.committee, SIGNER_ID, statement);
        if !is_valid {
            signed.signature = Signature::ZERO;
        }
        let packet = Packet::from_statement(&self.committee, signed);
        self.simulation.deliver_packet(SIGNER, recipient, packet);
    }

    /// Sends every honest host valid proposals for distant views, each with 64 headers, at half the rate
    /// at which they are stored.
    fn exhaust_quota(&mut self) -> Result<(), Violation> {
        let template = self.simulation.get_acknowledgements()[0].certificate.header;
        let build_child = |parent: &Header| {
            Some(Header {
                height: parent.height.next(),
                parent: parent.compute_digest(),
                ..*parent
            })
        };
        let views = (1000..).map(View).filter(|view| self.committee.get_leader(*view) == SIGNER_ID);
        for view in views.take(2200) {
            let chain = std::iter::successors(Some(Header { view, ..template }), build_child);
            let headers: Vec<_> = chain.take(64).collect();
            let proposal = Statement::Proposal(headers[63].compute_id());
            let proposal = sign_statement(&self.committee, SIGNER_ID, proposal);
            let statement = Statement::Report { view, last_vote: None };
            let proof =
                VoteProof { headers, proposal_signature: proposal.signature, justification: None };
            let report = Report {
                signed: SignedStatement { statement, ..proposal },
                proof: Some(proof),
                lock: None,
            };
            let envelope =
                Envelope { epoch: template.epoch, message: Message::Report(report.into()) };
            for host_index in HONEST_HOSTS {
                self.simulation.deliver_packet(
                    SIGNER,
                    host_index,
                    Packet::Message(envelope.clone()),
                );
            }
            self.simulation.run_for(Duration::from_millis(3))?;
        }
        Ok(())
    }

    fn list_evidence(&self, host_index: HostIndex) -> Vec<(NodeId, EvidenceKind)> {
        let proofs = self.simulation.get_evidence(host_index).iter();
        proofs.map(|proof| (proof.node_id, proof.kind)).collect()
    }
}

fn build_invented_vote(block: BlockId, depth: u64) -> Statement {
    Statement::Vote(BlockId {
        height: Height(block.height.0 - depth),
        digest: Digest::ZERO,
        ..block
    })
}

type BuildConflict = fn(BlockId) -> ([Statement; 2], EvidenceKind);

/// Each builds two conflicting statements from a committed block.
const CONFLICTS: [BuildConflict; 6] = [
    |block| {
        ([Statement::Vote(block), build_invented_vote(block, 0)], EvidenceKind::ConflictingVotes)
    },
    |block| {
        ([build_invented_vote(block, 0), Statement::Vote(block)], EvidenceKind::ConflictingVotes)
    },
    |block| {
        ([Statement::Vote(block), build_invented_vote(block, 5)], EvidenceKind::ConflictingVotes)
    },
    |block| {
        ([build_invented_vote(block, 5), Statement::Vote(block)], EvidenceKind::ConflictingVotes)
    },
    |block| {
        let report = Statement::Report { view: block.view.next(), last_vote: None };
        ([Statement::Vote(block), report], EvidenceKind::HiddenVote)
    },
    |BlockId { view, height, digest }| {
        let build = |base_digest| Statement::ViewStart { view, base_height: height, base_digest };
        ([build(digest), build(Digest::ZERO)], EvidenceKind::ConflictingViewStarts)
    },
];

/// Sends the first statement to host 0, runs `separate`, and sends the second to one host. Alternates
/// between host 0 and another, and between the vote routings.
fn check_conflicts(
    conflicts: &[BuildConflict],
    separate: impl Fn(&mut Cluster, BlockId) -> Result<(), Violation>,
) {
    let run_case = |build_conflict: BuildConflict, vote_routing, recipient| {
        let mut cluster = Cluster::start(vote_routing)?;
        let block = cluster.commit_blocks(10)?;
        let ([first, second], kind) = build_conflict(block);
        cluster.send_statement(0, first, true);
        separate(&mut cluster, block)?;
        assert_eq!(cluster.list_evidence(0), []);
        cluster.send_statement(recipient, second, true);
        cluster.simulation.run_for(Duration::from_secs(4))?;
        for host_index in HONEST_HOSTS {
            assert_eq!(
                cluster.list_evidence(host_index),
                [(SIGNER_ID, kind)],
                "{first:?} to host 0, {second:?} to host {recipient}"
            );
        }
        cluster.simulation.run_liveness_phase()
    };
    for &build_conflict in conflicts {
        assert_eq!(run_case(build_conflict, VoteRouting::All, 0), Ok(()));
        assert_eq!(run_case(build_conflict, VoteRouting::Leader, 1), Ok(()));
    }
}

#[test]
fn invalid_votes_between_two_statements_hide_no_conflict() {
    check_conflicts(&CONFLICTS, |cluster, block| {
        for index in 0..PADDING_COUNT {
            let height = Height(block.height.0 + index % 1000 - 5);
            cluster.send_statement(0, Statement::Vote(BlockId { height, ..block }), false);
        }
        Ok(())
    });
}

#[test]
fn a_flood_that_fills_the_queue_between_two_statements_hides_no_conflict() {
    check_conflicts(&CONFLICTS, |cluster, block| {
        for _ in 0..2 {
            let flood = Packet::from_invalid_votes(&cluster.committee, block);
            cluster.simulation.deliver_packet(SIGNER, 0, flood);
        }
        Ok(())
    });
}

#[test]
fn an_exhausted_quota_hides_no_conflict_in_a_view_that_the_ledger_has_reached()
-> Result<(), Violation> {
    let mut cluster = Cluster::start(VoteRouting::Leader)?;
    let block = cluster.commit_blocks(10)?;
    cluster.exhaust_quota()?;
    let next_block = BlockId { height: Height(block.height.0 + 10), ..block };
    for ([first, second], _) in [CONFLICTS[0], CONFLICTS[5]].map(|build| build(next_block)) {
        cluster.send_statement(0, first, true);
        cluster.send_statement(1, second, true);
    }
    let has_evidence = |simulation: &Simulation| {
        HONEST_HOSTS.iter().all(|host_index| simulation.get_evidence(*host_index).len() == 2)
    };
    assert!(cluster.simulation.run_until(
        Duration::from_secs(1),
        Duration::from_secs(200),
        has_evidence
    )?);
    cluster.simulation.check_evidence()
}

#[test]
fn valid_votes_between_two_statements_hide_no_conflict() {
    check_conflicts(&CONFLICTS[..2], |cluster, block| {
        for index in 0..PADDING_COUNT {
            let view = View(1000 + index);
            cluster.send_statement(0, Statement::Vote(BlockId { view, ..block }), true);
        }
        Ok(())
    });
}

#[test]
fn conflicting_votes_of_a_slow_voter_become_evidence_2500_blocks_apart() {
    check_conflicts(&CONFLICTS[..1], |cluster, block| {
        while cluster.commit_blocks(50).map(|newest| {
            cluster.send_statement(0, Statement::Vote(newest), true);
            newest.height.0 < block.height.0 + 2500
        })? {}
        Ok(())
    });
}

#[test]
fn a_restart_of_all_nodes_hides_no_conflict() {
    check_conflicts(&CONFLICTS, |cluster, _| {
        cluster.simulation.run_for(Duration::from_millis(1500))?;
        HONEST_HOSTS.into_iter().for_each(|index| cluster.simulation.restart_host(index));
        cluster.commit_blocks(3).map(drop)
    });
}

#[test]
fn the_end_of_an_epoch_hides_no_conflict() {
    check_conflicts(&CONFLICTS, |cluster, _| {
        cluster.change_configuration()?;
        cluster.change_configuration()
    });
}

#[test]
fn a_node_that_was_cut_off_gets_the_statement_that_completes_its_conflict() -> Result<(), Violation>
{
    let mut cluster = Cluster::start(VoteRouting::Leader)?;
    let block = cluster.commit_blocks(3)?;
    cluster.simulation.set_packet_filter(|sender, recipient, _| sender != 0 && recipient != 0);
    cluster.send_statement(0, Statement::Vote(block), true);
    cluster.send_statement(1, build_invented_vote(block, 0), true);
    cluster.simulation.run_for(Duration::from_secs(3))?;
    // The node that received the second vote is gone, and only the one that it told is left.
    cluster.simulation.stop_host(1);
    cluster.simulation.restart_host(2);
    cluster.simulation.set_packet_filter(|_, _, _| true);
    cluster.simulation.run_for(Duration::from_secs(3))?;
    assert_eq!(cluster.list_evidence(2), [(SIGNER_ID, EvidenceKind::ConflictingVotes)]);
    Ok(())
}

#[test]
fn a_node_with_an_empty_disk_gets_the_evidence_of_later_epochs() -> Result<(), Violation> {
    let mut cluster = Cluster::start(VoteRouting::All)?;
    cluster.change_configuration()?;
    cluster.committee = cluster.simulation.get_committee().clone();
    let block = cluster.commit_blocks(3)?;
    cluster.send_statement(0, Statement::Vote(block), true);
    cluster.send_statement(0, build_invented_vote(block, 0), true);
    cluster.simulation.run_for(Duration::from_secs(1))?;

    // Each peer sends its evidence on the new connection, while the new node is still in epoch 0.
    let (standby, new_host) = (4, 5);
    cluster.simulation.stop_host(standby);
    cluster.simulation.set_packet_filter(|_, _, packet| {
        !matches!(packet.find_message(), Some(Message::FetchCommitted { .. }))
    });
    cluster.simulation.submit_change(Change::AddStandby, 0);
    cluster.simulation.run_for(Duration::from_secs(2))?;
    assert_eq!(cluster.list_evidence(new_host), []);
    cluster.simulation.set_packet_filter(|_, _, _| true);
    cluster.simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(cluster.list_evidence(new_host), [(SIGNER_ID, EvidenceKind::ConflictingVotes)]);
    Ok(())
}

#[test]
fn the_invariant_fails_if_nodes_share_no_statements() -> Result<(), Violation> {
    let mut cluster = Cluster::start(VoteRouting::Leader)?;
    let block = cluster.commit_blocks(3)?;
    cluster.simulation.set_packet_filter(|_, _, packet| {
        !matches!(packet.find_message(), Some(Message::Statements(_)))
    });
    cluster.send_statement(0, Statement::Vote(block), true);
    cluster.send_statement(1, build_invented_vote(block, 2), true);
    cluster.simulation.run_for(Duration::from_secs(3))?;
    assert!(matches!(cluster.simulation.check_evidence(), Err(Violation::MissingEvidence { .. })));
    cluster.simulation.run_liveness_phase()
}

#[test]
fn a_vote_against_a_logged_block_is_stored_at_once_with_the_signers_other_votes()
-> Result<(), Violation> {
    for (index, delay_ms) in [0, 50, 100, 150].into_iter().enumerate() {
        let mut cluster = Cluster::start(VoteRouting::All)?;
        let block = cluster.commit_blocks(10)?;
        cluster.simulation.run_for(Duration::from_millis(2000 + delay_ms))?;
        // Each pair follows another request to the store at a different distance.
        cluster.send_statement(
            0,
            Statement::Report { view: View(9), last_vote: Some(block) },
            true,
        );
        cluster.simulation.run_for(Duration::from_millis(delay_ms))?;
        for statement in CONFLICTS[2 + index % 2](block).0 {
            cluster.send_statement(0, statement, true);
        }
        cluster.simulation.run_for(Duration::from_millis(20))?;
        cluster.simulation.restart_host(0);
        cluster.simulation.run_for(Duration::from_secs(3))?;
        assert_eq!(cluster.list_evidence(1), [(SIGNER_ID, EvidenceKind::ConflictingVotes)]);
    }
    Ok(())
}

/// Whether evidence forms although the first vote's only recipient loses power `delay_ms` after its arrival.
fn has_evidence_after_crash(
    build_conflict: BuildConflict,
    delay_ms: u64,
) -> Result<bool, Violation> {
    let mut cluster = Cluster::start(VoteRouting::All)?;
    let ([first, second], kind) = build_conflict(cluster.commit_blocks(10)?);
    cluster.simulation.run_for(Duration::from_secs(2))?;
    cluster.send_statement(0, first, true);
    cluster.simulation.run_for(Duration::from_millis(delay_ms))?;
    cluster.simulation.restart_host(0);
    cluster.send_statement(1, second, true);
    cluster.simulation.run_for(Duration::from_secs(5))?;
    Ok(cluster.list_evidence(1) == [(SIGNER_ID, kind)])
}

#[test]
fn a_first_vote_survives_a_crash_of_its_only_recipient() -> Result<(), Violation> {
    for (index, build_conflict) in CONFLICTS.into_iter().take(4).enumerate() {
        for delay_ms in [30, 500] {
            assert!(has_evidence_after_crash(build_conflict, delay_ms)?, "{index}, {delay_ms}");
        }
    }
    Ok(())
}

#[test]
fn assumption_a_first_vote_survives_a_crash_that_precedes_its_write() -> Result<(), Violation> {
    expect_failure(has_evidence_after_crash(CONFLICTS[0], 1)?);
    Ok(())
}

#[test]
fn a_first_vote_outlives_the_store_of_its_only_recipient() -> Result<(), Violation> {
    let mut cluster = Cluster::start(VoteRouting::All)?;
    let block = cluster.commit_blocks(10)?;
    cluster.send_statement(0, Statement::Vote(block), true);
    cluster.simulation.run_for(Duration::from_secs(10))?;
    cluster.simulation.stop_host(0);
    cluster.send_statement(1, build_invented_vote(block, 0), true);
    cluster.simulation.run_for(Duration::from_secs(5))?;
    assert_eq!(cluster.list_evidence(1), [(SIGNER_ID, EvidenceKind::ConflictingVotes)]);
    Ok(())
}

#[test]
fn the_invariant_fails_if_a_committed_vote_stays_with_its_only_recipient() -> Result<(), Violation>
{
    let mut cluster = Cluster::start(VoteRouting::Leader)?;
    let block = cluster.commit_blocks(3)?;
    cluster.simulation.set_packet_filter(|_, _, packet| {
        !matches!(packet.find_message(), Some(Message::Statements(_)))
    });
    cluster.send_statement(0, Statement::Vote(block), true);
    cluster.simulation.run_for(Duration::from_secs(3))?;
    assert!(matches!(cluster.simulation.check_evidence(), Err(Violation::MissingVote { .. })));
    cluster.simulation.run_liveness_phase()
}

/// The signer casts no vote in between, and its two votes go to different hosts.
#[test]
fn votes_that_are_2500_heights_apart_become_evidence_at_every_host() -> Result<(), Violation> {
    for is_fork_first in [false, true] {
        let mut cluster = Cluster::start(VoteRouting::Leader)?;
        let lower = cluster.commit_blocks(10)?;
        let mut higher = lower;
        while higher.height.0 < lower.height.0 + 2500 {
            higher = cluster.commit_blocks(100)?;
        }
        let mut votes = [Statement::Vote(higher), build_invented_vote(lower, 0)];
        votes.rotate_left(usize::from(is_fork_first));
        for (recipient, vote) in votes.into_iter().enumerate() {
            assert_eq!(cluster.list_evidence(recipient), []);
            cluster.send_statement(recipient, vote, true);
            cluster.simulation.run_for(Duration::from_secs(4))?;
        }
        for host_index in HONEST_HOSTS {
            let [evidence] = cluster.simulation.get_evidence(host_index) else {
                panic!("{host_index}")
            };
            assert_eq!(evidence.get_distance(), higher.height.0 - lower.height.0);
        }
        cluster.simulation.run_liveness_phase()?;
    }
    Ok(())
}

#[test]
fn an_exhausted_quota_delays_no_evidence() -> Result<(), Violation> {
    let mut cluster = Cluster::start(VoteRouting::Leader)?;
    let block = cluster.commit_blocks(10)?;
    cluster.exhaust_quota()?;
    cluster.send_statement(0, Statement::Vote(block), true);
    cluster.send_statement(1, build_invented_vote(block, 0), true);
    cluster.simulation.run_for(Duration::from_secs(4))?;
    assert_eq!(cluster.list_evidence(0), [(SIGNER_ID, EvidenceKind::ConflictingVotes)]);
    Ok(())
}

#[test]
fn a_first_statement_survives_a_restart_on_a_full_disk() -> Result<(), Violation> {
    for (restart_delay_s, build_conflict) in
        [14, 9, 3, 9, 3, 9, 3].into_iter().zip([CONFLICTS[0]].into_iter().chain(CONFLICTS))
    {
        let mut cluster = Cluster::start(VoteRouting::All)?;
        let ([first, second], kind) = build_conflict(cluster.commit_blocks(10)?);
        cluster.simulation.run_for(Duration::from_secs(2))?;
        cluster.simulation.start_hang(0, Hang::FullDisk, Duration::from_secs(10));
        cluster.send_statement(0, first, true);
        cluster.simulation.run_for(Duration::from_secs(restart_delay_s))?;
        cluster.simulation.restart_host(0);
        cluster.send_statement(1, second, true);
        cluster.simulation.run_for(Duration::from_secs(10))?;
        assert_eq!(cluster.list_evidence(1), [(SIGNER_ID, kind)], "{first:?}, {second:?}");
    }
    Ok(())
}
