//! What every process with many connections needs.

use std::io;
use std::time::Duration;

use rustix::ioctl::{Getter, Opcode, ioctl};
use rustix::net::{SendFlags, Shutdown, send, shutdown, sockopt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// Raises the soft limit on open files to the hard one, and returns the resulting limit.
pub fn raise_descriptor_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
    getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()) as usize
}

/// Fails an idle connection once its peer has answered no probe for `timeout`. `TCP_USER_TIMEOUT` stays
/// unset, because it also ends the connection of a live peer whose window is closed.
pub fn set_keepalive_timeout(socket: &TcpStream, timeout: Duration) -> io::Result<()> {
    sockopt::set_tcp_keepidle(socket, timeout / 2)?;
    sockopt::set_tcp_keepintvl(socket, timeout / 6)?;
    sockopt::set_tcp_keepcnt(socket, 3)?;
    Ok(sockopt::set_socket_keepalive(socket, true)?)
}

/// A non-blocking send. If it takes all of `bytes`, the next send starts a new TCP segment.
pub fn send_and_end_segment(socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    Ok(send(socket, bytes, SendFlags::EOR | SendFlags::NOSIGNAL)?)
}

/// Retries after an error, such as a lack of descriptors. Cancel safe.
pub async fn accept_socket(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((socket, _)) => return socket,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
    }
}

/// The bytes that were written to `socket`, and that its peer has not acknowledged.
#[expect(unsafe_code)]
pub fn get_send_queue_bytes(socket: &TcpStream) -> io::Result<u64> {
    // SAFETY: on a socket, `TIOCOUTQ` is `SIOCOUTQ`, which writes one `int`.
    let byte_count =
        unsafe { ioctl(socket, Getter::<{ libc::TIOCOUTQ as Opcode }, libc::c_int>::new()) }?;
    Ok(byte_count as u64)
}

/// Unlike `AsyncWriteExt::shutdown`, it needs no exclusive reference.
pub fn shut_down_writes(socket: &TcpStream) -> io::Result<()> {
    Ok(shutdown(socket, Shutdown::Write)?)
}
