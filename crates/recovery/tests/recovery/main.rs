//! C5 and C6: which chain a disaster recovery keeps, and who accepts its proof.

mod certificates;
mod counting;
mod dropped_receipts;
mod exhaustive;
mod false_reports;
mod install;
mod key_window;
mod known_issues;
mod locks;
mod lost_boundaries;
mod plans;
mod revocations;
mod skipped_epochs;
mod stream_heads;

use std::collections::BTreeMap;
use std::sync::Arc;

use nuvale_execution::fixtures::Branch;
use nuvale_execution::{ExecutedBlock, Recovered, SnapshotId, StreamTable};
use nuvale_recovery::{RebuildError, RebuiltChain};
use nuvale_types::fixtures::{
    build_committee, build_committee_with_version, build_configuration, derive_operator_key,
};
use nuvale_types::{
    BlockRef, Committee, EpochProof, FormatVersion, NodeId, OperatorId, RecoveryPlan,
    VerifiedCertificate,
};

/// A chain of view 1, which node 1 leads, in a ledger of seven nodes.
fn build_branch(payloads: &[&str]) -> Branch {
    Branch::new(build_committee(7, 1)).add_entries(payloads)
}

/// Seven nodes without an echo round, where a block's holders and `prepared` decide a fork.
fn build_v1_committee() -> Committee {
    build_committee_with_version(7, 1, FormatVersion::V1)
}

fn build_v1_branch(payloads: &[&str]) -> Branch {
    Branch::new(build_v1_committee()).add_entries(payloads)
}

/// The reports are those of nodes 0, 1 and so on.
fn rebuild_chain(
    reports: impl IntoIterator<Item = Recovered>,
) -> Result<RebuiltChain, RebuildError> {
    rebuild_logs(&(0..).map(NodeId).zip(reports).collect(), &[])
}

/// Fails on a fork that neither the logs nor `certificates` decide.
fn rebuild_logs(
    logs: &BTreeMap<NodeId, Recovered>,
    certificates: &[VerifiedCertificate],
) -> Result<RebuiltChain, RebuildError> {
    let chain = RebuiltChain::from_logs(logs, &[], certificates)?;
    chain.find_dropped_fork().cloned().map_or(Ok(chain), Err)
}

fn get_tip(chain: &RebuiltChain) -> BlockRef {
    chain.build_plan(build_configuration(4, 1)).header.prepared
}

fn sign_plan(plan: &RecoveryPlan, operator_ids: std::ops::Range<u32>) -> Arc<EpochProof> {
    let sign = |id| plan.sign(id, &derive_operator_key(id));
    let signatures: Vec<_> = operator_ids.map(OperatorId).map(sign).collect();
    Arc::new(plan.build_proof(&build_committee(7, 1), &signatures).unwrap())
}

/// Asserts that the plan's snapshot has the heads after the last of `blocks` that the plan keeps.
fn assert_true_snapshot(chain: &RebuiltChain, blocks: &[Arc<ExecutedBlock>], description: &str) {
    let plan = chain.build_plan(chain.epochs().current().configuration().clone());
    let next = plan.validate(chain.epochs().current()).unwrap();
    let mut streams = StreamTable::default();
    for block in blocks {
        if block.execution.checkpoint.size <= plan.header.prepared.checkpoint.size {
            streams.apply_block(block);
        }
    }
    let expected = SnapshotId::compute(
        &next,
        next.genesis_block(),
        &streams,
        Some(&Default::default()),
        Default::default(),
    );
    assert_eq!(chain.compute_snapshot_id(&next), expected, "{description}");
}

/// Every multiset of `size` indexes below `count`.
fn list_multisets(count: usize, size: usize) -> Vec<Vec<usize>> {
    (0..size).fold(vec![Vec::new()], |multisets, _| {
        let extend = |multiset: &Vec<usize>| {
            let indexes = multiset.last().copied().unwrap_or(0)..count;
            indexes.map(|index| [&multiset[..], &[index]].concat()).collect::<Vec<_>>()
        };
        multisets.iter().flat_map(extend).collect()
    })
}

fn count_outcomes<Outcome: Ord>(outcomes: Vec<Outcome>) -> BTreeMap<Outcome, usize> {
    let mut counts = BTreeMap::new();
    for outcome in outcomes {
        *counts.entry(outcome).or_default() += 1;
    }
    counts
}
