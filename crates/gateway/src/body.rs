//! Reads request bodies within one memory budget, and streams responses.

use std::sync::Arc;
use std::time::Duration;

use axum::BoxError;
use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::header::{CONTENT_ENCODING, CONTENT_RANGE, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ErrorCode};

/// Shared by all requests with a body, from their first byte to their response's last.
pub const MEMORY_BUDGET_BYTES: usize = 256 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(60);

/// One request's part of the budget. Dropping it returns that.
pub struct Reservation(OwnedSemaphorePermit);

impl Reservation {
    pub fn new(budget: &Arc<Semaphore>) -> Self {
        Self(budget.clone().try_acquire_many_owned(0).expect("the budget is never closed"))
    }

    pub fn add_bytes(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let permit = self.0.semaphore().clone().try_acquire_many_owned(byte_count as u32);
        permit.map(|permit| self.0.merge(permit)).map_err(|_| {
            ErrorCode::Overloaded.with_message(format_args!(
                "the requests in progress have reached the limit of {MEMORY_BUDGET_BYTES} bytes"
            ))
        })
    }
}

pub async fn read_body(
    request: Request,
    max_bytes: usize,
    reservation: &mut Reservation,
) -> Result<Bytes, ApiError> {
    // With either header, the body is not what the caller means to store.
    for name in [CONTENT_ENCODING, CONTENT_RANGE] {
        if request.headers().get(&name).is_some_and(|value| value != "identity") {
            return Err(ErrorCode::UnsupportedMediaType
                .with_message(format_args!("the header {name} is not supported")));
        }
    }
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
            reservation.add_bytes(chunk.len())?;
            content.extend_from_slice(&chunk);
        }
        Ok(content.into())
    };
    tokio::time::timeout(BODY_TIMEOUT, read_chunks).await.map_err(|_| {
        ErrorCode::RequestTimeout
            .with_message(format_args!("the body did not arrive within {BODY_TIMEOUT:?}"))
    })?
}

/// A response of JSON Lines. An error closes the connection without the last chunk, which every HTTP
/// client reports.
pub fn stream_lines<E: Into<BoxError> + 'static>(
    parts: impl Stream<Item = Result<Vec<u8>, E>> + Send + 'static,
) -> Response {
    ([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(parts)).into_response()
}
