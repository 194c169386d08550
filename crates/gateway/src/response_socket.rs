//! How responses reach a caller: with their progress sampled, and never truncated at the end of a document.
//!
//! A list that is cut after a receipt passes `verify`. A full socket buffer can end a write at any byte,
//! and if the gateway then dies, the caller gets just that much. So the end of each document starts a new
//! write and TCP segment, of which the kernel takes nothing or enough to reach into the next line.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};

use nuvale_api::sockets::{get_send_queue_bytes, send_and_end_segment, shut_down_writes};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::connection::{ConnectionState, SAMPLE_INTERVAL};

/// Sends each write in TCP segments of its own.
#[derive(Clone)]
pub struct ResponseSocket<'socket> {
    socket: &'socket TcpStream,
    sent_bytes_total: Arc<AtomicU64>,
}

impl<'socket> ResponseSocket<'socket> {
    pub fn new(socket: &'socket TcpStream) -> Self {
        Self { socket, sent_bytes_total: Arc::default() }
    }

    /// Records in `state` whether the peer acknowledges queued bytes. This also covers a vanished host whose
    /// response fits into the socket's buffer. Poll it in the task that writes.
    pub async fn sample_progress(&self, state: &ConnectionState) -> io::Error {
        let mut previous_bytes = 0;
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let queued_bytes = match get_send_queue_bytes(self.socket) {
                Ok(byte_count) => byte_count,
                Err(error) => return error,
            };
            let acknowledged_bytes =
                self.sent_bytes_total.load(Ordering::Relaxed).saturating_sub(queued_bytes);
            state.record_sample(queued_bytes > 0 && acknowledged_bytes == previous_bytes);
            previous_bytes = acknowledged_bytes;
        }
    }
}

impl AsyncRead for ResponseSocket<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.socket.poll_read_ready(task))?;
            match self.socket.try_read_buf(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

impl AsyncWrite for ResponseSocket<'_> {
    fn poll_write(
        self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let length = loop {
            ready!(self.socket.poll_write_ready(task))?;
            let send = || send_and_end_segment(self.socket, bytes);
            match self.socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => break result?,
            }
        };
        self.sent_bytes_total.fetch_add(length as u64, Ordering::Relaxed);
        Poll::Ready(Ok(length))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(shut_down_writes(self.socket))
    }
}

/// Ends a write before the last brace of each document that another follows. With TLS, it so ends a record.
pub struct DocumentSplitter<Stream>(pub Stream);

fn find_write_length(bytes: &[u8]) -> usize {
    // A line that ends with a string is a leaf, which is valid only with a later checkpoint line.
    let is_document_end = |index: &usize| *index > 0 && bytes[index - 1] != b'"';
    memchr::memmem::find_iter(bytes, b"}\n{").find(is_document_end).unwrap_or(bytes.len())
}

impl<Stream: AsyncRead + Unpin> AsyncRead for DocumentSplitter<Stream> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(task, buffer)
    }
}

impl<Stream: AsyncWrite + Unpin> AsyncWrite for DocumentSplitter<Stream> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        // With a nearly full buffer, TLS would take only the first bytes.
        ready!(self.as_mut().poll_flush(task))?;
        Pin::new(&mut self.0).poll_write(task, &bytes[..find_write_length(bytes)])
    }

    fn poll_flush(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(task)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(task)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;
    use tokio::time::timeout;

    use super::*;
    use crate::connection::find_longest_stalled;

    /// Returns what a caller gets that reads only after the gateway has given up.
    async fn receive_stalled_response(text: &[u8]) -> Vec<u8> {
        let (listener, caller) = (TcpSocket::new_v4().unwrap(), TcpSocket::new_v4().unwrap());
        listener.set_send_buffer_size(8192).unwrap();
        caller.set_recv_buffer_size(8192).unwrap();
        listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = listener.listen(1).unwrap();
        let mut caller = caller.connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = listener.accept().await.unwrap().0;
        socket.set_nodelay(true).unwrap();
        let (sampled, state) = (ResponseSocket::new(&socket), Arc::new(ConnectionState::new(None)));
        let mut stream = DocumentSplitter(sampled.clone());
        let wait_for_stall = async {
            while find_longest_stalled([&state].into_iter()).is_none() {
                sleep(SAMPLE_INTERVAL).await;
            }
        };
        tokio::select! {
            result = stream.write_all(text) => panic!("the write has ended: {result:?}"),
            error = sampled.sample_progress(&state) => panic!("{error}"),
            result = timeout(100_000 * SAMPLE_INTERVAL, wait_for_stall) => result.expect("no stall"),
        }
        drop(socket);
        let mut received = Vec::new();
        caller.read_to_end(&mut received).await.unwrap();
        received
    }

    #[tokio::test(start_paused = true)]
    async fn an_unread_response_stalls_and_ends_within_a_document() {
        for length in 0..16 {
            let text = format!("{{[{}]}}\n", "0".repeat(length)).repeat(200_000);
            let received = receive_stalled_response(text.as_bytes()).await;
            assert!(!b"}\n".contains(received.last().unwrap()), "length {length}");
        }
    }
}
