//! Confirms valid Ed25519 signatures of frequently used keys, several times faster than a general
//! verifier. It needs AVX-512 IFMA, or AVX2 with FMA, and otherwise confirms nothing. See `journal/signatures.md`.
//!
//! A ledger has few keys and many signatures. With a table of a key's multiples, `[s]B - [k]A` takes
//! 56 additions and 7 doublings, four or eight at a time. This crate never rejects a signature: the caller
//! passes the unconfirmed ones to `curve25519-dalek`. It handles no secret.

mod challenges;
#[cfg(target_arch = "x86_64")]
mod evaluation;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod key_tables;
#[cfg(target_arch = "x86_64")]
mod point;
#[cfg(target_arch = "x86_64")]
mod process_slots;
#[cfg(target_arch = "x86_64")]
mod table;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::Scalar;

pub use crate::challenges::Challenges;

/// A key gets its table at this use. The verifications before it cost about as much as the table, so
/// no sequence of keys can make verification more than twice as expensive as without tables.
pub const MIN_USE_COUNT: u32 = 8;

/// A key gets a larger table at this use, for the same reason.
pub const MIN_LARGE_TABLE_USE_COUNT: u32 = 128;

/// The terms of `[s]B - [k]A = R`, where `A` is the key.
#[derive(Clone, Copy, Debug)]
pub struct Equation {
    pub key: CompressedEdwardsY,
    pub r: CompressedEdwardsY,
    pub s: Scalar,
    pub k: Scalar,
}

/// An instruction set for which this crate has field arithmetic.
#[derive(Clone, Copy, Debug)]
pub enum Backend {
    Ifma,
    Avx2,
}

impl Backend {
    pub fn is_supported(self) -> bool {
        cfg_select! {
            target_arch = "x86_64" => match self {
                Self::Ifma => is_x86_feature_detected!("avx512ifma"),
                Self::Avx2 => is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma"),
            },
            _ => false,
        }
    }

    /// Like [`confirm_equations`]. An unsupported backend confirms nothing.
    pub fn confirm_equations(self, equations: &[Equation]) -> Vec<bool> {
        #[cfg(target_arch = "x86_64")]
        if self.is_supported() {
            // SAFETY: `is_supported` has detected the backend's target feature, and each implies AVX2.
            #[expect(unsafe_code)]
            return unsafe {
                match self {
                    Self::Ifma => {
                        evaluation::confirm_equations::<field::ifma::IfmaElements, _>(equations)
                    }
                    Self::Avx2 => {
                        evaluation::confirm_equations::<field::avx2::Avx2Elements, _>(equations)
                    }
                }
            };
        }
        vec![false; equations.len()]
    }
}

/// Returns one item per equation. `true` means that `r` is the canonical encoding of `[s]B - [k]A`,
/// which every variant of Ed25519 accepts. `false` means that the caller must decide.
pub fn confirm_equations(equations: &[Equation]) -> Vec<bool> {
    let backend = if Backend::Ifma.is_supported() { Backend::Ifma } else { Backend::Avx2 };
    backend.confirm_equations(equations)
}
