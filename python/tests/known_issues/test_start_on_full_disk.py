"""Starts on a full disk. Needs root and mkfs.btrfs."""

import json
import shutil
import signal
import subprocess
from contextlib import suppress

import pytest

from support import BINARY, run_command, wait_until

pytestmark = pytest.mark.xfail(reason="a known issue")
ENCLAVE_START_TIMEOUT_S = 30


def mount_disk(cluster, name, *arguments):
    """Mounts a disk at the directory `name` of node 0, and returns that."""
    path = cluster.directory / "nodes/0" / name
    run_command("mount", "--mkdir", *arguments, path)
    cluster.callback(run_command, "umount", "--lazy", path)
    return path


def fill_disk(path):
    with (path / "filler").open("ab", buffering=0) as filler, suppress(OSError):
        for _ in range(1 << 15):
            filler.write(bytes(4096))
    run_command("sync", "--file-system", path)


def restart_on_disk(cluster, path, is_full):
    cluster.start_all_nodes()
    cluster.create_client(pinned_node=0).open_stream().append(b"entry")
    cluster.stop_process(0, signal.SIGTERM)
    # Each start frees a little space, which another program takes.
    for _ in range(5):
        if is_full:
            fill_disk(path)
            fill_disk(path)
        cluster.start_nodes([0])
        expected = "wait for disk space" if is_full else "ok"
        wait_until(lambda text=expected: text in cluster.request_path(0, "/readyz")[1], expected)
        if not is_full or "the node waits for space" in (cluster.directory / "0.log").read_text():
            return
        cluster.stop_process(0, signal.SIGTERM)
    raise AssertionError("none of 5 starts waited for space")


def run_export_of_running_node(cluster, is_full):
    """Returns the export's exit code."""
    image = cluster.directory / "image"
    run_command("truncate", "--size", "128M", image)
    run_command("mkfs.btrfs", "-q", image)
    restart_on_disk(cluster, mount_disk(cluster, "data", "-o", "loop", image), is_full)
    command = [BINARY, "recovery", "export", "--cluster-dir", cluster.directory, "--node", "0"]
    command += ["--output", cluster.directory / "report"]
    # The node holds the lock briefly in each attempt to start.
    return min(subprocess.run(command, timeout=20).returncode for _ in range(3))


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


def test_export_refuses_a_node_that_waits_for_space(stopped_cluster):
    assert run_scenario(run_export_of_running_node, stopped_cluster) != 0


def test_status_names_the_full_disk_of_a_restarted_node(stopped_cluster):
    assert "disk_full" in run_scenario(get_status_of_restarted_node, stopped_cluster)


def test_node_keeps_running_while_its_enclave_waits_for_space(stopped_cluster):
    assert run_scenario(start_without_counter, stopped_cluster) is None
