//! Reads request bodies within one memory budget.

use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_ENCODING, CONTENT_RANGE, TRANSFER_ENCODING};
use bytes::Bytes;
use futures::TryStreamExt;

use crate::budget::Reservation;
use crate::error::{ApiError, ErrorCode};

/// Shared by all requests with a body, from their first byte to their response's last.
pub const MEMORY_BUDGET_BYTES: usize = 256 << 20;
pub const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// Refuses a body that is encoded or partial, since it is not what the caller means to store. Hyper
/// removes one `chunked` coding and nothing else.
fn check_codings(headers: &HeaderMap) -> Result<(), ApiError> {
    for (name, allowed_value) in
        [(TRANSFER_ENCODING, "chunked"), (CONTENT_ENCODING, "identity"), (CONTENT_RANGE, "")]
    {
        for (index, value) in headers.get_all(&name).iter().enumerate() {
            if index > 0 || !value.as_bytes().eq_ignore_ascii_case(allowed_value.as_bytes()) {
                return Err(ErrorCode::UnsupportedMediaType.with_message(format_args!(
                    "{name} {value:?} is not supported: send the whole body, without compression"
                )));
            }
        }
    }
    Ok(())
}

pub async fn read_body(
    request: Request,
    max_bytes: usize,
    reservation: &mut Reservation,
) -> Result<Bytes, ApiError> {
    check_codings(request.headers())?;
    let check_length = |length: u64| match length > max_bytes as u64 {
        true => Err(ErrorCode::TooLarge
            .with_message(format_args!("the body is above the limit of {max_bytes} bytes"))),
        false => Ok(()),
    };
    check_length(request.body().size_hint().lower())?;
    let mut chunks = request.into_body().into_data_stream();
    let read_chunks = async {
        let mut content = Vec::new();
        while let Some(chunk) = chunks
            .try_next()
            .await
            .map_err(|error| ErrorCode::InvalidRequest.with_message(error))?
        {
            check_length((content.len() + chunk.len()) as u64)?;
            reservation.add_units(chunk.len()).await?;
            content.extend_from_slice(&chunk);
        }
        Ok(content.into())
    };
    tokio::time::timeout(BODY_TIMEOUT, read_chunks).await.map_err(|_| {
        ErrorCode::RequestTimeout
            .with_message(format_args!("the body did not arrive within {BODY_TIMEOUT:?}"))
    })?
}
