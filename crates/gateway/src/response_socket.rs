//! How responses reach a caller: within a timeout, and never truncated at the end of a document.
//!
//! A list that is cut after a receipt passes `verify`. A full socket buffer can end a write at any byte,
//! and if the gateway then dies, the caller gets just that much. So the end of each document starts a new
//! write and TCP segment, of which the kernel takes nothing or enough to reach into the next line.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use nuvale_api::sockets::send_and_end_segment;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};

/// How long a caller may take no byte of its response, which holds memory or a permit.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);

/// Sends each write in TCP segments of its own.
pub struct ResponseSocket<'socket> {
    socket: &'socket mut TcpStream,
    write_timer: Option<Pin<Box<Sleep>>>,
}

impl<'socket> ResponseSocket<'socket> {
    pub fn new(socket: &'socket mut TcpStream) -> Self {
        Self { socket, write_timer: None }
    }

    fn poll_send(&mut self, task: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let send = || send_and_end_segment(self.socket, bytes);
        while self.socket.poll_write_ready(task)?.is_ready() {
            match self.socket.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
        let timer = self.write_timer.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT)));
        ready!(timer.as_mut().poll(task));
        // A slow caller may have made space. The kernel reports only a third of the buffer or more.
        Poll::Ready(send().map_err(|error| io::Error::new(ErrorKind::TimedOut, error)))
    }
}

impl AsyncRead for ResponseSocket<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(task, buffer)
    }
}

impl AsyncWrite for ResponseSocket<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let result = ready!(self.poll_send(task, bytes));
        self.write_timer = None;
        Poll::Ready(result)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, task: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(task)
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

    /// Returns what a caller gets that reads only after the gateway has given up.
    async fn receive_stalled_response(text: &[u8]) -> Vec<u8> {
        let (listener, caller) = (TcpSocket::new_v4().unwrap(), TcpSocket::new_v4().unwrap());
        listener.set_send_buffer_size(8192).unwrap();
        caller.set_recv_buffer_size(8192).unwrap();
        listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = listener.listen(1).unwrap();
        let mut caller = caller.connect(listener.local_addr().unwrap()).await.unwrap();
        let mut socket = listener.accept().await.unwrap().0;
        socket.set_nodelay(true).unwrap();
        let mut stream = DocumentSplitter(ResponseSocket::new(&mut socket));
        let result = timeout(100_000 * WRITE_TIMEOUT, stream.write_all(text)).await;
        assert_eq!(result.expect("the write never ends").unwrap_err().kind(), ErrorKind::TimedOut);
        drop(socket);
        let mut received = Vec::new();
        caller.read_to_end(&mut received).await.unwrap();
        received
    }

    #[tokio::test(start_paused = true)]
    async fn an_unread_response_times_out_and_ends_within_a_document() {
        for length in 0..16 {
            let text = format!("{{[{}]}}\n", "0".repeat(length)).repeat(200_000);
            let received = receive_stalled_response(text.as_bytes()).await;
            assert!(!b"}\n".contains(received.last().unwrap()), "length {length}");
        }
    }
}
