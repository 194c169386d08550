//! The stand-in for a secure enclave: a signing key, a monotonic counter and the rules E1 to E8 of
//! `docs/protocol.md`.
//!
//! [`Signer`] holds the rules and performs no I/O. [`Enclave`] adds the counter file and serves
//! requests over Unix sockets. [`run_command_line`] is the whole `nuvale-enclave` executable.

mod command_line;
mod counter_file;
mod counter_record;
mod process;
mod protocol;
mod record_buffer;
mod server;
mod signer;

pub use command_line::{format_version, run_command_line};
pub use counter_file::{create_counter, read_counter, reset_counter};
pub use process::{Identity, PROTOCOL_VERSION, ProcessError, ProcessOptions, run_process};
pub use protocol::{
    ATTACHMENT_OVERHEAD_BYTES, Counter, LastVote, MAX_ATTACHMENT_BYTES, MAX_FRAME_BYTES,
    RETAINED_ATTACHMENT_BYTES, Refusal, Request, Response, read_frame, write_frame,
};
pub use server::Enclave;
pub use signer::Signer;
