//! The arguments, messages and exit codes of `nuvale-enclave`.

use std::ffi::OsString;
use std::io::{Write, stderr, stdout};
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::Duration;

use lexopt::prelude::*;
use nuvale_files::ClusterDirectory;

use crate::process::{PROTOCOL_VERSION, ProcessError, ProcessOptions, run_process};

const STDERR_TIMEOUT: Duration = Duration::from_secs(1);
const HELP: &str = "\
Holds a node's signing key and counter, and signs for that node on a Unix socket

Usage: nuvale-enclave --cluster-dir D --node I [--state-dir S] --socket PATH

Options:
      --cluster-dir D  The directory that holds cluster.toml and nodes/I/enclave.key
      --node I         The node's ID
      --state-dir S    Keep the counter in S/I/enclave/ [default: the S of `init`, else D/nodes/I/]
      --socket PATH    The socket to listen on. Its owner and group may connect
      --no-direct-io   Write the counter through the page cache
  -h, --help           Print help
  -V, --version        Print version";

enum Command {
    Print(String),
    Run(ProcessOptions),
}

/// What `nuvale-enclave --version` prints.
pub fn format_version() -> String {
    format!("nuvale-enclave {} (protocol {PROTOCOL_VERSION})", env!("CARGO_PKG_VERSION"))
}

/// `arguments` excludes the program's name. Exit code 2 is an unusable argument or file, 3 a full disk, and 4 a thread limit.
pub fn run_command_line(arguments: impl Iterator<Item = OsString>) -> ExitCode {
    crate::init_process::exit_on_signals_as_init(&std::sync::Arc::new(true.into()));
    let (exit_code, message) = match parse_arguments(lexopt::Parser::from_args(arguments)) {
        Err(error) => (2, format!("{error}; see --help")),
        Ok(Command::Print(text)) => {
            return ExitCode::from(u8::from(writeln!(stdout(), "{text}").is_err()));
        }
        Ok(Command::Run(options)) => match run_process(&options) {
            Ok(()) => return ExitCode::SUCCESS,
            Err(error) if error.is_out_of_space() => {
                (ProcessError::FULL_DISK_EXIT_CODE, error.to_string())
            }
            Err(error) if error.is_out_of_threads() => {
                (ProcessError::THREAD_LIMIT_EXIT_CODE, error.to_string())
            }
            Err(error) if error.is_transient() => (1, error.to_string()),
            Err(error) => (2, error.to_string()),
        },
    };
    // The process must end even if nobody reads its stderr.
    let (sender, written) = mpsc::channel();
    let write_message = move || sender.send(writeln!(stderr(), "error: {message}"));
    if std::thread::Builder::new().spawn(write_message.clone()).is_err() {
        write_message().ok();
    }
    let _ = written.recv_timeout(STDERR_TIMEOUT);
    ExitCode::from(exit_code)
}

fn parse_arguments(mut parser: lexopt::Parser) -> Result<Command, lexopt::Error> {
    let (mut directory, mut node_id, mut state_directory, mut socket) = (None, None, None, None);
    let (mut exit_with_parent, mut no_direct_io) = (false, false);
    while let Some(argument) = parser.next()? {
        match argument {
            Long("cluster-dir") => directory = Some(ClusterDirectory::new(parser.value()?)),
            Long("node") => node_id = Some(parser.value()?.parse()?),
            Long("state-dir") => state_directory = Some(parser.value()?.into()),
            Long("socket") => socket = Some(parser.value()?.into()),
            Long("exit-with-parent") => exit_with_parent = true,
            Long("no-direct-io") => no_direct_io = true,
            Short('h') | Long("help") => return Ok(Command::Print(HELP.to_owned())),
            Short('V') | Long("version") => return Ok(Command::Print(format_version())),
            _ => return Err(argument.unexpected()),
        }
    }
    Ok(Command::Run(ProcessOptions {
        directory: directory.ok_or("--cluster-dir is missing")?,
        node_id: node_id.ok_or("--node is missing")?,
        state_directory,
        socket: socket.ok_or("--socket is missing")?,
        exit_with_parent,
        no_direct_io,
    }))
}
