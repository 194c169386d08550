//! Keys, the genesis, configuration changes and disaster recovery.

mod clients;
mod counters;
pub mod damaged_history;
pub mod disaster;
mod dropped_entries;
mod epoch_file;
pub mod equivocation;
mod false_reports;
pub mod identities;
mod join;
mod key_window;
mod last_copy;
pub mod lost_history;
pub mod lost_state;
mod nodes;
mod operators;
mod outdated_logs;
mod plans;
mod proposals;
mod replacement;
mod restored_blocks;
pub mod retirement;
mod service_files;
mod standby;
mod submission;
mod unproved_tail;
mod verdicts;
