//! Which links carry each message and batch between nodes, and when a link writes.

mod channel;
mod input_queue;
mod outbox;
mod relay;
mod routes;

pub use channel::{Channel, count_control_threads};
pub use input_queue::{ConnectionId, InputQueue};
pub use outbox::{Outbox, OutboxFull, Urgency};
pub use routes::{Hop, Route, Routes};
