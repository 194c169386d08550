//! The times at which sampled entries and all blocks pass each step, for `benchmarks/break_down_time.py`.
//!
//! It is off unless `NUVALE_TRACE_FILE` names a new file, because a node then writes about 400 kB/s at the
//! peak, without a limit. Set it only in a benchmark. See `journal/time-breakdown.md`.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nuvale_types::{StreamKey, Submission};

const ENTRIES_PER_SAMPLE: u64 = 128;
/// Spreads the samples over streams that append few entries.
const SEQUENCE_OFFSET_PER_STREAM: u64 = 37;
const FLUSH_INTERVAL: Duration = Duration::from_millis(200);
/// Further events before the next flush are dropped.
const MAX_QUEUED_EVENTS: usize = 1 << 16;

/// One line of the file: Unix time in µs, step, subject and value. The subject is an entry, a call or a height.
type Event = (u128, &'static str, u64, u64);

static EVENTS: LazyLock<Option<SyncSender<Event>>> = LazyLock::new(|| {
    let path = std::env::var_os("NUVALE_TRACE_FILE")?;
    let (sender, receiver) = sync_channel(MAX_QUEUED_EVENTS);
    thread::spawn(move || {
        if let Err(error) = File::create_new(&path).and_then(|file| write_events(file, &receiver)) {
            eprintln!("cannot write NUVALE_TRACE_FILE {}: {error}", path.display());
        }
    });
    Some(sender)
});

fn write_events(file: File, events: &Receiver<Event>) -> io::Result<()> {
    let mut output = BufWriter::new(file);
    loop {
        thread::sleep(FLUSH_INTERVAL);
        for (time_us, step, subject, value) in events.try_iter() {
            writeln!(output, "{time_us} {step} {subject} {value}")?;
        }
        output.flush()?;
    }
}

pub fn is_trace_enabled() -> bool {
    EVENTS.is_some()
}

pub fn trace_event(step: &'static str, subject: u64, value: u64) {
    if let Some(events) = &*EVENTS {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        events.try_send((time.as_micros(), step, subject, value)).ok();
    }
}

/// Every process samples the same entries. The subject has the low 16 bits of the member's ID and of the
/// stream's ID, and the low 32 bits of `sequence`.
pub fn trace_entry(step: &'static str, stream: StreamKey, sequence: u64, value: u64) {
    let [member_id, stream_id] =
        [stream.member_id.0, stream.stream_id.0].map(|id| u64::from(id as u16));
    let index = sequence.wrapping_add((member_id + 13 * stream_id) * SEQUENCE_OFFSET_PER_STREAM);
    if index.is_multiple_of(ENTRIES_PER_SAMPLE) {
        trace_event(step, member_id << 48 | stream_id << 32 | u64::from(sequence as u32), value);
    }
}

pub fn trace_submissions<'a>(
    step: &'static str,
    submissions: impl IntoIterator<Item = &'a Submission>,
    value: u64,
) {
    if !is_trace_enabled() {
        return;
    }
    for submission in submissions {
        for sequence in (submission.first_sequence()..).take(submission.entry_count() as usize) {
            trace_entry(step, submission.stream(), sequence, value);
        }
    }
}
