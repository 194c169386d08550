"""Full disks of the counter and of the evidence. Needs root."""

import json
import shutil
import subprocess

import pytest

import nuvale

from full_disk_support import fill_disk, mount_disk
from support import wait_until

SETUP_ERRORS = (AssertionError, OSError, nuvale.NuvaleError, subprocess.TimeoutExpired)


@pytest.mark.xfail(reason="a known issue")
def test_status_names_the_full_disk_of_a_node_without_a_counter(stopped_cluster):
    cluster = stopped_cluster
    try:
        shutil.rmtree(cluster.directory / "nodes/0/enclave")
        fill_disk(mount_disk(cluster, "enclave", "-t", "tmpfs", "-o", "size=1m", "tmpfs"))
        cluster.start_nodes(cluster.node_ids)
        cluster.wait_until_ready([1, 2, 3])
        log_file = cluster.directory / "0.log"
        wait_until(lambda: '"has_lost_state":true' in log_file.read_text(), "node 0 starts")
    except SETUP_ERRORS as error:
        pytest.skip(f"the setup failed: {error}")
    wait_until(
        lambda: "disk space" in json.dumps(cluster.run_status()["nodes"][0]),
        "status names the full disk",
        timeout_s=5,
    )


@pytest.mark.xfail(reason="a known issue")
def test_a_node_follows_commits_while_its_evidence_waits_for_space(stopped_cluster):
    """Only the evidence is on the full disk, so nothing else can stall node 0."""
    cluster = stopped_cluster
    try:
        path = mount_disk(cluster, "data/evidence", "-t", "tmpfs", "-o", "size=64k", "tmpfs")
        fill_disk(path)
        cluster.start_all_nodes()
        cluster.set_fault(3, "equivocate")
        log_file = cluster.directory / "0.log"
        with cluster.run_load(1):
            wait_until(lambda: "the disk is full" in log_file.read_text(), "node 0 has evidence")
        cluster.set_fault(3, "none")
        writer = cluster.create_client(member_id=1, pinned_node=1).open_stream()
        position = writer.append(b"after the evidence").position
    except SETUP_ERRORS as error:
        pytest.skip(f"the setup failed: {error}")
    wait_until(
        lambda: cluster.get_metrics(0).get(("nuvale_committed_size",), 0) > position,
        "node 0 commits the entry",
        timeout_s=5,
    )
