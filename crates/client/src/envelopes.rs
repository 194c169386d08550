//! Adds an [`Envelope`] to a payload.

use bytes::Bytes;
use nuvale_types::{Envelope, EnvelopeError};

use crate::{Client, Rejection};

impl Client {
    /// Returns the stored bytes of an entry, for a writer with [`crate::StreamOptions::accepts_envelopes`].
    /// With an empty `envelope`, they are `payload`, unless that starts with the ledger's marker.
    ///
    /// It sends a request only before it refuses a ledger without envelopes. The writer checks the recipients,
    /// because a repeat may name a revoked one. An envelope with an idempotency key needs a [`crate::KeyedWriter`].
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
        let get_format = || self.cluster().get_envelope_format();
        let mut format = get_format();
        if format.find_start().is_none() {
            let search = Box::pin(self.fetch_epochs_until(|| get_format().find_start().is_some()));
            search.await.map_err(Rejection::NotSent)?;
            format = get_format();
        }
        Ok(format.encode_entry(envelope, payload)?)
    }
}
