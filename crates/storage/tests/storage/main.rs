//! Tests of data directories on real files.

mod crashes;
mod damage;
mod directory;
mod disk_faults;
mod harness;
mod reads;
