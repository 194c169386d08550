#!/usr/bin/env python3
"""Prints, for each second of a load, the latency beside the state of the disk and of the machine.

With --executable, the load is a workload on a new local ledger. Without it, seven plain writers
imitate that ledger's logs, which shows the stalls that the disk has by itself. Linux only.
"""

import argparse
import collections
import contextlib
import itertools
import json
import mmap
import multiprocessing
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

WORKLOADS = Path(__file__).parent.parent / "workloads"
WARMUP_S, SETUP_S, WRITER_COUNT = 2, 3, 7
WRITE_BYTES, SEGMENT_BYTES, PAGE_BYTES = 256 << 10, 256 << 20, 4096
STAGES = ("write_log", "sign_vote", "commit")
STAGE_PATTERN = re.compile(r'nuvale_stage_duration_seconds_(sum|count)\{stage="(\w+)"\} (\S+)')

Series = dict[str, list[float]]


def sleep_until(unix_time_s: float) -> None:
    time.sleep(max(0.0, unix_time_s - time.time()))


def time_calls(call: Callable[[], object], seconds: range, interval_s: float) -> list[float]:
    """Returns the duration in ms of the longest call that starts in each of the Unix `seconds`."""
    durations_ms, due_s = [0.0] * len(seconds), float(seconds.start)
    sleep_until(due_s)
    while (start_s := time.time()) < seconds.stop:
        call()
        index = int(start_s) - seconds.start
        durations_ms[index] = max(durations_ms[index], (time.time() - start_s) * 1000)
        sleep_until(due_s := due_s + interval_s)
    return durations_ms


def open_synchronous_file(path: Path) -> int:
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)


def probe_disk(directory: Path, seconds: range) -> list[float]:
    descriptor, page = open_synchronous_file(directory / "probe"), mmap.mmap(-1, PAGE_BYTES)
    return time_calls(lambda: os.pwrite(descriptor, page, 0), seconds, 0.02)


def probe_scheduler(seconds: range) -> list[float]:
    return time_calls(lambda: time.sleep(0.002), seconds, 0)


def write_log(path: Path, seconds: range, megabytes_per_s: float, overwrites: bool) -> list[float]:
    descriptor, buffer = open_synchronous_file(path), mmap.mmap(-1, WRITE_BYTES)
    offsets = itertools.count(0, WRITE_BYTES)
    buffer.write(random.randbytes(WRITE_BYTES))

    def write_buffer() -> None:
        offset = next(offsets) % SEGMENT_BYTES if overwrites else next(offsets)
        if offset % SEGMENT_BYTES == 0:
            os.posix_fallocate(descriptor, offset, SEGMENT_BYTES)
        os.pwrite(descriptor, buffer, offset)

    return time_calls(write_buffer, seconds, WRITE_BYTES / megabytes_per_s / 1e6)


def read_machine_counters(directory: Path) -> dict[str, float]:
    device = directory.stat().st_dev
    disk_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    disk = list(map(int, disk_path.read_text().split())) if disk_path.exists() else [0] * 17
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    memory = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    counters = {
        "written_mb": disk[6] * 512 / 1e6,
        "writes_k": disk[4] / 1000,
        "discarded_mb": disk[13] * 512 / 1e6,
        "cores": (sum(ticks[:3]) + sum(ticks[5:7])) / os.sysconf("SC_CLK_TCK"),
        "steal_cores": ticks[7] / os.sysconf("SC_CLK_TCK"),
        "faults_k": int(memory["pgfault"]) / 1000,
        "huge_faults": int(memory.get("thp_fault_alloc", 0)),
    }
    for path in Path("/proc/pressure").glob("*"):
        counters[f"{path.name}_wait_%"] = int(path.read_text().split()[4].split("=")[1]) / 1e4
    return counters


def read_stage_counters(metrics_url: str) -> dict[str, float]:
    with contextlib.suppress(OSError), urllib.request.urlopen(metrics_url, timeout=0.3) as response:
        matches = STAGE_PATTERN.findall(response.read().decode())
        return {f"{stage}.{part}": float(value) for part, stage, value in matches}
    return {}


def sample_counters(read_counters: Callable[[], dict[str, float]], seconds: range) -> Series:
    """Returns each counter's increase in each second. A failed read repeats the previous values."""
    samples: list[dict[str, float]] = [{}]
    for second in range(seconds.start, seconds.stop + 1):
        sleep_until(second)
        samples.append(samples[-1] | read_counters())
    pairs = list(itertools.pairwise(samples[1:]))
    return {name: [b.get(name, 0) - a.get(name, 0) for a, b in pairs] for name in samples[-1]}


def trace_machine(directory: Path, seconds: range, metrics_url: str = "") -> Series:
    def read_counters() -> dict[str, float]:
        stages = read_stage_counters(metrics_url) if metrics_url else {}
        return read_machine_counters(directory) | stages

    with ProcessPoolExecutor(2) as pool:
        disk = pool.submit(probe_disk, directory, seconds)
        scheduler = pool.submit(probe_scheduler, seconds)
        counters = sample_counters(read_counters, seconds)
        series = {"disk_probe_ms": disk.result(), "sleep_probe_ms": scheduler.result()}
    for stage in STAGES:
        totals = zip(*(counters.get(f"{stage}.{it}", []) for it in ("sum", "count")), strict=True)
        series[f"{stage}_ms"] = [1000 * sum_s / max(count, 1) for sum_s, count in totals]
    return series | {name: values for name, values in counters.items() if "." not in name}


def plan_seconds(duration_s: int, setup_s: int = SETUP_S) -> range:
    start_s = int(time.time()) + setup_s
    return range(start_s, start_s + WARMUP_S + duration_s)


def trace_writers(arguments: argparse.Namespace, directory: Path) -> Series:
    seconds = plan_seconds(arguments.duration_s)
    options = (seconds, arguments.megabytes_per_s / WRITER_COUNT, arguments.overwrite)
    with multiprocessing.Pool(WRITER_COUNT) as pool:
        jobs = [(directory / f"{index}.log", *options) for index in range(WRITER_COUNT)]
        writers = pool.starmap_async(write_log, jobs, chunksize=1)
        series = trace_machine(directory, seconds)
        return {"max_write_ms": list(map(max, *writers.get()))} | series


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace, cluster: Path) -> Iterator[int]:
    """Runs `nuvale dev`, yields its process ID, and then prints its most frequent warnings."""
    command = [arguments.executable, "dev", f"--cluster-dir={cluster}", *arguments.dev_option]
    command.append(f"--base-port={random.randrange(10_000, 30_000, 500)}")
    with tempfile.TemporaryFile("w+") as log:
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process:
            try:
                if not any(line.strip() == b"ready" for line in process.stdout or ()):
                    sys.exit("`nuvale dev` exited before it was ready")
                yield process.pid
            finally:
                process.terminate()
        log.seek(0)
        warnings = re.findall(r"(?:WARN|ERROR)\S* +(.{1,70})", re.sub(r"\d+", "", log.read()))
    for message, count in collections.Counter(warnings).most_common(3):
        print(f"{count} times: {message}")


def trace_ledger(arguments: argparse.Namespace, directory: Path) -> Series:
    cluster, workload, report_path = (directory / it for it in ("cluster", "load.toml", "report"))
    text = (WORKLOADS / f"{arguments.workload}.toml").read_text()
    text = text.replace("duration_s = 15", f"duration_s = {arguments.duration_s}")
    workload.write_text(re.sub(r"seed = \d+", f"seed = {random.randrange(2**32)}", text))
    with run_cluster(arguments, cluster):
        node = tomllib.loads((cluster / "cluster.toml").read_text())["nodes"][1]
        metrics_url = f"http://127.0.0.1:{int(node['peer_address'].rpartition(':')[2]) + 2}/metrics"
        seconds = plan_seconds(arguments.duration_s)
        command = [arguments.executable, "bench", f"--cluster-dir={cluster}"]
        command += [f"--workload={workload}", f"--rate-scale={arguments.rate_scale}"]
        command += [f"--json={report_path}", f"--start-at={seconds.start}"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
            series = trace_machine(directory, seconds, metrics_url)
        if bench.returncode:
            sys.exit(f"`nuvale bench` exited with {bench.returncode}")
    report = json.loads(report_path.read_text())
    total = report["total"]
    print(
        f"p50_ms {total['p50_ms']:.1f} p99_ms {total['p99_ms']:.1f}",
        f"failed {total['failed_count']} refused {total['refused_count']}",
        f"failed_reads {report['reads']['failed_count']}",
        f"view_changes {report['view_change_count']}",
    )
    return {"p99_ms": [second["p99_ms"] for second in report["seconds"]]} | series


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=os.path.abspath, help="the path of `nuvale`")
    parser.add_argument("--workload", default="peak", help="a file name in workloads/")
    parser.add_argument("--rate-scale", type=float, default=1.0, help="multiplies its rates")
    parser.add_argument("--dev-option", action="append", default=[], help="for `nuvale dev`")
    parser.add_argument("--duration-s", type=int, default=15, help="without 2 s of warmup")
    parser.add_argument("--megabytes-per-s", type=float, default=650, help="of all plain writers")
    parser.add_argument("--overwrite", action="store_true", help="plain writers reuse 256 MiB each")
    parser.add_argument("--directory", default=".", help="on the disk to be measured")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="stalls-", dir=arguments.directory) as directory:
        trace = trace_ledger if arguments.executable else trace_writers
        series = trace(arguments, Path(directory).resolve())
    os.sync()
    for name, values in series.items():
        if any(value >= 0.5 for value in values):
            print(name, *(f"{value:.0f}" for value in values))


if __name__ == "__main__":
    main()
