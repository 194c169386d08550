//! The first bytes in each direction of a peer connection, and what a node logs if it disagrees.
//!
//! They are the newest and the oldest protocol version that the node speaks (`u32`, little-endian), the
//! ledger ID and the channel's number. The connection has the newest version that both nodes speak.
//! The node that dials sends first. The other answers even a hello that it refuses, so that both say why.

use std::io;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use nuvale_flow::peer::Channel;
use nuvale_types::encoding::encode;
use nuvale_types::{Digest, LedgerId};
use parking_lot::Mutex;
use rustls::AlertDescription;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// The end rises with a change of the encoding or the meaning of any frame or message. Up to version 4,
/// a hello has only one version, so the newest comes first.
const PROTOCOL_VERSIONS: RangeInclusive<u32> = 5..=5;
/// Protocol 1 has no hello, and the name `nuvale-peer/1`.
pub const ALPN_PROTOCOL: &[u8] = b"nuvale-peer";
const MIN_LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(
        "it has peer protocol {0}, and this node has {newest}: upgrade the older one, as \
         docs/operate/upgrade.md describes",
        newest = PROTOCOL_VERSIONS.end()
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
    let (oldest, newest) = PROTOCOL_VERSIONS.into_inner();
    stream.write_all(&encode(&(newest, oldest, ledger_id, channel as u8))).await?;
    stream.flush().await
}

pub async fn read_hello(
    stream: &mut (impl AsyncRead + Unpin),
    expected: LedgerId,
) -> Result<Channel, HandshakeError> {
    let newest = stream.read_u32_le().await?;
    let version = newest.min(*PROTOCOL_VERSIONS.end());
    if !PROTOCOL_VERSIONS.contains(&version) || stream.read_u32_le().await? > version {
        return Err(HandshakeError::OtherProtocol(newest));
    }
    let mut actual = Digest::ZERO;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn peer_is_accepted_exactly_if_the_version_ranges_overlap() {
        let cases =
            [(4_u32, 4_u32, false), (5, 5, true), (4, 5, true), (5, 7, true), (6, 7, false)];
        for (oldest, newest, is_accepted) in cases {
            let hello = encode(&(newest, oldest, Digest::ZERO, 0_u8));
            match read_hello(&mut hello.as_slice(), Digest::ZERO).await {
                Ok(_) => assert!(is_accepted, "{oldest} to {newest}"),
                Err(HandshakeError::OtherProtocol(actual)) if !is_accepted => {
                    assert_eq!(actual, newest);
                }
                Err(error) => panic!("{oldest} to {newest}: {error}"),
            }
        }
    }
}
