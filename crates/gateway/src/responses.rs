//! Response bodies. Each ends with a line end, so that callers can collect them in one file.

use axum::BoxError;
use axum::body::Body;
use axum::extract::Request;
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use nuvale_client::{ListPart, ListWriter, format_line};
use serde::Serialize;

use crate::error::{ApiError, ErrorCode};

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

/// Adds the markers of a list, so that no incomplete copy passes `verify`. A response that the gateway
/// truncates also ends in invalid JSON, even if a proxy or an HTTP library ignores its missing last chunk.
pub fn mark_list<E>(
    parts: impl Stream<Item = Result<ListPart, E>> + Send + 'static,
) -> impl Stream<Item = Result<Vec<u8>, E>> {
    mark_list_with(ListWriter::default(), parts)
}

pub fn mark_list_with<E>(
    writer: ListWriter,
    parts: impl Stream<Item = Result<ListPart, E>> + Send + 'static,
) -> impl Stream<Item = Result<Vec<u8>, E>> {
    stream::try_unfold(Some((parts.boxed(), writer)), |state| async move {
        let Some((mut parts, mut writer)) = state else { return Ok(None) };
        Ok(match parts.try_next().await? {
            Some(part) => Some((writer.push_part(&part), Some((parts, writer)))),
            None => Some(writer.finish()).filter(|text| !text.is_empty()).map(|text| (text, None)),
        })
    })
}
