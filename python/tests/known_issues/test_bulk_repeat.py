"""A repeat reads every committed entry of its request before it appends the others."""

import json

import pytest

from gateway_support import Gateway

MAX_BULK_ENTRIES = 50_000


@pytest.mark.xfail(reason="each attempt starts at the first entry, and has one timeout")
def test_a_bulk_request_succeeds_if_it_is_repeated_unchanged(cluster):
    payloads = [b"%0600d" % index for index in range(MAX_BULK_ENTRIES)]
    cluster.create_client().open_stream(0).append_many(payloads[:-1])
    # The short timeout simulates a slow link.
    gateway = Gateway(cluster, timeout_s=0.1).start_process()
    committed_counts = []
    for _ in range(20):
        response = gateway.put_entries(0, 0, b"\n".join(payloads))
        if response.status == 200:
            return
        committed_counts.append(json.loads(response.body).get("committed_count", 0))
    if not any(committed_counts):
        pytest.skip("the setup failed: no attempt confirmed an entry")
    pytest.fail(f"the attempts confirmed {committed_counts} entries")
