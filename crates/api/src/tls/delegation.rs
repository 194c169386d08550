//! A TLS key that a key of the configuration has certified, so that no handshake needs the latter.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::SystemTime;

use nuvale_types::{PublicKey, Signature, SigningKey};
use pem::Pem;
use rcgen::PublicKeyData;
use rustls::pki_types::CertificateDer;
use rustls::sign::{self, CertifiedKey};
use rustls::{Error, SignatureAlgorithm, SignatureScheme};

use super::certificates::{
    ConfiguredKey, certify_with_discarded_root, convert_key, issue_certificate,
    issue_expiring_certificate,
};
use super::ecdsa_key::EcdsaKey;
use super::provider::HandshakeKey;

/// The certificate chain and the key with which a client authenticates. Cheap to clone.
#[derive(Clone)]
pub struct ClientCertificate(pub(super) Arc<CertifiedKey>);

impl ClientCertificate {
    pub fn from_key(key: &SigningKey) -> Self {
        let key_pair = convert_key(key);
        let chain = vec![issue_certificate(&key_pair, &key_pair).into()];
        Self(Arc::new(CertifiedKey::new(chain, Arc::new(HandshakeKey(key.clone())))))
    }
}

/// A new ECDSA key whose certificate awaits the signature of its issuer.
pub struct DelegationRequest {
    key: EcdsaKey,
    issuer: PublicKey,
    signed_bytes: Vec<u8>,
    /// Ends with 64 zeros in place of the signature.
    certificate: Vec<u8>,
}

impl DelegationRequest {
    /// Nodes refuse a handshake after `expiry_time`.
    pub fn new(issuer: PublicKey, expiry_time: Option<SystemTime>) -> Self {
        let key = EcdsaKey::generate();
        let recorder =
            RecordingIssuer { key: ConfiguredKey(issuer), signed_bytes: RefCell::default() };
        let certificate = issue_expiring_certificate(&key, &recorder, expiry_time).der().to_vec();
        Self { key, issuer, signed_bytes: recorder.signed_bytes.into_inner(), certificate }
    }

    pub fn get_signed_bytes(&self) -> &[u8] {
        &self.signed_bytes
    }

    pub fn attach_signature(mut self, signature: Signature) -> DelegatedKey {
        *self.certificate.last_chunk_mut().expect("a certificate ends with its signature") =
            signature.0;
        // It is not self-signed, because libraries omit such a one from a handshake.
        let [issuer, _root] = certify_with_discarded_root(&ConfiguredKey(self.issuer));
        DelegatedKey {
            key: Arc::new(self.key),
            chain: vec![self.certificate.into(), issuer.into()],
        }
    }
}

/// The library signs synchronously, and an HSM must not block its caller.
struct RecordingIssuer {
    key: ConfiguredKey,
    signed_bytes: RefCell<Vec<u8>>,
}

impl PublicKeyData for RecordingIssuer {
    fn der_bytes(&self) -> &[u8] {
        self.key.der_bytes()
    }

    fn algorithm(&self) -> &'static rcgen::SignatureAlgorithm {
        self.key.algorithm()
    }
}

impl rcgen::SigningKey for RecordingIssuer {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        self.signed_bytes.replace(message.to_vec());
        Ok(Signature::ZERO.0.to_vec())
    }
}

/// Authenticates as its issuer. Its PEM form suits a stock TLS library.
#[derive(Clone, Debug)]
pub struct DelegatedKey {
    key: Arc<EcdsaKey>,
    chain: Vec<CertificateDer<'static>>,
}

impl DelegatedKey {
    pub fn format_private_key(&self) -> String {
        format_pem("PRIVATE KEY", &self.key.encode_pkcs8())
    }

    pub fn format_certificate_chain(&self) -> String {
        self.chain.iter().map(|der| format_pem("CERTIFICATE", der)).collect()
    }

    pub fn into_certificate(self) -> ClientCertificate {
        ClientCertificate(Arc::new(CertifiedKey::new(self.chain.clone(), Arc::new(self))))
    }
}

fn format_pem(label: &str, der: &[u8]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&Pem::new(label, der), config)
}

impl sign::SigningKey for DelegatedKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn sign::Signer>> {
        offered.contains(&sign::Signer::scheme(self)).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ECDSA
    }
}

impl sign::Signer for DelegatedKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.key.sign_message(message))
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ECDSA_NISTP256_SHA256
    }
}
