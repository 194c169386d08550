//! Writes to stderr. In a service, no thread waits for the reader of stderr.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

/// Further records are dropped and counted.
const MAX_QUEUED_RECORDS: usize = 4096;
/// How long an exiting service waits for its queued records to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<SyncSender<Vec<u8>>> = OnceLock::new();
/// The records that are queued or being written.
static UNWRITTEN_COUNT: AtomicU64 = AtomicU64::new(0);
static DROPPED_COUNT: AtomicU64 = AtomicU64::new(0);

/// Each write is one record. A failure has nowhere to be reported, and is ignored.
pub struct Stderr;

impl Write for Stderr {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        write_record(record);
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn write_record(record: &[u8]) {
    let Some(queue) = QUEUE.get() else { return drop(io::stderr().write_all(record)) };
    UNWRITTEN_COUNT.fetch_add(1, Ordering::Relaxed);
    if queue.try_send(record.to_vec()).is_err() {
        UNWRITTEN_COUNT.fetch_sub(1, Ordering::Relaxed);
        DROPPED_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

/// From this call on, one thread writes all logs, errors and panic messages from a bounded queue.
pub fn start_writer_thread() -> io::Result<()> {
    let (queue, records) = mpsc::sync_channel(MAX_QUEUED_RECORDS);
    std::thread::Builder::new().name("stderr".into()).spawn(move || write_records(&records))?;
    QUEUE.set(queue).expect("a process runs one service");
    std::panic::set_hook(Box::new(|panic| {
        let (thread, backtrace) = (std::thread::current(), std::backtrace::Backtrace::capture());
        tracing::error!(
            "thread {} {panic}\n{backtrace}",
            thread.name().unwrap_or("without a name")
        );
    }));
    Ok(())
}

fn write_records(records: &Receiver<Vec<u8>>) {
    for record in records {
        let _ = io::stderr().write_all(&record);
        if UNWRITTEN_COUNT.fetch_sub(1, Ordering::Relaxed) == 1
            && let dropped_count @ 1.. = DROPPED_COUNT.swap(0, Ordering::Relaxed)
        {
            tracing::warn!(dropped_count, "dropped log records, because stderr was not being read");
        }
    }
}

/// Dropping it waits briefly for the queued records, also when the main thread panics.
pub struct FlushGuard;

impl Drop for FlushGuard {
    fn drop(&mut self) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        while UNWRITTEN_COUNT.load(Ordering::Relaxed) > 0 && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
