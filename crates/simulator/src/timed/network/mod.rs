//! TCP connections with TLS between machines.
//!
//! A byte passes the sender's socket buffer, its network stack and link, the propagation delay, the
//! receiver's link and stack, and the receiver's socket buffer. Connections share a link packet by
//! packet. Only a partition or a power loss drops packets, and there is no congestion window.

mod interface;
mod listener;
mod socket;
#[cfg(test)]
mod tests;

pub use interface::Interface;
pub use listener::{Listener, connect_tls};
pub use socket::Socket;
