//! What a client remembers about the nodes that confirm its answers.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use nuvale_types::NodeId;
use tokio::sync::watch;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct ConfirmationState {
    /// The nodes that confirmed the last answer, and are asked first.
    pub responsive_nodes: Vec<NodeId>,
    pub last_lag_check_time: Option<Instant>,
    /// Whether too few nodes confirmed the last page of receipts. Block times need as many.
    pub is_unavailable: bool,
    pub reachability_probe: Option<ReachabilityProbe>,
}

impl ConfirmationState {
    pub fn has_too_few_nodes(&self) -> bool {
        let is_running = |probe: &ReachabilityProbe| probe.end.has_changed().is_ok();
        self.is_unavailable || self.reachability_probe.as_ref().is_some_and(is_running)
    }
}

/// Waits for silent nodes in the background, so that each page of receipts need not.
#[derive(Clone)]
pub(crate) struct ReachabilityProbe {
    pub started_at: Instant,
    pub is_in_use: Arc<AtomicBool>,
    /// Closed when the probe ends.
    pub end: watch::Receiver<()>,
}
