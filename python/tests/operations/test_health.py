"""Each cause must show in /readyz, `nuvale status`, the metrics, the log and the status page."""

import os
import signal
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from support import BINARY, LocalCluster, run_command, wait_until

AT_RISK = (
    "Appends are committing, but one more failure stops them. "
    "Runbook: Node not ready (docs/operate/runbooks.md)."
)
SMALL_SEGMENTS = "[storage]\nsegment_bytes = 65536\n"


def expect_cause(cluster: LocalCluster, page: Page, node_id: int, kind: str, text: str) -> None:
    cluster.wait_for_metric(node_id, ("nuvale_not_ready", kind), 1)
    assert cluster.get_metrics(node_id)["nuvale_ready",] == 0
    code, body = cluster.request_path(node_id, "/readyz")
    assert (code, text in body) == (503, True), body
    wait_until(
        lambda: text in cluster.run_status()["nodes"][node_id]["cause"], "`status` has the cause"
    )
    assert not cluster.run_status()["nodes"][node_id]["is_ready"]
    wait_until(lambda: text in str(cluster.read_log(node_id)), "the cause is logged")
    page.goto(cluster.get_monitor_url(node_id))
    expect(page.locator("#problem")).to_contain_text(text)


def expect_peer_state(cluster: LocalCluster, page: Page, node_id: int, state: str) -> None:
    """Expects node 1 to notice that `node_id` is unavailable."""
    cluster.wait_for_metric(1, ("nuvale_peer_available", str(node_id)), 0)
    page.goto(cluster.get_monitor_url(1))
    expect(page.locator("#nodes .bad")).to_have_text([state])
    expect(page.locator("#summary")).to_have_text(AT_RISK)


def test_blocked_log_write(stopped_cluster: LocalCluster, page: Page) -> None:
    cluster = stopped_cluster
    (cluster.directory / "nodes/3/node.toml").write_text(SMALL_SEGMENTS)
    cluster.start_all_nodes()
    # The log's thread blocks when it opens one of these to create a segment.
    for segment_index in range(2, 5):
        os.mkfifo(cluster.directory / f"nodes/3/data/log/{segment_index:010}.tmp")
    with cluster.run_load(node_id=1):
        expect_cause(cluster, page, 3, "disk_unavailable", "a disk write has been blocked")
        expect_peer_state(cluster, page, 3, "disk unavailable")


def test_hung_enclaves_on_an_idle_cluster(stopped_cluster: LocalCluster, page: Page) -> None:
    cluster, enclaves = stopped_cluster, []
    for node_id in [2, 3]:
        path = cluster.directory / f"{node_id}.sock"
        command = [BINARY, "enclave", "--cluster-dir", cluster.directory, "--node", node_id]
        enclaves.append(cluster.start_process(f"enclave-{node_id}", [*command, "--socket", path]))
        cluster.start_nodes([node_id], "--enclave-socket", path)
    cluster.start_nodes([0, 1])
    cluster.wait_until_ready(cluster.node_ids)
    for enclave in enclaves:
        enclave.send_signal(signal.SIGSTOP)
    expect_cause(cluster, page, 3, "enclave_unavailable", "the enclave has not answered")
    expect_cause(cluster, page, 0, "no_quorum", "2 nodes can vote, and a quorum is 3")
    expect(page.locator("#summary")).to_contain_text("Appends have stopped: 2 of 4 nodes can vote")
    for enclave in enclaves:
        enclave.send_signal(signal.SIGCONT)
    cluster.wait_until_ready(cluster.node_ids)


def test_blocked_consensus_thread(cluster: LocalCluster, page: Page) -> None:
    for task in Path(f"/proc/{cluster.processes[0].pid}/task").iterdir():
        with suppress(OSError):  # Another thread has ended.
            if (task / "comm").read_text() == "consensus\n":
                thread_id = task.name
    # That thread alone stops for an hour at its next wait for input, where it holds no lock.
    calls = "/^epoll_p?wait"
    options = ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=3600s"]
    cluster.start_process("strace", ["strace", "-p", thread_id, *options])
    with cluster.run_load(node_id=1):
        expect_cause(cluster, page, 0, "consensus_blocked", "the consensus thread has been blocked")
    wait_until(lambda: cluster.request_path(0, "/healthz")[0] == 503, "/healthz fails")


@contextmanager
def run_proxy(port: int, target_port: int, is_throttled: threading.Event) -> Iterator[None]:
    """Forwards loopback connections, each at 40 kB/s while `is_throttled` is set."""

    def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(4000):
                destination.sendall(data)
                time.sleep(is_throttled.is_set() * len(data) / 40_000)
            destination.shutdown(socket.SHUT_RDWR)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection(("127.0.0.1", target_port)) as target:
                for connection in (target, self.request):
                    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=(target, self.request)).start()
                copy_bytes(self.request, target)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    with Server(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield
        finally:
            server.shutdown()


def test_node_far_behind(stopped_cluster: LocalCluster, page: Page) -> None:
    # All peers dial node 0, whose fourth port is unused.
    cluster, is_throttled, port = stopped_cluster, threading.Event(), stopped_cluster.base_port + 3
    (cluster.directory / "nodes/0/node.toml").write_text(f'peer_listen_address="127.0.0.1:{port}"')

    def get_metrics_if_lagging():
        metrics = cluster.get_metrics(0)
        return metrics if metrics["nuvale_not_ready", "lagging"] else None

    with run_proxy(cluster.base_port, port, is_throttled):
        cluster.start_all_nodes()
        is_throttled.set()
        with cluster.run_load(node_id=1, entry_bytes=20_000):
            metrics = wait_until(get_metrics_if_lagging, "the cause is `lagging`")
            assert metrics["nuvale_lag_seconds",] > 5
            assert metrics["nuvale_ready",] == 0
            # The lag decreases at each commit, so the cause is stable only far above 5 s.
            wait_until(
                lambda: cluster.get_metrics(0)["nuvale_lag_seconds",] > 10, "the lag exceeds 10 s"
            )
            expect_cause(cluster, page, 0, "lagging", "s behind: it has")
            expect_peer_state(cluster, page, 0, "lagging")
        is_throttled.clear()
        cluster.wait_until_ready(cluster.node_ids)


def test_node_that_is_wrong_about_its_votes(cluster: LocalCluster, page: Page) -> None:
    # `censor` ends its views, in which its certificates would carry its votes.
    cluster.set_fault(3, "withhold-votes,censor")
    with cluster.run_load(node_id=1):
        expect_cause(cluster, page, 3, "votes_not_counted", "without counting its votes")
        expect_peer_state(cluster, page, 3, "votes not counted")
        cluster.set_fault(3, "none")
        cluster.wait_until_ready(cluster.node_ids)


def test_stall_that_no_node_can_explain(cluster: LocalCluster, page: Page) -> None:
    for node_id in cluster.node_ids:
        cluster.set_fault(node_id, "withhold-votes")
    with ThreadPoolExecutor() as pool:
        receipt = pool.submit(cluster.create_client().open_stream().append, b"entry")
        for node_id in cluster.node_ids:
            expect_cause(cluster, page, node_id, "commits_stalled", "entries are waiting")
        expect(page.locator("#summary")).to_have_text(
            "Appends have stopped, although 4 of 4 nodes can vote. "
            "Runbook: Appends stalled (docs/operate/runbooks.md)."
        )
        expect(page.locator("#latency")).to_contain_text("over")
        for node_id in cluster.node_ids:
            cluster.set_fault(node_id, "none")
    assert receipt.result().position == 0
    cluster.wait_until_ready(cluster.node_ids)


def test_idle_cluster_stays_ready(cluster: LocalCluster) -> None:
    cluster.create_client().open_stream().append(b"entry")
    record_count = len(cluster.read_log(0))
    end_s = cluster.get_status(0)["uptime_seconds"] + 7
    wait_until(lambda: cluster.get_status(0)["uptime_seconds"] > end_s, "the timeout has passed")
    assert "not ready" not in str(cluster.read_log(0)[record_count:])
    status, version = cluster.run_status(), run_command(BINARY, "--version").split()[1]
    assert status["tolerated_failure_count"] == 1
    for node in status["nodes"]:
        assert (node["version"], node["is_ready"], "cause" in node) == (version, True, False)
    assert cluster.get_metrics(0)["nuvale_build_info", version] == 1


def test_long_start_shows_its_progress(stopped_cluster: LocalCluster, page: Page) -> None:
    cluster, data_directory = stopped_cluster, stopped_cluster.directory / "nodes/0/data"
    (cluster.directory / "nodes/0/node.toml").write_text(SMALL_SEGMENTS)
    cluster.start_all_nodes()
    with cluster.run_load(node_id=0, entry_bytes=20_000):
        wait_until((data_directory / "log/0000000010.segment").exists, "the log has grown")
    cluster.stop_process(0)
    (data_directory / "index").rename(cluster.directory / "index")
    # The rebuild of the index blocks when it opens this segment.
    segment = data_directory / "log/0000000005.segment"
    segment.unlink()
    os.mkfifo(segment)

    cluster.start_nodes([0])
    wait_until(lambda: "replayed" in cluster.request_path(0, "/readyz")[1], "the replay runs")
    expect_cause(cluster, page, 0, "starting", "the node is starting: it has replayed")
    expect(page.locator("#summary")).to_contain_text("This node is starting")
    assert cluster.request_path(0, "/healthz") == (200, "ok\n")
    assert 0 < cluster.get_metrics(0)["nuvale_replay_progress_ratio",] < 1
    assert cluster.create_client().open_stream(1).append(b"entry").sequence == 0
    assert cluster.stop_process(0, signal.SIGTERM) == 0


def test_rolling_wipe_stops_before_the_last_copies(cluster: LocalCluster, page: Page) -> None:
    payloads = [b"%010000d" % index for index in range(1500)]
    cluster.create_client().open_stream().append_many(payloads)
    settings_files = [cluster.directory / f"nodes/{node_id}/node.toml" for node_id in [0, 1]]
    for path in settings_files:
        path.write_text("join = {min_lag_entries = 100, history_bytes_per_second = 1}")
    page.goto(cluster.get_monitor_url(3))
    cluster.wipe_node(0)
    cluster.wait_until_ready(cluster.node_ids)
    expect(page.locator("#summary.warning")).to_contain_text(
        "History is missing on node 0. Runbook: Incomplete copies"
    )

    cluster.wipe_node(1)
    cluster.wait_for_metric(1, ("nuvale_not_ready", "history_missing"), 1)
    for node_id in cluster.node_ids:
        cluster.wait_for_metric(node_id, ("nuvale_available_voters",), 4)
        cluster.wait_for_metric(node_id, ("nuvale_history_at_risk",), 1)
    status = cluster.run_status(expected_code=1)
    assert [node["is_ready"] for node in status["nodes"]] == [False, False, True, True]
    assert (status["complete_copy_count"], status["tolerated_failure_count"]) == (2, 0)
    expect(page.locator("#summary.bad")).to_contain_text(
        "Only 2 reachable nodes have the whole ledger, so erase no disk."
    )
    expect(page.locator("#nodes .warning")).to_have_text(["history missing"] * 2)
    assert cluster.create_client().open_stream(1).append(b"entry").position == 1500

    for node_id, path in enumerate(settings_files):
        path.write_text("")
        cluster.stop_process(node_id)
        cluster.start_nodes([node_id])
        cluster.wait_until_ready(cluster.node_ids)
    expect(page.locator("#summary.good")).to_contain_text("No action is needed.")

    # After these wipes, no node has its original copy.
    for node_id in [2, 3]:
        cluster.wipe_node(node_id)
        cluster.wait_until_ready(cluster.node_ids)
    for node_id in cluster.node_ids:
        leaves = cluster.create_client(pinned_node=node_id).read()
        assert [leaf.payload for leaf in leaves if leaf.payload] == [*payloads, b"entry"]


@pytest.mark.parametrize("has_archive", [False, True])
def test_segments_that_no_node_has(
    stopped_cluster: LocalCluster, page: Page, has_archive: bool
) -> None:
    cluster, pattern = stopped_cluster, "log/000000000[1-4].segment"
    for path in cluster.directory.glob("nodes/*/node.toml"):
        cluster.initialize_archive(path.parent / "archive", path.parent.name)
        archive = f'archive = {{url = "file://{path.parent}/archive", max_local_bytes = 1}}\n'
        path.write_text(has_archive * archive + SMALL_SEGMENTS + "scrub_pause_ms = 200")
    cluster.start_all_nodes()
    writer = cluster.create_client().open_stream()
    # The segments of the last 192 blocks are not archived.
    for _ in range(300):
        writer.append(os.urandom(10_000))
    if has_archive:
        wait_until(
            lambda: not any(cluster.directory.glob(f"nodes/*/data/{pattern}")),
            "the segments are evicted",
        )
    # A running node could repair its segments from a peer that still has them.
    for process in cluster.processes.values():
        process.send_signal(signal.SIGSTOP)
    for path in list(cluster.directory.rglob(pattern)):
        path.unlink()
    for process in cluster.processes.values():
        process.send_signal(signal.SIGCONT)
    for node_id in cluster.node_ids:
        cluster.wait_for_metric(node_id, ("nuvale_not_ready", "data_damaged"), 1)
        cluster.wait_for_metric(node_id, ("nuvale_history_at_risk",), 1)
    assert cluster.run_status(expected_code=1)["is_history_at_risk"]
    page.goto(cluster.get_monitor_url(0))
    expect(page.locator("#summary")).to_contain_text(
        "No reachable node has the whole ledger, so erase no disk. Data awaits repair on nodes 0, 1"
    )


def test_peer_of_another_ledger(stopped_cluster: LocalCluster, page: Page) -> None:
    cluster = stopped_cluster
    cluster.start_nodes([0, 1, 2])
    cluster.wait_until_ready([0, 1, 2])
    genesis = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(genesis.replace("test_ledger = true", "test_ledger = false"))
    cluster.start_nodes([3])
    page.goto(cluster.get_monitor_url(0))
    expect(page.locator("#nodes .bad")).to_contain_text("compare the two cluster.toml")
    page.goto(cluster.get_monitor_url(3))
    expect(page.locator("#summary")).to_contain_text("stopped at this node: it reaches 1 of 4")
    expected = f"disconnected: it has ledger {cluster.get_status(0)['ledger_id']}"
    expect(page.locator("#nodes .bad")).to_contain_text([expected] * 3)


def test_node_with_another_nodes_key_displaces_nobody(cluster: LocalCluster, page: Page) -> None:
    cluster.stop_process(3)
    key_file = cluster.directory / "nodes/3/host.key"
    key_file.unlink()
    key_file.hardlink_to(cluster.directory / "nodes/2/host.key")
    cluster.start_nodes([3])
    assert wait_until(cluster.processes[3].poll, "node 3 exits") == 2
    assert "It is the host key of node 2" in (cluster.directory / "3.log").read_text()
    with cluster.run_load(node_id=2):
        expect_peer_state(cluster, page, 3, "disconnected")
