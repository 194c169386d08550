//! `nuvale audit`: verifies every entry, and compares copies, receipts and an earlier audit.

mod known_epochs;
mod receipts;
mod summary;

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::num::NonZero;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use nuvale_api::epoch_file::get_epoch_file;
use nuvale_api::files::replace_file;
use nuvale_audit::{
    Audit, AuditCheckpoint, AuditError, CopySummary, DirectorySource, NodeSource, Report, Source,
    find_forked_nodes, wait_for_forked_nodes,
};
use nuvale_client::{ClientOptions, Cluster, TimeBound, TimeRange, format_evidence_line};
use nuvale_storage::{ArchiveError, ArchiveFault, StorageError};
use nuvale_types::{Committee, Epoch, EpochChain, NodeId, VerifiedEvidence};

use self::summary::{ProgressDisplay, print_summary};

use crate::exit::{ClassifyError, UnavailableError, UsageError};
use crate::key_option::KeyOption;
use crate::options::{ClusterOption, TimeoutOption};
use crate::output::print_progress;

/// Verify every entry of the ledger, and compare its copies
#[derive(clap::Args)]
#[command(after_help = "\
Trusts only the cluster file. Exits 1 with the first bad position.

Examples:
  nuvale audit --key ledger/auditor.key
  nuvale audit --data-dir ledger/nodes/0/data --resume audit.checkpoint
  nuvale audit --key ledger/auditor.key --since 2027-01-07 --until 2027-01-08
  nuvale audit --archive s3://bucket/prefix
  nuvale audit --data-dir copy-a --data-dir copy-b --receipts bank-7.jsonl")]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterOption,
    /// A node's data directory, or a copy of it; repeat it to compare several
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directories: Vec<PathBuf>,
    /// An archive, as s3://bucket/prefix or file:///directory; repeatable
    #[arg(long = "archive", value_name = "URL")]
    archive_urls: Vec<String>,
    /// The auditor's key, to read from running nodes
    #[arg(long, env = "NUVALE_KEY", value_name = "KEY", hide_env_values = true)]
    #[arg(required_unless_present_any = ["data_directories", "archive_urls"])]
    key: Option<KeyOption>,
    /// Audit this node's copy; repeat it to compare several
    #[arg(long = "node", value_name = "I", requires = "key")]
    nodes: Vec<NodeId>,
    /// Saved receipts, statements or proofs that the ledger must agree with; repeatable
    #[arg(long = "receipts", value_name = "FILE")]
    receipt_files: Vec<PathBuf>,
    /// Also count what each member has sent and received from this time on, like `nuvale statement`
    #[arg(long, value_name = "TIME")]
    since: Option<TimeBound>,
    /// Also count what each member has sent and received before this time
    #[arg(long, value_name = "TIME")]
    until: Option<TimeBound>,
    /// Continue from the audit checkpoint in this file, if it exists, and save the new one there
    #[arg(long = "resume", value_name = "FILE")]
    resume_file: Option<PathBuf>,
    /// Also verify again what the checkpoint of --resume covers
    #[arg(long = "full", requires = "resume_file")]
    is_full: bool,
    /// Where the evidence of a fork is appended
    #[arg(long, value_name = "FILE", default_value = "audit-evidence.jsonl")]
    evidence_file: PathBuf,
    /// Read each copy at no more than N MB/s [default: 250 while its node is busy, else no limit]
    #[arg(long, value_name = "N")]
    max_mb_per_s: Option<NonZero<u32>>,
    #[command(flatten)]
    timeout: TimeoutOption,
    /// Print the result as one line of JSON
    #[arg(long = "json")]
    is_json: bool,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let start = Instant::now();
    let genesis = Committee::clone(arguments.cluster.load_epochs()?.get_committee(Epoch(0))?);
    let audit = prepare_audit(&arguments, &genesis).await?;
    let (sources, resume_file) = (audit.sources.clone(), arguments.resume_file.clone());
    let save_progress = move |checkpoint: AuditCheckpoint| {
        let (Some(path), size) = (resume_file, checkpoint.totals.checkpoint.size) else { return };
        match save_checkpoint(&path, &checkpoint) {
            Ok(()) => print_progress(format_args!("the next audit resumes after {size} entries")),
            Err(error) => print_progress(format_args!("error: {error:#}")),
        }
    };
    let run_audit = move || {
        let display = ProgressDisplay::start();
        audit.run_resumably(|progress| display.update(progress), save_progress)
    };
    let report = tokio::task::block_in_place(run_audit).map_err(classify_error)?;
    match print_summary(&report, start.elapsed(), arguments.is_json) {
        Err(error) if report.outcome.is_err() => print_progress(format_args!("error: {error:#}")),
        result => result?,
    }
    let Report { outcome, epochs, copies, .. } = report;
    // A copy on a disk may end in an epoch that a disaster recovery has dropped.
    let is_online = sources.iter().all(|source| matches!(source, Source::Node(_)));
    if is_online && outcome.is_ok() && !epochs.proofs().is_empty() {
        let epoch_file = get_epoch_file(&arguments.cluster.get_cluster_file());
        Cluster::with_epoch_file(EpochChain::clone(&epochs), epoch_file).update_epoch_file();
    }
    match (outcome, &arguments.resume_file) {
        (Ok(_), None) => check_last_segments(&copies),
        (Ok(checkpoint), Some(path)) => {
            save_checkpoint(path, &checkpoint).and_then(|()| check_last_segments(&copies))
        }
        (Err(finding), _) => {
            if !finding.evidence.is_empty() {
                let saved = save_evidence(&arguments.evidence_file, &finding.evidence, &epochs);
                let submitted = submit_evidence(&sources, &finding.evidence).await;
                for error in [saved, submitted].into_iter().filter_map(Result::err) {
                    print_progress(format_args!("error: {error:#}"));
                }
            }
            Err(finding.into())
        }
    }
}

/// Fails if a data directory shows that its log continues. Every archive lacks the newest segments.
fn check_last_segments(copies: &[CopySummary]) -> anyhow::Result<()> {
    let incomplete = copies.iter().find(|copy| copy.lacks_later_segments && !copy.is_archive);
    incomplete.map_or(Ok(()), |copy| {
        Err(classify_error(AuditError::MissingSegments { name: copy.name.clone() }))
    })
}

impl Arguments {
    /// `None` stands for any node. `NUVALE_KEY` alone does not add the cluster to other sources.
    fn list_pinned_nodes(&self) -> Vec<Option<NodeId>> {
        match self.nodes.is_empty()
            && self.data_directories.is_empty()
            && self.archive_urls.is_empty()
        {
            true => vec![None],
            false => self.nodes.iter().copied().map(Some).collect(),
        }
    }

    fn load_losses(&self) -> anyhow::Result<nuvale_audit::ResumeStates> {
        let (cluster_file, epochs) = (self.cluster.get_cluster_file(), self.cluster.load_epochs()?);
        Ok(nuvale_node::read_resume_states(&cluster_file, &self.data_directories, &epochs).into())
    }

    async fn open_sources(
        &self,
        genesis: &Committee,
        min_size: u64,
    ) -> anyhow::Result<Vec<Source>> {
        let mut sources = Vec::new();
        for path in &self.data_directories {
            fs::read_dir(path).with_context(|| format!("cannot open {path:?}")).or_usage_error()?;
            let source = DirectorySource::open_with_archive_urls(
                path,
                genesis.ledger_id(),
                &self.archive_urls,
            )
            .map_err(classify_error)?;
            sources.push(Source::Directory(source));
        }
        for url in &self.archive_urls {
            let copies = DirectorySource::open_archive_with_losses(
                url,
                genesis.ledger_id(),
                &self.load_losses()?,
            );
            sources.extend(copies.map_err(classify_error)?.into_iter().map(Source::Directory));
        }
        let connect = |pinned_node| self.connect_node(pinned_node, min_size);
        let connected = try_join_all(self.list_pinned_nodes().into_iter().map(connect)).await?;
        sources.extend(connected.into_iter().flatten().map(|node| Source::Node(node.into())));
        Ok(sources)
    }

    /// Without `pinned_node`, a forked cluster gives one node of each of two sides.
    async fn connect_node(
        &self,
        pinned_node: Option<NodeId>,
        min_size: u64,
    ) -> anyhow::Result<Vec<NodeSource>> {
        let key = self.key.as_ref().context("--key is missing").or_usage_error()?.load_signer()?;
        let options =
            ClientOptions { pinned_node, timeout: self.timeout.duration, ..Default::default() };
        let epochs = self.cluster.load_epochs()?;
        let search_options = ClientOptions { timeout: options.timeout / 4, ..options.clone() };
        let repeated_search = wait_for_forked_nodes(&epochs, &key, search_options.clone());
        let nodes = tokio::select! {
            source = NodeSource::connect(epochs.clone(), &key, options.clone(), min_size) => match source {
                Err(error @ nuvale_client::Error::Fork(_)) if pinned_node.is_none() => {
                    find_forked_nodes(&epochs, &key, search_options).await.ok_or(error)?
                }
                source => return Ok(vec![source?]),
            },
            nodes = repeated_search, if pinned_node.is_none() => nodes,
        };
        Ok(nodes.connect_nodes(&key, &options).await)
    }
}

async fn prepare_audit(arguments: &Arguments, genesis: &Committee) -> anyhow::Result<Audit> {
    let mut audit = Audit::new(genesis.clone(), Vec::new());
    audit.is_full = arguments.is_full;
    let times = TimeRange::from_bounds(arguments.since, arguments.until).or_usage_error()?;
    audit.times = Some(times).filter(|times| *times != TimeRange::default());
    audit.losses = arguments.load_losses()?;
    audit.max_bytes_per_second =
        arguments.max_mb_per_s.and_then(|rate| NonZero::new(u64::from(rate.get()) * 1_000_000));
    if let Some(path) = &arguments.resume_file {
        audit.earlier = load_checkpoint(path, genesis)
            .with_context(|| format!("cannot resume from {path:?}"))
            .or_usage_error()?;
    }
    audit.expectations = receipts::load_expectations(arguments, &audit).await?;
    let earlier_size = audit.earlier.as_ref().map_or(0, |earlier| earlier.totals.checkpoint.size);
    let min_size = audit.expectations.get_highest_size().max(earlier_size);
    audit.sources = arguments.open_sources(genesis, min_size).await?;
    Ok(audit)
}

fn load_checkpoint(path: &Path, genesis: &Committee) -> anyhow::Result<Option<AuditCheckpoint>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(Some(AuditCheckpoint::decode(genesis.clone(), &bytes?)?)),
    }
}

fn save_checkpoint(path: &Path, checkpoint: &AuditCheckpoint) -> anyhow::Result<()> {
    replace_file(path, &checkpoint.encode())
        .with_context(|| format!("cannot save the audit checkpoint in {path:?}"))
        .map_err(|error| UnavailableError(error).into())
}

fn classify_error(error: impl Into<AuditError>) -> anyhow::Error {
    let error = error.into();
    match error {
        AuditError::Storage(StorageError::Archive(ArchiveError { fault, .. })) => match fault {
            ArchiveFault::Misconfigured | ArchiveFault::Denied => UsageError(error.into()).into(),
            _ if fault.is_damage() => error.into(),
            _ => UnavailableError(error.into()).into(),
        },
        AuditError::Client(error) => error.into(),
        AuditError::MissingBlock { .. }
        | AuditError::SlowNode { .. }
        | AuditError::MissingAttachments { .. }
        | AuditError::MissingSegments { .. }
        | AuditError::MissingEntries { .. }
        | AuditError::Thread(_)
        | AuditError::Storage(
            StorageError::MissingHistory
            | StorageError::MissingArchivedHistory(_)
            | StorageError::MissingJoinedLog(_)
            | StorageError::UnsupportedVersion { .. }
            | StorageError::UnknownSchema { .. }
            | StorageError::Io { .. },
        ) => UnavailableError(error.into()).into(),
        _ => error.into(),
    }
}

fn save_evidence(
    path: &Path,
    evidence: &[VerifiedEvidence],
    epochs: &EpochChain,
) -> anyhow::Result<()> {
    let mut lines = Vec::new();
    evidence.iter().try_for_each(|proof| format_evidence_line(&mut lines, proof, epochs))?;
    append_lines(path, &lines).with_context(|| format!("cannot save the evidence in {path:?}"))?;
    print_progress(format_args!("saved {} proofs of broken enclaves in {path:?}", evidence.len()));
    Ok(())
}

/// Starts on a new line, and leaves no partial line after a failed write.
fn append_lines(path: &Path, lines: &[u8]) -> std::io::Result<()> {
    let mut file = File::options().create(true).read(true).append(true).open(path)?;
    let (length, mut last_byte) = (file.metadata()?.len(), *b"\n");
    if length > 0 {
        file.read_exact_at(&mut last_byte, length - 1)?;
    }
    let separator: &[u8] = if last_byte == *b"\n" { b"" } else { b"\n" };
    file.write_all(&[separator, lines].concat()).inspect_err(|_| drop(file.set_len(length)))?;
    file.sync_all()
}

async fn submit_evidence(sources: &[Source], evidence: &[VerifiedEvidence]) -> anyhow::Result<()> {
    let submissions = sources.iter().filter_map(|source| match source {
        Source::Node(node) => Some(node.submit_evidence(evidence)),
        Source::Directory(_) => None,
    });
    let results = join_all(submissions).await;
    results.into_iter().collect::<Result<(), _>>().context("cannot submit the evidence")
}
