//! The host's side of the enclave's socket.

use std::ffi::OsString;
use std::io::{self, BufReader};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, bail};
use nuvale_consensus::{EnclaveLane, TestSwitch};
use nuvale_enclave::{Counter, Request, Response, read_frame, write_frame};
use parking_lot::Mutex;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug)]
pub enum EnclaveSource {
    /// Run this command with `--socket PATH` appended, and again whenever it is killed. It must exit
    /// when its standard input closes.
    Child { program: PathBuf, arguments: Vec<OsString> },
    /// Connect to an enclave that the operator runs.
    Socket(PathBuf),
}

/// Connections to one run of the enclave process.
pub struct EnclaveSession {
    proposal_lane: UnixStream,
    counter_lane: UnixStream,
    /// Carries blocking calls.
    control_lane: UnixStream,
    child: Option<Child>,
}

impl EnclaveSession {
    /// Returns the session and the enclave's counter.
    pub fn open(
        source: &EnclaveSource,
        declare_lost_state: bool,
    ) -> anyhow::Result<(Self, Counter)> {
        // The socket's name exists until the first answer, which shows that the child has set it up.
        let directory;
        let session = match source {
            EnclaveSource::Socket(path) => Self::connect(path, None)?,
            EnclaveSource::Child { program, arguments } => {
                directory = tempfile::tempdir()
                    .context("cannot create a directory for the enclave's socket")?;
                let path = directory.path().join("enclave.sock");
                let mut command = Command::new(program);
                // In its own process group it outlives a Ctrl-C, so that the node can hand over.
                command
                    .args(arguments)
                    .arg("--socket")
                    .arg(&path)
                    .stdin(Stdio::piped())
                    .process_group(0);
                Self::connect(
                    &path,
                    Some(command.spawn().context("cannot start the enclave process")?),
                )?
            }
        };
        let request =
            if declare_lost_state { Request::DeclareLostState } else { Request::GetCounter };
        match call_enclave(&session.control_lane, &request)
            .context("cannot read the enclave's counter")?
        {
            Response::Counter(counter) => Ok((session, *counter)),
            response => bail!("the enclave answered {request:?} with {response:?}"),
        }
    }

    fn connect(path: &Path, mut child: Option<Child>) -> anyhow::Result<Self> {
        let deadline = Instant::now() + CONNECT_TIMEOUT;
        loop {
            let error = match [(); 3].map(|()| UnixStream::connect(path)) {
                [Ok(proposal_lane), Ok(counter_lane), Ok(control_lane)] => {
                    return Ok(Self { proposal_lane, counter_lane, control_lane, child });
                }
                results => results.into_iter().find_map(Result::err).expect("a connection failed"),
            };
            if let Some(status) = child.as_mut().map(Child::try_wait).transpose()?.flatten() {
                bail!("the enclave process ended with {status}");
            }
            if Instant::now() > deadline {
                return Err(error).with_context(|| {
                    format!("cannot connect to the enclave at {}", path.display())
                });
            }
            std::thread::sleep(CONNECT_RETRY_INTERVAL);
        }
    }

    fn get_lane(&self, lane: EnclaveLane) -> &UnixStream {
        match lane {
            EnclaveLane::Proposal => &self.proposal_lane,
            EnclaveLane::Counter => &self.counter_lane,
        }
    }

    /// Closes the lanes. Fails if the child ended by itself, which means that a write failed (R5).
    fn close(self) -> anyhow::Result<()> {
        for lane in [&self.proposal_lane, &self.counter_lane] {
            let _ = lane.shutdown(std::net::Shutdown::Both);
        }
        // `wait` closes the child's standard input first.
        match self.child.map(|mut child| child.wait()).transpose()? {
            Some(status) if status.code().is_some_and(|code| code != 0) => {
                bail!("the enclave process ended with {status}")
            }
            _ => Ok(()),
        }
    }
}

fn call_enclave(stream: &UnixStream, request: &Request) -> io::Result<Response> {
    write_frame(stream, request)?;
    read_frame(stream)
}

pub enum EnclaveEvent {
    /// `response` is `None` when the session has ended.
    Response { session_index: u64, lane: EnclaveLane, response: Option<Response> },
    /// The outcome of [`EnclaveClient::replace_session`].
    Opened(anyhow::Result<Box<(EnclaveSession, Counter)>>),
}

/// Sends requests, delivers the responses as events, and replaces a session that ends.
pub struct EnclaveClient {
    source: EnclaveSource,
    send_event: Arc<dyn Fn(EnclaveEvent) + Send + Sync>,
    session: Arc<Mutex<Option<EnclaveSession>>>,
    /// Tells the current session's events from those of earlier ones.
    session_index: u64,
}

impl EnclaveClient {
    pub fn new(
        source: EnclaveSource,
        send_event: impl Fn(EnclaveEvent) + Send + Sync + 'static,
    ) -> Self {
        Self { source, send_event: Arc::new(send_event), session: Arc::default(), session_index: 0 }
    }

    pub fn attach_session(&mut self, session: EnclaveSession) -> io::Result<()> {
        for lane in [EnclaveLane::Proposal, EnclaveLane::Counter] {
            let mut reader = BufReader::new(session.get_lane(lane).try_clone()?);
            let (send_event, session_index) = (self.send_event.clone(), self.session_index);
            std::thread::Builder::new().name("enclave-reader".into()).spawn(move || {
                while let Ok(response) = read_frame(&mut reader) {
                    send_event(EnclaveEvent::Response {
                        session_index,
                        lane,
                        response: Some(response),
                    });
                }
                send_event(EnclaveEvent::Response { session_index, lane, response: None });
            })?;
        }
        *self.session.lock() = Some(session);
        Ok(())
    }

    pub fn is_current_session(&self, session_index: u64) -> bool {
        session_index == self.session_index
    }

    /// A failed write shows up as the end of the session.
    pub fn send_request(&self, lane: EnclaveLane, request: &Request) {
        if let Some(session) = &*self.session.lock() {
            let _ = write_frame(session.get_lane(lane), request);
        }
    }

    /// Opens a new session in the background, and delivers it as an event.
    pub fn replace_session(&mut self) {
        tracing::warn!("lost the connection to the enclave: reconnecting");
        self.session_index += 1;
        let (source, send_event, session) =
            (self.source.clone(), self.send_event.clone(), self.session.lock().take());
        std::thread::spawn(move || {
            let opened = session
                .map_or(Ok(()), EnclaveSession::close)
                .and_then(|()| EnclaveSession::open(&source, false));
            send_event(EnclaveEvent::Opened(opened.map(Box::new)));
        });
    }

    /// E6.
    pub fn build_test_switch(&self) -> TestSwitch {
        let session = self.session.clone();
        Box::new(move |message| {
            match call_enclave(
                &session.lock().as_ref()?.control_lane,
                &Request::SignAnything(message.to_vec()),
            ) {
                Ok(Response::Signature(signature)) => Some(signature),
                _ => None,
            }
        })
    }
}
