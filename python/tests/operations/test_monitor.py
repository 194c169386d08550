import base64
import json
import os
import re
import signal

import pytest

from support import REPOSITORY, run_command, wait_until

PROMETHEUS_DIRECTORY = REPOSITORY / "deploy/prometheus"
DASHBOARD_FILE = REPOSITORY / "deploy/grafana/dashboard.json"
METRIC_NAME = re.compile(r"\b(?:nuvale|process)_\w+")


def test_metrics_follow_the_ledger(cluster):
    payloads = [os.urandom(1000) for _ in range(500)]
    cluster.create_client(pinned_node=1).open_stream().append_many(payloads)
    wait_until(lambda: cluster.get_status(1)["committed_size"] == 500, "node 1 has every entry")
    wait_until(lambda: cluster.get_metrics(1)["nuvale_log_bytes",] > 500_000, "the log is durable")
    metrics = cluster.get_metrics(1)
    assert metrics["nuvale_committed_size",] == 500
    assert metrics["nuvale_node_id",] == metrics["nuvale_ready",] == 1
    assert (metrics["nuvale_state", "active"], metrics["nuvale_state", "standby"]) == (1, 0)
    assert metrics["nuvale_leader_id",] == metrics["nuvale_view",] % 4
    assert metrics["nuvale_stage_duration_seconds_count", "commit"] > 0
    assert 0 < metrics["nuvale_disk_free_bytes",] < metrics["nuvale_disk_size_bytes",]
    assert metrics["process_resident_memory_bytes",] > 1 << 20
    assert metrics["process_cpu_seconds_total",] > 0

    cluster.stop_process(3)
    wait_until(lambda: cluster.get_metrics(1)["nuvale_connected_peers",] == 2, "a peer is lost")
    metrics = cluster.get_metrics(1)
    assert [metrics["nuvale_peer_connected", peer] for peer in "023"] == [1, 1, 0]
    assert metrics["nuvale_connected_voters",] == metrics["nuvale_quorum",] == 3


def test_node_without_a_quorum_is_healthy_and_not_ready(stopped_cluster):
    cluster = stopped_cluster
    expected = (503, "2 voting nodes are connected, and a quorum is 3\n")
    cluster.start_nodes([0, 1])
    wait_until(lambda: cluster.request_path(0, "/readyz") == expected, "node 0 lacks a quorum")
    assert cluster.request_path(0, "/healthz") == (200, "ok\n")
    cluster.start_nodes([2])
    cluster.wait_until_ready([0, 1, 2])
    cluster.stop_process(2)
    wait_until(lambda: cluster.request_path(0, "/readyz") == expected, "node 0 loses the quorum")


def test_paused_peer_counts_as_disconnected(cluster):
    cluster.processes[3].send_signal(signal.SIGSTOP)
    wait_until(lambda: cluster.get_status(0)["connected_voter_count"] == 3, "the peer is lost")
    cluster.processes[3].send_signal(signal.SIGCONT)
    wait_until(lambda: cluster.get_status(0)["connected_voter_count"] == 4, "the peer is back")


@pytest.mark.parametrize("path", ["/", "/status", "/metrics"])
def test_endpoints_are_read_only_and_show_no_payload(shared_cluster, stream_id, path):
    secret = b"confidential"
    # The repetitions begin at each offset within a group of base64.
    payload = b" ".join([secret] * 3)
    shared_cluster.create_client(pinned_node=0).open_stream(stream_id).append(payload)
    code, body = shared_cluster.request_path(0, path)
    assert code == 200
    for encoded in [
        secret.decode(),
        secret.hex(),
        secret.hex().upper(),
        base64.b64encode(secret).decode(),
        ",".join(map(str, secret)),
    ]:
        assert encoded not in "".join(body.split())
    for method in ["POST", "PUT", "PATCH", "DELETE"]:
        assert shared_cluster.request_path(0, path, method)[0] == 405


def test_alerts_dashboard_and_manual_name_only_exported_metrics(cluster):
    cluster.provoke_evidence(broken_id=3, witness_id=0)
    cluster.wait_for_metric(0, ("nuvale_broken_enclave", "3"), 1)
    metrics = cluster.get_metrics(0)
    assert metrics["nuvale_evidence",] >= 1
    exported_names = {name for name, *_ in metrics} | {"nuvale_stage_duration_seconds"}
    manual_file = REPOSITORY / "docs/operate/monitoring.md"
    for path in [PROMETHEUS_DIRECTORY / "alerts.yml", DASHBOARD_FILE, manual_file]:
        used_names = set(METRIC_NAME.findall(path.read_text()))
        assert used_names
        assert used_names <= exported_names


def test_alert_rules_pass_their_unit_tests():
    run_command("promtool", "check", "config", "prometheus.yml", cwd=PROMETHEUS_DIRECTORY)
    run_command("promtool", "test", "rules", "alerts.test.yml", cwd=PROMETHEUS_DIRECTORY)


def test_each_alert_fires_in_a_unit_test_and_has_a_runbook() -> None:
    names = set(re.findall(r"- alert: (\w+)", (PROMETHEUS_DIRECTORY / "alerts.yml").read_text()))
    tests = (PROMETHEUS_DIRECTORY / "alerts.test.yml").read_text()
    assert set(re.findall(r"alertname: (\w+)\s+exp_alerts:\n", tests)) == names
    assert (
        set(re.findall(r"`(Nuvale\w+)`", (REPOSITORY / "docs/operate/runbooks.md").read_text()))
        == names
    )


def test_dashboard_queries_are_valid(tmp_path):
    panels = json.loads(DASHBOARD_FILE.read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    rules = [
        {"record": f"query_{index}", "expr": query.replace("$__rate_interval", "1m")}
        for index, query in enumerate(queries)
    ]
    rules_file = tmp_path / "rules.yml"
    rules_file.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    assert f"{len(queries)} rules found" in run_command("promtool", "check", "rules", rules_file)
