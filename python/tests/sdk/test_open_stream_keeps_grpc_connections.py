"""A client keeps `max_faulty + 1` idle connections for reads, and those of its writer."""

from pathlib import Path

import pytest

from support import LocalCluster, wait_until

CLIENT_COUNT = 50
# With 7 nodes: 3 for reads, 1 for the writer, and 1 for its standby node.
MAX_DESCRIPTORS_PER_CLIENT = 5


def count_descriptors():
    return len(list(Path("/proc/self/fd").iterdir()))


@pytest.mark.parametrize("first_sequence", [0, None])
def test_idle_clients_close_surplus_connections(tmp_path, first_sequence):
    with LocalCluster(tmp_path / "ledger", node_count=7) as cluster:
        cluster.start_all_nodes()
        initial_count, writers = count_descriptors(), []
        for stream_id in range(CLIENT_COUNT):
            client = cluster.create_client()
            writers.append(client.open_stream(stream_id, first_sequence=first_sequence))
            writers[-1].append(b"entry")
        max_count = initial_count + MAX_DESCRIPTORS_PER_CLIENT * CLIENT_COUNT
        wait_until(lambda: count_descriptors() <= max_count, "surplus connections are closed")
