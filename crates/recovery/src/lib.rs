//! Disaster recovery (C5, C6) without I/O or a clock. The command line and the simulator both call
//! [`build_report`] for each survivor, and then [`plan_recovery`].

mod export;
mod keys;
mod lost_boundaries;
mod lost_history;
mod plan;
mod rebuild;
mod refusal;
mod report;
mod revocations;
mod survivors;

pub use self::export::{Survivor, UnprovedLog, build_report};
pub use self::lost_boundaries::{
    BoundaryClaim, BoundaryError, SelectedBoundary, find_common_gaps, select_boundaries,
};
pub use self::lost_history::{declare_loss, format_ranges};
pub use self::plan::{NextStep, Plan, PlanOptions, Warning, plan_recovery};
pub use self::rebuild::{
    CarriedBlocks, Equivocation, RebuildError, RebuiltChain, get_min_survivor_count,
};
pub use self::refusal::{EditError, Refusal, UnprovedTail};
pub use self::report::{Named, ReportError, ReportKind, SurvivorReport};
pub use self::survivors::extend_epochs;
