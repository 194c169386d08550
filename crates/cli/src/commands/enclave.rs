//! `nuvale enclave`: becomes the `nuvale-enclave` that is installed beside this executable.

use std::io::{self, ErrorKind};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use nuvale_enclave::{ProcessOptions, format_version, run_process};

use super::node::NodeLocation;
use crate::exit::{ClassifyError, ThreadLimitError, UnavailableError};

/// Run a node's enclave as a service of its own
///
/// `nuvale node` starts its enclave by itself. Use this command to run the enclave under another
/// user, and pass the same path to `nuvale node --enclave-socket`. It runs the `nuvale-enclave` of
/// the same version in this executable's directory, or else its own copy of that code.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    location: NodeLocation,
    /// The Unix socket to listen on. Its owner and group may connect
    #[arg(long, value_name = "PATH")]
    socket: PathBuf,
    /// Exit when standard input closes
    #[arg(long, hide = true)]
    exit_with_parent: bool,
    /// Write the counter through the page cache
    #[arg(long)]
    no_direct_io: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { location, socket, exit_with_parent, no_direct_io } = arguments;
    let executable = std::env::current_exe()?.with_file_name("nuvale-enclave");
    if has_same_version(&executable).map_err(classify_start_error)? {
        let mut command = Command::new(&executable);
        command.args(location.build_arguments()).arg("--socket").arg(socket);
        command.args(no_direct_io.then_some("--no-direct-io"));
        let error = command.args(exit_with_parent.then_some("--exit-with-parent")).exec();
        return Err(classify_start_error(error))
            .with_context(|| format!("cannot run {}", executable.display()));
    }
    crate::stderr::start_writer_thread().map_err(classify_start_error)?;
    tracing::warn!(
        "{} is missing or is not {}, so the enclave runs from the node's executable",
        executable.display(),
        format_version()
    );
    let (directory, node_id) = (location.get_directory(), location.node_id);
    let state_directory = location.state_directory;
    let options = ProcessOptions {
        directory,
        node_id,
        state_directory,
        socket,
        exit_with_parent,
        no_direct_io,
    };
    match run_process(&options) {
        Err(error) if error.is_out_of_space() => Err(UnavailableError(error.into()).into()),
        Err(error) if error.is_out_of_threads() => Err(ThreadLimitError(error.into()).into()),
        Err(error) if error.is_transient() => Err(error.into()),
        outcome => outcome.or_usage_error(),
    }
}

/// Fails only at a limit of processes, which says nothing about `executable`.
fn has_same_version(executable: &Path) -> io::Result<bool> {
    match Command::new(executable).arg("--version").output() {
        Ok(output) => Ok(output.stdout.trim_ascii_end() == format_version().as_bytes()),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(error),
        Err(_) => Ok(false),
    }
}

fn classify_start_error(error: io::Error) -> anyhow::Error {
    if error.kind() != ErrorKind::WouldBlock {
        return error.into();
    }
    ThreadLimitError(anyhow::Error::new(error).context("cannot start a thread or a process")).into()
}
