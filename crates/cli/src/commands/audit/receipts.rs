//! Turns the files of `--receipts` into expectations.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use nuvale_audit::{Audit, Expectations};
use nuvale_client::{FileVerifier, ProvedFact, Verdict};
use nuvale_types::EpochChain;

use super::known_epochs::{KnownEpochs, has_epoch_conflict};
use super::{Arguments, classify_error};
use crate::output::print_progress;
use crate::proof_file::read_document_groups;

/// A receipt may lack its epoch proofs. They then come from the saved epochs, from an earlier line
/// or file, or else from the copies under audit.
pub async fn load_expectations(
    arguments: &Arguments,
    audit: &Audit,
) -> anyhow::Result<Expectations> {
    let (mut epochs, mut expectations) =
        (KnownEpochs::new(arguments.cluster.load_epochs()?), Expectations::default());
    let mut has_epochs_of_copies = false;
    for path in &arguments.receipt_files {
        let (mut verifier, mut receipt_count) = (FileVerifier::default(), 0);
        for group in read_document_groups(path)? {
            let (group, earlier_verifier) = (group?, verifier.clone());
            let mut verdicts = epochs.verify_group(&mut verifier, &group);
            // A receipt that contradicts the saved epochs may be of the copies' side of a fork.
            let needs_epochs = |it: &Verdict| it.has_unknown_epoch() || has_epoch_conflict(it);
            if !has_epochs_of_copies && verdicts.iter().any(needs_epochs) {
                add_epochs_of_copies(arguments, audit, &mut epochs).await?;
                (has_epochs_of_copies, verifier) = (true, earlier_verifier);
                verdicts = epochs.verify_group(&mut verifier, &group);
            }
            receipt_count +=
                insert_verdicts(&mut expectations, path, verdicts, epochs.get_saved_chain())?;
        }
        insert_verdicts(&mut expectations, path, verifier.finish(), epochs.get_saved_chain())?;
        ensure!(receipt_count > 0, "{path:?} contains no receipt or proof");
    }
    epochs.iter_chains().for_each(|chain| expectations.insert_epoch_ends(chain));
    Ok(expectations)
}

async fn add_epochs_of_copies(
    arguments: &Arguments,
    audit: &Audit,
    epochs: &mut KnownEpochs,
) -> anyhow::Result<()> {
    if arguments.list_pinned_nodes().is_empty() {
        print_progress(
            "a receipt lacks its epoch proofs, so the audit first reads them from the ledger; \
             cluster.epochs.json beside cluster.toml saves that pass",
        );
    }
    let search = Audit {
        earlier: audit.earlier.clone(),
        max_bytes_per_second: audit.max_bytes_per_second,
        ..Audit::new(audit.genesis.clone(), arguments.open_sources(&audit.genesis, 0).await?)
    };
    epochs.add_chain(tokio::task::block_in_place(|| search.read_epochs()).map_err(classify_error)?);
    Ok(())
}

/// Returns the number of receipts and proofs.
fn insert_verdicts(
    expectations: &mut Expectations,
    path: &Path,
    verdicts: impl IntoIterator<Item = Verdict>,
    epochs: &EpochChain,
) -> anyhow::Result<u64> {
    let (origin, mut receipt_count) = (Arc::from(format!("{path:?}")), 0);
    for verdict in verdicts {
        let problem = match verdict.has_unknown_epoch() {
            true => {
                "is of an epoch that no copy proves: each may be truncated or damaged before it"
            }
            false => "is invalid",
        };
        let Verdict { line_number, result, fact, .. } = verdict;
        if let Some(ProvedFact::Cutoff { cutoff, epoch }) = fact {
            expectations.insert_cutoff(&origin, cutoff, epoch)?;
            receipt_count += 1;
        }
        if let Some(ProvedFact::Statement(statement)) = &fact {
            expectations.insert_statement(&origin, statement, epochs)?;
            receipt_count += 1;
        }
        if let Some(line) =
            result.with_context(|| format!("line {line_number} of {path:?} {problem}"))?
        {
            expectations.insert(&origin, &line.certificate, line.leaf)?;
            receipt_count += 1;
        }
    }
    Ok(receipt_count)
}
