"""Versions, codings and failures of HTTP change no payload and hide no outcome."""

import gzip
import http.client
import json
import socket
from contextlib import closing
from pathlib import Path

import pytest

from gateway_support import Gateway
from support import TIMEOUT_S, LocalCluster, wait_until


def encode_chunk(content: bytes) -> bytes:
    return b"%x\r\n%s\r\n0\r\n\r\n" % (len(content), content)


def test_http_1_0_gets_only_responses_of_known_length(gateway: Gateway, stream_id: int) -> None:
    entries = f"/v1/streams/{stream_id}/entries"
    for request, status in [
        (f"PUT {entries}/0", 200),
        (f"GET {entries}/0", 200),
        ("GET /healthz", 200),
        (f"PUT {entries}?first_sequence=1", 400),
        (f"GET {entries}", 400),
        ("GET /v1/entries", 400),
        ("GET /v1/entries?follow=true", 400),
    ]:
        head = f"{request} HTTP/1.0\r\nContent-Type: text/plain\r\nContent-Length: 1"
        response = gateway.send_raw_request(head, b"a")
        assert (response.status, b"HTTP/1.1" in response.body) == (status, status == 400), request
    assert gateway.read_payloads(stream_id) == [b"a"]


@pytest.mark.parametrize(
    ("headers", "status"),
    [
        ("Transfer-Encoding: Chunked\r\nContent-Encoding: Identity", 200),
        ("Transfer-Encoding: gzip, chunked", 415),
        ("Transfer-Encoding: gzip\r\nTransfer-Encoding: chunked", 415),
        ("Transfer-Encoding: chunked, chunked", 415),
        ("Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked", 415),
        ("Transfer-Encoding: chunked\r\nContent-Encoding: identity\r\nContent-Encoding: gzip", 415),
        ("Transfer-Encoding: chunked\r\nContent-Range: bytes 0-26/100", 415),
    ],
)
def test_a_coding_never_becomes_part_of_a_payload(
    gateway: Gateway, stream_id: int, headers: str, status: int
) -> None:
    content = gzip.compress(b"payment")
    head = f"PUT /v1/streams/{stream_id}/entries/0 HTTP/1.1\r\n{headers}"
    assert gateway.send_raw_request(head, encode_chunk(content)).status == status
    assert gateway.read_payloads(stream_id) == ([content] if status == 200 else [])


@pytest.mark.parametrize(
    "rest", ["Content-Length: 9\r\n\r\npay", "Transfer-Encoding: chunked\r\n\r\n3\r\npay\r\n"]
)
def test_a_truncated_request_appends_nothing(gateway: Gateway, stream_id: int, rest: str) -> None:
    with socket.create_connection(("127.0.0.1", gateway.port), TIMEOUT_S) as connection:
        connection.sendall(
            f"PUT /v1/streams/{stream_id}/entries/0 HTTP/1.1\r\n"
            f"Authorization: Bearer {gateway.token}\r\n{rest}".encode()
        )
        connection.shutdown(socket.SHUT_WR)
        assert not connection.recv(1000).startswith(b"HTTP/1.1 200")
    assert gateway.read_payloads(stream_id) == []


@pytest.mark.parametrize(
    ("body_bytes", "headers", "status"),
    [
        (33 << 20, {}, 413),
        (30 << 20, {"Authorization": ""}, 401),
        (30 << 20, {"Content-Type": "text/csv"}, 415),
    ],
)
def test_a_caller_that_sends_a_whole_refused_body_gets_the_status(
    gateway: Gateway, stream_id: int, body_bytes: int, headers: dict[str, str], status: int
) -> None:
    path = f"/v1/streams/{stream_id}/entries?first_sequence=0"
    valid_headers = {"Authorization": f"Bearer {gateway.token}", "Content-Type": "text/plain"}
    with closing(gateway.create_connection()) as connection:
        connection.request("PUT", path, b"x" * body_bytes, valid_headers | headers)
        with connection.getresponse() as response:
            assert (response.status, response.read()[-2:]) == (status, b"}\n")
        connection.request("PUT", path, b"valid", valid_headers)
        assert connection.getresponse().status == 200


def test_concatenated_single_receipts_verify(gateway: Gateway, stream_id: int) -> None:
    text = b"".join(gateway.put_entry(stream_id, sequence, b"a").body for sequence in range(2))
    text += gateway.send_request("GET", f"/streams/{stream_id}/entries/0").body * 2
    assert gateway.send_request("POST", "/verify", text).parse_lines()[0]["line_count"] == 4


@pytest.mark.parametrize("path", ["/streams/0/entries", "/entries"])
def test_a_truncated_response_is_invalid_as_http_and_as_json(
    cluster: LocalCluster, path: str
) -> None:
    # More than the socket buffers and the gateway's pages hold.
    receipts = cluster.create_client().open_stream().append_many([b"x" * 60_000] * 500)
    gateway = Gateway(cluster, timeout_s=3).start_process()
    current = f"/entries?count=0&min_size={receipts[-1].position + 1}"
    wait_until(lambda: gateway.send_request("GET", current).status == 200, "it has all entries")
    with gateway.open_response("GET", path) as response:
        assert response.status == 200
        for node_id in cluster.node_ids:
            cluster.stop_process(node_id)
        with pytest.raises(http.client.IncompleteRead) as failure:
            response.read()
    with pytest.raises(json.JSONDecodeError):
        json.loads(failure.value.partial.splitlines()[-1])
    wait_until(lambda: "truncation_cause" in gateway.read_log_text(), "the cause is logged")
    assert gateway.get_metric("truncated_responses_total") == 1


def test_an_idle_connection_has_a_keepalive_timer(gateway: Gateway) -> None:
    def has_keepalive_timer() -> bool:
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        return any(row[1].endswith(f":{gateway.port:04X}") and row[5][:2] == "02" for row in rows)

    with gateway.open_response("GET", "/entries?from=1000000000&follow=true"):
        wait_until(has_keepalive_timer, "the gateway's socket has a keepalive timer")


@pytest.mark.parametrize("route", ["append", "receipts", "entries"])
def test_no_prefix_of_a_list_verifies(gateway: Gateway, stream_id: int, route: str) -> None:
    response = gateway.put_entries(stream_id, 0, b"a\nb\nc\n")
    paths = {
        "receipts": f"/streams/{stream_id}/entries",
        "entries": f"/entries?from={response.parse_positions()[0]}&count=3",
    }
    text = response.body if route == "append" else gateway.send_request("GET", paths[route]).body
    line_ends = [index for index, byte in enumerate(text) if byte == ord("\n")]
    for length in [end + offset for end in line_ends[:-1] for offset in (0, 1)]:
        assert gateway.send_request("POST", "/verify", text[:length]).status == 422
    assert gateway.send_request("POST", "/verify", text).status == 200


def test_a_truncated_list_verifies_only_with_its_rest(gateway: Gateway, stream_id: int) -> None:
    def fetch_list(query: str) -> bytes:
        return gateway.send_request("GET", f"/streams/{stream_id}/entries?{query}").body

    complete = gateway.put_entries(stream_id, 0, b"a\nb\nc\nd\n").body
    lines = complete.splitlines(keepends=True)
    truncated = b"".join(lines[:2])
    unmarked = b"".join(map(bytes.lstrip, lines)).replace(b" \t }", b"}")
    for text, expected_status in [
        (truncated + fetch_list("from_sequence=2"), 200),
        (truncated + complete, 200),
        (truncated + fetch_list("from_sequence=3"), 422),
        (truncated + fetch_list("count=1"), 422),
        (complete + truncated, 422),
        (unmarked + truncated, 422),
        (truncated + truncated + lines[2], 422),
        (truncated + fetch_list("from_sequence=3") + complete, 200),
        (truncated + unmarked, 200),
        (lines[0] + lines[2], 422),
        (b"".join([lines[0], *unmarked.splitlines(keepends=True)[2:]]), 422),
        # The format of earlier releases.
        (truncated.lstrip(), 200),
    ]:
        assert gateway.send_request("POST", "/verify", text).status == expected_status
    assert fetch_list("from_sequence=4") == b""


def test_later_responses_do_not_complete_a_list_across_a_gap(
    gateway: Gateway, stream_id: int
) -> None:
    def fetch_list(query: str) -> bytes:
        return gateway.send_request("GET", f"/streams/{stream_id}/entries?{query}").body

    lines = gateway.put_entries(stream_id, 0, b"a\nb\nc\nd\ne\nf\n").body.splitlines(keepends=True)
    before_gap = b"".join([*lines[:2], lines[3]])
    cases = [
        (before_gap + fetch_list("from_sequence=4"), 422),
        (before_gap + fetch_list("from_sequence=3"), 422),
        (before_gap + lines[3] + lines[4], 422),
        (before_gap + fetch_list("from_sequence=1"), 200),
        (before_gap + b"".join(lines[4:]), 422),
        (
            before_gap + fetch_list("from_sequence=1&count=1").replace(b" \t }", b"}") + lines[5],
            422,
        ),
    ]
    statuses = [gateway.send_request("POST", "/verify", text).status for text, _ in cases]
    assert statuses == [expected_status for _, expected_status in cases]


def test_a_line_of_nul_bytes_is_invalid(gateway: Gateway, stream_id: int) -> None:
    text = gateway.put_entry(stream_id, 0, b"a").body + bytes(100)
    response = gateway.send_request("POST", "/verify", text)
    assert response.status == 422
    assert [error["line_number"] for error in json.loads(response.body)["errors"]] == [2]
