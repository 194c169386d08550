//! Connects rustls to the primitives of aws-lc-rs that a client needs: X25519, AES-128-GCM and SHA-256.
//!
//! Rustls ships such a provider behind a feature. Cargo would turn that feature on for the whole
//! application, and `ClientConfig::builder` panics in an application that already has `ring`.

use std::sync::Arc;

use aws_lc_rs::{aead, agreement, digest, hmac};
use nuvale_types::SigningKey;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    Nonce, OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
    UnsupportedOperationError, make_tls13_aad,
};
use rustls::crypto::tls13::HkdfUsingHmac;
use rustls::crypto::{
    self, ActiveKeyExchange, CipherSuiteCommon, CryptoProvider, GetRandomFailed, KeyProvider,
    SecureRandom, SharedSecret, SupportedKxGroup, WebPkiSupportedAlgorithms, hash,
};
use rustls::pki_types::PrivateKeyDer;
use rustls::{
    CipherSuite, ConnectionTrafficSecrets, ContentType, Error, NamedGroup, PeerMisbehaved,
    ProtocolVersion, SignatureAlgorithm, SignatureScheme, SupportedCipherSuite, Tls13CipherSuite,
    sign,
};

/// RFC 8446, section 5.5. Rustls updates the key before this many records.
const MAX_RECORDS_PER_KEY: u64 = 1 << 24;

static CIPHER_SUITE: Tls13CipherSuite = Tls13CipherSuite {
    common: CipherSuiteCommon {
        suite: CipherSuite::TLS13_AES_128_GCM_SHA256,
        hash_provider: &Primitives,
        confidentiality_limit: MAX_RECORDS_PER_KEY,
    },
    hkdf_provider: &HkdfUsingHmac(&Primitives),
    aead_alg: &Primitives,
    quic: None,
};

/// It verifies no signature and loads no key. `PinnedKey` and [`HandshakeKey`] do that.
pub(super) fn build_client_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        cipher_suites: vec![SupportedCipherSuite::Tls13(&CIPHER_SUITE)],
        kx_groups: vec![&Primitives],
        signature_verification_algorithms: WebPkiSupportedAlgorithms { all: &[], mapping: &[] },
        secure_random: &Primitives,
        key_provider: &Primitives,
    })
}

#[derive(Debug)]
struct Primitives;

/// Avoids the library's generator, which aborts the process if a thread first uses it after the library's
/// exit handler has run. A background thread may start a handshake while the application exits.
impl SecureRandom for Primitives {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(buffer).or(Err(GetRandomFailed))
    }
}

impl KeyProvider for Primitives {
    fn load_private_key(
        &self,
        _: PrivateKeyDer<'static>,
    ) -> Result<Arc<dyn sign::SigningKey>, Error> {
        Err(Error::General("this provider loads no key".to_owned()))
    }
}

#[derive(Clone, Debug)]
pub(super) struct HandshakeKey(pub SigningKey);

impl sign::SigningKey for HandshakeKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn sign::Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl sign::Signer for HandshakeKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).0.to_vec())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

impl hash::Hash for Primitives {
    fn start(&self) -> Box<dyn hash::Context> {
        Box::new(Transcript(digest::Context::new(&digest::SHA256)))
    }

    fn hash(&self, data: &[u8]) -> hash::Output {
        hash::Output::new(digest::digest(&digest::SHA256, data).as_ref())
    }

    fn output_len(&self) -> usize {
        digest::SHA256_OUTPUT_LEN
    }

    fn algorithm(&self) -> hash::HashAlgorithm {
        hash::HashAlgorithm::SHA256
    }
}

#[derive(Clone)]
struct Transcript(digest::Context);

impl hash::Context for Transcript {
    fn update(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    fn fork(&self) -> Box<dyn hash::Context> {
        Box::new(self.clone())
    }

    fn finish(self: Box<Self>) -> hash::Output {
        hash::Output::new(self.0.finish().as_ref())
    }

    fn fork_finish(&self) -> hash::Output {
        self.fork().finish()
    }
}

impl crypto::hmac::Hmac for Primitives {
    fn with_key(&self, key: &[u8]) -> Box<dyn crypto::hmac::Key> {
        Box::new(HmacKey(hmac::Key::new(hmac::HMAC_SHA256, key)))
    }

    fn hash_output_len(&self) -> usize {
        digest::SHA256_OUTPUT_LEN
    }
}

struct HmacKey(hmac::Key);

impl crypto::hmac::Key for HmacKey {
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> crypto::hmac::Tag {
        let mut context = hmac::Context::with_key(&self.0);
        [&[first], middle, &[last]].into_iter().flatten().for_each(|part| context.update(part));
        crypto::hmac::Tag::new(context.sign().as_ref())
    }

    fn tag_len(&self) -> usize {
        digest::SHA256_OUTPUT_LEN
    }
}

impl SupportedKxGroup for Primitives {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let mut secret = [0; 32];
        self.fill(&mut secret)?;
        let private_key = agreement::PrivateKey::from_private_key(&agreement::X25519, &secret)
            .expect("any 32 bytes are an X25519 key");
        let public_key = private_key.compute_public_key().expect("every X25519 key has one");
        Ok(Box::new(KeyShare { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct KeyShare {
    private_key: agreement::PrivateKey,
    public_key: agreement::PublicKey,
}

impl ActiveKeyExchange for KeyShare {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let peer_key = agreement::UnparsedPublicKey::new(&agreement::X25519, peer_key);
        let error = PeerMisbehaved::InvalidKeyShare.into();
        agreement::agree(&self.private_key, peer_key, error, |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl Tls13AeadAlgorithm for Primitives {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(RecordKey::new(&key, iv))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(RecordKey::new(&key, iv))
    }

    fn key_len(&self) -> usize {
        aead::AES_128_GCM.key_len()
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

/// RFC 8446, sections 5.2 and 5.3, for one direction of a connection.
struct RecordKey {
    key: aead::LessSafeKey,
    iv: Iv,
}

impl RecordKey {
    fn new(key: &AeadKey, iv: Iv) -> Self {
        let key = aead::UnboundKey::new(&aead::AES_128_GCM, key.as_ref());
        Self { key: aead::LessSafeKey::new(key.expect("rustls derives key_len bytes")), iv }
    }

    fn derive_nonce(&self, record_index: u64) -> aead::Nonce {
        aead::Nonce::assume_unique_for_key(Nonce::new(&self.iv, record_index).0)
    }
}

impl MessageEncrypter for RecordKey {
    fn encrypt(
        &mut self,
        record: OutboundPlainMessage<'_>,
        record_index: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let length = self.encrypted_payload_len(record.payload.len());
        let mut content = PrefixedPayload::with_capacity(length);
        content.extend_from_chunks(&record.payload);
        content.extend_from_slice(&[record.typ.into()]);
        let (nonce, header) = (self.derive_nonce(record_index), make_tls13_aad(length));
        match self.key.seal_in_place_append_tag(nonce, aead::Aad::from(header), &mut content) {
            // Every TLS 1.3 record has this outer type and version.
            Ok(()) => Ok(OutboundOpaqueMessage::new(
                ContentType::ApplicationData,
                ProtocolVersion::TLSv1_2,
                content,
            )),
            Err(_) => Err(Error::EncryptError),
        }
    }

    fn encrypted_payload_len(&self, plaintext_length: usize) -> usize {
        plaintext_length + size_of::<u8>() + aead::AES_128_GCM.tag_len()
    }
}

impl MessageDecrypter for RecordKey {
    fn decrypt<'buffer>(
        &mut self,
        mut record: InboundOpaqueMessage<'buffer>,
        record_index: u64,
    ) -> Result<InboundPlainMessage<'buffer>, Error> {
        let (nonce, header) =
            (self.derive_nonce(record_index), make_tls13_aad(record.payload.len()));
        let plaintext = self.key.open_in_place(nonce, aead::Aad::from(header), &mut record.payload);
        let length = plaintext.or(Err(Error::DecryptError))?.len();
        record.payload.truncate(length);
        record.into_tls13_unpadded_message()
    }
}
