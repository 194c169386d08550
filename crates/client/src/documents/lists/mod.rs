//! Detects a list of documents that lacks lines at its start, in its middle or at its end.
//!
//! Such a list consists of valid documents. So its writer adds markers of white space, which JSON parsers
//! ignore. An *index* is the sequence number of a receipt, or the position of a leaf.

mod checker;
mod markers;
#[cfg(test)]
mod tests;
mod writer;

pub(super) use self::checker::ListChecker;
pub use self::markers::STATEMENT_MARKER;
pub use self::writer::{ListPart, ListWriter};
