//! Runs a node whose start has deferred the replay of a part of its log, for an unreachable archive.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use nuvale_consensus::{Input, Output, StateMachine, Status, Timestamp};
use nuvale_storage::{DeferredReplay, HistoryWriter};
use nuvale_types::NodeId;

use crate::events::EventSender;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);
const IDLE_STEP_INTERVAL: Duration = Duration::from_millis(100);

/// Restarts the node once all `replays` have ended. Until then `_writers` keep the scrubbers and archivers
/// of the other parts running. No history is fetched, because a placeholder must store none.
pub fn run_deferred_replays(
    replays: &[DeferredReplay],
    _writers: &[HistoryWriter],
    needs_restart: &Arc<AtomicBool>,
    events: &EventSender,
) {
    nuvale_storage::lower_thread_priority();
    for replay in replays {
        while let Err(error) = replay.build_index() {
            tracing::error!(%error, "cannot rebuild the index: retrying in {RETRY_INTERVAL:?}");
            thread::sleep(RETRY_INTERVAL);
        }
    }
    tracing::info!("restarting with the rebuilt index");
    needs_restart.store(true, Ordering::SeqCst);
    events.send_input(Input::Shutdown);
}

/// Replaces the replica while the last part of the log is a placeholder. It has no output, so the node
/// logs and signs nothing until it has joined.
pub struct IdleReplica {
    pub status: Status,
    pub advanced_at: Timestamp,
}

impl StateMachine for IdleReplica {
    fn handle_input(&mut self, _now: Timestamp, _input: Input) {}

    fn advance(&mut self, now: Timestamp) {
        self.advanced_at = now;
    }

    fn poll_output(&mut self) -> Option<Output> {
        None
    }

    fn get_deadline(&self) -> Timestamp {
        self.advanced_at + IDLE_STEP_INTERVAL
    }

    fn get_status(&self) -> Status {
        self.status.clone()
    }

    fn is_peer_paused(&self, _peer: NodeId) -> bool {
        false
    }

    fn has_stored_statements(&self, _received_by: Timestamp) -> bool {
        true
    }
}
