//! What nodes and clients share: the gRPC API, mutual TLS with pinned keys, and the key and cluster
//! files.

mod convert;
pub mod event_loop;
pub mod framing;
pub mod link_proxy;
pub mod no_signal;
pub mod process_local;
pub mod resolver;
pub mod sockets;
#[cfg(target_os = "linux")]
pub mod timer;
pub mod tls;
pub mod trace;
pub mod turn_pacer;

pub use convert::{decode_hashes, encode_hashes};
pub use nuvale_files as files;
pub use nuvale_files::epoch_file;

/// The messages and services of `proto/nuvale/v1/ledger.proto`.
pub mod proto {
    tonic::include_proto!("nuvale.v1");
}

/// The longest gRPC message that a node or a client accepts.
pub const MAX_MESSAGE_BYTES: usize = 24 << 20;
