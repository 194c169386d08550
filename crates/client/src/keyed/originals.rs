//! Reads the entries that have committed the keys of repeated requests.

use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use nuvale_flow::{KeyUse, OriginalAge};
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::shared::SharedQueue;
use crate::{Client, CommittedEntry, Error};

/// The entries that one request names. They fit into a frame.
pub(super) const MAX_READ_ENTRIES: usize = 160;
/// A read without a page for this long may need an archive that is out of reach.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// I7: no key expires sooner.
const PROMISED_RETENTION: Duration = Duration::from_hours(7 * 24);

/// Performs a `KeyAction::ReadOriginals`. Each read takes one of `permits`.
pub(super) async fn read_originals(
    queue: &SharedQueue,
    permits: &Semaphore,
    mut uses: Vec<KeyUse>,
) {
    uses.sort_by_key(|it| it.position);
    // Faulty nodes of an ended epoch can name one position for two keys.
    uses.dedup_by_key(|it| it.position);
    let reads = uses.rchunks(MAX_READ_ENTRIES).map(|uses| read_entries(queue, permits, uses));
    join_all(reads).await;
}

/// `uses` ascend by position. An old entry that stalls the read delays neither the newer ones nor other reads.
fn read_entries<'task>(
    queue: &'task SharedQueue,
    permits: &'task Semaphore,
    uses: &'task [KeyUse],
) -> BoxFuture<'task, ()> {
    let read = async move {
        let permit = permits.acquire().await;
        let unread = Mutex::new(uses);
        let read_pages = async {
            while let remaining @ [_, ..] = { *unread.lock() } {
                let count = read_page(queue, remaining).await;
                *unread.lock() = &remaining[count..];
            }
        };
        let read_newer_entries = async {
            let mut unread_count = usize::MAX;
            while std::mem::replace(&mut unread_count, unread.lock().len()) > unread_count {
                sleep(STALL_TIMEOUT).await;
            }
            drop(permit);
            let mut remaining = &{ *unread.lock() }[1..];
            // The parts double, so one that stalls again has at most as many entries as all that were read.
            let mut length = 1;
            while !remaining.is_empty() {
                let newest;
                (remaining, newest) = remaining.split_at(remaining.len().saturating_sub(length));
                read_entries(queue, permits, newest).await;
                length *= 2;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = read_pages => {}
            never = read_newer_entries => never,
        }
    };
    read.boxed()
}

/// Returns how many of `uses` have their result.
async fn read_page(queue: &SharedQueue, uses: &[KeyUse]) -> usize {
    if queue.record_progress(|queue| uses.iter().any(|it| queue.is_reading(it.request_id)))
        != Some(true)
    {
        return uses.len();
    }
    let positions = Vec::from_iter(uses.iter().map(|it| it.position));
    let (entries, error) = match queue.client.read_own_entries(queue.member_id, &positions).await {
        Ok(entries) => (Vec::from_iter(entries.into_iter().map(Some)), Error::NoAgreement),
        // The newer entries have their own reads.
        Err(error) => (vec![None], error),
    };
    let committee = queue.client.cluster().get_committee();
    let has_key = |entry: &CommittedEntry, digest| {
        let (stream_id, key) = (entry.stream().stream_id, entry.split_payload().0);
        (stream_id == KEYED_STREAM_ID || committee.is_keyed_stream(stream_id))
            && key
                .and_then(|it| it.idempotency_key)
                .map(|key| KeyDigest::compute(queue.member_id, key))
                == Some(digest)
    };
    let check_key =
        |(entry, it): (Option<_>, &KeyUse)| entry.filter(|entry| has_key(entry, it.digest));
    let entries = Vec::from_iter(entries.into_iter().zip(uses).map(check_key));
    let latest_time = read_latest_time(&queue.client);
    let get_age = |entry: &CommittedEntry| match entry.certificate().get_time() {
        Some(time) if SystemTime::from(time) + PROMISED_RETENTION <= latest_time => {
            OriginalAge::Old
        }
        _ => OriginalAge::Recent,
    };
    let count = entries.len();
    queue.update_queue(&mut || error.clone(), |queue| {
        for (entry, KeyUse { request_id, .. }) in entries.into_iter().zip(uses) {
            match entry.map(|entry| (get_age(&entry), entry)) {
                Some((age, entry)) => queue.handle_original(*request_id, entry.into(), age),
                None => queue.handle_read_failure(*request_id),
            }
        }
    });
    count
}

/// The later of the client's time and the ledger's. Either may be wrong.
fn read_latest_time(client: &Client) -> SystemTime {
    let ledger_time = client.get_trusted_checkpoint().certificate.and_then(|it| it.get_time());
    SystemTime::now().max(ledger_time.map_or(SystemTime::UNIX_EPOCH, Into::into))
}
