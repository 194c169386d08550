//! Finds free loopback ports, also while other processes do the same.

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::Context;
use nuvale_setup::PORTS_PER_NODE;

/// Below the ephemeral range, so no outgoing connection takes the port of a node that is down.
const CANDIDATE_PORTS: Range<u16> = 10_000..20_000;
const MAX_ATTEMPT_COUNT: usize = 1000;

/// Excludes other reservations from a range of TCP ports until it is dropped.
///
/// It binds the same port numbers for UDP, which nodes do not use. The kernel releases them when
/// the process dies.
pub struct PortReservation {
    pub base_port: u16,
    _sockets: Vec<UdpSocket>,
}

impl PortReservation {
    pub fn acquire(node_count: u16) -> anyhow::Result<Self> {
        let port_count = node_count.saturating_mul(PORTS_PER_NODE);
        let try_reserve = |base_port: u16| {
            let reserve_port = |port| {
                let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok()?;
                TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok().map(|_| socket)
            };
            let ports = base_port..base_port.checked_add(port_count)?;
            Some(Self { base_port, _sockets: ports.map(reserve_port).collect::<Option<_>>()? })
        };
        (0..MAX_ATTEMPT_COUNT)
            .find_map(|_| try_reserve(rand::random_range(CANDIDATE_PORTS)))
            .with_context(|| format!("found no {port_count} free ports in {CANDIDATE_PORTS:?}"))
    }
}
