//! The rules on the times of new blocks (B1 to B6, T1), and the only ones that read a wall clock. A clock chooses the time of a proposal, withholds a
//! signature or requests a record. It never decides what a node logs or commits, so a wrong clock can
//! cost time but cannot change a complete time range. That rests on T2, which `nuvale_execution` checks.

mod anchor_watch;
mod clock;
mod clock_range;
mod closing;
mod header_times;

pub(crate) use self::anchor_watch::AnchorWatch;
pub(crate) use self::clock::ClusterClock;
pub use self::clock::{ClockAnnouncement, ClockOffsets, MAX_CLOCK_OFFSET_MS};
pub(crate) use self::clock_range::ClockRange;
pub(crate) use self::closing::CloseCollector;
pub(crate) use self::header_times::{
    AnchorTime, choose_header_time, is_near_clock, judge_header_time,
};
