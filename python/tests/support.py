"""Runs real node processes on loopback. NUVALE_BINARY names the executable."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from prometheus_client.openmetrics.parser import text_string_to_metric_families

import nuvale

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("NUVALE_BINARY", REPOSITORY / "target/debug/nuvale")).resolve()
# Only a failing test waits this long.
TIMEOUT_S = 60
PORTS_PER_NODE = 4
CANDIDATE_PORTS = range(10_000, 20_000)
MEMBER_COUNT = 4

_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(condition, description, interval_s=0.02, timeout_s=TIMEOUT_S):
    """Returns the first true value of `condition()`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(interval_s)
    return value


def run_command(*arguments, expected_code=0, expected_error="", **options):
    """Returns the command's stdout."""
    result = subprocess.run(
        list(map(str, arguments)), capture_output=True, text=True, timeout=TIMEOUT_S, **options
    )
    assert result.returncode == expected_code, result.stdout[-2000:] + result.stderr[-2000:]
    assert expected_error in result.stderr, result.stderr[-2000:]
    return result.stdout


def reserve_ports(port_count, resources):
    """Finds free TCP ports, and holds the same UDP ports so that concurrent tests skip them."""
    for base_port in random.sample(CANDIDATE_PORTS, 100):
        with ExitStack() as sockets:
            try:
                for port in range(base_port, base_port + port_count):
                    reservation = sockets.enter_context(socket.socket(type=socket.SOCK_DGRAM))
                    reservation.bind(("127.0.0.1", port))
                    socket.create_server(("127.0.0.1", port)).close()
            except OSError:
                continue
            resources.enter_context(sockets.pop_all())
            return base_port
    raise AssertionError(f"found no {port_count} free ports")


class LocalCluster(ExitStack):
    """A local ledger. Leaving the context kills every process that it started."""

    def __init__(self, directory, node_count=4, is_test_ledger=True):
        super().__init__()
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.node_ids = range(node_count)
        self.processes = {}
        self.base_port = reserve_ports(PORTS_PER_NODE * node_count, self)
        run_command(
            *(BINARY, "init", "--cluster-dir", directory, "--nodes", node_count),
            *["--test-ledger"] * is_test_ledger,
            *("--members", MEMBER_COUNT, "--base-port", self.base_port),
        )

    def get_key_file(self, member_id=0):
        return self.directory / f"members/{member_id}.key"

    def create_client(self, member_id=0, client_class=nuvale.Client, **options):
        options.setdefault("timeout", TIMEOUT_S)
        cluster = nuvale.Cluster(self.cluster_file)
        return client_class(cluster, self.get_key_file(member_id), **options)

    def start_process(self, name, arguments, **options):
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(list(map(str, arguments)), stderr=log, **options)
        self.enter_context(process)
        self.callback(process.kill)
        self.processes[name] = process
        return process

    def initialize_archive(self, directory, *node_ids):
        directory.mkdir(parents=True, exist_ok=True)
        for node_id in node_ids:
            options = ["--cluster", self.cluster_file, "--node", node_id]
            run_command(BINARY, "archive", "init", *options, directory.as_uri())

    def start_nodes(self, node_ids, *extra_options):
        for node_id in node_ids:
            options = ["--cluster-dir", self.directory, "--node", node_id, "--log-format", "json"]
            self.start_process(node_id, [BINARY, "node", *options, *extra_options])

    def start_all_nodes(self):
        self.start_nodes(self.node_ids)
        self.wait_until_ready(self.node_ids)

    def stop_process(self, name, signal_number=signal.SIGKILL):
        """Returns the exit code."""
        self.processes[name].send_signal(signal_number)
        return self.processes[name].wait(TIMEOUT_S)

    def wipe_node(self, node_id: int, path: str = "data") -> None:
        """Kills the node, deletes `path` in its directory, and starts it."""
        self.stop_process(node_id)
        shutil.rmtree(self.directory / f"nodes/{node_id}" / path)
        self.start_nodes([node_id])

    def read_log(self, name):
        return list(map(json.loads, (self.directory / f"{name}.log").read_text().splitlines()))

    def get_monitor_url(self, node_id):
        return f"http://127.0.0.1:{self.base_port + PORTS_PER_NODE * node_id + 2}"

    def request_path(self, node_id, path, method="GET"):
        """Returns the status code and the body, or 0 and the cause if the node is unreachable."""
        request = urllib.request.Request(self.get_monitor_url(node_id) + path, method=method)
        try:
            with _opener.open(request, timeout=TIMEOUT_S) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as response:
            with response:
                return response.code, response.read().decode()
        except OSError as error:
            return 0, str(error)

    def get_status(self, node_id):
        return json.loads(self.request_path(node_id, "/status")[1])

    def get_metrics(self, node_id):
        """Maps `(name, *label_values)` to the value. The parser is strict about the format."""
        code, body = self.request_path(node_id, "/metrics")
        families = text_string_to_metric_families(body) if code else []
        samples = (sample for family in families for sample in family.samples)
        return {(sample.name, *sample.labels.values()): sample.value for sample in samples}

    def wait_until_ready(self, node_ids):
        wait_until(
            lambda: all(self.request_path(node_id, "/readyz")[0] == 200 for node_id in node_ids),
            f"nodes {list(node_ids)} are ready",
        )

    def wait_for_metric(self, node_id: int, series: tuple[str, ...], expected: float) -> None:
        wait_until(
            lambda: self.get_metrics(node_id).get(series) == expected,
            f"{series} of node {node_id} is {expected}",
        )

    def run_status(self, expected_code: int = 0) -> Any:
        identity = ["--cluster", self.cluster_file, "--key", self.get_key_file()]
        return json.loads(
            run_command(BINARY, "status", "--json", *identity, expected_code=expected_code)
        )

    def set_fault(self, node_id: int, behaviors: str) -> None:
        run_command(BINARY, "fault", "--cluster-dir", self.directory, "--node", node_id, behaviors)

    @contextmanager
    def run_load(self, node_id: int, entry_bytes: int = 1000) -> Iterator[None]:
        """Keeps appending through `node_id` as member 0, whether or not the entries commit."""
        client, must_stop = self.create_client(pinned_node=node_id, timeout=2), threading.Event()

        def append_until_stopped() -> None:
            while not must_stop.is_set():
                with suppress(nuvale.NuvaleError):
                    writer = client.open_stream()
                    while not must_stop.wait(0.005):
                        writer.append(os.urandom(entry_bytes))

        with ThreadPoolExecutor() as pool:
            appends = pool.submit(append_until_stopped)
            try:
                yield
            finally:
                must_stop.set()
        appends.result()

    def provoke_evidence(self, broken_id, witness_id):
        """Breaks the enclave of `broken_id`, and appends until `witness_id` holds the proof."""
        self.set_fault(broken_id, "equivocate")
        writer = self.create_client().open_stream()
        wait_until(
            lambda: (
                writer.append(b"entry")
                and any(
                    proof["node_id"] == broken_id
                    for proof in self.get_status(witness_id)["evidence"]
                )
            ),
            "evidence is found",
        )

    def change_configuration(self, *options, submit_options=(), **submit_expectations):
        """Proposes a change with `options`, has the operators sign it, and submits it."""
        proposal = self.directory / "change.json"

        def run_step(operator_id, step, *arguments, **run_options):
            key_file = self.directory / f"operators/{operator_id}.key"
            identity = ["--cluster", self.cluster_file, "--key", key_file]
            run_command(BINARY, "configuration", step, *identity, *arguments, **run_options)

        run_step(0, "propose", "--output", proposal, *options)
        for operator_id in self.node_ids:
            run_step(operator_id, "sign", proposal)
        run_step(0, "submit", proposal, *submit_options, **submit_expectations)
