//! A node's side of a connection.

use std::fmt;
use std::sync::Arc;

use nuvale_types::{PublicKey, SigningKey};
use rcgen::KeyPair;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::aws_lc_rs::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{
    ClientHello, NoServerSessionStorage, ResolvesServerCert, WebPkiClientVerifier,
};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    RootCertStore, ServerConfig, SignatureScheme,
};

use super::certificates::{convert_key, generate_ecdsa_key, issue_certificate, parse_key};

/// Authenticates as `key`, and accepts a client only if `is_allowed` returns true for its key.
pub fn build_server_config(
    key: &SigningKey,
    is_allowed: Arc<dyn Fn(&PublicKey) -> bool + Send + Sync>,
    alpn: &[&[u8]],
) -> Arc<ServerConfig> {
    let cipher_suites =
        vec![TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256];
    let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
    let certificates = Arc::new(HostCertificates::new(key, &provider));
    let mut config = ServerConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .with_client_cert_verifier(Arc::new(AllowedKeys { is_allowed, provider }))
        .with_cert_resolver(certificates);
    config.alpn_protocols = alpn.iter().map(|protocol| protocol.to_vec()).collect();
    config.ignore_client_order = true;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    Arc::new(config)
}

#[derive(Debug)]
struct HostCertificates {
    host_key: Arc<CertifiedKey>,
    /// For clients that verify no Ed25519 handshake. The key lives as long as the process.
    ecdsa_key: Arc<CertifiedKey>,
}

impl HostCertificates {
    fn new(key: &SigningKey, provider: &CryptoProvider) -> Self {
        let host_key = convert_key(key);
        let certify_key = |subject: &KeyPair| {
            let chain = vec![issue_certificate(subject, &host_key).into()];
            let private_key = PrivateKeyDer::Pkcs8(subject.serialize_der().into());
            Arc::new(CertifiedKey::from_der(chain, private_key, provider).expect("the keys match"))
        };
        Self { host_key: certify_key(&host_key), ecdsa_key: certify_key(&generate_ecdsa_key()) }
    }
}

impl ResolvesServerCert for HostCertificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let has_ed25519 = hello.signature_schemes().contains(&SignatureScheme::ED25519);
        Some(if has_ed25519 { &self.host_key } else { &self.ecdsa_key }.clone())
    }
}

struct AllowedKeys {
    is_allowed: Arc<dyn Fn(&PublicKey) -> bool + Send + Sync>,
    provider: Arc<CryptoProvider>,
}

impl AllowedKeys {
    fn check_key(&self, key: &PublicKey) -> Result<ClientCertVerified, Error> {
        let error = CertificateError::ApplicationVerificationFailure.into();
        (self.is_allowed)(key).then(ClientCertVerified::assertion).ok_or(error)
    }
}

impl fmt::Debug for AllowedKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("AllowedKeys").finish_non_exhaustive()
    }
}

impl ClientCertVerifier for AllowedKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    /// As in `get_peer_key`, the first Ed25519 key of the chain identifies the client.
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let issuer = match (parse_key(certificate), intermediates) {
            (Err(_), [issuer]) => issuer,
            (key, _) => return self.check_key(&key?),
        };
        self.check_key(&parse_key(issuer)?)?;
        let mut roots = RootCertStore::empty();
        roots.add(issuer.clone())?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), self.provider.clone());
        verifier.build().expect("it has a root").verify_client_cert(certificate, &[], now)
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519, SignatureScheme::ECDSA_NISTP256_SHA256]
    }
}
