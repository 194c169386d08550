//! Exercises the disk and the enclave, so that a hang shows on an idle cluster too.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use nuvale_storage::{Ledger, LogOffset};
use parking_lot::Mutex;
use tokio::sync::oneshot;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the requests that accumulate while a call blocks.
const MAX_QUEUED_TRIGGERS: usize = 1024;

/// Requests calls of a [`Probe`] before its interval ends.
#[derive(Clone)]
pub struct ProbeTrigger(crossbeam_channel::Sender<oneshot::Sender<()>>);

impl ProbeTrigger {
    /// Returns whether a call has both started and succeeded within `timeout`.
    pub async fn run_call(&self, timeout: Duration) -> bool {
        let (sender, receiver) = oneshot::channel();
        self.0.try_send(sender).is_ok()
            && matches!(tokio::time::timeout(timeout, receiver).await, Ok(Ok(())))
    }
}

/// Shows other threads for how long one thread has been in a call that may block forever.
#[derive(Clone, Default)]
pub struct CallTimer(Arc<Mutex<Option<Instant>>>);

impl CallTimer {
    pub fn run_call<T>(&self, call: impl FnOnce() -> T) -> T {
        *self.0.lock() = Some(Instant::now());
        let result = call();
        *self.0.lock() = None;
        result
    }

    /// Within a call: stops the timer during `body`, and restarts it from zero.
    pub fn run_untimed<T>(&self, body: impl FnOnce() -> T) -> T {
        *self.0.lock() = None;
        let result = body();
        *self.0.lock() = Some(Instant::now());
        result
    }

    /// Zero between calls.
    pub fn get_call_age(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |time| time.elapsed())
    }
}

/// Repeats a call that may block forever, on a thread of its own.
#[derive(Clone)]
pub struct Probe<T> {
    last_result: Arc<Mutex<T>>,
    call_timer: CallTimer,
    pub trigger: ProbeTrigger,
}

impl<T: Clone + Default + Send + 'static> Probe<T> {
    /// `call` is told whether a trigger waits for it, and returns `None` if it fails.
    pub fn start(
        name: &str,
        mut call: impl FnMut(bool) -> Option<T> + Send + 'static,
    ) -> io::Result<Self> {
        let (last_result, call_timer) = (Arc::<Mutex<T>>::default(), CallTimer::default());
        let (weak_result, thread_timer) = (Arc::downgrade(&last_result), call_timer.clone());
        let (sender, triggers) =
            crossbeam_channel::bounded::<oneshot::Sender<()>>(MAX_QUEUED_TRIGGERS);
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let mut first_waiter = None;
            while let Some(last_result) = weak_result.upgrade() {
                let waiters: Vec<_> = first_waiter.into_iter().chain(triggers.try_iter()).collect();
                let result = thread_timer.run_call(|| call(!waiters.is_empty()));
                let has_succeeded = result.is_some();
                *last_result.lock() = result.unwrap_or_default();
                waiters
                    .into_iter()
                    .filter(|_| has_succeeded)
                    .for_each(|waiter| _ = waiter.send(()));
                first_waiter = triggers.recv_timeout(PROBE_INTERVAL).ok();
            }
        })?;
        Ok(Self { last_result, call_timer, trigger: ProbeTrigger(sender) })
    }

    /// Zero between calls.
    pub fn get_call_age(&self) -> Duration {
        self.call_timer.get_call_age()
    }

    pub fn get_last_result(&self) -> T {
        self.last_result.lock().clone()
    }
}

#[derive(Clone, Copy)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub size_bytes: u64,
}

#[derive(Clone, Default)]
pub struct DiskState {
    pub space: Option<DiskSpace>,
    pub write_error: Option<String>,
}

pub struct DiskCheck {
    data_directory: PathBuf,
    ledger: Arc<Ledger>,
    /// It has no name, so it outlasts no process and enters no backup. A full disk may have no inode for it.
    file: Option<File>,
    log_end: Option<LogOffset>,
}

impl DiskCheck {
    pub fn new(data_directory: PathBuf, ledger: Arc<Ledger>) -> Self {
        Self { data_directory, ledger, file: None, log_end: None }
    }

    /// Writes only if the log has not grown since the previous call, so that it delays no steady load.
    pub fn check_disk(&mut self) -> DiskState {
        let log_end = self.ledger.get_log_end();
        let is_idle = self.log_end.replace(log_end) == Some(log_end);
        self.ledger.space().check_reserve();
        let write = || {
            let file = match &mut self.file {
                Some(file) => file,
                missing => missing.insert(tempfile::tempfile_in(&self.data_directory)?),
            };
            file.write_all_at(&[0], 0).and_then(|()| file.sync_data())
        };
        let write_error = is_idle.then(write).and_then(Result::err).map(|error| error.to_string());
        let space = rustix::fs::statvfs(&self.data_directory).ok().map(|file_system| DiskSpace {
            free_bytes: file_system.f_bavail * file_system.f_frsize,
            size_bytes: file_system.f_blocks * file_system.f_frsize,
        });
        DiskState { space, write_error }
    }
}
