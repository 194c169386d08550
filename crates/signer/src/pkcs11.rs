//! An Ed25519 key on a PKCS #11 token.
//!
//! A call into the vendor's library can block forever, so each runs on a thread of its own, which nobody joins.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::slot::Slot;
use cryptoki::types::AuthPin;
use futures::future::BoxFuture;
use nuvale_types::{PublicKey, Signature};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};

use crate::{ExternalKey, Pkcs11Uri, SignerError};

/// Allows 3,200 signatures a second at 5 ms each.
const MAX_SESSIONS: usize = 16;
/// The limit for loading the library, logging in and finding the key.
const OPEN_TIMEOUT: Duration = Duration::from_secs(20);
/// The DER encoding of the object identifier of Ed25519.
const ED25519_PARAMETERS: [u8; 5] = [0x06, 0x03, 0x2b, 0x65, 0x70];

struct Token {
    uri: Pkcs11Uri,
    library: Pkcs11,
    pin: Option<AuthPin>,
    /// A token locks its user after a few wrong PINs, so none is tried twice. The lock serializes logins.
    is_pin_refused: Mutex<bool>,
}

impl Token {
    fn load(uri: &Pkcs11Uri) -> Result<Self, SignerError> {
        let (path, pin) = (uri.get_module_path(), uri.read_pin()?.map(AuthPin::from));
        let library = Pkcs11::new(&path).map_err(|error| {
            SignerError::InvalidKey(format!("cannot load the module-path {path:?}: {error}"))
        })?;
        // Other keys of the process share the library's state, so it is never finalized or unloaded.
        std::mem::forget(library.clone());
        static INITIALIZATION: Mutex<()> = Mutex::new(());
        let _turn = INITIALIZATION.lock();
        match library.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            Ok(()) | Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            Err(error) => return Err(convert_error(uri, &error)),
        }
        Ok(Self { uri: uri.clone(), library, pin, is_pin_refused: Mutex::new(false) })
    }

    fn build_key_error(&self, problem: impl std::fmt::Display) -> SignerError {
        SignerError::InvalidKey(format!("{}: {problem}", self.uri))
    }

    fn check_result<T>(&self, result: Result<T, Error>) -> Result<T, SignerError> {
        result.map_err(|error| convert_error(&self.uri, &error))
    }

    fn find_slot(&self) -> Result<Slot, SignerError> {
        let mut slots = self.check_result(self.library.get_slots_with_initialized_token())?;
        slots.retain(|slot| {
            self.library.get_token_info(*slot).is_ok_and(|token| {
                let fields = [
                    ("token", token.label()),
                    ("manufacturer", token.manufacturer_id()),
                    ("model", token.model()),
                    ("serial", token.serial_number()),
                    ("slot-id", &slot.id().to_string()),
                ];
                let is_match = |(name, value): (_, &str)| {
                    self.uri.find_attribute(name).is_none_or(|it| it == value.as_bytes())
                };
                fields.into_iter().all(is_match)
            })
        });
        match slots[..] {
            [slot] => Ok(slot),
            _ => {
                Err(self.build_key_error(format_args!("{} tokens match, expected 1", slots.len())))
            }
        }
    }

    fn open_session(&self, is_writable: bool) -> Result<Session, SignerError> {
        let session = self.check_result(match is_writable {
            true => self.library.open_rw_session(self.find_slot()?),
            false => self.library.open_ro_session(self.find_slot()?),
        })?;
        let Some(pin) = &self.pin else { return Ok(session) };
        let mut is_pin_refused = self.is_pin_refused.lock();
        if !*is_pin_refused {
            use RvError::{PinExpired, PinIncorrect, PinInvalid, PinLenRange, PinLocked};
            match session.login(UserType::User, Some(pin)) {
                Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => return Ok(session),
                Err(Error::Pkcs11(
                    PinExpired | PinIncorrect | PinInvalid | PinLenRange | PinLocked,
                    _,
                )) => *is_pin_refused = true,
                Err(error) => return Err(convert_error(&self.uri, &error)),
            }
        }
        Err(self.build_key_error("the token refused the PIN: it is wrong, expired or locked"))
    }

    /// The label and the ID that the URI gives to both halves of the key pair.
    fn list_selectors(&self) -> Vec<Attribute> {
        let label = self.uri.find_attribute("object").map(|it| Attribute::Label(it.to_vec()));
        let id = self.uri.find_attribute("id").map(|it| Attribute::Id(it.to_vec()));
        label.into_iter().chain(id).collect()
    }

    fn find_objects(
        &self,
        session: &Session,
        class: ObjectClass,
    ) -> Result<Vec<ObjectHandle>, SignerError> {
        let template = [self.list_selectors(), vec![Attribute::Class(class)]].concat();
        self.check_result(session.find_objects(&template))
    }

    fn find_key(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle, SignerError> {
        match self.find_objects(session, class)?[..] {
            [handle] => Ok(handle),
            ref handles => {
                let kind = if class == ObjectClass::PRIVATE_KEY { "private" } else { "public" };
                let hint = if self.pin.is_none() { "; the URI has no pin-source" } else { "" };
                Err(self.build_key_error(format_args!(
                    "{} {kind} keys match, expected 1{hint}",
                    handles.len()
                )))
            }
        }
    }

    fn read_public_key(&self, session: &Session) -> Result<PublicKey, SignerError> {
        let handle = self.find_key(session, ObjectClass::PUBLIC_KEY)?;
        let attributes =
            session.get_attributes(handle, &[AttributeType::KeyType, AttributeType::EcPoint]);
        let key = match &self.check_result(attributes)?[..] {
            // Tokens differ in whether the point is in a DER octet string.
            [Attribute::KeyType(KeyType::EC_EDWARDS), Attribute::EcPoint(point)] => {
                match &point[..] {
                    [0x04, 32, bytes @ ..] if bytes.len() == 32 => {
                        PublicKey::from_bytes(bytes).ok()
                    }
                    bytes => PublicKey::from_bytes(bytes).ok(),
                }
            }
            _ => None,
        };
        key.ok_or_else(|| self.build_key_error("the key is not an Ed25519 key"))
    }

    fn open_signing_session(&self) -> Result<(Session, ObjectHandle), SignerError> {
        let session = self.open_session(false)?;
        self.find_key(&session, ObjectClass::PRIVATE_KEY).map(|handle| (session, handle))
    }
}

fn convert_error(uri: &Pkcs11Uri, error: &Error) -> SignerError {
    SignerError::Failed(match error {
        Error::Pkcs11(code, function) => format!("{uri}: C_{function:?} returned {code:?}"),
        error => format!("{uri}: {error}"),
    })
}

fn spawn_thread(call: impl FnOnce() + Send + 'static) -> Result<(), SignerError> {
    let result = std::thread::Builder::new().name("nuvale-pkcs11".into()).spawn(call);
    result.map(drop).map_err(|error| SignerError::Failed(format!("cannot start a thread: {error}")))
}

fn run_with_token<T: Send + 'static>(
    uri: &Pkcs11Uri,
    call: impl FnOnce(Token) -> Result<T, SignerError> + Send + 'static,
) -> Result<T, SignerError> {
    let ((sender, receiver), copy) = (std::sync::mpsc::channel(), uri.clone());
    spawn_thread(move || drop(sender.send(Token::load(&copy).and_then(call))))?;
    let timeout = SignerError::Failed(format!("{uri}: no answer within {OPEN_TIMEOUT:?}"));
    receiver.recv_timeout(OPEN_TIMEOUT).unwrap_or(Err(timeout))
}

/// Generates the key pair unless the token has it.
pub(crate) fn create_token_key(uri: &Pkcs11Uri) -> Result<PublicKey, SignerError> {
    run_with_token(uri, |token| {
        let session = token.open_session(true)?;
        if token.find_objects(&session, ObjectClass::PUBLIC_KEY)?.is_empty()
            && token.find_objects(&session, ObjectClass::PRIVATE_KEY)?.is_empty()
        {
            use Attribute::{EcParams, Extractable, Private, Sensitive, Sign, Token, Verify};
            let public = vec![
                Token(true),
                Private(false),
                Verify(true),
                EcParams(ED25519_PARAMETERS.into()),
            ];
            let private =
                vec![Token(true), Private(true), Sign(true), Sensitive(true), Extractable(false)];
            let [public, private] =
                [public, private].map(|it| [it, token.list_selectors()].concat());
            token.check_result(session.generate_key_pair(
                &Mechanism::EccEdwardsKeyPairGen,
                &public,
                &private,
            ))?;
        }
        token.find_key(&session, ObjectClass::PRIVATE_KEY)?;
        token.read_public_key(&session)
    })
}

pub(crate) struct Pkcs11Key {
    public_key: PublicKey,
    /// A call keeps its permit until the library returns, which bounds the threads of a hung token.
    permits: Arc<Semaphore>,
    sessions: Arc<SessionPool>,
}

struct SessionPool {
    token: Token,
    idle_sessions: Mutex<Vec<(Session, ObjectHandle)>>,
    has_failed: AtomicBool,
}

impl SessionPool {
    /// A restart of the token invalidates all sessions, so a failure of an idle one is repeated on a new one.
    fn sign_message(&self, message: &[u8]) -> Result<Signature, SignerError> {
        let sign_with = |(session, handle): (Session, ObjectHandle)| {
            let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
            let bytes = self.token.check_result(session.sign(&mechanism, handle, message))?;
            self.idle_sessions.lock().push((session, handle));
            bytes.try_into().map(Signature).or(Err(SignerError::InvalidSignature))
        };
        let idle = self.idle_sessions.lock().pop();
        let result = match idle.map(sign_with) {
            Some(Ok(signature)) => Ok(signature),
            _ => self.token.open_signing_session().and_then(sign_with),
        };
        if !self.has_failed.swap(result.is_err(), Ordering::Relaxed)
            && let Err(error) = &result
        {
            tracing::warn!(%error, "cannot sign");
        }
        result
    }
}

impl Pkcs11Key {
    pub fn open(uri: &Pkcs11Uri) -> Result<Self, SignerError> {
        run_with_token(uri, |token| {
            let (session, handle) = token.open_signing_session()?;
            let attributes = session.get_attributes(handle, &[AttributeType::Extractable]);
            if matches!(attributes.as_deref(), Ok([Attribute::Extractable(true)])) {
                tracing::warn!("the private key of {} can be extracted from its token", token.uri);
            }
            let public_key = token.read_public_key(&session)?;
            let idle_sessions = Mutex::new(vec![(session, handle)]);
            let sessions = Arc::new(SessionPool { token, idle_sessions, has_failed: false.into() });
            Ok(Self { public_key, permits: Arc::new(Semaphore::new(MAX_SESSIONS)), sessions })
        })
    }
}

/// Closing a session calls the library too.
impl Drop for Pkcs11Key {
    fn drop(&mut self) {
        let sessions = std::mem::take(&mut *self.sessions.idle_sessions.lock());
        spawn_thread(move || drop(sessions)).ok();
    }
}

impl ExternalKey for Pkcs11Key {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>> {
        Box::pin(async move {
            let permit = self.permits.clone().acquire_owned().await.expect("it is never closed");
            let ((sender, receiver), sessions) = (oneshot::channel(), self.sessions.clone());
            spawn_thread(move || {
                sender.send(sessions.sign_message(&message)).ok();
                drop(permit);
            })?;
            receiver
                .await
                .unwrap_or_else(|_| Err(SignerError::Failed("its thread panicked".into())))
        })
    }
}
