//! Mutual TLS 1.3 with pinned Ed25519 keys.
//!
//! Each side presents a certificate, of which only the public key counts: names,
//! issuers and validity periods are ignored, except that a [`DelegatedKey`] expires. The handshake proves possession of the private key.
//! Resumption is off, so that every connection is checked against the current configuration.

mod certificates;
mod delegation;
mod ecdsa_key;
mod frames;
mod provider;
#[cfg(feature = "server")]
mod server;
mod socket;

use std::sync::Arc;

use nuvale_types::{PublicKey, Signature, SigningKey};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::sign::SingleCertAndKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, Error, PeerIncompatible,
    SignatureScheme,
};

pub use self::certificates::format_trusted_certificates;
use self::certificates::parse_key;
pub use self::delegation::{ClientCertificate, DelegatedKey, DelegationRequest};
pub use self::frames::FrameBuffer;
use self::provider::build_client_provider;
#[cfg(feature = "server")]
pub use self::server::build_server_config;
pub use self::socket::{MAX_READ_BYTES, TlsSocket};

const SERVER_NAME: &str = "nuvale";

/// Authenticates as `key`, and accepts only the server that holds `server_key`.
pub fn build_client_config(
    key: &SigningKey,
    server_key: PublicKey,
    alpn: &[&[u8]],
) -> Arc<ClientConfig> {
    build_certified_client_config(ClientCertificate::from_key(key), server_key, alpn)
}

/// Like [`build_client_config`], for a key that may be outside the process.
pub fn build_certified_client_config(
    certificate: ClientCertificate,
    server_key: PublicKey,
    alpn: &[&[u8]],
) -> Arc<ClientConfig> {
    build_config_for(certificate, PinnedKey(Some(server_key)), alpn)
}

/// Authenticates as `key`, and accepts any server. Use it only to fetch data that verifies by itself.
pub fn build_unpinned_client_config(key: &SigningKey, alpn: &[&[u8]]) -> Arc<ClientConfig> {
    build_config_for(ClientCertificate::from_key(key), PinnedKey(None), alpn)
}

fn build_config_for(
    certificate: ClientCertificate,
    server_key: PinnedKey,
    alpn: &[&[u8]],
) -> Arc<ClientConfig> {
    let mut config = ClientConfig::builder_with_provider(build_client_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider supports TLS 1.3")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(server_key))
        .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(certificate.0)));
    config.alpn_protocols = alpn.iter().map(|protocol| protocol.to_vec()).collect();
    config.resumption = Resumption::disabled();
    Arc::new(config)
}

/// The key that the other side proved to hold in a completed handshake, or that certified its key.
pub fn get_peer_key(connection: &CommonState) -> Option<PublicKey> {
    connection.peer_certificates()?.iter().find_map(|certificate| parse_key(certificate).ok())
}

/// The name that a client passes to the TLS library. Verification ignores it.
pub fn get_server_name() -> ServerName<'static> {
    ServerName::try_from(SERVER_NAME).expect("the constant is a DNS name")
}

#[derive(Debug)]
struct PinnedKey(Option<PublicKey>);

impl ServerCertVerifier for PinnedKey {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let error = CertificateError::ApplicationVerificationFailure.into();
        let key = parse_key(certificate)?;
        self.0.is_none_or(|pinned| pinned == key).then(ServerCertVerified::assertion).ok_or(error)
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
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = self.0.map_or_else(|| parse_key(certificate), Ok)?;
        let is_valid = |bytes| key.verify(message, &Signature(bytes)).is_ok();
        match signed.scheme == SignatureScheme::ED25519
            && signed.signature().try_into().is_ok_and(is_valid)
        {
            true => Ok(HandshakeSignatureValid::assertion()),
            false => Err(CertificateError::BadSignature.into()),
        }
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}
