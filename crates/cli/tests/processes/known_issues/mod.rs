//! Tests of the known issues, each of which is expected to fail.

mod epoch_changes;
mod keys_after_recovery;
mod log_gaps;
mod operations;
mod storage;
