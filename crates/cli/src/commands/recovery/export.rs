//! `nuvale recovery export`: writes a stopped survivor's report.

use std::fs;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow};
use nuvale_api::epoch_file::{extend_from_file, get_epoch_file, read_epochs};
use nuvale_api::files::{create_file, read_cluster_file, read_key_file, read_toml_file};
use nuvale_execution::{
    BlockKey, CommittedState, FullBlock, HistoryReport, RECENT_BLOCK_COUNT, merge_ranges,
};
use nuvale_node::{
    NodeSettings, SignedLosses, StoredWitness, check_history_is_kept, get_received_epoch_file,
    get_restore_marker_file,
};
use nuvale_recovery::{Survivor, UnprovedLog, build_report, format_ranges};
use nuvale_storage::{
    DeferrableParts, HistoryScan, Holding, Ledger, LogReader, Storage, StorageError, StorageOptions,
};
use nuvale_types::{Committee, Epoch, EpochChain, EpochProof, Height, NodeId};

use super::counter::load_counter;
use crate::commands::node::NodeLocation;
use crate::commands::service_user::check_node_user;
use crate::exit::ClassifyError;
use crate::output::{print_progress, start_progress_counter};

/// The most batch bytes in a report's committed blocks.
const MAX_COMMITTED_BYTES: usize = 64 << 20;
/// The newest bytes of the history that are read without `--verify-history`. Nothing may have read them yet.
const TAIL_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    location: NodeLocation,
    /// The report to create. It has the payloads of the last blocks
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Get the counter from the enclave that listens on this socket, instead of from its file
    #[arg(long, value_name = "PATH")]
    enclave_socket: Option<PathBuf>,
    /// Do not read the segments that only the archive has. The report then lists their positions as missing
    #[arg(long)]
    skip_archive: bool,
    /// Read the whole history, instead of its end and the damage that the node has recorded. Use it before
    /// `declare-loss`, and not while appends are stopped
    #[arg(long)]
    verify_history: bool,
}

pub fn export_report(arguments: &ExportArguments) -> anyhow::Result<()> {
    let ExportArguments { location, output, enclave_socket, skip_archive, verify_history } =
        arguments;
    let (directory, node_id) = (location.get_directory(), location.node_id);
    let genesis = read_cluster_file(directory.get_cluster_file()).or_usage_error()?;
    let host_key = read_key_file(directory.get_host_key_file(node_id)).or_usage_error()?;
    check_node_user(location).or_usage_error()?;
    if !skip_archive {
        print_progress(format_args!(
            "reading the log of node {node_id}; an unreachable archive delays that by \
             minutes, unless you pass --skip-archive"
        ));
    }
    let mut storage = open_log(location, Committee::from_genesis(genesis)?, *skip_archive)
        .with_context(|| format!("cannot open the log of node {node_id}"))?;
    let (cluster_file, data_directory) =
        (directory.get_cluster_file(), location.get_data_directory()?);
    let losses =
        SignedLosses::load_files(&cluster_file, &data_directory, &storage.ledger.get_epochs());
    storage.apply_lost_ranges(&losses.get_ranges());
    let unconfirmed_cause = storage.is_state_unconfirmed().then(|| {
        UnprovedLog::Storage(
            "its log was replayed past a signed loss, and it has not joined since".into(),
        )
    });
    let dropped_blocks = find_dropped_history(&cluster_file, &storage, node_id);
    let Storage { recovered, ledger, .. } = storage;
    let (counter, attachments) =
        load_counter(location, enclave_socket.as_deref(), recovered.state.epochs())?;
    let witness = StoredWitness::read_file(&data_directory).witness;
    let counter = unconfirmed_cause.or(find_lost_writes(location)?).map_or(counter, Err);
    let counter = counter.and_then(|counter| {
        match witness.is_some_and(|it| it.exceeds_counter_and_log(&counter, &recovered)) {
            true => Err(UnprovedLog::OldCounterAndLog),
            false => Ok(counter),
        }
    });
    let later_proofs = read_later_proofs(location, recovered.state.epochs())
        .context("cannot use the node's saved epochs; replace the file with another party's copy")
        .or_usage_error()?;
    let committed_blocks = read_last_committed_blocks(&ledger, &recovered.state);
    let committed_count = committed_blocks.len();
    let max_tail_bytes = if *verify_history { u64::MAX } else { TAIL_BYTES };
    let scan = HistoryScan { reads_archive: !skip_archive, max_tail_bytes, ..Default::default() };
    let missing_history = scan_history(&ledger, &recovered.state, node_id, scan, dropped_blocks);
    let (report, cause) = build_report(Survivor {
        node_id,
        host_key: host_key.public_key(),
        recovered,
        counter,
        attachments,
        committed_blocks,
        missing_history,
        later_proofs,
    });
    // Only its owner can read the file, because it has payloads.
    let result = create_file(output, 0o600, &report.sign_and_encode(&host_key));
    result.with_context(|| format!("cannot create {output:?}")).or_usage_error()?;
    if let Some(cause) = cause {
        print_progress(format_args!(
            "warning: node {node_id} does not count as a survivor, because {cause}. A plan keeps the \
             blocks of this report, and must retire the node's keys"
        ));
    }
    let state = &report.recovered.state;
    let uncommitted_count = report.recovered.uncommitted_blocks.len() - committed_count;
    print_progress(format_args!(
        "node {node_id}: epoch {}, {} certified entries, {uncommitted_count} later blocks",
        state.committee().epoch(),
        state.tip().checkpoint.size,
    ));
    Ok(())
}

/// The proofs of both saved files that follow `logged_epochs`. One may have a plan's proof of a change, and
/// the other its commit.
fn read_later_proofs(
    location: &NodeLocation,
    logged_epochs: &EpochChain,
) -> anyhow::Result<Vec<Arc<EpochProof>>> {
    let (mut installed, mut received) = (logged_epochs.clone(), logged_epochs.clone());
    extend_from_file(
        &mut installed,
        &get_epoch_file(&location.get_directory().get_cluster_file()),
    )?;
    extend_from_file(&mut received, &get_received_epoch_file(&location.get_data_directory()?))?;
    Ok([&installed, &received]
        .map(|it| it.get_proofs_after(logged_epochs.current().epoch()))
        .concat())
}

/// J4: the blocks up to the end of the last part that is of another branch. The node serves none of them.
fn find_dropped_history(
    cluster_file: &Path,
    storage: &Storage,
    node_id: NodeId,
) -> Option<Range<BlockKey>> {
    storage.history.iter().rev().find_map(|part| {
        let error = check_history_is_kept(cluster_file, storage.recovered.state.epochs(), part).err()?;
        print_progress(format_args!(
            "warning: the report lists the positions of node {node_id} below {} as missing, because {error}",
            part.target().size
        ));
        Some((Epoch(0), Height(1))..part.get_missing_blocks().end)
    })
}

/// Also warns of missing positions.
fn scan_history(
    ledger: &Ledger,
    state: &CommittedState,
    node_id: NodeId,
    scan: HistoryScan<'_>,
    dropped_blocks: Option<Range<BlockKey>>,
) -> HistoryReport {
    let progress = start_progress_counter("bytes of history read");
    let record_progress = &|byte_count| progress.inc(byte_count as u64);
    let holdings = ledger.scan_holdings(HistoryScan { record_progress, ..scan });
    progress.finish_and_clear();
    let [local_count, archived_count] =
        [Holding::Local, Holding::Archived].map(|holding| holdings.count_entries(holding));
    print_progress(format_args!(
        "node {node_id} holds {local_count} entries on its disk, and {archived_count} in its archive"
    ));
    let positions = holdings.list_unreadable_positions();
    if !positions.is_empty() {
        print_progress(format_args!(
            "warning: node {node_id} lacks history, so another survivor must have positions {}",
            format_ranges(&positions)
        ));
    }
    let has_unread_blocks = ledger.exceeds_scanned_tail(scan);
    let missing_blocks =
        merge_ranges(holdings.list_unreadable_blocks().into_iter().chain(dropped_blocks));
    HistoryReport { has_unread_blocks, ..ledger.build_history_report(missing_blocks, state) }
}

/// R2, R5: a restored or damaged log may lack blocks that the node has voted for, whatever its counter says.
fn find_lost_writes(location: &NodeLocation) -> anyhow::Result<Option<UnprovedLog>> {
    let path = location.get_data_directory()?;
    let (marker_file, damage_path) = (get_restore_marker_file(&path), path.join("damaged"));
    let has_damage = match fs::read_dir(&damage_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => false,
        entries => {
            entries.with_context(|| format!("cannot list {damage_path:?}"))?.next().is_some()
        }
    };
    let cause = match (marker_file.try_exists()?, has_damage) {
        (true, _) => format!("{marker_file:?} declares that its state was lost or restored"),
        (false, true) => format!(
            "its log has lost records, as {damage_path:?} shows (delete that directory if the node has been ready since its newest file was written)"
        ),
        (false, false) => return Ok(None),
    };
    Ok(Some(UnprovedLog::Storage(cause)))
}

/// Fails if the node is running, or if a start would remove damaged records from its log.
fn open_log(
    location: &NodeLocation,
    genesis: Committee,
    skip_archive: bool,
) -> anyhow::Result<Storage> {
    let path = location.get_data_directory()?;
    // Unlike `nuvale_storage::open`, this does not create a missing log.
    LogReader::open(&path)?;
    let options = StorageOptions {
        scrub_bytes_per_second: Some(0),
        refuses_lost_records: true,
        // The report lists the positions of a deferred part as missing.
        deferrable_parts: DeferrableParts::History,
        defers_after_one_retry: skip_archive,
        moved_archive_url: read_archive_url(location),
        // An unusable file is reported after the replay.
        known_epochs: read_epochs(location.get_directory().get_cluster_file()).ok(),
        installed_loss_directory: Some(
            location.get_directory().get_cluster_file().with_file_name("."),
        ),
        ..StorageOptions::default()
    };
    nuvale_storage::open(&path, genesis, options, drop).map_err(|error| match error {
        StorageError::LostRecords(_) => anyhow!(
            "{error}. Copy {path:?}, start the node together with the other survivors, stop them, and \
             export each again. If this error remains, see \"A damaged survivor\" in the manual's \
             disaster-recovery.md"
        ),
        _ => error.into(),
    })
}

/// A backup's manifest has the URL of its time. Unusable settings do not prevent an export.
fn read_archive_url(location: &NodeLocation) -> Option<String> {
    let path = location.get_directory().get_settings_file(location.node_id);
    let settings = path.exists().then(|| read_toml_file::<NodeSettings>(&path))?;
    let warn = |error: &_| print_progress(format_args!("warning: ignoring the settings: {error}"));
    Some(settings.inspect_err(warn).ok()?.archive?.url)
}

/// With these blocks, a plan serves the survivors that lag, and their states check this one's stream
/// heads. No safety rule needs them, so the list starts after any that is unreadable.
fn read_last_committed_blocks(ledger: &Ledger, state: &CommittedState) -> Vec<Arc<FullBlock>> {
    let list_heights = |epoch| {
        let top = state.epochs().find_last_proposed_block(epoch).unwrap_or(state.tip());
        (1..=top.height.0).rev().map(move |height| (epoch, Height(height)))
    };
    let mut total_bytes = 0;
    let read_block = |(epoch, height)| {
        let stored = ledger.read_limited_blocks(epoch, height, 1, 0).ok()?.blocks.pop()?;
        let block = stored.hash_batches().ok()?;
        total_bytes += block.get_batch_bytes();
        (total_bytes <= MAX_COMMITTED_BYTES).then(|| Arc::new(block))
    };
    let heights = (0..=state.committee().epoch().0).rev().map(Epoch).flat_map(list_heights);
    let mut blocks: Vec<_> =
        heights.take(RECENT_BLOCK_COUNT as usize).map_while(read_block).collect();
    blocks.reverse();
    blocks
}
