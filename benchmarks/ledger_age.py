#!/usr/bin/env python3
"""Times the operations that must not slow down with a ledger's age. See journal/ledger-age.md.

Usage: ledger_age.py BUILD_DIRECTORY SCENARIO...
BUILD_DIRECTORY has nuvale and examples/generate_ledger. Each scenario prints one line:
  state:VARIANT          VARIANT is new, streams (409,600) or epochs (4,000)
  history:PAYLOAD_MB, archive:PAYLOAD_MB
"""

import json
import mmap
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

NODE_IDS = range(7)
BASE_PORT = int(os.environ.get("BASE_PORT", "23400"))
PEAK_WORKLOAD = Path(__file__).parent.parent / "workloads/peak.toml"
VARIANTS = {
    "new": [],
    "streams": ["--payload-mb=10", "--idle-streams-per-member=1014"],
    "epochs": ["--payload-mb=10", "--epoch-count=4000"],
}
Figures = dict[str, float]


def wait_until(condition: Callable[[], object], timeout_s: float = 100) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after {timeout_s} s")
        time.sleep(0.01)


def measure_seconds(operation: Callable[[], object]) -> float:
    start = time.monotonic()
    operation()
    return time.monotonic() - start


class Cluster:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable, self.directory = str(executable), directory
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.environment = {
            **os.environ,
            "NUVALE_CLUSTER": str(directory),
            "NUVALE_KEY": str(directory / "operators/0.key"),
        }

    def run_command(self, arguments: str) -> None:
        command = [self.executable, *arguments.split()]
        result = subprocess.run(
            command, cwd=self.directory, env=self.environment, input=b"entry", capture_output=True
        )
        if result.returncode:
            raise RuntimeError(f"nuvale {arguments}: {result.stderr.decode()}")

    def start_node(self, node_id: int) -> None:
        command = [self.executable, "node", f"--cluster-dir={self.directory}", f"--node={node_id}"]
        with (self.directory / f"{node_id}.log").open("a") as log:
            self.processes[node_id] = subprocess.Popen(command, stderr=log)

    def stop_node(self, node_id: int) -> None:
        self.processes[node_id].terminate()
        self.processes.pop(node_id).wait()

    def read_metric(self, node_id: int, name: str) -> float:
        """Returns 0 if the node does not answer."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            url = f"http://127.0.0.1:{BASE_PORT + 4 * node_id + 2}/metrics"
            text = opener.open(url, timeout=5).read().decode()
        except OSError:
            return 0
        match = re.search(rf"^nuvale_{name} (\S+)", text, re.MULTILINE)
        return float(match[1]) if match else 0

    def wait_until_ready(self) -> None:
        wait_until(lambda: all(self.read_metric(it, "ready") for it in self.processes))

    def read_peak_mib(self, node_id: int) -> float:
        status = Path(f"/proc/{self.processes[node_id].pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) / 1024

    def read_cpu_seconds(self, node_id: int) -> float:
        fields = Path(f"/proc/{self.processes[node_id].pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def stop_and_erase_node(self, node_id: int) -> None:
        self.stop_node(node_id)
        shutil.rmtree(self.directory / f"nodes/{node_id}/data")

    def measure_p99_ms(
        self, rate_scale: float, duration_s: int, operation: Callable[[], object] | None = None
    ) -> float:
        """The median of each second's p99, over the seconds of `operation` if there is one."""
        workload, report = self.directory / "workload.toml", self.directory / "report.json"
        text = PEAK_WORKLOAD.read_text().replace("duration_s = 15", f"duration_s = {duration_s}")
        workload.write_text(text)
        start_time = time.time() + 2
        command = [self.executable, "bench", f"--cluster-dir={self.directory}", f"--json={report}"]
        command += [f"--workload={workload}", f"--rate-scale={rate_scale}"]
        command += [f"--start-at={start_time:.3f}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as bench:
            time.sleep(start_time + 2 - time.time())
            second_count = round(measure_seconds(operation) + 0.5) if operation else duration_s
            errors = bench.communicate()[1].decode()
        if bench.returncode:
            raise RuntimeError(f"nuvale bench: {errors}")
        result = json.loads(report.read_text())
        if result["total"]["failed_count"]:
            raise RuntimeError(f"{result['total']['failed_count']} appends have failed")
        seconds = result["seconds"][2 : 2 + second_count]
        return statistics.median(float(second["p99_ms"]) for second in seconds)


@contextmanager
def start_cluster(build: Path, options: list[str], has_archives: bool) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        generate = [build / "examples/generate_ledger", directory, "--copy-count=7", *options]
        initialize = [build / "nuvale", "init", f"--cluster-dir={directory}", "--members=400"]
        command = [*(generate if options else initialize), f"--base-port={BASE_PORT}"]
        subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
        os.sync()
        cluster = Cluster(build / "nuvale", Path(directory))
        for node_id in NODE_IDS if has_archives else []:
            Path(directory, f"archive-{node_id}").mkdir()
            url = f"file://{directory}/archive-{node_id}"
            cluster.run_command(f"archive init --node {node_id} {url}")
            settings = f"[archive]\nurl = '{url}'\nmax_local_bytes = 600_000_000\n"
            settings += "[storage]\nsegment_bytes = 67_108_864\n"
            (cluster.directory / f"nodes/{node_id}/node.toml").write_text(settings)
        try:
            for node_id in NODE_IDS:
                cluster.start_node(node_id)
            cluster.wait_until_ready()
            yield cluster
        finally:
            for process in cluster.processes.values():
                process.kill()
                process.wait()


def measure_state(cluster: Cluster) -> Figures:
    def measure_command_ms(command: str) -> float:
        durations_s = [measure_seconds(lambda: cluster.run_command(command)) for _ in range(21)]
        return 1000 * statistics.median(durations_s)

    figures = {
        "status_ms": measure_command_ms("status --key members/0.key"),
        "append_ms": measure_command_ms("append --key members/0.key --stream 1 --lines -"),
        "audit_s": measure_seconds(lambda: cluster.run_command("audit --key auditor.key")),
        # This load also gives the joining node the 250,000 entries that it must lack.
        "peak_p99_ms": cluster.measure_p99_ms(1, 6),
    }
    restart_seconds, cpu_seconds = [], []
    for _ in range(3):
        cluster.stop_node(5)
        cluster.start_node(5)
        restart_seconds.append(measure_seconds(cluster.wait_until_ready))
        cpu_seconds.append(cluster.read_cpu_seconds(5))
    figures |= {
        "restart_s": statistics.median(restart_seconds),
        "restart_cpu_s": statistics.median(cpu_seconds),
        "restart_mib": cluster.read_peak_mib(5),
        "before_join_mib": max(map(cluster.read_peak_mib, NODE_IDS)),
    }
    cluster.stop_and_erase_node(5)
    cluster.start_node(5)
    figures["join_s"] = measure_seconds(cluster.wait_until_ready)
    return figures | {"join_mib": max(map(cluster.read_peak_mib, NODE_IDS))}


def measure_write_mb_s(directory: Path) -> float:
    """Synchronous direct writes of 4 MiB into allocated space, like those of a log."""
    buffer, write_count = mmap.mmap(-1, 4 << 20), 64
    buffer.write(os.urandom(len(buffer)))
    path = directory / "write-probe"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)
    os.posix_fallocate(descriptor, 0, write_count * len(buffer))
    duration_s = measure_seconds(lambda: [os.write(descriptor, buffer) for _ in range(write_count)])
    os.close(descriptor)
    path.unlink()
    return write_count * len(buffer) / 1e6 / duration_s


def measure_read_mb_s(paths: list[Path]) -> float:
    """Direct reads of 16 MiB, which the kernel splits into parallel requests."""
    buffer, byte_count, start = mmap.mmap(-1, 16 << 20), 0, time.monotonic()
    for path in paths:
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
        while (length := os.readv(descriptor, [buffer])) == len(buffer):
            byte_count += length
        os.close(descriptor)
    return byte_count / 1e6 / (time.monotonic() - start)


def measure_history(cluster: Cluster, has_archives: bool) -> Figures:
    log_directory = cluster.directory / "nodes/0/data/log"
    if has_archives:
        wait_until(lambda: len(list(log_directory.glob("*.segment"))) <= 4, 600)
        name = "archive_backlog_bytes"
        wait_until(lambda: not any(cluster.read_metric(it, name) for it in NODE_IDS), 600)
    figures = {"read_mb_s": measure_read_mb_s(sorted(log_directory.glob("*.segment")))}
    figures["idle_p99_ms"] = cluster.measure_p99_ms(0.02, 4)

    def verify_copy() -> None:
        command = "status --verify --node 0"
        figures["verify_s"] = measure_seconds(lambda: cluster.run_command(command))

    def fetch_history() -> None:
        cluster.start_node(5)
        wait_until(lambda: cluster.read_metric(5, "history_fetched_bytes_total"))
        samples: list[tuple[float, float]] = []

        def record_sample() -> float:
            fetched_mb = cluster.read_metric(5, "history_fetched_bytes_total") / 1e6
            samples.append((time.monotonic(), fetched_mb))
            return cluster.read_metric(5, "history_complete")

        wait_until(record_sample, 600)
        end_time, end_mb = samples[-1]
        # The rate starts low, which matters only to a short history.
        middle = max(sample for sample in samples if sample[1] <= max(end_mb / 2, samples[0][1]))
        for name, (start_time, start_mb) in [("fetch", samples[0]), ("second_half", middle)]:
            figures[f"{name}_mb_s"] = (end_mb - start_mb) / (end_time - start_time + 1e-9)

    figures["verify_p99_ms"] = cluster.measure_p99_ms(0.02, 4, verify_copy)
    cluster.stop_and_erase_node(5)
    figures["fetch_p99_ms"] = cluster.measure_p99_ms(0.02, 6, fetch_history)
    figures["write_mb_s"] = measure_write_mb_s(cluster.directory)
    cluster.wait_until_ready()
    cluster.run_command("configuration propose --remove 6 --max-faulty 1 --output change.json")
    for operator_id in range(5):
        cluster.run_command(f"configuration sign --key operators/{operator_id}.key change.json")
    submit = "configuration submit --timeout 60s change.json"
    figures["removal_s"] = measure_seconds(lambda: cluster.run_command(submit))
    for node_id in NODE_IDS:
        cluster.stop_node(node_id)
    export = "recovery export --cluster-dir . --node 0 --output 0.report"
    return figures | {"export_s": measure_seconds(lambda: cluster.run_command(export))}


def main() -> None:
    build, *scenarios = sys.argv[1:]
    for scenario in scenarios:
        kind, argument = scenario.split(":")
        options = VARIANTS.get(argument, [f"--payload-mb={argument}"])
        with start_cluster(Path(build).resolve(), options, kind == "archive") as cluster:
            if kind == "state":
                figures = measure_state(cluster)
            else:
                figures = measure_history(cluster, kind == "archive")
        print(scenario, *(f"{name}={value:.4g}" for name, value in figures.items()), flush=True)


if __name__ == "__main__":
    main()
