//! The parts of a request that form an envelope.

use axum::extract::Request;
use nuvale_client::Envelope;
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use crate::error::{ApiError, ErrorCode};

pub const IDEMPOTENCY_KEY: &str = "idempotency-key";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnvelopeQuery {
    /// Member IDs, separated by commas.
    pub to: Option<String>,
    pub reference: Option<String>,
}

impl EnvelopeQuery {
    pub fn into_envelope(self) -> Result<Envelope, ApiError> {
        let recipients: Result<_, _> =
            self.to.iter().flat_map(|list| list.split(',')).map(str::parse).collect();
        let recipients = recipients.map_err(|_| {
            ErrorCode::InvalidRequest.with_message("`to` must be member IDs, separated by commas")
        })?;
        Ok(Envelope { recipients, idempotency_key: None, reference: self.reference })
    }
}

/// [`axum::extract::Query`] replaces invalid UTF-8 with U+FFFD, so distinct references would become equal.
pub async fn require_utf8_query(request: Request) -> Result<Request, ApiError> {
    if percent_decode_str(request.uri().query().unwrap_or_default()).decode_utf8().is_ok() {
        return Ok(request);
    }
    let error = ErrorCode::InvalidRequest.with_message("the query must be percent-encoded UTF-8");
    Err(if request.method().is_safe() { error } else { error.with_append_outcome(0) })
}

/// For a route that would not honor the header, whose sender relies on it.
pub fn refuse_key_header(request: &Request, advice: &str) -> Result<(), ApiError> {
    match request.headers().contains_key(IDEMPOTENCY_KEY) {
        true => Err(ErrorCode::InvalidRequest
            .with_message(format_args!("this route takes no Idempotency-Key header: {advice}"))),
        false => Ok(()),
    }
}
