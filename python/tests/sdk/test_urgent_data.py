"""A read ends at TCP urgent data, so a short read does not show that the socket is empty."""

import json
import signal
import socket
import ssl
from pathlib import Path

import pytest

from support import BINARY, TIMEOUT_S, run_command, wait_until


@pytest.mark.parametrize("is_call_open", [False, True])
def test_urgent_data_does_not_stall_a_framed_call(cluster, tmp_path, is_call_open):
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
    if is_call_open:
        receipt = json.loads(run_command(BINARY, "append", *identity, "--lines=-", input="entry"))
        # An `AppendRequest` with only `start.ledger_id`.
        tls.write(
            b"\0\0\0\x24\x0a\x22\x0a\x20"
            + bytes.fromhex(receipt["certificate"]["header"]["ledger_id"])
        )
        assert b"ledger" not in run_tls_operation(tls.read)
        # These refusals show that the append thread has taken over the socket.
        for _ in range(2):
            tls.write(b"\0\0\0\2\x12\0")
            run_tls_operation(tls.read)
    node.send_signal(signal.SIGSTOP)
    wait_until(is_node_stopped, "node 0 has stopped")
    # The length of an `AppendRequest`, one urgent byte, and the request with an empty submission.
    tls.write(b"\0\0\0\2")
    connection.sendall(outgoing.read())
    connection.send(b"!", socket.MSG_OOB)
    tls.write(b"\x12\0")
    connection.sendall(outgoing.read())
    node.send_signal(signal.SIGCONT)
    frame = run_tls_operation(tls.read)
    # An open call has the field `response` with a refusal, and any other ends with a status.
    assert frame[4:5] == b"\x0a" if is_call_open else b"lacks start" in frame
