//! C6: the plan that ends an epoch. It keeps every acknowledged entry, or its signed header says that the
//! reports do not prove that.

use nuvale_execution::{SignedLoss, SnapshotId};
use nuvale_types::{
    Committee, Configuration, Epoch, EpochChain, NodeId, RecoveryPlan, VerifiedCertificate,
};

use crate::keys::{check_dropped_keys, check_promoted_counters, check_retired_keys};
use crate::lost_history::{
    check_removed_copies, describe_loss, find_lost_history, list_voters_with_history,
};
use crate::revocations::check_revocations;
use crate::survivors::Survivors;
use crate::{
    CarriedBlocks, EditError, Equivocation, Named, RebuiltChain, Refusal, SurvivorReport,
    UnprovedTail, extend_epochs,
};

pub struct PlanOptions<'caller> {
    /// The epochs that the operator has saved, and those that the receipts prove.
    pub known_epochs: EpochChain,
    /// Derives the next configuration from that of the epoch that the plan ends.
    pub edit_configuration: &'caller dyn Fn(&Committee) -> Result<Configuration, EditError>,
    /// Permits a plan whose nodes all lack some blocks of its chain. Operators sign which.
    pub accepts_lost_history: bool,
    /// Permits a plan that may drop acknowledged entries. Operators sign that it may.
    pub accepts_unproved_tail: bool,
}

#[derive(Debug)]
pub struct Plan {
    pub recovery: RecoveryPlan,
    /// Its epochs end with the one that `recovery` ends.
    pub chain: RebuiltChain,
    pub carried: CarriedBlocks,
    pub snapshot_id: SnapshotId,
    /// Without signatures.
    pub loss: Option<SignedLoss>,
    /// How many of the complete reports may be false. `None` if the tail is unproved.
    pub spare_report_count: Option<usize>,
    pub next_step: NextStep,
    pub warnings: Vec<Warning>,
}

/// What operators do after they have installed a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NextStep {
    /// The plan has the requested configuration.
    StartNodes,
    /// The plan completes a pending change (C2). Enough of its voters survive to start and end its epoch.
    RecoverAgain,
    /// The plan completes a pending change with too few survivors. A plan from the same reports ends its epoch.
    PlanAgain,
}

#[derive(Debug, thiserror::Error)]
pub enum Warning {
    #[error(
        "node {} proposed two blocks at height {} of view {}, so treat it as compromised; the plan \
         keeps the block that a certificate commits", .0.leader_id, .0.height, .0.view
    )]
    Equivocation(Equivocation),
    #[error("acknowledged entries may be lost: {0}")]
    UnprovedTail(UnprovedTail),
    #[error("{0}")]
    LostHistory(String),
    #[error(
        "appends with idempotency keys stop until max_faulty + 1 = {expected} voting nodes have the whole \
         history, and the reports show it only on nodes {node_ids:?}. To shorten that stop, keep more survivors as \
         voting nodes, or promote standby nodes"
    )]
    TooFewKeyIndexes { node_ids: Vec<u16>, expected: usize },
}

/// The result depends only on the arguments, so every operator gets the same plan.
///
/// # Panics
/// If `reports` is empty.
pub fn plan_recovery(
    reports: &[Named<SurvivorReport>],
    receipts: &[Named<VerifiedCertificate>],
    options: &PlanOptions<'_>,
) -> Result<Plan, Refusal> {
    let survivors = Survivors::new(reports, receipts)?;
    let mut known_epochs = options.known_epochs.clone();
    extend_epochs(&mut known_epochs, reports)?;
    let mut chain = survivors.rebuild_chain()?;
    if has_superseded_record(&chain, &known_epochs) {
        chain.drop_pending_record();
    }
    let mut spare_count = survivors.count_spare_logs(chain.epochs().current());
    let mut causes = Vec::from_iter(chain.find_dropped_fork().cloned().map(UnprovedTail::Fork));
    let mut warnings =
        Vec::from_iter(chain.find_resolved_equivocation().map(Warning::Equivocation));
    let reported = chain.epochs().current().configuration().clone();

    let pending = find_pending_change(&chain, &survivors)?;
    let next_step = match &pending {
        None => NextStep::StartNodes,
        Some((_, Ok(_))) => NextStep::RecoverAgain,
        Some((_, Err(shortage))) => {
            // The lost voters of the next epoch may have acknowledged entries that no report shows.
            if !options.accepts_unproved_tail {
                return Err(Refusal::UnprovedTail(shortage.clone()));
            }
            let epoch = chain.epochs().current().epoch();
            match known_epochs.find_recovery_proof(epoch) {
                None => NextStep::PlanAgain,
                Some(proof) if chain.apply_recovery_proof(proof) => {
                    spare_count = Err(shortage.clone());
                    NextStep::StartNodes
                }
                Some(_) => return Err(Refusal::OtherChain(epoch.next())),
            }
        }
    };
    survivors.check_reported_certificates(&chain)?;
    causes.extend(survivors.list_voided_receipts(&chain));
    causes.extend(spare_count.clone().err());
    check_acceptance(&causes, options)?;

    let next = match pending.filter(|_| next_step != NextStep::StartNodes) {
        Some((configuration, _)) => configuration,
        None => select_configuration(&reported, &chain, &survivors, options)?,
    };
    let mut recovery = chain.build_plan(next.clone());
    if let Some(epoch) = find_dropped_epoch(&recovery, &known_epochs) {
        causes.push(UnprovedTail::DroppedEpoch(epoch));
        check_acceptance(&causes, options)?;
        check_dropped_keys(&known_epochs, epoch, &next)?;
    }
    // A plan cannot edit a pending change. The plan that ends its epoch is checked instead.
    if next_step == NextStep::StartNodes {
        let current = chain.epochs().current();
        check_revocations(current, &next, &known_epochs, reports, !causes.is_empty())?;
    }
    if !causes.is_empty() {
        recovery.mark_unproved_tail();
    }
    // With enough complete logs, no committed block conflicts with the chain below a dropped fork.
    if causes.iter().any(|cause| !matches!(cause, UnprovedTail::Fork(_))) {
        recovery.set_certified_size(chain.get_certified_size());
    }
    let snapshot_id = chain.compute_snapshot_id(&recovery.validate(chain.epochs().current())?);
    let spare_report_count = spare_count.ok().filter(|_| causes.is_empty());
    warnings.extend(causes.into_iter().map(Warning::UnprovedTail));

    let (carried, mut loss) = (chain.list_carried_blocks(), None);
    // Otherwise the second plan selects the nodes that remain.
    if next_step != NextStep::PlanAgain {
        let lagging_ids = &carried.lagging_survivors;
        check_chain_holders(&survivors, &next, lagging_ids)?;
        let (epochs, max_false_count) = (chain.epochs(), spare_report_count.unwrap_or(0));
        let holders = (&next, &lagging_ids[..]);
        // A plan cannot edit a pending change, whose submission has verified the remaining copies.
        if next_step == NextStep::StartNodes {
            check_removed_copies(&survivors, holders, &recovery.header)?;
        }
        loss = find_lost_history(&survivors, epochs, holders, &recovery.header, max_false_count)?;
        if let Some(description) = loss.as_ref().map(describe_loss) {
            if !options.accepts_lost_history {
                return Err(Refusal::LostHistory(description));
            }
            warnings.push(Warning::LostHistory(description));
        }
        let node_ids = list_voters_with_history(&survivors, &next, &recovery.header);
        let expected = usize::from(next.max_faulty) + 1;
        // I1: without a keyed stream, a new node answers lookups without the history.
        if node_ids.len() < expected && chain.compute_heads().may_have_keys(epochs.current()) {
            warnings.push(Warning::TooFewKeyIndexes { node_ids, expected });
        }
    }
    Ok(Plan {
        recovery,
        chain,
        carried,
        snapshot_id,
        loss,
        spare_report_count,
        next_step,
        warnings,
    })
}

/// Whether the nodes may have ended the epoch at another checkpoint, so that the chain's record never committed.
fn has_superseded_record(chain: &RebuiltChain, known_epochs: &EpochChain) -> bool {
    chain.find_pending_record().is_some_and(|record| {
        let plan = chain.build_plan(record.change.configuration.clone());
        known_epochs.find_recovery_proof(plan.header.epoch).is_none()
            && find_dropped_epoch(&plan, known_epochs).is_some()
    })
}

/// The configuration that the chain's record starts, and the spare logs among its voters.
type PendingChange = (Configuration, Result<usize, UnprovedTail>);

fn find_pending_change(
    chain: &RebuiltChain,
    survivors: &Survivors<'_>,
) -> Result<Option<PendingChange>, Refusal> {
    let Some(record) = chain.find_pending_record() else { return Ok(None) };
    let configuration = record.change.configuration.clone();
    let successor = chain.build_plan(configuration.clone()).validate(chain.epochs().current())?;
    Ok(Some((configuration, survivors.count_spare_logs(&successor))))
}

/// `reported` precedes the chain's configuration if an installed plan has completed a change.
fn select_configuration(
    reported: &Configuration,
    chain: &RebuiltChain,
    survivors: &Survivors<'_>,
    options: &PlanOptions<'_>,
) -> Result<Configuration, Refusal> {
    let (current, kinds) = (chain.epochs().current().configuration(), survivors.list_kinds());
    let mut next =
        (options.edit_configuration)(chain.epochs().current()).map_err(Refusal::InvalidEdit)?;
    if chain.epochs().current().is_activating_keyed_streams(&next) {
        let heads = chain.compute_heads();
        let used_ids = heads.iter_heads().map(|(stream, _)| stream.stream_id);
        next.keyed_streams =
            next.keyed_streams.find_free_range(used_ids).ok_or(Refusal::NoFreeKeyedStreams)?;
    }
    // A node that the completed change removed may return with its keys.
    for earlier in [reported, current] {
        check_retired_keys(earlier, &next, &kinds)?;
        check_promoted_counters(earlier, &next, &kinds)?;
    }
    Ok(next)
}

fn check_acceptance(causes: &[UnprovedTail], options: &PlanOptions<'_>) -> Result<(), Refusal> {
    let cause = causes.first().filter(|_| !options.accepts_unproved_tail);
    cause.map_or(Ok(()), |cause| Err(Refusal::UnprovedTail(cause.clone())))
}

/// The successor of the plan's epoch, if it is known to have started and the plan may start another one.
/// C12: `known_epochs` may skip it, and then shows no start with which the plan could agree.
fn find_dropped_epoch(plan: &RecoveryPlan, known_epochs: &EpochChain) -> Option<Epoch> {
    let successor = plan.header.epoch.next();
    let known_start = known_epochs.get_committee(successor).map(|it| it.genesis_block().checkpoint);
    (successor <= known_epochs.current().epoch() && known_start != Ok(plan.header.checkpoint))
        .then_some(successor)
}

/// A node that the plan removes cannot start, so it gives no other node its blocks or a snapshot.
fn check_chain_holders(
    survivors: &Survivors<'_>,
    next: &Configuration,
    lagging_ids: &[NodeId],
) -> Result<(), Refusal> {
    let holder_ids = survivors.reports.keys().filter(|node_id| !lagging_ids.contains(node_id));
    let holder_ids = Vec::from_iter(holder_ids.map(|node_id| node_id.0));
    match next.iter_all_nodes().any(|node| holder_ids.contains(&node.id.0)) {
        true => Ok(()),
        false => Err(Refusal::NoChainHolder(holder_ids)),
    }
}
