//! The source of every secret, salt, nonce and unique identifier.

/// Reads the bytes from the operating system, with one system call.
///
/// A generator in process memory, such as `rand::rng()`, is copied by `fork`. Each child then draws
/// the same values, and two appends of one payload become one submission.
pub fn generate_random_bytes<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes).expect("the operating system's random number generator failed");
    bytes
}
