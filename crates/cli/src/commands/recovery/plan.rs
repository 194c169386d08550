//! `nuvale recovery plan`: reads the reports and receipts, and writes the proposal that ends their epoch.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nuvale_recovery::{
    EditError, Named, NextStep, Plan, PlanOptions, Refusal, SurvivorReport, extend_epochs,
    plan_recovery,
};
use nuvale_types::{Committee, Epoch, EpochChain};

use super::receipts::read_highest_certificates;
use crate::commands::configuration::{Action, Edits, Proposal};
use crate::exit::ClassifyError;
use crate::options::ClusterOption;
use crate::output::{print_line, print_progress};

/// Eight full pipeline windows of the largest blocks.
const MAX_REPORT_BYTES: u64 = 4 << 30;

#[derive(clap::Args)]
pub struct PlanArguments {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The proposal file to create. It has the payloads of the last blocks
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The report of every survivor, and of each standby node
    #[arg(value_name = "REPORT", required = true)]
    reports: Vec<PathBuf>,
    /// Saved receipts or proofs whose entries the plan must keep; repeatable
    #[arg(long = "receipts", value_name = "FILE")]
    receipt_files: Vec<PathBuf>,
    /// Plan although no remaining node holds some positions, whose entries then stay unreadable
    #[arg(long)]
    accept_lost_history: bool,
    /// Plan although the newest acknowledged entries may be lost. Operators sign that, and clients and audits report it
    #[arg(long)]
    accept_unproved_tail: bool,
    #[command(flatten)]
    edits: Box<Edits>,
}

/// Keeps the exit code of an error while it is an [`EditError`].
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct ClassifiedError(anyhow::Error);

pub fn write_plan(arguments: &PlanArguments) -> anyhow::Result<()> {
    let mut known_epochs = arguments.cluster.load_epochs()?;
    let reports = read_reports(&arguments.reports, &known_epochs)?;
    // A receipt may lack its epoch proofs.
    extend_epochs(&mut known_epochs, &reports)?;
    let mut receipts = Vec::new();
    for path in &arguments.receipt_files {
        let certificates = read_highest_certificates(path, &mut known_epochs)?.into_iter();
        receipts
            .extend(certificates.map(|value| Named { name: path.display().to_string(), value }));
    }
    let edit_configuration = &|current: &Committee| {
        arguments
            .edits
            .apply(&known_epochs, current)
            .map_err(|error| EditError::from(ClassifiedError(error)))
    };
    let options = PlanOptions {
        known_epochs: known_epochs.clone(),
        edit_configuration,
        accepts_lost_history: arguments.accept_lost_history,
        accepts_unproved_tail: arguments.accept_unproved_tail,
    };
    let plan = plan_recovery(&reports, &receipts, &options).map_err(convert_refusal)?;
    print_notes(&plan);
    let action = Action::Recovery(Box::new(plan.recovery));
    let proposal = Proposal::new(plan.chain.epochs(), action, plan.carried.blocks)?
        .with_snapshot(plan.snapshot_id.digest)
        .with_loss(plan.loss);
    proposal.create(&arguments.output)?;
    print_line(proposal)
}

pub(super) fn read_reports(
    paths: &[PathBuf],
    epochs: &EpochChain,
) -> anyhow::Result<Vec<Named<SurvivorReport>>> {
    let genesis = epochs.get_committee(Epoch(0))?;
    let reports = paths.iter().map(|path| {
        let report = read_report(path, genesis);
        let value = report.with_context(|| format!("cannot load the report {path:?}"));
        Ok(Named { name: path.display().to_string(), value: value.or_usage_error()? })
    });
    reports.collect()
}

fn read_report(path: &Path, genesis: &Committee) -> anyhow::Result<SurvivorReport> {
    let length = fs::metadata(path)?.len();
    ensure!(
        length <= MAX_REPORT_BYTES,
        "it has {length} bytes, above the limit of {MAX_REPORT_BYTES}"
    );
    Ok(SurvivorReport::decode(fs::read(path)?, genesis)?)
}

fn convert_refusal(refusal: Refusal) -> anyhow::Error {
    let Refusal::InvalidEdit(error) = refusal else { return refusal.into() };
    error.downcast::<ClassifiedError>().expect("`edit_configuration` returns that type").0
}

fn print_notes(plan: &Plan) {
    for warning in &plan.warnings {
        print_progress(format_args!("warning: {warning}"));
    }
    if let Some(spare_count) = plan.spare_report_count {
        print_progress(format_args!(
            "the plan keeps every acknowledged entry, even if {spare_count} reports are false or of a \
             machine that was restored with its counter"
        ));
    }
    print_progress(format_args!(
        "{} entries are kept beyond the last certificate",
        plan.recovery.header.prepared.checkpoint.size - plan.chain.get_certified_size(),
    ));
    let lagging_ids = Vec::from_iter(plan.carried.lagging_survivors.iter().map(|id| id.0));
    if !lagging_ids.is_empty() {
        print_progress(format_args!(
            "nodes {lagging_ids:?} lack blocks that no report has, and will fetch them from the other \
             survivors, so one of those must start too"
        ));
    }
    let next_steps = match plan.next_step {
        NextStep::StartNodes => return,
        NextStep::RecoverAgain => "start and stop the survivors, and recover again",
        NextStep::PlanAgain => "start no node, and plan again from the same reports",
    };
    print_progress(format_args!(
        "the rebuilt chain ends with a configuration change that may have committed, so this plan \
         completes that change instead of the requested one; install it, {next_steps}"
    ));
}
