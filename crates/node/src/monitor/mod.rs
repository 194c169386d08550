//! The read-only HTTP endpoints for operators. They answer from the first moment of a start, on a
//! thread of their own, and read neither a payload nor the disk.

mod archive_gauges;
mod gauges;
mod resources;
mod snapshot;
mod storage_gauges;

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use prometheus_client::encoding::text::{encode, encode_registry};
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use self::snapshot::Snapshot;
pub use self::snapshot::SnapshotSources;
use crate::health::{HealthSources, run_sampler};
use crate::listener::{bind_listener, serve_http};
use crate::threads::DedicatedRuntime;

/// Far above the heartbeat interval, at which an idle consensus thread still steps.
const MAX_STEP_AGE: Duration = Duration::from_secs(10);
const OPENMETRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const PAGE_POLICY: &str = "default-src 'self'; img-src data:; frame-ancestors 'none'";

struct Endpoints {
    sources: SnapshotSources,
    /// Set at the end of the start.
    node: OnceLock<Arc<HealthSources>>,
}

pub struct Monitor {
    endpoints: Arc<Endpoints>,
    server: Option<(SocketAddr, AbortOnDropHandle<()>)>,
    runtime: DedicatedRuntime,
}

impl Monitor {
    pub fn new(sources: SnapshotSources) -> std::io::Result<Self> {
        let endpoints = Arc::new(Endpoints { sources, node: OnceLock::new() });
        Ok(Self { endpoints, server: None, runtime: DedicatedRuntime::start("monitor", 1)? })
    }

    /// Leaves any other address.
    pub fn listen_on(&mut self, address: SocketAddr) -> anyhow::Result<()> {
        if self.server.as_ref().is_none_or(|(current, _)| *current != address) {
            let _runtime = self.runtime.get_handle().enter();
            let router = build_router().with_state(self.endpoints.clone());
            let task = tokio::spawn(serve_http(bind_listener(address)?, router));
            self.server = Some((address, AbortOnDropHandle::new(task)));
        }
        Ok(())
    }

    /// Ends the start. The returned task samples the node's health, and ends only with a panic.
    pub fn attach_node(&self, node: HealthSources) -> JoinHandle<()> {
        let node = self.endpoints.node.get_or_init(|| Arc::new(node)).clone();
        self.runtime.get_handle().spawn(run_sampler(node, self.endpoints.sources.health.clone()))
    }
}

impl Endpoints {
    fn capture_snapshot(&self) -> Snapshot {
        Snapshot::capture(&self.sources, self.node.get().map(Arc::as_ref))
    }
}

fn build_router() -> Router<Arc<Endpoints>> {
    Router::new()
        .route("/", serve_asset("text/html; charset=utf-8", include_str!("page.html")))
        .route("/page.css", serve_asset("text/css; charset=utf-8", include_str!("page.css")))
        .route("/page.js", serve_asset("text/javascript; charset=utf-8", include_str!("page.js")))
        .route("/status", get(get_status))
        .route("/metrics", get(get_metrics))
        .route("/healthz", get(check_liveness))
        .route("/readyz", get(check_readiness))
}

fn serve_asset(content_type: &'static str, content: &'static str) -> MethodRouter<Arc<Endpoints>> {
    let headers = [
        (CONTENT_TYPE, content_type),
        (CONTENT_SECURITY_POLICY, PAGE_POLICY),
        (CACHE_CONTROL, "no-cache"),
    ];
    get((headers, content))
}

async fn get_status(State(endpoints): State<Arc<Endpoints>>) -> Json<Snapshot> {
    Json(endpoints.capture_snapshot())
}

async fn get_metrics(State(endpoints): State<Arc<Endpoints>>) -> impl IntoResponse {
    let mut text = String::new();
    encode_registry(&mut text, &gauges::build_registry(&endpoints.capture_snapshot()))
        .and_then(|()| encode(&mut text, &endpoints.sources.metrics.registry))
        .expect("writing to a String cannot fail");
    ([(CONTENT_TYPE, OPENMETRICS_TYPE)], text)
}

/// Fails only if a restart may help, so neither during a start nor because of other nodes.
async fn check_liveness(State(endpoints): State<Arc<Endpoints>>) -> (StatusCode, String) {
    let stepped_at = endpoints.node.get().and_then(|node| node.activity.get_step_time());
    let step_age = stepped_at.map(|time| endpoints.sources.clock.read_time().saturating_sub(time));
    let problem = (step_age.filter(|age| *age > MAX_STEP_AGE))
        .map(|age| format!("the consensus thread has been blocked for {age:.0?}"));
    build_probe_response(problem)
}

async fn check_readiness(State(endpoints): State<Arc<Endpoints>>) -> (StatusCode, String) {
    let health = endpoints.sources.health.get_health();
    build_probe_response(health.cause.as_ref().map(|cause| cause.message.clone()))
}

fn build_probe_response(problem: Option<String>) -> (StatusCode, String) {
    match problem {
        Some(problem) => (StatusCode::SERVICE_UNAVAILABLE, problem + "\n"),
        None => (StatusCode::OK, "ok\n".to_owned()),
    }
}
