"""A simulated firewall silences a pinned gateway's gRPC connection, and passes its follower's."""

import shutil
import threading
from collections import deque
from contextlib import closing, suppress
from http.client import HTTPException

import pytest

from gateway_support import Gateway
from support import TIMEOUT_S

GATEWAY_TIMEOUT_S = 10
QUERY_PATH = "/streams/7/entries?since=2020-01-01"


@pytest.fixture
def pinned_gateway(stopped_cluster, firewall):
    gateway = Gateway(stopped_cluster, timeout_s=GATEWAY_TIMEOUT_S, options=["--node", 0])
    assert gateway.start_process().put_entry(7, 0, b"entry").status == 200
    is_following = threading.Event()

    def follow_entries():
        request = gateway.open_response("GET", "/entries?from=0&follow=true")
        with suppress(OSError, HTTPException), request as response:
            response.readline()
            is_following.set()
            deque(response, maxlen=0)

    threading.Thread(target=follow_entries, daemon=True).start()
    with stopped_cluster.run_load(node_id=1):
        assert is_following.wait(TIMEOUT_S)
        assert len(gateway.fetch_lines(QUERY_PATH)) == 1
        firewall.silent_connections = firewall.grpc_connections.copy()
        assert firewall.silent_connections
        yield gateway


def test_a_cancelled_query_replaces_the_silent_connection(pinned_gateway):
    with closing(pinned_gateway.create_connection()) as connection, suppress(TimeoutError):
        connection.timeout = 0.9 * GATEWAY_TIMEOUT_S
        headers = {"Authorization": f"Bearer {pinned_gateway.token}"}
        connection.request("GET", f"/v1{QUERY_PATH}", headers=headers)
        connection.getresponse()
    assert len(pinned_gateway.fetch_lines(QUERY_PATH)) == 1


def test_appends_replace_the_silent_connection(pinned_gateway, firewall):
    # Each request waits 1 s for that connection, so these span two of the gateway's timeouts.
    for index in range(2 * GATEWAY_TIMEOUT_S):
        assert pinned_gateway.put_entries(8, 2 * index, b"a\nb\n").status == 200
    assert len(firewall.grpc_connections) > len(firewall.silent_connections)


def test_a_request_above_a_lowered_limit_appends_nothing(stopped_cluster, firewall, tmp_path):
    cluster, genesis = stopped_cluster, stopped_cluster.cluster_file
    gateway = Gateway(cluster, timeout_s=GATEWAY_TIMEOUT_S, options=["--node", 0])
    gateway.command[gateway.command.index(genesis)] = shutil.copy(genesis, tmp_path)
    assert gateway.start_process().put_entries(0, 0, b"a\nb\n").status == 200
    firewall.silent_connections = firewall.grpc_connections.copy()
    cluster.change_configuration("--max-entry-bytes", 2000)
    response = gateway.put_entries(0, 2, (b"s" * 1000 + b"\n") * 300 + b"L" * 3000)
    assert (response.status, cluster.create_client().get_next_sequence(0)) == (413, 2)
