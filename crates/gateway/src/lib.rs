//! The Rust SDK behind HTTP and JSON, for applications in any language. `nuvale gateway` runs it.

mod appends;
mod body;
mod budget;
mod certificate;
mod committed_prefixes;
mod connection;
mod entry_limit;
mod envelope_query;
mod error;
mod export;
mod keyed_appends;
mod metrics;
mod readiness;
mod reads;
mod request_log;
mod response_socket;
mod responses;
mod routes;
mod selections;
mod server;
mod stream_starts;
mod tls;
mod token;
mod verification;
mod writers;

pub use certificate::ServedCertificate;
pub use routes::{Gateway, SaveCheckpoint, build_router};
pub use server::serve_connections;
pub use token::Token;
