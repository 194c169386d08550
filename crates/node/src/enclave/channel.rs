//! One connection to the enclave, served by the consensus thread's event loop.

use std::io::{self, ErrorKind, Read, Write};

use mio::Interest;
use mio::net::UnixStream;
use nuvale_api::event_loop::{Registry, Token};
use nuvale_enclave::{Request, Response, read_frame, write_frame};

/// It has at most one request in flight. Dropping it closes the connection.
pub struct Channel {
    stream: UnixStream,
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
        let mut stream = UnixStream::from_std(stream);
        registry.register(&mut stream, token, Interest::READABLE)?;
        Ok(Self { stream, unwritten: Vec::new(), received: Vec::new() })
    }

    pub fn send_request(&mut self, request: &Request) {
        write_frame(&mut self.unwritten, request).expect("a vector accepts every write");
        self.flush_request();
    }

    /// Returns whether a part of the request is still unwritten, which takes thousands of headers.
    /// A failed write shows up as the end of the connection.
    pub fn flush_request(&mut self) -> bool {
        if !self.unwritten.is_empty() {
            let written = ignore_would_block(self.stream.write(&self.unwritten));
            self.unwritten.drain(..written.map_or(self.unwritten.len(), Option::unwrap_or_default));
        }
        !self.unwritten.is_empty()
    }

    /// Fails once the connection has ended.
    pub fn poll_response(&mut self) -> io::Result<Option<Response>> {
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
