//! The host's side of the enclave's socket.

mod channel;
mod session;

use std::io;
use std::sync::Arc;

use anyhow::ensure;
use nuvale_consensus::{EnclaveChannel, TestSwitch};
use nuvale_enclave::{Identity, Request, Response};
use parking_lot::Mutex;

use self::channel::Channel;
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
    /// Indexed by `EnclaveChannel`.
    channels: Option<[Channel; 2]>,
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
            channels: None,
            session_index: 0,
        }
    }

    /// Requests are dropped until [`EnclaveClient::start_channels`] is called.
    pub fn attach_session(&mut self, session: EnclaveSession) {
        *self.session.lock() = Some(session);
    }

    /// Makes the calling runtime serve the connections of the attached session.
    pub fn start_channels(&mut self) -> io::Result<()> {
        let session = self.session.lock();
        let session = session.as_ref().expect("a session is attached");
        let start_channel = |channel| {
            let (send_event, session_index) = (self.send_event.clone(), self.session_index);
            Channel::start(session.get_stream(channel).try_clone()?, move |response| {
                send_event(EnclaveEvent::Response { session_index, channel, response });
            })
        };
        self.channels = Some([
            start_channel(EnclaveChannel::Proposal)?,
            start_channel(EnclaveChannel::Counter)?,
        ]);
        Ok(())
    }

    pub fn is_current_session(&self, session_index: u64) -> bool {
        session_index == self.session_index
    }

    /// A failed write shows up as the end of the session.
    pub fn send_request(&self, channel: EnclaveChannel, request: &Request) {
        if let Some(channels) = &self.channels {
            channels[channel as usize].send_request(request);
        }
    }

    /// Opens a new session in the background, and delivers it as an event.
    pub fn replace_session(&mut self) {
        tracing::warn!("lost the connection to the enclave: reconnecting");
        self.session_index += 1;
        self.channels = None;
        let (source, send_event, session) =
            (self.source.clone(), self.send_event.clone(), self.session.lock().take());
        let expected = self.identity;
        std::thread::spawn(move || {
            let check_identity = &|identity: &Identity| {
                ensure!(
                    (identity.key, identity.ledger_id) == (expected.key, expected.ledger_id),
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
