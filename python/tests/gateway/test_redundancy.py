"""Two gateways of one member share nothing but the ledger, as on separate machines."""

import copy
import http.client
import itertools
import json
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from gateway_support import Gateway
from support import REPOSITORY, TIMEOUT_S, LocalCluster, reserve_ports, wait_until


@pytest.fixture
def gateways(shared_cluster: LocalCluster, tmp_path: Path) -> list[Gateway]:
    options = [["--checkpoint-file", tmp_path / name] for name in "ab"]
    return [Gateway(shared_cluster, options=option).start_process() for option in options]


def test_gateways_that_take_turns_never_wait(gateways: list[Gateway], stream_id: int) -> None:
    def take_turns() -> None:
        ledger_size = 0
        for sequence in range(100):
            gateway = gateways[sequence % 2]
            # After this read, no node can tell the gateway that the predecessor is missing.
            (stream,) = gateway.fetch_lines(f"/streams/{stream_id}?min_size={ledger_size}")
            assert stream["next_sequence"] == sequence
            ledger_size = gateway.put_entry(stream_id, sequence, b"entry").parse_positions()[0] + 1

    with ThreadPoolExecutor() as executor:
        executor.submit(take_turns).result(TIMEOUT_S)
    assert [gateway.get_metric("predecessor_waits_total") for gateway in gateways] == [0, 0]
    assert gateways[0].put_entry(stream_id, 101, b"gap").parse_error()[1] == "sequence_past_head"
    assert gateways[0].get_metric("predecessor_waits_total") > 0


def test_a_read_with_min_size_waits_for_the_append_of_the_other_gateway(
    cluster: LocalCluster,
) -> None:
    writer, reader = (
        Gateway(cluster).start_process(),
        Gateway(cluster, timeout_s=0.5).start_process(),
    )
    paths = ["/streams", "/streams/0", "/streams/0/entries", "/streams/0/entries/0", "/entries"]
    assert {reader.send_request("GET", f"{path}?min_size=1").status for path in paths} == {503}
    assert writer.put_entry(0, 0, b"entry").parse_positions() == [0]

    def has_receipt() -> bool:
        status = reader.send_request("GET", "/streams/0/entries/0?min_size=1").status
        assert status in (200, 503)
        return status == 200

    wait_until(has_receipt, "the other gateway returns the receipt")


def start_documented_nginx(gateways: list[Gateway]) -> Gateway:
    """Returns a copy of the first gateway that sends its requests through nginx."""
    cluster, proxy = gateways[0].cluster, copy.copy(gateways[0])
    proxy.port = reserve_ports(1, cluster)
    manual = (REPOSITORY / "docs/integrate/gateway.md").read_text()
    ports = [it.port for it in [proxy, *gateways]]
    block = re.search(r"```nginx\n(.*?)```", manual, re.DOTALL)[1]
    block = re.sub(r":730(\d)", lambda match: f":{ports[int(match[1])]}", block)
    for name in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]:
        block += f"{name}_temp_path nginx-{name};"
    header = "daemon off; master_process off; pid nginx.pid; events {}"
    (cluster.directory / "nginx.conf").write_text(f"{header} http {{ access_log off; {block} }}")
    cluster.start_process(
        "nginx", ["nginx", "-p", cluster.directory, "-e", "stderr", "-c", "nginx.conf"]
    )

    def is_listening() -> bool:
        with suppress(ConnectionRefusedError):
            return proxy.send_request("GET", "/healthz", prefix="").status == 200
        return False

    wait_until(is_listening, "nginx listens")
    return proxy


def test_the_documented_nginx_passes_keyed_appends_from_a_hung_gateway_to_the_other(
    cluster: LocalCluster,
) -> None:
    hung, healthy = Gateway(cluster).start_process(), Gateway(cluster)
    healthy.token_file.write_text(hung.token)
    proxy = start_documented_nginx([hung, healthy.start_process()])
    cluster.processes[hung.name].send_signal(signal.SIGSTOP)
    requests = [("/entries", "a", {"Idempotency-Key": f"entry-{it}"}) for it in range(3)]
    for index in range(3):
        record = {"idempotency_key": f"record-{index}", "payload_base64": "eA=="}
        requests.append(("/records", json.dumps(record), {}))
    # nginx sends them to the gateways in turn.
    with ThreadPoolExecutor(len(requests)) as executor:
        responses = executor.map(lambda it: proxy.send_request("POST", *it), requests)
        assert sorted(it.parse_positions()[0] for it in responses) == list(range(6))
    assert "upstream timed out" in (cluster.directory / "nginx.log").read_text()


def test_each_entry_commits_once_while_gateways_are_killed(
    gateways: list[Gateway], stream_id: int
) -> None:
    first_sequences, turns, must_stop = itertools.count(0, 3), itertools.count(), threading.Event()
    positions: dict[int, int] = {}

    def try_append(sequences: range) -> bool:
        body = b"\n".join(b"payment %d" % sequence for sequence in sequences)
        with suppress(OSError, http.client.HTTPException):
            response = gateways[next(turns) % 2].put_entries(stream_id, sequences[0], body)
            if response.status == 200:
                positions.update(zip(sequences, response.parse_positions(), strict=True))
                return True
            assert response.parse_error()[1] == "sequence_past_head"
        return False

    def append_until_stopped() -> None:
        while not must_stop.is_set():
            first = next(first_sequences)
            wait_until(lambda first=first: try_append(range(first, first + 3)), "it commits")

    with ThreadPoolExecutor() as executor:
        callers = [executor.submit(append_until_stopped) for _ in range(4)]
        try:
            for gateway in gateways * 5:
                min_count = len(positions) + 60
                wait_until(lambda count=min_count: len(positions) >= count, "appends continue")
                gateway.cluster.stop_process(gateway.name)
                gateway.start_process()
        finally:
            must_stop.set()
            for caller in callers:
                caller.result()
    path = f"/streams/{stream_id}/entries?min_size={max(positions.values()) + 1}"
    assert dict(enumerate(gateways[0].send_request("GET", path).parse_positions())) == positions
    assert gateways[0].read_payloads(stream_id) == [
        b"payment %d" % key for key in sorted(positions)
    ]
