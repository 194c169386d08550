//! Confirms valid Ed25519 signatures of frequently used keys, several times faster than a general
//! verifier. It needs AVX-512 IFMA, and confirms nothing without it. See `journal/signatures.md`.
//!
//! A ledger has few keys and many signatures. With a table of a key's multiples, `[s]B - [k]A` takes
//! 96 additions and 7 doublings, eight at a time. This crate never rejects a signature: the caller
//! passes the unconfirmed ones to `curve25519-dalek`. It handles no secret.

#[cfg(target_arch = "x86_64")]
mod ifma;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::scalar::Scalar;

/// A key gets its table at this use. The verifications before it cost about as much as the table, so
/// no sequence of keys can make verification more than twice as expensive as without tables.
pub const MIN_USE_COUNT: u32 = 8;

/// A call with this many equations, as in an audit, uses larger tables: see `journal/audit.md`.
pub const MIN_BULK_EQUATION_COUNT: usize = 640;

/// The terms of `[s]B - [k]A = R`, where `A` is the key.
#[derive(Clone, Copy, Debug)]
pub struct Equation {
    pub key: CompressedEdwardsY,
    pub r: CompressedEdwardsY,
    pub s: Scalar,
    pub k: Scalar,
}

/// Returns one item per equation. `true` means that `r` is the canonical encoding of `[s]B - [k]A`,
/// which every variant of Ed25519 accepts. `false` means that the caller must decide.
pub fn confirm_equations(equations: &[Equation]) -> Vec<bool> {
    #[cfg(target_arch = "x86_64")]
    if is_supported() {
        // SAFETY: `is_supported` has detected the only target feature that the function enables.
        #[expect(unsafe_code)]
        return unsafe { ifma::confirm_equations(equations) };
    }
    vec![false; equations.len()]
}

/// Whether this processor can confirm equations.
pub fn is_supported() -> bool {
    cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx512ifma"),
        _ => false,
    }
}
