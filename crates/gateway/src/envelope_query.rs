//! The parts of a request that form an envelope.

use axum::extract::Request;
use axum::http::HeaderMap;
use nuvale_client::Envelope;
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use crate::error::{ApiError, ErrorCode};

const IDEMPOTENCY_KEY: &str = "idempotency-key";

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

pub fn parse_key_header(headers: &HeaderMap) -> Result<String, ApiError> {
    let key = match Vec::from_iter(headers.get_all(IDEMPOTENCY_KEY))[..] {
        [value] => str::from_utf8(value.as_bytes()).ok().and_then(parse_key_value),
        _ => None,
    };
    key.ok_or_else(|| {
        ErrorCode::InvalidRequest.with_message(
            "expected one Idempotency-Key header with one key: UTF-8 text without a double quote, \
             which is either in quotes and has no backslash, or has no comma or semicolon",
        )
    })
}

/// Returns `None` for a value that may stand for different keys. A proxy joins duplicate headers with a comma
/// (RFC 9110, 5.3), a parameter may or may not be meant to distinguish two keys, and release 0.8.0 has stored the
/// escapes of a string (RFC 9651, 3.3.3) undecoded.
fn parse_key_value(value: &str) -> Option<String> {
    let (key, refused): (_, &[char]) = match value.strip_prefix('"') {
        Some(rest) => (rest.strip_suffix('"')?, &['"', '\\']),
        None => (value, &['"', ',', ';']),
    };
    (!key.contains(refused)).then(|| key.into())
}

/// For a route that would not honor the header, whose sender relies on it.
pub fn refuse_key_header(request: &Request, advice: &str) -> Result<(), ApiError> {
    match request.headers().contains_key(IDEMPOTENCY_KEY) {
        true => Err(ErrorCode::InvalidRequest
            .with_message(format_args!("this route takes no Idempotency-Key header: {advice}"))),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_values(values: &[&str]) -> Option<String> {
        let headers = values
            .iter()
            .map(|it| (IDEMPOTENCY_KEY.parse().unwrap(), it.as_bytes().try_into().unwrap()));
        parse_key_header(&HeaderMap::from_iter(headers)).ok()
    }

    #[test]
    fn a_key_header_denotes_the_key_that_the_other_interfaces_take() {
        for (value, expected) in [
            ("order-1", "order-1"),
            (r"DOMAIN\Müller 1", r"DOMAIN\Müller 1"),
            (r#""order-1""#, "order-1"),
            (r#""a, b;c""#, "a, b;c"),
            (r#""Müller, 1""#, "Müller, 1"),
        ] {
            assert_eq!(parse_values(&[value]).as_deref(), Some(expected));
        }
    }

    #[test]
    fn an_ambiguous_key_header_is_refused() {
        let quoted =
            [r#""k";attempt=1"#, r#""k", "k""#, r#"k, "k""#, r#""k"#, r#""a\b""#, r#"%"k""#];
        let escaped = [r#""DOMAIN\\order-1""#, r#""say \"2\"""#];
        for value in quoted.into_iter().chain(escaped).chain(["k, k", "k,k", "k;attempt=1"]) {
            assert_eq!(parse_values(&[value]), None, "{value}");
        }
        assert_eq!((parse_values(&[]), parse_values(&["k", "k"])), (None, None));
    }
}
