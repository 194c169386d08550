//! The read-only HTTP endpoints for operators. None of them reads a payload.

mod archive_gauges;
mod gauges;
mod resources;
mod snapshot;
mod storage_gauges;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use prometheus_client::encoding::text::{encode, encode_registry};
use tokio::net::TcpListener;

use self::resources::Resources;
use self::snapshot::Snapshot;
pub use self::snapshot::SnapshotSources;
use crate::listener::serve_http;

/// Far above the heartbeat interval, at which an idle consensus thread still steps.
const MAX_STEP_AGE: Duration = Duration::from_secs(10);
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PAGE_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

pub struct Monitor {
    pub sources: SnapshotSources,
    pub data_directory: PathBuf,
    pub segment_bytes: u32,
}

pub async fn serve_monitor(monitor: Monitor, listener: TcpListener) {
    let router = Router::new()
        .route("/", serve_asset("text/html; charset=utf-8", include_str!("page.html")))
        .route("/page.css", serve_asset("text/css; charset=utf-8", include_str!("page.css")))
        .route("/page.js", serve_asset("text/javascript; charset=utf-8", include_str!("page.js")))
        .route("/status", get(get_status))
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(check_health))
        .route("/readyz", get(check_readiness));
    serve_http(listener, router.with_state(Arc::new(monitor))).await
}

fn serve_asset(content_type: &'static str, content: &'static str) -> MethodRouter<Arc<Monitor>> {
    let headers = [
        (CONTENT_TYPE, content_type),
        (CONTENT_SECURITY_POLICY, PAGE_POLICY),
        (CACHE_CONTROL, "no-cache"),
    ];
    get((headers, content))
}

async fn get_status(State(monitor): State<Arc<Monitor>>) -> Json<Snapshot> {
    Json(Snapshot::capture(&monitor.sources))
}

async fn get_metrics(State(monitor): State<Arc<Monitor>>) -> Result<impl IntoResponse, StatusCode> {
    // A failing disk can block `statvfs`, and the network threads must not wait for it.
    let text = tokio::task::spawn_blocking(move || {
        let Monitor { sources, data_directory, segment_bytes } = &*monitor;
        let resources = Resources::measure(&sources.ledger, *segment_bytes, data_directory);
        let gauges = gauges::build_registry(&Snapshot::capture(sources), &resources);
        let mut text = String::new();
        encode_registry(&mut text, &gauges)
            .and_then(|()| encode(&mut text, &sources.metrics.registry))
            .expect("writing to a String cannot fail");
        text
    });
    let text = text.await.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, OPENMETRICS_TYPE)], text))
}

/// Fails only if a restart may help, so it does not depend on the other nodes.
async fn check_health(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    let sources = &monitor.sources;
    let step_age =
        sources.clock.read_uptime().saturating_sub(sources.metrics.get_last_step_uptime());
    let problem = (step_age > MAX_STEP_AGE)
        .then(|| format!("the consensus thread has been blocked for {step_age:.0?}"));
    build_probe_response(problem)
}

async fn check_readiness(State(monitor): State<Arc<Monitor>>) -> (StatusCode, String) {
    build_probe_response(Snapshot::capture(&monitor.sources).not_ready_reason)
}

fn build_probe_response(problem: Option<String>) -> (StatusCode, String) {
    match problem {
        Some(problem) => (StatusCode::SERVICE_UNAVAILABLE, problem + "\n"),
        None => (StatusCode::OK, "ok\n".to_owned()),
    }
}
