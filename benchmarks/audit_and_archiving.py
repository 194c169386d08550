#!/usr/bin/env python3
"""Times the audit, and appends while nodes archive. See docs/reference/performance.md.

Usage: audit_and_archiving.py BUILD_DIRECTORY SCENARIO...
BUILD_DIRECTORY has nuvale and examples/generate_ledger. Each scenario prints one line:
  audit-peak:PAYLOAD_MB, audit-average:PAYLOAD_MB   blocks of 150 entries, or of 3
  archiving:NODE_COUNT                              that many nodes archive to /dev/shm
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from ledger_age import BASE_PORT, Cluster, Figures, measure_seconds, start_cluster

BLOCK_OPTIONS = {
    "audit-peak": [],
    "audit-average": ["--submissions-per-block=3", "--entries-per-submission=1.05"],
}


def enable_archive(cluster: Cluster, node_id: int, directory: Path, max_local_mb: int) -> None:
    directory.mkdir()
    cluster.run_command(f"archive init --node {node_id} {directory.as_uri()}")
    settings = (
        f"[archive]\nurl = '{directory.as_uri()}'\nmax_local_bytes = {max_local_mb}_000_000\n"
    )
    (cluster.directory / f"nodes/{node_id}/node.toml").write_text(settings)


def measure_audit(build: Path, options: list[str], payload_mb: int, directory: Path) -> Figures:
    """The audit reads past the page cache."""
    command = [str(build / "examples/generate_ledger"), str(directory), *options]
    command += [f"--payload-mb={payload_mb}", f"--base-port={BASE_PORT}"]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    os.sync()
    cluster = Cluster(build / "nuvale", directory)
    del cluster.environment["NUVALE_KEY"]
    duration_s = measure_seconds(lambda: cluster.run_command("audit --data-dir nodes/0/data"))
    return {"payload_gb_per_s": payload_mb / 1000 / duration_s}


def measure_archiving(build: Path, node_count: int, directory: Path) -> Figures:
    """Takes 50,000 appends/s for 14 s, which is about 10 times `max_local_bytes`."""
    with start_cluster(build, [], has_archives=False) as cluster:
        for node_id in range(node_count):
            cluster.stop_node(node_id)
            enable_archive(cluster, node_id, directory / str(node_id), max_local_mb=40)
            cluster.start_node(node_id)
            cluster.wait_until_ready()
        p99_ms = cluster.measure_p99_ms(rate_scale=1 / 3, duration_s=14)
    archived_bytes = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
    return {"p99_ms": p99_ms, "archived_mb": archived_bytes / 1e6}


def measure_scenario(build: Path, scenario: str) -> Figures:
    name, count = scenario.split(":")
    with tempfile.TemporaryDirectory(dir="/dev/shm" if name == "archiving" else None) as directory:
        if name == "archiving":
            return measure_archiving(build, int(count), Path(directory))
        return measure_audit(build, BLOCK_OPTIONS[name], int(count), Path(directory))


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    for scenario in sys.argv[2:]:
        figures = measure_scenario(Path(sys.argv[1]).resolve(), scenario)
        print(scenario, *(f"{name} {value:.4g}" for name, value in figures.items()), flush=True)
