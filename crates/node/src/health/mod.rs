//! Measures a node, and publishes the health that `nuvale_health` derives from that.

mod probe;
mod sampler;
mod shared;

pub use self::probe::{CallTimer, DiskCheck, DiskSpace, Probe};
pub use self::sampler::{HealthSources, run_sampler};
pub use self::shared::{SharedHealth, StartStep};
