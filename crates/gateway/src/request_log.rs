//! Logs and counts each request when its response ends or its caller disconnects.
//!
//! A record holds numbers and the gateway's own constants, and no text of the caller. So it has
//! neither a payload nor the token, even if a caller puts one into the URL.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::Extension;
use axum::body::Body;
use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use http_body_util::BodyExt;
use nuvale_types::StreamId;

use crate::connection::ConnectionState;
use crate::error::ErrorCode;
use crate::routes::Gateway;

const KNOWN_METHODS: [&str; 7] = ["GET", "HEAD", "PUT", "POST", "DELETE", "PATCH", "OPTIONS"];
/// The conventional status of a request whose caller disconnected before the response.
const DISCONNECTED_STATUS: u16 = 499;

/// Shared by a request and its response body, and written when both are dropped.
pub struct RequestRecord {
    gateway: Arc<Gateway>,
    peer_address: Option<SocketAddr>,
    method: &'static str,
    route: Option<MatchedPath>,
    started_at: Instant,
    pub append: OnceLock<AppendSummary>,
    response: OnceLock<ResponseSummary>,
    truncation_cause: OnceLock<String>,
}

pub struct AppendSummary {
    /// Absent with idempotency keys, whose writer chooses the stream.
    pub stream_id: Option<StreamId>,
    pub first_sequence: Option<u64>,
    pub entry_count: usize,
}

struct ResponseSummary {
    status: u16,
    code: Option<ErrorCode>,
    duration: Duration,
}

impl Drop for RequestRecord {
    fn drop(&mut self) {
        let &ResponseSummary { status, code, duration } = self.response.get_or_init(|| {
            let duration = self.started_at.elapsed();
            ResponseSummary { status: DISCONNECTED_STATUS, code: None, duration }
        });
        let route = self.route.as_ref().map_or("other", MatchedPath::as_str);
        self.gateway.metrics.record_request(self.method, route, status, duration);
        // Successful health checks and scrapes would fill the log.
        if status == 200 && !route.starts_with("/v1/") {
            return;
        }
        let append = self.append.get();
        tracing::info!(
            peer = self.peer_address.map(tracing::field::display),
            method = self.method,
            route,
            stream_id = append.and_then(|append| Some(append.stream_id?.0)),
            first_sequence = append.and_then(|append| append.first_sequence),
            entry_count = append.map(|append| append.entry_count),
            status,
            code = code.map(<&str>::from),
            duration_us = duration.as_micros() as u64,
            truncation_cause = self.truncation_cause.get(),
            "request"
        );
    }
}

pub async fn record_request(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    route: Option<MatchedPath>,
    mut request: Request,
    next: Next,
) -> Response {
    let method = KNOWN_METHODS.into_iter().find(|name| request.method() == name);
    let record = Arc::new(RequestRecord {
        gateway,
        peer_address: connection.peer_address,
        method: method.unwrap_or("other"),
        route,
        started_at: Instant::now(),
        append: OnceLock::new(),
        response: OnceLock::new(),
        truncation_cause: OnceLock::new(),
    });
    request.extensions_mut().insert(record.clone());
    let response = next.run(request).await;
    record.response.get_or_init(|| ResponseSummary {
        status: response.status().as_u16(),
        code: response.extensions().get().copied(),
        duration: record.started_at.elapsed(),
    });
    response.map(|body| {
        Body::new(body.map_err(move |error| {
            record.gateway.metrics.truncated_responses.inc();
            record.truncation_cause.get_or_init(|| error.to_string());
            error
        }))
    })
}
