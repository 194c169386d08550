//! The async runtime of short-lived subcommands.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::anyhow;
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::UnavailableError;

/// These threads only serve connections. Bulk work runs on the main thread or on Rayon's.
const WORKER_THREAD_COUNT: usize = 4;
/// `timeout(1)` and other wrappers deliver one signal twice.
const MIN_SIGNAL_INTERVAL: Duration = Duration::from_millis(500);

/// Until a command listens for signals itself.
pub static EXITS_ON_SIGNALS: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

/// Runs `command` on the calling thread, which it may block, for example with a write to stdout.
pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let build_runtime = || {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(WORKER_THREAD_COUNT).enable_all().build()
    };
    // Tokio panics if it gets no thread, or no descriptor for its signal handling.
    let runtime = std::panic::catch_unwind(build_runtime).map_err(|_| {
        UnavailableError(anyhow!("the process is at its limit of threads or open files"))
    })??;
    let outcome = runtime.block_on(command);
    // A blocking read of stdin cannot be cancelled.
    runtime.shutdown_background();
    outcome
}

/// From this call on, SIGINT and SIGTERM complete the returned future and do not end the process.
pub fn listen_for_shutdown() -> std::io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    EXITS_ON_SIGNALS.store(false, std::sync::atomic::Ordering::SeqCst);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Makes a repeated SIGINT or SIGTERM end the process with exit code 3, even while it is blocked on stdout.
pub fn exit_on_repeated_signal() -> std::io::Result<()> {
    let first_signal = listen_for_shutdown()?;
    tokio::spawn(async {
        first_signal.await;
        tokio::time::sleep(MIN_SIGNAL_INTERVAL).await;
        if let Ok(next_signal) = listen_for_shutdown() {
            next_signal.await;
            std::process::exit(3);
        }
    });
    Ok(())
}
