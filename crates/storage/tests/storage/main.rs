//! Tests of data directories on real files.

mod archive;
mod bulk_reads;
mod compression;
mod continuations;
mod crashes;
mod damage;
mod derived_snapshots;
mod directory;
mod disk_faults;
mod envelopes;
mod epoch_end;
mod failed_writes;
mod faulty_store;
mod full_disk;
mod harness;
mod join;
mod known_damage;
mod log_gaps;
mod lost_files;
mod lost_ranges;
mod many_streams;
mod reads;
mod receipt_certificates;
mod slow_disk;
mod times;
mod vote_chain;
