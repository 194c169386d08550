//! The input of an append with idempotency keys, and its queue.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures::future::Either;
use futures::{FutureExt, TryFutureExt};
use nuvale_client::{
    Client, Envelope, KeyedEntry, KeyedRecord, KeyedWriter, LineReader, Rejection,
};
use nuvale_types::Position;
use nuvale_types::envelope::MAX_LABEL_BYTES;
use nuvale_types::limits::MAX_ENTRY_BYTES;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};

use super::input::{Input, is_regular_file};
use super::{ENTRY_OVERHEAD_BYTES, MAX_PENDING_BYTES, QueueItem};
use crate::exit::ClassifyError;
use crate::input_file::open_input;
use crate::output::print_progress;

type KeyedEntries = Box<dyn Iterator<Item = anyhow::Result<(Envelope, Bytes)>> + Send>;

/// The first entry gets the key of `envelope`, and the one with number `n` that key with the suffix `/n`.
pub async fn number_entries(
    client: &Client,
    input: Input,
    envelope: Envelope,
) -> anyhow::Result<KeyedEntries> {
    let max_key_bytes = MAX_LABEL_BYTES - format!("/{}", u64::MAX).len();
    if matches!(&input, Input::Lines(path) if !is_regular_file(path))
        && let Some(key) = envelope.idempotency_key.as_ref().filter(|it| it.len() > max_key_bytes)
    {
        return Err(anyhow!(
            "nothing was appended: the idempotency key has {} bytes, expected at most {max_key_bytes} \
             with the lines of a pipe, because each further line adds a suffix",
            key.len()
        ))
        .or_usage_error();
    }
    let build_envelope = move |number: usize| {
        let add_suffix =
            |key: &String| if number > 1 { format!("{key}/{number}") } else { key.clone() };
        Envelope {
            idempotency_key: envelope.idempotency_key.as_ref().map(add_suffix),
            ..envelope.clone()
        }
    };
    // A repeat may exceed a lowered limit, so the writer applies the current one.
    let limits = client.cluster().get_entry_limits(u64::MAX);
    let last_envelope = build_envelope(input.check_regular_files(limits)?);
    let limits = limits.reserve_bytes(
        client.check_envelope(&last_envelope).await.context("nothing was appended")?,
    );
    input.check_regular_files(limits)?;
    let payloads = input.into_checked_payloads(limits)?;
    Ok(Box::new(
        (1..).zip(payloads).map(move |(number, payload)| Ok((build_envelope(number), payload?))),
    ))
}

/// Checks a regular file completely first.
pub async fn read_records(client: &Client, path: PathBuf) -> anyhow::Result<KeyedEntries> {
    if is_regular_file(&path) {
        let limit = client.cluster().get_entry_limits(u64::MAX).get_max_bytes(0);
        for (number, record) in (1..).zip(parse_records(&path)?) {
            let (envelope, payload) = record.context("nothing was appended")?;
            let check_length = |envelope_bytes: usize| match envelope_bytes + payload.len() {
                length if length > limit => Err(Rejection::TooLarge { length, limit }),
                _ => Ok(()),
            };
            let result = client.check_envelope(&envelope).await.and_then(check_length);
            result.with_context(|| format!("nothing was appended: entry {number} of {path:?}"))?;
        }
    }
    parse_records(&path)
}

fn parse_records(path: &Path) -> anyhow::Result<KeyedEntries> {
    let (lines, path) = (LineReader::new(open_input(path)?, 2 * MAX_ENTRY_BYTES), path.to_owned());
    Ok(Box::new(lines.map(move |line| {
        let line = line.with_context(|| format!("cannot append {path:?}"))?;
        KeyedRecord::parse_line(&line.content)
            .with_context(|| format!("line {} of {path:?}", line.number))
    })))
}

/// How many entries were committed before this command, and the number and position of the first.
#[derive(Default)]
pub struct Repeats(Mutex<(u64, Option<(u64, Position)>)>);

impl Repeats {
    pub fn print_summary(&self) {
        match *self.0.lock() {
            (_, None) => {}
            (1, Some((number, position))) => print_progress(format_args!(
                "repeat: entry {number} of the input was already committed, at position {position}"
            )),
            (count, Some((number, position))) => print_progress(format_args!(
                "repeat: {count} entries were already committed, the first of them entry {number} at position {position}"
            )),
        }
    }
}

/// Blocks its thread on the input. Stops when `queue` is closed.
pub async fn queue_keyed_entries(
    entries: KeyedEntries,
    writer: KeyedWriter,
    repeats: Arc<Repeats>,
    queue: mpsc::Sender<QueueItem>,
) {
    let budget = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
    for (number, entry) in (1..).zip(entries) {
        let Ok(slot) = queue.reserve().await else { return };
        let (envelope, payload) = match entry {
            Ok(entry) => entry,
            Err(error) => return slot.send(Err(error)),
        };
        let cost = (payload.len() + ENTRY_OVERHEAD_BYTES) as u32;
        let permit =
            budget.clone().acquire_many_owned(cost).await.expect("the budget is never closed");
        let repeats = repeats.clone();
        let count_repeat = move |KeyedEntry { entry, is_repeat }| {
            if is_repeat {
                let (count, first) = &mut *repeats.0.lock();
                *count += 1;
                first.get_or_insert((number, entry.position));
            }
            entry
        };
        let pending = writer.append_when_ready(&envelope, &payload).await;
        slot.send(Ok((Either::Right(pending.map_ok(count_repeat).boxed()), permit)));
    }
}
