//! C6 with an echo round: one survivor may hold the only copy of a committed block, and its lock shows that.

use nuvale_execution::fixtures::Tampering;
use nuvale_recovery::{Named, Refusal, SurvivorReport, UnprovedTail};
use nuvale_types::fixtures::{collect_signatures, derive_host_key};
use nuvale_types::{EpochChain, Header, Lock, LockKind, Statement, View};

use super::*;
use crate::counting::{export_log, plan_with_epochs};

pub fn build_lock(branch: &Branch, header: &Header) -> Arc<Lock> {
    let (block, committee) = (header.compute_id(), branch.state.committee());
    let signatures =
        collect_signatures(committee, Statement::Proposal(block), committee.quorums().quorum);
    Arc::new(Lock { block, kind: LockKind::Echoes, signatures })
}

fn plan_tip(reports: &[Named<SurvivorReport>]) -> Result<BlockRef, Refusal> {
    let epochs = EpochChain::from_committee(build_committee(7, 1));
    plan_with_epochs(reports, &[], epochs, false).map(|plan| plan.recovery.header.prepared)
}

/// Node 0 has voted for the returned branch. Three others have logged a longer one, and not voted for it.
fn export_fork() -> (Vec<Named<SurvivorReport>>, Branch) {
    let (common, committed) = (build_branch(&["a"]), build_branch(&["a", "committed"]));
    let other = build_branch(&["a", "x"]).add_pipelined_entry("y");
    let others = (2..5).map(|node_id| export_log(node_id, &other, Some(&common)));
    ([export_log(0, &committed, Some(&committed))].into_iter().chain(others).collect(), committed)
}

#[test]
fn one_lock_outweighs_the_other_logs_also_in_a_saved_report() {
    let (mut reports, committed) = export_fork();
    let bytes = reports[0].value.sign_and_encode(&derive_host_key(NodeId(0)));
    reports[0].value = SurvivorReport::decode(bytes, &build_committee(7, 1)).unwrap();
    assert_eq!(plan_tip(&reports).unwrap(), committed.get_tip());
}

#[test]
fn a_fork_without_a_valid_lock_is_refused() {
    let (mut reports, committed) = export_fork();
    let mut short = Lock::clone(reports[0].value.lock.as_ref().unwrap());
    short.signatures.pop();
    // A backup has no counter, and an earlier copy of a counter has an earlier lock.
    let earlier = reports[1].value.lock.clone();
    for (voted, lock) in
        [(None, None), (Some(&committed), earlier), (Some(&committed), Some(short.into()))]
    {
        reports[0] = export_log(0, &committed, voted);
        reports[0].value.lock = lock;
        let result = plan_tip(&reports);
        assert!(matches!(result, Err(Refusal::UnprovedTail(UnprovedTail::Fork(_)))), "{result:?}");
    }
}

/// Node 1 led the view. Nodes 2 and 3 have voted for the acknowledged block.
#[test]
fn a_report_that_omits_a_parent_cannot_displace_a_locked_block() {
    let (common, acknowledged) = (build_branch(&["a"]), build_branch(&["a", "acknowledged"]));
    let conflicting = build_branch(&["a", "x"]).add_pipelined_entry("y");
    let mut reports = vec![
        export_log(0, &conflicting, Some(&common)),
        export_log(1, &conflicting, Some(&common)),
        export_log(2, &acknowledged, Some(&acknowledged)),
        export_log(3, &acknowledged, Some(&acknowledged)),
    ];
    reports[1].value.recovered = Tampering::OmitAncestors.apply(conflicting.replay_log());
    assert_eq!(plan_tip(&reports).unwrap(), acknowledged.get_tip());
    reports.remove(1);
    assert_eq!(plan_tip(&reports).unwrap(), acknowledged.get_tip());
}

/// Node 0 has voted for a block that no quorum has, and view 2 has discarded it.
#[test]
fn a_later_view_replaces_a_longer_locked_chain() {
    let common = build_branch(&["a"]);
    let longer = common.add_entries(&["b"]).add_pipelined_entry("c");
    let later = common.enter_view(View(2)).add_entries(&["x"]);
    let reports = [
        export_log(0, &longer, Some(&longer)),
        export_log(2, &longer, Some(&common)),
        export_log(3, &later, Some(&later)),
    ];
    assert_eq!(plan_tip(&reports).unwrap(), later.get_tip());
}
