//! SHA-256 digests and the domain tags that keep hashed and signed messages apart.

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

use crate::encoding::{define_byte_string, encode_into};

define_byte_string! {
    /// A SHA-256 digest.
    Digest(32)
}

/// The digest of the genesis configuration. Every signature covers it.
pub type LedgerId = Digest;

impl Digest {
    /// Hashes the concatenation of `parts`.
    #[inline]
    pub fn hash_parts(parts: &[&[u8]]) -> Self {
        #[cfg(feature = "meter")]
        crate::meter::record_hash(parts);
        let mut hasher = Sha256::new();
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }
}

/// The purpose of a hashed or signed message. No tag is a prefix of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    Batch,
    BatchList,
    Challenge,
    CommitNonces,
    Configuration,
    ConfigurationChange,
    Cutoff,
    EntryCounts,
    Genesis,
    Header,
    KeyChunk,
    KeyGeneration,
    KeyWindow,
    Loss,
    Recovery,
    RecoveryLoss,
    RecoverySnapshot,
    Rejoin,
    Snapshot,
    Statement,
    Submission,
    SubmissionContent,
    SurvivorReport,
    Timeout,
}

impl Domain {
    pub(crate) const fn tag(self) -> &'static [u8] {
        match self {
            Self::Batch => b"nuvale/1/batch\0",
            Self::BatchList => b"nuvale/1/batch-list\0",
            Self::Challenge => b"nuvale/1/challenge\0",
            Self::CommitNonces => b"nuvale/3/commit-nonces\0",
            Self::Configuration => b"nuvale/1/configuration\0",
            Self::ConfigurationChange => b"nuvale/1/configuration-change\0",
            Self::Cutoff => b"nuvale/1/cutoff\0",
            Self::EntryCounts => b"nuvale/1/entry-counts\0",
            Self::Genesis => b"nuvale/1/genesis\0",
            Self::Header => b"nuvale/1/header\0",
            Self::KeyChunk => b"nuvale/3/key-chunk\0",
            Self::KeyGeneration => b"nuvale/3/key-generation\0",
            Self::KeyWindow => b"nuvale/3/key-window\0",
            Self::Loss => b"nuvale/1/loss\0",
            Self::Recovery => b"nuvale/1/recovery\0",
            Self::RecoveryLoss => b"nuvale/1/recovery-loss\0",
            Self::RecoverySnapshot => b"nuvale/1/recovery-snapshot\0",
            Self::Rejoin => b"nuvale/1/rejoin\0",
            Self::Snapshot => b"nuvale/1/snapshot\0",
            Self::Statement => b"nuvale/1/statement\0",
            Self::Submission => b"nuvale/1/submission\0",
            Self::SubmissionContent => b"nuvale/1/submission-content\0",
            Self::SurvivorReport => b"nuvale/1/survivor-report\0",
            Self::Timeout => b"nuvale/1/timeout\0",
        }
    }

    /// Returns the tag followed by the encoding of `value`.
    pub fn encode(self, value: &impl BorshSerialize) -> Vec<u8> {
        let mut message = Vec::with_capacity(320);
        message.extend_from_slice(self.tag());
        encode_into(&mut message, value);
        message
    }

    /// Returns the digest of [`Domain::encode`].
    pub fn hash(self, value: &impl BorshSerialize) -> Digest {
        Digest::hash_parts(&[&self.encode(value)])
    }
}
