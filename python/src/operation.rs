//! Drives a Rust future from a Python thread or an asyncio event loop, without holding the GIL.

use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use parking_lot::Mutex;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;

use crate::executor::ProcessLocal;

/// The longest delay between Ctrl-C and `KeyboardInterrupt`.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Converts the output of a future once the GIL is held.
type Conversion = Box<dyn FnOnce(Python) -> PyResult<Py<PyAny>> + Send>;

/// A future that makes progress only while Python waits for it.
#[pyclass(frozen, generic, module = "nuvale._native")]
pub struct Operation {
    future: ProcessLocal<Mutex<MaybeDone<BoxFuture<'static, Conversion>>>>,
}

impl Operation {
    pub fn new<T>(future: impl Future<Output = PyResult<T>> + Send + 'static) -> PyResult<Self>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let future =
            future.map(|result| -> Conversion { Box::new(move |py| result?.into_py_any(py)) });
        Ok(Self { future: ProcessLocal::new(Mutex::new(maybe_done(future.boxed())))? })
    }

    fn take_future(&self) -> PyResult<MaybeDone<BoxFuture<'static, Conversion>>> {
        Ok(std::mem::replace(&mut self.future.get()?.lock(), MaybeDone::Gone))
    }
}

#[pymethods]
impl Operation {
    /// Blocks until the result is ready, and returns it. A signal handler's exception cancels it.
    fn wait(&self, py: Python) -> PyResult<Py<PyAny>> {
        let mut future = self.take_future()?;
        loop {
            match future {
                MaybeDone::Done(convert) => return convert(py),
                MaybeDone::Gone => return Err(PyRuntimeError::new_err("the operation has ended")),
                MaybeDone::Future(_) => py.check_signals()?,
            }
            let wait = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            py.detach(|| self.future.executor.runtime.block_on(wait)).ok();
        }
    }

    /// Returns whether the result is ready. If not, `queue` receives `token` when to poll again.
    fn poll(&self, queue: &WakeQueue, token: u64) -> PyResult<bool> {
        let waker = Waker::from(Arc::new(TokenWaker { queue: queue.0.clone(), token }));
        let _runtime = self.future.executor.runtime.enter();
        Ok(self.future.get()?.lock().poll_unpin(&mut Context::from_waker(&waker)).is_ready())
    }

    /// Drops the future, and with it any lock that it holds.
    fn cancel(&self) {
        drop(self.take_future());
    }
}

/// Tells an event loop, through a socket, which operations to poll again.
#[pyclass(frozen, module = "nuvale._native")]
pub struct WakeQueue(Arc<QueueState>);

/// Invariant: the socket holds one byte if `tokens` is not empty, and none otherwise.
struct QueueState {
    tokens: Mutex<Vec<u64>>,
    sender: UnixStream,
    receiver: UnixStream,
}

#[pymethods]
impl WakeQueue {
    #[new]
    fn new() -> io::Result<Self> {
        let (sender, receiver) = UnixStream::pair()?;
        Ok(Self(Arc::new(QueueState { tokens: Mutex::default(), sender, receiver })))
    }

    /// A file descriptor that is readable while the queue has tokens.
    fn fileno(&self) -> RawFd {
        self.0.receiver.as_raw_fd()
    }

    fn take_tokens(&self) -> io::Result<Vec<u64>> {
        let mut tokens = self.0.tokens.lock();
        if !tokens.is_empty() {
            (&self.0.receiver).read_exact(&mut [0])?;
        }
        Ok(std::mem::take(&mut tokens))
    }
}

struct TokenWaker {
    queue: Arc<QueueState>,
    token: u64,
}

impl Wake for TokenWaker {
    fn wake(self: Arc<Self>) {
        let mut tokens = self.queue.tokens.lock();
        if tokens.is_empty() {
            (&self.queue.sender).write_all(&[0]).expect("the socket is open and empty");
        }
        tokens.push(self.token);
    }
}
