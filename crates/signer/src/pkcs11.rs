//! An Ed25519 key on a PKCS #11 token, with its pool of sessions.

use std::mem::ManuallyDrop;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::RecvTimeoutError;
use std::time::{Duration, Instant};

use cryptoki::object::{ObjectClass, ObjectHandle};
use cryptoki::session::Session;
use futures::future::BoxFuture;
use nuvale_types::{PublicKey, Signature};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::call_limit::{CallLimit, MAX_SESSIONS};
use crate::module::{Generation, spawn_call};
use crate::token::Token;
use crate::{ExternalKey, Pkcs11Uri, SignerError};

/// The limit for loading the library, logging in and finding the key.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);
/// A new initialization ends the sessions of all the library's tokens. A key causes one only this long after
/// its last signature, and after the last one that it has caused.
const MIN_INITIALIZATION_INTERVAL: Duration = Duration::from_secs(1);
/// No signed message of the protocol starts like it.
const TEST_MESSAGE: &[u8] = b"a test of this key pair";

fn build_aborted_error() -> SignerError {
    SignerError::Failed("the process is exiting, or the signer's thread has panicked".into())
}

/// Runs `call` with a session whose PIN is checked.
fn run_with_session<T: Send + 'static>(
    uri: &Pkcs11Uri,
    is_writable: bool,
    call: fn(&Arc<Token>, Session, Generation) -> Result<T, SignerError>,
) -> Result<T, SignerError> {
    let ((sender, receiver), uri) = (std::sync::mpsc::channel(), uri.clone());
    let run_call = move || {
        let token = Arc::new(Token::load(&uri)?);
        token.module.run_call_with_recovery(
            |generation| call(&token, token.open_first_session(is_writable)?, generation),
            |error| matches!(error, SignerError::Failed(_)),
        )
    };
    spawn_call(move || drop(sender.send(run_call())))?;
    receiver.recv_timeout(OPEN_TIMEOUT).map_err(|error| match error {
        RecvTimeoutError::Timeout => {
            SignerError::Failed(format!("the token gave no answer within {OPEN_TIMEOUT:?}"))
        }
        RecvTimeoutError::Disconnected => build_aborted_error(),
    })?
}

/// Generates the key pair unless the token has it, and checks one signature.
pub(crate) fn create_token_key(uri: &Pkcs11Uri) -> Result<PublicKey, SignerError> {
    run_with_session(uri, true, |token, session, _| {
        token.generate_key_pair(&session)?;
        let (handle, public_key) = token.check_key_pair(&session)?;
        let signature = token.sign_message(&session, handle, TEST_MESSAGE)?;
        public_key.verify(TEST_MESSAGE, &signature).map(|()| public_key).map_err(|_| {
            SignerError::InvalidKey("the private key does not belong to the public key".into())
        })
    })
}

pub(crate) struct Pkcs11Key {
    public_key: PublicKey,
    call_limit: Arc<CallLimit>,
    sessions: Arc<SessionPool>,
}

struct IdleSession {
    /// It is not closed in a later generation, where its number may belong to another session.
    session: ManuallyDrop<Session>,
    handle: ObjectHandle,
    generation: Generation,
}

impl IdleSession {
    fn new(session: Session, handle: ObjectHandle, generation: Generation) -> Self {
        Self { session: ManuallyDrop::new(session), handle, generation }
    }

    fn take_if_valid(self, generation: Generation) -> Option<(Session, ObjectHandle)> {
        (self.generation == generation)
            .then(|| (ManuallyDrop::into_inner(self.session), self.handle))
    }
}

struct SessionPool {
    token: Arc<Token>,
    idle_sessions: Mutex<Vec<IdleSession>>,
    next_initialization_time: Mutex<Instant>,
    has_failed: AtomicBool,
}

impl SessionPool {
    /// A restart of the token invalidates all sessions, so a failure of an idle one is repeated on a new one.
    fn sign_in_generation(
        &self,
        message: &[u8],
        generation: Generation,
    ) -> Result<Signature, SignerError> {
        let sign_with = |(session, handle): (Session, ObjectHandle)| {
            let signature = self.token.sign_message(&session, handle, message)?;
            *self.next_initialization_time.lock() = Instant::now() + MIN_INITIALIZATION_INTERVAL;
            let mut idle_sessions = self.idle_sessions.lock();
            if idle_sessions.len() < MAX_SESSIONS {
                idle_sessions.push(IdleSession::new(session, handle, generation));
            }
            Ok(signature)
        };
        let idle = std::iter::from_fn(|| self.idle_sessions.lock().pop())
            .find_map(|idle| idle.take_if_valid(generation));
        if let Some(Ok(signature)) = idle.map(sign_with) {
            return Ok(signature);
        }
        let session = self.token.open_further_session()?;
        let handle = self.token.find_key(&session, ObjectClass::PRIVATE_KEY)?;
        sign_with((session, handle))
    }

    fn reserve_initialization(&self) -> bool {
        let (now, mut next_time) = (Instant::now(), self.next_initialization_time.lock());
        let is_due = now >= *next_time;
        if is_due {
            *next_time = now + MIN_INITIALIZATION_INTERVAL;
        }
        is_due
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature, SignerError> {
        let result = self.token.module.run_call_with_recovery(
            |generation| self.sign_in_generation(message, generation),
            |_| self.reserve_initialization(),
        );
        if !self.has_failed.swap(result.is_err(), Ordering::Relaxed)
            && let Err(error) = &result
        {
            tracing::warn!(key = self.token.uri.format_selection(), %error, "cannot sign");
        }
        result
    }
}

/// Closing a session calls the library too.
impl Drop for SessionPool {
    fn drop(&mut self) {
        let (sessions, module) = (std::mem::take(self.idle_sessions.get_mut()), self.token.module);
        let close_sessions =
            |generation| sessions.into_iter().for_each(|it| drop(it.take_if_valid(generation)));
        spawn_call(move || module.run_call(close_sessions)).ok();
    }
}

impl Pkcs11Key {
    pub fn open(uri: &Pkcs11Uri) -> Result<Self, SignerError> {
        run_with_session(uri, false, |token, session, generation| {
            let (handle, public_key) = token.check_key_pair(&session)?;
            let sessions = Arc::new(SessionPool {
                token: token.clone(),
                idle_sessions: Mutex::new(vec![IdleSession::new(session, handle, generation)]),
                next_initialization_time: Mutex::new(Instant::now()),
                has_failed: false.into(),
            });
            Ok(Self { public_key, call_limit: Arc::default(), sessions })
        })
    }
}

impl ExternalKey for Pkcs11Key {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>> {
        Box::pin(async move {
            let permit = self.call_limit.acquire_permit().await;
            let ((sender, receiver), sessions) = (oneshot::channel(), self.sessions.clone());
            spawn_call(move || {
                let result = sessions.sign_message(&message);
                permit.record_result(result.is_ok());
                sender.send(result).ok();
            })?;
            receiver.await.unwrap_or_else(|_| Err(build_aborted_error()))
        })
    }
}
