"""Repeated entries get their original positions, which needs no quorum."""

import signal
import time

import pytest

from support import LocalCluster

# A page of receipts has 32 certificates, which are at least 250 ms apart.
PAYLOADS = [b"entry %d" % index for index in range(100)]


@pytest.mark.parametrize(
    ("running_count", "signal_number"),
    [
        (3, signal.SIGKILL),
        (2, signal.SIGKILL),
        (2, signal.SIGSTOP),
    ],
)
def test_a_repeat_of_committed_entries_gets_its_receipts(tmp_path, running_count, signal_number):
    with LocalCluster(tmp_path / "ledger", node_count=7) as cluster:
        cluster.start_all_nodes()
        writer, positions = cluster.create_client().open_stream(0), []
        for payload in PAYLOADS:
            positions.append(writer.append(payload).position)
            time.sleep(0.26)
        for node_id in cluster.node_ids[running_count:]:
            cluster.processes[node_id].send_signal(signal_number)
        writer = cluster.create_client(timeout=10).open_stream(0, first_sequence=0)
        assert [receipt.position for receipt in writer.append_many(PAYLOADS)] == positions
