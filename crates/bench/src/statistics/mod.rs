//! Counts and histograms that merge exactly, and the report that is derived from them.

mod fault_mark;
mod latencies;
mod measurements;
mod report;
mod table;
mod timeline;

pub use fault_mark::FaultMark;
pub use latencies::{Latencies, Percentiles};
pub use measurements::{HostileFigures, Measurements, Observed, Sample};
pub use report::{Report, merge_report_files};
