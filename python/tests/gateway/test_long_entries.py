"""Requests that must not download long entries, for which a slow link has no capacity."""

import threading

import pytest
from firewall_support import Firewall, move_client_port

from gateway_support import Gateway
from support import PORTS_PER_NODE

ENTRY_BYTES = 60_000


@pytest.fixture
def count_bytes(stopped_cluster):
    """Starts the nodes. The result returns the bytes that their client ports have carried."""
    cluster, proxies = stopped_cluster, []
    for node_id in cluster.node_ids:
        port = move_client_port(cluster, node_id)
        proxy = Firewall(cluster.base_port + PORTS_PER_NODE * node_id + 1, port)
        proxies.append(cluster.enter_context(proxy))
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        cluster.callback(proxy.shutdown)
    cluster.start_all_nodes()
    return lambda: sum(sum(proxy.chunk_lengths) for proxy in proxies)


def test_short_entries_that_conflict_do_not_download_as_many_long_ones(
    stopped_cluster, count_bytes
):
    stopped_cluster.create_client(pinned_node=0).open_stream(0).append_many(
        [bytes(ENTRY_BYTES)] * 40
    )
    gateway = Gateway(stopped_cluster, timeout_s=10).start_process()
    initial_bytes = count_bytes()
    response = gateway.put_entries(0, 0, b"short\n" * 40)
    assert response.parse_error() == (409, "sequence_conflict", "rejected")
    # 1 Mbit/s carries this in 7.2 s.
    assert count_bytes() - initial_bytes < 15 * ENTRY_BYTES


def test_a_quorum_states_the_head_without_a_long_last_entry(stopped_cluster, count_bytes):
    stopped_cluster.create_client(pinned_node=0).open_stream(0).append(bytes(ENTRY_BYTES))
    for node_id in stopped_cluster.node_ids:
        stopped_cluster.wait_for_metric(node_id, ("nuvale_committed_size",), 1)
    client, initial_bytes = stopped_cluster.create_client(), count_bytes()
    writer = client.open_stream(0)
    assert count_bytes() - initial_bytes < 3 * ENTRY_BYTES
    assert client.get_checkpoint().size == 1
    assert writer.append(b"next").sequence == 1
