//! An established TLS connection that an event loop serves, and the length-prefixed frames on it.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::Connection;
use tokio::io::{AsyncRead, BufReader};

use crate::event_loop::Readiness;
use crate::no_signal::NoSignalWriter;

/// The most that one call reads.
pub const MAX_READ_BYTES: usize = 128 << 10;
const PREFIX_BYTES: usize = size_of::<u32>();

/// No method blocks.
pub struct TlsSocket {
    stream: TcpStream,
    tls: Connection,
    /// What the handshake's buffer had read ahead.
    unprocessed: Vec<u8>,
}

impl TlsSocket {
    pub fn new(
        socket: BufReader<impl AsyncRead + Into<tokio::net::TcpStream>>,
        tls: impl Into<Connection>,
    ) -> io::Result<Self> {
        let (unprocessed, mut tls) = (socket.buffer().to_vec(), tls.into());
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
        frames.remove_taken_bytes();
        let unprocessed = std::mem::take(&mut self.unprocessed);
        self.decrypt_bytes(&unprocessed, frames)?;
        CIPHERTEXT.with_borrow_mut(|ciphertext| {
            let ciphertext = &mut ciphertext[..max_bytes.min(MAX_READ_BYTES)];
            let length = match self.stream.read(ciphertext) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                result => result.inspect(|length| frames.is_ended |= *length == 0)?,
            };
            // After a short read, new data is reported again. An end that came with the data is not,
            // nor are the bytes after urgent data.
            frames.is_readable = length == ciphertext.len()
                || length > 0 && (frames.is_end_reported || frames.has_urgent_data);
            frames.last_read_bytes = length;
            // The last byte yields plaintext exactly if it ends a TLS record.
            let (first_bytes, last_byte) = ciphertext[..length].split_at(length.saturating_sub(1));
            self.decrypt_bytes(first_bytes, frames)?;
            let plaintext_bytes = frames.bytes.len();
            self.decrypt_bytes(last_byte, frames)?;
            frames.has_partial_record = frames.bytes.len() == plaintext_bytes;
            Ok(())
        })
    }

    fn decrypt_bytes(&mut self, mut ciphertext: &[u8], frames: &mut FrameBuffer) -> io::Result<()> {
        loop {
            let mut reader = self.tls.reader();
            while let Ok(plaintext) = reader.fill_buf() {
                if plaintext.is_empty() {
                    (frames.is_ended, frames.is_readable) = (true, false);
                    return Ok(());
                }
                frames.bytes.extend_from_slice(plaintext);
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

/// What has been read from a [`TlsSocket`], and whether there is more.
pub struct FrameBuffer {
    bytes: Vec<u8>,
    taken_count: usize,
    /// A buffer that a long frame has grown shrinks to this.
    kept_capacity: usize,
    decode_length: fn([u8; PREFIX_BYTES]) -> u32,
    is_readable: bool,
    is_end_reported: bool,
    has_urgent_data: bool,
    is_ended: bool,
    /// Of ciphertext.
    last_read_bytes: usize,
    has_partial_record: bool,
}

impl FrameBuffer {
    /// `bytes` were read before the socket left its runtime.
    pub fn new(
        bytes: Vec<u8>,
        kept_capacity: usize,
        decode_length: fn([u8; PREFIX_BYTES]) -> u32,
    ) -> Self {
        Self {
            bytes,
            taken_count: 0,
            kept_capacity,
            decode_length,
            is_readable: true,
            is_end_reported: false,
            has_urgent_data: false,
            is_ended: false,
            last_read_bytes: 0,
            has_partial_record: false,
        }
    }

    pub fn handle_readiness(&mut self, readiness: Readiness) {
        self.is_end_reported |= readiness.is_closed;
        self.has_urgent_data |= readiness.has_urgent_data;
        self.is_readable |= (readiness.is_readable || readiness.is_closed) && !self.is_ended;
    }

    pub fn is_readable(&self) -> bool {
        self.is_readable
    }

    /// Whether the other side sends no more than is buffered.
    pub fn is_ended(&self) -> bool {
        self.is_ended
    }

    /// Unless the last read was empty: its length, and whether all of it was taken as frames.
    pub fn find_last_read(&self) -> Option<(usize, bool)> {
        let is_drained = !self.has_partial_record && self.taken_count == self.bytes.len();
        (self.last_read_bytes > 0).then_some((self.last_read_bytes, is_drained))
    }

    /// The length of the next frame, which may be incomplete.
    pub fn peek_length(&self) -> Option<u32> {
        self.bytes[self.taken_count..].first_chunk().copied().map(self.decode_length)
    }

    pub fn take_frame(&mut self) -> Option<&[u8]> {
        let start = self.taken_count + PREFIX_BYTES;
        let Some(end) = self
            .peek_length()
            .map(|length| start + length as usize)
            .filter(|end| *end <= self.bytes.len())
        else {
            self.remove_taken_bytes();
            return None;
        };
        self.taken_count = end;
        Some(&self.bytes[start..end])
    }

    /// Also releases the memory of a long frame.
    pub fn remove_taken_bytes(&mut self) {
        if self.taken_count > 0 {
            self.bytes.drain(..std::mem::take(&mut self.taken_count));
            self.bytes.shrink_to(self.kept_capacity);
        }
    }
}
