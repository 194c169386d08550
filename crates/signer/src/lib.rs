//! The key of a member, an auditor or an operator, wherever it is kept.
//!
//! An external key signs each submission, and one short-lived TLS certificate that all connections share.

mod pkcs11;
mod secret_file;
mod source;
mod uri;

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use futures::future::BoxFuture;
use nuvale_api::files::FileError;
use nuvale_api::tls::{ClientCertificate, DelegatedKey, DelegationRequest};
use nuvale_types::{PublicKey, Signature, SigningKey};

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
        Self(Arc::new(SignerState { public_key, backend: Backend::Local(key, OnceLock::new()) }))
    }
}

impl Signer {
    pub fn from_external_key(key: impl ExternalKey) -> Self {
        let public_key = key.get_public_key();
        let backend = Backend::External(Box::new(key), Default::default());
        Self(Arc::new(SignerState { public_key, backend }))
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
        let result = tokio::time::timeout(SIGNATURE_TIMEOUT, key.sign_message(message.clone()));
        let signature = result.await.or(Err(SignerError::Timeout(SIGNATURE_TIMEOUT)))??;
        self.0.public_key.verify(&message, &signature).or(Err(SignerError::InvalidSignature))?;
        Ok(signature)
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
        if let Some(issued) = cached.as_ref().filter(|issued| now < issued.renewal_time) {
            return Ok(issued.certificate.clone());
        }
        let (renewal_time, expiry_time) =
            (now + CERTIFICATE_RENEWAL_AGE, now + CERTIFICATE_LIFETIME);
        let issued = match (self.delegate_key(Some(expiry_time)).await, cached.take()) {
            (Ok(key), _) => {
                IssuedCertificate { certificate: key.into_certificate(), renewal_time, expiry_time }
            }
            // Reads continue while the key is unavailable.
            (Err(_), Some(issued)) => {
                IssuedCertificate { renewal_time: now + RENEWAL_RETRY_INTERVAL, ..issued }
            }
            (Err(error), None) => return Err(error),
        };
        Ok(cached.insert(issued).certificate.clone())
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
}
