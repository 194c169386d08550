//! Runs on Rayon's threads, or on the caller's if the process cannot start them.

use std::error::Error;
use std::sync::LazyLock;

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use tokio::sync::oneshot;

/// Rayon panics at each use of a global pool that failed to start. An error without a source means that
/// the application has initialized the pool.
static HAS_GLOBAL_POOL: LazyLock<bool> = LazyLock::new(|| {
    ThreadPoolBuilder::new().build_global().err().is_none_or(|error| error.source().is_none())
});

/// Whether the calling thread can use Rayon without a panic.
pub fn has_thread_pool() -> bool {
    rayon::current_thread_index().is_some() || *HAS_GLOBAL_POOL
}

/// Returns the results in the order of `items`.
pub(crate) fn map_in_parallel<Item: Send, Output: Send>(
    items: impl IntoIterator<Item = Item>,
    map_item: impl Fn(Item) -> Output + Send + Sync,
) -> Vec<Output> {
    match has_thread_pool() {
        true => Vec::from_iter(items).into_par_iter().map(map_item).collect(),
        false => items.into_iter().map(map_item).collect(),
    }
}

/// If the process cannot start a thread, `spawn_blocking` panics or never runs its task. This fails instead.
pub fn run_on_new_thread<Output: Send + 'static>(
    thread_name: &str,
    task: impl FnOnce() -> Output + Send + 'static,
) -> std::io::Result<oneshot::Receiver<Output>> {
    let (sender, completion) = oneshot::channel();
    std::thread::Builder::new()
        .name(thread_name.into())
        .spawn(move || drop(sender.send(task())))?;
    Ok(completion)
}
