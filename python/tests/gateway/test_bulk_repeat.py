"""Bulk requests that need several timeouts, on a simulated slow link."""

import json
import resource
from pathlib import Path

from gateway_support import Gateway

PAYLOADS = [b"%01000d" % index for index in range(4000)]
MAX_ATTEMPT_COUNT = 15


def test_a_bulk_request_succeeds_if_it_is_repeated_unchanged(stopped_cluster, firewall):
    writer = stopped_cluster.create_client(pinned_node=1).open_stream(0)
    positions = [receipt.position for receipt in writer.append_many(PAYLOADS[:-1])]
    gateway = Gateway(stopped_cluster, timeout_s=2, options=["--node", 0]).start_process()
    firewall.bytes_per_second = 1_000_000

    def repeat_request(payloads, is_final):
        for _ in range(MAX_ATTEMPT_COUNT):
            if is_final(response := gateway.put_entries(0, 0, b"\n".join(payloads))):
                return response
        raise AssertionError(response.body[:1000])

    repeat_request(PAYLOADS, lambda response: json.loads(response.body)["committed_count"] > 1)
    changed_payloads = [PAYLOADS[0], b"another payload", *PAYLOADS[2:]]
    conflict = repeat_request(changed_payloads, lambda response: response.status < 500)
    assert conflict.parse_error() == (409, "sequence_conflict", "rejected")
    assert json.loads(conflict.body)["committed_count"] == 1

    response = repeat_request(PAYLOADS, lambda response: response.status < 500)
    assert response.parse_positions() == [*positions, positions[-1] + 1]
    assert gateway.send_request("POST", "/verify", response.body).status == 200


def test_rejected_requests_retain_no_memory(cluster):
    cluster.create_client().open_stream(0).append_many([b"a"] * 5000)
    gateway = Gateway(cluster).start_process()
    statistics_file = Path(f"/proc/{cluster.processes[gateway.name].pid}/statm")

    def send_conflicting_requests(first_sequences):
        for first_sequence in first_sequences:
            assert gateway.put_entries(0, first_sequence, b"a\n" + b"b\n" * 4000).status == 409
        return int(statistics_file.read_text().split()[1]) * resource.getpagesize()

    initial_bytes = send_conflicting_requests([0] * 50)
    # The proofs of these pages have over 150 MB.
    assert send_conflicting_requests(range(400)) - initial_bytes < 80_000_000
