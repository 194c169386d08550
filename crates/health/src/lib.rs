//! The one definition of health behind `/readyz`, `nuvale status`, the metrics and the status page. It
//! has no I/O, so the node and the simulator run the same rules.
//!
//! A new cause needs a [`CauseKind`], a field of [`Measurements`], a line in its `list_causes`, and a row
//! in `docs/operate/runbooks.md`. If the node keeps voting despite it, it also needs an entry in
//! `IMPAIRMENTS`. It then reaches all of the above, the peers, the log and the alert
//! `NuvaleNodeNotReady`.

mod assessment;
mod cause;
mod measurements;
mod meters;
mod report;
mod summary;
#[cfg(test)]
mod tests;

pub use self::assessment::{AppendState, ClusterHealth, ClusterView, Health};
pub use self::cause::{Cause, CauseKind};
pub use self::measurements::Measurements;
pub use self::meters::{GrowthMeter, LagMeter, Observation, PROGRESS_TIMEOUT, VoteTally};
pub use self::report::{HealthReport, VERSION};
pub use self::summary::{
    Severity, add_avoidable_losses, add_broken_links, amend_summary, format_unconfirmed_summary,
    is_no_action_summary,
};
