//! `nuvale verify`: checks lines of JSON against the genesis configuration, without a network.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use indicatif::ProgressBar;
use nuvale_api::epoch_file::read_epochs_from;
use nuvale_client::format_json;
use nuvale_client::{
    CutoffTracker, FileVerifier, InvalidLine, Omissions, ProvedFact, Verdict, VerdictTally,
};
use nuvale_types::{Cutoff, Entry, EpochChain, MemberStatement};

use crate::exit::ClassifyError;
use crate::options::ClusterOption;
use crate::output::{print_line, print_progress, start_progress_counter};
use crate::proof_file::read_document_groups;

/// Verify receipts, evidence and proofs offline
#[derive(clap::Args)]
#[command(after_help = "\
Exits 1 if any line is invalid, if an input has none, or if a statement or a gateway's list is incomplete.
The verdict also names what valid lines do not prove: gaps, and leaves without a payload.
After a proof of `nuvale cutoff`, it says for each receipt whether that is before the cutoff.

Examples:
  nuvale verify --cluster ledger/cluster.toml receipts.jsonl
  nuvale verify cutoff.json receipts.jsonl
  nuvale evidence | nuvale verify -")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterOption,
    /// The epoch proofs, from `nuvale epochs` [default: cluster.epochs.json beside cluster.toml]
    #[arg(long, value_name = "FILE")]
    epochs: Option<PathBuf>,
    /// Print what each valid line proves
    #[arg(long)]
    show: bool,
    /// Also exit 1 if there is a gap, or a leaf without a payload
    #[arg(long)]
    require_complete: bool,
    /// Output of `append`, `receipt`, `list`, `inbox`, `find`, `statement`, `read`, `cutoff`, `evidence` or `prove`; `-` is stdin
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
    let mut verifier = Verifier {
        epochs,
        shows_facts: arguments.show,
        tally: VerdictTally::default(),
        cutoffs: CutoffTracker::default(),
    };
    for path in &arguments.files {
        let earlier_count = verifier.tally.line_count;
        verifier.verify_file(path)?;
        let is_empty = verifier.tally.line_count == earlier_count;
        ensure!(!is_empty, "the input {path:?} contains no receipt, evidence or proof");
    }
    if verifier.cutoffs.is_cutoff_after_leaves() {
        print_progress(format_args!(
            "warning: a cutoff applies only to later lines, so give it before the receipts"
        ));
    }
    verifier.tally.check_validity()?;
    let line_count = verifier.tally.line_count;
    print_line(format_args!("{line_count} of {line_count} lines are valid"))?;
    let Omissions { hash_only_count, gap_count, gaps } = verifier.tally.find_omissions();
    if hash_only_count > 0 {
        print_line(format_args!(
            "not proved: the content of {hash_only_count} leaves that have only a leaf_hash"
        ))?;
    }
    gaps.iter().try_for_each(|gap| print_line(format_args!("not proved: the missing {gap}")))?;
    if let further_count @ 1.. = gap_count - gaps.len() as u64 {
        print_line(format_args!("not proved: the entries in {further_count} further gaps"))?;
    }
    ensure!(
        !arguments.require_complete || hash_only_count + gap_count == 0,
        "--require-complete: {gap_count} gaps, and {hash_only_count} leaves without content"
    );
    Ok(())
}

struct Verifier {
    /// Grows with the `epoch_proofs` of each line, and applies to all later lines.
    epochs: EpochChain,
    shows_facts: bool,
    tally: VerdictTally,
    cutoffs: CutoffTracker,
}

impl Verifier {
    fn verify_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let progress = start_progress_counter("lines verified");
        let mut verifier = FileVerifier::with_list_checks();
        for group in read_document_groups(path)? {
            for verdict in verifier.verify_group(&mut self.epochs, &group?) {
                self.record_verdict(path, verdict, &progress)?;
            }
        }
        verifier
            .finish_lists()
            .into_iter()
            .try_for_each(|verdict| self.record_verdict(path, verdict, &progress))
    }

    fn record_verdict(
        &mut self,
        path: &Path,
        mut verdict: Verdict,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        let (path, line_number) = (path.display(), verdict.line_number);
        progress.inc(verdict.document_count);
        let relation =
            self.cutoffs.record_verdict(&mut verdict, &self.epochs).map(|it| it.to_string());
        let is_shown = self.shows_facts
            || matches!(verdict.fact, Some(ProvedFact::Cutoff { .. } | ProvedFact::Statement(_)));
        let fact = is_shown.then(|| describe_fact(&verdict, &self.epochs)).flatten();
        for description in fact.into_iter().chain(relation) {
            progress.suspend(|| print_line(format_args!("{path}:{line_number}: {description}")))?;
        }
        if let Some(InvalidLine { message, .. }) = self.tally.record_verdict(verdict) {
            progress.suspend(|| print_progress(format_args!("{path}:{line_number}: {message}")));
        }
        Ok(())
    }
}

fn describe_fact(verdict: &Verdict, epochs: &EpochChain) -> Option<String> {
    let ledger = verdict.result.as_ref().ok()?.as_ref().map_or_else(String::new, |line| {
        let time = line.certificate.get_time().map(|time| format!(", recorded by {time}"));
        format!(
            "the ledger of size {}{}",
            line.certificate.checkpoint().size,
            time.unwrap_or_default()
        )
    });
    Some(match verdict.fact.as_ref()? {
        ProvedFact::Leaf { position, entry: Some(entry), .. } => {
            let Entry { member_id, stream_id, sequence, payload, .. } = entry;
            let name = epochs.find_member_name(*member_id).map(|name| format!(" ({name:?})"));
            let name = name.unwrap_or_default();
            // Both forms escape what a terminal would interpret.
            let payload = str::from_utf8(payload)
                .map_or_else(|_| format!("{payload:?}"), |text| format!("{text:?}"));
            let envelope = (entry.get_envelope())
                .map(|fields| format_json(&fields.to_envelope()).expect("it is valid JSON"));
            let envelope =
                envelope.map_or_else(String::new, |json| format!(", with the envelope {json}"));
            format!(
                "member {member_id}{name}, stream {stream_id}, sequence {sequence} is at position \
                 {position} of {ledger}{envelope}: {payload}"
            )
        }
        ProvedFact::Leaf { position, leaf_hash, .. } => {
            format!("leaf hash {leaf_hash} is at position {position} of {ledger}")
        }
        ProvedFact::Leaves { count, coverage, .. } => {
            let hash_only_count = coverage.hash_only_count;
            format!(
                "the {count} leaves from this line on are in {ledger}; {hash_only_count} of them have only a leaf_hash"
            )
        }
        ProvedFact::Prefix(old) => {
            format!("size {} with root {} is a prefix of {ledger}", old.size, old.root)
        }
        ProvedFact::Cutoff { cutoff: Cutoff { time, checkpoint }, .. } => {
            format!("the ledger has size {} at the cutoff {time}", checkpoint.size)
        }
        ProvedFact::Statement(statement) => {
            let MemberStatement { member_id, sent_count, received_count, since, until, .. } =
                &**statement;
            let since =
                since.as_ref().map_or("the ledger's start".into(), |it| it.cutoff.time.to_string());
            format!(
                "member {member_id} sent {sent_count} and received {received_count} entries between {since} and {}",
                until.cutoff.time
            )
        }
        ProvedFact::BrokenEnclave { node_id, kind, epoch } => {
            let kind = serde_json::json!(kind);
            format!("the enclave of node {node_id} was broken in epoch {epoch}: {kind}")
        }
    })
}
