//! Accepts connections, within a limit on those that are not authenticated yet.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;

use anyhow::Context as _;
use futures::{FutureExt, Stream};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use nuvale_api::no_signal::NoSignalStream;
use nuvale_api::sockets::accept_socket;
use nuvale_api::tls::get_peer_key;
use nuvale_flow::limits::{HANDSHAKE_TIMEOUT, LISTEN_BACKLOG};
use nuvale_types::PublicKey;
use rustls::ServerConfig;
use rustls::server::ClientHello;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::{LazyConfigAcceptor, server};

use crate::descriptors::MAX_MONITOR_CONNECTIONS;
use crate::handshakes::{HandshakeProgress, Handshakes};
use crate::threads::DedicatedRuntime;

/// A connection that has proved no key yet.
pub struct AcceptedSocket {
    pub stream: TcpStream,
    pub progress: Arc<HandshakeProgress>,
}

/// Rustls reads 4 KiB at a time. The buffer turns that into fewer system calls.
pub type BufferedSocket = BufReader<NoSignalStream>;

pub fn buffer_socket(socket: TcpStream, buffer_bytes: usize) -> std::io::Result<BufferedSocket> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(buffer_bytes, NoSignalStream(socket)))
}

/// Makes the calling runtime, not the accepting one, wait for the socket's events.
pub fn move_to_current_runtime(socket: &mut BufferedSocket) -> io::Result<()> {
    let socket = &mut socket.get_mut().0;
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// The address to listen on for the `host:port` that the configuration advertises.
pub fn derive_listen_address(advertised: &str) -> anyhow::Result<SocketAddr> {
    if let Ok(address) = advertised.parse::<SocketAddr>() {
        let ip = match address.ip() {
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        return Ok((ip, address.port()).into());
    }
    // A name is not resolved, so that a node starts while its name server is down. Peers try each
    // address of the name, of either family.
    let (host, port) = advertised.rsplit_once(':').context("the address has no port")?;
    let ip: IpAddr = match host {
        "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ if TcpSocket::new_v6().is_ok() => Ipv6Addr::UNSPECIFIED.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok((ip, port.parse()?).into())
}

pub fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    let bind = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        if address.is_ipv6() {
            rustix::net::sockopt::set_ipv6_v6only(&socket, false)?;
        }
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind().with_context(|| {
        format!("cannot listen on {address}: stop the process that uses it, or choose other ports")
    })
}

/// Yields what `handshake` returns for each connection. At most `max_handshakes` run at a time, all on
/// `runtime`, so that they take no time from established connections. The rest wait in the kernel.
pub fn accept_connections<T: Send + 'static, F: Future<Output = Option<T>> + Send + 'static>(
    listener: TcpListener,
    max_handshakes: usize,
    runtime: DedicatedRuntime,
    handshake: impl Fn(AcceptedSocket) -> F + Send + Sync + 'static,
) -> impl Stream<Item = T> {
    // One accepted socket waits for a slot.
    let state =
        (listener, runtime, handshake, Handshakes::new(max_handshakes - 1), None::<TcpStream>);
    futures::stream::unfold(state, async |mut state| {
        let (listener, runtime, handshake, handshakes, waiting_socket) = &mut state;
        loop {
            if let Some(stream) = waiting_socket.take_if(|_| handshakes.has_free_slot()) {
                let source = stream.peer_addr().ok().map(|address| address.ip());
                handshakes.start_handshake(source, runtime.get_handle(), |progress| {
                    let handshake = handshake(AcceptedSocket { stream, progress });
                    timeout(HANDSHAKE_TIMEOUT, handshake).map(|result| result.ok()?)
                });
            } else if waiting_socket.is_some() {
                handshakes.evict_handshake();
            }
            let is_slot_awaited = waiting_socket.is_some();
            tokio::select! {
                socket = accept_socket(listener), if !is_slot_awaited => *waiting_socket = Some(socket),
                result = handshakes.wait_for_change(is_slot_awaited) => {
                    if let Some(connection) = result {
                        return Some((connection, state));
                    }
                }
            }
        }
    })
}

/// Returns the key that the other side has proved, and the connection.
pub async fn accept_tls(
    tls: Arc<ServerConfig>,
    socket: AcceptedSocket,
    buffer_bytes: usize,
) -> io::Result<(PublicKey, server::TlsStream<BufferedSocket>)> {
    accept_selected_tls(|_| tls, socket, buffer_bytes).await
}

/// Like [`accept_tls`], with a configuration that depends on the `ClientHello`.
pub async fn accept_selected_tls(
    select_config: impl FnOnce(ClientHello<'_>) -> Arc<ServerConfig>,
    AcceptedSocket { stream, progress }: AcceptedSocket,
    buffer_bytes: usize,
) -> io::Result<(PublicKey, server::TlsStream<BufferedSocket>)> {
    let hello = LazyConfigAcceptor::new(Default::default(), buffer_socket(stream, buffer_bytes)?);
    let hello = progress.await_hello(hello).await?;
    let tls = select_config(hello.client_hello());
    let stream = progress.await_finish(hello.into_stream(tls)).await?;
    Ok((get_peer_key(stream.get_ref().1).expect("the handshake requires a key"), stream))
}

/// Serves plain HTTP. A connection above the limit closes the oldest, so idle ones lock nobody out.
pub async fn serve_http(listener: TcpListener, router: axum::Router) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let socket = TokioIo::new(accept_socket(&listener).await);
        connections.retain(|connection| !connection.is_finished());
        if connections.len() + 1 >= MAX_MONITOR_CONNECTIONS
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
            let _ = oldest.await;
        }
        let service = TowerToHyperService::new(router.clone());
        let connection =
            hyper::server::conn::http1::Builder::new().serve_connection(socket, service);
        connections.push_back(tokio::spawn(connection));
    }
}
