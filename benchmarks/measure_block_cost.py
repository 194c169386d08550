#!/usr/bin/env python3
"""Prints what one block costs one node of a new local ledger, under the workload `peak` at --rate.

The first line has the totals, and the second the mean stages in microseconds. The third has each
kind of thread's microseconds of CPU time and wake-ups per block and node. Linux only.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from pathlib import Path

from trace_stalls import (
    STAGE_PATTERN,
    WARMUP_S,
    WORKLOADS,
    plan_seconds,
    read_machine_counters,
    run_cluster,
    sleep_until,
)

PEAK_RATE = 150_000
COUNTER_PATTERN = re.compile(r"^nuvale_(committed_blocks|peer_socket_writes)_total (\S+)", re.M)
MIN_PRINTED_CPU_US = 5
# The time to open the streams, which suffices for 31 nodes.
SETUP_S = 10

Counters = collections.defaultdict[str, float]


def add_thread_counters(process_id: int, counters: Counters) -> None:
    """Adds the CPU time and the wake-ups of the threads of `process_id` and of its descendants."""
    is_enclave = "enclave" in Path(f"/proc/{process_id}/cmdline").read_text().split("\0--")[0]
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            name = "enclave" if is_enclave else (task / "comm").read_text().strip()
            counters[f"cpu_us.{name}"] += int((task / "schedstat").read_text().split()[0]) / 1000
            switches = (task / "status").read_text().partition("\nvoluntary_ctxt_switches:")[2]
            counters[f"wakes.{name}"] += int(switches.split()[0])
            for child_id in (task / "children").read_text().split():
                add_thread_counters(int(child_id), counters)


def read_counters(cluster: Path, process_id: int) -> Counters:
    counters: Counters = collections.defaultdict(float, read_machine_counters(cluster))
    counters["time_s"] = time.monotonic()
    add_thread_counters(process_id, counters)
    for node in tomllib.loads((cluster / "cluster.toml").read_text())["nodes"]:
        url = f"http://127.0.0.1:{int(node['peer_address'].rpartition(':')[2]) + 2}/metrics"
        with urllib.request.urlopen(url) as response:
            text = response.read().decode()
        for name, value in COUNTER_PATTERN.findall(text):
            counters[name] += float(value)
        for part, stage, value in STAGE_PATTERN.findall(text):
            counters[f"{part}.{stage}"] += float(value)
        counters["node_count"] += 1
    return counters


def print_costs(start: Counters, end: Counters, report_path: Path) -> None:
    def select_increases(prefix: str) -> dict[str, float]:
        names = [name for name in end if name.startswith(prefix)]
        return {name.removeprefix(prefix): end[name] - start[name] for name in names}

    report, increases = json.loads(report_path.read_text()), select_increases("")
    total, duration_s = report["total"], increases["time_s"]
    block_count = increases["committed_blocks"]
    cpu_us, wakes, counts = map(select_increases, ("cpu_us.", "wakes.", "count."))
    print(
        f"p50_ms {total['p50_ms']:.1f} p99_ms {total['p99_ms']:.1f}",
        f"failed {total['failed_count']} view_changes {report['view_change_count']}",
        f"node_cores {sum(cpu_us.values()) / 1e6 / duration_s:.2f}",
        f"steal {increases['steal_cores'] / duration_s:.1f}",
        f"blocks/s {block_count / end['node_count'] / duration_s:.0f}",
        f"MB/s {increases['written_mb'] / duration_s:.0f}",
        f"requests {increases['writes_k'] * 1000 / block_count:.1f}",
        f"sends {increases['peer_socket_writes'] / block_count:.1f}",
        f"wakes {sum(wakes.values()) / block_count:.1f}",
    )
    stage_sums = select_increases("sum.").items()
    print(*(f"{name} {sum_s * 1e6 / max(counts[name], 1):.0f}" for name, sum_s in stage_sums))
    names = [name for name in cpu_us if cpu_us[name] >= MIN_PRINTED_CPU_US * block_count]
    names.sort(key=lambda name: -cpu_us[name])
    print(*(f"{it} {cpu_us[it] / block_count:.0f}/{wakes[it] / block_count:.1f}" for it in names))


def measure_costs(arguments: argparse.Namespace, directory: Path) -> None:
    cluster, workload, report_path = (directory / it for it in ("cluster", "load.toml", "report"))
    text = (WORKLOADS / "peak.toml").read_text()
    text = text.replace("duration_s = 15", f"duration_s = {arguments.duration_s}")
    workload.write_text(re.sub(r"seed = \d+", f"seed = {random.randrange(2**32)}", text))
    with run_cluster(arguments, cluster) as process_id:
        seconds = plan_seconds(arguments.duration_s, SETUP_S)
        command = [arguments.executable, "bench", f"--cluster-dir={cluster}"]
        command += [f"--workload={workload}", f"--rate-scale={arguments.rate / PEAK_RATE}"]
        command += [f"--json={report_path}", f"--start-at={seconds.start}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
            sleep_until(seconds.start + WARMUP_S + 0.5)
            start = read_counters(cluster, process_id)
            sleep_until(seconds.stop - 0.3)
            end = read_counters(cluster, process_id)
        if bench.returncode:
            sys.exit(f"`nuvale bench` exited with {bench.returncode}")
    print_costs(start, end, report_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable", type=os.path.abspath, help="the path of `nuvale`")
    parser.add_argument("--rate", type=int, default=3000, help="appends per second")
    parser.add_argument("--dev-option", action="append", default=[], help="for `nuvale dev`")
    parser.add_argument("--duration-s", type=int, default=10, help="without 2 s of warmup")
    parser.add_argument("--directory", default=".", help="on the disk to be measured")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="blocks-", dir=arguments.directory) as directory:
        measure_costs(arguments, Path(directory).resolve())


if __name__ == "__main__":
    main()
