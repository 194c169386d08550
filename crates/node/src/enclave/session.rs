//! Starts or finds the enclave's process, and connects to it.

use std::ffi::OsString;
use std::fmt;
use std::io::{self, ErrorKind};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, bail, ensure};
use nuvale_consensus::{CounterWitness, EnclaveChannel};
use nuvale_enclave::{
    Counter, Identity, PROTOCOL_VERSION, ProcessError, Request, Response, read_frame, write_frame,
};
use parking_lot::Mutex;

const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(5);
const THREAD_LIMIT_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long one attempt waits for the enclave's first frames and for its counter.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug)]
pub enum EnclaveSource {
    /// Run this command with `--socket PATH` appended, and again whenever it is killed. It must exit
    /// when its standard input closes.
    Child { program: PathBuf, arguments: Vec<OsString> },
    /// Connect to an enclave that the operator runs.
    Socket(PathBuf),
}

impl fmt::Display for EnclaveSource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Child { .. } => write!(formatter, "the enclave process"),
            Self::Socket(path) => write!(formatter, "the enclave at {}", path.display()),
        }
    }
}

/// The enclave's process ended by itself: a file is unusable, or a write failed (R5).
#[derive(Debug, thiserror::Error)]
#[error("the enclave process ended with {0}")]
pub struct EnclaveExit(pub ExitStatus);

/// Carries blocking calls, one at a time.
#[derive(Clone)]
pub struct ControlStream(Arc<Mutex<UnixStream>>);

impl ControlStream {
    pub fn call_enclave(&self, request: &Request) -> io::Result<Response> {
        let stream = &*self.0.lock();
        write_frame(stream, request)?;
        read_frame(stream)
    }
}

/// Connections to one run of the enclave process.
pub struct EnclaveSession {
    proposal_stream: UnixStream,
    counter_stream: UnixStream,
    pub control_stream: ControlStream,
    child: Option<Child>,
}

/// What to ask of each enclave that is reached.
pub struct SessionOptions<'a> {
    /// Runs before the first request.
    pub check_identity: &'a dyn Fn(&Identity) -> anyhow::Result<()>,
    /// R2.
    pub declare_lost_state: bool,
    /// R2: the counter is brought up to it, or else gets lost state.
    pub witness: Option<&'a CounterWitness>,
    /// `None` keeps trying.
    pub timeout: Option<Duration>,
}

pub struct OpenedSession {
    pub session: EnclaveSession,
    pub identity: Identity,
    pub counter: Counter,
    pub attachments: Vec<Vec<u8>>,
}

impl EnclaveSession {
    /// An enclave may be killed at any point of this, so every I/O error leads to another attempt.
    pub fn open(source: &EnclaveSource, options: &SessionOptions) -> anyhow::Result<OpenedSession> {
        let started_at = Instant::now();
        // The socket's name exists until the first answer, which shows that the child has set it up.
        let directory;
        let path = match source {
            EnclaveSource::Socket(path) => path.clone(),
            EnclaveSource::Child { .. } => {
                directory = tempfile::tempdir()
                    .context("cannot create a directory for the enclave's socket")?;
                directory.path().join("enclave.sock")
            }
        };
        let mut child = None;
        loop {
            keep_child_running(&mut child, source, &path)?;
            let error = match Self::connect(&path, options) {
                Ok(mut opened) => {
                    opened.session.child = child;
                    return Ok(opened);
                }
                Err(error) => error,
            };
            let has_timed_out = options.timeout.is_some_and(|limit| started_at.elapsed() > limit);
            if has_timed_out || !error.is::<io::Error>() {
                return Err(error.context(format!("cannot use {source}")));
            }
            std::thread::sleep(CONNECT_RETRY_INTERVAL);
        }
    }

    /// Like [`EnclaveSession::open`], and retries while a thread limit keeps the child from starting.
    pub fn reopen_session(
        source: &EnclaveSource,
        options: &SessionOptions,
    ) -> anyhow::Result<OpenedSession> {
        loop {
            match Self::open(source, options) {
                Err(error) if is_thread_limit_error(&error) => {
                    tracing::warn!("at the limit of threads or processes, retrying: {error:#}");
                    std::thread::sleep(THREAD_LIMIT_RETRY_INTERVAL);
                }
                result => return result,
            }
        }
    }

    fn connect(path: &Path, options: &SessionOptions) -> anyhow::Result<OpenedSession> {
        let (control_stream, identity) = open_stream(path, options)?;
        let (proposal_stream, _) = open_stream(path, options)?;
        let (counter_stream, _) = open_stream(path, options)?;
        let control_stream = ControlStream(Arc::new(Mutex::new(control_stream)));
        // The first stream answers last, which shows that all three lead to one process.
        let request = if options.declare_lost_state {
            Request::DeclareLostState
        } else {
            Request::GetCounter
        };
        let fetch_counter = |request| match control_stream.call_enclave(&request)? {
            Response::Counter(counter) => Ok(*counter),
            response => bail!("it answered {request:?} with {response:?}"),
        };
        let mut counter = fetch_counter(request)?;
        let witness = CounterWitness::from_stored(options.witness.cloned(), identity.key);
        if let Some(request) = witness.find_start_request(&counter) {
            if request == Request::DeclareLostState {
                tracing::warn!(
                    "the enclave's counter is older than its signatures: it has lost state"
                );
            }
            control_stream.call_enclave(&request)?;
            counter = fetch_counter(Request::GetCounter)?;
        }
        let attachments = match control_stream.call_enclave(&Request::GetAttachments)? {
            Response::Attachments(attachments) => attachments,
            response => bail!("it answered GetAttachments with {response:?}"),
        };
        for stream in [&proposal_stream, &counter_stream, &control_stream.0.lock()] {
            stream.set_read_timeout(None)?;
        }
        let session = Self { proposal_stream, counter_stream, control_stream, child: None };
        Ok(OpenedSession { session, identity, counter, attachments })
    }

    pub fn get_stream(&self, channel: EnclaveChannel) -> &UnixStream {
        match channel {
            EnclaveChannel::Proposal => &self.proposal_stream,
            EnclaveChannel::Counter => &self.counter_stream,
        }
    }

    /// Makes the consensus thread replace this session, unless `stream` is of an earlier one.
    pub fn handle_failed_call(&self, stream: &ControlStream) {
        if Arc::ptr_eq(&self.control_stream.0, &stream.0) {
            let _ = self.counter_stream.shutdown(std::net::Shutdown::Both);
        }
    }

    /// Closes the streams. Fails if the child ended by itself.
    pub fn close(self) -> anyhow::Result<()> {
        for stream in [&self.proposal_stream, &self.counter_stream] {
            let _ = stream.shutdown(std::net::Shutdown::Both);
        }
        // `wait` closes the child's standard input first.
        self.child.map_or(Ok(()), |mut child| Ok(check_exit_status(child.wait()?)?))
    }
}

fn open_stream(path: &Path, options: &SessionOptions) -> anyhow::Result<(UnixStream, Identity)> {
    let stream = UnixStream::connect(path)?;
    stream.set_read_timeout(Some(RESPONSE_TIMEOUT))?;
    let version: u32 = read_frame(&stream).map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => io::Error::other(format!(
            "it sent no protocol version in {RESPONSE_TIMEOUT:?}: it hangs"
        )),
        _ => error,
    })?;
    ensure!(
        version == PROTOCOL_VERSION,
        "it has enclave protocol {version}, expected {PROTOCOL_VERSION}: install nuvale and \
         nuvale-enclave of one release, and restart both"
    );
    let identity = read_frame(&stream)?;
    (options.check_identity)(&identity)?;
    Ok((stream, identity))
}

/// Starts the child, unless the operator runs the enclave. Starts it again if it was killed.
fn keep_child_running(
    child: &mut Option<Child>,
    source: &EnclaveSource,
    socket: &Path,
) -> anyhow::Result<()> {
    let EnclaveSource::Child { program, arguments } = source else { return Ok(()) };
    match child.as_mut().map(Child::try_wait).transpose()? {
        Some(None) => return Ok(()),
        Some(Some(status)) => check_exit_status(status)?,
        None => {}
    }
    let mut command = Command::new(program);
    // In its own process group it outlives a Ctrl-C, so that the node can hand over.
    command.args(arguments).arg("--socket").arg(socket).stdin(Stdio::piped()).process_group(0);
    *child = Some(command.spawn().context("cannot start the enclave process")?);
    Ok(())
}

/// Whether the child, or one of its threads, could not start because of `EAGAIN`.
fn is_thread_limit_error(error: &anyhow::Error) -> bool {
    let exit_code = error.downcast_ref().and_then(|EnclaveExit(status)| status.code());
    exit_code == Some(ProcessError::THREAD_LIMIT_EXIT_CODE.into())
        || error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == ErrorKind::WouldBlock)
}

fn check_exit_status(status: ExitStatus) -> Result<(), EnclaveExit> {
    (status.success() || status.signal().is_some()).then_some(()).ok_or(EnclaveExit(status))
}
