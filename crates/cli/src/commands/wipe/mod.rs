//! `nuvale wipe`: erases a node's copy of the ledger once enough others are verified (J5).

mod dropped_blocks;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::replace_file;
use nuvale_client::{Client, ClientOptions, Cluster, WipeCheck};
use nuvale_node::get_restore_marker_file;
use nuvale_storage::{LockedDirectory, find_ledger_id, read_archive_id};
use nuvale_types::{LedgerId, NodeId};
use rustix::process::{Pid, Signal, kill_process};

use self::dropped_blocks::DroppedBlockCheck;
use super::node::NodeLocation;
use crate::commands::service_user::check_node_user;
use crate::exit::ClassifyError;
use crate::key_option::KeyOption;
use crate::options::TimeoutOption;
use crate::output::print_progress;

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Erase a node's copy of the ledger, if enough other copies are intact
///
/// Run it on the node's machine, as its user. The node may run, or be unable to start. More than max_faulty
/// other nodes first read their whole copies, which can take days. The command then stops
/// the node with SIGTERM, checks those copies again, and erases the log and the index. It keeps the
/// counter, the evidence and the archive's objects. At its next start, the node fetches the ledger again.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  nuvale wipe --cluster-dir ledger --node 3")]
pub struct Arguments {
    #[command(flatten)]
    location: NodeLocation,
    /// An operator's key, for a node that was removed or has lost its keys [default: the node's host key]
    #[arg(long, value_name = "KEY")]
    key: Option<KeyOption>,
    #[command(flatten)]
    timeout: TimeoutOption,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (node_id, path) = (arguments.location.node_id, arguments.location.get_data_directory()?);
    check_node_user(&arguments.location).or_usage_error()?;
    let client = create_client(&arguments).or_usage_error()?;
    check_directory(&path, client.cluster().get_epochs().ledger_id()).or_usage_error()?;
    let directory = LockedDirectory::try_lock(&path).or_usage_error()?;
    if !directory.as_ref().map_or(Ok(false), LockedDirectory::finish_wipe)? {
        // A node may start during the verification.
        drop(directory);
        let cluster_file = arguments.location.get_directory().get_cluster_file();
        let dropped_blocks = DroppedBlockCheck::new(cluster_file, path.clone());
        let directory = check_other_copies(&client, node_id, &path, dropped_blocks).await?;
        // R2: the counter stays, and the log no longer has the blocks that it has voted for.
        let marker_file = get_restore_marker_file(&path);
        replace_file(&marker_file, &[])
            .with_context(|| format!("cannot create {marker_file:?}"))?;
        directory.erase_copy().context("the wipe may be unfinished: repeat the command")?;
    }
    print_progress(format_args!("erased the copy of node {node_id}: start it to fetch the ledger"));
    Ok(())
}

fn create_client(arguments: &Arguments) -> anyhow::Result<Client> {
    let directory = arguments.location.get_directory();
    let epochs =
        read_epochs(directory.get_cluster_file()).context("cannot load the cluster file")?;
    let host_key_file = directory.get_host_key_file(arguments.location.node_id);
    let key = arguments
        .key
        .clone()
        .unwrap_or_else(|| host_key_file.into_os_string().into())
        .load_signer()?;
    let options = ClientOptions { timeout: arguments.timeout.duration, ..Default::default() };
    Ok(Client::new(Cluster::from_epochs(epochs), key, options))
}

/// A log that is too damaged to name its ledger passes.
fn check_directory(path: &Path, expected: LedgerId) -> anyhow::Result<()> {
    anyhow::ensure!(path.is_dir(), "{path:?} is no directory: check --node and --state-dir");
    let actual = find_ledger_id(path)?.unwrap_or(expected);
    anyhow::ensure!(actual == expected, "{path:?} holds ledger {actual}, expected {expected}");
    Ok(())
}

/// Returns the lock under which the copies were confirmed.
async fn check_other_copies(
    client: &Client,
    node_id: NodeId,
    path: &Path,
    mut dropped_blocks: DroppedBlockCheck,
) -> anyhow::Result<LockedDirectory> {
    let archive_id = read_archive_id(path)
        .context("cannot identify the node's archive: set the node's AWS_ variables")
        .or_usage_error()?;
    let mut check = WipeCheck::new(client, node_id, archive_id);
    let is_running = || !list_node_processes(path).is_empty();
    let result = check.verify_other_copies(is_running).await;
    let is_removed = client.cluster().get_committee().find_node(node_id).is_none();
    if result.is_err() && (is_removed || !is_running()) {
        let change = format!("submit `configuration propose --readd {node_id}`, and ");
        print_progress(format_args!(
            "if the other nodes need this copy for a repair, {}start node {node_id}",
            if is_removed { &change } else { "" }
        ));
    }
    result.context("nothing was erased")?;
    let get_epochs = || client.cluster().get_epochs();
    // The scan can take hours. A further round learns the epochs and verifies the entries of that time.
    if dropped_blocks.scan_segments(&get_epochs()).context("nothing was erased")? {
        check.verify_other_copies(is_running).await.context("nothing was erased")?;
        dropped_blocks.check_blocks(&get_epochs()).context("nothing was erased")?;
    }
    let directory = stop_node(path).await?;
    let result = check.confirm_other_copies().await.map_err(anyhow::Error::from);
    (result.and_then(|()| dropped_blocks.check_blocks(&get_epochs())))
        .with_context(|| format!("nothing was erased, and node {node_id} is stopped"))?;
    Ok(directory)
}

async fn stop_node(path: &Path) -> anyhow::Result<LockedDirectory> {
    let mut signaled_ids = None;
    loop {
        if let Some(directory) = LockedDirectory::try_lock(path)? {
            return Ok(directory);
        }
        let process_ids = list_node_processes(path);
        if signaled_ids.is_none() {
            print_progress(format_args!(
                "the other copies are intact: waiting until no process uses {path:?}"
            ));
        }
        // A supervisor may restart the node before this process has the lock.
        let signaled_ids: &mut Vec<Pid> = signaled_ids.get_or_insert_default();
        for process_id in process_ids {
            if !signaled_ids.contains(&process_id) {
                signaled_ids.push(process_id);
                if let Err(error) = kill_process(process_id, Signal::TERM) {
                    print_progress(format_args!("cannot stop process {process_id}: {error}"));
                }
            }
        }
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    }
}

/// The visible processes of `nuvale node` that have opened the lock file of the data directory `path`.
fn list_node_processes(path: &Path) -> Vec<Pid> {
    let identify_file = |path: PathBuf| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let list_paths =
        |path: &Path| fs::read_dir(path).into_iter().flatten().flatten().map(|it| it.path());
    let Some(lock_id) = identify_file(LockedDirectory::get_lock_file(path)) else {
        return Vec::new();
    };
    let find_node = |process_path: PathBuf| {
        let process_id = Pid::from_raw(process_path.file_name()?.to_str()?.parse().ok()?)?;
        let arguments = fs::read(process_path.join("cmdline")).ok()?;
        arguments.split(|byte| *byte == 0).find(|argument| *argument == b"node")?;
        let mut open_ids = list_paths(&process_path.join("fd")).filter_map(identify_file);
        open_ids.any(|id| id == lock_id).then_some(process_id)
    };
    list_paths("/proc".as_ref()).filter_map(find_node).collect()
}
