//! The enclave's process: loads the key and the counter, and serves each connection on a thread.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};
use nuvale_files::{
    ClusterDirectory, FileError, is_out_of_space, read_cluster_file, read_key_file,
};
use nuvale_types::{LedgerId, NodeId, PublicKey};

use crate::{Enclave, write_frame};

/// Changes with the encoding of [`Identity`], of a request or of a response.
pub const PROTOCOL_VERSION: u32 = 6;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// The enclave starts each connection with a frame that holds [`PROTOCOL_VERSION`], and then this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Identity {
    pub ledger_id: LedgerId,
    pub key: PublicKey,
    /// The enclave could not check that the counter is its own.
    pub is_counter_unowned: bool,
}

pub struct ProcessOptions {
    pub directory: ClusterDirectory,
    pub node_id: NodeId,
    pub state_directory: Option<PathBuf>,
    pub socket: PathBuf,
    /// Exit when standard input closes.
    pub exit_with_parent: bool,
    /// Write the counter through the page cache. That is slower, and is for comparisons: see
    /// `journal/storage.md`.
    pub no_direct_io: bool,
}

#[derive(Debug, thiserror::Error)]
pub enum ProcessError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("{mismatch} (from {} and {})", key_file.display(), cluster_file.display())]
    ForeignCounter { mismatch: io::Error, key_file: PathBuf, cluster_file: PathBuf },
    #[error("cannot {action} {}: {cause}", path.display())]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
}

impl ProcessError {
    /// The exit code after [`ProcessError::is_out_of_space`]. A host that has started the process then waits.
    pub const FULL_DISK_EXIT_CODE: u8 = 3;
    /// The exit code after [`ProcessError::is_out_of_threads`]. A running host then starts the process again.
    pub const THREAD_LIMIT_EXIT_CODE: u8 = 4;

    /// Whether a restart may succeed. A supervisor does not restart the process after any other error.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Io { .. }) || matches!(self, Self::File(error) if error.is_transient())
    }

    pub fn is_out_of_threads(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if cause.kind() == io::ErrorKind::WouldBlock)
    }

    pub fn is_out_of_space(&self) -> bool {
        matches!(self, Self::Io { cause, .. } if is_out_of_space(cause))
    }
}

fn describe_failure(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> ProcessError {
    move |cause| ProcessError::Io { action, path: path.to_owned(), cause }
}

/// Returns when the parent has exited, or when a write of the counter has failed (R5).
pub fn run_process(options: &ProcessOptions) -> Result<(), ProcessError> {
    let ProcessOptions { directory, node_id, state_directory, socket, .. } = options;
    // A core dump would contain the key, and a limit on its size does not apply to a piped `core_pattern`.
    #[cfg(target_os = "linux")]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)
        .map_err(|error| describe_failure("disable core dumps for", socket)(error.into()))?;
    let (cluster_file, key_file) =
        (directory.get_cluster_file(), directory.get_enclave_key_file(*node_id));
    let (genesis, key) = (read_cluster_file(&cluster_file)?, read_key_file(&key_file)?);
    let (ledger_id, public_key) = (genesis.compute_digest(), key.public_key());
    let counter_directory =
        directory.get_counter_directory(*node_id, state_directory.as_deref())?;
    let enclave = Enclave::open(key, ledger_id, genesis.test_ledger, &counter_directory).map_err(
        |error| match error.kind() {
            io::ErrorKind::InvalidData => {
                ProcessError::ForeignCounter { mismatch: error, key_file, cluster_file }
            }
            _ => describe_failure("open the counter in", &counter_directory)(error),
        },
    )?;
    if options.no_direct_io {
        enclave
            .disable_direct_io()
            .map_err(describe_failure("open the counter in", &counter_directory))?;
    }
    let identity =
        Identity { ledger_id, key: public_key, is_counter_unowned: enclave.is_counter_unowned() };
    let listener = bind_socket(socket).map_err(describe_failure("listen on", socket))?;

    // The first thread that reports an outcome ends the process.
    let (outcomes, first_outcome) = mpsc::channel();
    if options.exit_with_parent {
        let outcomes = outcomes.clone();
        let await_parent =
            move || outcomes.send(io::copy(&mut io::stdin(), &mut io::sink()).map(drop));
        thread::Builder::new()
            .spawn(await_parent)
            .map_err(describe_failure("start a thread for", socket))?;
    }
    let accept = move || accept_connections(&listener, &Arc::new(enclave), identity, &outcomes);
    thread::Builder::new().spawn(accept).map_err(describe_failure("start a thread for", socket))?;
    let outcome = first_outcome.recv().expect("the listener's thread holds a sender");
    outcome.map_err(describe_failure("write the counter in", &counter_directory))
}

fn accept_connections(
    listener: &UnixListener,
    enclave: &Arc<Enclave>,
    identity: Identity,
    outcomes: &mpsc::Sender<io::Result<()>>,
) {
    for stream in listener.incoming() {
        let (enclave, outcomes) = (enclave.clone(), outcomes.clone());
        let serve_stream = move |stream: UnixStream| {
            write_frame(&stream, &PROTOCOL_VERSION).ok()?;
            let is_counter_unowned = identity.is_counter_unowned && enclave.is_counter_unowned();
            write_frame(&stream, &Identity { is_counter_unowned, ..identity }).ok()?;
            outcomes.send(Err(enclave.serve_connection(&stream).err()?)).ok()
        };
        // Without a descriptor or a thread, the connection waits or is closed, and the host tries again.
        if stream.and_then(|it| thread::Builder::new().spawn(move || serve_stream(it))).is_err() {
            thread::sleep(ACCEPT_RETRY_INTERVAL);
        }
    }
}

/// The counter's lock shows that a socket at `path` is left over from an earlier run.
fn bind_socket(path: &Path) -> io::Result<UnixListener> {
    if fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket()) {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o660))?;
    Ok(listener)
}
