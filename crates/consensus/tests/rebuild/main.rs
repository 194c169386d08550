//! C5 and C6: which chain a disaster recovery keeps, and who accepts its proof.

mod exhaustive;
mod false_reports;
mod install;
mod plans;

use std::sync::Arc;

use nuvale_consensus::{RebuildError, RebuiltChain};
use nuvale_execution::Recovered;
use nuvale_execution::fixtures::Branch;
use nuvale_types::fixtures::{build_committee, build_configuration, derive_operator_key};
use nuvale_types::{BlockRef, EpochProof, NodeId, OperatorId, RecoveryPlan};

/// A chain of view 1, which node 1 leads, in a ledger of seven nodes.
fn build_branch(payloads: &[&str]) -> Branch {
    Branch::new(build_committee(7, 1)).add_entries(payloads)
}

/// The reports are those of nodes 0, 1 and so on.
fn rebuild_chain(
    reports: impl IntoIterator<Item = Recovered>,
) -> Result<RebuiltChain, RebuildError> {
    RebuiltChain::new(&(0..).map(NodeId).zip(reports).collect())
}

fn get_tip(chain: &RebuiltChain) -> BlockRef {
    chain.build_plan(build_configuration(4, 1)).header.prepared
}

fn sign_plan(plan: &RecoveryPlan, operator_ids: std::ops::Range<u32>) -> Arc<EpochProof> {
    let sign = |id| plan.sign(id, &derive_operator_key(id));
    let signatures: Vec<_> = operator_ids.map(OperatorId).map(sign).collect();
    Arc::new(plan.build_proof(&build_committee(7, 1), &signatures).unwrap())
}
