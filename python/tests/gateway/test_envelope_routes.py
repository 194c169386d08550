"""The routes for recipients, idempotency keys, references and statements."""

import base64
import json
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pytest

from gateway_support import Gateway, Response


@pytest.fixture(scope="module")
def recipient(shared_cluster):
    return Gateway(shared_cluster, shared_cluster.get_key_file(1)).start_process()


def post_entry(gateway: Gateway, key: str, payload: bytes, query: str = "to=1") -> tuple[int, bool]:
    headers = {"Idempotency-Key": key}
    with gateway.open_response("POST", f"/entries?{query}", payload, headers) as response:
        [position] = Response(response.status, response.read()).parse_positions()
        return position, json.loads(response.headers["Idempotent-Replayed"])


def format_records(keys: list[str], recipient_id: int = 1) -> str:
    payload = base64.b64encode(b"payment").decode()
    records = (
        {"idempotency_key": it, "recipients": [recipient_id], "payload_base64": payload}
        for it in keys
    )
    return "".join(json.dumps(record) + "\n" for record in records)


def verify_body(gateway: Gateway, body: bytes) -> int:
    return gateway.send_request("POST", "/verify", body).status


def test_two_gateways_append_each_key_once(shared_cluster, gateway, recipient):
    gateways, prefix = [gateway, Gateway(shared_cluster).start_process()], uuid.uuid4()
    with ThreadPoolExecutor(16) as pool:
        results = list(
            pool.map(
                lambda it: post_entry(gateways[it % 2], f"{prefix}/{it // 2}", b"a"), range(400)
            )
        )
    for first, second in zip(results[::2], results[1::2], strict=True):
        assert sorted([first, second]) == [(first[0], False), (first[0], True)]
    positions = sorted({position for position, _ in results})
    assert (
        recipient.send_request("GET", f"/inbox?from={positions[0]}").parse_positions() == positions
    )
    assert post_entry(gateway, f'"{prefix}/0"', b"a") == (results[0][0], True)
    conflict = gateway.send_request(
        "POST", "/entries?to=1", b"b", {"Idempotency-Key": f"{prefix}/0"}
    )
    assert conflict.parse_error() == (409, "key_conflict", "rejected")
    assert f"position {results[0][0]}," in conflict.body.decode()


@pytest.mark.parametrize(
    ("method", "path", "key"),
    [
        ("POST", "/entries", None),
        ("POST", "/entries", "k" * 256),
        ("POST", "/entries?to=9", "k"),
        ("POST", "/entries?to=one", "k"),
        ("POST", "/entries?recipient=1", "k"),
        ("POST", "/entries?reference=M%FCller", "k"),
        ("POST", "/records", None),
        ("PUT", "/streams/77/entries/0", "k"),
        ("PUT", "/streams/77/entries/0?to=9", None),
        ("PUT", "/streams/77/entries/0?too=1", None),
        ("PUT", "/streams/77/entries/0?reference=M%FCller", None),
    ],
)
def test_an_invalid_envelope_is_rejected(gateway, method, path, key):
    response = gateway.send_request(method, path, b"a", {"Idempotency-Key": key} if key else {})
    assert response.parse_error() == (400, "invalid_request", "rejected")


def test_a_lookup_needs_a_reference_in_utf8(gateway: Gateway) -> None:
    position, _ = post_entry(gateway, str(uuid.uuid4()), b"a", "reference=M%EF%BF%BDller")
    assert gateway.send_request("GET", "/find?reference=M%EF%BF%BDller").parse_positions() == [
        position
    ]
    assert gateway.send_request("GET", "/find?reference=M%FCller").status == 400


def test_records_are_checked_before_any_is_appended(gateway):
    keys = [str(uuid.uuid4()) for _ in range(100)]
    invalid = gateway.send_request(
        "POST", "/records", format_records(keys) + format_records(["k"], 9)
    )
    assert invalid.parse_error() == (400, "invalid_request", "rejected")
    for selected, repeat_count in [(keys[::2], "0"), (keys, "50")]:
        with gateway.open_response("POST", "/records", format_records(selected)) as response:
            body = response.read()
            assert response.headers["Nuvale-Repeat-Count"] == repeat_count
        assert [
            json.loads(it)["envelope"]["idempotency_key"] for it in body.splitlines()
        ] == selected
        assert verify_body(gateway, body) == 200


def test_lists_and_statements_verify_only_if_they_are_complete(gateway, recipient, stream_id):
    reference = uuid.uuid4()
    since = gateway.fetch_lines(f"/cutoff?time={datetime.now(timezone.utc):%FT%T.%fZ}")[0]["cutoff"]
    query = f"to=1&reference={reference}"
    positions = [post_entry(gateway, str(uuid.uuid4()), b"a", query)[0]]
    with recipient.open_response(
        "GET", f"/inbox?from={positions[0] + 1}&follow=true&count=3"
    ) as follower:
        path = f"/streams/{stream_id}/entries?first_sequence=0&{query}"
        positions += gateway.send_request(
            "PUT", path, b"b\nc", {"Content-Type": "text/plain"}
        ).parse_positions()
        positions += gateway.send_request(
            "PUT", f"/streams/{stream_id}/entries/2?{query}", b"d"
        ).parse_positions()
        assert Response(follower.status, follower.read()).parse_positions() == positions[1:]
    times = f"since={since}&until={datetime.now(timezone.utc):%FT%T.%fZ}"
    for path, header_count in [
        (f"/inbox?{times}", 0),
        (f"/find?reference={reference}", 0),
        (f"/statement?{times}", 1),
    ]:
        response = recipient.send_request("GET", path)
        assert [it["position"] for it in response.parse_lines()[header_count:]] == positions
        lines = response.body.splitlines(keepends=True)
        assert verify_body(gateway, response.body) == 200
        for index in range(len(lines)):
            assert verify_body(gateway, b"".join(lines[:index] + lines[index + 1 :])) == 422, (
                path,
                index,
            )
    assert verify_body(gateway, response.body * 2) == 422
    assert recipient.fetch_lines("/find?reference=absent") == []
    for path in [
        "/inbox?member_id=0",
        "/inbox?member_id=0&follow=true",
        f"/statement?member_id=0&{times}",
    ]:
        assert recipient.send_request("GET", path).parse_error()[:2] == (403, "permission_denied")
