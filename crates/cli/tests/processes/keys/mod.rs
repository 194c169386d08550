//! Signers, rotations and stolen keys.

mod hsm;
mod rotation;
mod signers;
