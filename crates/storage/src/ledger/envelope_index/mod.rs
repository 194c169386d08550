//! The index of recipients and references: a log-structured merge tree of [`posting`]s.
//!
//! It is derived from the log. A crash, damage, a join or an upgrade only leaves positions uncovered. Searches
//! of those are refused until [`maintenance`] has read them again.

mod legacy_keys;
mod maintenance;
mod memtable;
mod merge;
mod page;
mod posting;
mod run;
mod run_writer;
mod search;
mod state;
#[cfg(test)]
mod tests;

pub(super) use self::maintenance::Maintenance as EnvelopeMaintenance;
pub use self::search::EntrySelector;
pub(super) use self::state::EnvelopeIndex;
