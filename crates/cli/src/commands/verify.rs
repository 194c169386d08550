//! `nuvale verify`: checks lines of JSON against the genesis configuration, without a network.

use std::path::{Path, PathBuf};

use indicatif::ProgressBar;
use nuvale_api::epoch_file::read_epochs_from;
use nuvale_client::{FileVerifier, Verdict};
use nuvale_types::EpochChain;

use crate::exit::ClassifyError;
use crate::options::ClusterOption;
use crate::output::{print_line, print_progress, start_progress_counter};
use crate::proof_file::read_document_groups;
use crate::verdict_tally::{InvalidLine, VerdictTally};

/// Verify receipts, evidence and proofs offline
#[derive(clap::Args)]
#[command(after_help = "\
Exits 1 if any line is invalid, or if there is none.

Examples:
  nuvale verify --cluster ledger/cluster.toml receipts.jsonl
  nuvale evidence | nuvale verify -")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The epoch proofs, from `nuvale epochs` [default: cluster.epochs.json beside cluster.toml]
    #[arg(long, value_name = "FILE")]
    epochs: Option<PathBuf>,
    /// Output of `append`, `receipt`, `list`, `read`, `evidence` or `prove`; `-` is stdin
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let epochs = match &arguments.epochs {
        Some(path) => {
            read_epochs_from(&arguments.cluster.get_cluster_file(), path).or_usage_error()?
        }
        None => arguments.cluster.load_epochs()?,
    };
    let mut verifier = Verifier { epochs, tally: VerdictTally::default() };
    for path in &arguments.files {
        verifier.verify_file(path)?;
    }
    verifier.tally.check_validity()?;
    let line_count = verifier.tally.line_count;
    print_line(format_args!("{line_count} of {line_count} lines are valid"))
}

struct Verifier {
    /// Grows with the `epoch_proofs` of each line, and applies to all later lines.
    epochs: EpochChain,
    tally: VerdictTally,
}

impl Verifier {
    fn verify_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let progress = start_progress_counter("lines verified");
        let mut verifier = FileVerifier::default();
        for group in read_document_groups(path)? {
            for verdict in verifier.verify_group(&mut self.epochs, &group?) {
                self.record_verdict(path, verdict, &progress);
            }
        }
        verifier
            .finish()
            .into_iter()
            .for_each(|verdict| self.record_verdict(path, verdict, &progress));
        Ok(())
    }

    fn record_verdict(&mut self, path: &Path, verdict: Verdict, progress: &ProgressBar) {
        progress.inc(verdict.document_count);
        if let Some(InvalidLine { line_number, message }) = self.tally.record_verdict(verdict) {
            let path = path.display();
            progress.suspend(|| print_progress(format_args!("{path}:{line_number}: {message}")));
        }
    }
}
