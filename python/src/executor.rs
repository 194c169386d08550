//! The threads that all clients of one process share.

use std::sync::OnceLock;

use parking_lot::Mutex;
use pyo3::exceptions::{PyOSError, PyRuntimeError};
use pyo3::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::Runtime;

/// More network threads cost more in wake-ups than they gain.
const MAX_NETWORK_THREADS: usize = 4;

/// Threads do not survive `fork`, so a child process starts an executor of its own.
pub struct Executor {
    process_id: u32,
    pub runtime: Runtime,
    /// Formats and verifies lines of JSON.
    thread_pool: OnceLock<ThreadPool>,
}

impl Executor {
    /// Call it with the GIL held. Then `fork` cannot copy its lock in the locked state.
    pub fn get_current() -> PyResult<&'static Self> {
        static CURRENT: Mutex<Option<&'static Executor>> = Mutex::new(None);
        let (mut current, process_id) = (CURRENT.lock(), std::process::id());
        if let Some(executor) = current.filter(|executor| executor.process_id == process_id) {
            return Ok(executor);
        }
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let build_runtime = || {
            tokio::runtime::Builder::new_multi_thread()
                .worker_threads(core_count.min(MAX_NETWORK_THREADS))
                .thread_name("nuvale")
                .enable_all()
                .build()
        };
        // Tokio panics if it gets no thread, or no descriptor for its signal handling.
        let runtime = std::panic::catch_unwind(build_runtime).map_err(|_| {
            PyOSError::new_err("cannot start the network threads: the process is at its limit of threads or open files")
        })??;
        let executor = Self { process_id, runtime, thread_pool: OnceLock::new() };
        Ok(current.insert(Box::leak(Box::new(executor))))
    }

    pub fn get_thread_pool(&self) -> PyResult<&ThreadPool> {
        if let Some(pool) = self.thread_pool.get() {
            return Ok(pool);
        }
        let pool = ThreadPoolBuilder::new().build();
        let pool =
            pool.map_err(|error| PyOSError::new_err(format!("cannot start threads: {error}")))?;
        Ok(self.thread_pool.get_or_init(|| pool))
    }

    fn is_inherited(&self) -> bool {
        self.process_id != std::process::id()
    }
}

/// A value that shares tasks, locks or connections with the threads of its executor. A forked child
/// has none of those threads, so it neither uses the value nor drops it: both could wait forever.
pub struct ProcessLocal<T> {
    pub executor: &'static Executor,
    /// Absent only during `drop`.
    value: Option<T>,
}

impl<T> ProcessLocal<T> {
    pub fn new(value: T) -> PyResult<Self> {
        Ok(Self { executor: Executor::get_current()?, value: Some(value) })
    }

    pub fn get(&self) -> PyResult<&T> {
        self.value.as_ref().filter(|_| !self.executor.is_inherited()).ok_or_else(|| {
            PyRuntimeError::new_err(format!(
                "this object belongs to process {}: create a new Cluster and Client after fork()",
                self.executor.process_id
            ))
        })
    }
}

impl<T> Drop for ProcessLocal<T> {
    fn drop(&mut self) {
        if self.executor.is_inherited() {
            std::mem::forget(self.value.take());
        }
    }
}
