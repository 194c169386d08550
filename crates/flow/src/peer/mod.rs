//! Which links carry each message and batch between nodes, and when a link writes.

mod backlog;
mod channel;
mod input_queue;
mod intervals;
mod outbox;
mod relay;
mod roles;
mod routes;

pub use backlog::{Backlog, BacklogMeter};
pub use channel::Channel;
pub use input_queue::{ConnectionId, InputQueue};
pub use intervals::{SendInterval, get_ping_interval, is_large_cluster};
pub use outbox::{Outbox, OutboxFull};
pub use roles::Roles;
pub use routes::{Route, Routes};
