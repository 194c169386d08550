use std::fmt;
use std::time::Duration;

use nuvale_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::faults::FaultEvent;

/// A step of the fault schedule, as it ran.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultMark {
    /// From the start of the first phase.
    pub at_s: f64,
    pub action: String,
    pub node_ids: Vec<NodeId>,
}

impl FaultMark {
    pub fn new(time: Duration, event: &FaultEvent) -> Self {
        let (action, node_ids) = (event.action.to_string(), event.node_ids.clone());
        Self { at_s: time.as_millis() as f64 / 1000.0, action, node_ids }
    }
}

impl fmt::Display for FaultMark {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let node_ids: Vec<_> = self.node_ids.iter().map(|node_id| node_id.0).collect();
        let action = self.action.escape_debug();
        write!(formatter, "fault at {:.3} s: {action} on nodes {node_ids:?}", self.at_s)
    }
}
