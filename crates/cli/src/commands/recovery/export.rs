//! `nuvale recovery export`: writes a stopped survivor's report.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use nuvale_api::epoch_file::{extend_from_file, get_epoch_file};
use nuvale_api::files::{read_cluster_file, read_key_file};
use nuvale_execution::{Attachment, CommittedState, FullBlock, RECENT_BLOCK_COUNT};
use nuvale_node::{
    get_incomplete_marker_file, get_received_epoch_file, get_restore_marker_file,
    has_unrecorded_restore,
};
use nuvale_operator_rules::{ReportKind, check_counter};
use nuvale_storage::{
    DeferrableParts, HistoryScan, Ledger, LogReader, MissingHistory, Storage, StorageOptions,
    get_dirty_marker_file,
};
use nuvale_types::{Committee, Epoch, EpochChain, EpochProof, Height, NodeId};

use super::counter::load_counter;
use super::history::format_ranges;
use super::report::SurvivorReport;
use crate::commands::node::NodeLocation;
use crate::exit::ClassifyError;
use crate::output::{print_progress, start_progress_counter};

/// The most batch bytes in a report's committed blocks.
const MAX_COMMITTED_BYTES: usize = 64 << 20;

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
    /// Accept a lost or restored counter. The plan must retire the node's keys
    #[arg(long)]
    ignore_counter: bool,
    /// Do not read the segments that only the archive has. The report then lists their positions as missing
    #[arg(long)]
    skip_archive: bool,
}

pub fn export_report(arguments: &ExportArguments) -> anyhow::Result<()> {
    let ExportArguments { location, output, enclave_socket, ignore_counter, skip_archive } =
        arguments;
    let (directory, node_id) = (location.get_directory(), location.node_id);
    let genesis = read_cluster_file(directory.get_cluster_file()).or_usage_error()?;
    let host_key = read_key_file(directory.get_host_key_file(node_id)).or_usage_error()?;
    let describe_refusal = || format!("node {node_id} cannot count as a survivor");
    check_not_restored(location).with_context(describe_refusal)?;
    if !skip_archive {
        print_progress(format_args!(
            "reading the whole history of node {node_id}; an unreachable archive delays that by \
             minutes, unless you pass --skip-archive"
        ));
    }
    let Storage { mut recovered, ledger, .. } =
        open_complete_log(location, Committee::from_genesis(genesis)?, *skip_archive)
            .with_context(describe_refusal)?;
    let loaded_counter =
        load_counter(location, enclave_socket.as_deref(), recovered.state.epochs());
    if *ignore_counter {
        check_clean_stop(location).with_context(describe_refusal)?;
        check_incomplete_marker(location).with_context(describe_refusal)?;
        // An outdated counter still proves the votes that it has.
        if let Ok((mut counter, _)) = loaded_counter {
            counter.has_lost_state = false;
            check_counter(&counter, &recovered).with_context(describe_refusal)?;
        }
    } else {
        let (mut counter, attachments) = loaded_counter?;
        let host_key_file = directory.get_host_key_file(node_id);
        counter.has_lost_state |=
            has_unrecorded_restore(&location.get_data_directory()?, &host_key_file, &counter)?;
        recovered.add_attached_blocks(&Attachment::decode_all(&attachments));
        check_counter(&counter, &recovered).with_context(describe_refusal)?;
    }
    let later_proofs = &read_later_proofs(location, recovered.state.epochs())
        .context("cannot use the node's saved epochs; replace the file with another party's copy")
        .or_usage_error()?;
    let missing_history = scan_history(&ledger, node_id, !skip_archive);
    let (state, uncommitted_count) = (&recovered.state, recovered.uncommitted_blocks.len());
    recovered.uncommitted_blocks.splice(0..0, read_last_committed_blocks(&ledger, state));
    let kind = if *ignore_counter { ReportKind::CounterIgnored } else { ReportKind::Ordinary };
    let result = SurvivorReport::write(
        output,
        kind,
        node_id,
        &host_key,
        &recovered,
        &missing_history,
        later_proofs,
    );
    result.with_context(|| format!("cannot create {output:?}")).or_usage_error()?;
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
    Ok([&installed, &received].map(|it| &it.proofs()[logged_epochs.proofs().len()..]).concat())
}

/// Also warns of missing positions.
fn scan_history(ledger: &Ledger, node_id: NodeId, reads_archive: bool) -> MissingHistory {
    let progress = start_progress_counter("bytes of history read");
    let record_progress = &|byte_count| progress.inc(byte_count as u64);
    let missing = ledger.find_missing_history(HistoryScan { reads_archive, record_progress });
    progress.finish_and_clear();
    if !missing.positions.is_empty() {
        print_progress(format_args!(
            "warning: node {node_id} lacks history, so another survivor must have positions {}",
            format_ranges(&missing.positions)
        ));
    }
    missing
}

/// R2: a restored log may lack blocks that the node has voted for, whatever its counter says.
fn check_not_restored(location: &NodeLocation) -> anyhow::Result<()> {
    let marker_file = get_restore_marker_file(&location.get_data_directory()?);
    ensure!(
        !marker_file.try_exists()?,
        "{marker_file:?} declares that its state was lost or restored, so its log may lack the last \
         blocks; leave it out"
    );
    Ok(())
}

/// S3: after any other stop of release 0.3.0, the node's last blocks may be only in its counter file.
fn check_clean_stop(location: &NodeLocation) -> anyhow::Result<()> {
    let marker_file = get_dirty_marker_file(&location.get_data_directory()?);
    ensure!(
        !marker_file.try_exists()?,
        "it has not stopped cleanly under release 0.3.0, so its log may lack the last blocks; omit \
         --ignore-counter if its counter is intact, and otherwise leave it out. Deleting \
         {marker_file:?} admits it as a faulty survivor, which can lose acknowledged entries"
    );
    Ok(())
}

/// Fails if a start has found a wipe or a restore, and the node has not voted since.
fn check_incomplete_marker(location: &NodeLocation) -> anyhow::Result<()> {
    let marker_file = get_incomplete_marker_file(&location.get_data_directory()?);
    ensure!(
        !marker_file.try_exists()?,
        "{marker_file:?} shows that its log was wiped or restored, and it has not voted since; leave it out"
    );
    Ok(())
}

/// Fails if the node is running, or if there is a sign that its log lacks a block that it voted for.
fn open_complete_log(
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
        ..StorageOptions::default()
    };
    let storage = nuvale_storage::open(&path, genesis, options, drop)?;
    let damage_path = path.join("damaged");
    let has_damage = match fs::read_dir(&damage_path) {
        Err(error) if error.kind() == ErrorKind::NotFound => false,
        entries => {
            entries.with_context(|| format!("cannot list {damage_path:?}"))?.next().is_some()
        }
    };
    ensure!(
        !has_damage,
        "its log has lost records, as {damage_path:?} shows; delete that directory only if the node has \
         been ready since its newest file was written, and otherwise leave the node out"
    );
    Ok(storage)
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
