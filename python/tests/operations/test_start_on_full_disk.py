"""Starts on a full disk. Needs root."""

import json
import shutil
import signal
import subprocess

import pytest

from full_disk_support import fill_disk, mount_disk
from support import wait_until

ENCLAVE_START_TIMEOUT_S = 30


def test_status_names_the_full_disk_of_a_restarted_node(stopped_cluster):
    cluster = stopped_cluster
    path = mount_disk(cluster, "data", "-t", "tmpfs", "-o", "size=32m", "tmpfs")
    cluster.start_all_nodes()
    cluster.stop_process(3)
    cluster.create_client(pinned_node=0).open_stream().append(b"entry")
    # A start serves reads only after a commit, which needs a quorum that can write.
    cluster.start_nodes([3])
    cluster.wait_until_ready(cluster.node_ids)
    # Each start frees a little space, which another program takes.
    for _ in range(3):
        cluster.stop_process(0, signal.SIGTERM)
        fill_disk(path)
        cluster.start_nodes([0])
        wait_until(
            lambda: "disk space" in json.dumps(cluster.run_status()["nodes"][0]),
            "status names the full disk",
        )
    assert next(iter(cluster.create_client(pinned_node=0).read())).payload == b"entry"


@pytest.mark.parametrize("options", ["size=1m", "size=1m,nr_inodes=2"])
def test_node_without_a_counter_outlasts_a_full_disk(stopped_cluster, options):
    cluster = stopped_cluster
    shutil.rmtree(cluster.directory / "nodes/0/enclave")
    path = mount_disk(cluster, "enclave", "-t", "tmpfs", "-o", options, "tmpfs")
    fill_disk(path)
    cluster.start_nodes(cluster.node_ids)
    expected = "the node waits for space" if "nr_inodes" in options else '"has_lost_state":true'
    wait_until(lambda: expected in (cluster.directory / "0.log").read_text(), expected)
    cluster.wait_until_ready([1, 2, 3])
    if "nr_inodes" in options:
        wait_until(
            lambda: "disk space" in json.dumps(cluster.run_status()["nodes"][0]),
            "status names the full disk during the wait",
        )
    else:
        with pytest.raises(subprocess.TimeoutExpired):
            cluster.processes[0].wait(ENCLAVE_START_TIMEOUT_S + 5)
    (path / "filler").unlink()
    cluster.create_client().open_stream().append(b"entry")
    cluster.wait_until_ready(cluster.node_ids)
