//! Client connections: their identity and their limits.

use std::io;
use std::ops::Deref;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context as TaskContext, Poll};
use std::time::Instant;

use foldhash::HashMap;
use nuvale_api::framing::enable_keepalive;
use nuvale_api::tls::TlsSocket;
use rustix::net::sockopt::set_tcp_user_timeout;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use super::message::TRANSFER_TIMEOUT;
use super::read_pool::{INLINE_LOOKUP_PERIOD, INLINE_READ_PERIOD, InlineReadBudget, ReadShare};
use crate::budget::{Account, Budget, Charge};
use crate::listener::{BufferedSocket, move_to_current_runtime};
use crate::metrics::Metrics;
use crate::security::Source;

/// For the connections, requests and responses of all clients. The rest of 1 GiB is the node's own.
const CLIENT_MEMORY_BYTES: usize = 352 << 20;
/// A longest submission of the SDK, a read of four entries, or a few connections.
const MIN_SHARE_BYTES: usize = 384 << 10;
const RESERVED_BYTES: usize = 96 << 20;
/// Connections last for as long as their clients want, so they leave 56 MiB beyond the reserve. That gives
/// a share for the longest request or block.
const SESSION_MEMORY_BYTES: usize = CLIENT_MEMORY_BYTES - (56 << 20);
/// One account may hold up to 64 MiB.
const MEMORY_SHARE_DIVISOR: usize = 3;
/// What a connection's socket and TLS buffers are charged.
const CONNECTION_COST_BYTES: usize = 32 << 10;
const TLS_SEND_BUFFER_BYTES: usize = 32 << 10;
/// How many of one key's reads use the disk at a time.
const MAX_READS_PER_KEY: usize = 8;
/// The same for the proofs of its appends. Each is half of its pool's threads.
const MAX_APPEND_READS_PER_KEY: usize = 4;

/// The client of one connection.
pub struct Caller {
    pub source: Source,
    limits: Arc<KeyLimits>,
}

impl Deref for Caller {
    type Target = KeyLimits;

    fn deref(&self) -> &KeyLimits {
        &self.limits
    }
}

/// The limits that all connections with one key share.
pub struct KeyLimits {
    descriptors: Arc<Account>,
    /// The memory of connections and calls. The three are apart so that none starves another.
    pub sessions: Arc<Account>,
    pub requests: Arc<Account>,
    pub responses: Arc<Account>,
    pub inline_reads: InlineReadBudget,
    pub inline_lookups: InlineReadBudget,
    pub reads: ReadShare,
    pub reads_for_appends: ReadShare,
}

pub struct ConnectionTable {
    descriptors: Arc<Budget>,
    memory: Arc<Budget>,
    /// A part of `memory`.
    session_memory: Arc<Budget>,
    key_limits: HashMap<[u8; 32], Arc<KeyLimits>>,
}

impl ConnectionTable {
    pub fn new(max_connections: usize, metrics: &Metrics) -> Self {
        let build_budget = |unit, capacity, share_divisor, (min_share, reserved), used| {
            let refusals = metrics.budget_refusals.clone();
            Arc::new(Budget { unit, capacity, share_divisor, min_share, reserved, used, refusals })
        };
        let (connections, bytes) =
            (metrics.client_connections.clone(), metrics.client_memory_bytes.clone());
        Self {
            descriptors: build_budget("connections", max_connections, 1, (0, 0), connections),
            memory: build_budget(
                "bytes",
                CLIENT_MEMORY_BYTES,
                MEMORY_SHARE_DIVISOR,
                (MIN_SHARE_BYTES, RESERVED_BYTES),
                bytes,
            ),
            session_memory: build_budget(
                "bytes",
                SESSION_MEMORY_BYTES,
                MEMORY_SHARE_DIVISOR,
                (MIN_SHARE_BYTES, RESERVED_BYTES),
                Default::default(),
            ),
            key_limits: HashMap::default(),
        }
    }

    /// Returns `None`, which closes the connection, if the node or the key is at its limit.
    pub fn admit(
        &mut self,
        source: Source,
        mut stream: TlsStream<BufferedSocket>,
    ) -> Option<ClientConnection> {
        let limits = self.key_limits.entry(*source.key.as_bytes()).or_insert_with(|| {
            Arc::new(KeyLimits {
                descriptors: Account::open(&self.descriptors),
                sessions: Account::open_nested(&self.session_memory, Some(&self.memory)),
                requests: Account::open(&self.memory),
                responses: Account::open(&self.memory),
                inline_reads: InlineReadBudget::new(INLINE_READ_PERIOD, Instant::now()),
                inline_lookups: InlineReadBudget::new(INLINE_LOOKUP_PERIOD, Instant::now()),
                reads: ReadShare::new(MAX_READS_PER_KEY),
                reads_for_appends: ReadShare::new(MAX_APPEND_READS_PER_KEY),
            })
        });
        let caller = Arc::new(Caller { source, limits: limits.clone() });
        let charges = [
            caller.descriptors.try_charge(1).ok()?,
            caller.sessions.try_charge(CONNECTION_COST_BYTES).ok()?,
        ];
        let (socket, tls) = stream.get_mut();
        tls.set_buffer_limit(Some(TLS_SEND_BUFFER_BYTES));
        enable_keepalive(&socket.get_ref().0).ok()?;
        // The kernel closes a connection whose client accepts no data for this long.
        set_tcp_user_timeout(&socket.get_ref().0, TRANSFER_TIMEOUT.as_millis() as u32).ok()?;
        let is_write_blocked = Arc::default();
        Some(ClientConnection { stream, caller, is_write_blocked, charges })
    }
}

pub struct ClientConnection {
    stream: TlsStream<BufferedSocket>,
    pub caller: Arc<Caller>,
    /// Whether the last write or flush had to wait.
    pub is_write_blocked: Arc<AtomicBool>,
    charges: [Charge; 2],
}

impl ClientConnection {
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        move_to_current_runtime(self.stream.get_mut().0)
    }

    /// The charges must live as long as the socket.
    pub fn into_socket(self) -> io::Result<(TlsSocket, [Charge; 2])> {
        let (socket, tls) = self.stream.into_inner();
        Ok((TlsSocket::new(socket, tls)?, self.charges))
    }

    pub fn get_protocol(&self) -> Option<&[u8]> {
        self.stream.get_ref().1.alpn_protocol()
    }

    fn poll_output<T>(
        &mut self,
        poll: impl FnOnce(Pin<&mut TlsStream<BufferedSocket>>) -> Poll<T>,
    ) -> Poll<T> {
        let result = poll(Pin::new(&mut self.stream));
        self.is_write_blocked.store(result.is_pending(), Ordering::Relaxed);
        result
    }
}

impl AsyncRead for ClientConnection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut TaskContext<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(task, buffer)
    }
}

impl AsyncWrite for ClientConnection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut TaskContext<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(|stream| stream.poll_write(task, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut TaskContext<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(|stream| stream.poll_write_vectored(task, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut TaskContext<'_>) -> Poll<io::Result<()>> {
        self.poll_output(|stream| stream.poll_flush(task))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut TaskContext<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(task)
    }
}
