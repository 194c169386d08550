//! What all requests share, and the handler of each route. `openapi.json` describes them.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::{get, post};
use axum::{Extension, Router};
use nuvale_client::Client;
use tokio::sync::Semaphore;

use crate::body::MEMORY_BUDGET_BYTES;
use crate::error::{ApiError, ErrorCode};
use crate::server::ConnectionState;
use crate::token::Token;
use crate::writers::Writers;
use crate::{appends, reads, verification};

/// An extractor whose handler turns a rejection into an [`ApiError`].
pub type Parsed<T> = Result<T, <T as FromRequestParts<()>>::Rejection>;

/// Persists the client's highest checkpoint, so that reads include it after a restart (P3).
pub trait SaveCheckpoint: Send + Sync {
    /// Runs before each response that depends on that checkpoint.
    fn save_checkpoint(&self) -> anyhow::Result<()>;
}

pub struct Gateway {
    pub(crate) client: Client,
    pub(crate) writers: Writers,
    pub(crate) checkpoint_saver: Box<dyn SaveCheckpoint>,
    pub(crate) memory_budget: Arc<Semaphore>,
    pub(crate) range_read_permits: Arc<Semaphore>,
    token: Token,
}

impl Gateway {
    pub fn new(
        client: Client,
        checkpoint_saver: Box<dyn SaveCheckpoint>,
        token: Token,
        timeout: Duration,
    ) -> Self {
        Self {
            writers: Writers::new(client.clone(), timeout),
            client,
            checkpoint_saver,
            memory_budget: Arc::new(Semaphore::new(MEMORY_BUDGET_BYTES)),
            range_read_permits: Arc::new(Semaphore::new(reads::MAX_RANGE_READS)),
            token,
        }
    }
}

pub fn build_router(gateway: Arc<Gateway>) -> Router {
    let description = ([(CONTENT_TYPE, "application/json")], include_str!("openapi.json"));
    let refuse_route = |code: ErrorCode| {
        move || async move { code.with_message("GET /v1/openapi.json lists the routes") }
    };
    Router::new()
        .route("/v1/streams", get(reads::list_streams))
        .route("/v1/streams/{stream_id}", get(reads::get_stream))
        .route(
            "/v1/streams/{stream_id}/entries",
            get(reads::list_receipts).put(appends::put_entries),
        )
        .route(
            "/v1/streams/{stream_id}/entries/{sequence}",
            get(reads::get_receipt).put(appends::put_entry),
        )
        .route("/v1/entries", get(reads::read_entries))
        .route("/v1/epochs", get(reads::get_epochs))
        .route("/v1/verify", post(verification::verify_documents))
        .route("/v1/openapi.json", get(description))
        .fallback(refuse_route(ErrorCode::NotFound))
        .method_not_allowed_fallback(refuse_route(ErrorCode::MethodNotAllowed))
        .layer(from_fn_with_state(gateway.clone(), require_token))
        .with_state(gateway)
}

async fn require_token(
    State(gateway): State<Arc<Gateway>>,
    Extension(connection): Extension<Arc<ConnectionState>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let header = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    if !header.is_some_and(|header| gateway.token.matches_header(header)) {
        return Err(ErrorCode::InvalidToken
            .with_message("expected `Authorization: Bearer` with the content of the token file"));
    }
    connection.record_authentication();
    Ok(next.run(request).await)
}
