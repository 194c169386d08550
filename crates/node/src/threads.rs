//! Threads that are set aside for one kind of work, so that other kinds never wait behind it.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context as _, anyhow};
use nuvale_api::turn_pacer::pace_turns;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::{CancellationToken, DropGuard};

/// Like [`Builder::build`], which panics if it cannot start its first thread.
fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    catch_unwind(AssertUnwindSafe(|| builder.build()))
        .unwrap_or_else(|_| Err(io::Error::other("cannot start the threads of a runtime")))
}

/// Dropping it ends its tasks, and does not block.
pub struct DedicatedRuntime(Option<Runtime>);

impl DedicatedRuntime {
    pub fn start(thread_name: &str, thread_count: usize) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.thread_name(thread_name).worker_threads(thread_count).enable_all();
        Ok(Self(Some(build_runtime(&mut builder)?)))
    }

    /// For [`Handle::spawn_blocking`] alone. Its threads have a low priority, and all but the first start on demand.
    pub fn start_background_pool(thread_name: &str) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        builder.thread_name(thread_name).on_thread_start(nuvale_storage::lower_thread_priority);
        Ok(Self(Some(nuvale_storage::build_runtime_with_blocking_thread(&mut builder, 1)?)))
    }

    pub fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("only drop takes the runtime").handle()
    }
}

impl Drop for DedicatedRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Threads with one runtime each, so that a connection stays on its thread. Work stealing costs more
/// in wake-ups and cache misses than it gains: see `journal/latency.md`. Dropping it ends the tasks.
pub struct ConnectionThreads {
    handles: Vec<Handle>,
    next_index: AtomicUsize,
    _stop: DropGuard,
}

impl ConnectionThreads {
    pub fn start(
        name: &'static str,
        thread_count: usize,
        turn_interval: Duration,
    ) -> io::Result<Self> {
        let stop = CancellationToken::new();
        let start_thread = |_| {
            let mut builder = Builder::new_current_thread();
            let runtime =
                pace_turns(&mut builder, turn_interval).thread_name(name).enable_all().build()?;
            let (handle, stop) = (runtime.handle().clone(), stop.clone());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                runtime.block_on(stop.cancelled());
                runtime.shutdown_background();
            })?;
            Ok(handle)
        };
        let handles = (0..thread_count).map(start_thread).collect::<io::Result<_>>()?;
        Ok(Self { handles, next_index: AtomicUsize::new(0), _stop: stop.drop_guard() })
    }

    /// Returns each thread's runtime in turn.
    pub fn select_runtime(&self) -> &Handle {
        &self.handles[self.next_index.fetch_add(1, Ordering::Relaxed) % self.handles.len()]
    }

    pub fn call_on_each_thread(&self, function: fn()) {
        for handle in &self.handles {
            handle.spawn(async move { function() });
        }
    }
}

/// Runs `body` on a new thread that may use the Tokio runtime. The future completes when it ends.
pub fn spawn_thread<T, F>(
    name: &'static str,
    body: F,
) -> impl Future<Output = anyhow::Result<T>> + use<T, F>
where
    T: Send + 'static,
    F: FnOnce() -> anyhow::Result<T> + Send + 'static,
{
    let runtime = Handle::current();
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let spawned = std::thread::Builder::new().name(name.into()).spawn(move || {
        let _runtime = runtime.enter();
        let _ = sender.send(body());
    });
    async move {
        spawned.with_context(|| format!("cannot start the {name} thread"))?;
        receiver.await.map_err(|_| anyhow!("the {name} thread panicked"))?
    }
}
