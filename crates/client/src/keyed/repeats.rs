//! The outcome of an entry whose key is committed already.

use bytes::Bytes;
use futures::{StreamExt, stream};
use nuvale_types::StreamKey;
use nuvale_types::envelope::KeyDigest;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

use crate::read::CertificateChoice;
use crate::{AppendError, Client, CommittedEntry, Error, Rejection};

const MAX_CONCURRENT_READS: usize = 8;

/// The committed entry with an idempotency key.
#[derive(Clone, Debug)]
pub struct KeyedEntry {
    pub entry: CommittedEntry,
    /// Whether an earlier append has committed it.
    pub is_repeat: bool,
}

pub(super) struct KeyedRequest {
    pub digest: KeyDigest,
    /// With the envelope.
    pub stored: Bytes,
    /// Its caller has a timeout from then on.
    pub deadline: Instant,
    pub reply: oneshot::Sender<Result<KeyedEntry, AppendError>>,
    pub _permit: OwnedSemaphorePermit,
}

impl KeyedRequest {
    pub fn send_outcome(self, outcome: Result<KeyedEntry, AppendError>) {
        self.reply.send(outcome).ok();
    }
}

/// Compares each request with the entry at its sequence number.
pub(super) async fn resolve_repeats(
    client: Client,
    stream: StreamKey,
    mut repeats: Vec<(u64, KeyedRequest)>,
) {
    repeats.sort_by_key(|(sequence, _)| *sequence);
    let mut runs = Vec::<Vec<(u64, KeyedRequest)>>::new();
    for repeat in repeats {
        match runs.last_mut().filter(|run| run[run.len() - 1].0 + 1 >= repeat.0) {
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
    for (sequence, request) in run.into_iter().filter(|(_, it)| Instant::now() < it.deadline) {
        if page.as_ref().is_ok_and(|page| page.last().is_none_or(|last| last.sequence < sequence)) {
            let count = end_sequence - sequence;
            page = client.find_entries(stream, sequence, count, CertificateChoice::Earliest).await;
        }
        let outcome = match page.as_deref() {
            Err(error) => Err(AppendError::Unknown(error.clone())),
            Ok([]) => Err(AppendError::Unknown(Error::NoAgreement)),
            Ok(page) => match &page[(sequence - page[0].sequence) as usize] {
                entry if entry.payload == request.stored => {
                    Ok(KeyedEntry { entry: entry.clone(), is_repeat: true })
                }
                entry => Err(Rejection::KeyConflict { position: entry.position }.into()),
            },
        };
        request.send_outcome(outcome);
    }
}
