"""The outcomes of keyed appends after a change of the configuration."""

import base64
import json
import signal

import pytest

import nuvale

from gateway_support import Gateway, lower_entry_limit
from support import wait_until


def post_records(gateway, payloads):
    records = (
        {"idempotency_key": key, "payload_base64": base64.b64encode(payload).decode()}
        for key, payload in payloads.items()
    )
    return gateway.send_request("POST", "/records", "\n".join(map(json.dumps, records)))


def test_a_bulk_request_above_a_lowered_limit_appends_nothing_unless_it_is_a_repeat(cluster):
    gateway, large_payload = Gateway(cluster).start_process(), b"x" * 3000
    assert post_records(gateway, {"large": large_payload}).parse_positions() == [0]
    lower_entry_limit(cluster)
    response = post_records(gateway, {"a": b"1", "b": large_payload, "c": b"3"})
    assert response.parse_error() == (413, "too_large", "rejected")
    assert post_records(gateway, {"large": large_payload, "d": b"4"}).parse_positions() == [0, 2]


def test_an_earlier_refusal_of_the_key_is_no_verdict_in_an_outage(cluster):
    client = cluster.create_client(timeout=2)

    def has_outcome(key, expected_type):
        try:
            outcome = client.append_once(b"payment", key)
        except nuvale.NuvaleError as error:
            outcome = error
        return isinstance(outcome, expected_type)

    wait_until(lambda: has_outcome("first", nuvale.Receipt), "the payment commits")
    cluster.change_configuration("--suspend", "member:0")
    (cluster.directory / "change.json").unlink()
    wait_until(lambda: has_outcome("second", nuvale.RejectedError), "the key is refused")
    cluster.change_configuration("--resume", "member:0")
    wait_until(lambda: has_outcome("first", nuvale.Receipt), "the repeat gets its receipt")
    for node_id in cluster.node_ids:
        cluster.processes[node_id].send_signal(signal.SIGSTOP)
    with pytest.raises(nuvale.OutcomeUnknownError):
        client.append_once(b"payment", "first")


def test_a_bulk_request_without_a_quorum_fails_before_its_entries_are_queued(cluster):
    for node_id in (1, 2, 3):
        cluster.stop_process(node_id)
    gateway = Gateway(cluster, timeout_s=1).start_process()
    # A queued entry would get 504, after those of all earlier requests.
    response = post_records(gateway, {"a": b"1", "b": b"2"})
    assert response.parse_error()[::2] == (503, "unknown")
