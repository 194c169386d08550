//! The gateway's Prometheus metrics.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::routes::Gateway;

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

pub struct Metrics {
    requests: Family<Labels<3>, Counter>,
    durations: Family<Labels<2>, Histogram>,
    pub acknowledged_entries: Counter,
    pub truncated_responses: Counter,
}

impl Metrics {
    pub fn new() -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.001, 2.0, 16));
        Self {
            requests: Family::default(),
            durations: Family::new_with_constructor(create_histogram),
            acknowledged_entries: Counter::default(),
            truncated_responses: Counter::default(),
        }
    }

    /// `method` and `route` must come from a fixed set.
    pub fn record_request(&self, method: &str, route: &str, status: u16, duration: Duration) {
        let labels = [("method", method.to_owned()), ("route", route.to_owned())];
        self.durations.get_or_create(&labels).observe(duration.as_secs_f64());
        let [method, route] = labels;
        self.requests.get_or_create(&[method, route, ("status", status.to_string())]).inc();
    }
}

pub async fn get_metrics(State(gateway): State<Arc<Gateway>>) -> impl IntoResponse {
    let Gateway { metrics, writers, client, memory_budget, .. } = &*gateway;
    let mut registry = Registry::with_prefix("nuvale_gateway");
    registry.register("requests", "Requests that have ended", metrics.requests.clone());
    registry.register(
        "request_duration_seconds",
        "From the headers of a request to those of its response",
        metrics.durations.clone(),
    );
    for (name, help, counter) in [
        ("acknowledged_entries", "Entries of successful appends", &metrics.acknowledged_entries),
        ("truncated_responses", "Failures after status 200", &metrics.truncated_responses),
        ("predecessor_waits", "Pauses for an uncommitted predecessor", &writers.predecessor_waits),
    ] {
        registry.register(name, help, counter.clone());
    }
    registry.register(
        "verification_errors",
        "Responses of nodes that failed verification",
        ConstCounter::new(client.cluster().verification_error_count()),
    );
    registry.register(
        "reserved_bytes",
        "The memory that request bodies in progress have reserved",
        ConstGauge::new(memory_budget.get_reserved_count() as i64),
    );
    if let Some(certificate) = &gateway.certificate {
        registry.register(
            "certificate_expiry_timestamp_seconds",
            "When the served TLS certificate expires",
            ConstGauge::new(certificate.get_expiry_s()),
        );
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("writing to a String cannot fail");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}
