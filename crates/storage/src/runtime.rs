//! A Tokio runtime whose blocking tasks still run once the process can start no further thread.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// Longer than any process runs.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_secs(u32::MAX as u64);

/// `spawn_blocking` panics if it can neither start a thread nor wait for one. This runtime starts one
/// blocking thread at once, and never ends an idle one.
pub fn build_runtime_with_blocking_thread(
    builder: &mut Builder,
    worker_count: usize,
) -> io::Result<Runtime> {
    check_thread_capacity(worker_count + 1)?;
    builder.worker_threads(worker_count).thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE).enable_all();
    // Another thread may have taken the capacity since the check.
    let build_error = || io::Error::other("the process has reached its thread limit");
    let runtime =
        catch_unwind(AssertUnwindSafe(|| builder.build())).map_err(|_| build_error())??;
    if catch_unwind(AssertUnwindSafe(|| drop(runtime.spawn_blocking(|| ())))).is_err() {
        runtime.shutdown_background();
        return Err(build_error());
    }
    Ok(runtime)
}

/// Tokio panics if it cannot start its first worker, and never runs the others that it cannot start.
fn check_thread_capacity(thread_count: usize) -> io::Result<()> {
    let Some(remaining_count) = thread_count.checked_sub(1) else { return Ok(()) };
    let thread =
        std::thread::Builder::new().spawn(move || check_thread_capacity(remaining_count))?;
    thread.join().expect("the check cannot panic")
}
