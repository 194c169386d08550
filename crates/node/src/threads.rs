//! Threads that are set aside for one kind of work, so that other kinds never wait behind it.

use std::io;

use anyhow::anyhow;
use tokio::runtime::{Builder, Handle, Runtime};

/// Dropping it ends its tasks, and does not block.
pub struct DedicatedRuntime(Option<Runtime>);

impl DedicatedRuntime {
    pub fn start(thread_name: &str, thread_count: usize) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.thread_name(thread_name).worker_threads(thread_count).enable_all();
        Ok(Self(Some(builder.build()?)))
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

/// Runs `body` on a new thread that may use the Tokio runtime. The future completes when it ends.
pub fn spawn_thread<F>(
    name: &'static str,
    body: F,
) -> impl Future<Output = anyhow::Result<()>> + use<F>
where
    F: FnOnce() -> anyhow::Result<()> + Send + 'static,
{
    let runtime = Handle::current();
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let spawned = std::thread::Builder::new().name(name.into()).spawn(move || {
        let _runtime = runtime.enter();
        let _ = sender.send(body());
    });
    async move {
        spawned?;
        receiver.await.map_err(|_| anyhow!("the {name} thread panicked"))?
    }
}

/// Runs `task` on a new thread with a runtime of its own.
/// The future completes when `task` ends, and the other tasks end with it.
pub fn spawn_runtime_thread<F>(
    name: &'static str,
    task: F,
) -> io::Result<impl Future<Output = anyhow::Result<()>> + use<F>>
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let runtime = Builder::new_current_thread().thread_name(name).enable_all().build()?;
    // Waking the future of `block_on` takes a system call, and waking a task does not.
    let outcome = runtime.spawn(task);
    let run_tasks = move || {
        let outcome = runtime.block_on(outcome);
        runtime.shutdown_background();
        outcome.map_err(|_| anyhow!("the {name} thread panicked"))?
    };
    Ok(spawn_thread(name, run_tasks))
}
