//! One line of a bulk input, of the command line or the gateway.

use bytes::Bytes;
use nuvale_types::encoding::base64_bytes;
use nuvale_types::{Envelope, MemberId};
use serde::Deserialize;
use serde::de::Error as _;

use crate::display_controls::is_display_control;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyedRecord {
    idempotency_key: String,
    #[serde(default)]
    recipients: Vec<MemberId>,
    reference: Option<String>,
    #[serde(with = "base64_bytes")]
    payload_base64: Bytes,
}

impl KeyedRecord {
    /// Returns the envelope and the payload.
    pub fn parse_line(json: &[u8]) -> serde_json::Result<(Envelope, Bytes)> {
        let Self { idempotency_key, recipients, reference, payload_base64 } =
            serde_json::from_slice(json).map_err(remove_display_controls)?;
        if payload_base64.is_empty() {
            return Err(serde_json::Error::custom("`payload_base64` is empty"));
        }
        Ok((
            Envelope { recipients, idempotency_key: Some(idempotency_key), reference },
            payload_base64,
        ))
    }
}

/// The message of `error` may have the name of an unknown field.
fn remove_display_controls(error: serde_json::Error) -> serde_json::Error {
    serde_json::Error::custom(error.to_string().replace(is_display_control, " "))
}
