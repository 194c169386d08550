//! The part of a start that can take hours, during which the node reports its progress.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use nuvale_storage::RetainedLock;
use tokio::time::sleep;

use crate::api::serve_start_status;
use crate::clock::Clock;
use crate::events::EventSender;
use crate::full_disk::{RETRY_INTERVAL, report_full_disk, retry_while_disk_is_full};
use crate::health::SharedHealth;
use crate::listener::bind_listener;
use crate::metrics::Metrics;
use crate::monitor::{Monitor, SnapshotSources};
use crate::resources::{NodeOptions, Resources};
use crate::statements::StatementWriter;
use crate::threads::spawn_thread;

/// During a shorter start the client port stays closed, which clients notice soonest.
const MIN_LONG_START: Duration = Duration::from_secs(1);
const PROGRESS_LOG_INTERVAL: Duration = Duration::from_secs(5);

pub fn start_monitor(
    options: &NodeOptions,
    clock: Clock,
    metrics: &Arc<Metrics>,
    health: &SharedHealth,
) -> anyhow::Result<Monitor> {
    let committee = options.known_epochs.current();
    let mut monitor = Monitor::new(SnapshotSources {
        node_id: options.node_id,
        ledger_id: committee.ledger_id(),
        is_test_ledger: committee.configuration().test_ledger,
        clock,
        health: health.clone(),
        metrics: metrics.clone(),
    })?;
    // The log may have an epoch with another address, so only the attempt after the replay must succeed.
    if let Err(error) = options
        .get_monitor_address(&options.known_epochs)
        .and_then(|address| monitor.listen_on(address))
    {
        tracing::debug!("cannot serve the monitoring port during the start: {error:#}");
    }
    Ok(monitor)
}

/// Runs [`Resources::open`]. Until that ends, it logs the progress and serves it on the client port.
pub async fn open_resources(
    mut options: NodeOptions,
    events: &EventSender,
    health: &SharedHealth,
) -> anyhow::Result<(NodeOptions, Resources)> {
    let reporting = futures::future::join(serve_progress(&options, health), log_progress(health));
    let (events, health) = (events.clone(), health.clone());
    // Without a free thread, `spawn_blocking` would wait forever.
    let opening = spawn_thread("open", move || {
        // `recovery export` and other node processes detect a running node by this lock.
        let mut retained_lock = RetainedLock::default();
        loop {
            let result = Resources::open(&mut options, &mut retained_lock, &events, &health);
            if !report_full_disk(&health, &result) {
                return result.map(|resources| (options, resources));
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
    });
    tokio::select! {
        opened = opening => opened,
        ((), never) = reporting => match never {},
    }
}

/// Serves the status on the client port for as long as this waits for disk space.
pub async fn load_statements(
    writer: &mut StatementWriter,
    options: &NodeOptions,
    health: &SharedHealth,
) -> anyhow::Result<()> {
    tokio::select! {
        biased;
        loaded = retry_while_disk_is_full(health, || writer.load_statement_store()) => loaded,
        ((), never) = futures::future::join(serve_progress(options, health), log_progress(health)) => match never {},
    }
}

fn serve_progress(
    options: &NodeOptions,
    health: &SharedHealth,
) -> impl Future<Output = ()> + use<> {
    let (committee, health) = (options.known_epochs.current().clone(), health.clone());
    let (node_id, host_key) = (options.node_id, options.host_key.clone());
    let address = options.get_client_address(&options.known_epochs);
    let serve = async move {
        sleep(MIN_LONG_START).await;
        serve_start_status(bind_listener(address?)?, node_id, host_key, committee, health).await
    };
    async {
        if let Err(error) = serve.await {
            tracing::debug!("cannot serve the client port during the start: {error:#}");
        }
    }
}

async fn log_progress(health: &SharedHealth) -> Infallible {
    loop {
        sleep(PROGRESS_LOG_INTERVAL).await;
        health.get_health().cause.iter().for_each(|cause| tracing::info!("{}", cause.message));
    }
}
