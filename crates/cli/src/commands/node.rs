//! `nuvale node`: runs one node in the foreground.

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::Context;
use nuvale_api::epoch_file::read_epochs;
use nuvale_api::files::{ClusterDirectory, FileError, check_exists, read_key_file, read_toml_file};
use nuvale_node::{EnclaveSource, MismatchError, NodeExit, NodeOptions, NodeSettings, run_node};
use nuvale_storage::{
    ArchiveFault, StorageError, build_runtime_with_blocking_thread, check_data_directory,
    guard_data_directory,
};
use nuvale_testkit::faults::FaultyReplica;
use nuvale_types::NodeId;
use rustix::fs::Mode;
use rustix::process::{WaitOptions, umask, wait};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::exit::{ClassifyError, UsageError, exit_without_handlers, report_outcome};
use crate::options::ClusterDirectoryOption;
use crate::runtime::listen_for_shutdown;

const CHILD_EXIT_TIMEOUT: Duration = Duration::from_secs(10);

/// Where a node's keys and state are.
#[derive(clap::Args)]
pub struct NodeLocation {
    #[command(flatten)]
    cluster: ClusterDirectoryOption,
    /// The node's ID
    #[arg(long = "node", value_name = "I")]
    pub node_id: NodeId,
    /// Keep data/ and enclave/ under S/I/ [default: the S of `init`, else D/nodes/I/]
    #[arg(long = "state-dir", value_name = "S")]
    pub state_directory: Option<PathBuf>,
}

impl NodeLocation {
    pub fn get_directory(&self) -> ClusterDirectory {
        self.cluster.get_directory()
    }

    pub fn get_data_directory(&self) -> anyhow::Result<PathBuf> {
        self.get_directory()
            .get_data_directory(self.node_id, self.state_directory.as_deref())
            .or_usage_error()
    }

    pub fn get_counter_directory(&self) -> anyhow::Result<PathBuf> {
        self.get_directory()
            .get_counter_directory(self.node_id, self.state_directory.as_deref())
            .or_usage_error()
    }

    /// The options that name this location.
    pub fn build_arguments(&self) -> Vec<OsString> {
        let mut arguments = vec!["--node".into(), self.node_id.to_string().into()];
        arguments.extend(["--cluster-dir".into(), self.get_directory().path().into()]);
        arguments.extend(
            self.state_directory.iter().flat_map(|path| ["--state-dir".into(), path.into()]),
        );
        arguments
    }
}

/// Run one node in the foreground
///
/// On SIGINT or SIGTERM a leader hands over before it exits.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  nuvale node --cluster-dir ledger --node 3")]
pub struct Arguments {
    #[command(flatten)]
    location: NodeLocation,
    /// Declare that the node's counter was restored from a copy, so that it signs nothing twice
    #[arg(long)]
    restored: bool,
    /// Use the enclave that listens on this socket, instead of starting one
    #[arg(long, value_name = "PATH")]
    enclave_socket: Option<PathBuf>,
    /// Do not compress this node's batches, so that their length reveals nothing about their content
    #[arg(long, env = "NUVALE_NO_COMPRESSION")]
    no_compression: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    // Payloads stay private also where a library creates the file, such as in an archive's directory.
    umask(Mode::RWXG | Mode::RWXO);
    crate::stderr::start_writer_thread()?;
    let options = match load_options(arguments) {
        // A supervisor does not restart a node after a usage error.
        Err(error) if error.downcast_ref().is_some_and(FileError::is_transient) => {
            return Err(error);
        }
        result => result.or_usage_error()?,
    };
    let runtime = build_runtime_with_blocking_thread(
        tokio::runtime::Builder::new_multi_thread().thread_name("network"),
        options.settings.get_worker_thread_count(),
    )
    .context("cannot start the network threads")?;
    let shutdown = runtime.block_on(async { listen_for_shutdown() })?;
    // Tokio's handlers outlive its runtime, and would consume a signal that precedes the restart.
    let [has_signal, is_restarting] = <[Arc<AtomicBool>; 2]>::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, has_signal.clone())?;
        signal_hook::flag::register_conditional_shutdown(signal, 0, is_restarting.clone())?;
    }
    guard_data_directory(&options.data_directory, exit_after_replacement)
        .context("cannot start the directory-guard thread")?;
    let outcome = runtime.block_on(run_node(options, shutdown));
    runtime.shutdown_background();
    // The replacement may have caused an error, after which a supervisor would restart the node.
    check_data_directory();
    match outcome {
        Ok(NodeExit::Stop) => Ok(()),
        Ok(NodeExit::Restart) => {
            is_restarting.store(true, Ordering::SeqCst);
            if has_signal.load(Ordering::SeqCst) { Ok(()) } else { restart_process() }
        }
        Err(error) if is_usage_error(&error) => Err(UsageError(error).into()),
        Err(error) => Err(error),
    }
}

/// A supervisor does not restart a node after a usage error. The new directory may be half copied.
fn exit_after_replacement(data_directory: &Path) -> ! {
    // Further callers wait for the exit.
    static EXIT_LOCK: Mutex<()> = Mutex::new(());
    let _guard = EXIT_LOCK.lock();
    let error = anyhow::anyhow!(
        "the data directory {data_directory:?} was moved, deleted or replaced while the node ran: \
         complete its restore, and then start the node"
    );
    let exit_code = report_outcome(Err(UsageError(error).into()));
    drop(crate::stderr::FlushGuard);
    exit_without_handlers(exit_code)
}

/// Keeps the process ID, so the node needs no supervisor, and one that exists sees no exit.
fn restart_process() -> anyhow::Result<()> {
    // The new image cannot reap this enclave, and its own needs the lock on the counter.
    let deadline = Instant::now() + CHILD_EXIT_TIMEOUT;
    while wait(WaitOptions::NOHANG).is_ok() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(5));
    }
    drop(crate::stderr::FlushGuard);
    // The counter has recorded the loss (R2), and a vote may have cleared it since.
    let mut arguments = std::env::args_os().filter(|argument| argument != "--restored");
    let name = arguments.next().unwrap_or_default();
    let error = Command::new(find_running_executable()?).arg0(name).args(arguments).exec();
    Err(error).context("cannot restart with the adopted snapshot or epochs: start the node again")
}

/// An upgrade replaces the file while the node runs, and must not take effect before the operator's
/// restart. Linux then reports a path that does not exist, and keeps the old file in `/proc`.
fn find_running_executable() -> std::io::Result<PathBuf> {
    std::env::current_exe().map(|path| if path.exists() { path } else { "/proc/self/exe".into() })
}

fn is_usage_error(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(StorageError::Archive(error)) => {
            matches!(error.fault, ArchiveFault::Misconfigured | ArchiveFault::Foreign)
        }
        Some(StorageError::InvalidOption(_)) => true,
        _ => error.is::<MismatchError>(),
    }
}

fn load_options(
    Arguments { location, restored, enclave_socket, no_compression }: Arguments,
) -> anyhow::Result<NodeOptions> {
    let (directory, node_id) = (location.get_directory(), location.node_id);
    let known_epochs = read_epochs(directory.get_cluster_file())?;
    known_epochs.current().configuration().validate_key_points()?;
    for path in [directory.get_host_key_file(node_id), directory.get_enclave_key_file(node_id)] {
        nuvale_client::report_readable_secret(&path);
    }
    let host_key = read_key_file(directory.get_host_key_file(node_id))
        .with_context(|| format!("cannot load the host key of node {node_id}"))?;
    let settings_file = directory.get_settings_file(node_id);
    let settings: NodeSettings = if check_exists(&settings_file)? {
        read_toml_file(settings_file)?
    } else {
        NodeSettings::default()
    };
    let enclave = match enclave_socket {
        Some(path) => EnclaveSource::Socket(path),
        None => EnclaveSource::Child {
            program: find_running_executable()?,
            arguments: [
                vec!["enclave".into(), "--exit-with-parent".into()],
                location.build_arguments(),
                Vec::from_iter(
                    (settings.tuning.direct_io == Some(false)).then(|| "--no-direct-io".into()),
                ),
            ]
            .concat(),
        },
    };
    Ok(NodeOptions {
        known_epochs,
        directory,
        node_id,
        host_key,
        data_directory: location.get_data_directory()?,
        enclave,
        is_restored: restored,
        compresses_batches: !no_compression,
        settings,
        fault_injector: Some(|replica, test_switch| {
            Box::new(FaultyReplica::new(replica, test_switch))
        }),
    })
}
