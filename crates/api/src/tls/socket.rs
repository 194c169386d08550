//! An established TLS connection that an event loop serves.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::Connection;
use tokio::io::{AsyncRead, BufReader};

use super::FrameBuffer;
use crate::no_signal::NoSignalWriter;

/// The most that one call reads.
pub const MAX_READ_BYTES: usize = 128 << 10;

/// No method blocks.
pub struct TlsSocket {
    stream: TcpStream,
    tls: Connection,
    /// What the handshake's buffer had read ahead, until the first read.
    unprocessed: Option<Vec<u8>>,
}

impl TlsSocket {
    pub fn new(
        socket: BufReader<impl AsyncRead + Into<tokio::net::TcpStream>>,
        tls: impl Into<Connection>,
    ) -> io::Result<Self> {
        let (unprocessed, mut tls) = (Some(socket.buffer().to_vec()), tls.into());
        tls.set_buffer_limit(None);
        let stream = TcpStream::from_std(socket.into_inner().into().into_std()?);
        // BBR paces each burst at the connection's average rate. The kernel may lack or forbid CUBIC.
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_congestion(&stream, "cubic").ok();
        Ok(Self { stream, tls, unprocessed })
    }

    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        #[cfg(target_os = "linux")]
        let interest = interest | Interest::PRIORITY;
        registry.register(&mut self.stream, token, interest)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut self.stream)
    }

    /// Encrypts `parts` for the next flush. The caller bounds what is queued. Fails once a read, by any
    /// thread, has met an invalid record or a fatal alert.
    pub fn queue_bytes<const COUNT: usize>(&mut self, parts: [&[u8]; COUNT]) -> io::Result<()> {
        let length = self.tls.writer().write_vectored(&parts.map(IoSlice::new))?;
        let is_complete = length == parts.iter().map(|part| part.len()).sum::<usize>();
        if is_complete { Ok(()) } else { Err(ErrorKind::WriteZero.into()) }
    }

    pub fn has_queued_bytes(&self) -> bool {
        self.tls.wants_write()
    }

    /// Writes what the socket accepts.
    pub fn flush_bytes(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            match self.tls.write_tls(&mut NoSignalWriter(&self.stream)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                result => result?,
            };
        }
        Ok(())
    }

    pub fn queue_close_notify(&mut self) {
        self.tls.send_close_notify();
    }

    /// Ends the connection, which its reader then notices.
    pub fn shut_down(&self) {
        self.stream.shutdown(Shutdown::Both).ok();
    }

    /// Reads up to `max_bytes` with one system call, and adds their plaintext to `frames`.
    pub fn read_into(&mut self, frames: &mut FrameBuffer, max_bytes: usize) -> io::Result<()> {
        thread_local!(static CIPHERTEXT: RefCell<Vec<u8>> = vec![0; MAX_READ_BYTES].into());
        if let Some(unprocessed) = self.unprocessed.take() {
            self.decrypt_bytes(&unprocessed, frames)?;
        }
        CIPHERTEXT.with_borrow_mut(|ciphertext| {
            let ciphertext = &mut ciphertext[..max_bytes.min(MAX_READ_BYTES)];
            let length = match self.stream.read(ciphertext) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                Ok(0) => {
                    frames.record_end();
                    0
                }
                result => result?,
            };
            frames.record_read(length, ciphertext.len());
            if frames.has_partial_record.is_none() {
                return self.decrypt_bytes(&ciphertext[..length], frames);
            }
            // The last byte yields plaintext exactly if it ends a TLS record.
            let (first_bytes, last_byte) = ciphertext[..length].split_at(length.saturating_sub(1));
            self.decrypt_bytes(first_bytes, frames)?;
            let received_bytes = frames.received_bytes;
            self.decrypt_bytes(last_byte, frames)?;
            frames.has_partial_record = Some(frames.received_bytes == received_bytes);
            Ok(())
        })
    }

    fn decrypt_bytes(&mut self, mut ciphertext: &[u8], frames: &mut FrameBuffer) -> io::Result<()> {
        loop {
            let mut reader = self.tls.reader();
            while let Ok(plaintext) = reader.fill_buf() {
                if plaintext.is_empty() {
                    frames.record_end();
                    return Ok(());
                }
                frames.push_plaintext(plaintext);
                let length = plaintext.len();
                reader.consume(length);
            }
            if ciphertext.is_empty() {
                return Ok(());
            }
            self.tls.read_tls(&mut ciphertext)?;
            self.tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}
