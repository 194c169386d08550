//! The host's side of the enclave's socket.

mod session;

use std::io::{self, BufReader};
use std::sync::Arc;

use anyhow::ensure;
use nuvale_consensus::{EnclaveChannel, TestSwitch};
use nuvale_enclave::{Identity, Request, Response, read_frame, write_frame};
use parking_lot::Mutex;

pub use self::session::{
    EnclaveExit, EnclaveSession, EnclaveSource, OpenedSession, SessionOptions,
};

pub enum EnclaveEvent {
    /// `response` is `None` when the session has ended.
    Response { session_index: u64, channel: EnclaveChannel, response: Option<Response> },
    /// The outcome of [`EnclaveClient::replace_session`].
    Opened(anyhow::Result<Box<OpenedSession>>),
}

/// Sends requests, delivers the responses as events, and replaces a session that ends.
pub struct EnclaveClient {
    source: EnclaveSource,
    /// What the first session showed. A restarted enclave must have the same.
    identity: Identity,
    send_event: Arc<dyn Fn(EnclaveEvent) + Send + Sync>,
    session: Arc<Mutex<Option<EnclaveSession>>>,
    /// Tells the current session's events from those of earlier ones.
    session_index: u64,
}

impl EnclaveClient {
    pub fn new(
        source: EnclaveSource,
        identity: Identity,
        send_event: impl Fn(EnclaveEvent) + Send + Sync + 'static,
    ) -> Self {
        Self {
            source,
            identity,
            send_event: Arc::new(send_event),
            session: Arc::default(),
            session_index: 0,
        }
    }

    pub fn attach_session(&mut self, session: EnclaveSession) -> io::Result<()> {
        for channel in [EnclaveChannel::Proposal, EnclaveChannel::Counter] {
            let mut reader = BufReader::new(session.get_stream(channel).try_clone()?);
            let (send_event, session_index) = (self.send_event.clone(), self.session_index);
            std::thread::Builder::new().name("enclave-reader".into()).spawn(move || {
                while let Ok(response) = read_frame(&mut reader) {
                    send_event(EnclaveEvent::Response {
                        session_index,
                        channel,
                        response: Some(response),
                    });
                }
                send_event(EnclaveEvent::Response { session_index, channel, response: None });
            })?;
        }
        *self.session.lock() = Some(session);
        Ok(())
    }

    pub fn is_current_session(&self, session_index: u64) -> bool {
        session_index == self.session_index
    }

    /// A failed write shows up as the end of the session.
    pub fn send_request(&self, channel: EnclaveChannel, request: &Request) {
        if let Some(session) = &*self.session.lock() {
            let _ = write_frame(session.get_stream(channel), request);
        }
    }

    /// Opens a new session in the background, and delivers it as an event.
    pub fn replace_session(&mut self) {
        tracing::warn!("lost the connection to the enclave: reconnecting");
        self.session_index += 1;
        let (source, send_event, session) =
            (self.source.clone(), self.send_event.clone(), self.session.lock().take());
        let expected = self.identity;
        std::thread::spawn(move || {
            let check_identity = &|identity: &Identity| {
                ensure!(
                    *identity == expected,
                    "it restarted with key {} of ledger {}, expected key {} of ledger {}",
                    identity.key,
                    identity.ledger_id,
                    expected.key,
                    expected.ledger_id
                );
                Ok(())
            };
            let options =
                SessionOptions { check_identity, declare_lost_state: false, timeout: None };
            let opened = session
                .map_or(Ok(()), EnclaveSession::close)
                .and_then(|()| EnclaveSession::open(&source, &options));
            send_event(EnclaveEvent::Opened(opened.map(Box::new)));
        });
    }

    /// Returns a function that waits for the current enclave's response, and delays no other request.
    pub fn build_caller(&self) -> impl Fn(&Request) -> Option<Response> + Send + Sync + use<> {
        let session = self.session.clone();
        move |request| {
            let stream = session.lock().as_ref()?.control_stream.clone();
            stream.call_enclave(request).ok()
        }
    }

    /// E6.
    pub fn build_test_switch(&self) -> TestSwitch {
        let call_enclave = self.build_caller();
        Box::new(move |message| match call_enclave(&Request::SignAnything(message.to_vec()))? {
            Response::Signature(signature) => Some(signature),
            _ => None,
        })
    }
}
