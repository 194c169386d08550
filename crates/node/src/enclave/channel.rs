//! One connection to the enclave, served by the consensus thread's event loop.

use std::io::{self, ErrorKind, Read, Write};

use mio::Interest;
use mio::net::UnixStream;
use nuvale_api::event_loop::{Registry, Token};
use nuvale_enclave::{MAX_ATTACHMENT_BYTES, Request, Response, read_frame, write_frame};
use nuvale_types::encoding::encode_into;

/// It has at most one request in flight. Dropping it closes the connection.
pub struct Channel {
    stream: UnixStream,
    registration: (Registry, Token),
    unwritten: Vec<u8>,
    received: Vec<u8>,
}

fn ignore_would_block(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

impl Channel {
    pub fn register(
        stream: std::os::unix::net::UnixStream,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        // The kernel may grant less, and a long request then takes several writes.
        rustix::net::sockopt::set_socket_send_buffer_size(&stream, MAX_ATTACHMENT_BYTES)?;
        let (mut stream, registry) = (UnixStream::from_std(stream), registry.try_clone()?);
        registry.register(&mut stream, token, Interest::READABLE)?;
        Ok(Self {
            stream,
            registration: (registry, token),
            unwritten: Vec::new(),
            received: Vec::new(),
        })
    }

    pub fn send_request(&mut self, request: &Request) {
        write_frame(&mut self.unwritten, request).expect("a vector accepts every write");
        if matches!(request, Request::Vote { .. }) {
            encode_into(&mut self.unwritten, &0u32);
        }
        if !self.flush_request() {
            self.set_interest(Interest::READABLE | Interest::WRITABLE);
        }
    }

    /// A Unix socket reports space whenever its peer has read, which would wake the loop for each request.
    fn set_interest(&mut self, interest: Interest) {
        let (registry, token) = &self.registration;
        registry.reregister(&mut self.stream, *token, interest).expect("the stream is registered");
    }

    /// Returns whether the request is written. A failed write shows up as the end of the connection.
    fn flush_request(&mut self) -> bool {
        let written = ignore_would_block(self.stream.write(&self.unwritten));
        self.unwritten.drain(..written.map_or(self.unwritten.len(), Option::unwrap_or_default));
        self.unwritten.is_empty()
    }

    /// Continues the request, or reads its response. Fails once the connection has ended.
    pub fn poll_response(&mut self) -> io::Result<Option<Response>> {
        if !self.unwritten.is_empty() && self.flush_request() {
            self.set_interest(Interest::READABLE);
        }
        if ignore_would_block(self.stream.read_to_end(&mut self.received))?.is_some() {
            return Err(ErrorKind::ConnectionAborted.into());
        }
        match read_frame(&self.received[..]) {
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
            result => {
                self.received.clear();
                result.map(Some)
            }
        }
    }
}
