"""A proxy in front of a node's client port, which silences or slows connections."""

import select
import socket
import socketserver
import time
from contextlib import suppress
from urllib.parse import urlsplit

from support import reserve_ports

# The ALPN list of a ClientHello that offers only HTTP/2.
GRPC_PROTOCOL_LIST = b"\x00\x03\x02h2"


def move_client_port(cluster, node_id):
    """Makes the stopped node listen on another port than its `client_address`, and returns that."""
    port = reserve_ports(1, cluster)
    monitor_address = urlsplit(cluster.get_monitor_url(node_id)).netloc
    (cluster.directory / f"nodes/{node_id}/node.toml").write_text(
        f'client_listen_address="127.0.0.1:{port}"\nmonitor_listen_address="{monitor_address}"'
    )
    return port


class Firewall(socketserver.ThreadingTCPServer):
    daemon_threads = allow_reuse_address = True
    bytes_per_second = float("inf")

    def __init__(self, port, node_port):
        super().__init__(("127.0.0.1", port), None)
        self.node_port, self.grpc_connections, self.silent_connections = node_port, [], []
        self.chunk_lengths = []

    def finish_request(self, request, _):
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.node_port)) as node:
            if GRPC_PROTOCOL_LIST in request.recv(1 << 16, socket.MSG_PEEK):
                self.grpc_connections.append(request)
            while True:
                for source in select.select([request, node], [], [])[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    self.chunk_lengths.append(len(data))
                    time.sleep(len(data) / self.bytes_per_second)
                    if request not in self.silent_connections:
                        (node if source is request else request).sendall(data)
