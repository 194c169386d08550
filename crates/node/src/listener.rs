//! Accepts connections, within a limit on those that are not authenticated yet.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use futures::{Stream, StreamExt};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use nuvale_api::sockets::accept_socket;
use nuvale_api::tls::get_peer_key;
use nuvale_flow::limits::{HANDSHAKE_TIMEOUT, LISTEN_BACKLOG};
use nuvale_types::PublicKey;
use rustls::ServerConfig;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, server};

use crate::descriptors::MAX_MONITOR_CONNECTIONS;
use crate::threads::DedicatedRuntime;

/// While most handshakes are in use, a connection that has sent nothing for this long is closed.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_millis(250);

/// Rustls reads 4 KiB at a time. The buffer turns that into fewer system calls.
pub type BufferedSocket = BufReader<TcpStream>;

pub fn buffer_socket(socket: TcpStream, buffer_bytes: usize) -> std::io::Result<BufferedSocket> {
    socket.set_nodelay(true)?;
    Ok(BufReader::with_capacity(buffer_bytes, socket))
}

/// Makes the calling runtime, not the accepting one, wait for the socket's events.
pub fn move_to_current_runtime(socket: &mut BufferedSocket) -> io::Result<()> {
    let socket = socket.get_mut();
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
    handshake: impl Fn(TcpStream) -> F + Send + Sync + 'static,
) -> impl Stream<Item = T> {
    let sockets = futures::stream::unfold(listener, async |listener| {
        Some((accept_socket(&listener).await, listener))
    });
    let (handshake, slots) = (Arc::new(handshake), Arc::new(Semaphore::new(max_handshakes)));
    let start_handshake = move |socket: TcpStream| {
        let (handshake, slots) = (handshake.clone(), slots.clone());
        let handshake = async move {
            let _slot = slots.try_acquire();
            while timeout(FIRST_BYTE_TIMEOUT, socket.peek(&mut [0])).await.is_err() {
                if slots.available_permits() < max_handshakes / 2 {
                    return None;
                }
            }
            handshake(socket).await
        };
        runtime.get_handle().spawn(timeout(HANDSHAKE_TIMEOUT, handshake))
    };
    sockets
        .map(start_handshake)
        .buffer_unordered(max_handshakes)
        .filter_map(async |outcome| outcome.ok()?.ok()?)
}

/// Returns the key that the other side has proved, and the connection.
pub async fn accept_tls(
    tls: Arc<ServerConfig>,
    socket: TcpStream,
    buffer_bytes: usize,
) -> io::Result<(PublicKey, server::TlsStream<BufferedSocket>)> {
    let stream = TlsAcceptor::from(tls).accept(buffer_socket(socket, buffer_bytes)?).await?;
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
