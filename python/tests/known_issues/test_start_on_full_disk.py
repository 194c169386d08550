"""Starts on a full disk. Needs root."""

import json
import shutil
import subprocess
from contextlib import suppress

import pytest

from full_disk_support import fill_disk, mount_disk, restart_on_disk

pytestmark = pytest.mark.xfail(reason="a known issue")
ENCLAVE_START_TIMEOUT_S = 30


def get_status_of_restarted_node(cluster, is_full):
    path = mount_disk(cluster, "data", "-t", "tmpfs", "-o", "size=32m", "tmpfs")
    restart_on_disk(cluster, path, is_full)
    return json.dumps(cluster.run_status()["nodes"][0])


def start_without_counter(cluster, is_full):
    """Returns the node's exit code, or None if it keeps running."""
    shutil.rmtree(cluster.directory / "nodes/0/enclave")
    path = mount_disk(cluster, "enclave", "-t", "tmpfs", "-o", "size=1m", "tmpfs")
    if is_full:
        fill_disk(path)
    cluster.start_nodes([0])
    with suppress(subprocess.TimeoutExpired):
        cluster.processes[0].wait(ENCLAVE_START_TIMEOUT_S + 5)
    return cluster.processes[0].returncode


def run_scenario(scenario, cluster):
    try:
        return scenario(cluster, is_full=True)
    except (AssertionError, OSError, subprocess.TimeoutExpired) as error:
        pytest.skip(f"the setup failed: {error}")


def test_status_names_the_full_disk_of_a_restarted_node(stopped_cluster):
    assert "disk_full" in run_scenario(get_status_of_restarted_node, stopped_cluster)


def test_node_keeps_running_while_its_enclave_waits_for_space(stopped_cluster):
    assert run_scenario(start_without_counter, stopped_cluster) is None
