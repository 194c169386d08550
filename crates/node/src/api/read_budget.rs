//! Limits how much a library reads from a stream before its caller has processed the results.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

#[derive(Clone)]
pub struct ReadBudget {
    max_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

impl ReadBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, used_bytes: Arc::default() }
    }

    pub fn refill(&self) {
        self.used_bytes.store(0, Ordering::Relaxed);
    }

    pub fn limit_stream<S: AsyncRead + AsyncWrite>(
        &self,
        stream: S,
    ) -> impl AsyncRead + AsyncWrite + Unpin + use<S> {
        let (reader, writer) = tokio::io::split(stream);
        tokio::io::join(LimitedReader { reader, budget: self.clone() }, writer)
    }
}

struct LimitedReader<R> {
    reader: R,
    budget: ReadBudget,
}

/// Yields to the scheduler while the budget is used up.
impl<R: AsyncRead + Unpin> AsyncRead for LimitedReader<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        task: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, budget } = &mut *self;
        let free_bytes = budget.max_bytes - budget.used_bytes.load(Ordering::Relaxed);
        if free_bytes == 0 {
            task.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut reader = reader.take(free_bytes as u64);
        ready!(Pin::new(&mut reader).poll_read(task, buffer))?;
        budget.used_bytes.fetch_add(free_bytes - reader.limit() as usize, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}
