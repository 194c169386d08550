//! Response bodies. Each ends with a line end, so that callers can collect them in one file.

use axum::BoxError;
use axum::body::Body;
use axum::extract::Request;
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use nuvale_client::{LIST_END_MARKER, LIST_START_MARKER, format_line};
use serde::Serialize;

use crate::error::{ApiError, ErrorCode};

/// The last bytes of every line of a streamed response.
const LINE_SUFFIX: &[u8] = b"}\n";

pub struct JsonLine<T>(pub T);

impl<T: Serialize> IntoResponse for JsonLine<T> {
    fn into_response(self) -> Response {
        let mut text = Vec::new();
        format_line(&mut text, &self.0).expect("every response type is valid JSON");
        ([(CONTENT_TYPE, "application/json")], text).into_response()
    }
}

/// A response of JSON Lines. An error closes the connection without the last chunk, so the route
/// needs [`require_chunked_coding`].
pub fn stream_lines<E: Into<BoxError> + 'static>(
    parts: impl Stream<Item = Result<Vec<u8>, E>> + Send + 'static,
) -> Response {
    ([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(parts)).into_response()
}

/// In HTTP/1.0, a body of unknown length ends at the close, as a truncated one does (RFC 9112, 6.3).
pub async fn require_chunked_coding(request: Request) -> Result<Request, ApiError> {
    match request.version() {
        Version::HTTP_11 => Ok(request),
        _ => Err(ErrorCode::InvalidRequest.with_message(
            "this route needs HTTP/1.1, because HTTP/1.0 cannot signal a truncated response; in \
             nginx, set `proxy_http_version 1.1`",
        )),
    }
}

/// Marks the start and the end of the list, so that no truncated copy passes `verify`. Also holds the
/// [`LINE_SUFFIX`] that ends each part until the next one. A response that the gateway truncates then ends in
/// invalid JSON, even if a proxy or an HTTP library ignores that its last chunk is missing.
pub fn delay_line_suffix<E>(
    parts: impl Stream<Item = Result<Vec<u8>, E>> + Send + 'static,
) -> impl Stream<Item = Result<Vec<u8>, E>> {
    let state = (parts.boxed().fuse(), LIST_START_MARKER.to_vec());
    stream::try_unfold(state, |(mut parts, mut text)| async move {
        let Some(part) = parts.try_next().await? else {
            let end = [LIST_END_MARKER, b"\n"].concat();
            return Ok((text == LINE_SUFFIX).then_some((end, (parts, Vec::new()))));
        };
        // In one chunk, so that the suffix and the start of the next line share a write.
        text.extend_from_slice(&part);
        let suffix = text.split_off(text.len().saturating_sub(LINE_SUFFIX.len()));
        Ok(Some((text, (parts, suffix))))
    })
}
