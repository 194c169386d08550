"""Repeated entries get their original positions, which needs no quorum."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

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


def test_an_entry_from_before_an_outage_keeps_its_time(cluster):
    leader_id = cluster.run_status()["leader_id"]
    stopped_ids = [(leader_id + offset) % 4 for offset in (1, 2)]
    client = cluster.create_client(pinned_node=leader_id)
    writer = client.open_stream(0)
    with ThreadPoolExecutor() as executor:
        original = writer.append(b"acknowledged")
        for node_id in stopped_ids:
            cluster.stop_process(node_id)
        interrupted = executor.submit(writer.append, b"interrupted")
        time.sleep(3)
        cluster.start_nodes(stopped_ids)
        interrupted.result()
    listed = next(cluster.create_client().list_receipts(0))
    assert (listed.recorded_at - original.recorded_at).total_seconds() <= 1
