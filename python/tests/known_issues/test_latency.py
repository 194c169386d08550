"""The latency targets that one machine can show to be missed. Only a release build can meet one."""

import json
import re
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from failure_support import expect_failure
from support import BINARY, PORTS_PER_NODE, REPOSITORY, reserve_ports, run_command

MAX_P99_MS = 50


def measure_p99_ms(directory, node_count, workload_name, rate_scale):
    workload, report = directory / "workload.toml", directory / "report.json"
    text = (REPOSITORY / f"workloads/{workload_name}.toml").read_text()
    workload.write_text(re.sub(r"duration_s = \d+", "duration_s = 2", text))
    cluster_option = f"--cluster-dir={directory / 'ledger'}"
    with ExitStack() as resources:
        base_port = reserve_ports(PORTS_PER_NODE * node_count, resources)
        options = [cluster_option, f"--nodes={node_count}", f"--base-port={base_port}"]
        cluster = subprocess.Popen([BINARY, "dev", *options], stdout=subprocess.PIPE)
        resources.enter_context(cluster)
        resources.callback(cluster.terminate)
        assert b"ready\n" in cluster.stdout
        options = [f"--workload={workload}", f"--rate-scale={rate_scale}", f"--json={report}"]
        run_command(BINARY, "bench", cluster_option, *options)
    return json.loads(report.read_text())["total"]["p99_ms"]


@pytest.mark.parametrize(
    ("node_count", "workload_name", "rate_scale"), [(7, "uniform", 1), (31, "peak", 0.1)]
)
def test_p99_is_under_50_ms(tmp_path, node_count, workload_name, rate_scale):
    with tempfile.TemporaryDirectory(dir=tmp_path) as directory:
        p99_ms = measure_p99_ms(Path(directory), node_count, workload_name, rate_scale)
    expect_failure(p99_ms < MAX_P99_MS)
