//! Client connections: their identity and their limits.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context as TaskContext, Poll};

use foldhash::HashMap;
use nuvale_types::PublicKey;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_rustls::server::TlsStream;
use tonic::transport::server::Connected;

use super::read_pool::ReadShare;
use crate::listener::BufferedSocket;

pub const MAX_REQUEST_BYTES: usize = 5 << 20;
const MAX_CONNECTIONS: usize = 16_384;
const MAX_CONNECTIONS_PER_KEY: usize = 1024;
/// Every stream that a member may have, twice, because a failed call can linger.
const MAX_CALLS_PER_KEY: usize = 2048;
/// How many of one key's reads use the disk at a time.
const MAX_READS_PER_KEY: usize = 4;

/// The limits that all connections with one key share.
pub struct Caller {
    pub key: PublicKey,
    connections: Arc<Semaphore>,
    pub calls: Arc<Semaphore>,
    pub reads: ReadShare,
    pub reads_for_appends: ReadShare,
}

pub struct ConnectionTable {
    connections: Arc<Semaphore>,
    callers: HashMap<[u8; 32], Arc<Caller>>,
}

impl ConnectionTable {
    pub fn new() -> Self {
        Self { connections: Arc::new(Semaphore::new(MAX_CONNECTIONS)), callers: HashMap::default() }
    }

    /// Returns `None`, which closes the connection, if the node or the key is at its limit.
    pub fn admit(
        &mut self,
        key: PublicKey,
        stream: TlsStream<BufferedSocket>,
    ) -> Option<ClientConnection> {
        let caller = self.callers.entry(*key.as_bytes()).or_insert_with(|| {
            Arc::new(Caller {
                key,
                connections: Arc::new(Semaphore::new(MAX_CONNECTIONS_PER_KEY)),
                calls: Arc::new(Semaphore::new(MAX_CALLS_PER_KEY)),
                reads: ReadShare::new(MAX_READS_PER_KEY),
                reads_for_appends: ReadShare::new(MAX_READS_PER_KEY),
            })
        });
        let acquire = |semaphore: &Arc<Semaphore>| semaphore.clone().try_acquire_owned().ok();
        let permits = [acquire(&self.connections)?, acquire(&caller.connections)?];
        Some(ClientConnection { stream, caller: caller.clone(), _permits: permits })
    }
}

pub struct ClientConnection {
    stream: TlsStream<BufferedSocket>,
    caller: Arc<Caller>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl ClientConnection {
    pub fn get_socket(&self) -> &TcpStream {
        self.stream.get_ref().0.get_ref()
    }

    /// Makes the calling runtime, not the accepting one, wait for the socket's events.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        let socket = self.stream.get_mut().0.get_mut();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }

    pub fn get_protocol(&self) -> Option<&[u8]> {
        self.stream.get_ref().1.alpn_protocol()
    }
}

impl Connected for ClientConnection {
    type ConnectInfo = Arc<Caller>;

    fn connect_info(&self) -> Arc<Caller> {
        self.caller.clone()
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
        Pin::new(&mut self.stream).poll_write(task, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        task: &mut TaskContext<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(task, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut TaskContext<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut TaskContext<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(task)
    }
}
