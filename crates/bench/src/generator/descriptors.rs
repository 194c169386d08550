//! Fits a workload's sockets into the process's limit on open files.

use crate::BenchError;
use crate::workload::Workload;

/// Descriptors besides the clients' sockets: runtimes, timers and files.
const SPARE_DESCRIPTOR_COUNT: usize = 256;
/// Random reads leave one descriptor for this many clients, for probes of other nodes.
const CLIENTS_PER_PROBE: usize = 2;

/// The fraction of the clients that can send random reads within `limit` descriptors.
///
/// A client has a connection for appends, one for reads and one for duplicates. A random read finds
/// other members' leaves, which `max_faulty` more nodes confirm.
pub fn compute_reader_fraction(
    workload: &Workload,
    client_count: usize,
    max_faulty: usize,
    limit: usize,
) -> Result<f64, BenchError> {
    let count_clients = |rate: f64| client_count.min((rate * workload.get_duration_s()) as usize);
    let hostile_count: usize =
        workload.hostile_members.iter().map(|it| it.connection_count as usize).sum();
    let duplicate_rate = workload.retries.duplicate_fraction * workload.get_peak_rate();
    // A lookup of keys, or a page of an inbox, asks `max_faulty + 1` nodes. A second writer repeats keys.
    // A follower has as many connections again for its subscription.
    let keyed_count = usize::from(workload.envelopes.idempotency_key)
        * (client_count + count_clients(duplicate_rate));
    let confirmation_count =
        (keyed_count + 2 * workload.reads.inbox_follower_count as usize) * (max_faulty + 1);
    let required_count = 2 * client_count
        + confirmation_count
        + count_clients(duplicate_rate)
        + hostile_count
        + SPARE_DESCRIPTOR_COUNT;
    let Some(free_count) = limit.checked_sub(required_count) else {
        return Err(BenchError::Usage(format!(
            "the workload needs {required_count} file descriptors, and RLIMIT_NOFILE is {limit}: \
             raise the hard limit, or use more instances"
        )));
    };
    let reader_count =
        free_count.saturating_sub(client_count / CLIENTS_PER_PROBE) / max_faulty.max(1);
    Ok(match reader_count < count_clients(workload.reads.random_read_rate) {
        true => reader_count as f64 / client_count as f64,
        false => 1.0,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn random_reads_use_only_the_descriptors_that_appends_leave() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/many-readers.toml");
        let mut workload = Workload::load(path.as_ref(), 1.0).unwrap();
        assert_eq!(compute_reader_fraction(&workload, 4000, 2, 18_256).unwrap(), 1.0);
        workload.retries.duplicate_fraction = 0.5;
        assert_eq!(compute_reader_fraction(&workload, 4000, 2, 18_256).unwrap(), 0.5);
        let error = compute_reader_fraction(&workload, 4000, 2, 12_255).unwrap_err();
        assert!(error.to_string().contains("needs 12256 file descriptors"), "{error}");
    }
}
