//! Two broken enclaves try to undo a commit that only one client has seen.
//!
//! The leader and an accomplice run as twins. The originals commit a block on branch X and
//! acknowledge it. The twins build a longer branch Y with the next leader, and report Y to it.

use std::collections::BTreeSet;
use std::time::Duration;

use nuvale_consensus::Message;
use nuvale_simulator::{Defect, HostIndex, Scenario, Simulation, Violation};
use nuvale_types::{CommitPath, FormatVersion};

const NODE_COUNT: usize = 7;
const MIN_ENTRIES_IN_FLIGHT: u64 = 7500;
/// Long enough for a block to commit on either path.
const BLOCK_TIME: Duration = Duration::from_millis(7);

#[derive(Clone)]
struct Roles {
    leader: HostIndex,
    accomplice: HostIndex,
    leader_twin: HostIndex,
    accomplice_twin: HostIndex,
    /// The next leader is first. The last ones are on branch X.
    honest: Vec<HostIndex>,
    branch_x: BTreeSet<HostIndex>,
}

fn fork_twins(simulation: &mut Simulation, honest_count_on_x: usize) -> Result<Roles, Violation> {
    let leader = usize::from(simulation.get_status(0).leader_id.0);
    let mut honest: Vec<_> = (1..NODE_COUNT).map(|offset| (leader + offset) % NODE_COUNT).collect();
    let accomplice = honest.pop().expect("there are other nodes");
    let honest_on_x = honest.iter().rev().take(honest_count_on_x).copied();
    Ok(Roles {
        leader,
        accomplice,
        leader_twin: simulation.fork_twin(leader)?,
        accomplice_twin: simulation.fork_twin(accomplice)?,
        branch_x: honest_on_x.chain([leader, accomplice]).collect(),
        honest,
    })
}

/// Separates the branches. On X, the votes of round `round_count` reach only the accomplice, and
/// later ones are lost. The accomplice shows nothing but its own echoes and votes.
fn separate_branches(simulation: &mut Simulation, roles: Roles, round_count: u64) {
    let mut deciding_height = None;
    simulation.set_packet_filter(move |sender, recipient, packet| {
        let is_on_x = roles.branch_x.contains(&sender);
        is_on_x == roles.branch_x.contains(&recipient)
            && match packet.find_message().filter(|_| is_on_x) {
                Some(Message::Votes(votes)) if sender != roles.accomplice => {
                    let height = votes[0].block.height.0;
                    let deciding_height = *deciding_height.get_or_insert(height + round_count - 1);
                    height < deciding_height
                        || (height, recipient) == (deciding_height, roles.accomplice)
                }
                Some(Message::Echoes(_) | Message::Votes(_)) | None => true,
                Some(_) => sender != roles.accomplice,
            }
    });
}

/// Joins the honest nodes. The new leader gets every report for Y, and as few for X as it needs: one
/// more is lost once, and the others always.
fn start_leader_change(simulation: &mut Simulation, roles: Roles) {
    let mut has_lost_report = false;
    simulation.set_packet_filter(move |sender, _, packet| match packet.find_message() {
        Some(Message::Report(_)) if sender == roles.honest[3] => {
            std::mem::replace(&mut has_lost_report, true)
        }
        Some(Message::Report(_)) => {
            ![roles.leader, roles.accomplice, roles.honest[4]].contains(&sender)
        }
        _ => roles.honest.contains(&sender) || sender == roles.accomplice_twin,
    });
}

fn run_attack(
    (format_version, path): (FormatVersion, CommitPath),
    honest_count_on_x: usize,
    defect: Option<Defect>,
) -> Result<(), Violation> {
    let mut simulation =
        Simulation::new(Scenario { defect, format_version, ..Scenario::new(NODE_COUNT as u16, 0) });
    simulation.run_for(Duration::from_secs(4))?;
    simulation.submit_entries(0, 0, 10);
    simulation.wait_for_convergence()?;
    let before = simulation.get_status(0);

    let roles = fork_twins(&mut simulation, honest_count_on_x)?;

    let round_count = if path == CommitPath::OneRound { 1 } else { 2 };
    separate_branches(&mut simulation, roles.clone(), round_count);
    simulation.submit_entries(1, roles.accomplice, 5);
    for entry_count in [4000, 4000, 1, 1, 1] {
        simulation.submit_entries(2, roles.leader_twin, entry_count);
        simulation.run_for(BLOCK_TIME)?;
    }
    for _ in 0..2 {
        simulation.submit_entries(3, roles.leader, 4000);
        simulation.run_for(BLOCK_TIME)?;
    }
    let [_, receipt] = simulation.get_acknowledgements() else {
        panic!("expected one receipt besides the first")
    };
    assert_eq!(receipt.certificate.path(), path);
    assert_eq!(receipt.first_position.0, before.committed_size);

    start_leader_change(&mut simulation, roles.clone());
    let has_view_changed =
        |simulation: &Simulation| simulation.get_status(roles.honest[0]).view > before.view;
    assert!(simulation.run_until(
        Duration::from_micros(50),
        Duration::from_secs(1),
        has_view_changed
    )?);
    for &host_index in &roles.honest {
        let status = simulation.get_status(host_index);
        assert_eq!(
            status.committed_size, before.committed_size,
            "only the client knows the commit"
        );
        assert!(status.uncommitted_entry_count >= MIN_ENTRIES_IN_FLIGHT, "{status:?}");
    }

    // The checker compares every commit with the receipt, and counts each entry.
    simulation.wait_for_convergence()?;
    assert_eq!(simulation.get_status(roles.honest[0]).view, before.view.next());
    simulation.run_liveness_phase()?;
    for &host_index in &roles.honest {
        let evidence = simulation.get_evidence(host_index).iter();
        let named: BTreeSet<_> = evidence.map(|evidence| usize::from(evidence.node_id.0)).collect();
        assert_eq!(named, [roles.leader, roles.accomplice].into());
    }
    Ok(())
}

#[test]
fn a_one_round_commit_survives() {
    assert_eq!(run_attack((FormatVersion::V1, CommitPath::OneRound), 4, None), Ok(()));
}

#[test]
fn a_two_round_commit_survives() {
    assert_eq!(run_attack((FormatVersion::V1, CommitPath::TwoRounds), 3, None), Ok(()));
}

/// Both twins echo their own branch. X has only five echoes and five votes.
#[test]
fn a_commit_of_a_quorum_survives_with_an_echo_round() {
    for honest_count_on_x in [3, 4] {
        let result = run_attack((FormatVersion::V2, CommitPath::OneRound), honest_count_on_x, None);
        assert_eq!(result, Ok(()), "honest_count_on_x is {honest_count_on_x}");
    }
}

#[test]
fn a_commit_of_a_quorum_is_undone_without_an_echo_round() {
    let result =
        run_attack((FormatVersion::V2, CommitPath::OneRound), 3, Some(Defect::FastQuorum(5)));
    assert!(matches!(result, Err(Violation::ConflictingCertificates { .. })), "{result:?}");
}
