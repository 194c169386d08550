//! The input of an append with idempotency keys, and its queue.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, anyhow};
use futures::future::{Either, ready};
use futures::{FutureExt, TryFutureExt};
use nuvale_client::{
    Client, EntryIdentity, Envelope, InputCheck, InputError, KeyedEntry, KeyedRecord, KeyedWriter,
    LineReader,
};
use nuvale_types::Position;
use nuvale_types::envelope::MAX_LABEL_BYTES;
use nuvale_types::limits::MAX_ENTRY_BYTES;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::unconstrained;

use super::input::{Input, Payload, is_regular_file};
use super::key_list::{KeyList, build_envelope, iter_keys};
use super::{ENTRY_OVERHEAD_BYTES, MAX_PENDING_BYTES, QueueItem, convert_append_error};
use crate::exit::ClassifyError;
use crate::input_file::open_input;
use crate::output::print_progress;

type KeyedEntries = Box<dyn Iterator<Item = anyhow::Result<(Envelope, Payload)>> + Send>;

/// The first entry gets the key of `envelope`, and the one with number `n` that key with the suffix `/n`.
/// Also returns whether the input is a list.
pub async fn number_entries(
    client: &Client,
    input: Input,
    envelope: Envelope,
) -> anyhow::Result<(KeyedEntries, bool)> {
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
    let check_files = || {
        input.check_regular_files(client, EntryIdentity::Key, |index| {
            build_envelope(&envelope, index)
        })
    };
    let list_keys = |count| iter_keys(&envelope, 0..count);
    let count_entries = || match &input {
        Input::Files(paths) => Ok(paths.len() as u64),
        Input::Lines(_) => input.read_regular_files()?.map(|(_, it)| it.map(|_| 1)).sum(),
    };
    let entry_count = check_in_current_epoch(client, count_entries, list_keys, check_files).await?;
    let is_list = entry_count > 1 || matches!(input, Input::Lines(_));
    let known_count = if is_list { input.is_regular().then_some(entry_count) } else { Some(1) };
    let mut list = KeyList::new(client, &envelope, known_count);
    let payloads = if !is_list {
        let check = list.check_single_file(input.into_payloads()?);
        check.await.context("nothing was appended")?
    } else if !input.is_regular() {
        list.check_pipe(input.into_payloads()?).await.context("nothing was appended")?
    } else {
        let check = list.check_later_keys(input.read_regular_files()?, entry_count);
        check.await.context("nothing was appended")?;
        input.into_payloads()?
    };
    let entries = (0..).zip(payloads);
    let entries =
        entries.map(move |(index, payload)| Ok((build_envelope(&envelope, index), payload?)));
    Ok((Box::new(entries), is_list))
}

/// `check_input` returns the number of entries, as does `count_entries`, which sends no request. Several must not
/// commit in part, so their epoch is confirmed. Both checks can need a quorum, and are skipped if all keys that
/// `list_keys` returns for that number are committed.
async fn check_in_current_epoch<
    Keys: Iterator<Item = String>,
    Check: Future<Output = anyhow::Result<u64>>,
>(
    client: &Client,
    count_entries: impl Fn() -> anyhow::Result<u64>,
    list_keys: impl FnOnce(u64) -> Keys,
    check_input: impl Fn() -> Check,
) -> anyhow::Result<u64> {
    let check = async {
        let epoch = client.cluster().get_committee().epoch();
        let entry_count = check_input().await?;
        if entry_count > 1 {
            let result = client.confirm_epochs().await;
            result.context("cannot confirm the configuration, so this command sent no entry")?;
            if client.cluster().get_committee().epoch() > epoch {
                check_input().await?;
            }
        }
        Ok(entry_count)
    };
    // No entry has the empty key, so an unreadable input is no repeat.
    let list_all_keys = || {
        let keys = count_entries().ok().map(list_keys);
        let empty_key = keys.is_none().then(String::new);
        keys.into_iter().flatten().chain(empty_key)
    };
    client.check_unless_repeated(list_all_keys, check).await.unwrap_or_else(&count_entries)
}

/// Checks a regular file completely first.
pub async fn read_records(client: &Client, path: PathBuf) -> anyhow::Result<KeyedEntries> {
    let describe = |InputError { index, error }| {
        convert_append_error(error)
            .context(format!("nothing was appended: entry {} of {path:?}", index + 1))
    };
    let check_records = || async {
        let (mut check, mut entry_count) = (InputCheck::new(client, EntryIdentity::Key), 0);
        for record in parse_records(&path)? {
            let (envelope, payload) = record.context("nothing was appended")?;
            check.push_entry(entry_count, &envelope, payload.bytes).await.map_err(describe)?;
            entry_count += 1;
        }
        check.decide_entries().await.map_err(describe)?;
        Ok(entry_count)
    };
    if is_regular_file(&path) {
        // No entry has the empty key, which stands for each record that cannot be read again.
        let list_keys = |count| {
            let records = parse_records(&path).into_iter().flatten();
            let keys = records.map_while(|record| record.ok()?.0.idempotency_key);
            keys.chain(std::iter::repeat(String::new())).take(count as usize)
        };
        let count_entries = || parse_records(&path)?.map(|record| record.map(|_| 1)).sum();
        check_in_current_epoch(client, count_entries, list_keys, check_records).await?;
    }
    parse_records(&path)
}

fn parse_records(path: &Path) -> anyhow::Result<KeyedEntries> {
    let (lines, path) = (LineReader::new(open_input(path)?, 2 * MAX_ENTRY_BYTES), path.to_owned());
    Ok(Box::new(lines.map(move |line| {
        let line = line.with_context(|| format!("cannot append {path:?}"))?;
        let (envelope, bytes) = KeyedRecord::parse_line(&line.content)
            .with_context(|| format!("line {} of {path:?}", line.number))?;
        Ok((envelope, Payload { bytes, line_number: Some(line.number) }))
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
    is_list: bool,
    writer: KeyedWriter,
    repeats: Arc<Repeats>,
    queue: mpsc::Sender<QueueItem>,
) {
    let budget = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
    let has_failed = Arc::new(AtomicBool::new(false));
    for (number, entry) in (1..).zip(entries) {
        let Ok(slot) = queue.reserve().await else { return };
        let (envelope, Payload { bytes: payload, line_number }) = match entry {
            Ok(entry) => entry,
            Err(error) => return slot.send(Err(error)),
        };
        let cost = (payload.len() + ENTRY_OVERHEAD_BYTES) as u32;
        let permit =
            budget.clone().acquire_many_owned(cost).await.expect("the budget is never closed");
        if is_list && has_failed.load(Ordering::Relaxed) {
            return;
        }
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
        let has_failed = has_failed.clone();
        let pending = pending.inspect_err(move |_| has_failed.store(true, Ordering::Relaxed));
        let mut pending = pending.map_ok(count_repeat).boxed();
        // The writer does not know an entry that it has not queued, so the next one must see that failure.
        if let Some(outcome) = unconstrained(&mut pending).now_or_never() {
            pending = ready(outcome).boxed();
        }
        slot.send(Ok((Either::Right(pending), line_number, permit)));
    }
}
