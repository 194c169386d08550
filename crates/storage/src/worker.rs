use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::thread::{self, JoinHandle};

use crossbeam_channel::{Receiver, Sender};
use tokio::sync::SetOnce;

use crate::StorageError;

/// As for the threads that serve reads, so that appends get the processors first.
const BACKGROUND_NICENESS_INCREMENT: i32 = 5;

static PANICKED_WORKER_NAME: SetOnce<&str> = SetOnce::const_new();

thread_local! {
    static IS_BACKGROUND_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Returns the name of the first storage thread of this process that has panicked. Nothing restarts
/// that thread, so the process must end.
pub async fn wait_for_worker_panic() -> &'static str {
    PANICKED_WORKER_NAME.wait().await
}

/// Whether this thread has called [`split_long_reads`].
pub(crate) fn is_background_thread() -> bool {
    IS_BACKGROUND_THREAD.get()
}

/// Splits the calling thread's long reads from now on, so that they delay no write of the log.
pub(crate) fn split_long_reads() {
    IS_BACKGROUND_THREAD.set(true);
}

/// Relative to the main thread. A failure only leaves the priority as it is. Also calls `split_long_reads`.
pub fn lower_thread_priority() {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    split_long_reads();
    // Linux applies a priority without a process ID to the calling thread alone.
    getpriority_process(Some(getpid()))
        .and_then(|niceness| setpriority_process(None, niceness + BACKGROUND_NICENESS_INCREMENT))
        .ok();
}

/// A thread with an input channel. Dropping it closes the channel and joins the thread.
pub(crate) struct Worker<T> {
    // Fields drop in order, and the thread ends only once the channel is closed.
    pub sender: Sender<T>,
    _thread: JoinOnDrop,
}

impl<T: Send + 'static> Worker<T> {
    pub fn spawn(
        name: &'static str,
        (sender, receiver): (Sender<T>, Receiver<T>),
        run: impl FnOnce(Receiver<T>) + Send + 'static,
    ) -> Result<Self, StorageError> {
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(payload) = catch_unwind(AssertUnwindSafe(|| run(receiver))) {
                PANICKED_WORKER_NAME.set(name).ok();
                resume_unwind(payload);
            }
        });
        let thread = thread.map_err(StorageError::ThreadSpawn)?;
        Ok(Self { sender, _thread: JoinOnDrop(Some(thread)) })
    }

    /// Lets the thread end after its queued input, without waiting for it. Later sends fail.
    pub fn close_channel(&mut self) {
        self.sender = crossbeam_channel::bounded(0).0;
    }
}

struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        let has_panicked = self.0.take().is_some_and(|thread| thread.join().is_err());
        assert!(!has_panicked || thread::panicking(), "a storage thread panicked");
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_panic_is_reported_before_its_worker_is_dropped() {
        let worker = Worker::<()>::spawn("faulty", crossbeam_channel::bounded(0), |_| panic!());
        let name = tokio::time::timeout(Duration::from_secs(60), wait_for_worker_panic()).await;
        assert_eq!(name.unwrap(), "faulty");
        catch_unwind(AssertUnwindSafe(|| drop(worker))).unwrap_err();
    }
}
