//! Flow control as state machines without I/O, a clock, threads or ambient randomness.
//!
//! `handle_*` functions take inputs, `poll_*` functions return outputs, and time is a parameter.

mod average;
mod backoff;

pub use average::MovingAverage;
pub use backoff::Backoff;

/// The time since an origin that the driver chooses. It never decreases.
pub type Timestamp = std::time::Duration;
