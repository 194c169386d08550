//! Writes to stdout and stderr. Unlike `println!`, nothing here panics on a closed pipe.
//!
//! Once the reader of stdout is gone, data is discarded and the command continues, so that
//! `nuvale append ... | head -1` still appends everything and the exit code stays truthful.

use std::fmt::Display;
use std::io::{ErrorKind, Write, stdout};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Context;
use futures::future::OptionFuture;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use nuvale_client::{format_json, is_display_control};
use nuvale_client::{has_thread_pool, run_on_new_thread};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use serde::Serialize;

use crate::blocking_stream::BlockingStream;
use crate::exit::UnavailableError;

/// The lines that one thread formats at a time.
const LINES_PER_JOB: usize = 128;
const TYPICAL_LINE_BYTES: usize = 1024;
/// The default of `/proc/sys/fs/pipe-max-size`.
const PIPE_BYTES: usize = 1 << 20;

static IS_STDOUT_CLOSED: AtomicBool = AtomicBool::new(false);

/// Whether output is being discarded. A command whose only effect is its output stops then.
pub fn is_stdout_closed() -> bool {
    IS_STDOUT_CLOSED.load(Ordering::Relaxed)
}

/// Completes when the reader of a pipe on stdout is gone, without a write. Never completes for a file.
pub async fn wait_until_stdout_closes() {
    // Without requested events, `poll` reports only an error or a hang-up.
    let wait_for_error = || poll(&mut [PollFd::new(&stdout(), PollFlags::empty())], None);
    let task = run_on_new_thread("stdout", move || retry_on_intr(wait_for_error));
    if !matches!(OptionFuture::from(task.ok()).await, Some(Ok(Ok(_)))) {
        std::future::pending().await
    }
}

/// If stdout is a pipe, lets its reader work while this process writes. With the default of 64 KiB, they take turns.
pub fn enlarge_stdout_pipe() {
    #[cfg(target_os = "linux")]
    rustix::pipe::fcntl_setpipe_size(stdout(), PIPE_BYTES).ok();
}

/// Writes `bytes` to stdout and flushes them.
pub fn print_bytes(bytes: &[u8]) -> anyhow::Result<()> {
    if is_stdout_closed() {
        return Ok(());
    }
    let mut stdout = BlockingStream(stdout().lock());
    match stdout.write_all(bytes).and_then(|()| stdout.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => {
            IS_STDOUT_CLOSED.store(true, Ordering::Relaxed);
            Ok(())
        }
        // Exit code 1 would be a verdict on the input or the ledger.
        result => {
            result.context("cannot write to stdout").map_err(|it| UnavailableError(it).into())
        }
    }
}

/// Writes `text` and a line end to stdout.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

/// Writes `value` to stdout as one line of JSON.
pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_line(format_json(value)?)
}

/// Formats `items` on all cores, and writes the results in order while later ones are formatted.
/// `format` gets some of the items, and the buffer for their lines.
pub fn print_in_parallel<T: Sync>(
    items: &[T],
    format: impl Fn(&[T], &mut Vec<u8>) -> serde_json::Result<()> + Sync,
) -> anyhow::Result<()> {
    let format_job = &|items: &[T]| {
        let mut buffer = Vec::with_capacity(items.len() * TYPICAL_LINE_BYTES);
        format(items, &mut buffer).map(|()| buffer)
    };
    if items.len() <= LINES_PER_JOB || !has_thread_pool() {
        return items.chunks(LINES_PER_JOB).try_for_each(|items| print_bytes(&format_job(items)?));
    }
    rayon::in_place_scope_fifo(|scope| {
        let spawn_job = |items| {
            let (sender, receiver) = mpsc::sync_channel(1);
            scope.spawn_fifo(move |_| drop(sender.send(format_job(items))));
            receiver
        };
        let jobs: Vec<_> = items.chunks(LINES_PER_JOB).map(spawn_job).collect();
        jobs.into_iter().try_for_each(|job| print_bytes(&job.recv()??))
    })
}

/// Writes `text` and a line end to stderr. It may quote any input, so no control character but the line feed remains.
pub fn print_progress(text: impl Display) {
    let is_replaced = |character| character != '\n' && is_display_control(character);
    crate::stderr::write_record(format!("{text}\n").replace(is_replaced, " ").as_bytes());
}

/// Shows a count and its rate on stderr, if that is a terminal, until the value is dropped.
pub fn start_progress_counter(label: &'static str) -> ProgressBar {
    start_progress(label, "{spinner} {human_pos} {msg} ({per_sec:0}, {elapsed})")
}

/// Like [`start_progress_counter`], for a caller that sets the length.
pub fn start_progress_bar(label: &'static str) -> ProgressBar {
    start_progress(label, "{wide_bar} {human_pos} of {human_len} {msg} ({per_sec:0}, {eta} left)")
}

fn start_progress(label: &'static str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let counter = ProgressBar::no_length()
        .with_style(style)
        .with_message(label)
        .with_finish(ProgressFinish::AndClear);
    if !counter.is_hidden() {
        // `enable_steady_tick` panics without a thread. Each increment redraws the counter too.
        let weak_counter = counter.downgrade();
        let run_ticks = move || {
            while weak_counter
                .upgrade()
                .filter(|it| !it.is_finished())
                .map(|it| it.tick())
                .is_some()
            {
                std::thread::sleep(Duration::from_millis(200));
            }
        };
        std::thread::Builder::new().spawn(run_ticks).ok();
    }
    counter
}
