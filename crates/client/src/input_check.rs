//! Checks a whole input before its first entry is sent, so that a rejected entry leaves the ledger unchanged.

use bytes::Bytes;
use nuvale_types::envelope::MAX_LOOKUP_KEYS;
use nuvale_types::{Envelope, EnvelopeError};

use crate::admission::AdmissionVerdict;
use crate::{AppendError, Client, EntryIdentity, Rejection};

/// The limit for the entries that share one verdict's requests.
const MAX_UNDECIDED_BYTES: usize = 32 << 20;

/// Why an input must not be sent.
#[derive(Clone, Debug)]
pub struct InputError {
    /// Of the entry in its input.
    pub index: u64,
    pub error: AppendError,
}

/// Gives each entry the verdict that a writer would. It sends requests only for the entries that the newest
/// known epoch does not admit, so [`Client::confirm_epochs`] precedes it.
pub struct InputCheck {
    client: Client,
    identity: EntryIdentity,
    undecided: Vec<(u64, Bytes)>,
    undecided_bytes: usize,
}

impl InputCheck {
    pub fn new(client: &Client, identity: EntryIdentity) -> Self {
        Self { client: client.clone(), identity, undecided: Vec::new(), undecided_bytes: 0 }
    }

    /// `index` ascends. The error may be that of an earlier entry.
    pub async fn push_entry(
        &mut self,
        index: u64,
        envelope: &Envelope,
        payload: Bytes,
    ) -> Result<(), InputError> {
        let stored = match (self.identity, &envelope.idempotency_key) {
            (EntryIdentity::Key, Some(_)) => self.client.prepend_envelope(envelope, &payload).await,
            (EntryIdentity::Key, None) => Err(EnvelopeError::WrongWriter.into()),
            _ => self.client.encode_entry(envelope, payload).await,
        };
        let stored = stored.map_err(|rejection| self.build_error(index, rejection))?;
        self.push_stored_entry(index, stored).await
    }

    /// Like [`InputCheck::push_entry`], for a result of [`Client::encode_entry`].
    pub async fn push_stored_entry(&mut self, index: u64, stored: Bytes) -> Result<(), InputError> {
        if self.client.cluster().get_committee().check_admission(&stored).is_err() {
            self.undecided_bytes += stored.len();
            self.undecided.push((index, stored));
        }
        if self.undecided.len() == MAX_LOOKUP_KEYS || self.undecided_bytes >= MAX_UNDECIDED_BYTES {
            self.decide_entries().await?;
        }
        Ok(())
    }

    /// Call it after the last entry.
    pub async fn decide_entries(&mut self) -> Result<(), InputError> {
        let entries = std::mem::take(&mut self.undecided);
        self.undecided_bytes = 0;
        let Some(&(first_index, _)) = entries.first() else { return Ok(()) };
        let verdicts = Box::pin(self.client.decide_admission(self.identity, &entries)).await;
        let verdicts =
            verdicts.map_err(|error| self.build_error(first_index, Rejection::NotSent(error)))?;
        entries.iter().zip(verdicts).try_for_each(|((index, _), verdict)| match verdict {
            AdmissionVerdict::Rejected(violation) => {
                Err(self.build_error(*index, violation.into()))
            }
            AdmissionVerdict::Admitted
            | AdmissionVerdict::Repeat { .. }
            | AdmissionVerdict::RepeatedKey => Ok(()),
        })
    }

    fn build_error(&self, index: u64, rejection: Rejection) -> InputError {
        let error = match self.identity {
            EntryIdentity::None => rejection.into(),
            _ => AppendError::from_possible_repeat(rejection),
        };
        InputError { index, error }
    }
}
