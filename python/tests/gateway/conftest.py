import threading

import pytest
from firewall_support import Firewall, move_client_port

from gateway_support import Gateway


@pytest.fixture(scope="session")
def gateway(shared_cluster):
    return Gateway(shared_cluster).start_process()


@pytest.fixture
def firewall(stopped_cluster):
    node_port = move_client_port(stopped_cluster, 0)
    with Firewall(stopped_cluster.base_port + 1, node_port) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stopped_cluster.start_all_nodes()
        yield server
        server.shutdown()
