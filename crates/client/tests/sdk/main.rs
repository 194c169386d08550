//! The SDK against mock nodes that lie, stall and refuse, over real sockets and TLS.

mod abandoned_submissions;
mod append;
mod audit;
mod backpressure;
mod colluding_nodes;
mod cutoff;
mod envelopes;
mod epoch_file;
mod freshness;
mod key_conflicts;
mod keyed_model;
mod keyed_requests;
mod known_issues;
mod linked_headers;
mod mock;
mod new_keys;
mod outdated_epochs;
mod page_limits;
mod pinned_reads;
mod read;
mod runtime_shutdown;
mod single_node_receipts;
mod slow_transfers;
mod subscriptions;
mod thread_limit;
mod verdicts;
