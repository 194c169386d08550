//! Adds an [`Envelope`] to a payload.

use bytes::Bytes;
use nuvale_types::{Envelope, EnvelopeError};

use crate::{Client, Rejection};

impl Client {
    /// Returns the stored bytes of an entry, for a writer with [`crate::StreamOptions::accepts_envelopes`].
    /// With an empty `envelope`, they are `payload`, unless that starts with the ledger's marker.
    ///
    /// It sends a request only before it refuses a recipient, or a ledger without envelopes. An envelope
    /// with an idempotency key needs a [`crate::KeyedWriter`].
    pub async fn encode_entry(
        &self,
        envelope: &Envelope,
        payload: Bytes,
    ) -> Result<Bytes, Rejection> {
        if envelope.idempotency_key.is_some() {
            return Err(EnvelopeError::WrongWriter.into());
        }
        let is_plain =
            || self.cluster().get_envelope_format().check_plain_payload(&payload).is_ok();
        match envelope.is_empty() && is_plain() {
            true => Ok(payload),
            false => self.prepend_envelope(envelope, &payload).await,
        }
    }

    /// Makes every check of [`Client::encode_entry`] that does not depend on the payload, and accepts a key.
    /// Returns what `envelope` adds to an entry's length.
    pub async fn check_envelope(&self, envelope: &Envelope) -> Result<usize, Rejection> {
        match envelope.is_empty() {
            true => Ok(0),
            false => Ok(self.prepend_envelope(envelope, &[0]).await?.len() - 1),
        }
    }

    pub(crate) async fn prepend_envelope(
        &self,
        envelope: &Envelope,
        payload: &[u8],
    ) -> Result<Bytes, Rejection> {
        if payload.is_empty() {
            return Err(Rejection::Empty);
        }
        let encode_unchecked =
            || self.cluster().get_envelope_format().encode_entry(envelope, payload);
        let encode = || {
            let stored = encode_unchecked()?;
            let committee = self.cluster().get_committee();
            match envelope.recipients.iter().find(|id| committee.get_member(**id).is_err()) {
                Some(id) => Err(EnvelopeError::UnknownRecipient(*id)),
                None => Ok(stored),
            }
        };
        match encode() {
            Err(EnvelopeError::Inactive | EnvelopeError::UnknownRecipient(_)) => {
                let search = Box::pin(self.fetch_epochs_until(|| encode().is_ok()));
                search.await.map_err(Rejection::NotSent)?;
                let result = encode();
                // The outcome of a committed key is a repeat or a conflict, even if a recipient is revoked.
                if let Err(EnvelopeError::UnknownRecipient(_)) = result
                    && let Some(key) = &envelope.idempotency_key
                    && Box::pin(self.is_key_committed(key)).await.map_err(Rejection::NotSent)?
                {
                    return Ok(encode_unchecked()?);
                }
                Ok(result?)
            }
            result => Ok(result?),
        }
    }
}
