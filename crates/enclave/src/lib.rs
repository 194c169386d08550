//! The stand-in for a secure enclave: a signing key, a monotonic counter and the rules E1 to E9 of
//! `docs/internals/protocol.md`.
//!
//! [`Signer`] holds the rules and performs no I/O. [`Enclave`] adds the counter file and serves
//! requests over Unix sockets. [`run_command_line`] is the whole `nuvale-enclave` executable.

mod command_line;
mod counter_content;
mod counter_file;
mod counter_pages;
mod counter_record;
mod counter_writer;
#[cfg(feature = "fixtures")]
pub mod fixtures;
mod init_process;
mod process;
mod protocol;
mod server;
mod signer;

pub use command_line::{format_version, run_command_line};
pub use counter_file::{
    adopt_counter, create_counter, read_counter, read_owned_counter, reset_counter,
};
pub use init_process::exit_on_signals_as_init;
pub use process::{Identity, PROTOCOL_VERSION, ProcessError, ProcessOptions, run_process};
pub use protocol::{
    Counter, LastVote, MAX_FRAME_BYTES, Refusal, Request, Response, read_frame, write_frame,
};
pub use server::Enclave;
pub use signer::Signer;
