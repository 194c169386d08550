//! Decides the outcome of an entry that the newest known epoch does not admit, for every interface.
//!
//! A rejection says that the entry has not committed and that no honest node admits it. The client's epoch may be
//! outdated, and an earlier epoch may have committed the entry. So a quorum confirms the epoch, and then that the
//! entry is no repeat. Without a quorum there is no verdict.

use bytes::Bytes;
use nuvale_types::envelope::KeyDigest;
use nuvale_types::{StreamKey, Violation};

use crate::{Client, Error};

/// How the entries of an input are recognized as repeats.
#[derive(Clone, Copy, Debug)]
pub enum EntryIdentity {
    /// They continue a stream at its head, so none is a repeat.
    None,
    /// The entry at index 0 has `first_sequence`.
    Sequence { stream: StreamKey, first_sequence: u64 },
    /// By the idempotency keys in their envelopes.
    Key,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum AdmissionVerdict {
    Admitted,
    /// The entry's key or number is committed, so its outcome is a receipt or a conflict.
    Repeat {
        sequence: u64,
    },
    /// The same for a key from format version 3 on, which is on any keyed stream.
    RepeatedKey,
    Rejected(Violation),
}

impl Client {
    /// Returns a verdict for each of `entries`, which are indexes in their input and stored bytes.
    pub(crate) async fn decide_admission(
        &self,
        identity: EntryIdentity,
        entries: &[(u64, Bytes)],
    ) -> Result<Vec<AdmissionVerdict>, Error> {
        let list_repeats = |first_sequence: u64, length| {
            let sequences = entries.iter().map(|(index, _)| first_sequence.saturating_add(*index));
            let find_repeat =
                |sequence| (sequence < length).then_some(AdmissionVerdict::Repeat { sequence });
            Vec::from_iter(sequences.map(find_repeat))
        };
        // One node can show a repeat, which then needs no quorum.
        if let EntryIdentity::Sequence { stream, first_sequence } = identity
            && let Some(head) = self.fetch_append_head(stream).await?
            && let Some(verdicts) =
                list_repeats(first_sequence, head.next_sequence).into_iter().collect()
        {
            return Ok(verdicts);
        }
        let admits_all_entries = || {
            let committee = self.cluster().get_committee();
            entries.iter().all(|(_, stored)| committee.check_admission(stored).is_ok())
        };
        self.fetch_epochs_until(admits_all_entries).await?;
        // The search for repeats starts afterward, so it covers all earlier epochs.
        let committee = self.cluster().get_committee();
        let repeats = match identity {
            _ if admits_all_entries() => {
                return Ok(vec![AdmissionVerdict::Admitted; entries.len()]);
            }
            EntryIdentity::Sequence { stream, first_sequence } => {
                list_repeats(first_sequence, self.find_stream_length(stream).await?)
            }
            EntryIdentity::Key => {
                let member_id = self.get_member_id().await?;
                let compute_digest = |(_, stored): &(u64, Bytes)| {
                    let key = committee.parse_envelope(stored).and_then(|it| it.idempotency_key);
                    KeyDigest::compute(member_id, key.expect("the envelope has a key"))
                };
                self.find_repeated_keys(&Vec::from_iter(entries.iter().map(compute_digest))).await?
            }
            EntryIdentity::None => vec![None; entries.len()],
        };
        let decide = |((_, stored), repeat): (&(u64, Bytes), _)| match (
            repeat,
            committee.check_admission(stored),
        ) {
            (Some(repeat), _) => repeat,
            (None, Ok(())) => AdmissionVerdict::Admitted,
            (None, Err(violation)) => AdmissionVerdict::Rejected(violation),
        };
        Ok(entries.iter().zip(repeats).map(decide).collect())
    }
}
