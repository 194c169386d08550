"""A read ends at TCP urgent data, and the node takes a short read for an empty socket."""

import signal
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

from support import BINARY, TIMEOUT_S, run_command, wait_until


@pytest.mark.xfail(raises=TimeoutError, reason="the bytes after urgent data wait for further ones")
def test_urgent_data_does_not_stall_a_framed_call(cluster, tmp_path):
    identity = ["--cluster", cluster.cluster_file, "--key", cluster.get_key_file()]
    incoming, outgoing, node = ssl.MemoryBIO(), ssl.MemoryBIO(), cluster.processes[0]

    def run_tls_operation(operation):
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                connection.sendall(outgoing.read())
                data = connection.recv(1 << 16)
                assert data, "the node closed the connection"
                incoming.write(data)

    def is_node_stopped():
        paths = Path(f"/proc/{node.pid}/task").glob("*/status")
        return all("State:\tT" in path.read_text() for path in paths)

    try:
        output = run_command(BINARY, "certificates", *identity, "--output-dir", tmp_path / "tls")
        host, port = output.split()[0].split(":")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(tmp_path / "tls/node-0.pem")
        context.load_cert_chain(tmp_path / "tls/client.pem", tmp_path / "tls/client.key.pem")
        context.set_alpn_protocols(["nuvale-append/1"])
        tls = context.wrap_bio(incoming, outgoing, server_hostname="nuvale")
        connection = cluster.enter_context(socket.create_connection((host, int(port)), TIMEOUT_S))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        run_tls_operation(tls.do_handshake)
        run_tls_operation(tls.read)
        node.send_signal(signal.SIGSTOP)
        wait_until(is_node_stopped, "node 0 has stopped")
    except (AssertionError, OSError, subprocess.TimeoutExpired) as error:
        pytest.skip(f"the setup failed: {error}")
    # The length of an `AppendRequest`, one urgent byte, and the request, which lacks a ledger ID.
    tls.write(b"\0\0\0\2")
    connection.sendall(outgoing.read())
    connection.send(b"!", socket.MSG_OOB)
    tls.write(b"\x0a\0")
    connection.sendall(outgoing.read())
    node.send_signal(signal.SIGCONT)
    connection.settimeout(3)
    assert b"this node serves ledger" in run_tls_operation(tls.read)
