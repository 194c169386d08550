//! The newest health, from the first moment of a start.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nuvale_health::{CauseKind, Health};
use nuvale_storage::ReplayProgress;
use parking_lot::Mutex;

use super::probe::ProbeTrigger;

const ENCLAVE_CHECK_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Default)]
pub enum StartStep {
    #[default]
    ConnectEnclave,
    ReplayLog,
    MigrateLog,
    LoadState,
}

#[derive(Clone, Default)]
pub struct SharedHealth {
    /// The health is `None` until the first sample.
    state: Arc<Mutex<(StartStep, Option<Arc<Health>>)>>,
    enclave_trigger: Arc<Mutex<Option<ProbeTrigger>>>,
    /// Whether a start or a join waits for disk space.
    is_waiting_for_space: Arc<AtomicBool>,
    is_stopping: Arc<AtomicBool>,
    pub replay_progress: Arc<ReplayProgress>,
}

impl SharedHealth {
    pub fn get_health(&self) -> Arc<Health> {
        if self.is_waiting_for_space.load(Ordering::Relaxed) {
            let cause = CauseKind::DiskFull.with_message("writes wait for disk space");
            return Arc::new(Health { cause: Some(cause), cluster: None });
        }
        let (step, health) = self.state.lock().clone();
        // It is read second, so it covers every sample that was taken after the stop.
        if self.is_stopping.load(Ordering::SeqCst) {
            let cause = CauseKind::Starting.with_message("the node is stopping or restarting");
            return Arc::new(Health { cause: Some(cause), cluster: None });
        }
        health.unwrap_or_else(|| {
            let message = format!("the node is starting: {}", self.describe_step(step));
            Arc::new(Health {
                cause: Some(CauseKind::Starting.with_message(message)),
                cluster: None,
            })
        })
    }

    /// Returns whether the enclave answers a new request, and can write. The health shows a hang only after seconds.
    pub async fn check_enclave(&self) -> bool {
        let Some(trigger) = self.enclave_trigger.lock().clone() else { return false };
        trigger.run_call(ENCLAVE_CHECK_TIMEOUT).await
    }

    pub(super) fn set_enclave_trigger(&self, trigger: ProbeTrigger) {
        *self.enclave_trigger.lock() = Some(trigger);
    }

    fn describe_step(&self, step: StartStep) -> String {
        let progress = &self.replay_progress;
        match step {
            StartStep::ConnectEnclave => "it waits for its enclave".to_owned(),
            StartStep::ReplayLog if progress.get_total_bytes() == 0 => {
                "it opens its data directory".to_owned()
            }
            StartStep::ReplayLog => format!(
                "it has replayed {:.1}% of {:.1} MB of its log",
                100.0 * progress.get_ratio(),
                progress.get_total_bytes() as f64 / 1e6
            ),
            StartStep::MigrateLog => {
                "it writes the blocks of release 0.3.0 to its log, which needs disk space"
                    .to_owned()
            }
            StartStep::LoadState => "it loads its uncommitted blocks and statements".to_owned(),
        }
    }

    /// Returns the previous value.
    pub fn set_waiting_for_space(&self, is_waiting: bool) -> bool {
        self.is_waiting_for_space.swap(is_waiting, Ordering::Relaxed)
    }

    pub fn publish_start_step(&self, step: StartStep) {
        self.state.lock().0 = step;
    }

    /// From now on the node is not ready and reports nothing about the cluster, while it stops or installs a snapshot.
    pub fn freeze_health(&self) {
        self.is_stopping.store(true, Ordering::SeqCst);
    }

    /// Logs each change of the cause.
    pub(super) fn publish_health(&self, health: Health) {
        if self.is_stopping.load(Ordering::SeqCst) {
            return;
        }
        let get_kind = |health: &Health| health.cause.as_ref().map(|cause| cause.kind);
        match &health.cause {
            _ if get_kind(&health) == get_kind(&self.get_health()) => {}
            Some(cause) => {
                tracing::warn!(cause = <&str>::from(cause.kind), "not ready: {}", cause.message)
            }
            None => tracing::info!("ready"),
        }
        self.state.lock().1 = Some(Arc::new(health));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopping_node_is_not_ready_and_publishes_no_later_sample() {
        let health = SharedHealth::default();
        health.publish_health(Health { cause: None, cluster: None });
        assert_eq!(health.get_health().cause, None);
        health.freeze_health();
        let get_kind = || health.get_health().cause.as_ref().map(|cause| cause.kind);
        assert_eq!(get_kind(), Some(CauseKind::Starting));
        let cause = Some(CauseKind::Disconnected.with_message("1 voting node is connected"));
        health.publish_health(Health { cause, cluster: None });
        assert_eq!(get_kind(), Some(CauseKind::Starting));
    }
}
