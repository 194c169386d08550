//! Accepts HTTP/1.1 connections, with or without TLS, within the limit on open files.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use axum::{Extension, Router};
use futures::future::join_all;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use nuvale_api::sockets::{accept_socket, raise_descriptor_limit, set_keepalive_timeout};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tokio_util::either::Either;
use tokio_util::sync::CancellationToken;
use tower::Layer;

use crate::body::BODY_TIMEOUT;
use crate::certificate::ServedCertificate;
use crate::connection::{ConnectionState, find_longest_stalled};
use crate::response_socket::{DocumentSplitter, ResponseSocket};

const MAX_CONNECTIONS: usize = 4096;
const MIN_DESCRIPTOR_LIMIT: usize = 128;
/// For a TLS handshake, and for the headers of each request. It also closes idle connections, later
/// than the pools of common HTTP clients do.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// Ends the idle connection of a host that has vanished, and with it the permit of an idle follower.
const PEER_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// How long requests in progress may delay the exit.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// The future ends after `shutdown`. At the limit, a new connection replaces the oldest that has not
/// shown the token, or else a stalled one, so that neither kind of caller locks others out.
pub fn serve_connections(
    listener: TcpListener,
    certificate: Option<Arc<ServedCertificate>>,
    router: Router,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<impl Future<Output = ()>> {
    let descriptor_limit = raise_descriptor_limit();
    ensure!(
        descriptor_limit >= MIN_DESCRIPTOR_LIMIT,
        "the limit on open files is {descriptor_limit}, expected at least {MIN_DESCRIPTOR_LIMIT}"
    );
    // The other half is for the connections to the nodes.
    let max_connections = MAX_CONNECTIONS.min(descriptor_limit / 2);
    Ok(async move {
        let (stopping, mut shutdown) = (CancellationToken::new(), pin!(shutdown));
        let mut connections = Vec::<(Arc<ConnectionState>, JoinHandle<_>)>::new();
        loop {
            let socket = tokio::select! {
                socket = accept_socket(&listener) => socket,
                () = &mut shutdown => break,
            };
            connections.retain(|(_, task)| !task.is_finished());
            if connections.len() >= max_connections {
                let states = connections.iter().map(|(state, _)| state);
                let unauthenticated = states.clone().find(|it| !it.is_authenticated()).cloned();
                let Some(replaced) = unauthenticated.or_else(|| find_longest_stalled(states))
                else {
                    continue;
                };
                replaced.close_connection().await;
                connections.retain(|(state, _)| !Arc::ptr_eq(state, &replaced));
            }
            let state = Arc::new(ConnectionState::new(socket.peer_addr().ok()));
            let tls = certificate.as_ref().map(|certificate| certificate.get_acceptor());
            let (router, stopping) = (router.clone(), stopping.clone());
            let service = serve_connection(socket, tls, router, state.clone(), stopping);
            let task = tokio::spawn(state.clone().run_until_closed(service));
            connections.push((state, task));
        }
        drop(listener);
        stopping.cancel();
        timeout(SHUTDOWN_TIMEOUT, join_all(connections.into_iter().map(|(_, task)| task)))
            .await
            .ok();
    })
}

async fn serve_connection(
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
    state: Arc<ConnectionState>,
    stopping: CancellationToken,
) -> anyhow::Result<()> {
    socket.set_nodelay(true)?;
    set_keepalive_timeout(&socket, PEER_TIMEOUT)?;
    let stream = ResponseSocket::new(&socket);
    tokio::select! {
        result = serve_requests(stream.clone(), tls, router, state.clone(), &stopping) => result?,
        error = stream.sample_progress(&state) => return Err(error.into()),
    }
    stopping.run_until_cancelled(timeout(BODY_TIMEOUT, close_in_stages(socket))).await;
    Ok(())
}

async fn serve_requests(
    stream: ResponseSocket<'_>,
    tls: Option<TlsAcceptor>,
    router: Router,
    state: Arc<ConnectionState>,
    stopping: &CancellationToken,
) -> anyhow::Result<()> {
    let stream = DocumentSplitter(match tls {
        Some(tls) => Either::Left(timeout(HEADER_TIMEOUT, tls.accept(stream)).await??),
        None => Either::Right(stream),
    });
    let service = TowerToHyperService::new(Extension(state).layer(router));
    let mut connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    if stopping.run_until_cancelled(&mut connection).await.is_none() {
        Pin::new(&mut connection).graceful_shutdown();
        connection.await?;
    }
    Ok(())
}

/// RFC 9112, 9.6: closing a socket with unread bytes resets the connection, so a caller that is still
/// sending a refused body would lose the response.
async fn close_in_stages(mut socket: TcpStream) -> io::Result<()> {
    socket.shutdown().await?;
    let mut discarded = vec![0; MAX_BUFFER_BYTES];
    while socket.read(&mut discarded).await? > 0 {}
    Ok(())
}
