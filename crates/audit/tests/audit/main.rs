//! Audits of data directories that the tests write, damage and fork.

mod archives;
mod attachments;
mod cutoffs;
mod forks;
mod harness;
mod keyed_blocks;
mod losses;
mod resume;
mod tampering;
mod valid;
