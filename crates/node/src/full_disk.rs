//! R5: repeats a step of a start or a join for as long as it lacks disk space.

use std::time::Duration;

use nuvale_storage::StorageError;

use crate::health::SharedHealth;

/// An attempt may replay the end of the log.
pub const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns whether `result` is a failure for lack of space, and shows that in `health`.
pub fn report_full_disk<T>(health: &SharedHealth, result: &anyhow::Result<T>) -> bool {
    let error = result.as_ref().err().and_then(|error| error.downcast_ref::<StorageError>());
    let error = error.filter(|error| error.is_out_of_space());
    let was_waiting = health.set_waiting_for_space(error.is_some());
    if let Some(error) = error.filter(|_| !was_waiting) {
        tracing::error!(%error, "the disk is full: the node waits for space");
    }
    error.is_some()
}

/// `run_step` must be idempotent.
pub async fn retry_while_disk_is_full<T>(
    health: &SharedHealth,
    mut run_step: impl FnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    loop {
        match run_step() {
            result if report_full_disk(health, &result) => {}
            result => return result,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
