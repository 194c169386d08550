//! How the node of a test ledger dials its peers through the proxy that shapes their links.
//!
//! Each connection starts with one line: the dialing node's ID, the peer's ID and the peer's address.

use nuvale_types::NodeId;

/// Holds the proxy's address. Nodes of any other than a test ledger ignore it.
pub const PROXY_VARIABLE: &str = "NUVALE_LINK_PROXY";

pub fn format_preamble(node_id: NodeId, peer_id: NodeId, peer_address: &str) -> String {
    format!("{node_id} {peer_id} {peer_address}\n")
}

pub fn parse_preamble(line: &str) -> Option<(NodeId, NodeId, &str)> {
    let mut fields = line.split_whitespace();
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?, fields.next()?))
}
