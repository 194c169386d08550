import base64
import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from gateway_support import Gateway
from support import BINARY, LocalCluster, run_command, wait_until


def test_an_append_can_be_repeated_and_its_receipt_verifies_offline(
    gateway: Gateway, stream_id: int
) -> None:
    payload = bytes(range(256))
    first, repeated = (gateway.put_entry(stream_id, 0, payload) for _ in range(2))
    assert first.parse_positions() == repeated.parse_positions()
    verify = BINARY, "verify", "--cluster", gateway.cluster.cluster_file, "-"
    run_command(*verify, input=first.body.decode())
    assert gateway.read_payloads(stream_id) == [payload]


@pytest.mark.parametrize(
    ("sequence", "payload", "headers", "expected"),
    [
        (0, b"another", {}, (409, "sequence_conflict")),
        (2, b"gap", {}, (409, "sequence_past_head")),
        (2**64 - 1, b"gap", {}, (409, "sequence_past_head")),
        (-1, b"negative", {}, (400, "invalid_request")),
        (1, b"", {}, (400, "invalid_request")),
        pytest.param(1, b"x" * 65_537, {}, (413, "too_large"), id="too_large"),
        (1, b"compressed", {"Content-Encoding": "gzip"}, (415, "unsupported_media_type")),
    ],
)
def test_a_rejection_leaves_the_stream_usable(
    gateway: Gateway,
    stream_id: int,
    sequence: int,
    payload: bytes,
    headers: dict[str, str],
    expected: tuple[int, str],
) -> None:
    assert gateway.put_entry(stream_id, 0, b"first").status == 200
    response = gateway.put_entry(stream_id, sequence, payload, headers=headers)
    assert response.parse_error() == (*expected, "rejected")
    assert gateway.put_entry(stream_id, 1, b"second").status == 200
    assert gateway.read_payloads(stream_id) == [b"first", b"second"]


def test_a_bulk_append_may_overlap_committed_entries(gateway: Gateway, stream_id: int) -> None:
    positions = gateway.put_entries(stream_id, 0, b"\xef\xbb\xbfa\r\n\r\nb").parse_positions()
    payloads = [base64.b64encode(payload).decode() for payload in (b"b", b"\0\n")]
    body = json.dumps({"payloads_base64": payloads})
    response = gateway.put_entries(stream_id, 1, body, "Application/JSON; charset=utf-8")
    assert response.parse_positions()[0] == positions[1]

    conflict = gateway.put_entries(stream_id, 0, b"a\nb\nanother\nd\n")
    assert conflict.parse_error() == (409, "sequence_conflict", "rejected")
    assert json.loads(conflict.body)["committed_count"] == 2
    assert gateway.read_payloads(stream_id) == [b"a", b"b", b"\0\n"]


@pytest.mark.parametrize(
    ("body", "media_type", "status"),
    [
        (b"valid\n" + b"x" * 65_537, "text/plain", 413),
        (b"x\n" * 50_001, "text/plain", 413),
        ("valid\n".encode("utf-16-le"), "text/plain", 400),
        (b"\r\n", "text/plain", 400),
        (b'{"payloads_base64": ["YQ==", ""]}', "application/json", 400),
        (b'{"payloads": ["YQ=="]}', "application/json", 400),
        (b"valid", "application/x-www-form-urlencoded", 415),
    ],
    ids=["long", "many", "utf16", "no_entry", "empty_entry", "unknown_field", "form"],
)
def test_an_invalid_bulk_append_appends_nothing(
    gateway: Gateway, stream_id: int, body: bytes, media_type: str, status: int
) -> None:
    assert gateway.put_entries(stream_id, 0, body, media_type).status == status
    assert gateway.fetch_lines(f"/streams/{stream_id}")[0]["next_sequence"] == 0


def test_concurrent_and_repeated_requests_on_two_gateways_append_each_entry_once(
    gateway: Gateway, stream_id: int
) -> None:
    gateways = [gateway, Gateway(gateway.cluster).start_process()]
    payloads = [b"payment %d" % sequence for sequence in range(30)]
    requests = [(target, sequence) for target in gateways for sequence in range(len(payloads))]
    random.Random(0).shuffle(requests)

    def append_entry(request: tuple[Gateway, int]) -> tuple[int, ...]:
        target, sequence = request
        # A gateway waits only briefly for a predecessor, which a slow machine may exceed.
        while (response := target.put_entry(stream_id, sequence, payloads[sequence])).status != 200:
            assert response.parse_error()[1] == "sequence_past_head"
        return sequence, *response.parse_positions()

    with ThreadPoolExecutor(len(requests)) as executor:
        assert len(set(executor.map(append_entry, requests))) == len(payloads)
    assert gateway.read_payloads(stream_id) == payloads


def test_no_append_is_rejected_during_an_outage(cluster: LocalCluster) -> None:
    gateway = Gateway(cluster, timeout_s=0.5).start_process()

    def append_entry(sequence: int, payload: bytes) -> None:
        wait_until(lambda: gateway.put_entry(0, sequence, payload).status == 200, "it commits")

    append_entry(0, b"before")
    for node_id in (2, 3):
        cluster.stop_process(node_id)
    assert gateway.put_entry(0, 1, b"during").parse_error() == (504, "commit_timeout", "unknown")
    for node_id in (0, 1):
        cluster.stop_process(node_id)
    for sequence, payload in [(1, b"during"), (0, b"before")]:
        assert gateway.put_entry(0, sequence, payload).parse_error()[::2] == (503, "unknown")
    cluster.start_all_nodes()
    append_entry(1, b"during")
    assert Gateway(cluster).start_process().read_payloads(0) == [b"before", b"during"]
