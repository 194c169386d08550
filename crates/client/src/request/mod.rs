//! Gets one answer: sends an attempt to a node, and retries it on others.

mod key_refusals;
mod retry;
mod transport;
