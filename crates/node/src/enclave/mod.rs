//! The host's side of the enclave's socket.

mod channel;
mod session;
mod witness_file;

use std::io;
use std::sync::{Arc, mpsc};

use anyhow::{Context as _, ensure};
use nuvale_api::event_loop::{Registry, Token};
use nuvale_consensus::{CounterWitness, EnclaveChannel, TestSwitch};
use nuvale_enclave::{Counter, Identity, Request, Response};
use parking_lot::Mutex;

use self::channel::Channel;
pub use self::session::{
    EnclaveExit, EnclaveSession, EnclaveSource, OpenedSession, SessionOptions,
};
pub use self::witness_file::StoredWitness;
use self::witness_file::{WitnessVersion, WitnessWriter};

pub const CHANNELS: [EnclaveChannel; 2] = [EnclaveChannel::Proposal, EnclaveChannel::Counter];
/// Above the tokens of the peer connections.
const FIRST_TOKEN: usize = 1 << 30;

/// Sends requests, reads the responses, and replaces a session that ends.
pub struct EnclaveClient {
    /// What the first session showed. A restarted enclave must have the same.
    identity: Identity,
    /// To the thread that reconnects. It starts with the node, which may later reach a thread limit.
    ended_sessions: mpsc::Sender<(Option<EnclaveSession>, CounterWitness)>,
    session: Arc<Mutex<Option<EnclaveSession>>>,
    /// Indexed by `EnclaveChannel`.
    channels: Option<[Channel; 2]>,
    witness: CounterWitness,
    witness_writer: WitnessWriter,
    /// R2: per channel, the version that must be durable before its next signatures are used.
    required_versions: [WitnessVersion; 2],
    /// Per channel, the response that waits for that version.
    held_responses: [Option<Response>; 2],
}

impl EnclaveClient {
    pub fn new(
        source: EnclaveSource,
        identity: Identity,
        stored: StoredWitness,
        on_opened: impl Fn(anyhow::Result<Box<OpenedSession>>) + Send + Sync + 'static,
        on_stored: impl Fn(anyhow::Result<()>) + Send + 'static,
    ) -> anyhow::Result<Self> {
        let witness = CounterWitness::from_stored(stored.witness.clone(), identity.key);
        let witness_writer = WitnessWriter::start(stored, on_stored)?;
        let (ended_sessions, receiver) = mpsc::channel();
        let replace_sessions = move || {
            for (session, witness) in receiver {
                let opened = reconnect_to_enclave(&source, identity, session, &witness);
                on_opened(opened.map(Box::new));
            }
        };
        (std::thread::Builder::new().name("enclave-connect".into()).spawn(replace_sessions))
            .context("cannot start the thread that reconnects to the enclave")?;
        Ok(Self {
            identity,
            ended_sessions,
            session: Arc::default(),
            channels: None,
            witness,
            witness_writer,
            required_versions: [0; 2],
            held_responses: [None, None],
        })
    }

    pub fn get_identity(&self) -> Identity {
        self.identity
    }

    /// Requests are dropped until [`EnclaveClient::start_channels`] is called.
    pub fn attach_session(&mut self, session: EnclaveSession, counter: &Counter) {
        *self.session.lock() = Some(session);
        self.witness.record_start(counter);
        self.required_versions = [self.witness_writer.store_witness(&self.witness); 2];
    }

    /// Makes an event loop report the responses of the attached session.
    pub fn start_channels(&mut self, registry: &Registry) -> io::Result<()> {
        let session = self.session.lock();
        let session = session.as_ref().expect("a session is attached");
        let [proposal, counter] = CHANNELS.map(|channel| {
            Channel::register(
                session.get_stream(channel).try_clone()?,
                registry,
                Token(FIRST_TOKEN + channel as usize),
            )
        });
        self.channels = Some([proposal?, counter?]);
        Ok(())
    }

    pub fn find_channel(token: Token) -> Option<EnclaveChannel> {
        CHANNELS.get(token.0.checked_sub(FIRST_TOKEN)?).copied()
    }

    /// A failed write shows up as the end of the session.
    pub fn send_request(&mut self, channel: EnclaveChannel, request: &Request) {
        if let Some(channels) = &mut self.channels {
            channels[channel as usize].send_request(request);
            if self.witness.record_request(request) {
                self.required_versions[channel as usize] =
                    self.witness_writer.store_witness(&self.witness);
            }
        }
    }

    /// Fails once the session has ended. Holds signatures until the witness covers them (R2).
    pub fn poll_response(&mut self, channel: EnclaveChannel) -> io::Result<Option<Response>> {
        let index = channel as usize;
        let Some(channels) = &mut self.channels else { return Ok(None) };
        if let Some(response) = channels[index].poll_response()? {
            if self.witness.record_response(&response) {
                self.required_versions = [self.witness_writer.store_witness(&self.witness); 2];
            }
            self.held_responses[index] = Some(response);
        }
        Ok(self.held_responses[index].take_if(|response| {
            !matches!(response, Response::Signed { .. })
                || self.witness_writer.poll_durability(self.required_versions[index])
        }))
    }

    /// Opens a new session in the background, and delivers it as an event.
    pub fn replace_session(&mut self) {
        tracing::warn!("lost the connection to the enclave: reconnecting");
        (self.channels, self.held_responses) = (None, [None, None]);
        self.ended_sessions.send((self.session.lock().take(), self.witness.clone())).ok();
    }

    /// Returns a function that waits for the current enclave's response, and delays no other request.
    pub fn build_caller(&self) -> impl Fn(&Request) -> Option<Response> + Send + Sync + use<> {
        let session = self.session.clone();
        move |request| {
            let stream = session.lock().as_ref()?.control_stream.clone();
            let end_session =
                |_: &_| session.lock().iter().for_each(|it| it.handle_failed_call(&stream));
            stream.call_enclave(request).inspect_err(end_session).ok()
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

/// Closes `ended_session`, and waits for an enclave with the `expected` identity.
fn reconnect_to_enclave(
    source: &EnclaveSource,
    expected: Identity,
    ended_session: Option<EnclaveSession>,
    witness: &CounterWitness,
) -> anyhow::Result<OpenedSession> {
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
    let options = SessionOptions {
        check_identity,
        declare_lost_state: false,
        witness: Some(witness),
        timeout: None,
    };
    ended_session.map_or(Ok(()), EnclaveSession::close)?;
    EnclaveSession::reopen_session(source, &options)
}
