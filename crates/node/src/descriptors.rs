//! Divides the process's limit on open files, so that no connection takes one that the log needs.

use anyhow::ensure;
use nuvale_api::sockets::raise_descriptor_limit;
use nuvale_flow::limits::MAX_CONCURRENT_HANDSHAKES;
use nuvale_types::Committee;
use nuvale_types::limits::MAX_NODES;

use crate::settings::NodeSettings;

pub const MAX_MONITOR_CONNECTIONS: usize = 16;
const STORAGE_DESCRIPTORS: usize = 48;
/// Listeners, runtimes, the enclave's connections and name lookups.
const PROCESS_DESCRIPTORS: usize = 60;
/// Each of `worker_threads` stands for three event loops with up to three descriptors.
const DESCRIPTORS_PER_WORKER: usize = 10;
/// Three connections, their replacements, and two reads of the disk.
const DESCRIPTORS_PER_NODE: usize = 8;
/// What is left for handshakes and clients at the lowest limit that a node accepts.
const MIN_UNRESERVED_DESCRIPTORS: usize = 32;

/// The most sockets of each kind that may be open at a time.
#[derive(Clone, Copy, Debug)]
pub struct SocketLimits {
    pub peer_handshakes: usize,
    pub client_handshakes: usize,
    pub client_connections: usize,
}

impl SocketLimits {
    /// Raises the soft limit to the hard one first.
    pub fn from_process_limit(
        committee: &Committee,
        settings: &NodeSettings,
    ) -> anyhow::Result<Self> {
        let node_count = committee.configuration().iter_all_nodes().count();
        Self::divide_limit(raise_descriptor_limit(), node_count, settings.get_worker_thread_count())
    }

    fn divide_limit(limit: usize, node_count: usize, worker_count: usize) -> anyhow::Result<Self> {
        let count_reserved = |node_count| {
            let fixed = MAX_MONITOR_CONNECTIONS + STORAGE_DESCRIPTORS + PROCESS_DESCRIPTORS;
            fixed + DESCRIPTORS_PER_WORKER * worker_count + DESCRIPTORS_PER_NODE * node_count
        };
        let min_limit = count_reserved(node_count) + MIN_UNRESERVED_DESCRIPTORS;
        ensure!(
            limit >= min_limit,
            "the limit on open files is {limit}, expected at least {min_limit} for {node_count} \
             nodes and one more for each client connection: raise `ulimit -n` or LimitNOFILE"
        );
        // Up to a quarter of the surplus is kept for nodes that join later.
        let added_node_count = (limit - min_limit) / 4 / DESCRIPTORS_PER_NODE;
        let unreserved = limit - count_reserved(MAX_NODES.min(node_count + added_node_count));
        let peer_handshakes = MAX_NODES.min(unreserved / 8);
        let client_handshakes = MAX_CONCURRENT_HANDSHAKES.min(unreserved / 4);
        let client_connections = unreserved - peer_handshakes - client_handshakes;
        Ok(Self { peer_handshakes, client_handshakes, client_connections })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_accepted_limit_has_room_for_each_kind_of_socket() {
        for (limit, node_count) in (0..10_000).flat_map(|limit| [(limit, 4), (limit, MAX_NODES)]) {
            let Ok(limits) = SocketLimits::divide_limit(limit, node_count, 4) else {
                assert!(limit < 196 + DESCRIPTORS_PER_NODE * node_count);
                continue;
            };
            let counts =
                [limits.peer_handshakes, limits.client_handshakes, limits.client_connections];
            assert!(counts.iter().all(|count| *count >= 4), "{limits:?}");
            assert!(
                counts.iter().sum::<usize>() + 164 + DESCRIPTORS_PER_NODE * node_count <= limit
            );
        }
    }
}
