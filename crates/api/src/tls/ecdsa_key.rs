//! A client's ECDSA P-256 key.
//!
//! It avoids aws-lc, which draws on its own generator for each key and signature, and so aborts a process
//! that is exiting. The nonces are those of RFC 6979.

use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::EncodePrivateKey;
use rcgen::{PKCS_ECDSA_P256_SHA256, PublicKeyData, SignatureAlgorithm};

#[derive(Debug)]
pub(super) struct EcdsaKey {
    key: SigningKey,
    /// The uncompressed point.
    public_key: Vec<u8>,
}

impl EcdsaKey {
    pub fn generate() -> Self {
        loop {
            if let Ok(key) = SigningKey::from_slice(&nuvale_types::generate_random_bytes::<32>()) {
                let public_key = key.verifying_key().to_sec1_point(false).as_bytes().to_vec();
                return Self { key, public_key };
            }
        }
    }

    pub fn encode_pkcs8(&self) -> Vec<u8> {
        self.key.to_pkcs8_der().expect("every key has an encoding").as_bytes().to_vec()
    }

    pub fn sign_message(&self, message: &[u8]) -> Vec<u8> {
        Signer::<DerSignature>::sign(&self.key, message).as_bytes().to_vec()
    }
}

impl PublicKeyData for EcdsaKey {
    fn der_bytes(&self) -> &[u8] {
        &self.public_key
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for EcdsaKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        Ok(self.sign_message(message))
    }
}
