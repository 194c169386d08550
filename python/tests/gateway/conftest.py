import threading
from urllib.parse import urlsplit

import pytest
from firewall_support import Firewall

from gateway_support import Gateway
from support import reserve_ports


@pytest.fixture(scope="session")
def gateway(shared_cluster):
    return Gateway(shared_cluster).start_process()


@pytest.fixture
def firewall(stopped_cluster):
    node_port = reserve_ports(1, stopped_cluster)
    monitor_address = urlsplit(stopped_cluster.get_monitor_url(0)).netloc
    (stopped_cluster.directory / "nodes/0/node.toml").write_text(
        f'client_listen_address="127.0.0.1:{node_port}"\nmonitor_listen_address="{monitor_address}"'
    )
    with Firewall(stopped_cluster.base_port + 1, node_port) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stopped_cluster.start_all_nodes()
        yield server
        server.shutdown()
