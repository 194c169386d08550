//! `nuvale recovery plan`: rebuilds the chain (C6), and writes the proposal that ends its epoch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail, ensure};
use nuvale_consensus::{
    CarriedBlocks, Equivocation, RebuildError, RebuiltChain, get_min_survivor_count,
};
use nuvale_execution::{CommittedState, Recovered};
use nuvale_operator_rules::{
    ReportKind, check_known_epochs, check_logged_votes, check_promoted_counters, check_retired_keys,
};
use nuvale_storage::MissingHistory;
use nuvale_types::{
    Committee, Configuration, Epoch, EpochChain, EpochProof, Height, NodeId, VerifiedCertificate,
};

use super::history::{find_common_gaps, find_lost_positions, format_ranges};
use super::receipts::read_highest_certificates;
use super::report::SurvivorReport;
use crate::commands::configuration::{Action, Edits, Proposal};
use crate::exit::ClassifyError;
use crate::options::ClusterOption;
use crate::output::{print_line, print_progress};

#[derive(clap::Args)]
pub struct PlanArguments {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The proposal file to create. It has the payloads of the last blocks
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The report of every survivor, and of each standby node that the plan promotes
    #[arg(value_name = "REPORT", required = true)]
    reports: Vec<PathBuf>,
    /// Saved receipts or proofs whose entries the plan must keep; repeatable
    #[arg(long = "receipts", value_name = "FILE")]
    receipt_files: Vec<PathBuf>,
    /// Plan although no remaining node holds some positions, whose entries then stay unreadable
    #[arg(long)]
    accept_lost_history: bool,
    /// Keep uncertified blocks that are dated ahead or before their parents, if the nodes' clocks were wrong
    #[arg(long)]
    accept_misdated_blocks: bool,
    /// State that nobody has a receipt or proof of epoch N or later, if a pending change starts N with too few survivors
    #[arg(long, value_name = "N")]
    confirm_empty_epoch: Option<u64>,
    #[command(flatten)]
    edits: Box<Edits>,
}

/// Reports that their nodes have signed.
#[derive(Default)]
struct Survivors<'path> {
    reports: BTreeMap<NodeId, Recovered>,
    standby_states: BTreeMap<NodeId, CommittedState>,
    paths: BTreeMap<NodeId, &'path Path>,
    /// Also has the standby nodes, whose reports have no effect on the rebuilt chain.
    kinds: BTreeMap<NodeId, ReportKind>,
    /// Also has the standby nodes.
    missing_histories: BTreeMap<NodeId, MissingHistory>,
    /// The reports' proofs of committed changes, by the epoch that they end. An `EpochChain` ignores one
    /// if it has a plan's proof of the same change.
    commit_proofs: BTreeMap<Epoch, Arc<EpochProof>>,
    /// The certificates of the receipts, each with its file.
    receipt_certificates: Vec<(&'path Path, VerifiedCertificate)>,
}

pub fn plan_recovery(arguments: &PlanArguments) -> anyhow::Result<()> {
    let mut known_epochs = arguments.cluster.load_epochs()?;
    let mut survivors = Survivors::read(&arguments.reports, &mut known_epochs)?;
    for path in &arguments.receipt_files {
        survivors.add_receipts(path, &mut known_epochs)?;
    }
    let mut chain = survivors.rebuild_chain()?;
    chain.epochs().proofs().iter().try_for_each(|proof| known_epochs.extend(proof.clone()))?;
    let (reported_committee, certified_size) =
        (chain.epochs().current().clone(), chain.get_certified_size());
    if !arguments.accept_misdated_blocks {
        survivors.check_block_times(&chain)?;
    }
    let (next, is_started) =
        select_configuration(&mut chain, arguments, &survivors, &known_epochs)?;
    survivors.check_certificates(&chain)?;
    let outdated_ids = check_logged_votes(
        &reported_committee,
        &survivors.reports,
        &survivors.list_other_certificates(),
    )?;
    let (committee, plan) = (chain.epochs().current(), chain.build_plan(next.clone()));
    if let Some(Equivocation { leader_id, view, height }) = chain.find_resolved_equivocation() {
        print_progress(format_args!(
            "warning: node {leader_id} proposed two blocks at height {height} of view {view}, so \
             treat it as compromised; the plan keeps the block that a certificate commits"
        ));
    }
    if !outdated_ids.is_empty() {
        print_progress(format_args!(
            "warning: the logs of nodes {outdated_ids:?} lack blocks for which a certificate has \
             their votes, so they do not count as survivors"
        ));
    }
    let survivor_count = survivors.reports.len() - outdated_ids.len();
    print_progress(format_args!(
        "{survivor_count} survivors, of whose reports {} may be false or incomplete; {} entries are \
         kept beyond the last certificate",
        survivor_count - get_min_survivor_count(&reported_committee),
        plan.header.prepared.checkpoint.size - certified_size,
    ));
    check_known_epochs(&plan, &known_epochs)?;
    let CarriedBlocks { blocks, lagging_survivors } = chain.list_carried_blocks();
    if !lagging_survivors.is_empty() {
        let node_ids: Vec<_> = lagging_survivors.iter().map(|node_id| node_id.0).collect();
        print_progress(format_args!(
            "nodes {node_ids:?} lack blocks that no report has, and will fetch them from the other \
             survivors, so one of those must start too"
        ));
    }
    let next_committee = plan.validate(committee).context("the change is refused")?;
    if is_started {
        survivors.check_chain_holders(&next, &lagging_survivors)?;
    }
    let snapshot_id = chain.compute_snapshot_id(&next_committee);
    let size = plan.header.prepared.checkpoint.size;
    let tip = (plan.header.epoch, plan.header.prepared.height);
    let mut lost_blocks = survivors.find_lost_blocks(&next, &lagging_survivors, tip);
    lost_blocks.retain(|_| is_started);
    let loss = (survivors.describe_lost_history(&next, &lagging_survivors, size))
        .or_else(|| describe_lost_blocks(&lost_blocks));
    if let Some(loss) = loss.filter(|_| is_started) {
        ensure!(
            arguments.accept_lost_history,
            "{loss}; add the report of a node that has them, and keep that node, or export again if an \
             archive was skipped or unreachable, or pass --accept-lost-history"
        );
        print_progress(format_args!("warning: {loss}"));
    }
    let proposal = Proposal::new(chain.epochs(), Action::Recovery(Box::new(plan)), blocks)?
        .with_snapshot(snapshot_id.digest)
        .with_lost_blocks(lost_blocks);
    proposal.create(&arguments.output)?;
    print_line(proposal)
}

impl<'path> Survivors<'path> {
    /// Checks each signer first, so that a report cannot speak for another node. Adds the reports'
    /// epochs to `known_epochs`.
    fn read(paths: &'path [PathBuf], known_epochs: &mut EpochChain) -> anyhow::Result<Self> {
        let genesis = known_epochs.get_committee(Epoch(0))?;
        let read_report = |path: &PathBuf| {
            let report = SurvivorReport::read(path, genesis);
            report.with_context(|| format!("cannot load the report {path:?}")).or_usage_error()
        };
        let reports = paths.iter().map(read_report).collect::<anyhow::Result<Vec<_>>>()?;
        let chains = reports.iter().map(|report| report.recovered.state.epochs());
        let newest = chains.max_by_key(|epochs| epochs.current().epoch());
        let logged_epochs = newest.expect("the command requires a report").clone();
        let committee = logged_epochs.current().clone();
        let mut survivors = Self::default();
        for (path, report) in paths.iter().zip(reports) {
            let SurvivorReport {
                kind,
                node_id,
                host_key,
                recovered,
                missing_history,
                later_proofs,
            } = report;
            ensure!(
                committee.find_node(node_id).is_some_and(|node| node.host_key == host_key),
                "the report {path:?} is not signed by the host key of node {node_id} of epoch \
                 {}; leave it out",
                committee.epoch()
            );
            if let Some(other_path) = survivors.paths.insert(node_id, path) {
                bail!("node {node_id} has two reports, {other_path:?} and {path:?}");
            }
            let mut proof_count = 0;
            for proof in recovered.state.epochs().proofs().iter().chain(&later_proofs) {
                (known_epochs.extend(proof.clone())).with_context(|| {
                    format!("cannot use the epoch proofs of the report {path:?}")
                })?;
                let header = &proof.certificate.header;
                proof_count = proof_count.max(header.epoch.next().0 as usize);
                if !header.is_recovery() {
                    survivors.commit_proofs.insert(header.epoch, proof.clone());
                }
            }
            check_report_age(path, proof_count, &logged_epochs)?;
            if committee.get_voter(node_id).is_ok() {
                survivors.reports.insert(node_id, recovered);
            } else {
                survivors.standby_states.insert(node_id, recovered.state);
            }
            survivors.kinds.insert(node_id, kind);
            survivors.missing_histories.insert(node_id, missing_history);
        }
        let required = get_min_survivor_count(&committee);
        ensure!(
            !survivors.reports.is_empty(),
            RebuildError::TooFewSurvivors { actual: 0, required }
        );
        Ok(survivors)
    }

    /// Adds the epochs that the receipts prove to `known_epochs`, which must have those of the reports,
    /// because a receipt may lack its epoch proofs.
    fn add_receipts(
        &mut self,
        path: &'path Path,
        known_epochs: &mut EpochChain,
    ) -> anyhow::Result<()> {
        for certificate in read_highest_certificates(path, known_epochs)? {
            self.receipt_certificates.push((path, certificate));
        }
        Ok(())
    }

    /// C6: a certificate proves a commit, whether or not its report counts as a survivor's.
    fn check_certificates(&self, chain: &RebuiltChain) -> anyhow::Result<()> {
        let voter_states = self.reports.iter().map(|(node_id, report)| (node_id, &report.state));
        for (node_id, state) in voter_states.chain(&self.standby_states) {
            if let Some(voided) = state.certificate().filter(|it| chain.is_certificate_voided(it)) {
                bail!(
                    "the report {:?} certifies {} entries at height {} of epoch {}, and the rebuilt \
                     chain lacks that block, so too many survivors have incomplete logs; do not leave \
                     that report out: start node {node_id} and the survivors so that they catch up, \
                     stop them, and export all reports again",
                    self.paths[node_id],
                    voided.checkpoint().size,
                    voided.committed_block().height,
                    voided.header.epoch,
                );
            }
        }
        for (path, certificate) in &self.receipt_certificates {
            ensure!(
                !chain.is_certificate_voided(certificate),
                "a receipt in {path:?} certifies {} entries at height {} of epoch {}, and the rebuilt \
                 chain lacks that block, so too many survivors have incomplete logs; add the report of \
                 a node that has it",
                certificate.checkpoint().size,
                certificate.committed_block().height,
                certificate.header.epoch,
            );
        }
        Ok(())
    }

    /// Advises leaving out the reports of a misdated block only if all of them may be false.
    fn check_block_times(&self, chain: &RebuiltChain) -> anyhow::Result<()> {
        let time_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let Err(misdated) = chain.check_block_times(time_ms) else { return Ok(()) };
        let paths = Vec::from_iter(misdated.holder_ids.iter().map(|node_id| self.paths[node_id]));
        let other_count = self.reports.len() - paths.len();
        let remedy = match other_count >= get_min_survivor_count(chain.epochs().current()) {
            true => "leave out those reports, and treat their nodes as compromised",
            false => "too many survivors are faulty: add other reports, and leave out those",
        };
        bail!(
            "{misdated}; the reports {paths:?} hold it. Check this machine's clock first. If more than \
             max_faulty nodes had wrong clocks, the block may have committed, so pass \
             --accept-misdated-blocks. Otherwise {remedy}"
        )
    }

    /// Counts the reports of the voters of `next`, the epoch that a pending change starts.
    fn check_survivor_count(&self, next: &Committee) -> Result<(), RebuildError> {
        let actual = self.kinds.keys().filter(|node_id| next.get_voter(**node_id).is_ok()).count();
        let required = get_min_survivor_count(next);
        (actual >= required).then_some(()).ok_or(RebuildError::TooFewSurvivors { actual, required })
    }

    /// A node that the plan removes cannot start, so it gives no other node its blocks or a snapshot.
    fn check_chain_holders(
        &self,
        next: &Configuration,
        lagging_ids: &[NodeId],
    ) -> anyhow::Result<()> {
        let holder_ids =
            Vec::from_iter(self.kinds.keys().filter(|id| !lagging_ids.contains(id)).map(|id| id.0));
        ensure!(
            next.iter_all_nodes().any(|node| holder_ids.contains(&node.id.0)),
            "the new epoch could not start, because it removes nodes {holder_ids:?}, which alone can \
             end the old one; keep one of them, with --rekey if its keys must be retired"
        );
        Ok(())
    }

    /// Names the positions below `size` that no node of `next` has, or gets from the plan.
    fn describe_lost_history(
        &self,
        next: &Configuration,
        lagging_ids: &[NodeId],
        size: u64,
    ) -> Option<String> {
        let list_gaps = |node_id| {
            let voter_state = self.reports.get(&node_id).map(|report| &report.state);
            let state = voter_state.or(self.standby_states.get(&node_id))?;
            let tail = lagging_ids.contains(&node_id).then(|| state.tip().checkpoint.size..size);
            Some(
                self.missing_histories
                    .get(&node_id)?
                    .positions
                    .iter()
                    .cloned()
                    .chain(tail)
                    .collect(),
            )
        };
        let lost =
            find_lost_positions(size, next.iter_all_nodes().filter_map(|node| list_gaps(node.id)));
        (!lost.is_empty())
            .then(|| format!("no remaining node holds positions {}", format_ranges(&lost)))
    }

    /// Like [`Self::describe_lost_history`], for the blocks up to `tip`, some of which have no position.
    fn find_lost_blocks(
        &self,
        next: &Configuration,
        lagging_ids: &[NodeId],
        tip: (Epoch, Height),
    ) -> Vec<Range<(Epoch, Height)>> {
        let get_next = |(epoch, height): (Epoch, Height)| (epoch, Height(height.0 + 1));
        let list_gaps = |node_id| {
            let voter_state = self.reports.get(&node_id).map(|report| &report.state);
            let end = voter_state.or(self.standby_states.get(&node_id))?.get_epoch_and_height();
            let tail = lagging_ids.contains(&node_id).then(|| get_next(end)..get_next(tip));
            Some(self.missing_histories.get(&node_id)?.blocks.iter().cloned().chain(tail).collect())
        };
        let gaps = next.iter_all_nodes().filter_map(|node| list_gaps(node.id));
        find_common_gaps((Epoch(0), Height(1))..get_next(tip), gaps)
    }

    /// Of the standby nodes and the receipts.
    fn list_other_certificates(&self) -> Vec<VerifiedCertificate> {
        let standby_certificates =
            self.standby_states.values().filter_map(CommittedState::certificate);
        let receipt_certificates =
            self.receipt_certificates.iter().map(|(_, certificate)| certificate);
        standby_certificates.chain(receipt_certificates).cloned().collect()
    }

    fn rebuild_chain(&self) -> anyhow::Result<RebuiltChain> {
        let certificates = self.list_other_certificates();
        let mut chain =
            RebuiltChain::from_certificates(&self.reports, &certificates).map_err(|error| {
                let context = match error.find_faulty_survivor() {
                    // A wiped log gives that error too.
                    Some(node_id) if matches!(error, RebuildError::UnconfirmedSnapshot { .. }) => {
                        format!("leave out the report {:?}", self.paths[&node_id])
                    }
                    Some(node_id) => format!(
                        "leave out the report {:?}, and treat node {node_id} as compromised",
                        self.paths[&node_id]
                    ),
                    None => "cannot rebuild the chain".to_owned(),
                };
                anyhow::Error::new(error).context(context)
            })?;
        for (node_id, state) in &self.standby_states {
            chain.add_standby_node(*node_id, state);
        }
        Ok(chain)
    }
}

/// C6: a report with `proof_count` epoch proofs that lacks a recovery of `epochs` may be an input of that
/// recovery, after which its node has voted again.
fn check_report_age(path: &Path, proof_count: usize, epochs: &EpochChain) -> anyhow::Result<()> {
    let mut headers = epochs.proofs().iter().skip(proof_count).map(|it| it.certificate.header);
    let Some(header) = headers.find(|header| header.is_recovery()) else { return Ok(()) };
    bail!(
        "the report {path:?} may precede the recovery that ended epoch {}; leave it out, or if its \
         node has survived, give that node the newest cluster.epochs.json and export it again",
        header.epoch
    )
}

fn describe_lost_blocks(lost: &[Range<(Epoch, Height)>]) -> Option<String> {
    let (epoch, height) = lost.first()?.start;
    Some(format!(
        "no remaining node holds block {height} of epoch {epoch}, without which no copy is \
             complete and no audit passes, although no entry is lost"
    ))
}

/// Advances `chain` by one epoch if an installed plan has completed a change with too few survivors. Also
/// returns whether nodes start with the configuration. If not, the second plan selects those that remain.
fn select_configuration(
    chain: &mut RebuiltChain,
    arguments: &PlanArguments,
    survivors: &Survivors<'_>,
    known_epochs: &EpochChain,
) -> anyhow::Result<(Configuration, bool)> {
    let reported = chain.epochs().current().clone();
    if let Some(record) = chain.find_pending_record().cloned() {
        let pending = &record.change.configuration;
        let successor = chain.build_plan(pending.clone()).validate(&reported)?;
        let Err(shortage) = survivors.check_survivor_count(&successor) else {
            print_pending_notice("start and stop the survivors, and recover again");
            return Ok((pending.clone(), true));
        };
        let proof = known_epochs.proofs().get(reported.epoch().0 as usize);
        let commit_proof = survivors.commit_proofs.get(&reported.epoch());
        check_empty_epoch(
            successor.epoch(),
            commit_proof.or(proof),
            arguments.confirm_empty_epoch,
            &shortage,
        )?;
        let Some(proof) = proof else {
            print_pending_notice("start no node, and plan again from the same reports");
            return Ok((pending.clone(), false));
        };
        ensure!(
            chain.apply_recovery_proof(proof),
            "the plan that started epoch {} has another chain; pass the reports of that plan",
            successor.epoch()
        );
    }
    let current = chain.epochs().current().configuration();
    let next = arguments.edits.apply(current)?;
    // A node that the completed change removed may return with its keys.
    for earlier in [reported.configuration(), current] {
        check_retired_keys(earlier, &next, &survivors.kinds)?;
        check_promoted_counters(earlier, &next, &survivors.kinds)?;
    }
    Ok((next, true))
}

fn print_pending_notice(next_steps: &str) {
    print_progress(format_args!(
        "the rebuilt chain ends with a configuration change that may have committed, so this plan \
         completes that change instead of the requested one; install it, {next_steps}"
    ));
}

/// C6: no report shows whether the lost nodes have acknowledged entries in `epoch` or later, but receipts do.
/// `proof` is the known proof that starts `epoch`.
fn check_empty_epoch(
    epoch: Epoch,
    proof: Option<&Arc<EpochProof>>,
    confirmed_epoch: Option<u64>,
    shortage: &RebuildError,
) -> anyhow::Result<()> {
    ensure!(
        proof.is_none_or(|proof| proof.certificate.header.is_recovery()),
        "a change has committed and started epoch {epoch}, and among its voters {shortage}; add the \
         reports of all of them that exist"
    );
    ensure!(
        confirmed_epoch == Some(epoch.0),
        "a pending change may have started epoch {epoch}, and among the voters of that change, \
         {shortage}; add the reports of all of them that exist. Otherwise ask every member, auditor and \
         operator whether it has a receipt of epoch {epoch} or later, or a cluster.epochs.json that \
         reaches that epoch, and if none has, pass --confirm-empty-epoch {epoch}"
    );
    Ok(())
}
