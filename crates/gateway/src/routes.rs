//! What all requests share, and the handler of each route. `openapi.json` describes them.

use std::sync::Arc;
use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{FromRequestParts, Request, State};
use axum::http::HeaderValue;
use axum::http::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_request};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use nuvale_client::{Client, KeyedWriter};
use tokio::sync::OnceCell;

use crate::body::MEMORY_BUDGET_BYTES;
use crate::budget::{Budget, Reservation};
use crate::certificate::ServedCertificate;
use crate::connection::ConnectionState;
use crate::envelope_query::require_utf8_query;
use crate::error::{ApiError, ErrorCode};
use crate::metrics::{Metrics, get_metrics};
use crate::readiness::{Readiness, check_readiness};
use crate::request_log::record_request;
use crate::responses::require_chunked_coding;
use crate::token::Token;
use crate::writers::Writers;
use crate::{appends, keyed_appends, reads, selections, verification};

/// An extractor whose handler turns a rejection into an [`ApiError`].
pub type Parsed<T> = Result<T, <T as FromRequestParts<()>>::Rejection>;

/// Persists the client's highest checkpoint, so that reads include it after a restart (P3).
pub trait SaveCheckpoint: Send + Sync {
    /// Runs before each response that depends on that checkpoint.
    fn save_checkpoint(&self) -> anyhow::Result<()>;

    /// Fails while saved checkpoints do not reach the disk.
    fn check_durability(&self) -> anyhow::Result<()>;
}

pub struct Gateway {
    pub(crate) client: Client,
    pub(crate) writers: Writers,
    /// Opened by the first append with an idempotency key.
    pub(crate) keyed_writer: OnceCell<KeyedWriter>,
    pub(crate) checkpoint_saver: Box<dyn SaveCheckpoint>,
    pub(crate) memory_budget: Arc<Budget>,
    pub(crate) range_read_permits: Arc<Budget>,
    pub(crate) metrics: Metrics,
    pub(crate) readiness: Readiness,
    pub(crate) certificate: Option<Arc<ServedCertificate>>,
    token: Token,
    /// Admits only `/metrics`.
    metrics_token: Option<Token>,
}

impl Gateway {
    pub fn new(
        client: Client,
        checkpoint_saver: Box<dyn SaveCheckpoint>,
        token: Token,
        metrics_token: Option<Token>,
        timeout: Duration,
        certificate: Option<Arc<ServedCertificate>>,
    ) -> Self {
        Self {
            certificate,
            writers: Writers::new(client.clone(), timeout),
            keyed_writer: OnceCell::new(),
            client,
            checkpoint_saver,
            memory_budget: Budget::new(MEMORY_BUDGET_BYTES, "bytes"),
            range_read_permits: Budget::new(reads::MAX_RANGE_READS, "range reads"),
            metrics: Metrics::new(),
            readiness: Readiness::default(),
            token,
            metrics_token,
        }
    }

    /// An empty reservation of the memory budget, for the body of `request`.
    pub(crate) fn create_reservation(&self, request: &Request) -> Reservation {
        let connection = request.extensions().get::<Arc<ConnectionState>>();
        Reservation::new(&self.memory_budget, connection.expect("the server adds it").clone())
    }
}

pub fn build_router(gateway: Arc<Gateway>) -> Router {
    let description = ([(CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    let refuse_route = |code: ErrorCode| {
        move || async move { code.with_message("GET /v1/openapi.json lists the routes") }
    };
    let streamed_routes = Router::new()
        .route(
            "/v1/streams/{stream_id}/entries",
            get(reads::list_receipts).put(appends::put_entries),
        )
        .route("/v1/entries", get(reads::read_entries))
        .route("/v1/export", get(crate::export::export_entries))
        .route("/v1/records", post(keyed_appends::post_records))
        .route("/v1/inbox", get(selections::read_inbox))
        .route("/v1/find", get(selections::find_by_reference))
        .route("/v1/statement", get(selections::read_statement))
        .route_layer(map_request(require_chunked_coding));
    streamed_routes
        .route("/v1/entries", post(keyed_appends::post_entry))
        .route("/v1/streams", get(reads::list_streams))
        .route("/v1/streams/{stream_id}", get(reads::get_stream))
        .route(
            "/v1/streams/{stream_id}/entries/{sequence}",
            get(reads::get_receipt).put(appends::put_entry),
        )
        .route("/v1/cutoff", get(reads::get_cutoff))
        .route("/v1/epochs", get(reads::get_epochs))
        .route_layer(map_request(require_utf8_query))
        .route("/v1/verify", post(verification::verify_documents))
        .route("/v1/openapi.json", get(description))
        .route("/metrics", get(get_metrics))
        .fallback(refuse_route(ErrorCode::NotFound))
        .method_not_allowed_fallback(refuse_route(ErrorCode::MethodNotAllowed))
        .layer(from_fn_with_state(gateway.clone(), require_token))
        // A layer applies only to the routes above it, so these two need no token.
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(check_readiness))
        .layer(from_fn(close_after_refused_body))
        .layer(from_fn_with_state(gateway.clone(), record_request))
        .with_state(gateway)
}

/// Hyper closes a connection whose request body is unread. The header keeps a pool from reusing it.
async fn close_after_refused_body(request: Request, next: Next) -> Response {
    let has_body = !request.body().is_end_stream();
    let mut response = next.run(request).await;
    if has_body && !response.status().is_success() {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

async fn require_token(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let metrics_token =
        gateway.metrics_token.as_ref().filter(|_| request.uri().path() == "/metrics");
    if header.zip(metrics_token).is_some_and(|(header, token)| token.matches_header(header)) {
        // Its connection stays replaceable, so this token cannot lock applications out.
        return Ok(next.run(request).await);
    }
    if !header.is_some_and(|header| gateway.token.matches_header(header)) {
        return Err(ErrorCode::InvalidToken
            .with_message("expected `Authorization: Bearer` with the content of the token file"));
    }
    connection.record_authentication();
    Ok(next.run(request).await)
}
