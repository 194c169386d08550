//! Runs the `nuvale` binary as its users do, against real node and enclave processes.
//!
//! All modules share one test binary, which is linked once and limits how many clusters run at once.

mod age;
mod append;
mod arbitrary_input;
mod archive;
mod audit;
mod audit_evidence;
mod backup;
mod bad_input;
mod bench;
mod compatibility;
mod crashes;
mod dev;
mod enclave;
mod epoch_end;
mod epoch_leases;
mod faults;
mod health;
mod identity;
mod init;
mod key_index;
mod keys;
mod known_issues;
mod log_gaps;
mod read;
mod reconfiguration;
mod rejoin;
mod relays;
mod storage;
mod support;
mod system_faults;
mod transfers;
mod upgrade;
mod verify;
mod wipe;
