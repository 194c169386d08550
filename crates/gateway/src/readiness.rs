//! Tells a load balancer whether this gateway gets verified responses from the ledger.

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State;
use axum::http::StatusCode;
use nuvale_types::Position;
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::routes::Gateway;

/// The route needs no token, so its callers share one probe for this long.
const MAX_RESULT_AGE: Duration = Duration::from_secs(1);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// It has the tag of no signed message of the ledger.
const PROBE_MESSAGE: &str = "nuvale/1/readiness-probe\0";

#[derive(Default)]
pub struct Readiness {
    newest_probe: Mutex<Option<Arc<SetOnce<ProbeResult>>>>,
}

struct ProbeResult {
    is_ready: bool,
    finished_at: Instant,
}

pub async fn check_readiness(State(gateway): State<Arc<Gateway>>) -> (StatusCode, &'static str) {
    let probe = {
        let mut newest_probe = gateway.readiness.newest_probe.lock();
        let is_stale = |result: &ProbeResult| result.finished_at.elapsed() > MAX_RESULT_AGE;
        newest_probe.take_if(|probe| probe.get().is_some_and(is_stale));
        newest_probe.get_or_insert_with(|| start_probe(gateway.clone())).clone()
    };
    match tokio::time::timeout(RESPONSE_TIMEOUT, probe.wait()).await {
        Ok(ProbeResult { is_ready: true, .. }) => (StatusCode::OK, "ready\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not ready: see the gateway's log\n"),
    }
}

/// The probe outlives the request, because the SDK reports the cause only at its own timeout.
fn start_probe(gateway: Arc<Gateway>) -> Arc<SetOnce<ProbeResult>> {
    let probe = Arc::new(SetOnce::new());
    let shared = probe.clone();
    tokio::spawn(async move {
        let page = gateway.client.read(Position(0), 0, 0).await.map_err(anyhow::Error::from);
        let result = page.and_then(|_| gateway.checkpoint_saver.save_checkpoint());
        let result = result.and_then(|()| gateway.checkpoint_saver.check_durability());
        let result =
            result.and_then(|()| gateway.certificate.iter().try_for_each(|it| it.check_validity()));
        // Open connections read without the signer, so only a signature shows that appends work.
        let signature = gateway.client.signer().sign_message(PROBE_MESSAGE.into()).await;
        let result = result.and_then(|()| Ok(signature.map(drop)?));
        let result = result.inspect_err(|error| tracing::warn!("not ready: {error:#}"));
        shared.set(ProbeResult { is_ready: result.is_ok(), finished_at: Instant::now() }).ok();
    });
    probe
}
