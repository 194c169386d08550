"""The first lines of a list have the same bytes, whether they were selected or truncated."""

import pytest

from gateway_support import Gateway


@pytest.mark.xfail(reason="`verify` takes one line for a selection, and two for a truncation")
@pytest.mark.parametrize(
    ("line_count", "expected_status"), [(1, 422), (2, 200)], ids=["truncated", "selected"]
)
def test_verify_tells_a_truncated_list_from_selected_receipts(
    shared_cluster, stream_id, line_count, expected_status
):
    gateway = Gateway(shared_cluster).start_process()
    lines = gateway.put_entries(stream_id, 0, b"a\nb\nc\n").body.splitlines(keepends=True)
    response = gateway.send_request("POST", "/verify", b"".join(lines[:line_count]))
    shared_cluster.stop_process(gateway.name)
    if len(lines) != 3:
        pytest.skip(f"the setup failed: {lines}")
    assert response.status == expected_status
