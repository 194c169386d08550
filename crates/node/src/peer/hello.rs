//! The first bytes in each direction of a peer connection, and what a node logs if it disagrees.
//!
//! They are the protocol version (`u32`, little-endian), the ledger ID and the channel's number. The
//! node that dials sends first. The other answers even a hello that it refuses, so that both say why.

use std::io;
use std::time::{Duration, Instant};

use nuvale_flow::peer::Channel;
use nuvale_types::{Digest, LedgerId};
use parking_lot::Mutex;
use rustls::AlertDescription;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Changes with the encoding or the meaning of any frame or message.
const PROTOCOL_VERSION: u32 = 4;
/// Protocol 1 has no hello, and the name `nuvale-peer/1`.
pub const ALPN_PROTOCOL: &[u8] = b"nuvale-peer";
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(
        "it has peer protocol {0}, and this node has {PROTOCOL_VERSION}: all nodes must run one \
         release, as CHANGELOG.md describes"
    )]
    OtherProtocol(u32),
    #[error(
        "it has ledger {actual}, and this node has ledger {expected}: compare the two cluster.toml"
    )]
    OtherLedger { actual: LedgerId, expected: LedgerId },
    #[error(
        "this node's configuration does not list its host key: it has another cluster.toml, or one \
         of the two nodes lacks the newest epoch"
    )]
    UnlistedKey,
    #[error(
        "its configuration does not list this node's host key: it has another cluster.toml, or one \
         of the two nodes lacks the newest epoch"
    )]
    RefusedKey,
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for HandshakeError {
    fn from(error: io::Error) -> Self {
        use rustls::Error::{AlertReceived, InvalidCertificate, NoApplicationProtocol};
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(
                NoApplicationProtocol | AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => Self::OtherProtocol(1),
            Some(InvalidCertificate(_)) => Self::UnlistedKey,
            Some(AlertReceived(AlertDescription::AccessDenied)) => Self::RefusedKey,
            _ => Self::Io(error),
        }
    }
}

pub async fn write_hello(
    stream: &mut (impl AsyncWrite + Unpin),
    ledger_id: LedgerId,
    channel: Channel,
) -> io::Result<()> {
    let hello = [&PROTOCOL_VERSION.to_le_bytes()[..], &ledger_id.0, &[channel as u8]].concat();
    stream.write_all(&hello).await?;
    stream.flush().await
}

pub async fn read_hello(
    stream: &mut (impl AsyncRead + Unpin),
    expected: LedgerId,
) -> Result<Channel, HandshakeError> {
    let (version, mut actual) = (stream.read_u32_le().await?, Digest::ZERO);
    if version != PROTOCOL_VERSION {
        return Err(HandshakeError::OtherProtocol(version));
    }
    stream.read_exact(&mut actual.0).await?;
    if actual != expected {
        return Err(HandshakeError::OtherLedger { actual, expected });
    }
    let number = stream.read_u8().await?;
    let channel = Channel::ALL.get(usize::from(number)).copied();
    Ok(channel.ok_or_else(|| io::Error::other(format!("unknown channel {number}")))?)
}

/// A refused peer dials several times a second, so its errors are logged at intervals.
#[derive(Default)]
pub struct HandshakeLog {
    logged_at: Mutex<Option<Instant>>,
    /// Why the last handshake that got an answer failed.
    pub mismatch: Mutex<Option<String>>,
}

impl HandshakeLog {
    /// `peer` is a node's ID, or the address of a connection without one.
    pub fn log_error(&self, peer: impl std::fmt::Display, error: &HandshakeError) {
        let mut logged_at = self.logged_at.lock();
        if matches!(error, HandshakeError::Io(_)) {
            return tracing::debug!(%peer, %error, "cannot connect to a peer");
        }
        *self.mismatch.lock() = Some(error.to_string());
        if logged_at.is_none_or(|time| time.elapsed() >= MIN_LOG_INTERVAL) {
            *logged_at = Some(Instant::now());
            tracing::warn!(%peer, "cannot work with a peer: {error}");
        }
    }
}
