//! The one definition of health behind `/readyz`, `nuvale status`, the metrics and the status page.
//!
//! A new cause needs a [`CauseKind`], a field of `Measurements`, and a line in `find_own_cause`. It then
//! reaches all of those, the peers, the log and the alert `NuvaleNodeNotReady`.

mod assessment;
mod cause;
mod history;
mod probe;
mod report;
mod sampler;
mod shared;
mod summary;
#[cfg(test)]
mod tests;

pub use self::assessment::{AppendState, ClusterHealth, Health};
pub use self::cause::CauseKind;
pub use self::probe::{DiskCheck, DiskSpace, Probe};
pub use self::sampler::{HealthSources, run_sampler};
pub use self::shared::{SharedHealth, StartStep, VERSION};
