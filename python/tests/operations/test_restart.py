"""What a node with default settings says about a healthy cluster while it returns to it."""

import json
import os
import signal
from typing import Any

from support import LocalCluster, wait_until

# Above the default of `min_lag_entries`, so that a wiped node joins from a snapshot.
ENTRY_COUNT = 300_000
ENTRY_BYTES = 500
BATCH_STAGES = ["batch", "order", "commit"]


def fill_ledger(cluster: LocalCluster, entry_count: int) -> None:
    """Appends through node 0, and waits until the ledger counts as idle."""
    writer = cluster.create_client(pinned_node=0).open_stream()
    for _ in range(100):
        writer.append_many([os.urandom(ENTRY_BYTES) for _ in range(entry_count // 100)])
    for node_id in cluster.node_ids:
        cluster.wait_for_metric(node_id, ("nuvale_committed_size",), entry_count)
    wait_until(lambda: cluster.get_metrics(1)["nuvale_append_rate",], "the appends have a rate")
    cluster.wait_for_metric(1, ("nuvale_append_rate",), 0)


def record_statuses(cluster: LocalCluster, min_uptime_s: float = 0) -> list[Any]:
    """Polls node 0 until it needs no action. No status may claim an outage or a wait."""
    statuses = []

    def record_status() -> bool:
        code, body = cluster.request_path(0, "/status")
        if code != 200:
            return False
        statuses.append(status := json.loads(body))
        assert status["severity"] != "critical", status
        assert not any(text in status["summary"] for text in ["stopped", "Site lost"]), status
        assert (status["health"]["cluster"] or {}).get("wait_seconds", 0) == 0, status
        return bool(status["severity"] == "ok" and status["uptime_seconds"] > min_uptime_s)

    wait_until(record_status, "node 0 needs no action", interval_s=0)
    return statuses


def check_histograms(cluster: LocalCluster) -> None:
    """Expects node 0 to have timed no append since its start, and to time the next one."""
    metrics = cluster.get_metrics(0)
    for stage in BATCH_STAGES:
        assert metrics["nuvale_stage_duration_seconds_count", stage] == 0, stage
    cluster.create_client(pinned_node=0).open_stream(1).append(b"entry")
    assert cluster.get_metrics(0)["nuvale_stage_duration_seconds_count", "commit"] == 1


def test_long_replay_and_snapshot_join(cluster: LocalCluster) -> None:
    fill_ledger(cluster, ENTRY_COUNT)

    cluster.wipe_node(0, "data/index")
    statuses = record_statuses(cluster)
    ratios = [status["replay_progress_ratio"] for status in statuses]
    assert (ratios, ratios[-1]) == (sorted(ratios), 1)
    replaying = [status for status in statuses if "replayed" in str(status["not_ready_reason"])]
    assert any(0 < status["replay_progress_ratio"] < 1 for status in replaying)
    assert all(status["summary"].startswith("This node is starting") for status in replaying)
    assert statuses[-1]["committed_size"] == ENTRY_COUNT
    check_histograms(cluster)

    cluster.wipe_node(0)
    statuses = record_statuses(cluster)
    fetching = [
        status for status in statuses if "History is missing on node 0" in status["summary"]
    ]
    assert fetching
    assert all(status["health"]["cluster"]["complete_copy_count"] <= 3 for status in fetching)
    metrics = cluster.get_metrics(0)
    assert metrics["nuvale_join_snapshot_entries",] > 0
    assert (metrics["nuvale_history_complete",], metrics["nuvale_complete_copies",]) == (1, 4)
    check_histograms(cluster)


def test_catch_up_times_no_append_of_an_earlier_run(cluster: LocalCluster) -> None:
    fill_ledger(cluster, 1000)
    cluster.wipe_node(0)
    statuses = record_statuses(cluster)
    assert statuses[-1]["committed_size"] == 1000
    assert "The ledger is idle" in statuses[-1]["summary"]
    check_histograms(cluster)
    metrics = cluster.get_metrics(0)
    certified_count = metrics["nuvale_stage_duration_seconds_count", "certify"]
    assert certified_count <= metrics["nuvale_committed_blocks_total",] - 90


def test_restart_or_pause_of_a_node_is_no_outage(cluster: LocalCluster) -> None:
    for signal_number in [signal.SIGTERM, signal.SIGKILL]:
        cluster.stop_process(0, signal_number)
        cluster.start_nodes([0])
        record_statuses(cluster)
    cluster.processes[0].send_signal(signal.SIGSTOP)
    for node_id in [1, 2, 3]:
        cluster.wait_for_metric(node_id, ("nuvale_peer_connected", "0"), 0)
    cluster.processes[0].send_signal(signal.SIGCONT)
    record_statuses(cluster, min_uptime_s=cluster.get_status(0)["uptime_seconds"] + 1)
