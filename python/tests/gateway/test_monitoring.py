"""The health routes, the metrics and the request log."""

import subprocess

from gateway_support import Gateway
from support import LocalCluster, wait_until


def test_readiness_follows_the_connection_to_the_ledger(stopped_cluster: LocalCluster) -> None:
    gateway = Gateway(stopped_cluster, timeout_s=0.5).start_process()

    def get_status(path: str) -> int:
        return gateway.send_request("GET", path, headers={"Authorization": ""}, prefix="").status

    assert [get_status(path) for path in ("/healthz", "/readyz", "/metrics")] == [200, 503, 401]
    wait_until(lambda: "not ready: no verified" in gateway.read_log_text(), "the cause is logged")
    stopped_cluster.start_all_nodes()
    wait_until(lambda: get_status("/readyz") == 200, "the gateway is ready")
    for node_id in stopped_cluster.node_ids:
        stopped_cluster.stop_process(node_id)
    wait_until(lambda: get_status("/readyz") == 503, "the gateway is not ready")


def test_requests_are_logged_and_counted(shared_cluster: LocalCluster, stream_id: int) -> None:
    gateway = Gateway(shared_cluster).start_process()
    gateway.put_entries(stream_id, 0, b"a\nb\nc")
    gateway.put_entries(stream_id, 1, b"another")
    wait_until(lambda: len(gateway.read_request_records()) == 2, "both requests are logged")
    route = "/v1/streams/{stream_id}/entries"
    names = "method", "route", "stream_id", "first_sequence", "entry_count", "status", "code"
    assert {tuple(map(record.get, names)) for record in gateway.read_request_records()} == {
        ("PUT", route, stream_id, 0, 3, 200, None),
        ("PUT", route, stream_id, 1, 1, 409, "sequence_conflict"),
    }
    assert gateway.get_metric("requests_total", method="PUT", route=route, status="409") == 1
    assert gateway.get_metric("request_duration_seconds_count", route=route) == 2
    assert gateway.get_metric("acknowledged_entries_total") == 3


def test_no_text_of_a_request_reaches_the_log_or_a_label(
    shared_cluster: LocalCluster, stream_id: int
) -> None:
    gateway = Gateway(shared_cluster).start_process("env", "RUST_LOG=trace")
    token = gateway.token
    requests = [
        ("PUT", f"/streams/{stream_id}/entries/0?access_token={token}"),
        ("PUT", f"/streams/{stream_id}/entries?first_sequence=1"),
        ("GET", f"/streams/{token}"),
        ("GET", f"/entries?since={token}&{token}=%0A"),
        ("GET", f"/{token}"),
        ("POST", "/verify"),
        (token, "/streams"),
    ]
    for method, path in requests:
        gateway.send_request(method, path, token, {"Content-Type": token, "User-Agent": token})
    wait_until(lambda: len(gateway.read_request_records()) == len(requests), "all are logged")
    assert gateway.get_metric("requests_total") == len(requests)
    metrics = gateway.send_request("GET", "/metrics", prefix="").body.decode()
    assert token not in gateway.read_log_text() + metrics


def test_an_unread_log_blocks_no_request(shared_cluster: LocalCluster) -> None:
    gateway = Gateway(shared_cluster)
    command = list(map(str, gateway.command))
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"ready\n"
            gateway.token = "wrong"
            # The pipe holds about 300 records.
            assert {gateway.send_request("GET", "/streams").status for _ in range(1000)} == {401}
        finally:
            process.kill()


def test_the_metrics_token_admits_only_the_metrics(
    shared_cluster: LocalCluster, stream_id: int
) -> None:
    token_file = shared_cluster.directory / f"metrics-{stream_id}.token"
    gateway = Gateway(shared_cluster, options=["--metrics-token-file", token_file]).start_process()
    headers = {"Authorization": f"Bearer {token_file.read_text()}"}
    assert gateway.send_request("GET", "/metrics", headers=headers, prefix="").status == 200
    assert gateway.put_entry(stream_id, 0, b"entry", headers=headers).status == 401
    for path in ("/v1/entries", f"/v1/streams/{stream_id}/entries", "/metrics/../v1/entries"):
        assert gateway.send_request("GET", path, headers=headers, prefix="").status == 401
