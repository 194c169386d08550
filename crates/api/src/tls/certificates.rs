//! X.509 certificates for the keys of the configuration.
//!
//! BoringSSL, and so grpcio, neither makes nor verifies an Ed25519 handshake signature. Either side may
//! therefore present an ECDSA key, in a certificate that its key of the configuration has signed.

use std::time::SystemTime;

use nuvale_types::{PublicKey, SigningKey};
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DistinguishedName, DnType, IsCa, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, PublicKeyData, SignatureAlgorithm,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, Error};

use super::SERVER_NAME;
use super::ecdsa_key::EcdsaKey;

/// RFC 8410, section 7: the DER bytes that precede the seed in a PKCS #8 document.
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// RFC 8410, section 4: the DER bytes that precede the key in a `SubjectPublicKeyInfo`.
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The certificates, in PEM, with which a stock TLS library trusts `host_key` and no other key. Some
/// libraries accept only a chain that ends in a valid self-signature, which needs a private key.
pub fn format_trusted_certificates(host_key: PublicKey) -> String {
    certify_with_discarded_root(&ConfiguredKey(host_key)).map(|it| it.pem()).concat()
}

/// Returns the certificates of `key` and of a new root whose private key is discarded.
pub(super) fn certify_with_discarded_root(key: &impl PublicKeyData) -> [Certificate; 2] {
    let root_key = EcdsaKey::generate();
    let (mut subject, mut root) = (describe_issuer(key), describe_issuer(&root_key));
    subject.use_authority_key_identifier_extension = true;
    root.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
    let issuer = rcgen::Issuer::from_params(&root, &root_key);
    [subject.signed_by(key, &issuer), root.self_signed(&root_key)]
        .map(|certificate| certificate.expect("the parameters are valid"))
}

pub(super) struct ConfiguredKey(pub PublicKey);

impl PublicKeyData for ConfiguredKey {
    fn der_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}

pub(super) fn convert_key(key: &SigningKey) -> KeyPair {
    let document = PrivatePkcs8KeyDer::from([PKCS8_PREFIX, key.seed()].concat());
    KeyPair::from_pkcs8_der_and_sign_algo(&document, &PKCS_ED25519).expect("any seed is a key")
}

#[cfg(feature = "server")]
pub(super) fn generate_ecdsa_key() -> KeyPair {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).expect("the system provides randomness")
}

/// Certifies `subject` for the server name, under the certificate of `issuer`.
pub(super) fn issue_certificate(subject: &KeyPair, issuer: &KeyPair) -> Certificate {
    issue_expiring_certificate(subject, issuer, None)
}

pub(super) fn issue_expiring_certificate(
    subject: &impl PublicKeyData,
    issuer: &impl rcgen::SigningKey,
    expiry_time: Option<SystemTime>,
) -> Certificate {
    let mut parameters =
        CertificateParams::new([SERVER_NAME.to_owned()]).expect("it is a DNS name");
    parameters.distinguished_name = build_name(SERVER_NAME);
    parameters.use_authority_key_identifier_extension = true;
    parameters.not_after = expiry_time.map_or(parameters.not_after, Into::into);
    let issuer = rcgen::Issuer::new(describe_issuer(issuer), issuer);
    parameters.signed_by(subject, &issuer).expect("the parameters are valid")
}

fn describe_issuer(key: &impl PublicKeyData) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    let key_prefix = const_hex::encode(&key.der_bytes()[..16]);
    parameters.distinguished_name = build_name(&format!("{SERVER_NAME} {key_prefix}"));
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    parameters
}

fn build_name(common_name: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, common_name);
    name
}

pub(super) fn parse_key(certificate: &CertificateDer<'_>) -> Result<PublicKey, Error> {
    let key_info = ParsedCertificate::try_from(certificate)?.subject_public_key_info();
    let key = key_info.strip_prefix(PUBLIC_KEY_PREFIX).map(PublicKey::from_bytes);
    key.and_then(Result::ok).ok_or(CertificateError::BadEncoding.into())
}
