//! One connection to the enclave, served by the consensus thread's event loop.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Shutdown;

use mio::Interest;
use mio::net::UnixStream;
use nuvale_api::event_loop::{Registry, Token};
use nuvale_enclave::{Request, Response, read_frame, write_frame};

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
        if !self.flush_request() {
            self.set_interest(Interest::READABLE | Interest::WRITABLE);
        }
    }

    /// A Unix socket reports space whenever its peer has read, which would wake the loop for each request.
    fn set_interest(&mut self, interest: Interest) {
        let (registry, token) = &self.registration;
        if let Err(error) = registry.reregister(&mut self.stream, *token, interest) {
            self.end_connection(&error);
        }
    }

    /// Returns whether the request needs no further write.
    fn flush_request(&mut self) -> bool {
        match ignore_would_block(self.stream.write(&self.unwritten)) {
            Ok(written) => drop(self.unwritten.drain(..written.unwrap_or_default())),
            Err(error) => self.end_connection(&error),
        }
        self.unwritten.is_empty()
    }

    /// Not every error ends a connection by itself, and no response would come. This wakes the event loop.
    fn end_connection(&mut self, error: &io::Error) {
        tracing::warn!(%error, "cannot send a request to the enclave");
        self.unwritten.clear();
        self.stream.shutdown(Shutdown::Both).ok();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_write_ends_the_connection() {
        let (poll, (host, enclave)) =
            (mio::Poll::new().unwrap(), std::os::unix::net::UnixStream::pair().unwrap());
        // The host's writes fail, and its reads still wait.
        enclave.shutdown(Shutdown::Read).unwrap();
        let mut channel = Channel::register(host, poll.registry(), Token(0)).unwrap();
        assert!(channel.poll_response().unwrap().is_none());
        channel.send_request(&Request::GetCounter);
        assert!(channel.poll_response().is_err());
    }
}
