//! The keys `K`, `K/2`, `K/3` and so on of one `--idempotency-key`.
//!
//! They follow the order of the input. If a retry's list has changed, a committed payment can get an unused key.
//! So no unused key is appended until the committed ones are known to have the same entries. The list's writer
//! ensures that for the keys before an unused one. This module checks the later keys, which release 0.8.0 may have left.

use std::ops::Range;

use anyhow::bail;
use nuvale_client::{Client, Envelope, KeyComparison, Rejection};

use super::convert_append_error;
use super::input::{Payload, Payloads};
use crate::output::print_progress;

/// How many keys beyond the input, or beyond the last committed one, are looked up.
const PROBE_LENGTH: u64 = 1024;
const MAX_CONCURRENT_COMPARISONS: usize = 1024;

pub struct KeyList {
    client: Client,
    envelope: Envelope,
    /// By index, as of before this command.
    committed: Option<Vec<bool>>,
    /// Of the input, unless that is a pipe with lines.
    entry_count: Option<u64>,
}

pub fn build_envelope(first: &Envelope, index: u64) -> Envelope {
    let add_suffix =
        |key: &String| if index > 0 { format!("{key}/{}", index + 1) } else { key.clone() };
    Envelope { idempotency_key: first.idempotency_key.as_ref().map(add_suffix), ..first.clone() }
}

pub fn iter_keys(first: &Envelope, indexes: Range<u64>) -> impl Iterator<Item = String> {
    indexes.filter_map(|index| build_envelope(first, index).idempotency_key)
}

impl KeyList {
    pub fn new(client: &Client, envelope: &Envelope, entry_count: Option<u64>) -> Self {
        Self { client: client.clone(), envelope: envelope.clone(), committed: None, entry_count }
    }

    /// Looks up at least `min_count` keys, and continues while the last ones have a committed one.
    async fn fetch_committed_keys(&mut self, min_count: u64) -> anyhow::Result<&[bool]> {
        if self.committed.is_none() {
            self.committed = Some(self.search_keys(min_count).await?);
        }
        Ok(self.committed.as_deref().unwrap_or_default())
    }

    async fn search_keys(&self, min_count: u64) -> anyhow::Result<Vec<bool>> {
        let search = async {
            let (mut committed, mut indexes) = (Vec::new(), 0..min_count + PROBE_LENGTH);
            loop {
                let keys = iter_keys(&self.envelope, indexes.clone());
                committed.extend(self.client.find_committed_keys(keys).await?);
                if !committed[(indexes.end - PROBE_LENGTH) as usize..].contains(&true) {
                    break;
                }
                indexes = indexes.end..2 * indexes.end;
            }
            anyhow::Ok(committed)
        };
        let Some(count) = self.entry_count else { return search.await };
        let list_keys = || iter_keys(&self.envelope, 0..count);
        let result = self.client.check_unless_repeated(list_keys, search).await;
        result.unwrap_or_else(|| Ok(vec![true; count as usize]))
    }

    /// Fails if the first key is unused and a later key has the only entry of `payloads`, which it returns. Other
    /// entries under later keys are no error, because a caller may use such keys for payments of their own.
    pub async fn check_single_file(&mut self, payloads: Payloads) -> anyhow::Result<Payloads> {
        let payloads = Vec::from_iter(payloads);
        if let [Ok(payload)] = &payloads[..]
            && let committed @ [false, ..] = self.fetch_committed_keys(0).await?
        {
            let indexes = (0..).zip(committed).filter(|(_, it)| **it).map(|(index, _)| index);
            for indexes in Vec::from_iter(indexes).chunks(MAX_CONCURRENT_COMPARISONS) {
                let entries = indexes.iter().map(|index| (*index, payload.clone())).collect();
                let comparisons = self.compare_entries(entries).await?;
                if let Some((index, _)) = comparisons.iter().find(|it| it.1 == KeyComparison::Equal)
                {
                    bail!(
                        "the input is committed as entry {} of this idempotency key: repeat the whole list",
                        index + 1
                    );
                }
            }
        }
        Ok(Box::new(payloads.into_iter()))
    }

    /// Like [`KeyList::check_later_keys`], for an input that can be read only once. Returns all its entries.
    pub async fn check_pipe(&mut self, mut payloads: Payloads) -> anyhow::Result<Payloads> {
        let committed = self.fetch_committed_keys(0).await?;
        let count = committed.iter().rposition(|it| *it).map_or(0, |index| index + 1);
        if !committed[..count].contains(&false) {
            return Ok(payloads);
        }
        print_progress(format_args!(
            "entry {count} of this idempotency key is committed and an earlier one is not: reading {count} entries before appending any"
        ));
        let buffered: Vec<Payload> = payloads.by_ref().take(count).collect::<Result<_, _>>()?;
        let entries = (0..).zip(buffered.clone().into_iter().map(Ok));
        self.check_later_keys(entries, buffered.len() as u64).await?;
        Ok(Box::new(buffered.into_iter().map(Ok).chain(payloads)))
    }

    /// After a failure, a committed key can follow an unused one. This compares those keys of the `entry_count`
    /// `entries`, which have their indexes, before the unused one is appended.
    pub async fn check_later_keys(
        &mut self,
        entries: impl Iterator<Item = (u64, anyhow::Result<Payload>)>,
        entry_count: u64,
    ) -> anyhow::Result<()> {
        let committed = self.fetch_committed_keys(entry_count).await?;
        let (listed, beyond) = committed.split_at(entry_count as usize);
        let Some(unused_index) = listed.iter().position(|it| !it) else { return Ok(()) };
        if let Some(offset) = beyond.iter().position(|it| *it) {
            let number = entry_count + offset as u64 + 1;
            bail!(
                "the input has {entry_count} entries, and entry {number} of this idempotency key is committed"
            );
        }
        let later_count = listed[unused_index..].iter().filter(|it| **it).count();
        let listed = listed.to_vec();
        let is_compared = |index: usize| index > unused_index && listed.get(index) == Some(&true);
        let mut entries =
            entries.filter(|(index, _)| is_compared(*index as usize)).take(later_count);
        loop {
            let chunk = entries.by_ref().take(MAX_CONCURRENT_COMPARISONS);
            let chunk: Vec<_> =
                chunk.map(|(index, it)| anyhow::Ok((index, it?))).collect::<Result<_, _>>()?;
            if chunk.is_empty() {
                return Ok(());
            }
            for (index, comparison) in self.compare_entries(chunk).await? {
                if let KeyComparison::Different { position } = comparison {
                    let error = convert_append_error(Rejection::KeyConflict { position });
                    return Err(error.context(format!("entry {} of the input", index + 1)));
                }
            }
        }
    }

    /// Each entry and each result has the index of its key.
    async fn compare_entries(
        &self,
        entries: Vec<(u64, Payload)>,
    ) -> anyhow::Result<Vec<(u64, KeyComparison)>> {
        let add_envelope = |(index, it): (u64, Payload)| {
            (index, (build_envelope(&self.envelope, index), it.bytes))
        };
        let (indexes, entries): (Vec<_>, Vec<_>) = entries.into_iter().map(add_envelope).unzip();
        let comparisons = self.client.compare_keyed_entries(&entries).await;
        Ok(indexes.into_iter().zip(comparisons.map_err(convert_append_error)?).collect())
    }
}
