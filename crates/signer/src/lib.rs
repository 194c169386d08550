//! The key of a member, an auditor or an operator, wherever it is kept.
//!
//! An external key signs each submission, and one short-lived TLS certificate that all connections share.

mod call_limit;
mod login;
mod module;
mod pkcs11;
mod secret_file;
mod source;
mod token;
mod uri;

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use futures::future::BoxFuture;
use nuvale_api::files::FileError;
use nuvale_api::tls::{ClientCertificate, DelegatedKey, DelegationRequest};
use nuvale_types::{PublicKey, Signature, SigningKey};

pub use self::module::stop_token_calls;
pub use self::secret_file::report_readable_secret;
pub use self::source::KeySource;
pub use self::uri::Pkcs11Uri;

/// The limit for one signature of an external key, including the wait for a session.
pub const SIGNATURE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a copy of the process's memory can authenticate as an external key. It signs no submission.
const CERTIFICATE_LIFETIME: Duration = Duration::from_secs(3600);
/// The remaining lifetime tolerates a node's clock that is ahead.
const CERTIFICATE_RENEWAL_AGE: Duration = Duration::from_secs(900);
const RENEWAL_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// How long a connection waits for a renewal before it presents the previous certificate.
const RENEWAL_WAIT: Duration = Duration::from_millis(100);
/// A signature that has taken this long is the cause of a timeout.
const MIN_REPORTED_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, thiserror::Error)]
pub enum SignerError {
    #[error(transparent)]
    File(Arc<FileError>),
    /// A repetition fails in the same way.
    #[error("{0}")]
    InvalidKey(String),
    #[error("the signer failed: {0}")]
    Failed(String),
    #[error("the signer has returned no signature within {0:.1?}")]
    Timeout(Duration),
    #[error("the signer returned a signature that is invalid for its public key")]
    InvalidSignature,
}

/// An Ed25519 key outside this process, such as in an HSM or a key management service.
pub trait ExternalKey: Send + Sync + 'static {
    fn get_public_key(&self) -> PublicKey;

    /// Signs `message` with pure Ed25519. It must not block. Calls run concurrently, at most one per stream,
    /// and a future is dropped after [`SIGNATURE_TIMEOUT`].
    fn sign_message(&self, message: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>>;
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Signer(Arc<SignerState>);

struct SignerState {
    public_key: PublicKey,
    backend: Backend,
    health: parking_lot::Mutex<KeyHealth>,
}

/// Of an external key.
#[derive(Default)]
struct KeyHealth {
    /// Of the last signature that has ended.
    failure: Option<SignerError>,
    /// Of the signatures in progress, ascending.
    start_times: Vec<Instant>,
}

/// A signature in progress.
struct PendingSignature<'signer>(&'signer SignerState, Instant);

impl<'signer> PendingSignature<'signer> {
    fn start(signer: &'signer SignerState) -> Self {
        let mut health = signer.health.lock();
        Self(signer, *health.start_times.push_mut(Instant::now()))
    }
}

impl Drop for PendingSignature<'_> {
    /// A caller that times out may cancel the signature before it asks for the cause.
    fn drop(&mut self) {
        let mut health = self.0.health.lock();
        let index = health.start_times.partition_point(|time| *time < self.1);
        health.start_times.remove(index);
        health.failure = find_timeout(self.1).or(health.failure.take());
    }
}

fn find_timeout(start_time: Instant) -> Option<SignerError> {
    Some(start_time.elapsed()).filter(|it| *it >= MIN_REPORTED_DELAY).map(SignerError::Timeout)
}

enum Backend {
    Local(SigningKey, OnceLock<ClientCertificate>),
    External(Box<dyn ExternalKey>, tokio::sync::Mutex<Option<IssuedCertificate>>),
}

struct IssuedCertificate {
    certificate: ClientCertificate,
    renewal_time: SystemTime,
    expiry_time: SystemTime,
}

impl From<SigningKey> for Signer {
    fn from(key: SigningKey) -> Self {
        let public_key = key.public_key();
        let backend = Backend::Local(key, OnceLock::new());
        Self(Arc::new(SignerState { public_key, backend, health: Default::default() }))
    }
}

impl Signer {
    pub fn from_external_key(key: impl ExternalKey) -> Self {
        let public_key = key.get_public_key();
        let backend = Backend::External(Box::new(key), Default::default());
        Self(Arc::new(SignerState { public_key, backend, health: Default::default() }))
    }

    /// `source` is the path of a key file or a `pkcs11:` URI. Blocks on the disk or the HSM.
    pub fn load(source: impl Into<std::ffi::OsString>) -> Result<Self, SignerError> {
        KeySource::parse(source)?.load_signer()
    }

    pub fn public_key(&self) -> PublicKey {
        self.0.public_key
    }

    /// The key, if it is in this process and so signs without a wait.
    pub fn find_local_key(&self) -> Option<&SigningKey> {
        match &self.0.backend {
            Backend::Local(key, _) => Some(key),
            Backend::External(..) => None,
        }
    }

    /// Verifies an external key's signature, because nodes charge an invalid one to the member.
    pub async fn sign_message(&self, message: Vec<u8>) -> Result<Signature, SignerError> {
        let key = match &self.0.backend {
            Backend::Local(key, _) => return Ok(key.sign(&message)),
            Backend::External(key, _) => key,
        };
        let pending = PendingSignature::start(&self.0);
        let result = tokio::time::timeout(SIGNATURE_TIMEOUT, key.sign_message(message.clone()));
        let result = result.await.unwrap_or(Err(SignerError::Timeout(SIGNATURE_TIMEOUT)));
        let result = result.and_then(|signature| {
            let verdict = self.0.public_key.verify(&message, &signature);
            verdict.map(|()| signature).or(Err(SignerError::InvalidSignature))
        });
        drop(pending);
        self.0.health.lock().failure = result.as_ref().err().cloned();
        result
    }

    /// The error of an external key whose last signature has failed, or whose oldest one is overdue.
    pub fn find_failure(&self) -> Option<SignerError> {
        let health = self.0.health.lock();
        health.failure.clone().or_else(|| find_timeout(*health.start_times.first()?))
    }

    /// Like [`Signer::find_failure`], if a new connection has no certificate to present.
    pub fn find_certificate_failure(&self) -> Option<SignerError> {
        let Backend::External(_, cached) = &self.0.backend else { return None };
        self.find_failure().filter(|_| !cached.try_lock().is_ok_and(|issued| issued.is_some()))
    }

    /// Creates a TLS key that authenticates as this key until `expiry_time`.
    pub async fn delegate_key(
        &self,
        expiry_time: Option<SystemTime>,
    ) -> Result<DelegatedKey, SignerError> {
        let request = DelegationRequest::new(self.public_key(), expiry_time);
        let signature = self.sign_message(request.get_signed_bytes().to_vec()).await?;
        Ok(request.attach_signature(signature))
    }

    /// What a new connection presents. Open connections outlast their certificate.
    pub async fn get_certificate(&self) -> Result<ClientCertificate, SignerError> {
        self.get_certificate_at(SystemTime::now).await
    }

    async fn get_certificate_at(
        &self,
        read_time: impl Fn() -> SystemTime,
    ) -> Result<ClientCertificate, SignerError> {
        let mut cached = match &self.0.backend {
            Backend::Local(key, cached) => {
                return Ok(cached.get_or_init(|| ClientCertificate::from_key(key)).clone());
            }
            Backend::External(_, cached) => cached.lock().await,
        };
        let now = read_time();
        cached.take_if(|issued| now >= issued.expiry_time);
        let Some(issued) = cached.as_mut() else {
            return Ok(cached.insert(self.issue_certificate(now).await?).certificate.clone());
        };
        let previous = issued.certificate.clone();
        if now < issued.renewal_time {
            return Ok(previous);
        }
        // Reads continue while the key is unavailable, so the renewal holds no lock and outlives its caller.
        issued.renewal_time = now + RENEWAL_RETRY_INTERVAL;
        drop(cached);
        let renewal = tokio::spawn(self.clone().renew_certificate(now));
        match tokio::time::timeout(RENEWAL_WAIT, renewal).await {
            Ok(Ok(Some(certificate))) => Ok(certificate),
            _ => Ok(previous),
        }
    }

    async fn issue_certificate(&self, now: SystemTime) -> Result<IssuedCertificate, SignerError> {
        let (renewal_time, expiry_time) =
            (now + CERTIFICATE_RENEWAL_AGE, now + CERTIFICATE_LIFETIME);
        let certificate = self.delegate_key(Some(expiry_time)).await?.into_certificate();
        Ok(IssuedCertificate { certificate, renewal_time, expiry_time })
    }

    async fn renew_certificate(self, now: SystemTime) -> Option<ClientCertificate> {
        let Backend::External(_, cached) = &self.0.backend else { return None };
        let issued = self.issue_certificate(now).await.ok()?;
        Some(cached.lock().await.insert(issued).certificate.clone())
    }
}

impl fmt::Debug for Signer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Signer({})", self.public_key())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    /// Makes two signatures, and then fails.
    struct FailingKey(SigningKey, Arc<AtomicU32>);

    impl ExternalKey for FailingKey {
        fn get_public_key(&self) -> PublicKey {
            self.0.public_key()
        }

        fn sign_message(&self, message: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>> {
            let signature =
                (self.1.fetch_add(1, Ordering::Relaxed) < 2).then(|| self.0.sign(&message));
            Box::pin(async move { signature.ok_or(SignerError::Failed("it is offline".into())) })
        }
    }

    #[tokio::test]
    async fn a_certificate_is_renewed_early_and_serves_until_its_expiry() {
        let (call_count, start) = (Arc::<AtomicU32>::default(), SystemTime::now());
        let signer = Signer::from_external_key(FailingKey(
            SigningKey::from_seed([1; 32]),
            call_count.clone(),
        ));
        for (elapsed_s, expected) in [
            (0, (true, 1)),
            (899, (true, 1)),
            (900, (true, 2)),
            (1800, (true, 3)),
            (1810, (true, 3)),
            (4500, (false, 4)),
        ] {
            let result = signer.get_certificate_at(|| start + Duration::from_secs(elapsed_s)).await;
            assert_eq!(
                (result.is_ok(), call_count.load(Ordering::Relaxed)),
                expected,
                "at {elapsed_s} s"
            );
        }
    }

    /// Makes one signature, and then hangs.
    struct HangingKey(SigningKey, AtomicU32);

    impl ExternalKey for HangingKey {
        fn get_public_key(&self) -> PublicKey {
            self.0.public_key()
        }

        fn sign_message(&self, message: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>> {
            match self.1.fetch_add(1, Ordering::Relaxed) {
                0 => Box::pin(std::future::ready(Ok(self.0.sign(&message)))),
                _ => Box::pin(std::future::pending()),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_renewal_withholds_no_valid_certificate() {
        let signer =
            Signer::from_external_key(HangingKey(SigningKey::from_seed([1; 32]), 0.into()));
        signer.get_certificate().await.unwrap();
        let renewal_time = SystemTime::now() + CERTIFICATE_RENEWAL_AGE + Duration::from_secs(60);
        for _ in 0..3 {
            let certificate = signer.get_certificate_at(|| renewal_time);
            tokio::time::timeout(Duration::from_millis(500), certificate).await.unwrap().unwrap();
        }
    }
}
