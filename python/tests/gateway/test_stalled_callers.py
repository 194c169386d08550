"""At a limit, a new request takes the read permit or the connection of a stalled caller."""

import socket
from contextlib import ExitStack, closing

from gateway_support import Gateway
from support import wait_until

# The limit on range reads, and on connections with 128 descriptors.
CALLER_COUNT = 64
PATH = "/entries?from=0&follow=true"


def open_stalled_follower(gateway, resources):
    connection = resources.enter_context(closing(gateway.create_connection()))
    connection.sock = socket.socket()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.sock.connect(("127.0.0.1", gateway.port))
    connection.request("GET", f"/v1{PATH}", headers={"Authorization": f"Bearer {gateway.token}"})
    assert resources.enter_context(connection.getresponse()).status == 200


def request_status(gateway):
    """Returns None if the gateway closes the connection."""
    try:
        with gateway.open_response("GET", PATH) as response:
            return response.status
    except ConnectionError:
        return None


def test_a_new_request_replaces_a_stalled_caller(cluster):
    cluster.create_client().open_stream(0).append_many([bytes(50_000)] * 2)
    gateways = [Gateway(cluster).start_process()]
    gateways.append(Gateway(cluster).start_process("prlimit", f"--nofile={2 * CALLER_COUNT}"))
    with ExitStack() as resources:
        for gateway, expected_status in zip(gateways, [503, None], strict=True):
            for _ in range(CALLER_COUNT):
                open_stalled_follower(gateway, resources)
            assert request_status(gateway) == expected_status
        for gateway in gateways:
            wait_until(lambda it=gateway: request_status(it) == 200, "a request is served", 0.5)
