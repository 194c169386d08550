//! Vectored writes that raise no `SIGPIPE`, whose action belongs to the application that uses the SDK.
//!
//! The standard library sends one buffer with `MSG_NOSIGNAL`, but several, as rustls has, with `writev`.

use std::io::{self, IoSlice, Write};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::{SendAncillaryBuffer, SendFlags, send, sendmsg};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

/// On Apple's systems, mio sets `SO_NOSIGPIPE` instead.
const SEND_FLAGS: SendFlags = cfg_select! {
    target_vendor = "apple" => SendFlags::empty(),
    _ => SendFlags::NOSIGNAL,
};

pub(crate) struct NoSignalWriter<Socket>(pub Socket);

impl<Socket: AsFd> Write for NoSignalWriter<Socket> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        Ok(match slices {
            [bytes] => send(&self.0, bytes, SEND_FLAGS)?,
            _ => sendmsg(&self.0, slices, &mut SendAncillaryBuffer::default(), SEND_FLAGS)?,
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct NoSignalStream(pub TcpStream);

impl From<NoSignalStream> for TcpStream {
    fn from(stream: NoSignalStream) -> Self {
        stream.0
    }
}

impl AsyncRead for NoSignalStream {
    /// Tokio's own method takes a short read for an empty socket, but a read also ends at TCP urgent data.
    fn poll_read(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.poll_read_ready(task))?;
            match self.0.try_read_buf(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

impl AsyncWrite for NoSignalStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(task, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.poll_write_ready(task))?;
            match self
                .0
                .try_io(Interest::WRITABLE, || NoSignalWriter(&self.0).write_vectored(slices))
            {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(task)
    }
}
