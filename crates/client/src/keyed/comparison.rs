//! Compares entries with those that their keys have committed. Unlike a writer, it appends nothing if a key has expired.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use nuvale_flow::KeyVerdict;
use nuvale_types::envelope::{KEYED_STREAM_ID, KeyDigest, MAX_LOOKUP_KEYS};
use nuvale_types::{Envelope, MemberId, Position, StreamKey};

use super::encode_entry;
use super::originals::MAX_READ_ENTRIES;
use crate::read::CertificateChoice;
use crate::{AppendError, Client, CommittedEntry, Error};

const MAX_CONCURRENT_READS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyComparison {
    Unused,
    Equal,
    Different { position: Position },
}

/// The index of a key, and the position or sequence number of its entry.
type KeyLocation = (usize, u64);

impl Client {
    /// Has a result for each envelope and payload. It covers every key that was acknowledged before the call.
    #[doc(hidden)]
    pub async fn compare_keyed_entries(
        &self,
        entries: &[(Envelope, Bytes)],
    ) -> Result<Vec<KeyComparison>, AppendError> {
        let member_id = self.get_member_id().await.map_err(AppendError::Unknown)?;
        let (mut digests, mut stored_entries) = (Vec::new(), Vec::new());
        for (envelope, payload) in entries {
            let result = encode_entry(self, member_id, envelope, payload).await;
            let (digest, stored) = result.map_err(AppendError::from_possible_repeat)?;
            digests.push(digest);
            stored_entries.push(stored);
        }
        let originals = Box::pin(self.read_key_entries(member_id, &digests)).await;
        let mut comparisons = vec![KeyComparison::Unused; entries.len()];
        for (index, original) in originals.map_err(AppendError::Unknown)? {
            comparisons[index] = match original.payload == stored_entries[index] {
                true => KeyComparison::Equal,
                false => KeyComparison::Different { position: original.position },
            };
        }
        Ok(comparisons)
    }

    /// Returns the entry of each used key, with that key's index.
    async fn read_key_entries(
        &self,
        member_id: MemberId,
        digests: &[KeyDigest],
    ) -> Result<Vec<(usize, CommittedEntry)>, Error> {
        let (mut locations, is_single_stream) = self.locate_keys(digests).await?;
        locations.sort_by_key(|(_, location)| *location);
        let is_same_read = |left: &KeyLocation, right: &KeyLocation| match is_single_stream {
            true => left.1 + 1 == right.1,
            false => left.1 < right.1,
        };
        let runs = locations.chunk_by(is_same_read).flat_map(|it| it.chunks(MAX_READ_ENTRIES));
        let reads = Vec::from_iter(runs.map(|run| self.read_run(member_id, run, is_single_stream)));
        stream::iter(reads).buffered(MAX_CONCURRENT_READS).try_concat().await
    }

    /// Also returns whether the locations are sequence numbers of the single keyed stream.
    async fn locate_keys(&self, digests: &[KeyDigest]) -> Result<(Vec<KeyLocation>, bool), Error> {
        let is_single_stream = || self.cluster().get_committee().find_keyed_streams().is_none();
        if is_single_stream() {
            let sequences = self.find_key_sequences(digests).await;
            if is_single_stream() {
                let locations = sequences?.into_iter().enumerate();
                return Ok((
                    locations.filter_map(|(index, it)| Some((index, it?))).collect(),
                    true,
                ));
            }
        }
        let (min_size, mut locations) = (self.confirm_ledger_size().await?, Vec::new());
        for (chunk_index, digests) in digests.chunks(MAX_LOOKUP_KEYS).enumerate() {
            let tally = self.decide_keys(digests, min_size).await?;
            for index in 0..digests.len() {
                if let Some(KeyVerdict::Used { position }) = tally.find_verdict(index as u32) {
                    locations.push((chunk_index * MAX_LOOKUP_KEYS + index, position.0));
                }
            }
        }
        Ok((locations, false))
    }

    async fn read_run(
        &self,
        member_id: MemberId,
        run: &[KeyLocation],
        is_single_stream: bool,
    ) -> Result<Vec<(usize, CommittedEntry)>, Error> {
        let stream = StreamKey { member_id, stream_id: KEYED_STREAM_ID };
        let mut entries = Vec::new();
        while let unread @ [(_, first), ..] = &run[entries.len()..] {
            let page = if is_single_stream {
                let count = unread.len() as u64;
                self.find_entries(stream, *first, count, CertificateChoice::Newest).await?
            } else {
                let positions = Vec::from_iter(unread.iter().map(|it| Position(it.1)));
                self.read_own_entries(member_id, &positions).await?
            };
            page.first().ok_or(Error::NoAgreement)?;
            entries.extend(unread.iter().map(|(index, _)| *index).zip(page));
        }
        Ok(entries)
    }
}
