//! The outcome of an entry whose key is committed already.

use futures::{StreamExt, stream};
use nuvale_types::StreamKey;

use super::request::KeyedRequest;
use crate::clock::read_time;
use crate::keyed::outcome::KeyedEntry;
use crate::read::CertificateChoice;
use crate::{AppendError, Client, CommittedEntry, Error, Rejection};

const MAX_CONCURRENT_READS: usize = 8;
/// A further read costs more than this many entries between two repeats.
const MAX_GAP: u64 = 32;

/// Compares each request with the entry at its sequence number.
pub(super) async fn resolve_repeats(
    client: Client,
    stream: StreamKey,
    mut repeats: Vec<(u64, KeyedRequest)>,
) {
    repeats.sort_by_key(|(sequence, _)| *sequence);
    let mut runs = Vec::<Vec<(u64, KeyedRequest)>>::new();
    for repeat in repeats {
        match runs.last_mut().filter(|run| run[run.len() - 1].0 + MAX_GAP >= repeat.0) {
            Some(run) => run.push(repeat),
            None => runs.push(vec![repeat]),
        }
    }
    let resolve_run = |run| resolve_consecutive_repeats(&client, stream, run);
    stream::iter(runs).for_each_concurrent(MAX_CONCURRENT_READS, resolve_run).await;
}

async fn resolve_consecutive_repeats(
    client: &Client,
    stream: StreamKey,
    run: Vec<(u64, KeyedRequest)>,
) {
    let (end_sequence, mut page) = (run[run.len() - 1].0 + 1, Ok(Vec::<CommittedEntry>::new()));
    for (sequence, request) in run {
        if read_time() >= request.deadline {
            let error = Error::KeyedTimeout(client.0.options.timeout);
            request.send_outcome(Err(AppendError::Unknown(error)));
            continue;
        }
        if page.as_ref().is_ok_and(|page| page.last().is_none_or(|last| last.sequence < sequence)) {
            let count = end_sequence - sequence;
            page = client.find_entries(stream, sequence, count, CertificateChoice::Earliest).await;
        }
        let outcome = match page.as_deref() {
            Err(error) => Err(AppendError::Unknown(error.clone())),
            Ok([]) => Err(AppendError::Unknown(Error::NoAgreement)),
            Ok(page) => match &page[(sequence - page[0].sequence) as usize] {
                entry if entry.payload == request.stored => Ok(KeyedEntry {
                    entry: entry.clone(),
                    is_repeat: !request.has_sent_leaf(&entry.leaf_hash),
                }),
                entry => Err(Rejection::KeyConflict { position: entry.position }.into()),
            },
        };
        request.send_outcome(outcome);
    }
}
