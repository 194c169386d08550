//! `nuvale append`.
//!
//! One thread reads the input and queues entries. The main thread prints their receipts in input
//! order. A budget of bytes between the two bounds memory, also when stdout is slow.

mod input;
mod key_list;
mod keyed;
mod tally;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use futures::future::{BoxFuture, Either, ready};
use futures::{FutureExt, StreamExt};
use nuvale_client::{
    AppendError, Client, CommittedEntry, EntryIdentity, Envelope, PendingAppend, Rejection,
    StreamOptions, StreamWriter,
};
use nuvale_types::{MemberId, StreamId};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio_stream::wrappers::ReceiverStream;

use self::input::{Input, Payload, Payloads};
use self::keyed::{Repeats, number_entries, queue_keyed_entries, read_records};
use self::tally::Tally;
use crate::options::ClientOptions;
use crate::output::start_progress_counter;
use crate::proof_printer::print_receipts;
use crate::session::Session;

/// The limit for entries that are read and have no outcome yet, each with [`ENTRY_OVERHEAD_BYTES`].
const MAX_PENDING_BYTES: usize = 32 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// Bounds the formatted receipts that wait for stdout.
const MAX_GROUP_ENTRIES: usize = 16_384;

/// Append entries and print their verified receipts
#[derive(clap::Args)]
#[command(after_help = "\
Prints one receipt per line of JSON, in input order. Exit code 3 means that entries without a
receipt may be committed. If the stream has no other writer, --first-sequence makes the command
safe to repeat. With an idempotency key, it is safe to repeat on any machine for at least 7 days:
a repeat prints the original receipt, and says so on stderr.

Examples:
  nuvale append payment-1.xml payment-2.xml > receipts.jsonl
  echo 'pay 100 EUR' | nuvale append --lines -
  nuvale append --stream 7 --first-sequence 0 --lines day.txt
  nuvale append --to 7 --idempotency-key order-1042 --reference UETR pacs.008.xml")]
pub struct Arguments {
    /// Files to append, each as one entry, byte for byte
    #[arg(value_name = "FILE", required_unless_present_any = ["lines", "records"], conflicts_with = "lines")]
    files: Vec<PathBuf>,
    /// Append each non-empty line of FILE, without its line end; `-` is stdin
    #[arg(long, value_name = "FILE")]
    lines: Option<PathBuf>,
    /// Append each line of FILE, a JSON object with idempotency_key, payload_base64, and optionally recipients and reference
    #[arg(long, value_name = "FILE", conflicts_with_all = ["files", "lines", "to", "reference", "idempotency_key", "stream", "first_sequence"])]
    records: Option<PathBuf>,
    /// A member that may read the entries, and gets them in its inbox; repeatable, up to 4
    #[arg(long, value_name = "MEMBER", value_delimiter = ',')]
    to: Vec<MemberId>,
    /// Text of up to 255 bytes by which `nuvale find` finds the entries, such as a UETR
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    /// Append at most once under this key of up to 255 bytes. Further entries get KEY/2, KEY/3 and so on
    #[arg(long, value_name = "KEY", conflicts_with_all = ["stream", "first_sequence"])]
    idempotency_key: Option<String>,
    /// The member's stream, within which entries keep their order
    #[arg(long, value_name = "N", default_value = "0")]
    stream: StreamId,
    /// The sequence number of the first entry; makes the command safe to repeat [default: the head]
    #[arg(long, value_name = "N")]
    first_sequence: Option<u64>,
    #[command(flatten)]
    client: ClientOptions,
}

/// A queued entry, its line number and its share of [`MAX_PENDING_BYTES`], or the input error that ends the queue.
type QueueItem = anyhow::Result<(EntryOutcome, Option<u64>, OwnedSemaphorePermit)>;
type EntryOutcome = Either<PendingAppend, BoxFuture<'static, Result<CommittedEntry, AppendError>>>;

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        files,
        lines,
        records,
        to,
        reference,
        idempotency_key,
        stream,
        first_sequence,
        client,
    } = arguments;
    let input = Input::open(files, lines.or(records.clone()))?;
    let envelope = Envelope { recipients: to, idempotency_key, reference };
    let mut session = Session::open(&client).await?;
    let result = session.client.check_envelope(&envelope).await;
    result.map_err(convert_append_error).context("nothing was appended")?;
    if records.is_some() || envelope.idempotency_key.is_some() {
        let mut writer = session.client.open_keyed_writer().await?;
        let (entries, is_list) = match records {
            Some(path) => (read_records(&session.client, path).await?, false),
            None => number_entries(&session.client, input, envelope).await?,
        };
        if is_list {
            writer = session.client.open_key_list_writer().await?;
        }
        let (writer, repeats) = (writer.with_input_window(), Arc::<Repeats>::default());
        let queue = start_input_thread({
            let repeats = repeats.clone();
            move |sender| queue_keyed_entries(entries, is_list, writer, repeats, sender)
        })?;
        let result = print_outcomes(&mut session, queue, Tally::for_keyed_entries()).await;
        repeats.print_summary();
        return result;
    }
    let options = StreamOptions { first_sequence, accepts_envelopes: true, ..Default::default() };
    let writer = session.client.open_stream_on_pinned_node(stream, options).await?;
    check_input(&session.client, &input, &envelope, &writer, first_sequence).await?;
    let payloads = input.into_payloads()?;

    let tally = Tally::new(stream, writer.first_sequence().ok(), first_sequence.is_some());
    let client = session.client.clone();
    let queue = start_input_thread(async move |sender| {
        queue_entries(&client, &envelope, payloads, &writer, &sender).await
    })?;
    print_outcomes(&mut session, queue, tally).await
}

/// Keeps the exit code of an unavailable cluster.
fn convert_append_error(error: impl Into<AppendError>) -> anyhow::Error {
    match error.into() {
        AppendError::Unknown(cause) | AppendError::Rejected(Rejection::NotSent(cause)) => {
            cause.into()
        }
        AppendError::Rejected(rejection) => rejection.into(),
    }
}

fn start_input_thread<Input: Future<Output = ()>>(
    queue_input: impl FnOnce(mpsc::Sender<QueueItem>) -> Input + Send + 'static,
) -> anyhow::Result<mpsc::Receiver<QueueItem>> {
    let (sender, queue) = mpsc::channel(MAX_PENDING_BYTES / ENTRY_OVERHEAD_BYTES);
    let runtime = Handle::current();
    std::thread::Builder::new()
        .spawn(move || runtime.block_on(queue_input(sender)))
        .context("cannot start the input thread; no entry was sent")?;
    Ok(queue)
}

/// Checks the regular files of `input` against the current epoch.
async fn check_input(
    client: &Client,
    input: &Input,
    envelope: &Envelope,
    writer: &StreamWriter,
    first_sequence: Option<u64>,
) -> anyhow::Result<()> {
    let check_files = |identity| input.check_regular_files(client, identity, |_| envelope.clone());
    let Some(first_sequence) = first_sequence else {
        // The search for the head has just revealed the epoch.
        return check_files(EntryIdentity::None).await.map(drop);
    };
    let stream = writer.stream();
    client.refresh_epochs().await?;
    loop {
        let epoch = client.cluster().get_committee().epoch();
        if let entry_count @ 2.. =
            check_files(EntryIdentity::Sequence { stream, first_sequence }).await?
        {
            let last_sequence = first_sequence.saturating_add(entry_count - 1);
            let result = client.confirm_entry_limit(stream, last_sequence).await;
            result.context("cannot confirm max_entry_bytes, so this command sent no entry")?;
        }
        if client.cluster().get_committee().epoch() == epoch {
            return Ok(());
        }
    }
}

/// Blocks its thread on the input. Stops when `queue` is closed.
async fn queue_entries(
    client: &Client,
    envelope: &Envelope,
    payloads: Payloads,
    writer: &StreamWriter,
    queue: &mpsc::Sender<QueueItem>,
) {
    let budget = Arc::new(Semaphore::new(MAX_PENDING_BYTES));
    let mut chain = writer.start_chain();
    for payload in payloads {
        // Reserving first guarantees that every appended entry has its outcome reported.
        let Ok(slot) = queue.reserve().await else { return };
        let encode = async {
            let Payload { bytes, line_number } = payload?;
            let stored =
                client.encode_entry(envelope, bytes).await.map_err(convert_append_error)?;
            Ok((stored, line_number))
        };
        let (payload, line_number) = match encode.await {
            Ok(encoded) => encoded,
            Err(error) => return slot.send(Err(error)),
        };
        let cost = (payload.len() + ENTRY_OVERHEAD_BYTES) as u32;
        let permit =
            budget.clone().acquire_many_owned(cost).await.expect("the budget is never closed");
        let mut pending = chain.append_when_ready(payload).await;
        // A chain continues after an entry that exceeds a lowered `max_entry_bytes`, and the input must not.
        let outcome = tokio::task::unconstrained(&mut pending).now_or_never();
        let has_failed = matches!(outcome, Some(Err(_)));
        slot.send(Ok((
            outcome.map_or(Either::Left(pending), |it| Either::Right(ready(it).boxed())),
            line_number,
            permit,
        )));
        if has_failed {
            return;
        }
    }
}

async fn print_outcomes(
    session: &mut Session,
    queue: mpsc::Receiver<QueueItem>,
    mut tally: Tally,
) -> anyhow::Result<()> {
    let progress = start_progress_counter("entries appended");
    let wait_for_outcome = async |item: QueueItem| {
        let (pending, line_number, permit) = item?;
        anyhow::Ok((pending.await, line_number, permit))
    };
    let outcomes = ReceiverStream::new(queue).then(|item| Box::pin(wait_for_outcome(item)));
    let mut groups = outcomes.ready_chunks(MAX_GROUP_ENTRIES);
    // Tokio's task budget would end each group after 128 entries.
    while let Some(group) = tokio::task::unconstrained(groups.next()).await {
        let mut entries = Vec::with_capacity(group.len());
        for item in group {
            match item {
                Ok((Ok(entry), _, _permit)) => {
                    tally.record_commit(entries.push_mut(entry).sequence)
                }
                Ok((Err(error), line_number, _permit)) => {
                    // Empty lines have no entry, so the entry's number would not locate it.
                    if let (
                        AppendError::Rejected(cause @ Rejection::TooLarge { .. }),
                        Some(number),
                    ) = (&error, line_number)
                    {
                        tally.record_local_error(anyhow::anyhow!("line {number}: {cause}"));
                    }
                    tally.record_failure(error)
                }
                Err(error) => tally.record_local_error(error),
            }
        }
        // The entries are committed, so their receipts are printed even if saving fails.
        let sizes = entries.iter().map(|entry| entry.certificate().checkpoint().size);
        let saved = session.save_checkpoint_covering(sizes.max().unwrap_or(0)).await;
        let printed = print_receipts(&entries, CommittedEntry::build_receipt);
        progress.inc(entries.len() as u64);
        printed.and(saved).unwrap_or_else(|error| tally.record_output_error(error));
        if tally.has_failed() {
            groups.get_mut().get_mut().close();
        }
    }
    tally.into_result()
}
